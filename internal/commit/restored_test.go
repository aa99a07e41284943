package commit

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/long"
)

// restoredCluster puts every voter back to a backup of its own age. The marks, if any, lag a little.
func restoredCluster(t *testing.T, size int, seed uint64, marks bool) *cluster {
	c := newCluster(t, size, seed)
	c.settle()
	var backups []disk
	for _, v := range c.voters {
		c.run(c.upTo(time.Second))
		backups = append(backups, v.disk)
	}
	c.run(time.Second)
	mark := bayou.CSN(len(c.commits))
	c.run(time.Second)
	for _, v := range c.voters {
		if v.crash(); marks {
			v.marked = mark
		}
		v.record.Restored = !marks
	}
	// Terms and places in the Raft log are forgotten and used again. Commits must not be.
	clear(c.terms)
	clear(c.leaders)
	for i, v := range c.voters {
		v.restore(backups[i])
	}
	c.attend()
	return c
}

func TestVotersThatKnowTheirFoldersAreOldGiveNoCommitNumberOutAgain(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		c := restoredCluster(t, size, 1, true)
		c.run(time.Minute)
		for _, v := range c.voters {
			if why := v.group.Explain(); c.primary() != nil || !strings.Contains(why, "has had those up to") || !strings.Contains(why, "--give-up voter-") {
				t.Fatalf("of %d voters, %s says %q", size, v.name, why)
			}
		}
		c.voters[0].camp = slices.Clone(c.commits) // which has more than the marks say
		c.settle()
	}
}

func TestRestoredVotersWithoutMarksFirstAskTheCamps(t *testing.T) {
	long.Only(t)
	for seed := range uint64(12) {
		c := restoredCluster(t, 1+2*int(seed%3), seed, false)
		c.voters[0].camp, c.voters[0].campDelay = slices.Clone(c.commits), c.now+4*reconnectTime
		c.settle()
	}
}

// The voter that is left has no doubts about its disk, but a camp is ahead of it.
func lostMajority(t *testing.T) (c *cluster, survivor *voter, others []*voter) {
	c = newCluster(t, 3, 1)
	primary, followers := c.settle()
	backup, survivor := primary.disk, followers[0]
	c.run(time.Second)
	survivor.cut(true, primary, followers[1])
	c.run(time.Second)
	primary.crash()
	followers[1].restore(disk{})
	primary.record.Restored = true
	primary.restore(backup)
	clear(c.terms)
	clear(c.leaders)
	survivor.cut(false, primary, followers[1])
	c.attend()
	return c, survivor, []*voter{primary, followers[1]}
}

func TestLostMajorityKeepsTheCommitsOfACampInReach(t *testing.T) {
	c, survivor, _ := lostMajority(t)
	survivor.camp = slices.Clone(c.commits)
	c.settle()
}

// The survivor has the newest log, so the others can elect nobody else.
func TestVoterThatMissedTheGatheringIsNotElectedUntilItHasCaughtUp(t *testing.T) {
	c, survivor, others := lostMajority(t)
	c.run(time.Second)
	survivor.cut(true, others...)
	others[0].camp = slices.Clone(c.commits)
	c.run(4 * reconnectTime)
	survivor.noFetching = true
	survivor.cut(false, others...)
	c.run(2 * reconnectTime)
	survivor.noFetching = false
	c.settle()
}

// To abstain must cost no progress while only a minority has forgotten anything.
func TestRandomFaultsWithMarks(t *testing.T) {
	long.Only(t)
	keepMarks := func(suffered *voter) {
		for _, v := range suffered.voters {
			if v.marked = max(v.marked, bayou.CSN(len(v.disk.history))); v.group != nil {
				v.record.Restored = v.group.Record().Restored
			}
		}
	}
	for _, size := range []int{3, 5} {
		for seed := range *seeds / 6 {
			t.Run(fmt.Sprintf("voters=%d/seed=%d", size, seed), func(t *testing.T) {
				t.Parallel()
				runFaults(t, size, seed, keepMarks)
			})
		}
	}
}

