package commit

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"emberline/internal/commit/arbiter"
	"emberline/internal/commit/quorum"
	"emberline/internal/long"
)

// twoOffices are layouts in which either office may go on alone.
var twoOffices = [][]int{{2, 2}, {3, 2}}

// eachOffice runs a test once for each office of each layout, with five camps.
func eachOffice(t *testing.T, test func(t *testing.T, c *cluster, this, other []*voter)) {
	eachOfficeOf(t, twoOffices, test)
}

func eachOfficeOf(t *testing.T, layouts [][]int, test func(t *testing.T, c *cluster, this, other []*voter)) {
	for _, sizes := range layouts {
		for n := 1; n <= 2; n++ {
			t.Run(fmt.Sprintf("%d+%d/office-%d", sizes[0], sizes[1], n), func(t *testing.T) {
				t.Parallel()
				c := newOffices(t, sizes, 5, 1)
				test(t, c, c.office(n), c.office(3-n))
			})
		}
	}
}

func each(voters []*voter, do func(*voter)) {
	for _, v := range voters {
		do(v)
	}
}

func (c *cluster) part(these, those []*voter) { each(these, func(v *voter) { v.cut(true, those...) }) }

func (c *cluster) cutCamps(from *voter, camps ...*server) {
	for _, s := range camps {
		s.cutFrom = []string{from.site}
	}
}

func (c *cluster) mustGoOn(v *voter) {
	c.t.Helper()
	c.run(200 * time.Millisecond) // for what was under way
	had := len(c.commits)
	took := c.await(v.name+" to get new commits", func() bool { return int(v.Commit()) > had })
	if took > 5*time.Second {
		c.t.Errorf("%s had no new commit for %v", v.name, took)
	}
}

func (c *cluster) mustWait(v *voter, says string) {
	c.t.Helper()
	c.run(time.Second)
	had := v.Commit()
	if c.run(20 * time.Second); v.Commit() > had || !strings.Contains(v.group.Explain(), says) {
		c.t.Fatalf("%s goes from commit %d to %d, and says %q", v.name, had, v.Commit(), v.group.Explain())
	}
}

// leaveAlone crashes all other voters, and forces this one to go on.
func (c *cluster) leaveAlone(v *voter) {
	c.t.Helper()
	each(slices.DeleteFunc(slices.Clone(c.voters), func(o *voter) bool { return o == v }), (*voter).crash)
	c.mustWait(v, "A single voter does not go on by itself")
	v.forceAsAdvised()
	c.mustGoOn(v)
}

// A snapshot is of a voter's whole machine.
type snapshot struct {
	*voter
	disk disk
	kept Roster
}

func snapshots(voters []*voter) (all []snapshot) {
	each(voters, func(v *voter) { all = append(all, snapshot{v, v.disk, v.kept}) })
	return all
}

func putBack(all ...snapshot) {
	for _, s := range all {
		s.crash()
	}
	for _, s := range all {
		s.voter.kept, s.unnoticed = s.kept, true
		s.restore(s.disk)
	}
}

func TestOfficeGoesOnWithoutTheOtherWhichRejoinsWithAnyDisk(t *testing.T) {
	long.Only(t)
	eachOffice(t, func(t *testing.T, c *cluster, lost, left []*voter) {
		old := snapshots(lost)
		for _, comeBack := range []func(){
			c.heal,
			func() { putBack(old...) },
			func() { each(lost, func(v *voter) { v.restore(disk{}) }) },
		} {
			each(lost, (*voter).crash)
			c.mustGoOn(left[0])
			comeBack()
			c.awaitEverybody()
		}
		c.part(lost, left)
		c.cutCamps(lost[0], c.servers...)
		c.mustGoOn(left[0])
		c.mustWait(lost[0], "There is no primary")
		c.heal()
		c.awaitEverybody()
	})
}

