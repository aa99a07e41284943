package commit

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/long"
)

// An operator forces an election whenever restored voters wait for one, and gives up only the sites that the test names.
type operator struct {
	givesUp string
	at      *voter
	group   *Group
	request *AdminRequest
}

func (c *cluster) attend(givenUp ...*voter) {
	if o := c.operator; o != nil && o.request != nil {
		o.group.admin.End(o.request)
	}
	c.operator = &operator{givesUp: commaNames(givenUp...)}
}

func (c *cluster) stepOperator() {
	o := c.operator
	if o == nil || c.now%askEvery != 0 {
		return
	}
	if o.request != nil {
		if over, _ := o.group.admin.Outcome(o.request); o.at.group != o.group {
			o.request = nil
		} else if over && !o.at.paused {
			o.group.admin.End(o.request)
			o.request = nil
		}
		return
	}
	if v := c.voters[int(c.now/askEvery)%len(c.voters)]; v.group != nil && !v.paused && v.group.recovering() && v.group.Record().inDoubt() && (o.givesUp != "" || advisedForce.MatchString(v.group.Explain())) {
		o.at, o.group = v, v.group
		o.request, _ = v.group.admin.Begin(Force, o.givesUp) // it may well be refused
	}
}

var advisedForce = regexp.MustCompile("`emberline voters force(?: --give-up ([^`]*))?`")

// forceAsAdvised runs the command that the voter's status names.
func (v *voter) forceAsAdvised() {
	v.t.Helper()
	advice := advisedForce.FindStringSubmatch(v.group.Explain())
	if advice == nil {
		v.t.Fatalf("%s advises no force: %s", v.name, v.group.Explain())
	}
	v.mustAsk(Force, advice[1])
}

func (c *cluster) darken(camps ...*server) {
	for _, s := range camps {
		s.dark = true
	}
}

// quiesce lets every voter and camp in reach get the last commit.
func (c *cluster) quiesce() {
	c.proposing = false
	c.run(3 * time.Second)
	c.proposing = true
}

func TestForceIsRefusedUntilEverySiteIsHeardOrGivenUp(t *testing.T) {
	t.Parallel()
	c := newOffices(t, []int{2, 1}, 3, 1)
	v := c.voters[0]
	c.darken(c.servers[:2]...)
	c.voters[2].crash()
	c.run(time.Second)
	c.servers[2].ahead = bayou.CSN(len(c.commits) + 1000)
	wantRefusal(t, v.ask(Force, ""), "camp-1: not heard; camp-2: not heard; camp-3: heard, and has shown results up to commit")
	wantRefusal(t, v.ask(Force, "camp-1,office-2"), "office-1: heard; office-2: not heard")
	wantRefusal(t, v.ask(Force, "camp-1,camp-2,office-2"), "--give-up camp-1,camp-2,camp-3,office-2")
	c.mustWait(v, "--give-up camp-1,camp-2,camp-3,office-2`")
	v.forceAsAdvised()
	c.mustGoOn(v)
}

func TestForceIsRefusedOnceTheCampsTellOfAPrimary(t *testing.T) {
	t.Parallel()
	c := newOffices(t, []int{2, 1}, 3, 1)
	v := c.office(2)[0]
	c.part(c.office(1), c.office(2))
	c.mustGoOn(c.office(1)[0])
	v.restart()
	wantRefusal(t, v.ask(Force, "office-1,camp-1,camp-2,camp-3"), "in touch with a primary")
}

// absentOffice leaves the smaller office knowing that the other has gone on without it, and the other lost.
func absentOffice(t *testing.T) (c *cluster, v *voter) {
	c = newOffices(t, []int{3, 2}, 2, 1)
	v = c.office(2)[0]
	each(c.office(2), (*voter).crash)
	c.mustGoOn(c.voters[0])
	c.quiesce()
	each(c.office(1), (*voter).crash)
	each(c.office(2), func(v *voter) {
		v.kept, v.camp = c.roster, slices.Clone(c.commits)
		v.start()
	})
	c.mustWait(v, "voters force --give-up office-1`")
	return c, v
}

