package commit

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3"

	"emberline/internal/bayou"
	"emberline/internal/commit/quorum"
)

// Where the voters can't rule out that commits were made without them, an administrator may force an
// election. That is a word that no voter out of reach is running, and names the sites whose commits are
// given up. The voter that was asked directs the others, in two stages:
//
//  1. They fetch every commit that a replica in reach has, and list the sites that they know.
//  2. They go by a provisional roster, in which only they count. Under that they poll each other, jump to
//     an unused term (lineage.go) and elect a leader, whose first act is to log a roster like it.
//
// The provisional roster is only in memory, and no host hears of it. So a force that ends before the
// election leaves nothing behind but the commits that were fetched. After the election it runs to its end.
//
// Fetched commits are in no Raft log, so Raft would not see that a later candidate lacks them. A primary
// therefore gives its entries only to members that have those commits. model/restored.pml checks that.

// giveUpAfter is how long a site that is given up may deliver nothing, before the voters go on without the rest.
const giveUpAfter = 10 * time.Second

// A Site is what a voter knows of a camp, an office or a lone replica.
type Site struct {
	Name   string
	Heard  bool      // a replica that can speak for it has told how far it has come, on a link that is still up
	Commit bayou.CSN // the last that it claims to have
	Ahead  bayou.CSN // the last that it has shown without having the log up to there
	Based  bool      `cbor:",omitempty"` // it starts from a base beyond the voter's log, and so can't deliver the next commit
	Live   bool      `cbor:",omitempty"` // somebody who could speak for it is neither revoked nor retired
	Early  bool      `cbor:",omitempty"` // its server has just come back, and may have yet to meet a laptop that has got commits meanwhile
	Steady bool      `cbor:",omitempty"` // one of its servers has been linked for long enough to have met them, which outweighs that

	// Servers are those of a camp that are known, and Told those of them that have said how far they have come. A spare
	// knows nothing of what another has shown. One that is low on disk can't say, since its laptops go round it.
	Servers, Told []string `cbor:",omitempty"`

	// Laptops are those that were last heard of there, and Asked those of them that have no later commits than somebody in reach.
	Laptops, Asked []string `cbor:",omitempty"`

	lone bool
}

// with adds what another voter knows of the same site.
func (s Site) with(o Site) Site {
	return Site{
		s.Name, s.Heard || o.Heard, max(s.Commit, o.Commit), max(s.Ahead, o.Ahead), s.Based || o.Based, s.Live || o.Live,
		(s.Early || o.Early) && !s.Steady && !o.Steady, s.Steady || o.Steady,
		slices.Concat(s.Servers, o.Servers), slices.Concat(s.Told, o.Told), slices.Concat(s.Laptops, o.Laptops), slices.Concat(s.Asked, o.Asked), s.lone || o.lone,
	}
}

// told reports whether Commit and Ahead are all that the site has shown.
func (s Site) told() bool { return s.Heard && len(s.untold()) == 0 }

// untold names the servers that the voters have yet to hear.
func (s Site) untold() []string {
	if len(s.Servers) == 0 {
		return nil
	}
	names := slices.Compact(slices.Sorted(slices.Values(s.Servers)))
	return slices.DeleteFunc(names, func(name string) bool { return slices.Contains(s.Told, name) })
}

// An order is the force that a voter directs. It goes out with each of that voter's reports.
type order struct {
	ID     uint64
	GiveUp []string
	// In the second stage:
	Roster *Roster
	Commit bayou.CSN // that every voter has
}

// A force is this voter's part in one.
type force struct {
	order
	until  time.Duration
	jumped bool // under the provisional roster
}

func (g *Group) forcing() bool { return g.clock.now < g.force.until }

// obey renews the force in hand, or takes another. Of two at once, the higher ID wins.
func (g *Group) obey(o order) {
	f := &g.force
	switch same := g.forcing() && o.ID == f.ID; {
	case !same && (g.leader != raft.None || g.provisional() || g.forcing() && o.ID < f.ID):
		return
	case g.leader != raft.None:
		f.until = g.clock.now + declarationLasts
		return
	}
	f.order, f.until = o, g.clock.now+declarationLasts
	if g.provisional() && (o.Roster == nil || o.Roster.Epoch != g.roster.Epoch) {
		g.dropProvisional()
	}
	if r := o.Roster; r != nil && r.Epoch > g.roster.Epoch && r.Check() == nil && r.Counts(g.self) && o.Commit == g.host.Commit() {
		f.jumped = false
		g.assume(*r)
		g.recovery.forgetPoll()
	}
}

func (g *Group) dropProvisional() {
	g.assume(g.decided)
	if g.recovery.forgetPoll(); g.recovery.forced {
		g.recoverAnew(g.recovery.oldFolder)
	} else if !g.recovering() && g.role != raft.StateFollower {
		g.raft.enterTerm(g.term + 1) // which ends its campaign
		g.drain()
	}
}