func TestNoVoterGoesOnAloneUnlessItIsForced(t *testing.T) {
	for _, layout := range []struct{ sizes, first []int }{{[]int{1, 1}, nil}, {[]int{2, 1}, nil}, {[]int{2, 1}, []int{2}}, {[]int{2, 2}, []int{0, 1}}} {
		for how, stop := range map[string]func(*voter){"crash": (*voter).crash, "stop": func(v *voter) { _ = v.ask(Leave, ""); v.crash() }} {
			t.Run(fmt.Sprint(layout, how), func(t *testing.T) {
				t.Parallel()
				c := newOffices(t, layout.sizes, 3, 1)
				for _, i := range layout.first {
					c.voters[i].crash()
				}
				c.run(time.Second)
				c.settle()
				running := slices.DeleteFunc(slices.Clone(c.voters), func(v *voter) bool { return v.group == nil })
				last := running[len(running)-1]
				c.watch = func() {
					if c.roster.OneDisk() {
						t.Fatalf("the roster is %+v", c.roster)
					}
				}
				each(running[:len(running)-1], stop)
				c.mustWait(last, "A single voter does not go on by itself")
				c.heal()
				c.awaitEverybody()
			})
		}
	}
}

// One that has restarted can't vote before it has heard from the lost voter, or that is declared lost.
func TestASingleVoterGoesOnWithOneThatWasAbsent(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		c := newOffices(t, []int{2, 1}, 3, 1)
		left, lost, returning := c.voters[0], c.voters[1], c.voters[2]
		returning.cut(true, left, lost)
		c.cutCamps(returning, c.servers...)
		c.mustGoOn(left)
		lost.gone = true
		lost.crash()
		returning.cut(false, left)
		if restarts {
			returning.restart()
			c.mustWait(returning, lost.Name)
			returning.mustAsk(RemoveLost, lost.Name)
		}
		c.mustGoOn(left)
	}
}

func TestStatusSaysWhatSmallOfficesOutlive(t *testing.T) {
	for want, sizes := range map[string][]int{
		"no further loss;": {1, 1},
		"the loss of any one voter or office-2, but not of office-1;": {2, 1},
		"the loss of any one voter or office-1 or office-2;":          {2, 2},
	} {
		c := newOffices(t, sizes, 3, 1)
		if c.run(5 * time.Second); !strings.HasPrefix(c.primary().group.Outlives(), want) {
			t.Errorf("%v outlives %q", sizes, c.primary().group.Outlives())
		}
	}
}

func TestLargerOfficeWinsWhereBothReachTheCamps(t *testing.T) {
	long.Only(t)
	eachOfficeOf(t, [][]int{{2, 1}, {3, 2}}, func(t *testing.T, c *cluster, leading, _ []*voter) {
		leading[0].mustAsk(HandOver, leading[0].Name)
		c.part(c.office(1), c.office(2))
		c.mustGoOn(c.office(1)[0])
		c.mustWait(c.office(2)[0], "commits go on without this voter")
		if _, err := c.office(2)[0].group.admin.Begin(Force, ""); err == nil {
			t.Error("the other office can be forced to go on too")
		}
	})
}

// A failover takes three round trips to the camps, however long those are while they catch up on thin links.
func TestVotersLetTheirCandidateWaitForSlowCamps(t *testing.T) {
	eachOffice(t, func(t *testing.T, c *cluster, lost, left []*voter) {
		for queue := time.Second; queue <= 4*time.Second; queue += time.Second {
			for _, s := range c.servers {
				s.queue = queue
			}
			each(lost, (*voter).crash)
			c.run(time.Second)
			had := len(c.commits)
			took := time.Second + c.await("new commits", func() bool { return len(c.commits) > had })
			if limit := 3*(queue+2*satellite) + 2*time.Second; took > limit {
				t.Errorf("behind queues of %v it took %v, of at most %v", queue, took, limit)
			}
			c.heal()
			c.awaitEverybody()
		}
	})
}

func TestOfficeGoesOnThoughTheCampsOutlastItsFirstPatience(t *testing.T) {
	eachOffice(t, func(t *testing.T, c *cluster, lost, _ []*voter) {
		for _, s := range c.servers {
			s.queue = arbiterPatienceMin
		}
		each(lost, (*voter).crash)
		c.run(time.Second)
		c.settle()
	})
}

