package commit

import (
	"errors"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"emberline/internal/commit/quorum"
)

// ask runs a request at v to its end.
func (v *voter) ask(op Op, name string) error {
	v.t.Helper()
	e, err := v.group.admin.Begin(op, name)
	if err != nil {
		return err
	}
	defer v.group.admin.End(e)
	v.await("the end of a request", func() (over bool) {
		over, err = v.group.admin.Outcome(e)
		return over
	})
	return err
}

func (v *voter) mustAsk(op Op, name string) {
	v.t.Helper()
	if err := v.ask(op, name); err != nil {
		v.t.Fatal(err)
	}
}

func (c *cluster) join(name string) *voter {
	v := c.enrol(name)
	v.start()
	return v
}

func (c *cluster) awaitRoster(voters, learners int) {
	c.t.Helper()
	c.await("the roster to change", func() bool { return len(c.roster.Voters) == voters && len(c.roster.Learners) == learners })
	c.settle()
}

func wantRefusal(t *testing.T, err error, words string) {
	t.Helper()
	if why, ok := errors.AsType[Refusal](err); !ok || !strings.Contains(string(why), words) {
		t.Errorf("got %v, want a refusal with %q", err, words)
	}
}

func TestGroupGrowsByOddNumbers(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.await("compaction", func() bool { return c.voters[0].group.log.Base().Index > 100 })
	for i, want := range [][2]int{{1, 1}, {3, 0}, {3, 1}, {5, 0}} {
		c.join(strings.Repeat("v", i+1))
		c.awaitRoster(want[0], want[1])
		if c.run(2 * time.Second); len(c.roster.Voters) != want[0] {
			t.Fatalf("the roster went on to %+v", c.roster)
		}
	}
}

func TestLearnerCountsOnlyOnceCaughtUp(t *testing.T) {
	c := newCluster(t, 1, 1)
	first := c.voters[0]
	c.await("compaction", func() bool { return first.group.log.Base().Index > 100 })
	late := c.join("late")
	late.noFetching = true
	c.run(2 * time.Second)
	wantRefusal(t, first.ask(Promote, late.Name), "catch up")
	late.noFetching = false
	c.settle()
	late.mustAsk(Promote, late.Name)
}

func TestALearnerThatIsReadyReplacesAVoterInOneRoster(t *testing.T) {
	for _, dead := range []bool{false, true} {
		for i := range 3 {
			c := newOffices(t, []int{1, 1, 1}, 2, 1)
			old, successor := c.voters[i], c.join("successor")
			successor.site = old.site
			c.awaitRoster(3, 1)
			c.darken(c.servers...)
			c.watch = func() {
				if len(c.roster.Voters) != 3 || c.roster.TwoOffices() {
					t.Fatalf("the roster is %+v", c.roster)
				}
			}
			if c.run(time.Second); dead {
				old.crash()
				c.run(2 * time.Second)
			}
			c.voters[(i+1)%3].mustAsk(Remove, old.Name)
			c.awaitRoster(3, 0)
		}
	}
}

func TestHandOver(t *testing.T) {
	for _, size := range []int{3, 5} {
		c := newCluster(t, size, 1)
		_, followers := c.settle()
		followers[0].mustAsk(HandOver, followers[1].Name)
		if primary, _ := c.settle(); primary != followers[1] {
			t.Errorf("%s leads", primary.name)
		}
		began := c.now
		followers[1].mustAsk(HandOver, "")
		if primary := c.primary(); primary == followers[1] || c.now-began >= electionTimeoutMin {
			t.Errorf("%s leads after %v", primary.name, c.now-began)
		}
	}
}

func TestPrimaryLeadsOnIfItsHeirFails(t *testing.T) {
	c := newCluster(t, 3, 1)
	primary, followers := c.settle()
	followers[0].paused = true
	wantRefusal(t, primary.ask(HandOver, followers[0].Name), "out of reach")
	if now, _ := c.settle(); now != primary {
		t.Errorf("%s leads", now.name)
	}
}

func TestChangesThatWouldStopCommitsAreRefused(t *testing.T) {
	c := newCluster(t, 3, 1)
	primary, followers := c.settle()
	dead, live := followers[0], followers[1]
	dead.crash()
	wantRefusal(t, live.ask(Remove, live.Name), "can't count on "+dead.Name)
	wantRefusal(t, live.ask(Remove, primary.Name), "can't count on "+dead.Name)
	live.mustAsk(Remove, dead.Name)
	if err := live.ask(Remove, dead.Name); !errors.Is(err, ErrNoMember) {
		t.Errorf("removing it again: %v", err)
	}
	live.mustAsk(Remove, primary.Name)
	wantRefusal(t, live.ask(Remove, live.Name), "only voter")
	c.settle()
}

