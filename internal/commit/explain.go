package commit

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/raft/v3"

	"emberline/internal/commit/arbiter"
	"emberline/internal/commit/quorum"
)

// This file tells people why commits wait, or would. No decision rests on it.

// Explain says why commits are stalled here, or returns "".
func (g *Group) Explain() string {
	switch {
	case g.applier.err != nil:
		return fmt.Sprintf("This voter has stopped: %v.", g.applier.err)
	case !g.Seated():
		return g.explainUnseated()
	case g.provisional():
		return "An administrator is forcing an election."
	case g.recovering():
		return g.explainRecovery()
	case g.lineage.doubting():
		return g.explainDoubt()
	case g.unsaved.stalled(g.diskNow()):
		return "This voter's disk is not completing writes."
	case g.leader == raft.None && g.standing(false) == follows:
		return "This voter was restored or started empty, and is fetching the other voters' commits before it votes."
	case g.Behind():
		return fmt.Sprintf("This voter is fetching commits up to %d before it can follow the primary.", g.applier.wanted)
	case g.leader != raft.None && (!g.Whole() || !g.recovery.held || g.durable < g.recovery.heldMark):
		return "This voter is catching up with the commit group's log, and could not yet take another's place, so leave the other voters and their folders alone."
	case g.leader != raft.None && g.roster.Votes(g.self) && !g.roster.Counts(g.self):
		return "This voter is absent, and counts again once it keeps up with the primary. Until then it could not take another's place, so leave the other voters alone."
	case g.leader != raft.None:
		return ""
	case !g.roster.Counts(g.self) && g.roster.Votes(g.self):
		return fmt.Sprintf("There is no primary in reach. This voter has been absent, and counts again once it has caught up with one among %s.", listed(g.roster.Present())) + g.advise()
	case g.roster.Suffices(quorum.SetOf(g.loss.doubtful()...)):
		return g.explainDoubtful(g.loss.doubtful())
	case g.memory.outrun():
		return fmt.Sprintf("There is no primary; electing one takes %s.", g.log.InForce(g.roster).Needs()) + g.explainHeard() + g.advise()
	case !g.recovery.held:
		return "There is no primary, and this voter may vote only for one whose log is newer than its own." + g.advise()
	case g.expectsCamps():
		return fmt.Sprintf("There is no primary. After its start, this voter gives the camps up to %v to say how far they have come.", reconnectTime) + g.advise()
	case g.arbitrated():
		return fmt.Sprintf("There is no primary; electing one takes %s.", g.log.InForce(g.roster).Needs()) + g.advise()
	default:
		return fmt.Sprintf("There is no primary; electing one takes %d of the %d voters.", g.roster.Majority(), len(g.roster.Voters)) + g.advise()
	}
}

func (g *Group) explainUnseated() string {
	if g.roster.Epoch == 0 {
		return "This voter is new or has an empty data folder, and has yet to hear from the commit group."
	}
	return fmt.Sprintf("This voter is not in the commit group: %s.", cmp.Or(g.roster.Obstacle(g.self), "the primary has yet to admit it"))
}

func (g *Group) explainRecovery() string {
	found := g.recovery.found
	silent := g.recovery.silentWitnesses()
	switch standing := g.standing(true); {
	case len(among(silent, quorum.SetOf(g.unlinked()...))) > 0: // the findings are out of date
	case standing == contradicted:
		return explainContradiction(found.latest.Name, "that of "+listed(found.objectors))
	case standing == awaitsForce && found.epoch < g.memory.Heard.Epoch:
		return forgotten + g.explainHeard() + g.adviseForce()
	case standing == awaitsForce && len(found.inDoubt) > 0:
		return g.explainDoubtful(found.inDoubt)
	case standing == awaitsForce && found.campsAgree:
		return "An administrator is forcing an election."
	case standing >= awaitsForce && len(found.awaited) > 0:
		return g.explainAwaited(found.awaited) + g.explainHeard() + askAboutSnapshots(g.adviseForce())
	case standing == awaitsForce, standing == awaitsCamps:
		why := fmt.Sprintf("This voter has started without a primary, so it waits until %d of the %d camp servers say that they know of nothing later than the voters do.",
			g.roster.ArbitersFor(nobody), len(g.roster.Arbiters))
		if dark := g.inquiry.camps(g.panel.Ever(anyReply).Not()); len(dark) > 0 {
			why += " It is safe to bring back the links to " + strings.Join(dark, ", ") + "."
		}
		return why + g.explainHeard() + g.adviseForce()
	}
	return fmt.Sprintf("This voter has just started, and must hear from a primary or else from %s before it may vote.", listed(silent)) + g.advise()
}

