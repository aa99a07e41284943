package api

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/node"
	"emberline/internal/trust"
)

// joinedBySpec joins the changes that are listed apart, as spec/changes.md says. It takes the request of each booking.
func joinedBySpec(apart []client.Change, active []client.Booking, requests map[string]string) map[string][]client.Change {
	fillers := map[string]string{}
	for _, b := range active {
		fillers[requests[b.ID]] = b.ID
	}
	joined := map[string][]client.Change{} // by the booking that fills the request, if any
	for _, c := range apart {
		if filler := fillers[requests[c.Booking]]; filler != c.Booking && (c.Kind == client.ChangeLost || c.Kind == client.ChangeDiverted) && filler != "" {
			joined[filler] = append(joined[filler], c)
		}
	}
	for _, c := range apart {
		if c.Kind == client.ChangeGained && joined[c.Booking] != nil {
			joined[c.Booking] = append(joined[c.Booking], c)
		}
	}
	return joined
}

// The lab's judges read each booking's own change. This holds the list that crews read to that one.
func TestJoiningChangesLosesAndInventsNothing(t *testing.T) {
	c := newCluster(t)
	s, ctx, rng := c.voter(node.Config{}), t.Context(), rand.New(rand.NewPCG(66, 3))
	crew := client.New(client.Config{URLs: []string{s.url}, Token: must(c.authority.Token("ana", trust.Crew, time.Time{}))})
	list := func(apart bool) []client.Change {
		return must(client.Collect(s.Changes(ctx, client.Filter{Owner: "ana", Apart: apart}, client.PageSize(3))))
	}
	marksOf := func(changes ...client.Change) (marks []string) {
		for _, c := range changes {
			marks = append(marks, strings.Split(c.Mark, markSeparator)...)
		}
		return slices.Sorted(slices.Values(marks))
	}
	slotSet := func(slots []client.Slot) []string {
		set := map[string]bool{}
		for _, s := range slots {
			set[fmt.Sprint(s.Resource, s.Start.Unix(), s.End.Unix())] = true
		}
		return slices.Sorted(maps.Keys(set))
	}
	requests, met := map[string]string{}, map[int]int{}
	var active []client.Booking
	for n := range 300 {
		id, request := fmt.Sprint("w:", n), n/10+rng.IntN(2)
		w := numbered(id, fmt.Sprint("T-", 1+rng.IntN(3)), 2*request, 2*request+1, "ana", "Cedar", fmt.Sprint("E-", request))
		requests[id] = w.Book.Request
		switch kind := rng.IntN(10); {
		case kind < 2:
			w.Book.For = ""
			must(crew.Submit(ctx, w, final))
		case kind < 6 || len(active) == 0:
			must(s.Submit(ctx, w, final))
		case kind < 9:
			b := active[len(active)-1-rng.IntN(min(len(active), 2))]
			w.Book = &client.Book{Needs: []client.Need{{Resource: b.Slots[0].Resource, Start: b.Slots[0].Start, End: b.Slots[0].End}}, Divert: []string{b.ID}}
			s.commit(w)
		default:
			s.commit(client.Write{Cancel: &client.Cancel{Booking: active[rng.IntN(len(active))].ID}})
		}
		active = must(client.Collect(s.Bookings(ctx, client.Filter{Owner: "ana"})))
		apart, got := list(true), list(false)
		same(t, marksOf(got...), marksOf(apart...))

		want, counts := joinedBySpec(apart, active, requests), map[client.ChangeKind]int{}
		for _, c := range got {
			if counts[c.Kind]++; c.Kind != client.ChangeRefilled {
				same(t, c, apart[slices.IndexFunc(apart, func(o client.Change) bool { return o.Booking == c.Booking })])
				continue
			}
			parts := want[c.FilledBy]
			same(t, marksOf(c), marksOf(parts...))
			var was []client.Slot
			for _, p := range parts {
				was = append(was, p.Was...)
			}
			same(t, slotSet(c.Was), slotSet(was))
			same(t, slotSet(c.Now), slotSet(active[slices.IndexFunc(active, func(b client.Booking) bool { return b.ID == c.FilledBy })].Slots))
			same(t, c.Booking != c.FilledBy && requests[c.Booking] == requests[c.FilledBy], true)
			met[min(len(parts), 3)]++
		}
		same(t, counts[client.ChangeRefilled], len(want))
		same(t, must(s.CountChanges(ctx, client.Filter{Owner: "ana"})).Counts, counts)
		if rng.IntN(20) == 0 && len(got) > 0 {
			same(t, crew.Acknowledge(ctx, got, final), nil)
			same(t, len(list(true)), 0)
		}
	}
	if len(met) != 3 {
		t.Errorf("the joined changes had so many parts: %v", met)
	}
}
