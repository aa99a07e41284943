package raftlog

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"emberline/internal/bayou"
)

const (
	LeapMin  = 1 << 16 // a rise in the terms of a log that elections alone don't make
	LeapsMax = 512     // so that an answer stays below 16 KiB
)

// A Lineage tells which restores a log has come through.
type Lineage struct {
	_     struct{} `cbor:",toarray"`
	Since uint64   // leaps up to this term are unknown: they were too many, or an old snapshot lists none
	Leaps []uint64 // the terms that they led to
}

// Extended adds an entry's term, given that of the entry before.
func (l Lineage) Extended(before, term uint64) Lineage {
	if term-before >= LeapMin {
		l.Leaps = append(slices.Clip(l.Leaps), term)
	}
	if len(l.Leaps) > LeapsMax {
		l.Since, l.Leaps = l.Leaps[0], l.Leaps[1:]
	}
	return l
}

// LacksAny reports whether the log is known not to have come through one of some leaps.
func (l Lineage) LacksAny(leaps []uint64) bool {
	return slices.ContainsFunc(leaps, func(term uint64) bool { return term > l.Since && !slices.Contains(l.Leaps, term) })
}

// Skips reports whether a log of this lineage that ends in one term has leapt over another, and over the leap that led to it.
func (l Lineage) Skips(term, last uint64) bool {
	leadsThere := func(from uint64) bool { return from <= term && term-from < LeapMin }
	return term >= LeapMin && term+LeapMin <= last && term >= l.Since+LeapMin && !slices.ContainsFunc(l.Leaps, leadsThere)
}

// LineageUpTo is that of the log's entries up to an index.
func (l *Log) LineageUpTo(index uint64) Lineage {
	found := l.baseLineage
	for i := l.base.Index; i < index; i++ {
		found = found.Extended(l.TermAt(i), l.TermAt(i+1))
	}
	return found
}

// CommittedLeaps lists those up to the commit index.
func (l *Log) CommittedLeaps() []uint64 { return l.LineageUpTo(l.hard.GetCommit()).Leaps }

// LeapIsNews reports whether a leap is committed, but a majority may not know that, and so not vouch for it. They do once
// two entries of one term are committed, since a leader makes its second only after its first is. Until then nothing is applied.
// A roster doesn't count, since that of a failover comes at once.
func (l *Log) LeapIsNews(commit uint64) bool {
	for i := commit; i > l.base.Index; i-- {
		if rise := l.TermAt(i) - l.TermAt(i-1); rise == 0 && l.Entry(i).GetType() == pb.EntryNormal || rise >= LeapMin {
			return rise != 0
		}
	}
	return false
}

// MadeSinceLeap reports whether a commit is known to have been made after the log's last leap. That holds for all if there is none.
func (l *Log) MadeSinceLeap(commit bayou.CSN) bool {
	for i := l.Last().Index; i > l.base.Index; i-- {
		first, _, _ := ProposalIn(l.Entry(i))
		if made := first != 0 && first <= commit; made || l.TermAt(i)-l.TermAt(i-1) >= LeapMin {
			return made
		}
	}
	return l.base.Term < LeapMin || commit >= l.baseCSN
}
