package replica

import (
	"testing"
	"time"
)

func TestAVoterAcknowledgesWhatItHasYetToApply(t *testing.T) {
	n := founded(t, threeVoters)
	primary, slow, third := n.roles()
	n.crash(third)
	slow.held[Applying] = true
	before := slow.db.head()
	for _, client := range []string{"a", "b", "c"} {
		primary.accepts(batchOf(client, 2*shortCommitsMax), 0)
		n.run(time.Second)
	}
	if primary.db.head() != before+6*shortCommitsMax || slow.db.head() != before {
		t.Fatalf("the primary is at commit %d, and the voter that doesn't apply at %d", primary.db.head(), slow.db.head())
	}
	last := primary.db.log.Head()
	n.crash(slow)
	slow.held[Applying] = false
	n.start(slow)
	if slow.work(); len(slow.voter.group.Proposals(before+1, last.Commit)) != 3 {
		t.Error("a crash has lost proposals that it had acknowledged")
	}
	n.start(third)
	if n.run(10 * time.Second); slow.db.log.Head() != last {
		t.Errorf("it is at %+v, and not at %+v", slow.db.log.Head(), last)
	}
}

func TestAVoterGivesUpARebaseOnceItsOwnTailIsShort(t *testing.T) {
	g, _ := laggingVoter(t)
	g.held[Replaying] = true
	g.must(g.read(Session{}, Tentative))
	g.step(Tick{Awaited: true})
	if g.pass(time.Second, nil); !g.db.view.Rebasing() {
		t.Fatal("setup: no rebase is under way")
	}
	g.submit(new(Session), Submission{ID: "last:1", Body: cancelBody})
	g.pass(planEvery, nil)
	for g.db.log.Uncommitted() > 1 {
		g.step(Tick{})
		g.doOne(Drafting)
		g.work()
	}
	if view := g.db.view; view.Rebasing() || view.Point().Commit < 3000 {
		t.Errorf("the view is at commit %d of %d, and rebasing is %v", view.Point().Commit, g.db.head(), view.Rebasing())
	}
}
