package api

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"emberline/client"
)

var benchBookings = flag.Int("bookings", 2_000_000, "how many bookings BenchmarkDispatchLists makes")

// BenchmarkDispatchLists times whole pages through HTTP, at a voter where one book in ten was refused and one booking in three has been edited.
// Of the first 20,000 refused ones, half have been filled and half withdrawn. A list passes over those.
func BenchmarkDispatchLists(b *testing.B) {
	const fleet = 4900
	s, ctx, rng := newVoter(b), b.Context(), rand.New(rand.NewPCG(39, 1))
	idOf := func(n int) string { return fmt.Sprintf("tablet-%d:%d", n%500, n/500) }
	var writes []client.Write
	for n := range fleet {
		writes = append(writes, put(fmt.Sprint("T-", n), 44))
	}
	writes[7].PutResource.Kind = "dozer"
	writes = append(writes, put("spare", 44))
	for n := range *benchBookings {
		w := book(idOf(n), fmt.Sprint("T-", n%fleet), 2*(n/fleet), 2*(n/fleet)+2)
		w.Book.Incident, w.Book.Note = fmt.Sprint("Fire ", n%200), "by the ford"
		switch writes = append(writes, w); {
		case n%10 == 0:
			writes = append(writes, client.Write{ID: fmt.Sprint("late:", n/10), Book: w.Book})
			if refused := fmt.Sprint("late:", n/10); n < 200_000 && n%20 == 0 {
				writes = append(writes, client.Write{Cancel: &client.Cancel{Booking: refused}})
			} else if n < 200_000 {
				fill := book("", "spare", n/10, n/10+1)
				fill.Book.Incident, fill.Book.Request = w.Book.Incident, refused
				writes = append(writes, fill)
			}
		case n%3 == 0:
			earlier := n - rng.IntN(min(n, 200_000))
			writes = append(writes, client.Write{Release: &client.Release{Booking: idOf(earlier), At: hour(2*(earlier/fleet) + 1)}})
		}
		if len(writes) >= client.BatchMax-2 || n == *benchBookings-1 {
			must(s.SubmitBatch(ctx, writes, final))
			writes = writes[:0]
		}
	}
	for _, c := range []struct {
		name string
		path func() string
	}{
		{"unfilled", func() string { return "unfilled" }},
		{"unfilled of an incident", func() string { return "unfilled?incident=fire+10" }},
		{"unfilled of a rare kind", func() string { return "unfilled?kind=dozer" }},
		{"unfilled of nobody", func() string { return "unfilled?owner=nobody" }},
		{"history", func() string { return "bookings/" + idOf(rng.IntN(*benchBookings)) + "/history" }},
		{"feed", func() string { return fmt.Sprint("bookings?since=", rng.IntN(*benchBookings)) }},
	} {
		b.Run(c.name, func(b *testing.B) {
			began := time.Now()
			s.raw("GET /v1/"+c.path(), "").want(b, 200, "")
			first := time.Since(began)
			for b.Loop() {
				s.raw("GET /v1/"+c.path(), "").want(b, 200, "")
			}
			b.ReportMetric(float64(first.Milliseconds()), "first-ms")
		})
	}
	for n := 0; n < fleet; n += 20 {
		broken := put(fmt.Sprint("T-", n), 44)
		broken.PutResource.InService = false
		must(s.Submit(ctx, broken, final))
	}
	for _, readers := range []int{0, 1, 16} {
		b.Run(fmt.Sprint("a write beside ", readers, " readers of all changes"), func(b *testing.B) { writeBesideReaders(b, s, readers) })
	}
}

func writeBesideReaders(b *testing.B, s *site, readers int) {
	var reading sync.WaitGroup
	var lists atomic.Int64
	var done atomic.Bool
	for range readers {
		reading.Go(func() {
			for ; !done.Load(); lists.Add(1) {
				s.raw("GET /v1/changes", "").want(b, 200, "")
			}
		})
	}
	var slowest time.Duration
	for b.Loop() {
		began := time.Now()
		must(s.Submit(b.Context(), put("spare", 44), client.WaitCommitted(time.Minute)))
		slowest = max(slowest, time.Since(began))
	}
	b.ReportMetric(float64(slowest.Milliseconds()), "slowest-ms")
	b.ReportMetric(float64(lists.Load())/b.Elapsed().Seconds(), "lists/s")
	done.Store(true)
	reading.Wait()
}
