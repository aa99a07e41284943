package commit

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/long"
)

func TestSnapshotOfAnOfficeThatWentOnAloneWaitsHoweverLateTheCampsAre(t *testing.T) {
	long.Only(t)
	eachOffice(t, func(t *testing.T, c *cluster, this, other []*voter) {
		old := snapshots(this)
		each(other, (*voter).crash)
		c.mustGoOn(this[0])
		c.quiesce()
		c.darken(c.servers...)
		putBack(old...)
		each(other, (*voter).start)
		c.mustNotCommit()
		c.heal()
		c.mustNotCommit()

		// The voters have learnt of the later roster, and don't need the camps to remember it.
		for _, s := range c.servers {
			c.restartServer(s)
		}
		each(c.voters, (*voter).restart)
		c.mustNotCommit()
		this[0].camp = slices.Clone(c.commits)
		clear(c.terms)
		other[0].forceAsAdvised()
		c.awaitEverybody()
	})
}

// eachLayout runs a test where no camp has a say.
func eachLayout(t *testing.T, test func(t *testing.T, c *cluster, most []*voter)) {
	for _, sizes := range [][]int{{1}, {3}, {1, 1, 1}, {2, 2, 1}} {
		t.Run(fmt.Sprint(sizes), func(t *testing.T) {
			t.Parallel()
			c := newOffices(t, sizes, 2, 1)
			test(t, c, c.voters[:c.roster.Majority()])
		})
	}
}

func TestOnlyAForceStartsMostVotersAfterARestoreOrAMove(t *testing.T) {
	for _, record := range []Record{{Restored: true}, {Moved: true}} {
		eachLayout(t, func(t *testing.T, c *cluster, most []*voter) {
			c.quiesce()
			each(most, (*voter).crash)
			each(most, func(v *voter) { v.record = record })
			c.heal()
			c.mustNotCommit()
			c.voters[len(c.voters)-1].forceAsAdvised()
			each(c.voters, (*voter).restart)
			c.settle()
		})
	}
}

func TestMovedOfficeThatWasGoingOnAloneWaitsForAForce(t *testing.T) {
	eachOffice(t, func(t *testing.T, c *cluster, this, other []*voter) {
		each(other, (*voter).crash)
		c.mustGoOn(this[0])
		each(this, (*voter).crash)
		each(this, func(v *voter) { v.record.Moved = true; v.start() })
		c.mustNotCommit()
		this[0].forceAsAdvised()
		c.mustGoOn(this[0])
	})
}

func TestSnapshotsOfAllVotersNeverForgetASealedCommit(t *testing.T) {
	long.Only(t)
	for _, late := range []time.Duration{3 * time.Second, 4 * reconnectTime} {
		eachLayout(t, func(t *testing.T, c *cluster, _ []*voter) {
			old := snapshots(c.voters)
			c.run(time.Second)
			c.darken(c.servers...)
			putBack(old...)
			clear(c.terms)
			c.proposing = late < reconnectTime // later, only an idle primary has given no number out again
			c.run(late)
			c.voters[len(c.voters)-1].group.HearOf(bayou.CSN(len(c.commits)), "camp-1", 0)
			c.run(time.Second)
			c.mustNotCommit()
			each(c.voters, (*voter).restart)
			c.heal()
			c.mustNotCommit()
			wantRefusal(t, c.voters[0].ask(Force, ""), "--give-up camp-1")
			c.voters[0].camp = slices.Clone(c.commits)
			c.voters[0].forceAsAdvised()
			c.settle()
		})
	}
}

