package commit

import (
	"slices"

	"go.etcd.io/raft/v3"

	"emberline/internal/commit/quorum"
	"emberline/internal/commit/raftlog"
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
func (g *Group) Roster() Roster { return g.decided }

// LoggedRoster returns the newest in this voter's log, if that is later than Roster. It may never be decided.
func (g *Group) LoggedRoster() Roster { return g.log.InForce(g.decided).Last() }

// Learn takes a decided roster from another voter. No poll asks a learner, so the voters
// may have gone on without a roster that only a learner remembers.
func (g *Group) Learn(from Voter, r Roster) {
	if r.Epoch > g.decided.Epoch && (r.Votes(from) || !slices.Contains(g.roster.Learners, from)) {
		g.learn(r)
		g.drain()
	}
}

func (g *Group) learn(r Roster) {
	if r.Epoch <= g.decided.Epoch {
		return
	}
	if g.provisional() && r.Epoch > g.roster.Epoch {
		g.memory.giveUp(g.spellOut(g.force.GiveUp))
	}
	g.adopt(r)
	g.recovery.forgetPoll()
	if leader, stays := g.roster.WithID(g.leader); (!stays || slices.Contains(g.roster.Absent, leader.Key)) && g.leader != raft.None && !g.leading() {
		g.suspectLeader()
	}
}

// commitRosters notes those up to the commit index that came after an earlier one.
func (g *Group) commitRosters(after uint64) {
	for r := range g.log.Rosters(after, g.log.Hard().GetCommit()) {
		g.learn(r)
		g.tally.noteDecided(r)
	}
}

// mayChange reports whether this voter is the primary, with no change under way.
func (g *Group) mayChange() bool {
	return g.LeadTerm() != 0 && !g.leadership.handingOver() && g.applier.applied.Index >= g.leadership.changed && g.tally.from.Epoch == g.roster.Epoch
}

// proposeRoster returns the roster as it is logged. Its epoch passes those that restored voters may have forgotten.
func (g *Group) proposeRoster(r Roster) Roster {
	r = placed(r, g.host.SiteOf)
	r.Epoch = max(r.Epoch, g.epochForgotten()+1)
	g.leadership.noteChange(g.raft.appendRoster(r))
	return r
}

// epochForgotten returns the highest epoch that the camps know to have been used.
func (g *Group) epochForgotten() uint64 { return min(g.panel.Epoch(), raftlog.CounterMax/2) }

// ratify has a leader that was elected under a provisional roster log one like it. Changes of the members that its log holds stand.
func (g *Group) ratify() {
	next := g.LoggedRoster()
	if !next.Votes(g.self) {
		next = g.roster
	}
	next.Epoch = max(next.Epoch, g.roster.Epoch)
	g.proposeRoster(next.Keeping(quorum.SetOf(g.roster.Present()...)))
}

func (g *Group) callRoll() roll {
	held := g.raft.matches()
	return roll{Roster: g.roster, primary: g.self, held: held, fit: g.leadership.fit(held, g.applier.applied.Index, g.syncTime), staying: g.leadership.stays, siteOf: g.host.SiteOf}
}

// tendRoster makes the changes that need no administrator.
func (g *Group) tendRoster() {
	if g.leadership.sample(g.applier.applied.Index); !g.mayChange() || !g.leadership.tendingDue() {
		return
	}
	r := g.callRoll()
	next, changed := r.attendance(g.panel.Choose(r.Arbiters, g.host.Revoked, g.clock.now), g.panel.Ready(), g.tally.silence)
	if (changed || g.epochForgotten() > r.Epoch) && r.keepsQuorum(next) {
		g.proposeRoster(next)
	} else {
		g.carryOut(r.grow(g.linked))
	}
}

// serve takes the next step toward what an administrator has asked, or says why not.
func (g *Group) serve(q request) (d decision) {
	if q.Op == Leave && g.leading() {
		g.leadership.noteLeaving(q.Voter.ID())
	}
	if g.mayChange() {
		d = g.callRoll().decide(q.Op, q.Voter)
		g.carryOut(d)
	}
	return d
}

func (g *Group) carryOut(d decision) {
	switch {
	case d.next.Epoch != 0:
		g.proposeRoster(d.next)
	case d.heir != Voter{}:
		g.beginHandOver(d.heir)
	}
}