func TestStolenServerBreaksNoTie(t *testing.T) {
	long.Only(t)
	eachOffice(t, func(t *testing.T, c *cluster, this, other []*voter) {
		c.servers[0].stolen = true
		c.cutCamps(this[0], c.servers[1:3]...)
		c.cutCamps(other[0], c.servers[3:]...)
		each(this, func(v *voter) { each(other, v.disconnect) })
		c.mustWait(c.office(2)[0], "4 of the 5 camp servers, and 3 can")
	})
}

func TestCampsThatRestartLetNoSecondOfficeGoOn(t *testing.T) {
	long.Only(t)
	eachOffice(t, func(t *testing.T, c *cluster, this, other []*voter) {
		c.part(this, other)
		c.cutCamps(other[0], c.servers...)
		c.mustGoOn(this[0])
		c.cutCamps(this[0], c.servers...)
		for _, s := range c.servers {
			c.restartServer(s)
		}
		c.mustWait(other[0], "and 0 can give it")
	})
}

func TestWaitingOfficeNamesTheCampsOnlyIfTheyCanHelp(t *testing.T) {
	c := newOffices(t, []int{3, 2}, 5, 1)
	left := c.office(2)[0]
	c.servers[1].dark, c.servers[3].dark = true, true
	each(c.office(1), (*voter).crash)
	c.restartServer(c.servers[0])
	c.mustWait(left, "2 can give it. Another 1 cannot, having restarted since there was a primary. It is safe to bring back either those voters or the links to camp-2, camp-4.")
	c.restartServer(c.servers[2])
	c.mustWait(left, "So waiting for the camps won't help. It is safe to bring those voters back.")
}

func TestOfficeGoesOnThoughTheSamePowerFailureRestartsSomeCamps(t *testing.T) {
	for _, sizes := range twoOffices {
		for lost, restarted := range map[int]int{1: 16, 2: 14 + sizes[0]} { // 17 beside an office that is a majority
			c := newOffices(t, sizes, 35, 1)
			each(c.office(lost), (*voter).crash)
			for _, s := range c.servers[:restarted] {
				c.restartServer(s)
			}
			c.mustGoOn(c.office(3 - lost)[0])
		}
	}
}

func TestOfficesThatReachEachOtherNeedNoCamps(t *testing.T) {
	long.Only(t)
	for _, sizes := range [][]int{{2, 1}, {3, 2}} {
		// The camps go dark at each stage of a failover.
		for after := time.Duration(0); after < 4*time.Second; after += 300 * time.Millisecond {
			c := newOffices(t, sizes, 5, 1)
			c.part(c.office(1), c.office(2))
			c.run(after)
			c.heal()
			for _, s := range c.servers {
				s.dark = true
			}
			c.settle()
			c.run(time.Second)
			c.voters[0].crash()
			c.mustGoOn(c.voters[1])
		}
	}
}

func TestOfficeGoesOnWithoutOneWhoseDisksHang(t *testing.T) {
	eachOffice(t, func(t *testing.T, c *cluster, hanging, left []*voter) {
		left[0].mustAsk(HandOver, left[0].Name)
		each(hanging, func(v *voter) { v.diskFrozen = true })
		c.mustGoOn(left[0])
	})
}

func TestVotersRestartBesideDeadOnes(t *testing.T) {
	for _, layout := range []struct{ sizes, dead []int }{
		{[]int{2, 1}, []int{0}}, {[]int{2, 1}, []int{2}}, {[]int{2, 2}, []int{0, 1}},
		{[]int{3, 2}, []int{3, 4}}, {[]int{3, 2}, []int{0, 1, 2}}, {[]int{1, 1, 1}, []int{0}}, {[]int{3}, []int{0}},
	} {
		c := newOffices(t, layout.sizes, 5, 1)
		for _, i := range layout.dead {
			c.voters[i].crash()
		}
		c.run(absentAfter + 2*time.Second)
		left := slices.DeleteFunc(slices.Clone(c.voters), func(v *voter) bool { return v.group == nil })
		each(left, func(v *voter) {
			v.restart()
			c.mustGoOn(v)
		})
		each(left, (*voter).restart)
		c.mustGoOn(left[0])
	}
}