// askAboutSnapshots puts the one question before the advice of a force, if there is any.
func askAboutSnapshots(advice string) string {
	if advice == "" {
		return ""
	}
	return " Was any voter put back to a snapshot? If so, those sites may hold final results that would be lost, so wait for them. If not, a force loses nothing." + advice
}

const forgotten = "The only voters that held the latest commits have old or empty data folders. It is safe to bring their own disks back."

// explainDoubtful is for voters in doubt that suffice by themselves.
func (g *Group) explainDoubtful(voters []Voter) string {
	voters = among(voters, quorum.SetOf(g.roster.Present()...))
	why := fmt.Sprintf("Too many voters were restored, moved or started empty (%s) for the rest to tell what has been committed.", listed(voters))
	if g.memory.inDoubt() {
		why = fmt.Sprintf("This voter was restored, moved or started empty, and the voters in that state (%s) may have made commits that no other voter has.", listed(voters))
	}
	return why + g.explainHeard() + g.adviseForce()
}

func (g *Group) explainHeard() string {
	if h := g.memory.Heard; h.Commit > g.host.Commit() {
		return fmt.Sprintf(" This voter has the commits up to %d, and knows that %s has had those up to %d.", g.host.Commit(), h.Site, h.Commit)
	}
	return ""
}

func (g *Group) explainDoubt() string {
	v, _ := g.roster.WithID(g.lineage.doubted)
	return explainContradiction(v.Name, "this voter's")
}

func explainContradiction(name, others string) string {
	return fmt.Sprintf("The log of %s contradicts %s. One of these machines was put back to a snapshot or backup that a restore of the voters had passed over: "+
		"stop that one, move its data folder aside, and start it again.", name, others)
}

// advise names the command that ends a wait for the voters out of reach, if it could succeed.
// While another voter follows a primary, it is this one's links that are at fault.
func (g *Group) advise() string {
	missing := g.unlinked()
	remaining := g.roster.VotersBut(missing)
	for _, v := range remaining {
		if primary := g.host.PrimaryOf(v); slices.Contains(quorum.Names(missing), primary) {
			return fmt.Sprintf(" But %s follows %s as the primary, so commits go on. Mend the link between this voter and %[2]s.", v.Name, primary)
		} else if primary != "" {
			return ""
		}
	}
	campsSuffice := !g.roster.TwoOffices() || g.recovery.enoughReply(g.panel.Ever(g.knowsNoMore))
	switch {
	case !slices.ContainsFunc(missing, g.roster.Counts) && !g.roster.Arbitrated():
		return ""
	case !slices.ContainsFunc(missing, g.roster.Counts), !g.recovering() && g.roster.Arbitrated():
	case g.loss.refusal(missing) == "" && !g.memory.outrun() && campsSuffice && g.couldElect(quorum.SetOf(remaining...), g.panel.Who(g.knowsNoMore)):
		return fmt.Sprintf(" If %s will never come back, an administrator can end the wait with `emberline voters remove --lost %s`.",
			listed(missing), strings.Join(quorum.Names(missing), " "))
	}
	return g.explainArbitration() + g.adviseForce()
}

func (g *Group) knowsNoMore(r arbiter.Reply) bool {
	return r.View.Epoch <= g.LoggedRoster().Epoch && r.Record.Term <= g.log.Last().Term
}

