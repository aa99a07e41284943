package booking

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"emberline/internal/schema"
	"emberline/internal/state"
	"emberline/internal/state/paging"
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
		if p.write(b, fmt.Sprint("desk:", i), Request{Op: Amend, Booking: id, Needs: s.needs(), By: dispatcher}).Outcome == schema.Booked {
			moved++
		}
	}
	grown := liveHeap() - before
	for some := range slices.Chunk(s.fleet, 20) {
		r := some[0]
		r.InService = false
		p.write(b, "out:"+r.ID, Request{Op: Put, Resource: r, By: dispatcher})
	}
	all, midseason := schema.Window{End: schema.MinuteMax}, schema.Minute(seasonStart+15*seasonQuarters/2)
	for _, c := range []struct {
		name string
		state.Filter
	}{
		{"everybody", state.Filter{Window: all}},
		{"everybody from midseason", state.Filter{Window: schema.Window{Start: midseason, End: schema.MinuteMax}}},
		{"owner", state.Filter{Labels: schema.Labels{Owner: "laptop-7"}, Window: all}},
		{"crew", state.Filter{Labels: schema.Labels{Crew: "Engine 7-3"}, Window: all}},
		{"incident", state.Filter{Labels: schema.Labels{Incident: "Ridge 7-3"}, Window: all}},
		{"nobody", state.Filter{Labels: schema.Labels{Crew: "Engine 0"}, Window: all}},
	} {
		b.Run("bookings/"+c.name, func(b *testing.B) {
			for b.Loop() {
				p.Bookings(c.Filter, paging.Cursor{}, page)
			}
		})
		for name, limit := range map[string]int{"changes/": page, "counts/": 0} {
			b.Run(name+c.name, func(b *testing.B) {
				var list state.ChangeList
				for b.Loop() {
					list = p.Changes(c.Filter, midseason, paging.Cursor{}, limit)
				}
				b.ReportMetric(float64(list.Counts[schema.Amended]), "amended")
				b.ReportMetric(float64(list.Counts[schema.OutOfService]), "stranded")
				b.ReportMetric(grown, "heap-MB")
			})
		}
	}
	runtime.KeepAlive(p)
}

// BenchmarkGrowingRecord times the parts of api.BenchmarkDispatchLists that grow with the bookings, on the same traffic and with
// the spill file in memory. It reaches 20 million in minutes, where that one takes half an hour.
func BenchmarkGrowingRecord(b *testing.B) {
	p, n := wideFleet(b, mixedTags), 0
	idOf := func(n int) string { return fmt.Sprint("tablet-", n%500, ":", n/500) }
	startOf := func(n int) schema.Minute { return schema.Minute(1000 + 120*(n/4900)) }
	write := func(id string, r Request) { p.commit(b, p.accept(id, r.from(ana))) }
	for _, size := range []int{2_000_000, 20_000_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			for ; n < size; n++ {
				need := Need{Resource: fmt.Sprint("T-", n%4900), Window: schema.Window{Start: startOf(n), End: startOf(n) + 120}}
				book := Request{Op: Book, Needs: []Need{need}, Incident: fmt.Sprint("Fire ", n%200)}
				if write(idOf(n), book); n%10 == 0 {
					refused := fmt.Sprint("late:", n/10)
					if write(refused, book); n < 200_000 && n%20 == 0 {
						write(fmt.Sprint("desk:", n/10), cancelOf(refused))
					} else if n < 200_000 {
						book.Number, book.Needs[0] = refused, Need{Resource: "T-4999", Window: schema.Window{Start: schema.Minute(1000 + n), End: schema.Minute(1001 + n)}}
						write(fmt.Sprint("desk:", n/10), book)
					}
				} else if earlier := n - n*7919%min(n, 200_000); n%3 == 0 {
					write(fmt.Sprint("edit:", n/3), Request{Op: Release, Booking: idOf(earlier), At: startOf(earlier) + 60})
				}
			}
			began, longest := time.Now(), time.Duration(0)
			for done := false; !done; {
				slice := time.Now()
				done = p.IndexShortages(1) && p.IndexEdits()
				longest = max(longest, time.Since(slice))
			}
			indexing := time.Since(began)
			for name, f := range map[string]schema.Labels{"unfilled": {}, "unfilled of an incident": {Incident: "fire 10"}, "unfilled of nobody": {Owner: "nobody"}} {
				b.Run(name, func(b *testing.B) {
					for b.Loop() {
						p.Unfilled(state.UnfilledFilter{Labels: f}, 1, paging.Cursor{}, 1000)
					}
				})
			}
			b.Run("history", func(b *testing.B) {
				for i := 0; b.Loop(); i++ {
					p.History(idOf(i * 104_729 % size))
				}
				b.ReportMetric(indexing.Seconds()*1000, "indexing-ms")
				b.ReportMetric(longest.Seconds()*1000, "longest-slice-ms")
			})
		})
	}
}
