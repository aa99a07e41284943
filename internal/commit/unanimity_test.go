package commit

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/internal/knownbug"
)

// restoredBesideFirstRelease restores three voters, of which the first one or two run release 0.1.0. It returns a snapshot
// of the first that this passes over. With a wrong clock that is from after an earlier restore, and has the later terms.
func restoredBesideFirstRelease(t *testing.T, seed uint64, count int, wrongClock bool) (c *cluster, snapshot disk) {
	c = newCluster(t, 3, seed)
	c.settle()
	early := c.idleBackups()
	if wrongClock {
		c.wall = simEpoch.AddDate(20, 0, 0).Add
		c.restoreAll(early)
		c.settle()
		c.wall = simEpoch.Add
	}
	c.run(10 * time.Second)
	snapshot = c.voters[0].disk
	c.run(time.Second)
	for _, v := range c.voters[:count] {
		v.firstRelease = true
	}
	c.restoreAll(early)
	c.proposing = false
	return c, snapshot
}

// idleBackups are alike, so that any voter can be elected, and end in no proposal.
func (c *cluster) idleBackups() []disk {
	c.proposing = false
	c.run(time.Second)
	c.proposing = true
	return c.backups()
}

// proposeIfPossible has the primary make a commit, if there is one that can.
func (c *cluster) proposeIfPossible() {
	if p := c.primary(); p != nil && p.group.CanPropose() {
		p.propose(1)
		c.runBesideAPassedOverLog(time.Second)
	}
}

// emptyAndSettle does what status advises.
func (v *voter) emptyAndSettle() {
	v.t.Helper()
	v.restore(disk{})
	for _, o := range v.voters {
		o.noFetching = false
	}
	v.heal()
	v.settle()
}

// With a floor, it could be cut off while the others commit, and then be elected by the other voter of its release.
func TestSnapshotOfTheFirstReleasePutBackInMidRestore(t *testing.T) {
	manyRuns(t)
	for seed := range uint64(6) {
		c, snapshot := restoredBesideFirstRelease(t, seed, 2, true)
		old, other, today := c.voters[0], c.voters[1], c.voters[2]
		c.await("the floors", c.recovered)
		old.putBackToFirstRelease(snapshot)
		old.start()
		for end := c.now + 3*reconnectTime; c.now < end && !c.recovered(); {
			c.runBesideAPassedOverLog(simStep)
		}
		why := today.group.Explain()
		old.cut(true, c.voters...)
		c.runBesideAPassedOverLog(4 * reconnectTime)
		c.proposeIfPossible()
		today.cut(true, c.voters...)
		old.cut(false, other)
		if symptom := old.goesOnFromItsPast(time.Minute); symptom != nil || !strings.Contains(why, old.Name+" runs release 0.1.0") {
			t.Errorf("seed %d: the voter of today says %q, and the symptom is %v", seed, why, symptom)
		}
		old.emptyAndSettle()
	}
}

// With right clocks nothing is wrong with its log yet. But it would acknowledge places that it has committed in its own past.
func TestNothingCommitsBesideASnapshotOfTheFirstReleaseThatHasFoundAFloor(t *testing.T) {
	manyRuns(t)
	c, snapshot := restoredBesideFirstRelease(t, 1, 1, false)
	old, others := c.voters[0], c.voters[1:]
	c.await("the floors", func() bool { return !others[0].group.recovering() && !others[1].group.recovering() })
	old.putBackToFirstRelease(snapshot)
	old.start()
	for !c.recovered() {
		c.runBesideAPassedOverLog(simStep)
	}
	old.cut(true, others...)
	c.runBesideAPassedOverLog(4 * reconnectTime)
	if p := c.primary(); p.group.CanPropose() {
		t.Fatalf("the primary goes on at place %d, and the snapshot has committed those up to %d", p.group.log.last().Index, old.group.log.hard.GetCommit())
	}
	for _, v := range others {
		if why := v.group.Explain(); !strings.Contains(why, "waits for "+old.Name) {
			t.Errorf("%s says %q", v.name, why)
		}
	}
	old.emptyAndSettle()
}

func TestRestoreWaitsForAVoterOfTheFirstReleaseUntilItIsDeclaredLost(t *testing.T) {
	manyRuns(t)
	ledByToday := map[bool]bool{}
	for seed := range uint64(6) {
		c, _ := restoredBesideFirstRelease(t, seed, 2, false)
		lost, today := c.voters[0], c.voters[2]
		c.await("the floors", c.recovered)
		lost.crash()
		c.run(4 * reconnectTime)
		ledByToday[c.primary() == today] = true
		if why := today.group.Explain(); c.primary().group.CanPropose() || !strings.Contains(why, "--lost "+lost.Name) {
			t.Errorf("seed %d: %s leads, and the voter of today says %q", seed, c.primary().name, why)
		}
		today.mustAsk(RemoveLost, lost.Name)
		c.proposing = true
		c.settle()
	}
	if len(ledByToday) < 2 {
		t.Errorf("all the primaries ran one release: %v", ledByToday)
	}
}

