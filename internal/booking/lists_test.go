package booking

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"emberline/internal/long"
	"emberline/internal/schema"
	"emberline/internal/state"
	"emberline/internal/state/paging"
	"emberline/internal/state/spill"
)

var (
	listedOwners = []string{"ana", "ben", "cy", "nobody"}
	allTime      = schema.Window{End: schema.MinuteMax}
)

// randomViews calls f after each step of some histories with commits, tentative writes, rollbacks and forks.
// Each history has an unlisted start of another length, so that the index is begun in all sorts of states.
func randomViews(t *testing.T, f func(seed uint64, c *crowd, b *branch, view state.Reader)) {
	for seed := range uint64(24) {
		c, rules, tables := newCrowd(seed), new(Rules), state.New()
		tables.SetSpilling(spill.Policy{Eager: seed%2 == 0})
		b := newBranch(tables, rules, newModel(), nil)
		var pinned *branch
		for step := range 400 {
			id, r := c.next()
			if r.Op == Book {
				r.Crew, r.Incident = oneOf(c.Rand, "", "Engine 41", "ENGINE  41", "Engine 7"), oneOf(c.Rand, "", "Cedar", "Cedar", "Pine")
				for _, n := range r.Needs { // so that many come out as they were shown
					r.Shown.Known, r.Shown.Slots = true, append(slices.Clip(r.Shown.Slots), schema.Slot{Resource: cmp.Or(n.Resource, "R0"), Window: n.Window})
				}
			}
			switch n := c.IntN(100); {
			case step/20%2 == 0:
				b.commit(t, c, id, r)
			case n < 15:
				b.undo(c.IntN(len(b.models)))
			case n < 18:
				pinned, b = b, newBranch(b.tables.Fork(), rules, b.models[0], b.commits)
			default:
				b.execute(t, c, id, r, state.Known{Depth: len(b.models) - 1})
			}
			if first := 13 * int(seed); step == first && pinned != nil {
				f(seed, c, pinned, pinned.reader())
			} else if step >= first {
				f(seed, c, b, b.reader())
			}
		}
	}
}

func (c *crowd) filter() state.Filter {
	return state.Filter{
		Labels: schema.Labels{Owner: oneOf(c.Rand, "", "", oneOf(c.Rand, listedOwners...)), Crew: oneOf(c.Rand, "", "", "engine 41"), Incident: oneOf(c.Rand, "", "", "cedar")},
		Window: oneOf(c.Rand, allTime, c.window(), schema.Window{Start: c.window().Start, End: schema.MinuteMax}),
	}
}

func selects(want, l schema.Labels) bool {
	same := func(want, label string) bool {
		return want == "" || strings.EqualFold(want, strings.Join(strings.Fields(label), " "))
	}
	return (want.Owner == "" || want.Owner == l.Owner) && same(want.Crew, l.Crew) && same(want.Incident, l.Incident)
}

func TestAListHasTheBookingsThatItsFilterSelects(t *testing.T) {
	listed := 0
	randomViews(t, func(seed uint64, c *crowd, b *branch, view state.Reader) {
		f := c.filter()
		if f.Steady = c.IntN(3) == 0; c.IntN(3) == 0 {
			f.Resources = []string{c.resource(), c.resource()}
		}
		start := func(b state.Booking) (first schema.Minute) {
			first = schema.MinuteMax
			for _, s := range b.Slots {
				if s.Overlaps(f.Window) && (f.Resources == nil || slices.Contains(f.Resources, s.Resource)) {
					first = min(first, s.Start)
				}
			}
			return first
		}
		var got, want []state.Booking
		for id := range b.models[len(b.models)-1].bookings {
			if b, _ := view.Booking(id); start(b) < schema.MinuteMax && selects(f.Labels, schema.Labels{Owner: b.Owner, Crew: b.Crew, Incident: b.Incident}) {
				want = append(want, b)
			}
		}
		for after, limit := new(paging.Cursor), 1+c.IntN(8); after != nil; {
			var page []state.Booking
			page, after = view.Bookings(f, *after, limit)
			got = append(got, page...)
		}
		order := func(a, b state.Booking) int { return cmp.Compare(start(a), start(b)) }
		if f.Steady {
			order = func(a, b state.Booking) int { return cmp.Compare(a.Made.Commit, b.Made.Commit) }
		}
		thenByID := func(a, b state.Booking) int { return cmp.Or(order(a, b), strings.Compare(a.ID, b.ID)) }
		if slices.SortFunc(want, thenByID); f.Steady && slices.IsSortedFunc(got, order) {
			slices.SortFunc(got, thenByID) // those without a commit are in the order of a hash
		}
		equal(t, fmt.Sprintf("seed %d, %+v", seed, f), got, want)
		listed += len(got)
	})
	equal(t, "many were listed", listed > 10_000, true)
}

func TestTheChangesOfSomeLabelsAreAPartOfAll(t *testing.T) {
	kinds := map[schema.ChangeKind]int{}
	randomViews(t, func(seed uint64, c *crowd, _ *branch, view state.Reader) {
		if c.IntN(4) > 0 {
			return
		}
		f := c.filter()
		var want []state.Change
		for _, change := range view.Changes(state.Filter{Window: f.Window}, 0, paging.Cursor{}, 1000).Changes {
			if selects(f.Labels, change.Labels) {
				want = append(want, change)
				kinds[change.Kind]++
			}
		}
		equal(t, fmt.Sprintf("seed %d, %+v", seed, f), view.Changes(f, 0, paging.Cursor{}, 1000).Changes, want)
	})
	equal(t, fmt.Sprint("both sorts are among ", kinds), kinds[schema.OutOfService] > 0 && kinds[schema.Cancelled] > 0, true)
}

func TestActivityDiffersWheneverAnOwnersListsDo(t *testing.T) {
	long.Only(t)
	type sight struct {
		seed, own, shared, changes uint64
		bookings                   []state.Booking
	}
	var activity state.Activity
	last, quiet, looks := map[string]sight{}, 0, 0
	randomViews(t, func(seed uint64, _ *crowd, _ *branch, view state.Reader) {
		activity = view.Activity(listedOwners, activity)
		for i, name := range listedOwners[:3] {
			f := state.Filter{Labels: schema.Labels{Owner: name}, Window: allTime}
			now := sight{seed: seed + 1, own: activity.Owners[i], shared: activity.Shared, changes: view.Changes(f, 0, paging.Cursor{}, 0).Sum}
			now.bookings, _ = view.Bookings(f, paging.Cursor{}, 1000)
			for i := range now.bookings {
				now.bookings[i].OutOfService, now.bookings[i].Made = false, state.Known{}
			}
			if was := last[name]; was.seed == now.seed && was.own == now.own && !activity.Outages[i] {
				if quiet++; !reflect.DeepEqual(was.bookings, now.bookings) || was.shared == now.shared && was.changes != now.changes {
					t.Fatalf("seed %d: %s has no activity between\n%+v and\n%+v", seed, name, was, now)
				}
			}
			last[name], looks = now, looks+1
		}
	})
	equal(t, fmt.Sprintf("most steps leave an owner alone: %d of %d", quiet, looks), 2*quiet > looks, true)
}
