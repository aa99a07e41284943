package commit

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"emberline/internal/commit/quorum"
	"emberline/internal/commit/raftlog"
	"emberline/internal/trust"
)

// A decided roster is true whoever tells of it, so a voter goes by the newest that it
// has heard of, in its log or not. It campaigns under that one: if its log lacks it, a
// quorum is ahead of it and it loses. Any later roster in its log may have been decided
// too, so it counts by all of them.
//
// Nobody counts by a roster alone until a voter of the one before, and a quorum of its own, have kept
// it where no loss of data reaches: a leader waits for them, and a vote is given only by one who has
// heard of the candidate's roster. So a poll of an old roster's voters finds the next.

// Roster returns the newest committed roster that this voter has heard of.
//
// The host must keep it apart from the data that may go back in time, before it reports a
// later change as Saved, and pass it to New at the next start.
func (g *Group) Roster() Roster { return g.roster }

// LoggedRoster returns the newest in this voter's log, if that is later than Roster. It may never be decided.
func (g *Group) LoggedRoster() Roster { return g.log.InForce(g.roster).Last() }

// Seated reports whether this voter is a member, as far as it knows.
func (g *Group) Seated() bool { return g.roster.Has(g.self) }

// Learn takes a decided roster from another voter. No poll asks a learner, so the voters
// may have gone on without a roster that only a learner remembers.
func (g *Group) Learn(from Voter, r Roster) {
	if r.Epoch > g.roster.Epoch && (r.Votes(from) || !slices.Contains(g.roster.Learners, from)) {
		g.learn(r)
		g.drain()
	}
}

func (g *Group) learn(r Roster) {
	if r.Epoch <= g.roster.Epoch {
		return
	}
	g.roster = r
	g.written = g.host.Save(g.log.SaveHard())
	g.rosterMark = g.written
	g.recovery.pollAnew()
	g.logger.Info("the roster changed", "epoch", r.Epoch, "voters", quorum.Names(r.Voters), "learners", quorum.Names(r.Learners),
		"absent", quorum.Names(r.VotersBut(r.Present())), "arbiters", len(r.Arbiters))
	if leader, stays := r.WithID(g.leader); (!stays || slices.Contains(r.Absent, leader.Key)) && g.leader != raft.None && !g.leading() {
		g.suspectLeader()
	}
}

func (g *Group) rosterKept() bool { return g.durable >= g.rosterMark }

// keptEpoch is that of the roster, or zero while the host has yet to keep it.
func (g *Group) keptEpoch() uint64 {
	if !g.rosterKept() {
		return 0
	}
	return g.roster.Epoch
}

// commitRosters notes those up to the commit index that came after an earlier one.
func (g *Group) commitRosters(after uint64) {
	for r := range g.log.Rosters(after, g.log.Hard().GetCommit()) {
		g.learn(r)
		g.rosterDue = r
	}
}

// configure tells the library of the roster's members.
func (g *Group) configure() {
	if g.roster.Epoch == g.log.configured.Epoch {
		return
	}
	old := g.log.confState().Learners
	g.log.configured = g.roster
	now := g.log.confState().Learners
	for _, id := range slices.Concat(now, old) {
		kind := pb.ConfChangeAddLearnerNode
		if !slices.Contains(now, id) {
			kind = pb.ConfChangeRemoveNode
		}
		g.raft.ApplyConfChange(&pb.ConfChange{Type: &kind, NodeId: &id})
	}
}

// mayChange reports whether this voter is the primary, with no change under way.
func (g *Group) mayChange() bool {
	return g.LeadTerm() != 0 && !g.handingOver() && g.applied.Index >= g.changed && g.tally.from.Epoch == g.roster.Epoch
}

// proposeRoster returns the roster as it is logged. Its epoch passes those that restored voters may have forgotten.
func (g *Group) proposeRoster(r Roster) Roster {
	r = g.placed(r)
	r.Epoch = max(r.Epoch, g.epochForgotten()+1)
	g.appendRoster(r)
	return r
}

