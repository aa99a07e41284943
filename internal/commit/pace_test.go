package commit

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"emberline/internal/long"
)

// threeSurvivors returns a group of five of which two have died, so that every commit needs all the others.
func threeSurvivors(t *testing.T) (c *cluster, primary *voter, followers []*voter) {
	c = newCluster(t, 5, 1)
	primary, followers = c.settle()
	each(followers[2:], (*voter).crash)
	return c, primary, followers[:2]
}

func TestAVoterThatIsSlowToApplyHoldsNoCommitUp(t *testing.T) {
	made := func(applyTime time.Duration) (commits int) {
		c, primary, followers := threeSurvivors(t)
		slow, before := followers[0], primary.Commit()
		slow.applyTime, slow.noFetching = applyTime, true
		c.run(unappliedMax / 2 * simStep)
		commits = int(primary.Commit() - before)
		if lag := int(primary.Commit() - slow.Commit()); applyTime > 0 && lag < commits/2 {
			t.Fatalf("the slow voter lacks only %d of %d commits", lag, commits)
		}
		slow.applyTime = 0
		c.settle()
		return commits
	}
	if usual, got := made(0), made(time.Second); got < usual*9/10 {
		t.Errorf("%d commits were made beside a slow voter, and %d without", got, usual)
	}
}

// A force goes by the commits that settled voters report, and asks to give up the sites that have shown more.
func TestAVoterIsNotSettledUntilItHasAppliedWhatIsCommitted(t *testing.T) {
	c, _, followers := threeSurvivors(t)
	slow := followers[0]
	c.run(reconnectTime)
	slow.applyTime, slow.noFetching = time.Hour, true
	c.run(time.Second)
	slow.group.loss.saveHistory()
	if c.run(time.Second); slow.group.Unapplied() == 0 || slow.group.report().Settled {
		t.Errorf("%d entries wait, and it reports %+v", slow.group.Unapplied(), slow.group.report())
	}
}

func TestWhatWaitsToBeAppliedIsBounded(t *testing.T) {
	c, primary, followers := threeSurvivors(t)
	slow := followers[0]
	slow.applyTime, slow.noFetching = time.Hour, true
	c.watch = func() {
		if a := slow.group.applier; a.appliable > a.applied.Index+unappliedMax {
			t.Fatalf("entries %d to %d wait", a.applied.Index, a.appliable)
		}
	}
	c.await("more entries than may wait", func() bool { return primary.group.applier.applied.Index > 2*unappliedMax })
}

func TestRandomFaultsAmongVotersThatLag(t *testing.T) {
	for name, more := range map[string]func(*voter){"faults": func(*voter) {}, "changes": (*voter).changeRoster, "losses": (*voter).loseVoters} {
		count := *seeds / 6
		if !long.Sweeps() {
			count = 1
		}
		for seed := range count {
			t.Run(fmt.Sprintf("%s/seed=%d", name, seed), func(t *testing.T) {
				t.Parallel()
				runFaults(t, 3+2*int(seed%2), seed, func(v *voter) {
					v.applyTime, v.slowUntil = v.upTo(100*time.Millisecond), v.now+v.upTo(10*time.Second)
					v.commitTime = v.upTo(20 * time.Microsecond)
					more(v)
				})
			})
		}
	}
}

func TestASlowPrimaryHandsOverToTheFastestVoter(t *testing.T) {
	c, primary, followers := threeSurvivors(t)
	term := primary.group.term
	primary.commitTime, followers[0].commitTime, followers[1].commitTime = 20*time.Microsecond, 10*time.Microsecond, 8*time.Microsecond
	if took := c.await("the fastest to lead", func() bool { return c.primary() == followers[1] }); took > 3*time.Second {
		t.Errorf("that took %v", took)
	}
	if c.run(10 * time.Second); c.primary().group.term != term+1 {
		t.Errorf("the term went from %d to %d", term, c.primary().group.term)
	}
}

func TestThePostStaysAmongLikeMachines(t *testing.T) {
	for leading, termsMax := range map[time.Duration]uint64{14 * time.Microsecond: 0, 30 * time.Microsecond: 2} {
		c, primary, _ := threeSurvivors(t)
		term := primary.group.term
		c.watch = func() {
			for _, v := range c.voters {
				if v.commitTime = 10 * time.Microsecond; v == c.primary() {
					v.commitTime = leading
				}
			}
		}
		if c.run(20 * time.Second); c.primary().group.term > term+termsMax {
			t.Errorf("where a commit takes the primary %v, the term went from %d to %d", leading, term, c.primary().group.term)
		}
	}
}

func TestASlowVoterCampaignsLast(t *testing.T) {
	c := newCluster(t, 3, 1)
	primary, followers := c.settle()
	slices.SortFunc(followers, func(a, b *voter) int { return int(a.group.turnAfter(primary.ID()) - b.group.turnAfter(primary.ID())) })
	followers[0].commitTime, followers[1].commitTime, c.proposing = 20*time.Microsecond, 10*time.Microsecond, false
	c.run(2 * time.Second)
	followers[0].commitTime, followers[1].commitTime = 0, 0 // nothing commits while the primary is missed
	c.run(time.Second)
	primary.crash()
	if c.await("a primary", func() bool { return c.primary() != nil }); c.primary() != followers[1] {
		t.Error("the slow voter leads")
	}
}

func TestALeaderThatLagsHandsOverBeforeItHasCaughtUp(t *testing.T) {
	c, primary, followers := threeSurvivors(t)
	slow := followers[0]
	slow.applyTime, slow.noFetching, c.proposing = time.Hour, true, false
	c.run(time.Second)
	for range 3 {
		primary.propose(lagMin)
	}
	c.run(time.Second)
	primary.group.beginHandOver(slow.Voter)
	c.await("the slow voter to lead", func() bool { return c.primary() == slow })
	c.await("another primary", func() bool { return c.primary() != nil && c.primary().group.LeadTerm() != 0 })
	if slow.Commit() >= 2*lagMin {
		t.Error("it has caught up")
	}
}
