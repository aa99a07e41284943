package booking

import (
	"math/rand/v2"
	"testing"
)

func prefetchAll(s *State, writes []write) {
	s.Prefetch(len(writes), func(i int) (id, tbody, tverdict string) { return writes[i].id, writes[i].body, writes[i].verdict })
}

// Batches book resources that they put, and change bookings that they make. Some are told
// ahead of writes that then don't come.
func TestPrefetchChangesNoAnswer(t *testing.T) {
	c, rng := newCrowd(1), rand.New(rand.NewPCG(1, 0))
	history, want := crowdHistory(t, c, 4000)
	got := NewState()
	for i, w := range history {
		if i == 0 || rng.IntN(40) == 0 {
			from := min(i+rng.IntN(2)*rng.IntN(3), len(history))
			prefetchAll(got, history[from:min(from+rng.IntN(100), len(history))])
		}
		got.Apply(uint64(i+1), w.id, w.body, w.verdict, Fingerprint(w.body))
	}
	sameState(t, c, got, want)
}

// Prefetch reads ahead of any check, so it must stand whatever a block holds.
func FuzzPrefetch(f *testing.F) {
	need := []Need{{Resource: "T-1", Window: Window{60, 120}}}
	put := (&Request{Op: Put, By: dispatcher, Resource: Resource{ID: "T-1", Kind: "tender", InService: true}}).Encode()
	book := (&Request{Op: Book, Needs: need}).Encode()
	applied, booked := (&Verdict{Outcome: Applied}).Encode(), (&Verdict{Outcome: Booked, Picks: []Pick{{}}}).Encode()
	f.Add("a:3", book, booked)
	f.Add("a:99", (&Request{Op: Amend, Booking: "a:2", Needs: need}).Encode(), booked)
	f.Add("", (&Request{Op: Cancel, Booking: "a:2"}).Encode(), applied)
	f.Add("b", "not a body", "nor a verdict")

	f.Fuzz(func(t *testing.T, id, body, verdict string) {
		writes := []write{{id, body, verdict}, {"a:1", put, applied}, {"a:2", book, booked}, {id + "0", body, verdict}}
		plain, ahead := NewState(), NewState()
		for i, w := range writes {
			prefetchAll(ahead, writes[i:])
			equal(t, "sum before", ahead.Sum(), plain.Sum())
			_, got := ahead.Lookup(id)
			_, want := plain.Lookup(id)
			equal(t, "the id is known", got, want)
			plain.Apply(uint64(i+1), w.id, w.body, w.verdict, 1)
			ahead.Apply(uint64(i+1), w.id, w.body, w.verdict, 1)
			equal(t, "sum", ahead.Sum(), plain.Sum())
		}
	})
}