func TestSnapshotsOfAllVotersWaitForTheLastCamp(t *testing.T) {
	for _, sizes := range [][]int{{1}, {1, 1, 1}, {2, 1}} {
		t.Run(fmt.Sprint(sizes), func(t *testing.T) {
			t.Parallel()
			c := newOffices(t, sizes, 4, 1)
			c.quiesce()
			old := snapshots(c.voters)
			c.darken(c.servers[1:]...)
			c.run(time.Second)
			c.quiesce()
			c.heal()
			c.darken(c.servers[0]) // which alone has the later commits
			putBack(old...)
			clear(c.terms)
			if c.mustNotCommit(); !strings.Contains(c.voters[0].group.Explain(), "no later commits: camp-1.") {
				t.Errorf("it says %q", c.voters[0].group.Explain())
			}
			c.voters[0].group.HearOf(bayou.CSN(len(c.commits)), "camp-1", 0)
			c.mustNotCommit()
		})
	}
}

func TestCommitsOfASiteThatWasGivenUpStopNobody(t *testing.T) {
	long.Only(t)
	eachLayout(t, func(t *testing.T, c *cluster, _ []*voter) {
		c.darken(c.servers[0])
		c.voters[0].group.HearOf(1e6, "camp-1", 0)
		c.mustWait(c.voters[0], "--give-up camp-1`")
		forcedAt := c.voters[0].Commit()
		c.voters[0].forceAsAdvised()
		c.settle()
		each(c.voters, (*voter).restart)
		each(c.voters, func(v *voter) { v.group.HearOf(1e6, "camp-1", v.Commit()) })
		c.settle()

		// A voter that has missed the force has no list of sites.
		each(c.voters, func(v *voter) {
			v.record = Record{}
			v.restart()
			v.group.HearOf(1e6, "camp-1", forcedAt)
		})
		c.run(time.Second)
		c.settle()
	})
}

func TestRestoredOfficeCountsAgainThoughTheCampsHaveRestarted(t *testing.T) {
	eachOffice(t, func(t *testing.T, c *cluster, lost, _ []*voter) {
		old := snapshots(lost)
		c.run(time.Second)
		each(lost, func(v *voter) { v.crash(); v.record = Record{Restored: true, Moved: true} })
		for _, s := range c.servers {
			c.restartServer(s)
		}
		c.run(3 * time.Second)
		putBack(old...)
		c.awaitEverybody()
	})
}

func TestLoneVoterLeadsAgainIfTheCampsKnowARosterThatOnlyItsLogHas(t *testing.T) {
	t.Parallel()
	c := newOffices(t, []int{2, 1}, 3, 1)
	v := c.office(2)[0]
	c.leaveAlone(v)
	c.proposing = false
	c.run(time.Second)
	next := v.group.roster
	next.Epoch++
	v.group.proposeRoster(next)
	v.group.drain()
	proposed := snapshot{v, v.cache, v.kept}
	c.quiesce()
	putBack(proposed)
	c.mustGoOn(v)
}

func TestFarOfficeCountsAgainUnderSteadyWrites(t *testing.T) {
	t.Parallel()
	c := newOffices(t, []int{2, 2}, 3, 1)
	each(c.office(1), (*voter).crash)
	c.mustGoOn(c.voters[2])
	c.distance = 120 * time.Millisecond
	c.heal()
	c.await("their return", func() bool { return len(c.roster.Absent) == 0 })
}

func TestOutlivesCountsOnlyWhatAnElectionCouldUse(t *testing.T) {
	for want, harm := range map[string]func(c *cluster){
		"but not of office-1": func(c *cluster) { c.cutCamps(c.voters[2], c.servers...) },
		"no further loss; 0 of the 3": func(c *cluster) {
			c.voters[2].witnessing, c.voters[3].witnessing = true, true
			c.run(2 * absentAfter)
			c.darken(c.servers...)
		},
	} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			c := newOffices(t, []int{2, 2}, 3, 1)
			c.voters[0].mustAsk(HandOver, c.voters[0].Name)
			harm(c)
			if c.run(15 * time.Second); !strings.Contains(c.voters[0].group.Outlives(), want) {
				t.Errorf("it outlives %q", c.voters[0].group.Outlives())
			}
		})
	}
	c := newCluster(t, 3, 1)
	primary, others := c.settle()
	if others[0].witnessing = true; primary.group.Outlives() != "no further loss" {
		t.Errorf("beside a voter that takes no part it outlives %q", primary.group.Outlives())
	}
}

