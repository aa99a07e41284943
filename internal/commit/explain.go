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
	case g.recovering():
		return g.explainRecovery()
	case g.restoration.doubting():
		return g.explainDoubt()
	case g.unsaved.stalled(g.clock.now):
		return "This voter's disk is not completing writes."
	case g.Behind():
		return fmt.Sprintf("This voter is fetching commits up to %d before it can follow the primary.", g.applier.wanted)
	case g.leader != raft.None && (!g.Whole() || !g.recovery.held || g.durable < g.recovery.heldMark):
		return "This voter is catching up with the commit group's log, and could not yet take another's place, so leave the other voters and their folders alone."
	case g.leader != raft.None:
		return ""
	case !g.roster.Counts(g.self) && g.roster.Votes(g.self):
		return fmt.Sprintf("There is no primary in reach. This voter has been absent, and counts again once it has caught up with one among %s.", listed(g.roster.Present()))
	case (g.restoration.mayBeTwin() || g.restoration.pending && g.roster.Alone()) && !g.loss.forced():
		return "This voter was restored, moved or started empty, and can't tell what has been committed without it, so it waits for the other voters and the camps to elect a primary. " +
			"If they can't, and no machine out of reach is running as a voter, " + adviceToForce
	case !g.restoration.mayElect(g.self.ID()):
		return g.explainAbstention()
	case !g.recovery.held:
		return "There is no primary, and this voter may vote only for one whose log is newer than its own." + g.adviseOnLoss(g.unlinked())
	case g.arbitrated():
		return fmt.Sprintf("There is no primary; electing one takes %s.", g.log.InForce(g.roster).Needs()) + g.adviseOnLoss(g.unlinked())
	default:
		return fmt.Sprintf("There is no primary; electing one takes %d of the %d voters.", g.roster.Majority(), len(g.roster.Voters)) + g.adviseOnLoss(g.unlinked())
	}
}

func (g *Group) explainUnseated() string {
	if g.roster.Epoch == 0 {
		return "This voter is new or has an empty data folder, and has yet to hear from the commit group."
	}
	return fmt.Sprintf("This voter is not in the commit group: %s.", cmp.Or(g.roster.Obstacle(g.self), "the primary has yet to admit it"))
}

func (g *Group) explainRecovery() string {
	if g.recovery.tooEmpty && g.roster.Alone() || g.recovery.forgotten {
		return "The only voters that held the latest commits have old or empty data folders. If their own disks can't be brought back, get every camp in reach, and " + adviceToForce
	}
	if g.recovery.tooEmpty {
		return "Most voters have empty data folders, and a cluster is never inferred from those: restore them, or create a new cluster."
	}
	if r := g.recovery; len(r.objectors) > 0 {
		return explainContradiction(r.latest.Name, "that of "+listed(r.objectors))
	}
	return fmt.Sprintf("This voter has just started, and must hear from a primary or else from %s before it may vote.", listed(g.recovery.silentWitnesses())) +
		g.adviseOnLoss(g.unlinked())
}

func (g *Group) explainDoubt() string {
	v, _ := g.roster.WithID(g.restoration.doubted)
	return explainContradiction(v.Name, "this voter's")
}

func explainContradiction(name, others string) string {
	return fmt.Sprintf("The log of %s contradicts %s. One of these machines was put back to a snapshot or backup that a restore of the voters had passed over: "+
		"stop that one, move its data folder aside, and start it again.", name, others)
}

func (g *Group) explainAbstention() string {
	if g.restoration.shortOfMark() {
		return fmt.Sprintf("This voter's data folder is old: it once had the commits up to %d, and has those up to %d. "+
			"It elects no primary until it has fetched the rest, so bring a voter or any other replica that has them in reach. "+
			"If none has them any more, stop this voter and delete identity/mark: unless a voter still has them as proposals, those commits are then lost, and their numbers are given out again.",
			g.restoration.mark.Commit, g.host.Commit())
	}
	delay := cmp.Or(g.loss.gatheringDelay(), "they are about to ask")
	if !g.loss.majorityLacksPrimary() {
		delay = "they ask once a majority of them is in reach and has no primary"
	}
	return fmt.Sprintf("This voter was restored or started empty, so it elects no primary until the voters have every commit that a replica in reach has: %s.", delay)
}

// adviseOnLoss names the command that ends a wait for the given voters, if it could succeed.
// While another voter follows a primary, it is this one's links that are at fault.
func (g *Group) adviseOnLoss(missing []Voter) string {
	for _, v := range g.roster.VotersBut(missing) {
		if primary := g.host.PrimaryOf(v); slices.Contains(quorum.Names(missing), primary) {
			return fmt.Sprintf(" But %s follows %s as the primary, so commits go on. Mend the link between this voter and %[2]s.", v.Name, primary)
		} else if primary != "" {
			return ""
		}
	}
	if len(missing) == 0 || tooFewRemain(g.roster, missing) != "" || !g.recovering() && g.roster.Arbitrated() || !slices.ContainsFunc(missing, g.roster.Counts) {
		return g.explainArbitration()
	}
	return fmt.Sprintf(" If %s will never come back, an administrator can end the wait with `emberline voters remove --lost %s`.",
		listed(missing), strings.Join(quorum.Names(missing), " "))
}

const adviceToForce = "an administrator can end the wait with `emberline voters force`, which loses the commits that no replica in reach has."

// explainArbitration says why the voters in reach don't go on without the others, if the camps could let them. Otherwise it returns "".
func (g *Group) explainArbitration() string {
	missing := g.unlinked()
	inReach := quorum.SetOf(missing...).Not()
	if _, may := g.roster.Failover(inReach); !g.roster.Arbitrated() || !may && !g.roster.Suffices(inReach) {
		return ""
	}
	whom := cmp.Or(listed(missing), "the voters that take no part")
	knowMore := g.panel.TwoSay(g.roster.Arbiters, func(r arbiter.Reply) bool { return r.View.Epoch > g.roster.Epoch || g.log.Last().Term < r.Record.Term })
	if knowMore && g.inquiry.campsHavePrimary() {
		return fmt.Sprintf(" The camps say that commits go on without this voter. It rejoins by itself once it reaches %s, so mend that link, and restore nothing.", whom)
	}
	if g.recovering() {
		inReach = quorum.SetOf()
	}
	have, need := g.roster.ArbitersAmong(g.panel.Who(func(arbiter.Reply) bool { return true })), g.roster.ArbitersFor(inReach)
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
	return why + " Only if no machine out of reach is running as a voter, " + adviceToForce
}

// Outlives says which further losses commits would go on after, with nobody's help. It is empty until this voter follows a primary.
func (g *Group) Outlives() string {
	r, ready := g.roster, g.panel.Ready()
	if !g.Current() {
		return ""
	}
	outlives := func(lost func(Voter) bool) bool {
		rest := quorum.SetOf(slices.DeleteFunc(r.Present(), func(v Voter) bool { return lost(v) || slices.Contains(g.unlinked(), v) })...)
		_, may := r.Failover(rest)
		return r.Suffices(rest) || may && r.Prevails(rest, ready)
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
	if r.Arbitrated() {
		said += fmt.Sprintf("; %d of the %d camp servers are ready to break a tie, which takes up to %d", r.ArbitersAmong(ready), len(r.Arbiters), r.ArbitersFor(quorum.SetOf()))
	}
	return said
}

func listed(voters []Voter) string { return strings.Join(quorum.Names(voters), " and ") }