// The old machine comes back with its disk, and only the voter that slept through its
// removal can hear it.
func TestReplacedVoterNeverCountsAgain(t *testing.T) {
	c := newCluster(t, 3, 1)
	primary, followers := c.settle()
	old, sleeper := followers[0], followers[1]
	old.crash()
	successor := c.join(old.Name)
	c.run(time.Second)
	if why := successor.group.Explain(); !strings.Contains(why, "under its name") {
		t.Errorf("before the removal: %q", why)
	}
	primary.mustAsk(Remove, old.Name)
	c.awaitRoster(3, 0)

	primary.paused, successor.paused = true, true
	old.start()
	c.run(time.Second)
	commits := len(c.commits)
	if c.run(5 * time.Second); len(c.commits) != commits || sleeper.group.Leader() != "" {
		t.Errorf("%s and %s made a majority", old.name, sleeper.name)
	}
	if why := old.group.Explain(); !strings.Contains(why, "removed") {
		t.Errorf("explanation: %q", why)
	}
	c.heal()
	if c.settle(); c.roster.Has(old.Voter) {
		t.Error("it was admitted again")
	}
}

func TestFirstVoterRestoredFromItsDaysAloneWaitsForTheOthers(t *testing.T) {
	c := newCluster(t, 1, 1)
	first, _ := c.settle()
	backup := first.disk
	others := []*voter{c.join("second"), c.join("third")}
	c.awaitRoster(3, 0)
	c.run(time.Second)
	first.cut(true, others...)
	first.restore(backup)
	if c.run(5 * time.Second); !first.group.recovering() {
		t.Fatal("it went on alone")
	}
	c.heal()
	c.settle()
}

// A voter that is restored with its old roster as well hears of the new one from whom it asks.
func TestPollFollowsTheRoster(t *testing.T) {
	c := newCluster(t, 3, 1)
	_, followers := c.settle()
	restored := followers[0]
	backup, kept := restored.disk, restored.kept
	late := []*voter{c.join("fourth"), c.join("fifth")}
	c.awaitRoster(5, 0)
	for _, v := range c.voters {
		v.crash()
	}
	restored.disk, restored.kept = backup, kept
	for _, v := range c.voters[:3] {
		v.start()
	}
	if c.run(5 * time.Second); !restored.group.recovering() || !strings.Contains(restored.group.Explain(), late[0].Name) {
		t.Fatalf("without the new voters: %q", restored.group.Explain())
	}
	c.heal()
	c.settle()
}

// Were a learner's log part of the floor, this one would bar every voter from the lead.
func TestPromotionThatOnlyTheLearnerHoldsIsDropped(t *testing.T) {
	c := newCluster(t, 1, 1)
	first, second := c.voters[0], c.join("second")
	c.awaitRoster(1, 1)
	c.proposing = false
	c.run(time.Second)
	first.diskFrozen = true
	last := second.group.log.Last()
	if _, err := first.group.admin.Begin(Promote, second.Name); err != nil {
		t.Fatal(err)
	}
	c.await("the proposal", func() bool { return last.Before(second.group.log.Last()) })
	first.restart()
	c.heal()
	c.settle()
}

func TestNobodyCountsByARosterThatIsNotKept(t *testing.T) {
	c := newCluster(t, 3, 1)
	primary, followers := c.settle()
	if _, err := followers[1].group.admin.Begin(Remove, followers[0].Name); err != nil {
		t.Fatal(err)
	}
	c.await("the removal to commit", func() bool { return !primary.group.roster.Has(followers[0].Voter) })
	primary.diskFrozen = true
	if c.run(time.Second); !primary.group.tally.from.Has(followers[0].Voter) {
		t.Errorf("the primary counts by %+v", primary.group.tally.from)
	}

	c = newCluster(t, 3, 1)
	_, followers = c.settle()
	candidate, v := followers[0], followers[1]
	c.roster.Epoch++
	request := forge(candidate, v, pb.MsgVote, func(m *pb.Message) { *m.Term++; m.Context = []byte(handOverContext) })
	if _ = v.group.Step(candidate.Voter, request, c.now); v.group.log.Hard().GetVote() == candidate.ID() {
		t.Error("a vote was given under an unknown roster")
	}
}

func FuzzDecodeRoster(f *testing.F) {
	c := newCluster(f, 3, 1)
	f.Add(c.roster.Removing(c.voters[0].Voter).Admitting(Voter{Name: "learner"}).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		r, err := quorum.DecodeRoster(data)
		if err != nil {
			return
		}
		c := newCluster(t, 3, 1)
		for _, v := range c.voters {
			v.group.Learn(v.Voter, r)
			v.group.Tick(time.Second)
		}
	})
}

// A new primary has yet to hear from the slowest voter. What its predecessor said long ago must not make that final.
func TestRefusalMustStandUnderOnePrimary(t *testing.T) {
	c := newCluster(t, 3, 1)
	primary, others := c.settle()
	leaving, slow := others[0], others[1]
	slow.paused = true
	c.run(2 * fitSilenceMax)
	e, err := leaving.group.admin.Begin(Remove, leaving.Name)
	if err != nil {
		t.Fatal(err)
	}
	c.await("a first refusal", func() bool { return e.refused })
	term := primary.group.term
	primary.cut(true, leaving)
	c.run(2 * refusalPatience)
	primary.cut(false, leaving)
	c.await("a primary", func() bool { return leaving.group.term > term && leaving.group.Current() })
	c.run(refusalPatience / 3)
	slow.paused = false
	c.await("the end of the request", func() (over bool) {
		over, err = leaving.group.admin.Outcome(e)
		return over
	})
	if err != nil {
		t.Error(err)
	}
}
