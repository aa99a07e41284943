package booking

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"emberline/internal/state"
)

// BenchmarkLists times a page of 1,000 among 2 million bookings, of which a dispatcher has moved one
// in seven, while one resource in twenty is out of service.
func BenchmarkLists(b *testing.B) {
	const changed, page = 300_000, 1000
	s := theSeason(b)
	p := s.load(b)
	before := liveHeap()
	for i, moved := 0, 0; moved < changed; i++ {
		id := s.booked[i*5%seasonBookings]
		if i < 1000 {
			id = fmt.Sprint("tablet-", 7+595*(i%4), ":", 1+i/4) // these are all laptop-7's
		}
		if p.write(b, fmt.Sprint("desk:", i), Request{Op: Amend, Booking: id, Needs: s.needs(), By: dispatcher}).Outcome == state.Booked {
			moved++
		}
	}
	grown := liveHeap() - before
	for some := range slices.Chunk(s.fleet, 20) {
		r := some[0]
		r.InService = false
		p.write(b, "out:"+r.ID, Request{Op: Put, Resource: r, By: dispatcher})
	}
	all, midseason := state.Window{End: state.MinuteMax}, state.Minute(seasonStart+15*seasonQuarters/2)
	for _, c := range []struct {
		name string
		state.Filter
	}{
		{"everybody", state.Filter{Window: all}},
		{"everybody from midseason", state.Filter{Window: state.Window{Start: midseason, End: state.MinuteMax}}},
		{"owner", state.Filter{Labels: state.Labels{Owner: "laptop-7"}, Window: all}},
		{"crew", state.Filter{Labels: state.Labels{Crew: "Engine 7-3"}, Window: all}},
		{"incident", state.Filter{Labels: state.Labels{Incident: "Ridge 7-3"}, Window: all}},
		{"nobody", state.Filter{Labels: state.Labels{Crew: "Engine 0"}, Window: all}},
	} {
		b.Run("bookings/"+c.name, func(b *testing.B) {
			for b.Loop() {
				p.Bookings(c.Filter, state.Cursor{}, page)
			}
		})
		for name, limit := range map[string]int{"changes/": page, "counts/": 0} {
			b.Run(name+c.name, func(b *testing.B) {
				var list state.ChangeList
				for b.Loop() {
					list = p.Changes(c.Filter, midseason, state.Cursor{}, limit)
				}
				b.ReportMetric(float64(list.Counts[state.Amended]), "amended")
				b.ReportMetric(float64(list.Counts[state.OutOfService]), "stranded")
				b.ReportMetric(grown, "heap-MB")
			})
		}
	}
	runtime.KeepAlive(p)
}
