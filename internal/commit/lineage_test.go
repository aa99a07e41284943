package commit

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"emberline/internal/commit/raftlog"
	"emberline/internal/store"
)

// restoredTwice restores all the voters from the same backups twice, the first time by a clock that is off by
// some years. It returns their disks from between the two, and has yet to let them run after the second.
func restoredTwice(t *testing.T, size int, seed uint64, years int, forgotten time.Duration) (c *cluster, passedOver []disk) {
	c = newCluster(t, size, seed)
	c.settle()
	early := c.backups()
	c.wall = simEpoch.AddDate(years, 0, 0).Add
	c.restoreAll(early)
	c.settle()
	c.run(forgotten)
	passedOver = c.backups()
	c.run(time.Second)
	c.wall = simEpoch.Add
	c.restoreAll(early)
	return c, passedOver
}

func (c *cluster) recovered() bool {
	return !slices.ContainsFunc(c.voters, func(v *voter) bool { return v.group.recovering() })
}

// putBack leaves the voter stopped, with a disk that it doesn't know to be old.
func (v *voter) putBack(d disk) {
	v.crash()
	v.unnoticed, v.forgetful, v.disk, v.leadTerm = true, true, d, 0
}

// runBesideAPassedOverLog fails as soon as a primary would give a commit number out again.
func (c *cluster) runBesideAPassedOverLog(d time.Duration) {
	c.t.Helper()
	for end := c.now + d; c.now < end; {
		clear(c.terms) // it has applied other entries in these places
		known := len(c.commits)
		c.run(simStep)
		if p := c.primary(); p != nil && !c.proposing && p.group.CanPropose() && int(p.Commit()) < known {
			c.t.Fatalf("the primary goes on from commit %d of %d", p.Commit(), known)
		}
	}
}

// One restore went by a clock that was far ahead, and a later one passed over the terms that came of it.
// So a snapshot from between the two has the latest log. After 30 s that begins beyond the ends of the others.
func TestSnapshotWithLaterTermsThatARestoreHasPassedOverLosesNoCommit(t *testing.T) {
	manyRuns(t)
	for seed, forgotten := range []time.Duration{time.Second, 5 * time.Second, 30 * time.Second} {
		for _, busy := range []bool{true, false} {
			c, late := restoredTwice(t, 3, uint64(seed), 20, forgotten)
			old := c.voters[0]
			if c.proposing = busy; busy {
				c.commitOneMore()
			} else {
				c.run(4 * reconnectTime)
			}
			for _, v := range c.voters {
				v.crash()
			}
			old.putBack(late[old.index])
			c.heal()
			c.proposing = false
			c.runBesideAPassedOverLog(4 * reconnectTime)
			c.proposing = true
			c.settle()
		}
	}
}

// No history shows what is missing: the first commit since the restore is a proposal to all but the voter that is put back.
func TestPassedOverSnapshotOfThePrimaryUndoesNoCommitThatOnlyItKnewToBeFinal(t *testing.T) {
	manyRuns(t)
	for _, lagging := range []bool{false, true} {
		c, late := restoredTwice(t, 3, 1, 20, 30*time.Second)
		c.proposing = false
		c.run(time.Second)
		third := slices.MinFunc(c.voters, func(a, b *voter) int { return a.group.log.Last().Compare(b.group.log.Last()) })
		third.cut(lagging, c.voters...) // it then has nothing to hold against the snapshot
		c.attend(third)
		c.run(4 * reconnectTime)
		old, before := c.primary(), c.primary().Commit()
		old.propose(1)
		c.await("the commit", func() bool { return old.Commit() > before })
		for _, v := range c.voters {
			v.record.Restored = v.group.Record().Restored
			v.crash()
		}
		old.putBack(late[old.index])
		c.heal()
		c.runBesideAPassedOverLog(4 * reconnectTime)
		old.restore(disk{})
		c.settle()
	}
}

// They lose power in the first moment that one of them no longer counts as restored.
func TestVoterCountsAsRestoredUntilItsDiskVouchesForTheJump(t *testing.T) {
	c, _ := restoredTwice(t, 3, 1, 0, 0)
	c.proposing, c.syncTime = false, 100*time.Millisecond
	var first *voter
	c.await("a voter to catch up", func() bool {
		if i := slices.IndexFunc(c.voters, func(v *voter) bool { return !v.group.Record().Restored }); i >= 0 {
			first = c.voters[i]
		}
		return first != nil
	})
	if first.restart(); len(first.group.recovery.past().Vouched) != 1 {
		t.Errorf("it vouches for %v", first.group.recovery.past().Vouched)
	}
}

