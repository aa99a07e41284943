package commit

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"emberline/internal/bayou"
)

// eachColdLayout gives a test some voters that suffice, and four camps.
func eachColdLayout(t *testing.T, test func(t *testing.T, c *cluster, enough []*voter)) {
	for _, sizes := range [][]int{{1}, {1, 1, 1}, {2, 1}, {2, 2}} {
		t.Run(fmt.Sprint(sizes), func(t *testing.T) {
			t.Parallel()
			c := newOffices(t, sizes, 4, 1)
			test(t, c, c.voters[len(c.voters)-c.roster.Majority():])
		})
	}
}

// commitUnseenBy makes commits that some voters and camps don't get, and returns snapshots of the other voters from before that.
func (c *cluster) commitUnseenBy(voters []*voter, camps []*server) []snapshot {
	rest := slices.DeleteFunc(slices.Clone(c.voters), func(v *voter) bool { return slices.Contains(voters, v) })
	rest[0].mustAsk(HandOver, rest[0].Name)
	c.quiesce()
	old := snapshots(rest)
	c.darken(camps...)
	each(voters, (*voter).crash)
	c.run(time.Second)
	c.quiesce()
	c.darken(c.servers...)
	c.run(time.Second)
	return old
}

func TestSnapshotsOfEnoughVotersWaitForTheOneCampThatKnows(t *testing.T) {
	for name, then := range map[string]func(*voter){"at once": func(*voter) {}, "restarted": (*voter).restart, "rebooted": (*voter).reboot} {
		t.Run(name, func(t *testing.T) {
			eachColdLayout(t, func(t *testing.T, c *cluster, enough []*voter) {
				old := c.commitUnseenBy(c.voters[:len(c.voters)-len(enough)], c.servers[1:])
				putBack(old...)
				clear(c.terms)
				c.heal()
				c.darken(c.servers[0])
				c.run(time.Second)
				each(enough, then)
				c.mustWait(enough[0], "no later commits: camp-1. It is safe to bring those links back. Was any voter put back to a snapshot?")
				c.mustWait(enough[0], "`emberline voters force --give-up camp-1`")
				c.servers[0].ahead = c.servers[0].view.Commit
				c.heal()
				c.mustNotCommit()
				enough[0].camp = slices.Clone(c.commits)
				enough[0].forceAsAdvised()
				c.settle()
			})
		})
	}
}

// The third voter is not cold, and would lead with the votes of the two.
func TestColdVotersJudgeTheSitesThoughAnotherVoterHasTheLatestLog(t *testing.T) {
	c := newOffices(t, []int{1, 1, 1}, 2, 1)
	older := snapshots(c.voters[1:])
	c.commitUnseenBy(c.voters[:1], c.servers)
	putBack(older...)
	clear(c.terms)
	c.servers[0].ahead = bayou.CSN(len(c.commits)) // as results, for which it has no seal to show
	c.heal()
	c.mustWait(c.voters[1], "no later commits: camp-1.")
}

func TestRebootOfEnoughVotersEndsByTheSitesInTurnsOrByAForce(t *testing.T) {
	eachColdLayout(t, func(t *testing.T, c *cluster, enough []*voter) {
		c.darken(c.servers[0])
		each(enough, (*voter).reboot)
		c.mustWait(enough[0], "no later commits: camp-1.")
		if got := enough[0].group.AwaitedSites(); !slices.Equal(got, []string{"camp-1"}) {
			t.Errorf("it awaits %q", got)
		}
		c.darken(c.servers...)
		c.servers[0].dark = false
		c.mustGoOn(enough[0])

		c.heal()
		c.awaitEverybody()
		c.darken(c.servers[0])
		each(enough, (*voter).reboot)
		c.mustWait(enough[0], "--give-up camp-1`")
		enough[0].forceAsAdvised()
		c.settle()
	})
}

