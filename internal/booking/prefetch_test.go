package booking

import (
	"maps"
	"testing"
)

// Prefetch reads ahead of any check, so it must stand whatever a block holds.
func FuzzPrefetch(f *testing.F) {
	need := []Need{{Resource: "T-1", Window: Window{60, 120}}}
	put := (&Request{Op: Put, By: dispatcher, Resource: Resource{ID: "T-1", Kind: "tender", InService: true}}).Encode()
	book := (&Request{Op: Book, Needs: need}).Encode()
	f.Add("a:3", book)
	f.Add("a:99", (&Request{Op: Amend, Booking: "a:2", Needs: need}).Encode())
	f.Add("", (&Request{Op: Cancel, Booking: "a:2"}).Encode())
	f.Add("b", "not a body")

	f.Fuzz(func(t *testing.T, id, body string) {
		writes := maps.All(map[string]string{id: body})
		s := NewState()
		s.Prefetch(writes)
		s.Apply(1, "a:1", put, (&Verdict{Outcome: Applied}).Encode(), 1)
		s.Prefetch(writes)
		s.Apply(2, "a:2", book, (&Verdict{Outcome: Booked, Picks: []Pick{{}}}).Encode(), 1)

		sum, key := s.Sum(), s.ids.find(id)
		s.Prefetch(writes)
		equal(t, "sum", s.Sum(), sum)
		equal(t, "key", s.ids.find(id), key)
	})
}