// withAnAbsentVoter has three sites.
func withAnAbsentVoter(t *testing.T) (c *cluster, primary, follower, absent *voter) {
	c = newOffices(t, []int{1, 1, 1}, 5, 1)
	primary, others := c.settle()
	c.proposing = false
	others[1].cut(true, primary, others[0])
	c.run(absentAfter + 2*time.Second)
	return c, primary, others[0], others[1]
}

func TestMajorityWithAnAbsentVoterNeedsOnlyMostCamps(t *testing.T) {
	for _, camps := range []int{3, 5} {
		c := newOffices(t, []int{1, 1, 1}, camps, 1)
		primary, others := c.settle()
		others[1].cut(true, primary, others[0])
		c.run(absentAfter + 2*time.Second)
		primary.crash()
		c.darken(c.servers[:camps/2+1]...)
		others[1].mend()
		c.mustWait(others[0], fmt.Sprintf("%d of the %d camp servers, and %d can", camps/2+1, camps, camps/2))
		c.servers[0].dark = false
		c.mustGoOn(others[1])
	}
}

// Plain Raft would elect the absent one.
func TestMajorityGoesOnThoughItsAbsentVoterHasTheLongerLog(t *testing.T) {
	c, primary, follower, absent := withAnAbsentVoter(t)
	c.darken(c.servers...)
	primary.cut(true, follower)
	absent.cut(false, primary, follower)
	c.proposing = true
	c.await("the longer log", func() bool { return follower.group.log.Last().Before(absent.group.log.Last()) })
	primary.crash()
	for _, s := range c.servers {
		s.dark = false
	}
	c.mustGoOn(absent)
}

func TestNobodyFollowsAnAbsentVoter(t *testing.T) {
	c, _, follower, absent := withAnAbsentVoter(t)
	term := follower.group.term
	must(follower.group.Step(absent.Voter, forge(absent, follower, pb.MsgHeartbeat, func(m *pb.Message) { *m.Term++ }), c.now))
	if follower.group.term != term {
		t.Error("it has taken that one's term")
	}
}

// The two may have committed since, and the third voter would not know.
func TestPollWaitsForAnAbsentVoterWhoseReturnMayHaveBeenDecided(t *testing.T) {
	c, primary, follower, absent := withAnAbsentVoter(t)
	old := snapshots([]*voter{primary})
	primary.group.proposeRoster(c.roster.Keeping(quorum.SetOf().Not()))
	c.await("the proposal", func() bool { return follower.group.LoggedRoster().Counts(absent.Voter) })
	putBack(old...)
	if c.run(10 * time.Second); !primary.group.recovering() {
		t.Error("it has recovered")
	}
}

// Until then a poll would take that voter for absent, and pass its log over.
func TestFailoverCommitsNothingUntilAVoterThatWasAbsentHasKeptTheRoster(t *testing.T) {
	for _, holdsEntry := range []bool{false, true} {
		c, primary, leader, returning := withAnAbsentVoter(t)
		primary.crash()
		returning.cut(false, leader)
		g := leader.group
		c.await("the failover", func() bool {
			return g.failover.underWay() && (!holdsEntry || g.raft.matches().of(returning.ID()) >= g.failover.entry.Index)
		})
		returning.diskFrozen = true
		g.inquiry.ask(arbiter.Question{Asker: g.recovery.incarnation, Kind: arbiter.Record, Term: g.term, Last: g.failover.entry})
		if c.run(2 * time.Second); g.LeadTerm() != 0 || g.roster.Counts(returning.Voter) != holdsEntry {
			t.Errorf("that voter holds the entry: %t, and the leader is the primary of term %d under %+v", holdsEntry, g.LeadTerm(), g.roster)
		}
	}
}

// To these two it looks like a plain restart beside a dead voter.
func TestVoterThatIsPutBackToBeforeAnotherReturnedWaitsForIt(t *testing.T) {
	for _, sizes := range [][]int{{2, 1}, {1, 1, 1}} {
		c := newOffices(t, sizes, 5, 1)
		returning, stale, v := c.voters[0], c.voters[1], c.voters[2]
		returning.cut(true, stale, v)
		c.run(absentAfter + 2*time.Second)
		old := snapshots([]*voter{v})
		stale.paused = true
		stale.cut(true, v)
		returning.cut(false, v)
		c.await("its return", func() bool { return returning.kept.Counts(returning.Voter) && !returning.kept.Counts(stale.Voter) })
		c.mustGoOn(returning)
		returning.crash()
		putBack(old...)
		stale.mend()
		c.mustWait(v, returning.Name)
		c.heal()
		c.awaitEverybody()
	}
}

