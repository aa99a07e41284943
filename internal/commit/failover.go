package commit

import (
	"time"

	"go.etcd.io/raft/v3"

	"emberline/internal/commit/arbiter"
	"emberline/internal/commit/quorum"
	"emberline/internal/commit/raftlog"
)

// Voters that block, but don't suffice, go on without the others in three steps. It is Raft throughout,
// with the arbiters in place of the missing voters, so an attempt that is left halfway needs no undoing.
//
//  1. They elect a leader with the arbiters' votes.
//  2. The leader appends a roster in which the others are absent. That is decided once its own voters
//     hold it, and the arbiters have recorded it.
//  3. When those voters have kept the roster, the leader counts by it alone, and commits go on.
//
// The times below only keep two sides from getting in each other's way.

const (
	// How long voters go without a leader before they ask the arbiters how those stand, and before they ask for their votes.
	// A minority waits longer, so that the larger office wins where both reach the camps.
	lookAfter          = 300 * time.Millisecond
	failOverAfter      = 500 * time.Millisecond
	failOverAloneAfter = 2 * time.Second
	// yieldFor is the time that another's attempt gets.
	yieldFor = 2500 * time.Millisecond
	// arbiterPatience is how long a step may wait for the arbiters.
	arbiterPatience = 6 * time.Second
	// A leader goes on without voters that answer, but have acknowledged nothing for so long.
	stuckAfter = 3 * time.Second
)

// A failover is this voter's part in that.
type failover struct {
	ledAt      time.Duration // when it last had a leader
	yieldUntil time.Duration
	unableAt   time.Duration // when it last lacked the pre-votes

	// At a leader.
	roster Roster
	entry  raftlog.Position
	began  time.Duration
}

// failingOver reports whether this voter leads, and has yet to take the last step.
func (g *Group) failingOver() bool {
	return g.leading() && g.failover.entry.Term == g.term && g.tally.from.Epoch < g.failover.roster.Epoch
}

// mayFailOver reports whether this voter could lead some voters on, if the given camps agreed. One that may be
// absent asks no arbiters, since polls leave it out, and would not find the votes that it holds.
func (g *Group) mayFailOver(voters, camps quorum.Set) bool {
	joint := g.inForce()
	forced := g.loss.forces(g.roster, voters, g.clock.now)
	_, may := joint.Last().Failover(voters)
	return may && joint.All(func(r Roster) bool {
		return r.Counts(g.self) && (r.Prevails(voters, camps) || forced && r.Blocks(voters))
	})
}

func (g *Group) failoverDue(voters quorum.Set) bool {
	wait := failOverAfter
	if next, _ := g.inForce().Last().Failover(voters); next.Minority() {
		wait = failOverAloneAfter
	}
	return g.clock.now >= max(g.failover.ledAt+wait, g.failover.yieldUntil)
}

// electedByArbiters takes their last replies for their pre-votes. Those reach all the voters of an office
// at once, and a split vote would cost a satellite's round trip, so they take turns.
func (g *Group) electedByArbiters(votes quorum.Set) bool {
	if g.role == raft.StateCandidate {
		return g.failoverDue(votes) && g.mayFailOver(votes, g.panel.Who(func(r arbiter.Reply) bool { return r.Voted && r.Term == g.term }))
	}
	if !g.failoverDue(votes) || !g.mayFailOver(votes, g.panel.Who(func(r arbiter.Reply) bool { return !g.log.Last().Before(r.Record) })) {
		g.failover.unableAt = g.clock.now
	}
	return g.clock.now-max(g.failover.unableAt, g.tally.askedAt) >= g.turnAfter(raft.None)
}

// awaitsArbiters reports whether a candidate or leader has some voters, and may yet get the arbiters that it lacks.
func (g *Group) awaitsArbiters(voters quorum.Set) bool {
	candidate := g.role == raft.StateCandidate
	willing := g.panel.Who(func(r arbiter.Reply) bool {
		return !g.log.Last().Before(r.Record) && (r.Term < g.term || r.Term == g.term && (r.Voted || !candidate))
	})
	return (candidate && !g.tally.split && g.failoverDue(voters) || g.failingOver()) &&
		g.clock.now-max(g.tally.askedAt, g.failover.began) < arbiterPatience && g.mayFailOver(voters, willing)
}

// termsUnconfirmedMax bounds what one arbiter's word adds to the term at a time.
const termsUnconfirmedMax = 16

// heedArbiters takes the term that the arbiters have reached with other candidates.
func (g *Group) heedArbiters() {
	first, second := g.panel.Highest(g.roster.Arbiters, func(r arbiter.Reply) uint64 {
		if g.log.Last().Before(r.Record) {
			return 0 // no term would win its vote
		}
		return r.Term
	})
	if second > g.term {
		g.failover.yieldUntil = g.clock.now + yieldFor
	}
	if term := min(first, second+termsUnconfirmedMax, raftlog.CounterMax/2); term > g.term {
		g.enterTerm(term)
	}
}

func (g *Group) tickFailover() {
	now := g.clock.now
	if g.leader != raft.None {
		g.failover.ledAt, g.failover.yieldUntil = now, 0
	}
	if !g.leading() || g.failingOver() || g.handingOver() {
		return
	}
	holders := g.matches().holding(max(g.tally.acked+1, g.termStart))
	if !holders(g.self.Key) {
		g.tally.ackedAt = now
	} else if now-g.tally.ackedAt >= stuckAfter && g.mayFailOver(holders, g.panel.Ready()) {
		g.failOver(holders)
	}
}

func (g *Group) failOver(voters quorum.Set) {
	next, _ := g.inForce().Last().Failover(voters)
	next = g.proposeRoster(next)
	g.failover.roster, g.failover.entry, g.failover.began = next, raftlog.Position{Term: g.term, Index: g.changed}, g.clock.now
	g.logger.Warn("asking the camps to let some voters go on without the others", "voters", quorum.Names(next.Present()))
}

// countFailover takes the second step at a leader that the arbiters have elected.
func (g *Group) countFailover() {
	f := &g.failover
	if votes := quorum.SetOf(g.tally.votes...); g.log.Last().Index == g.termStart && !g.inForce().Suffices(votes) {
		g.failOver(votes)
	}
	if !g.failingOver() || g.rosterDue.Epoch >= f.roster.Epoch {
		return
	}
	holders := g.matches().holding(f.entry.Index)
	recorders := g.panel.Who(func(r arbiter.Reply) bool { return r.Record == f.entry })
	if f.roster.Suffices(holders) && g.mayFailOver(holders, recorders) {
		g.learn(f.roster)
		g.rosterDue = f.roster
	}
}

// question returns what this voter has to ask the arbiters just now, if anything.
func (g *Group) question() (q arbiter.Question, asking bool) {
	q.Asker = g.recovery.incarnation
	switch f := &g.failover; {
	case g.failingOver():
		// A record of an entry that no disk holds would keep the arbiters from ever voting.
		q.Kind, q.Term, q.Last = arbiter.Record, g.term, f.entry
		return q, f.roster.Suffices(g.matches().holding(f.entry.Index))
	case g.role == raft.StateCandidate && g.awaitsArbiters(quorum.SetOf(g.tally.votes...)):
		q.Kind, q.Term, q.Last = arbiter.Vote, g.term, g.log.Last()
		return q, true
	}
	return q, g.leader == raft.None && g.clock.now-g.failover.ledAt >= lookAfter && g.arbitrated()
}

func (g *Group) arbitrated() bool {
	return !g.log.InForce(g.roster).All(func(r Roster) bool { return !r.Arbitrated() })
}