// Beside a primary it takes no administrator, and the forgotten terms don't come back either.
func TestPassedOverSnapshotYieldsToAPrimary(t *testing.T) {
	manyRuns(t)
	for _, years := range []int{20, -20} {
		for _, noticed := range []bool{true, false} {
			c, late := restoredTwice(t, 3, 1, years, 30*time.Second)
			primary, others := c.settle()
			old, term := others[0], primary.group.term
			old.putBack(late[old.index])
			old.record.Restored = noticed
			old.start()
			c.runBesideAPassedOverLog(2 * reconnectTime)
			if primary, _ = c.settle(); primary.group.term >= term+raftlog.JumpMin {
				t.Errorf("the term goes from %d to %d", term, primary.group.term)
			}
		}
	}
}

// The voter that was cut off has the earlier jump alone, and the others know of that only from snapshots.
func TestLineageComesWithASnapshot(t *testing.T) {
	manyRuns(t)
	c := newCluster(t, 3, 1)
	c.settle()
	c.restoreAll(c.backups())
	_, others := c.settle()
	behind, refilled := others[0], others[1]
	c.run(time.Second)
	first := behind.disk
	c.restoreAll(c.backups())
	c.settle()
	c.run(30 * time.Second)
	refilled.restore(disk{})
	c.settle()
	c.run(time.Second)
	for _, v := range c.voters {
		v.crash()
	}
	behind.putBack(first)
	c.heal()
	if got := refilled.group.log.LineageUpTo(0); len(got.Jumps) != 2 || got.Since != 1 {
		t.Errorf("the refilled voter has the lineage %+v", got)
	}
	c.settle()
}

func TestLongestLineageFitsAnAnswer(t *testing.T) {
	var l raftlog.Lineage
	for term := uint64(raftlog.CounterMax - 2*raftlog.JumpsMax*raftlog.JumpMin); term < raftlog.CounterMax; term += raftlog.JumpMin {
		l = l.Extended(term-raftlog.JumpMin, term)
	}
	got, err := decodeTestimony(append(encodeFixed(kindAnswer, answer{})[1:], encodeCBOR(past{Lineage: l, Vouched: l.Jumps})...))
	if err != nil || got.past.Lineage.LacksAny([]uint64{l.Since, l.Jumps[0]}) {
		t.Errorf("it has %d jumps since %d: %v", len(got.past.Lineage.Jumps), got.past.Lineage.Since, err)
	}
}

// A minority keeps being put back to what the second restore has passed over, amid other faults.
func TestFaultsBesideSnapshotsThatARestoreHasPassedOver(t *testing.T) {
	manyRuns(t)
	for seed := range *seeds / 3 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			forgotten := []time.Duration{time.Second, 30 * time.Second}[seed/4%2]
			c, late := restoredTwice(t, 3+2*int(seed%2), seed, []int{20, -20}[seed/2%2], forgotten)
			c.proposing = false
			c.run(4 * reconnectTime)
			olds := c.voters[:c.tolerance()]
			for range 30 {
				v := c.voters[c.rand.IntN(len(c.voters))]
				if v.group != nil {
					v.record.Restored = v.group.Record().Restored
				}
				switch c.rand.IntN(7) {
				case 0:
					v = olds[c.rand.IntN(len(olds))]
					v.putBack(late[v.index])
					v.record.Restored = c.rand.IntN(2) == 0
					v.start()
				case 1:
					v.restart()
				case 2:
					v.cut(true, c.voters...)
				case 3:
					c.proposing = !c.proposing
				default:
					v.mend()
				}
				for end := c.now + c.upTo([]time.Duration{100 * time.Millisecond, 2 * time.Second}[c.rand.IntN(2)]); c.now < end; c.run(simStep) {
					clear(c.terms)
				}
			}
			for _, v := range olds {
				v.restore(disk{})
			}
			c.heal()
			c.settle()
		})
	}
}

