package replica

import (
	"slices"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/wire"
)

func TestBlindWriteHasAnOutcomeAfterAWaitInWhichTheReplicaCaughtUp(t *testing.T) {
	g, block := newLaptop(t), someLog.span(0, 0)
	put := sending("e41:2", putOfT14)
	if !g.send(&Session{Commit: block.Last()}, put).Pending {
		t.Error("it has an outcome while the replica is behind its client")
	}
	put.ID = "e41:3"
	c := callOf(&Session{Commit: block.Last()}, put)
	c.Wait = 4 * time.Second
	advance := func(age time.Duration, want Event) {
		t.Helper()
		if g.work(); must(g.service.Advance(c, age)).For != want {
			t.Fatalf("after %v it doesn't wait for event %d", age, want)
		}
		g.call(func() {})
	}
	advance(0, Moved) // for what its session lacks
	advance(time.Second, Saved)
	advance(time.Second, Commit)
	g.say(g.greeted(server), wire.Commits{Block: block})
	if advance(c.Wait, Answered); must(c.End(nil))[0].Pending {
		t.Error("it is still pending")
	}
}

func TestWriteUnderAnIDWithoutItsBodyIsNotGivenThatIDsResult(t *testing.T) {
	g, b := newLaptop(t), someLog.span(0, 3)
	g.say(g.greeted(server), wire.Commits{Block: b})

	i := slices.IndexFunc(b.Entries, func(e bayou.Entry) bool { return schema.OutcomeOf(e.Result) == schema.Rejected })
	var s Session
	results, _, err := g.service.results(&s, g.submit(&s, Submission{ID: b.Entries[i].ID, Body: someLog.bodies[i]}))
	if err != nil || !results[0].Pending {
		t.Errorf("got %+v and %v, where only the primary can tell", results, err)
	}
}

func TestWriteWithoutAnIDKeepsItsFirstAcrossAStart(t *testing.T) {
	g, c := newLaptop(t), callOf(new(Session), Submission{Body: cancelBody})
	must(g.service.Advance(c, time.Second))
	first := c.accepted.writes[0].id // which may have left, and committed
	g.switchOn()
	must(g.service.Advance(c, time.Second))
	if second := c.accepted.writes[0].id; second != first {
		t.Errorf("it was accepted as %s, and again as %s", first, second)
	}
}