// couldElect is the test that an election is counted by.
func (g *Group) couldElect(voters, camps quorum.Set) bool {
	joint := g.log.InForce(g.roster)
	return joint.Suffices(voters) || joint.FailsOver(voters, camps)
}

// adviseForce names that command, with the sites that it would have to give up, unless it would be refused.
func (g *Group) adviseForce() string {
	inReach := g.loss.inReach()
	unheard := func(v Voter) bool { _, heard := g.loss.reports[v.ID()]; return !heard && g.roster.Votes(v) }
	if g.clock.now < reconnectTime || slices.ContainsFunc(g.linked, unheard) || g.loss.listsOwed() {
		return "" // it is too early to tell
	}
	if !g.roster.Votes(g.self) || tooFewToForce(g.roster, inReach) != "" || g.admin.primaryElsewhere(nil) != "" {
		return ""
	}
	sites, fetchable := g.admin.sites(inReach, nil), g.host.Commit()
	for _, s := range sites {
		if !s.Based {
			fetchable = max(fetchable, s.Commit)
		}
	}
	command := "emberline voters force"
	missing := toGiveUp(sites, fetchable)
	words, lone := toName(missing)
	laptops := unaskedLaptops(sites, missing, waiver{})
	if len(laptops) > 0 {
		words = append(words, AllLaptops)
	}
	if len(words) > 0 {
		command += " --give-up " + strings.Join(words, ",")
	}
	var which string
	if len(lone) > loneAdvisedMax {
		which = fmt.Sprintf(" %s stands for %d lone replicas; the command names them all if it is given without that word.", AllLone, len(lone))
	}
	if len(laptops) > 0 {
		which += fmt.Sprintf(" %s stands for the laptops that can't be asked, such as %s; the command names them all if it is given without that word.", AllLaptops, laptops[0])
	}
	return " Only if no machine out of reach is running as a voter, an administrator can end the wait with `" + command + "`, which loses the commits that no replica in reach has." + which
}

// explainArbitration says why the voters in reach don't go on without the others, if the camps could let them. Otherwise it returns "".
func (g *Group) explainArbitration() string {
	missing := g.unlinked()
	inReach := quorum.SetOf(missing...).Not()
	whom := cmp.Or(listed(missing), "the voters that take no part")
	knowMore := g.panel.TwoSay(g.roster.Arbiters, func(r arbiter.Reply) bool { return !g.knowsNoMore(r) })
	if (knowMore || !g.roster.Counts(g.self)) && len(g.inquiry.campsInTouch()) > 1 {
		return fmt.Sprintf(" The camps say that commits go on without this voter. It rejoins by itself once it reaches %s, so mend that link, and restore nothing.", whom)
	}
	if next, may := g.roster.Failover(inReach); !may && next.OneDisk() && g.roster.TwoOffices() {
		return fmt.Sprintf(" A single voter does not go on by itself, since final results would then rest on one disk. It is safe to bring %s back.", whom)
	}
	if !g.roster.Arbitrated() || !g.couldElect(inReach, nobody.Not()) {
		return ""
	}
	inReach = quorum.SetOf(slices.DeleteFunc(g.roster.VotersBut(missing), func(v Voter) bool {
		r, heard := g.loss.reportOf(v)
		return g.recovering() || v != g.self && heard && r.Joined == 0 // it has yet to recover, and takes no part
	})...)
	have, need := g.roster.ArbitersAmong(g.panel.Who(anyReply)), g.roster.ArbitersFor(inReach)
	restarted := g.roster.ArbitersAmong(g.panel.Replied) - have
	why := fmt.Sprintf(" To go on without %s takes the consent of %d of the %d camp servers, and %d can give it.", whom, need, len(g.roster.Arbiters), have)
	if restarted > 0 {
		why += fmt.Sprintf(" Another %d cannot, having restarted since there was a primary.", restarted)
	}
	switch {
	case knowMore:
		why = fmt.Sprintf(" The camps have let %s go on without this voter, which may so lack commits. It is safe to bring those voters back.", whom)
	case g.recovering() && slices.ContainsFunc(missing, g.roster.Counts):
		why = " It is safe to bring those voters back."
	case len(g.roster.Arbiters)-restarted < need:
		why += " So waiting for the camps won't help. It is safe to bring those voters back."
	case have < need:
		why += fmt.Sprintf(" It is safe to bring back either those voters or the links to %s. Don't restart the camps' servers.", g.inquiry.darkCamps())
	}
	return why
}

