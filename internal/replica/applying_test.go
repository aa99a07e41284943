package replica

import (
	"fmt"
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

// The voter puts off its election for a camp that is out of reach, for longer than a start looks for peers.
func TestAnOnlyVoterShowsAllThatItHadCommittedWhenReadsBegin(t *testing.T) {
	for name, meanwhile := range map[string]func(*network, *machine){
		"at rest": func(*network, *machine) {},
		"with a slow disk": func(n *network, m *machine) {
			m.held[SavingHistory] = true
			n.run(9 * time.Second)
			m.held[SavingHistory] = false
		},
		"with a long tail": func(n *network, m *machine) {
			m.db.view.SetStepCost(time.Millisecond)
			for i := range 200 {
				m.submit(new(Session), Submission{ID: fmt.Sprint("b:", i+1), Body: cancelBody, StaleOK: true})
			}
			for head := m.db.head(); m.db.head() == head; n.run(beat) {
				m.rebaser.End(n.now) // as after an earlier run of proposals, so that the view has to rest
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := founded(t, "a voter a\nserver camp ridge\n")
			voter := n.hosts[0]
			n.crash(n.machine("server"))
			before := voter.db.head()
			for n.submit(voter, "hq:1 book T-14"); voter.db.head() == before; {
				n.run(beat)
			}
			committed := voter.db.head()
			n.crash(voter)
			n.start(voter)
			if n.run(time.Second); voter.db.head() != before {
				t.Fatalf("setup: its history has commit %d", voter.db.head())
			}
			observe := voter.observe
			voter.observe = func(out Output) {
				if observe(out); voter.start.ready && voter.report().Commit() < committed {
					t.Fatalf("it serves commit %d, and had made commit %d", voter.report().Commit(), committed)
				}
			}
			meanwhile(n, voter)
			if n.run(20 * time.Second); !voter.start.ready {
				t.Error("it serves no reads")
			}
		})
	}
}

func TestAVoterThatIsLeftAloneAfterAStartAppliesWhatIsCommittedBeforeItServes(t *testing.T) {
	n := founded(t, threeVoters)
	primary, slow, third := n.roles()
	slow.held[Applying], primary.withheld, third.withheld = true, []string{"commits"}, []string{"commits"} // it has only its own log
	primary.accepts(batchOf("a", 2*shortCommitsMax), 0)
	n.run(time.Second)
	n.crash(slow)
	n.start(slow)
	n.run(2 * time.Second)
	n.crash(primary)
	n.crash(third)
	if n.run(time.Minute); slow.voter.group.Unapplied() == 0 || slow.start.ready {
		t.Fatalf("%d entries wait, and ready is %v", slow.voter.group.Unapplied(), slow.start.ready)
	}
	slow.held[Applying] = false
	if n.run(time.Second); !slow.start.ready || slow.report().Commit() != primary.db.head() {
		t.Errorf("it shows commit %d of %d, and ready is %v", slow.report().Commit(), primary.db.head(), slow.start.ready)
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