// Restarts and cuts must not let a voter be elected that has yet to fetch what the camp has brought.
func TestFaultsWhileRestoredVotersGather(t *testing.T) {
	long.Only(t)
	count := *seeds
	if !long.Sweeps() {
		count = 2 // a run has one goroutine, so the race detector is slow and finds nothing
	}
	for seed := range count {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := restoredCluster(t, 3+2*int(seed%2), seed, seed%4 < 2)
			camp := slices.Clone(c.commits)
			for _, v := range c.voters {
				v.camp, v.campDelay = camp, c.now+c.upTo(4*reconnectTime)
			}
			for range 20 {
				c.run(c.upTo(4 * time.Second))
				switch v := c.voters[c.rand.IntN(len(c.voters))]; c.rand.IntN(6) {
				case 0:
					v.record.Restored = v.group.Record().Restored
					v.restart()
				case 1:
					v.cut(true, c.voters...)
				case 2:
					v.paused = true
				default:
					v.mend()
				}
			}
			c.heal()
			c.settle()
		})
	}
}

// mustNotCommit lets some time pass, in which the harness would see a fork.
func (c *cluster) mustNotCommit() {
	c.t.Helper()
	before := len(c.commits)
	c.proposing = true
	if c.run(4 * reconnectTime); len(c.commits) > before {
		c.t.Fatal("a commit was made")
	}
}

// The other two have no marks, and would go on without the third.
func TestOneVotersMarkHoldsAllTheRestoredOnesBack(t *testing.T) {
	c := restoredCluster(t, 3, 1, false)
	c.voters[0].marked = bayou.CSN(len(c.commits))
	c.voters[0].restart()
	c.mustNotCommit()
	if why := c.voters[1].group.Explain(); !strings.Contains(why, "voter-1 has had those up to") {
		t.Errorf("voter-2 says %q", why)
	}
	c.voters[1].camp = slices.Clone(c.commits)
	c.settle()
}

// A primary's first entry names no commit, so a log that has it may still lack those from the camp.
func TestSecondPrimaryAfterARestoreHasTheCampsCommitsToo(t *testing.T) {
	for seed := range uint64(6) {
		c := restoredCluster(t, 3, seed, false)
		c.proposing = false
		c.run(time.Second)
		late, others := c.voters[0], c.voters[1:] // it has the oldest backup
		late.cut(true, others...)
		c.attend(late)
		others[0].camp = slices.Clone(c.commits)
		c.await("a primary", func() bool { return c.primary() != nil })
		late.noFetching = true
		late.cut(false, others...)
		if c.run(time.Second); late.group.Leader() == "" || !late.group.Record().Restored {
			t.Errorf("it follows %q without the camp's commits, and counts as restored: %t", late.group.Leader(), late.group.Record().Restored)
		}
		c.primary().crash()
		c.proposing = true
		c.run(4 * reconnectTime)
		late.noFetching = false
		c.heal()
		c.settle()
	}
}

// Nobody has to vote for a primary that has slept through its successor's term.
func TestRestoredVotersDoNotFollowAPrimaryOfThePast(t *testing.T) {
	c := newCluster(t, 3, 1)
	sleeper, others := c.settle()
	c.proposing = false
	c.run(time.Second)
	backups := []disk{others[0].disk, others[1].disk}
	sleeper.paused, c.proposing = true, true
	sleeper.cut(true, others...)
	c.settle()
	for _, v := range others {
		v.crash()
	}
	clear(c.terms)
	clear(c.leaders)
	sleeper.paused, sleeper.noFetching, c.proposing = false, true, false
	sleeper.cut(false, others...)
	for i, v := range others {
		v.marked = bayou.CSN(len(c.commits))
		v.restore(backups[i])
	}
	c.run(time.Second)
	c.mustNotCommit()
	c.attend()
	sleeper.noFetching, others[0].camp = false, slices.Clone(c.commits)
	c.settle()
}

// The learner has committed places in the Raft log that the voters have forgotten.
func TestLearnerFollowsVotersThatWereRestored(t *testing.T) {
	for _, size := range []int{1, 3} {
		c := newCluster(t, size, 1)
		c.enrol("learner").start()
		c.await("its admission", func() bool { return len(c.roster.Learners) == 1 })
		c.settle()
		c.run(time.Second)
		var backups []disk
		for _, v := range c.voters[:size] {
			backups = append(backups, v.disk)
		}
		c.primary().restart() // so the learner has a later term too
		c.settle()
		c.run(10 * time.Second)
		c.proposing = false
		c.run(time.Second)
		for i, v := range c.voters[:size] {
			v.crash()
			v.marked, v.disk = bayou.CSN(len(c.commits)), backups[i]
		}
		clear(c.terms)
		clear(c.leaders)
		learner := c.voters[size]
		c.attend()
		c.heal()
		c.settle()
		learner.restart()
		c.settle()
	}
}

