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
