package commit

import (
	"slices"
	"testing"
	"time"
)

// holdUp loses all the messages between the primary and the others for a while, and calls each every 100 ms.
func holdUp(c *cluster, primary *voter, followers []*voter, long time.Duration, each func()) {
	primary.cut(true, followers...)
	for end := c.now + long; c.now < end; c.run(100 * time.Millisecond) {
		each()
	}
	primary.cut(false, followers...)
}

func TestAPrimaryThatIsOnlySlowKeepsItsPostForAWhile(t *testing.T) {
	for name, excuse := range map[string]func(to, from *voter){
		"it says that it is busy":  func(to, from *voter) { to.group.Busy(from.Voter, to.now) },
		"the machines are crowded": func(to, _ *voter) { to.group.SetSlack(4 * time.Second) },
	} {
		c := newCluster(t, 3, 1)
		primary, followers := c.settle()
		term := primary.group.term
		each := func() {
			for _, v := range followers {
				excuse(v, primary)
				excuse(primary, v)
			}
		}
		holdUp(c, primary, followers, 3*time.Second, each)
		if now, _ := c.settle(); now.group.term != term {
			t.Fatalf("%s: term %d has followed %d", name, now.group.term, term)
		}
		if holdUp(c, primary, followers, 7*time.Second, each); c.primary() == nil || c.primary() == primary {
			t.Errorf("%s: it has no successor after 7 s", name)
		}
	}
}

func TestACrowdedMachineReplacesADeadPrimaryWithoutItsSlack(t *testing.T) {
	c := newCluster(t, 5, 1)
	primary, followers := c.settle()
	for _, v := range followers {
		v.group.SetSlack(4 * time.Second)
	}
	primary.crash()
	if took := c.await("a primary", func() bool { return c.primary() != nil }); took > time.Second {
		t.Errorf("it took %v", took)
	}
}

func TestACrowdedSurvivorDoesNotPutAnElectionOff(t *testing.T) {
	c, primary, followers := threeSurvivors(t)
	c.voters[slices.IndexFunc(c.voters, func(v *voter) bool { return v.group == nil })].start()
	c.settle()
	followers[0].group.SetSlack(4 * time.Second)
	primary.cut(true, c.voters...)
	if took := c.await("another primary", func() bool { return c.primary() != nil && c.primary() != primary }); took > 1500*time.Millisecond {
		t.Errorf("it took %v", took)
	}
}

func TestVotersElectThoughAVoteOutlastsTheTimeout(t *testing.T) {
	for seed := range uint64(10) {
		c := newCluster(t, 5, seed)
		primary, _ := c.settle()
		term := primary.group.term
		c.syncTime = 3 * time.Second
		primary.crash()
		c.await("a primary", func() bool { return c.primary() != nil && c.primary().group.LeadTerm() != 0 })
		if terms := c.primary().group.term - term; terms > 8 {
			t.Errorf("seed %d: it took %d terms", seed, terms)
		}
	}
}

func TestStorageThatIsSlowForAllUnseatsNobody(t *testing.T) {
	c := newCluster(t, 3, 1)
	primary, _ := c.settle()
	term := primary.group.term
	for _, stall := range []time.Duration{2, 8, 12, 20} {
		for _, frozen := range []bool{true, false} {
			for _, v := range c.voters {
				v.diskFrozen = frozen
			}
			c.run(stall * time.Second)
		}
	}
	if primary, _ = c.settle(); primary.group.term != term {
		t.Errorf("term %d has followed %d", primary.group.term, term)
	}
}
