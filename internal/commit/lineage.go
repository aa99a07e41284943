package commit

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Raft trusts the later of two logs to have all that the other has committed. But a restore passes over
// the logs of its day, and a snapshot of a voter's machine can bring one back. Its terms may well be the
// later ones, since the restored voters had only their clocks to leap by (restored.go).
//
// So a log remembers each leap of its terms for ever, and an answer to a poll lists them. No floor is taken
// from a log that lacks a leap which a voter has committed. Nobody can tell which of the two has been
// passed over, so it takes a primary's marker or an administrator to go on.
//
// model/passed.pml checks these rules.

const (
	leapMin  = 1 << 16 // a rise in the terms of a log that elections alone don't make
	leapsMax = 512     // so that an answer stays below cborBytesMax

)

// A lineage tells which restores a log has come through.
type lineage struct {
	_     struct{} `cbor:",toarray"`
	Since uint64   // leaps up to this term are unknown: they were too many, or an old snapshot lists none
	Leaps []uint64 // the terms that they led to
}

// extended adds an entry's term, given that of the entry before.
func (l lineage) extended(before, term uint64) lineage {
	if term-before >= leapMin {
		l.Leaps = append(slices.Clip(l.Leaps), term)
	}
	if len(l.Leaps) > leapsMax {
		l.Since, l.Leaps = l.Leaps[0], l.Leaps[1:]
	}
	return l
}

func (l lineage) lacksAny(leaps []uint64) bool {
	return slices.ContainsFunc(leaps, func(term uint64) bool { return term > l.Since && !slices.Contains(l.Leaps, term) })
}

// skips reports whether a log of this lineage that ends in one term has leapt over another, and over the leap that led to it.
func (l lineage) skips(term, last uint64) bool {
	leadsThere := func(from uint64) bool { return from <= term && term-from < leapMin }
	return term >= leapMin && term+leapMin <= last && term >= l.Since+leapMin && !slices.ContainsFunc(l.Leaps, leadsThere)
}

// lineageUpTo is that of the log's entries up to an index.
func (l *raftLog) lineageUpTo(index uint64) lineage {
	found := l.baseLineage
	for i := l.base.Index; i < index; i++ {
		found = found.extended(l.termAt(i), l.termAt(i+1))
	}
	return found
}

func (l *raftLog) committedLeaps() []uint64 { return l.lineageUpTo(l.hard.GetCommit()).Leaps }

// leapIsNews reports whether a leap is committed, but a majority may not know that, and so not vouch for it. They do once
// two entries of one term are committed, since a leader makes its second only after its first is. Until then nothing is applied.
func (l *raftLog) leapIsNews(commit uint64) bool {
	for i := commit; i > l.base.Index; i-- {
		if rise := l.termAt(i) - l.termAt(i-1); rise == 0 || rise >= leapMin {
			return rise != 0
		}
	}
	return false
}

// tickLeap makes that second entry.
func (g *Group) tickLeap() {
	if commit := g.log.hard.GetCommit(); g.leading() && !g.handingOver && commit == g.log.last().Index && g.log.leapIsNews(commit) {
		g.appendEntry(nil)
		g.drain()
	}
}

// hideCommit keeps a member from taking the entries before such a leap for committed while it lacks the leap itself.
func (g *Group) hideCommit(m *pb.Message) {
	reaches := m.GetType() == pb.MsgApp && m.GetIndex()+uint64(len(m.GetEntries())) >= m.GetCommit()
	if m.GetCommit() > 0 && !reaches && g.log.leapIsNews(min(g.raft.BasicStatus().GetCommit(), g.log.last().Index)) {
		m.Commit = nil
	}
}

// A past goes with an answer, if the log has leapt.
type past struct {
	_       struct{} `cbor:",toarray"`
	Lineage lineage
	Vouched []uint64 // the leaps that are committed, even at a restored voter: it may have helped to commit since
}

func (g *Group) past() past {
	return past{Lineage: g.log.lineageUpTo(g.log.last().Index), Vouched: g.log.committedLeaps()}
}

// isPassedOver judges this log by a primary's fresh marker, whose log has all that is committed.
func (g *Group) isPassedOver(marker testimony) bool {
	return !g.log.last().before(marker.Last) || marker.past.Lineage.lacksAny(g.log.committedLeaps())
}

// atOdds names the voter with the latest log, and those that vouch for a leap which it lacks, if any do.
// Where a log can't name its leaps, the term up to which they are unknown stands for them.
func (g *Group) atOdds(answers map[uint64]testimony) (latest Voter, others []Voter) {
	of := func(v Voter) testimony {
		if v == g.self {
			return testimony{answer{Term: g.log.hard.GetTerm(), Last: g.log.last()}, g.past()}
		}
		return answers[v.id()]
	}
	members := append(g.witnesses(), g.self)
	latest = slices.MaxFunc(members, func(a, b Voter) int { return of(a).Last.compare(of(b).Last) })
	whole := of(latest)
	return latest, slices.DeleteFunc(members, func(v Voter) bool {
		p := of(v).past
		return !whole.past.Lineage.lacksAny(p.Vouched) && !whole.past.Lineage.skips(p.Lineage.Since, whole.Last.Term)
	})
}