func TestOfficeThatIsPutBackToWhenItWasAloneWaitsForTheOther(t *testing.T) {
	long.Only(t)
	eachOffice(t, func(t *testing.T, c *cluster, this, other []*voter) {
		each(other, (*voter).crash)
		c.mustGoOn(this[0])
		old := snapshots(this)
		c.heal()
		c.awaitEverybody()
		c.run(2 * time.Second)
		c.part(this, other)
		c.cutCamps(other[0], c.servers...)
		putBack(old...)
		c.mustWait(this[0], other[0].Name)
		c.heal()
		c.awaitEverybody()
	})
}

func TestOfficeThatForgetsWhatItDidAloneWaitsForAPerson(t *testing.T) {
	long.Only(t)
	for _, empty := range []bool{false, true} {
		eachOffice(t, func(t *testing.T, c *cluster, this, other []*voter) {
			each(other, (*voter).crash)
			c.mustGoOn(this[0])
			old := snapshots(this)
			c.run(time.Second)
			c.proposing = false
			c.run(2 * time.Second)
			if c.proposing = true; empty {
				each(this, (*voter).crash)
				each(this, func(v *voter) { v.restore(disk{}) })
			} else {
				putBack(old...)
			}
			c.mustWait(this[0], "voters force")
			each(this, func(v *voter) { v.camp = slices.Clone(c.commits) })
			clear(c.terms) // the commits come back, but not the entries
			this[0].forceAsAdvised()
			c.heal()
			c.awaitEverybody()
		})
	}
}

func TestOfficeThatForgetsItsFailoverWaitsThoughAllVotersAnswer(t *testing.T) {
	long.Only(t)
	eachOffice(t, func(t *testing.T, c *cluster, this, other []*voter) {
		old := snapshots(this)
		each(other, (*voter).crash)
		c.mustGoOn(this[0])
		putBack(old...)
		c.heal()
		c.run(5 * time.Second) // in which it fetches the other office's commits
		c.mustWait(this[0], "voters force")
	})
}

func TestPersonForcesAnOfficeToGoOnWithoutTheCamps(t *testing.T) {
	for _, restart := range []bool{false, true} {
		eachOffice(t, func(t *testing.T, c *cluster, lost, left []*voter) {
			if _, err := left[0].group.admin.Begin(Force, ""); err == nil {
				t.Error("an election can be forced beside a primary")
			}
			for _, s := range c.servers {
				s.dark = true
			}
			if each(lost, (*voter).crash); restart {
				each(left, (*voter).restart)
			}
			c.mustWait(left[0], lost[0].Name)
			left[0].forceAsAdvised()
			c.mustGoOn(left[0])
			c.heal()
			c.awaitEverybody()
		})
	}
}

// Its return may have been decided, so the others need its vote.
func TestVoterThatLosesItsDiskAsItReturnsStillHelpsToElect(t *testing.T) {
	c := newOffices(t, []int{2, 1}, 5, 1)
	returning, v := c.voters[0], c.voters[2]
	c.leaveAlone(v)
	returning.start()
	c.await("the proposal of its return", func() bool { return v.group.LoggedRoster().Counts(returning.Voter) })
	returning.crash()
	for _, s := range c.servers {
		s.dark = true
	}
	c.mustWait(v, returning.Name)
	for _, s := range c.servers {
		s.dark = false
		c.restartServer(s) // so it answers, and gives no consent
	}
	returning.restore(disk{})
	c.voters[1].start()
	c.settle()
}