// restoreBehindLearner puts three voters back while their learner is away, and runs until their log is longer than
// the learner's. They die with a proposal that only the learner has. The elections are those that they forget.
func restoreBehindLearner(t *testing.T, elections int) (c *cluster, learner *voter) {
	c = newCluster(t, 3, 1)
	voters, learner := slices.Clone(c.voters), c.enrol("learner")
	learner.start()
	c.await("its admission", func() bool { return len(c.roster.Learners) == 1 })
	c.settle()
	c.run(200 * time.Millisecond)
	var backups []disk
	for _, v := range voters {
		backups = append(backups, v.disk)
	}
	for range elections {
		c.primary().restart()
		c.settle()
	}
	c.proposing = false
	c.run(time.Second)
	c.primary().cut(true, voters...)
	c.primary().propose(1)
	c.run(100 * time.Millisecond)

	learner.paused, learner.noFetching, c.proposing = true, true, true
	for i, v := range voters {
		v.crash()
		v.cut(false, voters...)
		v.marked, v.disk, v.camp, v.leadTerm = bayou.CSN(len(c.commits)), backups[i], slices.Clone(c.commits), 0
	}
	learner.cut(true, voters...)
	clear(c.terms)
	clear(c.leaders)
	for _, v := range voters {
		v.start()
	}
	c.attend()
	c.await("a longer log", func() bool {
		return c.primary() != nil && c.primary().group.applier.applied.Index > learner.group.log.Last().Index+2*inFlightMax
	})
	return c, learner
}

// comeBack ends the absence of such a learner.
func (v *voter) comeBack() {
	clear(v.terms)
	v.paused = false
	v.cut(false, v.voters...)
}

// The primary takes its word for the places that it has committed, and would count on it if it were promoted.
func TestLearnerThatMissedARestoreFollowsInAQuietCluster(t *testing.T) {
	c, learner := restoreBehindLearner(t, 0)
	learner.comeBack()
	c.proposing, learner.noFetching = false, false
	c.await("the learner", func() bool {
		clear(c.terms) // it has applied other entries in these places
		return c.primary() != nil && learner.group.applier.applied == c.primary().group.log.Last()
	})
	c.proposing = true
	c.settle()
}

// After two forgotten elections, the restored voters come to the very term that the learner's entries have.
func TestLearnerThatMissedARestoreAppliesNoProposalOfThePast(t *testing.T) {
	for elections := range 5 {
		c, learner := restoreBehindLearner(t, elections)
		learner.comeBack()
		c.run(time.Second)
		learner.noFetching = false
		c.settle()
	}
}

// A later primary sends only what follows the learner's log, so the learner has nothing to compare.
func TestLearnerThatMissedARestoreAndAnElectionKeepsNoProposalOfThePast(t *testing.T) {
	c, learner := restoreBehindLearner(t, 2)
	c.primary().restart()
	c.settle()
	stale := learner.group.log.Last().Index
	learner.cache.history = slices.Clone(c.commits) // or it would apply that proposal, and the harness would end the test
	learner.comeBack()
	c.await("the learner", func() bool { return learner.group.applier.applied.Index > stale })
	if !bytes.Equal(learner.group.log.Entry(stale).GetData(), c.primary().group.log.Entry(stale).GetData()) {
		t.Error("the learner takes a proposal for committed that the voters have forgotten")
	}
}

// Here the learner has to apply what it holds, and the harness would see a fork.
func TestLearnerThatMissedARestoreAndElectionsAppliesNoProposalOfThePast(t *testing.T) {
	manyRuns(t)
	for forgotten := range 6 {
		for missed := range 3 {
			c, learner := restoreBehindLearner(t, forgotten)
			for range missed {
				c.primary().restart()
				c.settle()
			}
			learner.comeBack()
			c.run(time.Second)
			learner.noFetching = false
			c.settle()
		}
	}
}

// Learners and beacons go by terms. A wrong clock may cost their order, but must bring none back.
func TestRestoredVotersUseNoTermAgain(t *testing.T) {
	manyRuns(t)
	for name, clock := range map[string]func(time.Duration) time.Time{
		"right":    func(now time.Duration) time.Time { return simEpoch.Add(now) },
		"stopped":  func(time.Duration) time.Time { return simEpoch },
		"unset":    func(time.Duration) time.Time { return time.Time{} },
		"far gone": func(time.Duration) time.Time { return time.Unix(1<<60, 0) },
	} {
		for _, size := range []int{1, 3, 5} {
			c := newCluster(t, size, 1)
			c.wall = clock
			c.settle()
			backups := c.backups()
			for range 4 {
				for range 3 {
					c.primary().restart()
					c.settle()
				}
				latest := c.primary().group.term
				c.restoreAll(backups) // and the harness, which keeps its leaders by term, lets none be used twice
				if primary, _ := c.settle(); primary.group.term <= latest && name == "right" {
					t.Fatalf("%d voters go from term %d to %d", size, latest, primary.group.term)
				}
			}
		}
	}
}

