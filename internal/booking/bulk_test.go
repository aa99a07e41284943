package booking

import (
	"fmt"
	"testing"
)

// crowdHistory returns n trimmed writes and the state that they lead to.
func crowdHistory(t *testing.T, c *crowd, n int) (history []write, state *State) {
	state = NewState()
	var trimmer Trimmer
	for range n {
		id, r := c.next()
		verdict, _ := state.Execute(id, r.Encode())
		state.Undo(0)
		body, verdict, err := trimmer.Trim(r.Encode(), verdict)
		must(t, err)
		history = append(history, write{id, body, verdict})
		state.Apply(uint64(len(history)), id, body, verdict, Fingerprint(body))
	}
	return history, state
}

func applyInBulk(history []write) (s *State, ok bool) {
	s = NewState()
	s.BeginBulk()
	for i, w := range history {
		s.Apply(uint64(i+1), w.id, w.body, w.verdict, Fingerprint(w.body))
	}
	return s, s.EndBulk()
}

func TestBulkAgreesWithApply(t *testing.T) {
	// The longest fills the pipeline, so that batches are used again.
	for seed, n := range []int{0, 300, bulkBatchWrites, (bulkStageCount+3)*bulkBatchWrites + 1} {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			c := newCrowd(uint64(seed))
			history, want := crowdHistory(t, c, n)
			got, ok := applyInBulk(history)
			equal(t, "sound", ok, true)
			equal(t, "sum", got.Sum(), want.Sum())
			equal(t, "fleet", got.Resources("", FleetMax), want.Resources("", FleetMax))
			for _, id := range c.ids {
				gotKnown, _ := got.Lookup(id)
				wantKnown, _ := want.Lookup(id)
				equal(t, id, gotKnown, wantKnown)
				gotBooking, _ := got.Booking(id)
				wantBooking, _ := want.Booking(id)
				equal(t, id, gotBooking, wantBooking)
			}
		})
	}
}

func TestBulkFailsOnAPutUnderAKnownID(t *testing.T) {
	put := func(resource string) write {
		r := Request{Op: Put, Resource: Resource{ID: resource, Kind: "tender"}}
		return write{"a:1", r.Encode(), (&Verdict{Outcome: Applied}).Encode()}
	}
	_, ok := applyInBulk([]write{put("T-1"), put("T-2")})
	equal(t, "sound", ok, false)
}
