package commit

import (
	"fmt"
	"testing"
	"time"
)

func TestPrimaryWithASlowDiskHandsOverOnceAndIsNamed(t *testing.T) {
	for _, sizes := range [][]int{{1, 1, 1}, {2, 1}} {
		for _, delay := range []time.Duration{slowSync, 2 * time.Second} {
			t.Run(fmt.Sprint(sizes, delay), func(t *testing.T) {
				t.Parallel()
				c := newOffices(t, sizes, 2, 1)
				c.voters[0].mustAsk(HandOver, c.voters[0].Name)
				slow, others := c.settle()
				term := slow.group.term
				slow.diskDelay = delay
				if took := c.await("another primary", func() bool { return c.primary() != nil && c.primary() != slow }); took > 15*time.Second {
					t.Errorf("it handed over after %v", took)
				}
				if c.run(20 * time.Second); c.primary().group.term != term+1 {
					t.Errorf("the term went from %d to %d", term, c.primary().group.term)
				}
				for _, v := range c.voters {
					if got := v.group.SlowDisk(slow.Voter); got < delay || v.group.SlowDisk(others[0].Voter) != 0 {
						t.Errorf("%s gives the slow disk %v, and a sound one %v", v.name, got, v.group.SlowDisk(others[0].Voter))
					}
				}
				slow.diskDelay = 0
				c.await("the disk to count as sound", func() bool { return others[0].group.SlowDisk(slow.Voter) == 0 })
			})
		}
	}
}

func TestPrimaryKeepsItsPostUnlessAnotherDiskIsClearlyFaster(t *testing.T) {
	for name, hamper := range map[string]func(c *cluster, primary *voter){
		"all slow":    func(c *cluster, _ *voter) { each(c.voters, func(v *voter) { v.diskDelay = 2 * time.Second }) },
		"all erratic": func(c *cluster, _ *voter) { c.syncTime = 2 * time.Second },
		"somewhat slower": func(c *cluster, primary *voter) {
			each(c.voters, func(v *voter) { v.diskDelay = 400 * time.Millisecond })
			primary.diskDelay = time.Second
		},
		"most slow": func(c *cluster, _ *voter) { each(c.voters[:2], func(v *voter) { v.diskDelay = 2 * time.Second }) },
		"hiccups": func(c *cluster, primary *voter) {
			c.watch = func() { primary.diskFrozen = c.now%(20*time.Second) < 4*time.Second }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 1)
			c.settle()
			c.voters[0].mustAsk(HandOver, c.voters[0].Name)
			primary, _ := c.settle()
			term := primary.group.term
			hamper(c, primary)
			if c.run(2 * time.Minute); !primary.group.leading() || primary.group.term != term {
				t.Errorf("the term went from %d to %d", term, primary.group.term)
			}
		})
	}
}

// The slow spell has earned it 40 s of patience.
func TestPrimaryWhoseDiskHangsAfterBeingSlowHandsOver(t *testing.T) {
	c := newCluster(t, 3, 1)
	primary, _ := c.settle()
	each(c.voters, func(v *voter) { v.diskDelay = 3 * time.Second })
	c.run(20 * time.Second)
	each(c.voters, func(v *voter) { v.diskDelay = 0 })
	c.run(7 * time.Second)
	primary.diskFrozen = true
	if took := c.await("another primary", func() bool { return c.primary() != nil && c.primary() != primary }); took > slowFor+time.Second {
		t.Errorf("it handed over after %v", took)
	}
}

func TestThePostDoesNotBounceBetweenASlowDiskAndSlowProcessors(t *testing.T) {
	for name, onlyWhileLeading := range map[string]bool{"always slow": false, "slow while it leads": true} {
		c := newCluster(t, 3, 1)
		fast, others := c.settle()
		term := fast.group.term
		fast.commitTime, others[0].commitTime, others[1].commitTime = 5*time.Microsecond, 20*time.Microsecond, 20*time.Microsecond
		c.watch = func() {
			if fast.diskDelay = 0; !onlyWhileLeading || fast.group.leading() {
				fast.diskDelay = time.Second
			}
		}
		if c.run(40 * time.Second); c.primary() == nil || c.primary().group.term != term+1 {
			t.Errorf("%s: the term went from %d to %d", name, term, fast.group.term)
		}
	}
}

func TestFailoverTakesOneElectionThoughItNeedsASlowDisk(t *testing.T) {
	for i := range 4 {
		c := newCluster(t, 3, 1)
		primary, others := c.settle()
		others[i%2].diskDelay = 2 * time.Second
		c.run(15 * time.Second)
		if i >= 2 { // so that the slow voter could win too
			c.proposing = false
			c.await("equal logs", func() bool { return others[0].group.log.Last() == others[1].group.log.Last() })
		}
		term := primary.group.term
		primary.crash()
		took := c.await("a primary", func() bool { return c.primary() != nil && c.primary().group.LeadTerm() != 0 })
		if got := c.primary().group.term; got > term+1 || took > 5*others[i%2].diskDelay {
			t.Errorf("it took %d terms and %v", got-term, took)
		}
	}
}

func TestAPrimaryWithSlowProcessorsDoesNotHandOverToASlowDisk(t *testing.T) {
	c := newCluster(t, 3, 1)
	primary, others := c.settle()
	term := primary.group.term
	others[0].diskDelay = time.Second
	c.run(10 * time.Second)
	primary.commitTime, others[0].commitTime, others[1].commitTime = 20*time.Microsecond, 5*time.Microsecond, 20*time.Microsecond
	if c.run(10 * time.Second); primary.group.term != term {
		t.Errorf("the term went from %d to %d", term, primary.group.term)
	}
}
