package replica

import (
	"testing"

	"emberline/internal/bayou"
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
