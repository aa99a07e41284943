package commit

import (
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"emberline/internal/commit/raftlog"
	"emberline/internal/store"
)

// Two voters commit behind the back of the third, and one of the two forgets. Raft alone
// would let it elect the third.
func TestForgetfulVoterElectsNoStaleLog(t *testing.T) {
	for _, empty := range []bool{false, true} {
		c := newCluster(t, 3, 1)
		primary, followers := c.settle()
		forgetful, stale := followers[0], followers[1]
		stale.cut(true, primary, forgetful)
		c.run(300 * time.Millisecond)
		backup := forgetful.disk // newer than the third voter's log, so it could win its vote
		if empty {
			backup = disk{}
		}
		c.run(time.Second)

		forgetful.cut(true, primary)
		forgetful.restore(backup)
		stale.cut(false, forgetful)
		c.run(5 * time.Second)
		if why := forgetful.group.Explain(); c.primary() != nil || !strings.Contains(why, primary.Name) {
			t.Fatalf("before hearing from %s: %q", primary.name, why)
		}

		// It learns the floor, and then loses touch with the only voter that holds it.
		forgetful.cut(false, primary)
		c.await("a floor", func() bool { return !forgetful.group.recovering() })
		forgetful.cut(true, primary)
		c.run(5 * time.Second)
		if p := c.primary(); p != nil {
			t.Fatalf("%s was elected below the floor", p.name)
		}
		c.heal()
		c.settle()
	}
}

// inTerm returns the disk as it would be in the given term before any vote.
func (d disk) inTerm(term uint64) disk {
	hard := new(pb.HardState)
	must(raftlog.Unmarshal(d.group.Hard, hard))
	d.change(store.GroupChange{Hard: raftlog.Marshal(&pb.HardState{Term: &term, Commit: hard.Commit})})
	return d
}

func TestForgottenVoteIsNotCastAgain(t *testing.T) {
	c := newCluster(t, 3, 1)
	primary, followers := c.settle()
	forgetful, rival := followers[0], followers[1]
	forgetful.restore(forgetful.disk.inTerm(primary.group.term))
	c.settle()
	forgetful.group.LinkDown(primary.Voter, c.now)
	if err := forgetful.group.Step(rival.Voter, forge(rival, forgetful, pb.MsgVote, nil), c.now); err != nil {
		t.Fatal(err)
	}
	if forgetful.group.log.Hard().GetVote() == rival.ID() {
		t.Errorf("voted in term %d, which %s has won", forgetful.group.term, primary.name)
	}
}

// A voter below its floor never campaigns, so only its refusals can spread its term.
func TestRefusalTellsCandidateTheTerm(t *testing.T) {
	c := newCluster(t, 3, 1)
	primary, followers := c.settle()
	forgetful := followers[0]
	backup := forgetful.disk.inTerm(primary.group.term + 5)
	c.run(time.Second)
	c.proposing = false
	c.run(time.Second)
	forgetful.restore(backup)
	c.await("a floor", func() bool { return !forgetful.group.recovering() })
	primary.crash()
	c.proposing = true
	c.settle()
}

func TestOldDiskCostsOneQuickElection(t *testing.T) {
	c := newCluster(t, 3, 1)
	primary, followers := c.settle()
	backup, term := followers[0].disk, primary.group.term
	c.run(time.Second)
	followers[0].restore(backup)
	c.await("the end of the term", func() bool { return c.primary() == nil })
	if took := c.await("a primary", func() bool { return c.primary() != nil }); took >= electionTimeoutMin {
		t.Errorf("no primary for %v", took)
	}
	if primary, _ = c.settle(); primary.group.term != term+2 {
		t.Errorf("term went from %d to %d", term, primary.group.term)
	}
}

func TestRecoversFromPrimaryWhileAnotherIsDown(t *testing.T) {
	c := newCluster(t, 5, 1)
	_, followers := c.settle()
	followers[0].crash()
	followers[1].restore(disk{})
	c.settle()
}

func TestPrimaryWithoutMajorityVouchesForNobody(t *testing.T) {
	c := newCluster(t, 5, 1)
	_, followers := c.settle()
	followers[0].crash()
	followers[1].diskFrozen = true // it answers heartbeats, but takes no marker
	followers[2].restart()
	c.run(3 * time.Second)
	if !followers[2].group.recovering() {
		t.Fatal("recovered without a committed marker")
	}
	followers[1].diskFrozen = false
	c.settle()
}

func TestAnswerFromAnEndedRunIsNotEnough(t *testing.T) {
	c := newCluster(t, 3, 1)
	for _, v := range c.voters {
		v.restart()
	}
	poller, early, late := c.voters[0], c.voters[1], c.voters[2]
	poller.cut(true, late)
	c.run(time.Second)
	early.crash()
	poller.cut(false, late)
	c.run(time.Second)
	if !poller.group.recovering() {
		t.Fatal("recovered from answers that were never true at the same time")
	}
	c.heal()
	c.settle()
}

func TestFloorThatNoDiskHeldIsDropped(t *testing.T) {
	c := newCluster(t, 3, 1)
	primary, followers := c.settle()
	c.proposing = false
	c.run(time.Second)
	primary.diskFrozen = true
	for _, v := range followers {
		v.restart()
	}
	primary.propose(1)
	for _, v := range followers {
		// Each stops as soon as it has its floor, before the entry can reach it.
		c.await("a floor", func() bool {
			for _, each := range followers {
				each.paused = !each.group.recovering()
			}
			return v.paused
		})
	}
	primary.crash()
	for _, v := range followers {
		v.links[primary.index].inbox = nil
		if v.group.recovery.held {
			t.Fatalf("%s already holds its floor", v.name)
		}
	}
	c.heal()
	c.settle()
}

func TestEmptyMajorityFoundsNoCluster(t *testing.T) {
	c := newCluster(t, 3, 1)
	c.settle()
	for _, v := range c.voters {
		v.crash()
	}
	c.voters[0].disk, c.voters[1].disk = disk{}, disk{}
	c.heal()
	c.run(5 * time.Second)
	for _, v := range c.voters {
		if why := v.group.Explain(); !v.group.recovering() || !strings.Contains(why, "empty") {
			t.Errorf("%s: %q", v.name, why)
		}
	}
}

// A voter that is below its floor and polls again may take the log of a machine that was put back. Once that is emptied, no log has such a term.
func TestFloorBeyondThePrimarysTermIsAskedForAgain(t *testing.T) {
	c := newCluster(t, 3, 1)
	_, others := c.settle()
	g := others[0].group
	g.recovery.held, g.recovery.floor.last = false, raftlog.Position{Term: g.term + 5, Index: 2}
	c.await("it to be current", func() bool { return g.Current() && g.Explain() == "" })
}
