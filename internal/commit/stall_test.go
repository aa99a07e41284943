package commit

import (
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/internal/bayou"
)

// An operator goes on to the next voter's folder once the status of this one names no stall.
func TestRestoredVoterSaysSoUntilItHasCaughtUpWithTheLog(t *testing.T) {
	for _, noticed := range []bool{true, false} {
		c := newCluster(t, 3, 1)
		_, followers := c.settle()
		v := followers[0]
		backup := v.disk
		c.distance = 50 * time.Millisecond
		c.run(3 * time.Second)
		had := v.group.log.Last()
		v.record.Restored = noticed
		v.restore(backup)
		c.await("the voter to name no stall", func() bool { return v.group.Explain() == "" })
		if now := v.group.log.Last(); !v.group.Whole() || now.Before(had) {
			t.Errorf("noticed %v: it names no stall with a log up to %v, and had one up to %v", noticed, now, had)
		}
	}
}

// Until then a power cut would take it back to the old folder.
func TestRestoredVoterSaysSoUntilTheLogIsOnItsDisk(t *testing.T) {
	c := newCluster(t, 3, 1)
	_, followers := c.settle()
	v := followers[0]
	backup := v.disk
	c.run(time.Second)
	c.proposing = false
	c.run(time.Second)
	had := v.group.log.Last()
	c.syncTime, v.unnoticed = 200*time.Millisecond, true
	v.restore(backup)
	c.await("the voter to name no stall", func() bool { return v.group.Explain() == "" })
	if v.restart(); v.group.log.Last().Before(had) {
		t.Errorf("it named no stall with a log up to %v on its disk, and had one up to %v", v.group.log.Last(), had)
	}
}

// No proposal comes to help it along.
func TestRestoredMemberOfAnIdleGroupStopsNamingAStall(t *testing.T) {
	c := newCluster(t, 3, 1)
	c.enrol("learner").start()
	c.await("its admission", func() bool { return len(c.roster.Learners) == 1 })
	c.settle()
	c.proposing = false
	for _, v := range c.voters {
		for _, d := range []disk{v.disk, {}} {
			v.record.Restored = true
			v.restore(d)
			c.await("all to name no stall", func() bool {
				return !slices.ContainsFunc(c.voters, func(o *voter) bool { return o.group.Explain() != "" })
			})
		}
	}
}

// The third voter's log has the commit as a proposal. Only the mark's digest shows that it is not a deposed primary's.
func TestTwoRestoredVotersLetTheThirdCommitWhatAMarkNames(t *testing.T) {
	for _, digest := range []string{"the commit's", "another's", "none"} {
		c := newCluster(t, 3, 1)
		c.settle()
		backups := c.backups()
		primary, others := c.commitOneMore()
		slices.SortFunc(others, func(a, b *voter) int { return len(a.disk.group.Entries) - len(b.disk.group.Entries) })
		for _, v := range []*voter{primary, others[0]} {
			v.disk, v.forgetful, v.record.Restored = backups[v.index], true, true
		}
		primary.marked = bayou.CSN(len(c.commits))
		primary.markedDigest = map[string]bayou.Digest{"the commit's": digestOf(c.commits), "another's": {1}}[digest]
		c.heal()
		c.attend()
		c.run(time.Minute)
		if elected := c.primary() != nil; elected != (digest == "the commit's") {
			t.Fatalf("with %s digest there is a primary: %t; %s", digest, elected, primary.group.Explain())
		} else if !elected {
			c.attend(c.voters...) // which gives the mark up
		}
		c.proposing = true
		c.settle() // fails if the number goes to another write
	}
}

func TestVoterThatIsCutFromThePrimaryAloneAdvisesNoRemoval(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		c := newCluster(t, 3, 1)
		primary, others := c.settle()
		v := others[0]
		if restarts {
			v.restart()
		}
		v.disconnect(primary)
		c.run(5 * time.Second)
		if why := v.group.Explain(); strings.Contains(why, "--lost") || !strings.Contains(why, "link between this voter and "+primary.Name) {
			t.Errorf("it says %q", why)
		}
		primary.crash()
		v.restart()
		if c.run(5 * time.Second); !strings.Contains(v.group.Explain(), "--lost "+primary.Name) {
			t.Errorf("once the primary is dead it says %q", v.group.Explain())
		}
	}
}

// Its camps would otherwise be told of a primary, and then of none, with every heartbeat.
func TestFollowerWhoseDiskHangsSteadilyNamesNoPrimary(t *testing.T) {
	c := newCluster(t, 3, 1)
	_, followers := c.settle()
	v := followers[0]
	v.diskFrozen = true
	c.run(diskPatience + time.Second)
	for range 100 {
		if c.run(simStep); v.group.Leader() != "" {
			t.Fatalf("it names %s, and says %q", v.group.Leader(), v.group.Explain())
		}
	}
	v.diskFrozen = false
	c.settle()
}

func TestNoVoterCountsOnOneWhoseDiskHangs(t *testing.T) {
	c := newOffices(t, []int{1, 1, 1}, 0, 1)
	primary, others := c.settle()
	hung, sound := others[0], []*voter{primary, others[1]}
	hung.diskFrozen = true
	c.run(diskPatience + time.Second)
	for _, v := range sound {
		if g := v.group; !strings.HasPrefix(g.Outlives(), "the loss of "+hung.site+", but not") {
			t.Errorf("%s outlives %q", v.name, g.Outlives())
		}
		if g := v.group; g.CostOfStop() == "" || g.SlowDisk(hung.Voter) < diskPatience {
			t.Errorf("%s gives that disk %v, and its own stop the cost %q", v.name, g.SlowDisk(hung.Voter), g.CostOfStop())
		}
	}
	hung.diskFrozen = false
	c.await("it to count again", func() bool { return strings.HasPrefix(primary.group.Outlives(), "the loss of any one voter") })
}

// An operator would go on to the other office.
func TestVoterSaysSoWhileItIsAbsent(t *testing.T) {
	c := newOffices(t, []int{2, 1}, 2, 1)
	v := c.office(2)[0]
	v.mustAsk(Leave, "")
	c.distance = 100 * time.Millisecond
	v.restart()
	if c.await("it to name no stall", func() bool { return v.group.Explain() == "" }); len(c.roster.Absent) > 0 {
		t.Error("it names no stall, and is absent")
	}
}
