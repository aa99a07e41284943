package booking

import (
	"fmt"
	"iter"
	"testing"

	"emberline/internal/schema"
	"emberline/internal/state"
	"emberline/internal/state/paging"
)

// everyList returns what the lists show of a view.
func everyList(view state.Reader, f state.Filter) []any {
	bookings, _ := view.Bookings(f, paging.Cursor{}, 1000)
	unfilled, _ := view.Unfilled(state.UnfilledFilter{Labels: f.Labels}, 1, paging.Cursor{}, 1000)
	doubles, _ := view.Doubles(f.Owner, 1).Soonest(state.UnfilledFilter{Labels: f.Labels}, 1000)
	return []any{bookings, view.Changes(f, 1, paging.Cursor{}, 1000), unfilled, doubles, view.Resources("", 1000), view.Holds(), fmt.Sprint(view.Revoked()), view.Sum()}
}

// pausing reads from a snapshot, and stops at every report to the meter.
func pausing(snapshot state.Reader, read func()) iter.Seq[bool] {
	return func(yield func(bool) bool) {
		defer snapshot.SetMeter(nil)
		snapshot.SetMeter(func(int) { yield(true) })
		read()
	}
}

func TestAListFromASnapshotIsTheSameWhateverHappensInItsPauses(t *testing.T) {
	var resume func() (bool, bool)
	lists, pauses := 0, 0
	randomViews(t, func(seed uint64, c *crowd, _ *branch, view state.Reader) {
		if resume == nil {
			f, snapshot := c.filter(), view.Snapshot()
			want := everyList(view, f)
			resume, _ = iter.Pull(pausing(snapshot, func() { equal(t, fmt.Sprintf("seed %d, %+v", seed, f), everyList(snapshot, f), want) }))
		}
		for range 1 + c.IntN(45) {
			if _, paused := resume(); !paused {
				resume, lists = nil, lists+1
				return
			}
		}
		pauses++
	})
	for paused := resume != nil; paused; {
		_, paused = resume()
	}
	equal(t, fmt.Sprint(lists, " lists and ", pauses, " pauses are many"), lists > 300 && pauses > 2000, true)
}

func TestAnIndexThatASnapshotHasBuiltServesItsSource(t *testing.T) {
	f := newFire(t)
	book := func(n int) {
		equal(t, "the book", f.write(t, fmt.Sprint("a:", n), wants(fmt.Sprintf("A%d-%d", 100+10*n, 110+10*n))).Outcome, schema.Booked)
	}
	count := func(view state.Reader) int {
		page, _ := view.Bookings(state.Filter{Labels: schema.Labels{Owner: "ana"}, Window: allTime}, paging.Cursor{}, 1000)
		return len(page)
	}
	cutShort := func() (cut bool) {
		defer func() { cut = recover() != nil }()
		defer f.SetMeter(nil)
		f.SetMeter(func(int) { panic("cut short") })
		f.Activity(nil, state.Activity{}) // which has no work but the index
		return false
	}
	for n := range 100 {
		book(n)
	}
	before := f.Snapshot() // the index has not been begun, and so misses the next booking
	book(100)
	equal(t, "the first snapshot", count(before), 100)
	equal(t, "the source has yet to be indexed", cutShort(), true)
	during := f.Snapshot()
	book(101)
	equal(t, "the second snapshot", count(during), 101)
	equal(t, "the source needs no more indexing", cutShort(), false)
	equal(t, "the source", count(f.Tables), 102)
}

// The list of one owner's doubles uses another part of the index.
func TestEverybodysDoublesAreThoseOfAllOwners(t *testing.T) {
	f := newFire(t)
	book := func(id, slot, incident string) Request {
		return wants(slot).numbered("E-" + id).with(func(r *Request) { r.Incident = incident })
	}
	check := func(view state.Reader, want int) {
		t.Helper()
		all, _ := view.Doubles("", 1).Soonest(state.UnfilledFilter{}, 9)
		own, _ := view.Doubles("ana", 1).Soonest(state.UnfilledFilter{}, 9)
		equal(t, "the doubles", all, own)
		equal(t, "their number", len(all), want)
	}
	f.do("a:1", book("1", "A60-120", "Cedar"), "booked A60-120")
	camp := f.leave("camp")
	camp.send("b:1", book("1", "B60-120", "Pine"), "booked B60-120")
	check(camp.view, 1) // the index is begun here
	camp.send("b:2", book("2", "B200-300", "Pine"), "booked B200-300")
	camp.send("b:3", book("2", "A200-300", "Cedar"), "booked A200-300")
	check(camp.view, 2)
	check(f.Tables, 0)
	f.write(t, "a:2", book("1", "B60-90", "Birch"))
	check(f.Tables, 1)
}