func (g *Group) tickForce() {
	lags := func(v Voter) bool { r, heard := g.loss.reportOf(v); return !heard || r.Joined != g.roster.Epoch }
	switch {
	case !g.provisional():
	case g.leader != raft.None:
		g.force.until = g.clock.now + declarationLasts
	case !g.forcing():
		g.dropProvisional()
	case !g.force.jumped && !g.recovering() && !slices.ContainsFunc(g.roster.Present(), lags):
		g.force.jumped = true
		g.jump()
	}
}

// direct takes a Force as far as the voters' reports allow. It judges them anew each time, up to the election.
func (a *Admin) direct(req *AdminRequest) {
	g, now := a.group, a.clock.now
	if commit := a.host.Commit(); commit != req.order.Commit {
		req.order.Commit, req.fetchedAt = commit, now
	}
	if r := req.order.Roster; r != nil && a.decided.Epoch > r.Epoch {
		req.cleared, req.order.Roster = true, nil // should its primary fail at once, it begins again
	}
	if !a.elected(req) && !a.electedUnheard(req) {
		inReach := g.loss.inReach()
		var why Refusal
		if req.awaited, why = a.judgeForce(req, inReach); why == "" {
			req.refused = false
		} else {
			req.awaited = string(why)
			req.noteRefusal(why, now)
		}
		if why := a.primaryElsewhere(req.order.GiveUp); why != "" {
			req.refusal = why
		}
		if req.awaited != "" || req.refusal != nil {
			req.order.Roster = nil
		} else if req.order.Roster == nil || !slices.Equal(req.order.Roster.Present(), inReach) {
			req.order.Roster = a.rosterOf(inReach)
		}
	}
	g.obey(req.order)
}

// elected reports whether a Force can no longer be taken back.
func (a *Admin) elected(req *AdminRequest) bool {
	return a.leader != raft.None && (a.provisional() || req.cleared)
}

// electedUnheard reports whether another voter follows a primary that a Force has made, though this one has yet to hear from that.
func (a *Admin) electedUnheard(req *AdminRequest) bool {
	return slices.ContainsFunc(a.decided.Voters, func(v Voter) bool {
		r, heard := a.group.loss.reportOf(v)
		return heard && r.Led && r.Obeys == req.ID && (req.cleared || req.order.Roster != nil && r.Joined >= req.order.Roster.Epoch)
	})
}

// rosterOf returns a provisional roster. Its epoch passes all that voters out of reach may have used.
func (a *Admin) rosterOf(inReach []Voter) *Roster {
	r := a.decided.Keeping(quorum.SetOf(inReach...))
	for _, v := range inReach {
		r.Epoch = max(r.Epoch, a.group.loss.reports[v.ID()].Epoch)
	}
	r.Epoch = a.group.lineage.beyond(r.Epoch)
	return &r
}

// primaryElsewhere refuses a force while commits go on. One camp's word is enough for that, unless the
// camp is given up: it may be stolen.
func (a *Admin) primaryElsewhere(givenUp []string) Refusal {
	if a.leader != raft.None {
		return Refusal(a.group.Leader() + " is the primary, so there is nothing to force")
	} else if a.provisional() {
		return "" // any word of a primary may be of the one that this force has made
	}
	for _, v := range a.decided.Voters {
		if r, heard := a.group.loss.reportOf(v); heard && v != a.self && r.Led {
			return Refusal(v.Name + " follows a primary, so commits go on; mend this voter's links")
		}
	}
	if camps := a.group.inquiry.campsInTouch(); len(camps) > 1 || len(camps) == 1 && !slices.Contains(givenUp, camps[0]) {
		return Refusal("the camps are in touch with a primary, so commits go on elsewhere; mend the link to the other voters. That is the word of " + strings.Join(camps, ", "))
	}
	return ""
}

// tooFewToForce refuses voters that are neither a whole office nor a majority. Absent ones count, since they fetch what they lack.
func tooFewToForce(roster Roster, inReach []Voter) Refusal {
	for _, r := range []Roster{roster, roster.Keeping(quorum.SetOf().Not())} {
		if s := quorum.SetOf(inReach...); r.Suffices(s) || r.Blocks(s) && (r.TwoOffices() || len(inReach) >= r.Majority()) {
			return ""
		}
	}
	return Refusal("the voters in reach may lack commits that " + listed(roster.VotersBut(inReach)) + " made without them; bring one of those back, or restore it")
}

