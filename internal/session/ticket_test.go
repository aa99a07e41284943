package session

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/long"
)

// These make the nth ticket of each sort, in its usual size.
func plain(n int) booking.Ticket   { return booking.Ticket(fmt.Sprintf("\x01%12d", n)) }
func covered(n int) booking.Ticket { return booking.Ticket(fmt.Sprintf("\x02%29d", n)) }

const coveredRoom = coveredBytesMax / (30 + ticketOverhead)

// give answers one request with the tickets from first to last. Each is for the id that is its number.
func give(s *Session, ticket func(int) booking.Ticket, first, last int) {
	s.Keep(last-first+1, func(i int) (string, booking.Ticket) { return fmt.Sprint(first + i), ticket(first + i) })
}

func has(s Session, ticket func(int) booking.Ticket, n int) bool {
	return slices.Contains(slices.Collect(s.TicketsFor(fmt.Sprint(n))), ticket(n))
}

func TestCoveredTicketsComeFirst(t *testing.T) {
	var s Session
	give(&s, covered, 1, 3)
	for n := 4; n <= 1000; n++ {
		give(&s, plain, n, n)
	}
	if s = joined(t, s); !has(s, covered, 1) || !has(s, plain, 1000) || !has(s, plain, 985) || has(s, plain, 900) {
		t.Errorf("after many plain answers the token has %v", s.Tickets)
	}
	give(&s, covered, 2001, 3000)
	if s = joined(t, s); !has(s, covered, 3000) || !has(s, covered, 2961) || has(s, covered, 1) {
		t.Errorf("after a batch of covered answers the token has %v", s.Tickets)
	}
}

func TestNoKindOfTicketPushesAnotherOut(t *testing.T) {
	pending := func(n int) booking.Ticket { return booking.Ticket(fmt.Sprintf("\x03%20d", n)) } // of an amend, which has a line
	kinds := []func(int) booking.Ticket{plain, pending, covered}
	for _, order := range [][]int{{0, 1, 2}, {2, 1, 0}, {1, 0}, {2, 0}, {1, 2}} {
		s := Session{Writes: streams(2)}
		for _, kind := range order {
			for n := 1; n <= 100; n++ {
				give(&s, kinds[kind], 1000*kind+n, 1000*kind+n)
				s = joined(t, s)
			}
		}
		for _, kind := range order {
			want := [...]int{28, 32, 40}[kind]
			if kind == 0 && len(order) == 3 { // all three don't fit in a token
				want = 5
			}
			for n := 101 - want; n <= 100; n++ {
				if !has(s, kinds[kind], 1000*kind+n) {
					t.Fatalf("after the kinds %v, the token lacks ticket %d of kind %d", order, n, kind)
				}
			}
		}
	}
}

// A ticket may be missing only if the token has no room for it beside all that may have come after it.
func TestOverlappingRequestsNeverPushATicketOutForAnEarlierOne(t *testing.T) {
	long.Only(t)
	type request struct {
		sent           []*request // whose tokens it went with
		token          Session
		first, n       int // its tickets
		asked, replied int
	}
	join := func(requests []*request) (s Session) {
		var tokens []Session
		for _, q := range requests {
			tokens = append(tokens, q.token)
		}
		s.Join(tokens...)
		return s
	}
	for seed := range uint64(1500) {
		r, items, most := rand.New(rand.NewPCG(seed, 0)), 0, 2+int(seed%4)
		var all, open, held []*request
		for now := 1; now < 60; now++ {
			if len(open) == 0 || len(open) < most && r.IntN(2) == 0 {
				q := &request{sent: slices.Clone(held), token: join(held), first: items, n: []int{0, 1, 1, 2, 5, 20, 32, 45}[r.IntN(8)], asked: now}
				give(&q.token, covered, items, items+q.n-1)
				all, open, items = append(all, q), append(open, q), items+q.n
				continue
			}
			at := r.IntN(len(open))
			q := open[at]
			q.replied, open = now, slices.Delete(open, at, at+1)
			held = append(slices.DeleteFunc(held, func(o *request) bool { return slices.Contains(q.sent, o) }), q)
			s := join(held)
			for _, q := range all {
				room := coveredRoom
				for _, o := range all {
					if o != q && (o.replied == 0 || o.replied > q.asked) {
						room -= o.n
					}
				}
				for i := q.first + max(q.n-room, 0); q.replied != 0 && i < q.first+q.n; i++ {
					if !has(s, covered, i) {
						t.Fatalf("seed %d, step %d: ticket %d of %d is lost", seed, now, i, items)
					}
				}
			}
		}
	}
}

// The request that overlaps makes a later write, and hands back tickets that the session has since replaced.
func TestALaterBatchOutranksTicketsThatHadBeenDropped(t *testing.T) {
	first := Session{Writes: []bayou.Name{at(1, 1)}}
	give(&first, covered, 1, 100)
	overlapping := first.Clone()
	overlapping.Wrote(at(2, 1))
	first.Shorten(9, func(bayou.Name) bool { return true })
	same(t, first, Session{Commit: 9, Writes: []bayou.Name{}, Clock: first.Clock})
	first = joined(t, first)
	give(&first, covered, 101, 200)
	same(t, joined(t, first, overlapping).Tickets, first.Tickets)
	same(t, joined(t, overlapping, first).Tickets, first.Tickets)
}
