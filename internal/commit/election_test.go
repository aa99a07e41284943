package commit

import (
	"testing"
	"time"
)

// With two of five gone the rest must all agree, so two candidates at once are one too many.
func TestSilentPrimaryIsReplacedWithinASecond(t *testing.T) {
	for _, loss := range []struct{ voters, of int }{{1, 3}, {1, 5}, {2, 5}} {
		for seed := range uint64(50) {
			c := newCluster(t, loss.of, seed)
			c.distance, c.latency = 12*time.Millisecond, 5*time.Millisecond
			old, followers := c.settle()
			c.run(c.upTo(heartbeatInterval))
			c.rand.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
			lost, rest := append([]*voter{old}, followers[:loss.voters-1]...), followers[loss.voters-1:]
			for _, v := range lost {
				v.cut(true, rest...)
			}
			took := c.await("a primary that commits", func() bool {
				p := c.primary()
				return p != nil && p != old && p.group.LeadTerm() != 0
			})
			if took > time.Second {
				t.Errorf("%d of %d voters lost, seed %d: replaced after %v", loss.voters, loss.of, seed, took)
			}
		}
	}
}
