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
	// A step may wait for the arbiters as long as commits had stood still before it, within these bounds.
	arbiterPatienceMin, arbiterPatienceMax = 6 * time.Second, 30 * time.Second
	// A leader goes on without voters that answer, but have acknowledged nothing for so long.
	stuckAfter = 3 * time.Second
)

// A failover is this voter's part in that.
type failover struct {
	*seat
	panel *arbiter.Panel
	tally *tally

	ledAt      time.Duration // when it last had a leader
	flowedAt   time.Duration // and one that could commit
	yieldUntil time.Duration
	unableAt   time.Duration // when it last lacked the pre-votes

	// At a leader.
	next  Roster
	entry raftlog.Position
	began time.Duration
}

// underWay reports whether this voter leads, and has yet to take the last step.
func (f *failover) underWay() bool {
	return f.leading() && f.entry.Term == f.term && f.tally.from.Epoch < f.next.Epoch
}

// possible reports whether this voter could lead some voters on, if the given camps agreed. One that may be
// absent asks no arbiters, since polls leave it out, and would not find the votes that it holds.
func (f *failover) possible(voters, camps quorum.Set) bool {
	joint := f.tally.inForce()
	_, may := joint.Last().Failover(f.tally.withRefusers(voters))
	return may && !f.provisional() && joint.All(func(r Roster) bool { return r.Counts(f.self) && r.Prevails(voters, camps) })
}

func (f *failover) due(voters quorum.Set) bool {
	wait := failOverAfter
	if next, _ := f.tally.inForce().Last().Failover(voters); next.Minority() {
		wait = failOverAloneAfter
	}
	return f.clock.now >= max(f.ledAt+wait, f.yieldUntil)
}

// electedByArbiters takes their last replies for their pre-votes. Those reach all the voters of an office
// at once, and a split vote would cost a satellite's round trip, so they take turns.
func (f *failover) electedByArbiters(votes quorum.Set) bool {
	if f.role == raft.StateCandidate {
		return f.due(votes) && f.possible(votes, f.panel.Who(func(r arbiter.Reply) bool { return r.Voted && r.Term == f.term }))
	}
	if !f.due(votes) || !f.possible(votes, f.panel.Who(func(r arbiter.Reply) bool { return !f.log.Last().Before(r.Record) })) {
		f.unableAt = f.clock.now
	}
	return f.clock.now-max(f.unableAt, f.tally.askedAt) >= f.turnAfter(raft.None)
}

// awaitsArbiters reports whether a candidate or leader has some voters, and may yet get the arbiters that it lacks.
func (f *failover) awaitsArbiters(voters quorum.Set) bool {
	candidate := f.role == raft.StateCandidate
	willing := f.panel.Who(func(r arbiter.Reply) bool {
		return !f.log.Last().Before(r.Record) && (r.Term < f.term || r.Term == f.term && (r.Voted || !candidate))
	})
	began := max(f.tally.askedAt, f.began)
	patience := min(max(began-f.flowedAt, arbiterPatienceMin), arbiterPatienceMax)
	return (candidate && !f.tally.split && f.due(voters) || f.underWay()) && f.clock.now-began < patience && f.possible(voters, willing)
}

// holdsBack reports whether this candidate ignores the campaign of a voter that has voted for it. Where the
// arbiters are slow to reply, the voters of an office would otherwise cut each other's attempts short for ever.
func (f *failover) holdsBack(voter uint64) bool {
	v, _ := f.roster.WithID(voter)
	voters := f.tally.voters()
	return voters(v.Key) && f.awaitsArbiters(voters)
}

// termsUnconfirmedMax bounds what one arbiter's word adds to the term at a time.
const termsUnconfirmedMax = 16

// arbitersTerm returns the term that the arbiters have reached with other candidates.
func (f *failover) arbitersTerm() uint64 {
	first, second := f.panel.Highest(f.roster.Arbiters, func(r arbiter.Reply) uint64 {
		if f.log.Last().Before(r.Record) {
			return 0 // no term would win its vote
		}
		return r.Term
	})
	if second > f.term {
		f.yield()
	}
	return min(first, second+termsUnconfirmedMax, raftlog.CounterMax/2)
}

// question returns what this voter has to ask the arbiters just now, if anything.
func (f *failover) question(held func() matches, forcing bool) (q arbiter.Question, asking bool) {
	q.Asker = f.incarnation
	switch {
	case f.underWay():
		// A record of an entry that no disk holds would keep the arbiters from ever voting.
		q.Kind, q.Term, q.Last = arbiter.Record, f.term, f.entry
		return q, f.next.Suffices(held().holding(f.entry.Index))
	case f.role == raft.StateCandidate && f.awaitsArbiters(f.tally.voters()):
		q.Kind, q.Term, q.Last = arbiter.Vote, f.term, f.log.Last()
		return q, true
	}
	return q, f.leader == raft.None && f.clock.now-f.ledAt >= lookAfter && (f.arbitrated() || forcing)
}

// yield gives another voter's attempt its time.
func (f *failover) yield() { f.yieldUntil = f.clock.now + yieldFor }

func (f *failover) tick(flowing bool) {
	if flowing {
		f.flowedAt = f.clock.now
	}
	if f.leader != raft.None {
		f.ledAt, f.yieldUntil = f.clock.now, 0
	}
}

// begin notes the roster that this leader has appended at an index.
func (f *failover) begin(next Roster, index uint64) {
	f.next, f.entry, f.began = next, raftlog.Position{Term: f.term, Index: index}, f.clock.now
	f.logger.Warn("asking the camps to let some voters go on without the others", "voters", quorum.Names(next.Present()))
}

// carried reports whether that roster's own voters hold it, and the arbiters have recorded it.
func (f *failover) carried(held matches) bool {
	holders := held.holding(f.entry.Index)
	return f.next.Suffices(holders) && f.possible(holders, f.panel.Who(func(r arbiter.Reply) bool { return r.Record == f.entry }))
}

func (g *Group) tickFailover() {
	if g.failover.tick(g.Current()); !g.leading() || g.failover.underWay() || g.leadership.handingOver() {
		return
	}
	if holders, stuck := g.tally.stuck(g.raft.matches(), g.leadership.termStart); stuck && g.failover.possible(holders, g.panel.Ready()) {
		g.failOver(holders)
	}
}

func (g *Group) failOver(voters quorum.Set) {
	next, _ := g.tally.inForce().Last().Failover(voters)
	next = g.proposeRoster(next)
	g.failover.begin(next, g.leadership.changed)
}

// countFailover takes the second step at a leader that the arbiters have elected.
func (g *Group) countFailover() {
	if votes, first := g.tally.voters(), g.log.Last().Index == g.leadership.termStart; first && g.provisional() {
		g.ratify()
	} else if first && !g.tally.inForce().Suffices(votes) {
		g.failOver(g.tally.withRefusers(votes))
	}
	g.tally.forgetRefusers()
	if f := g.failover; f.underWay() && g.tally.settled.Epoch < f.next.Epoch && f.carried(g.raft.matches()) {
		g.learn(f.next)
		g.tally.noteDecided(f.next)
	}
}
