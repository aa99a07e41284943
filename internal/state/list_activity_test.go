package state

import (
	"fmt"
	"runtime"
	"testing"

	"emberline/internal/expect"
	"emberline/internal/schema"
	"emberline/internal/state/paging"
)

func TestActivityLooksOnlyAtTheServiceWindowsThatHaveChanged(t *testing.T) {
	s, ana := New(), []string{"ana"}
	commit(t, s, put("T"))
	commit(t, s, book(slotOf("T", 0)))
	outage := func(start schema.Minute) {
		commit(t, s, schema.Effect{Kind: schema.OpenWindow, Slots: []schema.Slot{slotOf("T", start)}})
	}
	for n := range schema.Minute(1000) {
		outage(100 + 60*n)
	}
	last := s.Activity(ana, Activity{})
	var now Activity
	if allocations := testing.AllocsPerRun(1, func() { now = s.Activity(ana, last) }); allocations > 10 || now.Outages[0] {
		t.Errorf("with nothing new it makes %v allocations, and finds outages %v", allocations, now.Outages)
	}
	outage(90_000)
	last = s.Activity(ana, last)
	expect.Equal(t, "an outage beside the booking concerns it", last.Outages[0], false)
	outage(30)
	expect.Equal(t, "an outage during the booking concerns it", s.Activity(ana, last).Outages[0], true)
}

func TestASnapshotOfABacklogSharesMostOfIt(t *testing.T) {
	const backlog = 20_000
	o := withTheBooking(t).Overlay()
	for n := range backlog {
		id := fmt.Sprint("t:", n)
		o.Apply(2, uint64(n+1), id, resultOf(book(slotOf("T", schema.Minute(60*(n+1)))), noticeOf(id, schema.Moved)))
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	snapshot := o.Snapshot()
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / backlog; each > 40 {
		t.Errorf("it has copied %d bytes for each write", each)
	}
	o.Undo(10)
	o.Apply(3, 1, "other:1", resultOf(edit("t:5")))
	all := Filter{Window: schema.Window{End: schema.MinuteMax}}
	page, _ := snapshot.Bookings(all, paging.Cursor{}, 2*backlog)
	expect.Equal(t, "its bookings", len(page), backlog+1)
	expect.Equal(t, "its changes", snapshot.Changes(all, 0, paging.Cursor{}, 0).Counts[schema.Moved], backlog)
}