func TestOfficeThatKnowsItIsAbsentCanBeForced(t *testing.T) {
	t.Parallel()
	c, v := absentOffice(t)
	clear(c.terms) // the commits come back, but not the entries
	v.forceAsAdvised()
	c.mustGoOn(v)
	each(c.office(2), (*voter).restart)
	c.mustGoOn(v)
}

func TestForceThatIsBrokenOffLeavesNoTrace(t *testing.T) {
	long.Only(t)
	for stage, reached := range map[string]func(*Group) bool{
		"fetching": (*Group).Salvaging, "polling": func(g *Group) bool { return g.provisional() }, "electing": func(g *Group) bool { return g.force.jumped },
	} {
		for _, crash := range []bool{false, true} {
			t.Run(fmt.Sprint(stage, "/crash=", crash), func(t *testing.T) {
				t.Parallel()
				c, v := absentOffice(t)
				before := c.roster.Epoch
				req, err := v.group.admin.Begin(Force, "office-1")
				must(err)
				c.await(stage, func() bool { return reached(v.group) })
				if crash {
					v.restart()
				} else {
					v.group.admin.End(req)
				}
				c.mustNotCommit()
				for _, v := range c.office(2) {
					if v.kept.Epoch != before || v.group.roster.Epoch != before || v.record.inDoubt() || v.record.GivenUp != nil {
						t.Errorf("%s is left with %+v and roster %d", v.name, v.record, v.group.roster.Epoch)
					}
				}
				c.heal()
				c.awaitEverybody()
			})
		}
	}
}

func TestLoneOfficeGoesOnByItselfAfterAForceWasBrokenOff(t *testing.T) {
	eachOffice(t, func(t *testing.T, c *cluster, this, other []*voter) {
		each(other, (*voter).crash)
		c.mustGoOn(this[0])
		c.darken(c.servers...)
		each(this, (*voter).restart)
		req, err := this[0].group.admin.Begin(Force, "")
		must(err)
		c.run(time.Second)
		this[0].group.admin.End(req)
		c.heal()
		c.awaitEverybody()
	})
}

// An empty voter knows of no revocation until it has fetched the commits.
func TestForceEndsIfTheFetchedCommitsRevokeItsAdministrator(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	v, _ := c.settle()
	v.camp = slices.Clone(c.commits)
	v.restore(disk{})
	c.run(2 * reconnectTime)
	req, err := v.group.admin.Begin(Force, "")
	must(err)
	revoked := errors.New("revoked")
	req.Allowed = func() error { return map[bool]error{true: revoked}[v.Commit() > 0] }
	c.mustNotCommit()
	if _, err := v.group.admin.Outcome(req); err != revoked {
		t.Errorf("the outcome is %v", err)
	}
}

func TestAnEmptiedVoterRemovesNobodyForARevokedAdministrator(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	_, others := c.settle()
	v, victim := others[0], others[1].group.admin.self
	v.restore(disk{})
	req, err := v.group.admin.Begin(Remove, victim.Name)
	must(err)
	revoked := errors.New("revoked")
	req.Allowed = func() error { return map[bool]error{true: revoked}[v.Commit() > 0] }
	c.run(time.Minute)
	if _, err := v.group.admin.Outcome(req); err != revoked || !v.group.Roster().Votes(victim) {
		t.Errorf("the outcome is %v", err)
	}
}

func TestTwoForcesAtOnceGiveOnePrimary(t *testing.T) {
	t.Parallel()
	c := restoredCluster(t, 3, 1, false)
	c.operator, c.voters[0].camp = nil, slices.Clone(c.commits)
	for _, v := range c.voters {
		_, err := v.group.admin.Begin(Force, "")
		must(err)
	}
	c.settle()
}