// The snapshot has the term of the first restore, but no entry of that term, so nothing contradicts it.
func TestTermsThatFollowAPassedOverOneAreNotUsedAgain(t *testing.T) {
	manyRuns(t)
	c := newCluster(t, 3, 1)
	c.settle()
	early, old := c.backups(), c.voters[0]
	c.wall = simEpoch.AddDate(20, 0, 0).Add
	c.restoreAll(early)
	c.settle()
	late := early[old.index]
	late.change(store.GroupChange{Hard: raftlog.Marshal(&pb.HardState{Term: new(c.primary().group.term), Commit: new(uint64(1))})})
	for range 4 {
		c.primary().restart()
		c.settle()
	}
	forgotten := c.primary().group.term
	c.wall = simEpoch.Add
	c.restoreAll(early)
	c.settle()
	old.putBack(late)
	old.start()
	c.runBesideAPassedOverLog(reconnectTime)
	if primary, _ := c.settle(); primary.group.term <= forgotten {
		t.Errorf("the term is %d, and those up to %d have been used", primary.group.term, forgotten)
	}
}

// It is put back in the middle of the second restore, before anybody can vouch for a jump, and is then cut off for a while.
func TestPassedOverLogThatHasFoundAFloorMisleadsNoVoter(t *testing.T) {
	manyRuns(t)
	c, late := restoredTwice(t, 3, 1, 20, 30*time.Second)
	old, others := c.voters[0], c.voters[1:]
	c.proposing = false
	c.await("the floors", c.recovered)
	old.putBack(late[old.index])
	old.start()
	c.await("its floor", func() bool {
		clear(c.terms)
		return c.recovered()
	})
	old.group.recovery.forced, old.group.force.until = false, 0 // as if it had found that by an ordinary poll
	old.cut(true, others...)
	c.attend(old)
	c.await("a primary", func() bool { clear(c.terms); return c.primary() != nil })
	c.runBesideAPassedOverLog(4 * reconnectTime)
	c.primary().cut(true, others...)
	c.runBesideAPassedOverLog(time.Second)
	old.cut(false, others...)
	c.runBesideAPassedOverLog(reconnectTime)
	c.heal()
	c.runBesideAPassedOverLog(reconnectTime)
	c.settle()
}

// electWithout ends a restore while some voters are cut off, and returns the primary, which has yet to propose.
func (c *cluster) electWithout(absent int) (primary *voter, others, away []*voter) {
	c.t.Helper()
	c.proposing = false
	c.run(time.Second)
	away = slices.SortedFunc(slices.Values(c.voters), func(a, b *voter) int { return a.group.log.Last().Compare(b.group.log.Last()) })[:absent]
	for _, v := range away {
		v.cut(true, c.voters...)
	}
	c.attend(away...)
	c.await("a primary", func() bool { return c.primary() != nil && c.primary().group.CanPropose() })
	primary = c.primary()
	return primary, slices.DeleteFunc(slices.Clone(c.voters), func(v *voter) bool { return v == primary || slices.Contains(away, v) }), away
}

// The other voter has had no time to note that it has caught up.
func TestPassedOverSnapshotUndoesNoCommitOfVotersThatStillCountAsRestored(t *testing.T) {
	manyRuns(t)
	c, late := restoredTwice(t, 3, 1, 20, 30*time.Second)
	old, _, _ := c.electWithout(1)
	before := old.Commit()
	old.propose(1)
	c.await("the commit", func() bool { return old.Commit() > before })
	for _, v := range c.voters {
		v.record.Restored = true
		v.crash()
	}
	old.putBack(late[old.index])
	c.heal()
	c.proposing = false
	c.runBesideAPassedOverLog(4 * reconnectTime)
	c.attend() // the administrator breaks the force off, and looks
	c.operator = nil
	for _, v := range c.voters {
		c.await("the advice to empty one of two voters", func() bool {
			clear(c.terms)
			why := v.group.Explain()
			return strings.HasPrefix(why, "The log of "+old.group.self.Name+" contradicts") && strings.Contains(why, "move its data folder aside")
		})
	}
	c.attend()
	old.restore(disk{})
	c.proposing = true
	c.settle()
}