// Outlives says which further losses commits would go on after, with nobody's help. It is empty until this voter follows a primary.
func (g *Group) Outlives() string {
	r, ready := g.roster, g.panel.Ready()
	if !g.Current() {
		return ""
	}
	outlives := func(lost func(Voter) bool) bool {
		rest := slices.DeleteFunc(r.Present(), func(v Voter) bool {
			return lost(v) || !g.takesPart(v) || slices.Contains(g.loss.doubtful(), v)
		})
		// A camp that loses its voter turns to another of the same office.
		near := slices.DeleteFunc(slices.Clone(r.Voters), func(v Voter) bool {
			return !slices.ContainsFunc(rest, func(o Voter) bool { return g.siteOf(o) == g.siteOf(v) })
		})
		return g.couldElect(quorum.SetOf(rest...), g.panel.ReadyAt(near, g.self))
	}
	verdicts := map[bool][]string{}
	anyOne := !slices.ContainsFunc(r.Present(), func(v Voter) bool { return !outlives(func(o Voter) bool { return o == v }) })
	verdicts[anyOne] = []string{"any one voter"}
	for _, v := range r.Present() {
		site := g.host.SiteOf(v)
		if verdict := outlives(func(o Voter) bool { return g.host.SiteOf(o) == site }); site != "" && !slices.Contains(verdicts[verdict], site) {
			verdicts[verdict] = append(verdicts[verdict], site)
		}
	}
	said := "the loss of " + strings.Join(verdicts[true], " or ")
	if len(verdicts[true]) == 0 {
		said = "no further loss"
	} else if len(verdicts[false]) > 0 {
		said += ", but not of " + strings.Join(verdicts[false], " or ")
	}
	if r.OneDisk() {
		said += "; final results rest on one disk until another voter is back"
	}
	if r.Arbitrated() {
		said += fmt.Sprintf("; %d of the %d camp servers are ready to break a tie, which takes up to %d", r.ArbitersAmong(ready), len(r.Arbiters), r.ArbitersFor(quorum.SetOf()))
	} else if len(r.Arbiters) == 0 && g.host.KnowsLone() && g.countSites() < 3 {
		said += "; lone replicas break no tie, so without camps it takes voters at three sites to outlive any office"
	}
	return said
}

func (g *Group) takesPart(v Voter) bool { return (v == g.self || g.host.TakesPart(v)) && !g.hangs(v) }

func (g *Group) countSites() int {
	sites := map[string]bool{}
	for _, v := range g.roster.Voters {
		sites[g.siteOf(v)] = true
	}
	return len(sites)
}

// CostOfStop says what would become of commits if this voter stopped just now. It is empty if they would go on.
func (g *Group) CostOfStop() string {
	r := g.roster
	others := r.VotersBut([]Voter{g.self})
	rest := slices.DeleteFunc(slices.Clone(others), func(v Voter) bool { return !g.takesPart(v) })
	switch {
	case !r.Counts(g.self) || g.log.InForce(r).Suffices(quorum.SetOf(rest...)):
		return ""
	case g.couldElect(quorum.SetOf(rest...), g.panel.Ready()):
		return "Commits wait for some seconds, until the camps let " + listed(rest) + " go on without this voter."
	}
	cost := "Unless there is a primary elsewhere, commits wait until this voter has started again and has heard from " + listed(among(others, quorum.SetOf(r.Present()...)))
	if r.Arbitrated() {
		cost += fmt.Sprintf(", and from %d of the %d camp servers, of which %d are ready", r.ArbitersFor(nobody), len(r.Arbiters), r.ArbitersAmong(g.panel.Ready()))
	}
	return cost + "."
}

func listed(voters []Voter) string { return strings.Join(quorum.Names(voters), " and ") }
