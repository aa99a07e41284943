package raftlog

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"emberline/internal/bayou"
)

const (
	JumpMin  = 1 << 16 // a rise in the terms of a log that elections alone don't make
	JumpsMax = 512     // so that an answer stays below 16 KiB
)

// A Lineage tells which restores a log has come through.
type Lineage struct {
	_     struct{} `cbor:",toarray"`
	Since uint64   // jumps up to this term are unknown: they were too many, or an old snapshot lists none
	Jumps []uint64 // the terms that they led to
}

// Extended adds an entry's term, given that of the entry before.
func (l Lineage) Extended(before, term uint64) Lineage {
	if term-before >= JumpMin {
		l.Jumps = append(slices.Clip(l.Jumps), term)
	}
	if len(l.Jumps) > JumpsMax {
		l.Since, l.Jumps = l.Jumps[0], l.Jumps[1:]
	}
	return l
}

// LacksAny reports whether the log is known not to have come through one of some jumps.
func (l Lineage) LacksAny(jumps []uint64) bool {
	return slices.ContainsFunc(jumps, func(term uint64) bool { return term > l.Since && !slices.Contains(l.Jumps, term) })
}

// Skips reports whether a log of this lineage that ends in one term has jumped over another, and over the jump that led to it.
func (l Lineage) Skips(term, last uint64) bool {
	leadsThere := func(from uint64) bool { return from <= term && term-from < JumpMin }
	return term >= JumpMin && term+JumpMin <= last && term >= l.Since+JumpMin && !slices.ContainsFunc(l.Jumps, leadsThere)
}

// LineageUpTo is that of the log's entries up to an index.
func (l *Log) LineageUpTo(index uint64) Lineage {
	found := l.baseLineage
	for i := l.base.Index; i < index; i++ {
		found = found.Extended(l.TermAt(i), l.TermAt(i+1))
	}
	return found
}

// CommittedJumps lists those up to the commit index.
func (l *Log) CommittedJumps() []uint64 { return l.LineageUpTo(l.hard.GetCommit()).Jumps }

// JumpIsNews reports whether a jump is committed, but a majority may not know that, and so not vouch for it. They do once
// two entries of one term are committed, since a leader makes its second only after its first is. Until then nothing is applied.
// A roster doesn't count, since that of a failover comes at once.
func (l *Log) JumpIsNews(commit uint64) bool {
	for i := commit; i > l.base.Index; i-- {
		if rise := l.TermAt(i) - l.TermAt(i-1); rise == 0 && l.Entry(i).GetType() == pb.EntryNormal || rise >= JumpMin {
			return rise != 0
		}
	}
	return false
}

// MadeSinceJump reports whether a commit is known to have been made after the log's last jump. That holds for all if there is none.
func (l *Log) MadeSinceJump(commit bayou.CSN) bool {
	for i := l.Last().Index; i > l.base.Index; i-- {
		first, _, _ := ProposalIn(l.Entry(i))
		if made := first != 0 && first <= commit; made || l.TermAt(i)-l.TermAt(i-1) >= JumpMin {
			return made
		}
	}
	return l.base.Term < JumpMin || commit >= l.baseCSN
}