// The restored log ends in a proposal, which the new primary's first entry commits. Only that primary knows so far.
func TestPassedOverSnapshotUndoesNoCommitThatCameWithTheJump(t *testing.T) {
	manyRuns(t)
	c := newCluster(t, 3, 1)
	old, others := c.settle()
	c.proposing = false
	c.run(time.Second)
	early, before := c.backups(), old.Commit()
	old.cut(true, others...)
	old.propose(1)
	c.run(100 * time.Millisecond)
	later := c.backups()
	c.wall = simEpoch.AddDate(20, 0, 0).Add
	c.restoreAll(early)
	c.proposing = false
	c.run(4 * reconnectTime)
	passedOver := old.disk
	c.wall = simEpoch.Add
	c.restoreAll(later)
	c.proposing = false
	c.await("the commit", func() bool { return old.Commit() > before })
	for _, v := range c.voters {
		v.record.Restored = v.group.Record().Restored
		v.crash()
	}
	old.putBack(passedOver)
	c.heal()
	c.proposing = false
	c.runBesideAPassedOverLog(4 * reconnectTime)
	old.restore(disk{})
	c.proposing = true
	c.settle()
}

// The proposals are so large that they travel one by one, and a voter that starts meanwhile asks for a marker.
func TestNothingIsFinalAfterARestoreUntilMostDisksVouchForTheJump(t *testing.T) {
	manyRuns(t)
	for seed := range uint64(24) {
		c := newCluster(t, 5, seed)
		holder, others := c.settle()
		c.proposing = false
		c.run(time.Second)
		before := len(c.commits)
		holder.cut(true, others...)
		c.padding = appendBytesMax
		for range 4 {
			holder.propose(1)
		}
		c.run(100 * time.Millisecond)
		c.restoreAll(c.backups())
		c.proposing, c.syncTime = false, 200*time.Millisecond
		c.await("a primary", func() bool { return c.primary() != nil })
		if seed%2 == 0 {
			others[0].record.Restored = true
			others[0].restart()
		}
		c.await("the commit", func() bool { return len(c.commits) > before })
		vouching := 0
		for _, v := range c.voters {
			l, _, err := raftlog.Load(v.disk.group)
			must(err)
			vouching += len(l.CommittedJumps())
		}
		if vouching < c.roster.Majority() {
			t.Errorf("seed %d: only %d vouch", seed, vouching)
		}
	}
}

// The leader may be a snapshot that found its floor before anybody could vouch, and this voter may have helped to commit since.
func TestRestoredVoterKeepsALogWithACommittedJump(t *testing.T) {
	c := newCluster(t, 3, 1)
	c.settle()
	c.restoreAll(c.backups())
	primary, others := c.settle()
	g := others[0].group
	had := g.log.Last()
	g.memory.Restored = true
	if g.doubt(primary.ID(), g.term+raftlog.JumpMin); g.log.Last() != had {
		t.Errorf("its log goes from %v to %v on a leader's word alone", had, g.log.Last())
	}
}

// Nobody proposes, so only the primary's own second entry can end the wait.
func TestIdleGroupGoesOnAfterFaultsBetweenTheFirstEntriesOfARestore(t *testing.T) {
	manyRuns(t)
	for _, size := range []int{1, 3, 5} {
		for seed := range *seeds / 6 {
			t.Run(fmt.Sprintf("voters=%d/seed=%d", size, seed), func(t *testing.T) {
				c := newCluster(t, size, seed)
				if seed%2 == 0 {
					c.enrol("learner").start()
					c.await("its admission", func() bool { return len(c.roster.Learners) == 1 })
				}
				for range 2 {
					c.settle()
					c.restoreAll(c.backups())
					c.proposing, c.syncTime = false, c.upTo(80*time.Millisecond)
					for range c.rand.IntN(4) {
						c.await("a primary", func() bool { return c.primary() != nil })
						v := []*voter{c.primary(), c.voters[c.rand.IntN(len(c.voters))]}[c.rand.IntN(2)]
						c.run(c.upTo(200 * time.Millisecond))
						if v.record.Restored = v.group.Record().Restored; c.rand.IntN(2) == 0 {
							v.crash()
						}
						v.cut(true, c.voters...)
						c.run(c.upTo(time.Second))
						v.mend()
					}
					c.await("all to be current and name no stall", func() bool {
						return !slices.ContainsFunc(c.voters, func(v *voter) bool { return !v.group.Current() || v.group.Explain() != "" })
					})
					c.proposing = true
				}
				c.settle()
			})
		}
	}
}