// The voter that directs a force may hear of the new roster before it hears from the primary, and so begin again.
func TestAProvisionalRosterEndsAtAPrimaryThatWasElectedWithoutIt(t *testing.T) {
	t.Parallel()
	c := restoredCluster(t, 3, 1, false)
	c.voters[0].camp = slices.Clone(c.commits)
	_, followers := c.settle()
	c.run(time.Minute)
	g := followers[0].group
	g.assume(*g.admin.rosterOf(g.decided.Voters))
	if c.run(10 * time.Second); g.provisional() || !g.Current() {
		t.Errorf("it says: %s", g.Explain())
	}
}

func TestForceMustNameTheOfficeOfALearnerThatIsOutOfReach(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	v, learner := c.voters[0], c.join("learner")
	c.awaitRoster(1, 1)
	c.quiesce()
	learner.crash()
	c.run(time.Minute)
	sites := v.group.admin.sites([]Voter{v.group.self}, nil)
	if got := toGiveUp(sites, bayou.CSN(len(c.commits))); len(got) != 1 || got[0].Name != v.group.siteOf(c.roster.Learners[0]) {
		t.Errorf("of %+v, a force must name %+v", sites, got)
	}
}

func TestAVoterThatIsTooFewForAForceTakesNoCommitsFromACamp(t *testing.T) {
	c := newCluster(t, 3, 1)
	_, followers := c.settle()
	v, backup := followers[0], followers[0].disk
	c.run(time.Second)
	each(c.voters, (*voter).crash)
	v.camp = slices.Clone(c.commits)
	v.restore(backup)
	had := v.Commit()
	if wantRefusal(t, v.ask(Force, ""), "bring one of those back"); v.Commit() != had {
		t.Errorf("it has gone from commit %d to %d", had, v.Commit())
	}
}

// The voter that was asked may hear of the new primary from a follower first, and must not take that for commits elsewhere.
func TestAForceIsNotRefusedForThePrimaryThatItHasMade(t *testing.T) {
	t.Parallel()
	reached := 0
	for seed := range uint64(12) {
		c := newCluster(t, 3, 1+seed)
		c.settle()
		each(c.voters, (*voter).crash)
		each(c.voters, func(v *voter) { v.record.Moved = true; v.start() })
		c.run(2 * reconnectTime)
		v := c.voters[0]
		req, err := v.group.admin.Begin(Force, "")
		must(err)
		leads := func(v *voter) bool { return v.group.leading() }
		c.await("an election", func() bool { return slices.ContainsFunc(c.voters, leads) })
		if primary := c.voters[slices.IndexFunc(c.voters, leads)]; primary != v {
			reached++
			v.cut(true, primary)
			c.run(time.Second)
			v.cut(false, primary)
		}
		c.await("the end of the force", func() (over bool) { over, err = v.group.admin.Outcome(req); return over })
		if v.group.admin.End(req); err != nil {
			t.Errorf("seed %d: %v", 1+seed, err)
		}
	}
	if reached == 0 {
		t.Error("the voter that was asked has won every election")
	}
}

// Or it may hear of that primary from a camp first.
func TestAForceIsNotRefusedOnACampsWordOfThePrimaryThatItHasMade(t *testing.T) {
	t.Parallel()
	reached := 0
	for seed := range uint64(12) {
		c := newOffices(t, []int{1, 1, 1}, 2, 1+seed)
		each(c.voters, (*voter).crash)
		each(c.voters, func(v *voter) { v.record.Moved = true; v.start() })
		c.run(2 * reconnectTime)
		v := c.voters[0]
		req, err := v.group.admin.Begin(Force, "")
		must(err)
		leads := func(v *voter) bool { return v.group.leading() }
		if c.await("an election", func() bool { return slices.ContainsFunc(c.voters, leads) }); leads(v) {
			continue
		}
		reached++
		v.cut(true, c.voters[1:]...)
		c.run(700 * time.Millisecond) // after which their last reports would lapse
		if _, err := v.group.admin.Outcome(req); err != nil {
			t.Errorf("seed %d: %v", 1+seed, err)
		}
	}
	if reached == 0 {
		t.Error("the voter that was asked has won every election")
	}
}
