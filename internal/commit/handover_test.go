package commit

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"emberline/internal/long"
)

// A hindrance makes a voter, or the whole cluster, take longer over each step.
type hindrance struct {
	slow       int // the voter whose disk is slow
	sync, trip time.Duration
}

// step is the most that an acknowledgement takes, since a sync may be under way.
func (h hindrance) step() time.Duration { return 2*h.sync + h.trip }

func hindrances(voters int) []hindrance {
	all := []hindrance{{trip: 600 * time.Millisecond}, {trip: 1400 * time.Millisecond}}
	for slow := range voters {
		all = append(all, hindrance{slow: slow, sync: 700 * time.Millisecond, trip: 600 * time.Millisecond}, hindrance{slow: slow, sync: 2 * time.Second})
	}
	return all
}

// forEachPairing runs a test for each choice of the primary, of another or the same voter, and of what is slow. All camps are dark.
func forEachPairing(t *testing.T, test func(c *cluster, v *voter, h hindrance)) {
	for _, sizes := range [][]int{{2, 1}, {1, 1, 1}, {2, 2}}[:long.Count(1, 2, 3)] {
		voters := 0
		for _, size := range sizes {
			voters += size
		}
		for _, h := range hindrances(voters) {
			for pair := range long.Count(2, voters*voters, voters*voters) {
				leads, other := pair/voters, pair%voters
				t.Run(fmt.Sprintf("%v/%+v/leads=%d/other=%d", sizes, h, leads, other), func(t *testing.T) {
					t.Parallel()
					c := newOffices(t, sizes, 2, uint64(pair))
					c.voters[leads].mustAsk(HandOver, c.voters[leads].Name)
					c.darken(c.servers...)
					c.run(time.Second)
					c.voters[h.slow].diskDelay, c.distance = h.sync, h.trip/2
					c.run(4 * h.step())
					c.await("a primary", func() bool { return c.primary() != nil && c.primary().group.LeadTerm() != 0 })
					test(c, c.voters[other], h)
				})
			}
		}
	}
}

func TestCleanRestartBesideASlowDiskOrOverAFarLink(t *testing.T) {
	forEachPairing(t, func(c *cluster, v *voter, h hindrance) {
		gap := c.longestGap(func() {
			began := c.now
			if v.mustAsk(Leave, ""); c.now-began > time.Second+7*h.step() {
				c.t.Errorf("it could leave only after %v", c.now-began)
			}
			v.crash()
			had := len(c.commits)
			c.await("commits without it", func() bool { return len(c.commits) > had+100 })
			v.start()
			c.await("all to count, and to name no stall", func() bool {
				return len(c.roster.Absent) == 0 && !slices.ContainsFunc(c.voters, func(o *voter) bool { return o.group.Explain() != "" })
			})
		})
		if gap > time.Second+4*h.step() {
			c.t.Errorf("nothing was committed for %v", gap)
		}
	})
}

func TestHandOverTakesOneElectionBesideASlowDiskOrOverAFarLink(t *testing.T) {
	forEachPairing(t, func(c *cluster, heir *voter, h hindrance) {
		term, began := c.primary().group.term, c.now
		if heir.mustAsk(HandOver, heir.Name); heir.group.term > term+1 || c.now-began > time.Second+4*h.step() {
			c.t.Errorf("it took %d terms and %v", heir.group.term-term, c.now-began)
		}
	})
}

func TestCommitsGoOnAtOnceIfTheHeirFallsSilent(t *testing.T) {
	c := newCluster(t, 3, 1)
	primary, others := c.settle()
	gap := c.longestGap(func() {
		others[0].paused = true
		primary.group.beginHandOver(others[0].Voter)
		c.run(answerPatience)
	})
	if gap > 2*fitSilenceMax {
		t.Errorf("nothing was committed for %v", gap)
	}
}