func TestRestartOfTheProgramsOrOneRebootWaitsForNoSite(t *testing.T) {
	eachColdLayout(t, func(t *testing.T, c *cluster, _ []*voter) {
		c.darken(c.servers[0])
		for range 5 {
			c.run(c.upTo(time.Second))
			each(c.voters, (*voter).restart)
			c.settle()
		}
		for _, v := range c.voters[1:] {
			v.reboot()
			c.settle()
			c.run(time.Second)
		}
	})
}

func TestColdVotersWaitForNoRevokedCamp(t *testing.T) {
	eachColdLayout(t, func(t *testing.T, c *cluster, _ []*voter) {
		c.servers[0].dark, c.servers[0].revoked = true, true
		each(c.voters, (*voter).reboot)
		c.settle()
	})
}

func TestColdVotersWaitForAnAbsentVoter(t *testing.T) {
	c, primary, follower, absent := withAnAbsentVoter(t)
	c.proposing = true
	each([]*voter{primary, follower}, (*voter).reboot)
	c.mustWait(primary, "no later commits: "+absent.site+".")
	primary.mustAsk(RemoveLost, absent.Name)
	c.settle()
}

func TestColdVotersWaitForEachTruckHoweverShortItsVisit(t *testing.T) {
	c := newOffices(t, []int{1, 1, 1}, 0, 1)
	each(c.voters, func(v *voter) { v.lone = []Lone{{Name: "t1", Heard: true}, {Name: "t2"}, {Name: "t3"}} })
	each(c.voters, (*voter).reboot)
	c.mustWait(c.voters[0], "no later commits: t2, t3.")
	c.voters[1].group.NoteVisit("t2", 0)
	c.voters[1].group.NoteVisit("t3", bayou.CSN(len(c.commits)+1000))
	c.mustWait(c.voters[0], "no later commits: t3.")

	c.voters[2].reboot()
	c.mustWait(c.voters[0], "no later commits: t2, t3.")
	c.voters[1].group.NoteVisit("t2", 0)
	c.voters[2].group.NoteVisit("t3", 0)
	c.mustGoOn(c.voters[0])
}

func TestRemovalOfALostVoterBesideASnapshotWaitsForEverySite(t *testing.T) {
	c := newOffices(t, []int{1, 1, 1}, 4, 1)
	behind, lost := c.voters[0], c.voters[2]
	old := c.commitUnseenBy(c.voters[:1], c.servers[1:])
	lost.gone = true
	putBack(old...)
	clear(c.terms)
	c.heal()
	c.darken(c.servers[0])
	request, err := behind.group.admin.Begin(RemoveLost, lost.Name)
	if err != nil {
		t.Fatal(err)
	}
	c.mustWait(c.voters[1], "no later commits: camp-1.")
	if over, _ := behind.group.admin.Outcome(request); over {
		t.Error("the removal has ended")
	}
}

// The deposed primary has the latest log, with other proposals under the numbers that the camp has shown.
func TestColdVotersDoNotTakeOverruledProposalsForASitesCommits(t *testing.T) {
	c := newOffices(t, []int{1, 1, 1}, 2, 1)
	deposed, others := c.settle()
	c.quiesce()
	c.proposing = false
	c.run(time.Second)
	old := snapshots(others)
	deposed.cut(true, others...)
	deposed.propose(20)
	c.run(100 * time.Millisecond)
	deposed.crash()
	c.await("a successor", func() bool { return c.primary() != nil && c.primary() != deposed && c.primary().group.CanPropose() })
	c.darken(c.servers...)
	c.primary().propose(1)
	c.run(time.Second)
	putBack(old...)
	clear(c.terms)
	clear(c.leaders)
	c.servers[0].ahead = bayou.CSN(len(c.commits))
	c.heal()
	c.mustWait(others[0], "no later commits: camp-1.")
}

func TestPowerCutJustAfterACommitNeedsNoForce(t *testing.T) {
	eachColdLayout(t, func(t *testing.T, c *cluster, _ []*voter) {
		c.commitOneMore()
		c.proposing = true
		c.servers[0].ahead = bayou.CSN(len(c.commits))
		each(c.voters, (*voter).reboot)
		c.settle()
	})
}