// What the machine reported before it was put back says that it has the camp's commits.
func TestSnapshotOfTheFirstReleasePutBackAtTheLeapFetchesTheCampsCommits(t *testing.T) {
	manyRuns(t)
	c, snapshot := restoredBesideFirstRelease(t, 1, 2, false)
	old, today := c.voters[0], c.voters[2]
	c.await("the leap", func() bool { return today.group.restoration.leaptTo != 0 })
	old.putBackToFirstRelease(snapshot)
	old.camp = nil
	old.start()
	old.group.reporter.dueAt = time.Second // its first report is late
	c.runBesideAPassedOverLog(700 * time.Millisecond)
	today.cut(true, c.voters...)
	if symptom := old.goesOnFromItsPast(4 * reconnectTime); symptom != nil {
		t.Error(symptom)
	}
}

// The two of that release commit while the voter of today is cut off, and only the primary knows that the last commit is final.
func TestSnapshotOfTheFirstReleaseUndoesNothingThatItCommittedWithoutUs(t *testing.T) {
	manyRuns(t)
	for restarted := range 3 {
		c, snapshot := restoredBesideFirstRelease(t, 1, 2, true)
		old, today := c.voters[0], c.voters[2]
		c.await("the floors", c.recovered)
		today.cut(true, c.voters...)
		c.await("a primary", func() bool { return c.primary() != nil && c.primary().group.CanPropose() })
		if c.primary() != old {
			old.mustAsk(HandOver, old.Name)
		}
		before := old.Commit()
		old.propose(1)
		c.await("the commit", func() bool { return old.Commit() > before })
		c.voters[1].links[old.index].inbox = nil
		old.putBackToFirstRelease(snapshot)
		if v := c.voters[restarted]; v != old {
			v.restored = v.group.Restored()
			v.crash()
		}
		c.heal()
		symptom := old.goesOnFromItsPast(6 * reconnectTime)
		if why := today.group.Explain(); symptom != nil || !today.group.Current() && !strings.Contains(why, old.Name) {
			t.Errorf("after a start of %s, the voter of today says %q, and the symptom is %v", c.voters[restarted].name, why, symptom)
		}
		old.emptyAndSettle()
	}
}

// With right clocks it can't be elected beside the other's leap, but it has committed the places that come next.
func TestSnapshotOfTheFirstReleaseThatIsLongerThanALogWithTheLeapGetsNoAnswer(t *testing.T) {
	manyRuns(t)
	for _, led := range []bool{false, true} {
		c, snapshot := restoredBesideFirstRelease(t, 1, 2, false)
		old, other, today := c.voters[0], c.voters[1], c.voters[2]
		c.await("the floors", c.recovered)
		if led { // the voter of today follows a primary that has yet to commit the leap
			old.cut(true, c.voters...)
			c.await("a primary", func() bool { return today.group.Leader() != "" })
		} else { // it has missed all that
			today.cut(true, c.voters...)
			c.await("the leap", func() bool { return other.group.log.leaptAt() != 0 })
			other.crash()
		}
		old.putBackToFirstRelease(snapshot)
		c.heal()
		c.proposing = false
		if c.runBesideAPassedOverLog(3 * reconnectTime); !old.group.recovering() {
			t.Errorf("led: %t; it takes part with a log up to %v, beside one up to %v", led, old.group.log.last(), other.group.log.last())
		}
		old.emptyAndSettle()
	}
}

// After a power cut it would not know that they may have gone on.
func TestFirstReleaseIsHeldBackUntilTheLeapIsDurable(t *testing.T) {
	c, _ := restoredBesideFirstRelease(t, 1, 2, false)
	today := c.voters[2]
	c.await("the leap", func() bool { return today.group.restoration.leaptTo != 0 })
	today.diskFrozen = true
	if c.run(time.Second); !c.voters[0].group.recovering() {
		t.Error("a voter of release 0.1.0 has its floor")
	}
	c.heal()
	c.settle()
}

// It holds a leap that was never committed. The next leader spares that log until a majority follows, and waits for it to follow too.
func TestSparedVoterOfTheFirstReleaseGetsTheLeapOnceAMajorityFollows(t *testing.T) {
	manyRuns(t)
	c := newCluster(t, 5, 1)
	c.settle()
	first, others := c.voters[0], c.voters[1:]
	first.firstRelease = true
	c.restoreAll(c.idleBackups())
	c.await("the floors", c.recovered)
	first.group.campaign()
	c.await("its election", first.group.leading)
	first.cut(true, others...)
	for _, v := range others {
		v.links[first.index].inbox = nil
		v.group.restoration.pending, v.group.restoration.leaptTo = false, 0 // as voters that were not restored
	}
	c.await("a successor", func() bool { return c.primary() != nil && c.primary() != first })
	if g := c.primary().group; !g.past().Lineage.skips(first.group.log.last().Term, g.term) {
		t.Fatal("the successor has made no leap of its own")
	}
	c.heal()
	c.settle()
}

