package booking

import (
	"bytes"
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
			sameState(t, c, got, want)
		})
	}
}

func TestSnapshotAgreesWithApply(t *testing.T) {
	c := newCrowd(1)
	_, want := crowdHistory(t, c, 2000)
	sameState(t, c, throughSnapshot(t, want), want)
}

func throughSnapshot(t *testing.T, s *State) *State {
	var file bytes.Buffer
	must(t, s.WriteSnapshot(&file))
	loaded, err := LoadSnapshot(file.Bytes())
	must(t, err)
	return loaded
}

func sameState(t *testing.T, c *crowd, got, want *State) {
	t.Helper()
	equal(t, "sum", got.Sum(), want.Sum())
	equal(t, "fleet", got.Resources("", FleetMax), want.Resources("", FleetMax))
	equal(t, "revocations", got.Revocations(), want.Revocations())
	answers := func(s *State, id string) []any {
		known, _ := s.Lookup(id)
		booking, _ := s.Booking(id)
		var names string
		if o := s.ledger.entry(s.ids.find(id)).owner; o != anybody {
			names = s.ledger.names.names[o-1]
		}
		return []any{known, booking, names}
	}
	for i, id := range c.ids {
		for _, id := range []string{id, c.sent[i].Booking} {
			equal(t, id, answers(got, id), answers(want, id))
		}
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