func TestStatusAdvisesNoRemovalThatWouldWaitForDarkCamps(t *testing.T) {
	t.Parallel()
	c := newOffices(t, []int{2, 1}, 3, 1)
	v := c.voters[0]
	c.darken(c.servers...)
	c.voters[2].crash()
	v.restart()
	if c.run(2 * reconnectTime); strings.Contains(v.group.Explain(), "--lost") {
		t.Errorf("it says %q", v.group.Explain())
	}
	for _, s := range c.servers {
		s.dark = false
	}
	c.mustWait(v, "--lost "+c.voters[2].Name)
	v.mustAsk(RemoveLost, c.voters[2].Name)
}

// A camp server that has restarted can't know that it has not let the other office go on.
func TestOfficeWaitsForAForceIfHalfTheCampsRestartAsTheOtherIsLost(t *testing.T) {
	t.Parallel()
	c := newOffices(t, []int{2, 1}, 4, 1)
	c.voters[2].crash()
	for _, s := range c.servers[:2] {
		c.restartServer(s)
	}
	if c.run(30 * time.Second); c.voters[0].group.Current() {
		t.Fatal("it goes on without the consent of most camps")
	}
	c.voters[0].forceAsAdvised()
	c.mustGoOn(c.voters[0])
}

func TestLearnerWithTheLongerLogLeadsOnceItsPromotionIsProposed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	only, _ := c.settle()
	learner := c.join("learner")
	c.await("its admission", learner.group.Current)
	c.settle()
	learner.diskFrozen, c.proposing = true, false
	only.group.proposeRoster(c.roster.Promoting(learner.Voter))
	c.run(100 * time.Millisecond)
	only.diskFrozen = true
	only.propose(1)
	c.run(100 * time.Millisecond)
	only.crash()
	c.heal()
	c.settle()
}

func TestPollDoesWithoutOneRevokedCampAndNoMore(t *testing.T) {
	t.Parallel()
	c := newOffices(t, []int{2, 1}, 3, 1)
	each(c.voters, (*voter).restart)
	for _, s := range c.servers[:2] {
		s.dark, s.revoked = true, true
	}
	c.mustNotCommit()
	c.servers[0].dark, c.servers[0].revoked = false, false
	c.settle()
}

func TestRemovalOfALostVoterIsRefusedBesideARestoredOneWithoutAMark(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	lost, others := c.settle()
	lost.crash()
	others[0].record.Restored = true
	others[0].restart()
	c.mustWait(others[1], "voters force")
	wantRefusal(t, others[1].ask(RemoveLost, lost.Name), "the restore or move of "+others[0].Name)
}

func TestVoterHeedsTheSitesThatItsForceKeptEvenBeforeTheNextCommit(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	v, _ := c.settle()
	c.quiesce()
	c.proposing, v.record.Moved = false, true
	v.restart()
	v.mustAsk(Force, "camp-1")
	v.group.Rejoined("camp-1") // its server has, but not its laptops
	v.group.HearOf(2e6, "camp-1", v.Commit())
	if v.group.HearOf(1e6, "camp-2", v.Commit()); v.group.Record().Heard.Commit != 1e6 {
		t.Errorf("its record is %+v", v.group.Record())
	}
}

// With two camps on flapping links, both may never be in reach at once.
func TestVotersThatStartHearTheCampsInTurns(t *testing.T) {
	c := newOffices(t, []int{1, 1}, 2, 1)
	c.quiesce()
	c.darken(c.servers[1])
	each(c.voters, (*voter).restart)
	c.run(3 * time.Second)
	c.darken(c.servers[0])
	c.mustWait(c.voters[0], "bring back the links to camp-2. Only if no machine out of reach is running as a voter, an administrator can end the wait with `emberline voters force")
	c.servers[1].dark = false
	c.mustGoOn(c.voters[0])
}