// Each blocks, and so might wait for the camps, though the other is alive.
func TestCandidatesOfBothOfficesThatCollideTryAgainAtOnce(t *testing.T) {
	for _, dark := range []bool{false, true} {
		c := newOffices(t, []int{1, 1}, 5, 1)
		for _, s := range c.servers {
			s.dark = dark
		}
		c.latency, c.distance, c.proposing = 0, 50*time.Millisecond, false
		c.run(time.Second)
		c.part(c.office(1), c.office(2))
		c.run(time.Second)
		each(c.voters, func(v *voter) { v.group.failover.ledAt -= failOverAloneAfter })
		c.voters[0].cut(false, c.voters[1])
		each(c.voters, func(v *voter) { v.group.election.campaignAt = 0 })
		c.await("both to campaign", func() bool {
			return c.voters[0].group.role == raft.StateCandidate && c.voters[1].group.role == raft.StateCandidate
		})
		c.proposing = true
		c.mustGoOn(c.voters[0])
	}
}

// The removal leaves them in two offices, where a successor would elect nobody.
func TestSuccessorsElectAfterTheirFirstPrimaryIsRemovedAtOnce(t *testing.T) {
	c := newOffices(t, []int{1, 1, 1}, 5, 1)
	c.proposing = false
	primary, others := c.primary(), slices.DeleteFunc(slices.Clone(c.voters), func(v *voter) bool { return v == c.primary() })
	each(others, (*voter).crash)
	primary.group.proposeRoster(primary.group.roster.Removing(primary.Voter))
	c.run(2 * time.Second)
	each(others, func(v *voter) {
		v.record.Moved, v.record.Restored = true, true
		v.start()
	})
	c.attend()
	c.await("the election", others[0].group.Current)
	if c.roster.Has(primary.Voter) {
		others[0].mustAsk(Remove, primary.Name)
	}
	c.proposing = true
	c.settle()
}

// The first machine could be going on with the camps.
func TestSuccessorDoesNotSpeakForItsOffice(t *testing.T) {
	eachOffice(t, func(t *testing.T, c *cluster, replaced, other []*voter) {
		for _, s := range c.servers {
			s.dark = true
		}
		each(replaced, func(v *voter) {
			v.record.Moved = true
			v.restart()
		})
		c.mustWait(other[0], "camp servers")
		c.heal()
		c.mustGoOn(replaced[0])
	})
}

func TestArbitersFollowTheCamps(t *testing.T) {
	c := newOffices(t, []int{2, 1}, 3, 1)
	c.proposing = false
	mustBe := func(want ...*server) {
		t.Helper()
		c.run(5 * time.Second)
		if got := c.roster.Arbiters; len(got) != len(want) || slices.ContainsFunc(want, func(s *server) bool { return !slices.Contains(got, s.Place) }) {
			t.Fatalf("the arbiters are %v", got)
		}
	}
	a, b, d := c.servers[0], c.servers[1], c.servers[2]
	second := c.addServer(a.Site)
	a.dark, b.dark = true, true
	mustBe(a, b, d)
	c.run(time.Minute)
	mustBe(second, b, d)
	b.revoked = true
	mustBe(second, d)
	d.revoked = true
	mustBe()
	c.proposing = true
	c.voters[2].crash()
	c.mustGoOn(c.voters[0])
}

func TestRandomOfficeFaults(t *testing.T) {
	long.Only(t)
	count := *seeds / 3
	if !long.Sweeps() {
		count = 1
	}
	for _, sizes := range [][]int{{2, 1}, {2, 2}, {3, 2}, {1, 1, 1}, {2, 2, 1}} {
		for seed := range count {
			t.Run(fmt.Sprintf("voters=%v/seed=%d", sizes, seed), func(t *testing.T) {
				t.Parallel()
				runOfficeFaults(newOffices(t, sizes, 2+int(seed%4), seed), 14)
			})
			t.Run(fmt.Sprintf("voters=%v/seed=%d/stops", sizes, seed), func(t *testing.T) {
				t.Parallel()
				runOfficeFaults(newOffices(t, sizes, 2+int(seed%4), seed), 17)
			})
		}
	}
}

// stop gives a voter a moment to leave, which may not be enough.
func (v *voter) stop() {
	if v.group != nil {
		_, _ = v.group.admin.Begin(Leave, "") // it may well be refused
		v.run(v.upTo(time.Second))
	}
	v.crash()
}