// manyRuns leaves a test to the long suite. A run has one goroutine, so the race detector is slow and finds nothing.
func manyRuns(t *testing.T) {
	if !long.Sweeps() {
		t.Skip("many simulated runs")
	}
	t.Parallel()
}

func (c *cluster) backups() (disks []disk) {
	for _, v := range c.voters {
		disks = append(disks, v.disk)
	}
	return disks
}

// restoreAll puts the voters back beside a camp that has every commit.
func (c *cluster) restoreAll(backups []disk) {
	for i, v := range c.voters {
		v.crash()
		v.record.Restored, v.disk, v.camp, v.leadTerm = true, backups[i], slices.Clone(c.commits), 0
	}
	clear(c.terms)
	c.heal()
	c.attend()
}

// Its backup is newer than those that all the voters were once restored from, so it has committed
// places in the log that they have used again. The primary must not take its word for those.
func TestVoterFromABackupThatARestoreHasPassedOverCatchesUp(t *testing.T) {
	manyRuns(t)
	for _, forgotten := range []time.Duration{time.Second, 30 * time.Second} {
		for _, since := range []time.Duration{0, 3 * time.Second, 15 * time.Second, time.Minute} {
			for _, noticed := range []bool{true, false} {
				c := newCluster(t, 3, 1)
				c.settle()
				early := c.backups()
				c.run(forgotten)
				late := c.backups()
				c.restoreAll(early)
				c.settle()
				c.run(since)
				c.proposing = false
				c.run(time.Second)
				old := c.voters[(c.primary().index+1)%3]
				old.record.Restored = noticed
				old.restore(late[old.index])
				for end := c.now + 10*time.Second; c.now < end; c.run(simStep) {
					clear(c.terms) // it has applied other entries in these places
				}
				if old.group.applier.applied != c.primary().group.log.Last() {
					t.Fatalf("%v forgotten, %v since: it has applied %+v of %+v", forgotten, since, old.group.applier.applied, c.primary().group.log.Last())
				}
				c.proposing = true
				c.primary().crash()
				c.settle()
			}
		}
	}
}

// Had they dropped their logs altogether, they would be a majority of empty folders.
func TestMostVotersFromBackupsThatARestoreHasPassedOverCatchUp(t *testing.T) {
	c := newCluster(t, 3, 1)
	c.settle()
	early := c.backups()
	c.run(time.Second)
	late := c.backups()
	c.restoreAll(early)
	_, others := c.settle()
	for _, v := range others {
		v.crash()
	}
	for _, v := range others {
		v.record.Restored = true
		v.restore(late[v.index])
	}
	for end := c.now + 6*reconnectTime; c.now < end; c.run(simStep) {
		clear(c.terms)
	}
	c.settle()
}

// A voter is asked before restored ones go on, so what it holds is never of the past.
func TestVoterThatMissedARestoreAppliesNoProposalOfThePast(t *testing.T) {
	for elections := range 4 {
		c := newCluster(t, 3, 1)
		c.settle()
		backups := c.backups()
		for range elections {
			c.primary().restart()
			c.settle()
		}
		away, others := c.settle()
		away.cut(true, others...) // with proposals that will never commit
		c.run(100 * time.Millisecond)
		away.paused = true
		c.settle()
		for _, v := range others {
			v.crash()
		}
		clear(c.terms)
		for _, v := range others {
			v.record.Restored, v.camp, v.leadTerm = true, slices.Clone(c.commits), 0
			v.restore(backups[v.index])
		}
		c.attend()
		c.mustNotCommit()
		c.heal()
		c.settle()
	}
}