// judgeForce says what the first stage of a Force waits for, or why it can't end. Both are empty once it may.
func (a *Admin) judgeForce(req *AdminRequest, inReach []Voter) (awaited string, why Refusal) {
	if a.clock.now < reconnectTime {
		return a.self.Name + " is giving the other replicas time to reach it", ""
	}
	if why := tooFewToForce(a.decided, inReach); why != "" {
		return "", why
	}
	commit := a.host.Commit()
	for _, v := range inReach {
		switch r := a.group.loss.reports[v.ID()]; {
		case r.Obeys != req.ID, a.group.loss.lone.owes(v, r.report):
			return v.Name + " has yet to take this request up", ""
		case r.Commit != commit || !r.Settled:
			awaited = v.Name + " is giving the camps time to reach it, or is fetching or saving commits"
		}
	}
	var list []string
	sites, fetchable, waived := a.sites(inReach, nil), commit, waiverOf(req.order.GiveUp)
	for _, s := range sites {
		if s.lone && max(s.Commit, s.Ahead) <= commit {
			continue // there may be thousands, and those that are not heard are named below
		}
		givenUp, state := waived.covers(s), "heard"
		if !s.Heard {
			state = "not heard"
		} else if untold := s.untold(); len(untold) > 0 {
			state = "heard only in part, with " + strings.Join(untold, ", ") + " out of reach or low on disk"
		}
		if s.Ahead > commit {
			state += fmt.Sprintf(", and has shown results up to commit %d as final, where the voters have %d", s.Ahead, commit)
		}
		if s.Early && !givenUp && !slices.Contains(waived.names, AllLaptops) {
			awaited = "the server of " + s.Name + " has yet to meet or to name its laptops"
		}
		if s.Commit > commit && (!givenUp || a.clock.now-req.fetchedAt < giveUpAfter) {
			awaited = fmt.Sprintf("%s has the commits up to %d, and is fetching those up to %d, which %s has; if they never come, add that site to --give-up", a.self.Name, commit, s.Commit, s.Name)
		}
		list = append(list, s.Name+": "+state)
	}
	if awaited != "" {
		fetchable = math.MaxUint64 // nobody knows yet
	}
	missing := toGiveUp(sites, fetchable)
	laptops := unaskedLaptops(sites, missing, waived)
	if len(laptops) > 0 || slices.ContainsFunc(missing, func(s Site) bool { return !waived.covers(s) }) {
		words, lone := toName(missing)
		if len(lone) > 0 {
			list = append(list, "lone replicas that are not heard, or have shown more: "+strings.Join(lone, ", "))
		}
		if laptops = unaskedLaptops(sites, missing, waiver{}); len(laptops) > 0 { // the words must do by themselves
			list, words = append(list, "laptops that can't be asked: "+strings.Join(laptops, ", ")), append(words, AllLaptops)
		}
		return "", Refusal(fmt.Sprintf("some sites may hold final results that the voters lack (%s). Bring them in reach, or lose those results with --give-up %s",
			strings.Join(list, "; "), strings.Join(words, ",")))
	}
	return awaited, ""
}

// toGiveUp returns the sites that may have shown commits beyond the last that can be fetched.
func toGiveUp(sites []Site, fetchable bayou.CSN) (lost []Site) {
	for _, s := range sites {
		if !s.told() || max(s.Commit, s.Ahead) > fetchable {
			lost = append(lost, s)
		}
	}
	return lost
}

// sites merges what some voters know of each site, by name. An office is heard only if all its voters are among them,
// and its learners are linked. Members that are declared lost don't count.
func (a *Admin) sites(inReach, lost []Voter) []Site {
	all := map[string]Site{}
	add := func(s Site) { all[s.Name] = s.with(all[s.Name]) }
	for _, seat := range a.decided.Arbiters {
		add(Site{Name: seat.Site})
	}
	for _, v := range inReach {
		r := a.group.loss.reports[v.ID()]
		if add(Site{Name: a.siteOf(v), Heard: true, Live: true}); r.Heard.Commit > r.Commit {
			add(Site{Name: r.Heard.Site, Ahead: r.Heard.Commit})
		}
		for _, s := range r.Sites {
			add(s)
		}
	}
	unlinked := slices.DeleteFunc(slices.Clone(a.decided.Learners), func(v Voter) bool { return slices.Contains(a.linked, v) })
	for _, v := range slices.Concat(a.decided.VotersBut(inReach), unlinked) {
		if s := all[a.siteOf(v)]; !slices.Contains(lost, v) {
			s.Name, s.Heard, s.Live = a.siteOf(v), false, true
			all[s.Name] = s
		}
	}
	return mergeSites(slices.SortedFunc(maps.Values(all), func(a, b Site) int { return cmp.Compare(a.Name, b.Name) }), a.group.loss.lone.of(inReach))
}

// carried reports whether a Force has given a primary, and no voter that took part would need another after a restart.
func (a *Admin) carried(req *AdminRequest) bool {
	return a.elected(req) && a.group.Current() && !slices.ContainsFunc(a.roster.Present(), func(v Voter) bool {
		r, heard := a.group.loss.reportOf(v)
		return heard && r.Doubt == doubted
	})
}
