package commit

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// longestGap does something, and returns the longest time without a commit until all have settled.
func (c *cluster) longestGap(do func()) (longest time.Duration) {
	had, at := len(c.commits), c.now
	c.watch = func() {
		if longest = max(longest, c.now-at); len(c.commits) > had {
			had, at = len(c.commits), c.now
		}
	}
	do()
	c.settle()
	c.watch = nil
	return longest
}

// Each voter is stopped as soon as the one before has started.
func TestRollingRestartNeedsNoCamps(t *testing.T) {
	for _, sizes := range [][]int{{2, 1}, {2, 2}, {3, 1}, {3, 2}, {1, 1, 1}, {3}} {
		for _, down := range []time.Duration{0, 2 * absentAfter} {
			t.Run(fmt.Sprint(sizes, down), func(t *testing.T) {
				t.Parallel()
				c := newOffices(t, sizes, 2, 1)
				c.darken(c.servers...)
				c.run(time.Second)
				gap := c.longestGap(func() {
					for i := range 2 * len(c.voters) {
						v := c.voters[i%len(c.voters)]
						v.mustAsk(Leave, "")
						v.crash()
						c.run(down)
						v.start()
						c.await("its start", func() bool { return !v.group.recovering() })
					}
				})
				if gap > time.Second {
					t.Errorf("nothing was committed for %v", gap)
				}
				c.await("all to count again", func() bool { return len(c.roster.Absent) == 0 })
			})
		}
	}
}

// Neither may commit alone, so commits wait just as long as either is down.
func TestTwoSingleVotersRestartInTurnWithoutCamps(t *testing.T) {
	c := newOffices(t, []int{1, 1}, 2, 1)
	c.darken(c.servers...)
	for i := range 4 {
		v := c.voters[i%2]
		wantRefusal(t, v.ask(Leave, ""), "too few of the other voters")
		v.crash()
		c.run(time.Duration(i/2) * 2 * absentAfter)
		if gap := c.longestGap(v.start); gap > 2*time.Second {
			t.Errorf("nothing was committed for %v after the start", gap)
		}
		c.run(reconnectTime)
	}
}

func TestVoterThatMayLeaveStaysAbsentUntilItHasStopped(t *testing.T) {
	c := newOffices(t, []int{2, 1}, 2, 1)
	c.darken(c.servers...)
	east := c.office(2)[0]
	east.mustAsk(Leave, "")
	c.run(3 * time.Second)
	east.crash()
	c.mustGoOn(c.voters[0])
}

func TestVoterMayLeaveThoughCommitsThenNeedASlowDisk(t *testing.T) {
	c := newOffices(t, []int{2, 1}, 2, 1)
	slow, east := c.voters[0], c.voters[2]
	slow.mustAsk(HandOver, c.voters[1].Name)
	slow.diskDelay = 2 * time.Second
	c.darken(c.servers...)
	c.run(10 * time.Second)
	gap := c.longestGap(func() {
		began := c.now
		if east.mustAsk(Leave, ""); c.now-began > 15*time.Second {
			t.Errorf("it could leave only after %v", c.now-began)
		}
		east.crash()
		c.run(10 * time.Second)
		east.start()
	})
	if gap > 3*slow.diskDelay {
		t.Errorf("nothing was committed for %v", gap)
	}
}

func TestVoterThatIsNotNeededLeavesTheRosterAlone(t *testing.T) {
	c := newOffices(t, []int{1, 1, 1}, 2, 1)
	epoch := c.roster.Epoch
	if c.primary().mustAsk(Leave, ""); c.roster.Epoch != epoch {
		t.Errorf("the roster is now %+v", c.roster)
	}
}

func TestVoterThatCannotLeaveSaysWhatItsStopCosts(t *testing.T) {
	for _, sizes := range [][]int{{2, 1}, {1, 1, 1}} {
		c := newOffices(t, sizes, 2, 1)
		c.darken(c.servers...)
		c.voters[0].mustAsk(Leave, "")
		v := c.voters[1]
		wantRefusal(t, v.ask(Leave, ""), "too few of the other voters")
		c.voters[0].crash()
		c.run(time.Second)
		cost := v.group.CostOfStop()
		if !strings.Contains(cost, "has heard from voter-1 and voter-3") || strings.Contains(cost, "2 camp servers, of which 0 are ready") != c.roster.TwoOffices() {
			t.Errorf("with %v it says %q", sizes, cost)
		}
	}
}