// The faults go on after the first election, and in a cluster so quiet that no proposal may follow it.
func TestFaultsAfterRestoredVotersHaveElected(t *testing.T) {
	count := *seeds
	if !long.Sweeps() {
		count = 2 // a run has one goroutine, so the race detector is slow and finds nothing
	}
	for seed := range count {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := restoredCluster(t, 3+2*int(seed%2), seed, seed%4 < 2)
			camp := slices.Clone(c.commits)
			c.proposing = false
			c.run(time.Second)
			for _, v := range c.voters {
				v.camp, v.campDelay = camp, c.now+c.upTo(reconnectTime)
			}
			late := c.voters[0] // it has the oldest backup, so the others can do without it
			late.campDelay, late.noFetching = c.now+time.Hour, true
			late.cut(true, c.voters...)
			c.attend(late)
			c.await("a primary", func() bool { return c.primary() != nil })
			late.mend()
			for range 20 {
				c.run(c.upTo([]time.Duration{50 * time.Millisecond, 3 * time.Second}[c.rand.IntN(2)]))
				v := c.voters[c.rand.IntN(len(c.voters))]
				if primary := c.primary(); primary != nil && c.rand.IntN(2) == 0 {
					v = primary
				}
				switch c.rand.IntN(5) {
				case 0:
					v.record.Restored = v.group.Record().Restored
					v.restart()
				case 1:
					v.cut(true, c.voters...)
				default:
					v.mend()
				}
				if p := c.primary(); p != nil && p.group.LeadTerm() != 0 && int(p.Commit()) < len(camp) {
					t.Fatalf("%s is the primary at commit %d of %d", p.name, p.Commit(), len(camp))
				}
			}
			late.campDelay, late.noFetching = 0, false
			c.heal()
			c.settle()
		})
	}
}

// Commits from a camp lack their hashes, so they are no substitute for a primary that is only out of reach.
func TestRestoredVoterThatIsCutOffTakesNothingFromACamp(t *testing.T) {
	for _, alone := range []bool{true, false} {
		c := newCluster(t, 3, 1)
		primary, followers := c.settle()
		cutOff := followers[0]
		cutOff.record.Restored, cutOff.noFetching = true, true
		cutOff.restore(disk{})
		c.await("its floor", func() bool { return !cutOff.group.recovering() })
		cutOff.cut(true, primary)
		cutOff.cut(alone, followers[1])
		for c.run(time.Second); c.now < 4*reconnectTime; c.run(simStep) {
			if cutOff.group.Salvaging() {
				t.Fatalf("alone: %t; it asks the camps, although %s is the primary", alone, c.primary().name)
			}
		}
	}
}

// Commits from a camp lack their hashes, and the voters that are not in doubt have them all.
func TestRestoredMinorityHelpsToElectWithoutAskingTheCamps(t *testing.T) {
	c := newCluster(t, 3, 1)
	primary, followers := c.settle()
	restored, whole := followers[0], followers[1]
	restored.restore(disk{})
	c.await("its floor", func() bool { return !restored.group.recovering() })
	primary.crash()
	c.await("a primary", func() bool {
		if whole.group.Salvaging() || restored.group.Salvaging() {
			t.Fatal("they ask the camps")
		}
		return restored.group.Current()
	})
}

// That a remaining log proposes a camp's commit numbers is no reason to stop waiting for the camp. A voter
// that has gone back, knowingly or not, may have forgotten the primary that overruled those proposals.
func TestRestoredVoterWaitsForACampThoughItsCommitsAreProposed(t *testing.T) {
	for _, knows := range []bool{true, false} {
		c := newCluster(t, 3, 1)
		deposed, others := c.settle()
		lost, restored := others[0], others[1]
		c.proposing = false
		c.run(time.Second)
		backup := restored.disk
		deposed.cut(true, others...)
		deposed.propose(1)
		c.await("a successor", func() bool { return c.primary() != nil && c.primary() != deposed && c.primary().group.CanPropose() })
		c.primary().propose(1)
		c.run(time.Second)
		lost.crash()
		clear(c.terms)
		clear(c.leaders)
		restored.record.Restored, restored.unnoticed = knows, true // it has no mark
		restored.restore(backup)
		restored.camp, restored.campDelay = slices.Clone(c.commits), c.now+time.Hour
		deposed.cut(false, restored)
		if _, err := deposed.group.admin.Begin(RemoveLost, lost.Name); err != nil {
			t.Fatal(err)
		}
		c.run(time.Minute)
		c.mustNotCommit()
		if restored.campDelay = 0; knows { // and so the removal was refused
			c.attend(lost)
		}
		c.settle()
	}
}

// commitOneMore cuts the power of all voters just as the primary has applied a commit. That is then only in their Raft logs.
func (c *cluster) commitOneMore() (primary *voter, others []*voter) {
	primary, others = c.settle()
	c.proposing = false
	c.run(time.Second)
	before := primary.Commit()
	primary.propose(1)
	c.await("the commit", func() bool { return primary.Commit() > before })
	for _, v := range c.voters {
		v.crash()
	}
	return primary, others
}