// A restore by the guide must end whichever voters run that release, also if one of them restarts just after the election.
func TestRestoreBesideTheFirstReleaseEnds(t *testing.T) {
	manyRuns(t)
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3+2*int(seed%2), seed)
			c.settle()
			backups := c.backups()
			for _, v := range c.voters[:1+c.rand.IntN(len(c.voters)-1)] {
				v.firstRelease = true
			}
			c.run(time.Second)
			c.restoreAll(backups)
			c.await("a primary", func() bool { return c.primary() != nil })
			c.run(c.upTo(100 * time.Millisecond))
			c.voters[0].restart()
			c.settle()
		})
	}
}

// restoredByFirstRelease makes no leap. The snapshot has the later terms, since the voters have forgotten some elections.
func restoredByFirstRelease(t *testing.T, size int) (c *cluster, old *voter, snapshot disk) {
	c = newCluster(t, size, 1)
	for _, v := range c.voters {
		v.firstRelease = true
	}
	c.settle()
	early := c.backups()
	for range 8 {
		c.primary().restart()
		c.settle()
	}
	c.run(10 * time.Second)
	late := c.idleBackups()
	for i := range early {
		early[i].history = slices.Clone(c.commits) // or that release would fork the log at once
	}
	clear(c.leaders)
	c.restoreAll(early)
	_, others := c.settle()
	return c, others[0], late[others[0].index]
}

func TestSnapshotThatTheFirstReleasePassedOverGetsNoAnswer(t *testing.T) {
	manyRuns(t)
	for _, outgrown := range []bool{false, true} {
		c, old, snapshot := restoredByFirstRelease(t, 3)
		today := c.primary()
		today.firstRelease = false
		if outgrown { // then it takes no primary to see it
			c.run(30 * time.Second)
			today.crash()
		}
		c.proposing = false
		old.putBackToFirstRelease(snapshot)
		c.heal()
		c.proposing = false
		if c.runBesideAPassedOverLog(reconnectTime); !old.group.recovering() {
			t.Errorf("it takes part with a log up to %v, beside one up to %v", old.group.log.last(), today.group.log.last())
		}
	}
}

// goesOnWithout cuts some voters off once one that was put back has its floor, and says what goes wrong.
func (v *voter) goesOnWithout(absent ...*voter) error {
	for end := v.now + reconnectTime; v.now < end && v.group.recovering(); v.run(simStep) {
		clear(v.terms)
	}
	for _, o := range absent {
		o.cut(true, v.voters...)
	}
	return v.goesOnFromItsPast(time.Minute)
}

// There is no primary, and to the voter of today the snapshot is just a log that is ahead of its own.
func TestSnapshotAfterARestoreThatTheFirstReleaseMadeAlone(t *testing.T) {
	manyRuns(t)
	c, old, snapshot := restoredByFirstRelease(t, 3)
	today := c.primary()
	today.firstRelease = false
	for _, v := range c.voters {
		v.crash()
	}
	old.putBackToFirstRelease(snapshot)
	c.heal()
	c.proposing = false
	knownbug.Stands(t, "xvoters-8", old.goesOnWithout(today))
}

// The other three commit its marker while the voter of today is cut off.
func TestSnapshotBesideAMajorityOfTheFirstRelease(t *testing.T) {
	manyRuns(t)
	c, late := restoredTwice(t, 5, 1, 20, 30*time.Second)
	primary, others := c.settle()
	c.proposing = false
	c.run(time.Second)
	old, today := others[0], others[1]
	for _, v := range c.voters {
		v.firstRelease = v != today
	}
	today.cut(true, c.voters...)
	old.putBackToFirstRelease(late[old.index])
	old.start()
	knownbug.Stands(t, "xvoters-8", old.goesOnWithout(today, primary))
}

// A primary whose disk has run low only answers polls, and so never learns that it has been deposed.
func TestDeposedWitnessAnswersAVoterOfTheFirstRelease(t *testing.T) {
	c := newCluster(t, 3, 1)
	witness, others := c.settle()
	for _, v := range others {
		v.firstRelease = true
	}
	c.proposing = false
	c.run(time.Second)
	witness.witnessing = true
	c.await("a successor", func() bool { return c.primary() != witness && others[0].group.Current() })
	others[0].restart()
	c.await("it to be current", others[0].group.Current)
}

// No marker is made before the leap is committed, so it needs the answer of the voter that is down.
func TestRestoreSaysWhatEndsTheWaitForARunningVoterOfTheFirstRelease(t *testing.T) {
	manyRuns(t)
	c := newCluster(t, 5, 1)
	c.settle()
	first := c.voters[0]
	first.firstRelease = true
	c.restoreAll(c.idleBackups())
	c.await("the floors", c.recovered)
	first.cut(true, c.voters...)
	c.await("a primary", func() bool { return c.primary() != nil })
	primary := c.primary()
	c.voters[1+primary.index%4].crash()
	first.cut(false, c.voters...)
	first.restart()
	c.run(4 * reconnectTime)
	if why := primary.group.Explain(); !strings.Contains(why, "waits for "+first.Name) || !strings.Contains(why, "upgrade it") {
		t.Errorf("the primary says %q", why)
	}
	first.firstRelease = false
	first.restart()
	c.settle()
}
