package replica

import (
	"slices"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/state"
	"emberline/internal/wire"
)

func TestBlindWriteHasAnOutcomeAfterAWaitInWhichTheReplicaCaughtUp(t *testing.T) {
	g, block := newLaptop(t), oneRange.span(0, 0, bayou.Full)
	s := Session{Commit: block.Last()}
	receipt := must(g.Submit(&s, []Submission{{ID: "e41:2", Body: cancelBody}}))
	pending := func() bool {
		g.LookAgain(receipt)
		results, _, err := g.Results(&s, receipt)
		g.must(err)
		return results[0].Pending
	}
	if !pending() {
		t.Error("it has an outcome while the replica is behind its client")
	}
	if g.must(g.Receive(g.greeted(server), wire.Commits{Block: block})); pending() {
		t.Error("it is still pending")
	}
}

func TestWriteUnderAnIDWithoutAPrintIsNotGivenThatIDsResult(t *testing.T) {
	g, b := newLaptop(t), oneRange.span(0, 3, bayou.Trimmed)
	for i := range b.Entries {
		b.Entries[i].Print = 0
	}
	g.must(g.Receive(g.greeted(server), wire.Commits{Block: b}))

	// All that is left of a rejected write is its operation, so any other might be a retry of it.
	full := oneRange.span(0, 3, bayou.Full).Entries
	rejected := full[slices.IndexFunc(full, func(e bayou.Entry) bool {
		var v booking.Verdict
		return v.Decode(e.Verdict) == nil && v.Outcome == state.Rejected
	})]
	var s Session
	results, _, err := g.Results(&s, must(g.Submit(&s, []Submission{{ID: rejected.ID, Body: rejected.Body}})))
	if err != nil || !results[0].Pending {
		t.Errorf("got %+v and %v, where only the primary can tell", results, err)
	}
}
