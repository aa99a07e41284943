package commit

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"emberline/internal/commit/raftlog"
	"emberline/internal/trust"
)

// Raft takes two entries with the same term and index for the same, and laptops order beacons by
// their terms. A learner, a backup or a camp may hold terms that every voter has forgotten. So
// before a forced election, the voters jump to a term that nobody has used.
//
// Raft trusts the later of two logs to have all that the other has committed. But a restore passes over
// the logs of its day, and a snapshot of a voter's machine can bring one back. Its terms may well be the
// later ones, since the restored voters had only their clocks to jump by.
//
// So a log remembers each jump of its terms for ever, and an answer to a poll lists them. No floor is taken
// from a log that lacks a jump which a voter has committed. If voters that suffice vouch for a jump, a log
// without it is the one that was passed over, and is dropped. Otherwise it takes a primary's marker or an administrator to go on.
//
// model/passed.pml checks these rules.

// A lineage is what a voter knows of its own jumps, and of logs that contradict its own.
type lineage struct {
	*seat
	started  time.Time
	jumpedTo uint64 // the term of its last jump, if it has made one since it started

	doubted, doubtedTerm uint64 // the last leader whose log contradicted this one
}

const (
	termsPerSecond = 1 << 20
	jumpSecondsMax = 1 << 33 // in the year 2242, which leaves terms far below counterMax
)

// beyond returns a term or an epoch that is taken from the time, so that it passes those of every earlier
// restore. Chance keeps it apart from them even if the clock is wrong.
func (r *lineage) beyond(known uint64) uint64 {
	seconds := uint64(min(max(r.started.Add(r.clock.now).Unix(), 0), jumpSecondsMax))
	return max(known, seconds*termsPerSecond) + raftlog.JumpMin + r.rand.Uint64N(termsPerSecond)
}

// jump enters such a term. It would depose a primary, so it comes last.
func (g *Group) jump() {
	g.lineage.jumpedTo = g.lineage.beyond(g.term)
	g.raft.enterTerm(g.lineage.jumpedTo)
	g.drain()
	g.memory.awaitDisk()
}

// inheritsJump reports whether the term is a jump beyond the log's, and none of this voter's choosing. It may then
// have come from a learner or a snapshot that a restore has passed over, and the terms after it may have been used.
func (r *lineage) inheritsJump() bool {
	return r.term-r.log.Last().Term >= raftlog.JumpMin && r.term != r.jumpedTo
}

// tickJump makes a second entry after a jump, since nothing is applied until one is committed; see raftlog.JumpIsNews.
func (g *Group) tickJump() {
	if commit := g.log.Hard().GetCommit(); g.leading() && !g.leadership.handingOver() && commit == g.log.Last().Index && g.log.JumpIsNews(commit) {
		g.raft.appendEntry(nil)
		g.drain()
	}
}

// A past goes with an answer, if the log has jumped or has a roster that may have been decided.
type past struct {
	_       struct{} `cbor:",toarray"`
	Lineage raftlog.Lineage
	Vouched []uint64 // the jumps that are committed, even at a restored voter: it may have helped to commit since
	Rosters []Roster // after the one that is known
}

func (r *recovery) past() past {
	return past{Lineage: r.log.LineageUpTo(r.log.Last().Index), Vouched: r.log.CommittedJumps(), Rosters: r.log.InForce(r.roster)[1:]}
}

// isPassedOver judges this log by a primary's fresh marker, whose log has all that is committed.
func (r *recovery) isPassedOver(marker testimony) bool {
	return !r.log.Last().Before(marker.Last) || marker.past.Lineage.LacksAny(r.log.CommittedJumps())
}

// atOdds names the voter with the latest log, and those that vouch for a jump which it lacks, if any do.
// Where a log can't name its jumps, the term up to which they are unknown stands for them.
func (r *recovery) atOdds(answers map[uint64]testimony) (latest Voter, others []Voter) {
	of := func(v Voter) testimony {
		if v == r.self {
			return testimony{answer{Term: r.log.Hard().GetTerm(), Last: r.log.Last()}, r.past()}
		}
		return answers[v.ID()]
	}
	members := append(slices.DeleteFunc(r.roster.Present(), func(v Voter) bool { _, answered := answers[v.ID()]; return !answered }), r.self)
	latest = slices.MaxFunc(members, func(a, b Voter) int { return of(a).Last.Compare(of(b).Last) })
	whole := of(latest)
	return latest, slices.DeleteFunc(members, func(v Voter) bool {
		p := of(v).past
		return !whole.past.Lineage.LacksAny(p.Vouched) && !whole.past.Lineage.Skips(p.Lineage.Since, whole.Last.Term)
	})
}

// outvoted returns the term of voters that suffice, and vouch for a jump which this log lacks. It is zero if there are none.
func (r *recovery) outvoted(answers map[uint64]testimony) (term uint64) {
	own := r.past().Lineage
	for _, a := range answers {
		last := a.past.Vouched[max(len(a.past.Vouched)-1, 0):]
		if own.LacksAny(last) && r.roster.Suffices(func(key trust.KeyID) bool { return slices.Contains(answers[idOf(key)].past.Vouched, last[0]) }) {
			term = max(term, a.Term)
		}
	}
	return term
}

// noteDoubt notes the leader of a term whose log contradicts this one. Zeros end the doubt.
func (r *lineage) noteDoubt(leader, term uint64) { r.doubted, r.doubtedTerm = leader, term }

// isAstray reports whether a leader's log contradicts this member's as Raft never lets it. Then one of the two
// is a log that restored voters have forgotten: a learner's that was away, or one from a backup that they did not use.
func (r *lineage) isAstray(m *pb.Message) bool {
	if m.GetTerm() < r.term {
		return false
	}
	known := m.GetTerm() == r.doubtedTerm
	switch m.GetType() {
	case pb.MsgHeartbeat:
		return known
	case pb.MsgSnap:
		return known || r.log.RulesOutSnapshot(m.GetSnapshot())
	case pb.MsgApp:
		return known || r.log.RulesOut(raftlog.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}) || slices.ContainsFunc(m.GetEntries(), r.log.Contradicts)
	}
	return false
}

// doubt settles whose log is the forgotten one. It may be the leader's, so a voter that knows of no restore, or has
// committed a jump, keeps its own, and heeds that leader no more, until a majority without it has committed a marker there.
func (g *Group) doubt(leader, term uint64) {
	if (g.memory.Restored || g.provisional()) && len(g.log.CommittedJumps()) == 0 || !g.roster.Counts(g.self) {
		g.startOver(term)
		return
	}
	g.lineage.noteDoubt(leader, term)
	g.recovery.sendPoll(leader)
}

func (r *lineage) doubting() bool { return r.doubtedTerm >= max(r.term, 1) }

func (g *Group) stepStartOver(from uint64) {
	if from == g.leader && !g.roster.Counts(g.self) {
		g.startOver(g.term)
	}
}

// startOver drops such a log, and leaves the member as if it had been restored to the group's first day. Its commits stay.
// It takes the leader's term, since to go on from a forgotten one would use those after it again.
func (g *Group) startOver(term uint64) {
	g.logger.Warn("dropping the group's log, which the voters have forgotten in a restore")
	g.save(g.log.Rewind(g.decided, term))
	g.recoverAnew(true)
	g.applier.rewind()
	g.memory.noteRestored()
	g.lineage.noteDoubt(raft.None, 0)
}
