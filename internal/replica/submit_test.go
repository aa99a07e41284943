package replica

import (
	"slices"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/state"
	"emberline/internal/wire"
)

func TestBlindWriteHasAnOutcomeAfterAWaitInWhichTheReplicaCaughtUp(t *testing.T) {
	g, block := newLaptop(t), someLog.span(0, 0)
	s := Session{Commit: block.Last()}
	ticket := g.submit(&s, Submission{ID: "e41:2", Body: cancelBody})
	pending := func() bool {
		g.service.lookAgain(ticket)
		results, _, err := g.service.results(&s, ticket)
		g.must(err)
		return results[0].Pending
	}
	if !pending() {
		t.Error("it has an outcome while the replica is behind its client")
	}
	if g.say(g.greeted(server), wire.Commits{Block: block}); pending() {
		t.Error("it is still pending")
	}
}

func TestWriteUnderAnIDWithoutItsBodyIsNotGivenThatIDsResult(t *testing.T) {
	g, b := newLaptop(t), someLog.span(0, 3)
	g.say(g.greeted(server), wire.Commits{Block: b})

	i := slices.IndexFunc(b.Entries, func(e bayou.Entry) bool { return state.OutcomeOf(e.Result) == state.Rejected })
	var s Session
	results, _, err := g.service.results(&s, g.submit(&s, Submission{ID: b.Entries[i].ID, Body: someLog.bodies[i]}))
	if err != nil || !results[0].Pending {
		t.Errorf("got %+v and %v, where only the primary can tell", results, err)
	}
}