func (g *Group) appendRoster(r Roster) {
	g.changed = g.log.Last().Index + 1
	must(g.raft.ProposeConfChange(&pb.ConfChange{Context: r.Encode()}))
}

// epochForgotten returns the highest epoch that may have been used. After a forced election, nobody
// in reach need know, and so the term stands for it, which has just leapt.
func (g *Group) epochForgotten() uint64 {
	if g.loss.forced(g.clock.now) {
		return g.term
	}
	return min(g.panel.Epoch(), raftlog.CounterMax/2)
}

// placed fills in the sites of a roster's voters.
func (g *Group) placed(r Roster) Roster {
	var sites []quorum.Place
	for _, v := range r.Voters {
		if site := cmp.Or(g.host.SiteOf(v), r.SiteOf(v.Key)); len(r.Arbiters) > 0 {
			sites = append(sites, quorum.Place{Key: v.Key, Site: site})
		}
	}
	r.Sites = sites
	return r
}

const (
	// absentAfter outlasts a restart.
	absentAfter = 5 * time.Second
	tendEvery   = 50 * time.Millisecond
)

// tendRoster makes the changes that need no administrator. A voter's certificate is leave
// enough to become a learner. Learners are promoted only toward an odd number of voters,
// since an even number survives no more failures than one less, and has more.
func (g *Group) tendRoster() {
	if !g.mayChange() || g.clock.now < g.tendAt {
		return
	}
	g.tendAt = g.clock.now + tendEvery
	r, next := g.roster, g.attendance()
	changed := !slices.Equal(next.Absent, r.Absent) || !slices.Equal(next.Arbiters, r.Arbiters) || !slices.Equal(next.Sites, r.Sites)
	if (changed || g.epochForgotten() > r.Epoch) && g.keepsQuorum(next) {
		g.proposeRoster(next)
		return
	}
	if ready := g.fit(r.Learners); len(ready) > len(r.Voters)%2 && g.keepsQuorum(r.Promoting(ready[0])) {
		g.proposeRoster(r.Promoting(ready[0]))
		return
	}
	for _, v := range g.linked {
		if !r.Has(v) && r.Obstacle(v) == "" {
			g.proposeRoster(r.Admitting(v))
			return
		}
	}
}

// attendance returns the next roster, with the arbiters and the absent voters as they should be. A voter that has fallen silent
// becomes absent, so that the others can restart without it. That takes the arbiters, and so would its standing in
// for another. While those are dark it therefore counts, unless commits would stop.
func (g *Group) attendance() Roster {
	r, fit := g.roster, quorum.SetOf(g.fit(g.roster.Voters)...)
	r.Arbiters = g.panel.Choose(r.Arbiters, g.host.Revoked, g.clock.now)
	if all := g.placed(r.Keeping(quorum.SetOf().Not())); !r.Consents(quorum.SetOf(), g.panel.Ready()) && all.Suffices(fit) {
		return all
	}
	return g.placed(r.Keeping(func(key trust.KeyID) bool {
		return fit(key) || !slices.Contains(r.Absent, key) && g.clock.now-max(g.tally.heardAt[idOf(key)], g.tally.askedAt) < absentAfter
	}))
}

// keepsQuorum reports whether commits would go on under a roster. Only a failover may leave a minority alone.
func (g *Group) keepsQuorum(r Roster) bool {
	return g.placed(r).Suffices(quorum.SetOf(g.fit(r.Voters)...)) && (!r.Minority() || g.roster.Minority())
}

// A member is fit if the leader has just heard from it, and it lacks few of the commits.
const (
	fitSilenceMax = electionTimeoutMin
	fitLagMax     = 32
)

// fit returns those of the members that the leader can count on just now.
func (g *Group) fit(members []Voter) []Voter {
	return slices.DeleteFunc(slices.Clone(members), func(v Voter) bool {
		if v == g.self {
			return false
		}
		heardAt, heard := g.heardAt[v.ID()]
		match := g.matches().of(v.ID())
		return !heard || g.clock.now-heardAt > fitSilenceMax || match == 0 || match+fitLagMax < g.applied.Index
	})
}