// runOfficeFaults has clean stops among the faults if there are more than 14 kinds.
func runOfficeFaults(c *cluster, kinds int) {
	c.unbroken, c.servers[0].stolen = true, c.rand.IntN(2) == 0
	c.latency, c.syncTime = c.upTo(40*time.Millisecond), c.upTo(80*time.Millisecond)
	var old [][]snapshot
	campsRestart := c.rand.IntN(2) == 0
	for range 40 {
		old = append(old, snapshots(c.voters))
		v, s := c.voters[c.rand.IntN(len(c.voters))], c.servers[c.rand.IntN(len(c.servers))]
		victims := slices.DeleteFunc(slices.Clone(c.voters), func(o *voter) bool { return o.site != v.site })
		if c.rand.IntN(3) == 0 {
			victims = []*voter{v}
		}
		switch min(c.rand.IntN(kinds), 14) {
		case 0, 1:
			each(victims, (*voter).crash)
		case 2:
			each(victims, (*voter).restart)
		case 3, 4:
			c.part(victims, slices.DeleteFunc(slices.Clone(c.voters), func(o *voter) bool { return slices.Contains(victims, o) }))
		case 5:
			c.cutCamps(v, c.servers[c.rand.IntN(len(c.servers)):]...)
		case 6:
			if campsRestart {
				c.restartServer(s)
			}
		case 7, 8:
			if then := old[c.rand.IntN(len(old))]; c.mayForget(victims) {
				putBack(slices.DeleteFunc(slices.Clone(then), func(s snapshot) bool { return !slices.Contains(victims, s.voter) })...)
			}
		case 9:
			if c.mayForget(victims) {
				each(victims, func(v *voter) { v.restore(disk{}) })
			}
		case 10:
			v.paused, v.diskFrozen = c.rand.IntN(2) == 0, true
		case 11:
			each(victims, (*voter).mend)
		case 14:
			each(victims, (*voter).stop)
		default:
			c.heal()
		}
		c.run(c.upTo([]time.Duration{300 * time.Millisecond, 3 * time.Second, 7 * time.Second}[c.rand.IntN(3)]))
	}
	c.heal()
	c.awaitEverybody()
}

// mayForget keeps to the assumption of model/offices.pml.
func (c *cluster) mayForget(victims []*voter) bool {
	var forgetful []Voter
	oneOffice := c.roster.TwoOffices()
	for _, v := range c.voters {
		if v.forgetful || slices.Contains(victims, v) || v.group != nil && v.group.Record().Restored {
			forgetful, oneOffice = append(forgetful, v.Voter), oneOffice && v.site == victims[0].site
		}
	}
	told := !slices.ContainsFunc(c.servers, func(s *server) bool { return s.view.Epoch < c.roster.Epoch }) &&
		slices.ContainsFunc(c.voters, func(v *voter) bool { return v.kept.Epoch == c.roster.Epoch && !slices.Contains(forgetful, v.Voter) })
	alone := slices.ContainsFunc(c.alone, func(r Roster) bool {
		return r.Suffices(quorum.SetOf(forgetful...)) && (r.Epoch >= c.roster.Epoch || !told)
	})
	return !alone && (oneOffice || len(forgetful) < c.roster.Majority())
}

// The lone voter's log has the promotion, so it needs the vote of one that knows itself only as a learner.
func TestLearnerThatIsWipedDuringItsPromotionVotes(t *testing.T) {
	c := newOffices(t, []int{2, 1}, 5, 1)
	alone := c.office(2)[0]
	c.leaveAlone(alone)
	learner := c.enrol("learner")
	learner.site = alone.site
	learner.start()
	c.await("its admission", func() bool { return len(c.roster.Learners) == 1 })
	c.proposing = false
	c.run(time.Second)
	learner.diskFrozen = true
	if _, err := alone.group.admin.Begin(Promote, learner.Name); err != nil {
		t.Fatal(err)
	}
	c.await("the proposal", func() bool { return alone.group.LoggedRoster().Votes(learner.Voter) })
	c.run(100 * time.Millisecond)
	learner.crash()
	for _, s := range c.servers {
		s.dark = true
	}
	c.run(2 * time.Second)
	for _, s := range c.servers {
		c.restartServer(s)
	}
	learner.restore(disk{})
	c.heal()
	c.settle()
}
