// Package raftlog is a voter's Raft log, and the form of its entries and snapshots. A snapshot has no
// state, since history travels by anti-entropy.
package raftlog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"emberline/internal/bayou"
	"emberline/internal/commit/quorum"
	"emberline/internal/store"
)

// Once the applied entries pass either ceiling, the log is cut back to half of both.
// Cutting seldom gives a voter that has just taken a snapshot time to ask for what follows.
const (
	AppliedEntriesMax = 1024
	appliedBytesMax   = 32 << 20
)

// A Position is a place in the Raft log.
type Position struct {
	_           struct{} `cbor:",toarray"`
	Term, Index uint64
}

// Compare is Raft's order of how up to date two logs are.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// Before reports whether p is the less up to date.
func (p Position) Before(q Position) bool { return p.Compare(q) < 0 }

// Genesis returns what each founding voter saves when a cluster is created. It is what
// tells a new voter from one that has lost its disk.
func Genesis(r quorum.Roster) store.GroupChange {
	first := Position{Term: 1, Index: 1}
	return store.GroupChange{
		Hard: Marshal(&pb.HardState{Term: new(first.Term), Commit: new(first.Index)}),
		Snapshot: Marshal(&pb.Snapshot{
			Data:     Summary{Roster: r, Lineage: Lineage{Since: first.Term}}.encode(),
			Metadata: &pb.SnapshotMetadata{Index: new(first.Index), Term: new(first.Term)},
		}),
	}
}

// A Log is the Raft log as the disk will hold it once all changes are durable.
type Log struct {
	*raft.MemoryStorage
	hard *pb.HardState

	// The snapshot stands for all entries up to base; see summary.
	base        Position
	baseCSN     bayou.CSN
	baseLineage Lineage

	appliedBytes int            // of the applied entries after base
	rosters      []loggedRoster // among the entries after base
}

type loggedRoster struct {
	index  uint64
	roster quorum.Roster
}

// Load also returns the last roster that the log shows to be committed.
func Load(saved store.GroupState) (*Log, quorum.Roster, error) {
	l := &Log{MemoryStorage: raft.NewMemoryStorage(), hard: new(pb.HardState)}
	if err := l.load(saved); err != nil || l.Empty() {
		return l, quorum.Roster{}, err
	}
	snapshot, err := l.Snapshot()
	must(err)
	roster := SummaryOf(snapshot).Roster
	for r := range l.Rosters(l.base.Index, l.hard.GetCommit()) {
		if r.Epoch > roster.Epoch {
			roster = r
		}
	}
	return l, roster, nil
}

func (l *Log) load(saved store.GroupState) error {
	if err := Unmarshal(saved.Hard, l.hard); err != nil {
		return err
	}
	if len(saved.Snapshot) > 0 {
		snapshot := new(pb.Snapshot)
		if err := Unmarshal(saved.Snapshot, snapshot); err != nil {
			return err
		}
		if err := CheckSnapshot(snapshot, l.hard.GetTerm()); err != nil {
			return err
		}
		// One from before folder format 7 is brought into the present form.
		l.restore(&pb.Snapshot{Metadata: snapshot.Metadata, Data: SummaryOf(snapshot).encode()})
	}
	entries := make([]*pb.Entry, len(saved.Entries))
	for i, data := range saved.Entries {
		entries[i] = new(pb.Entry)
		if err := Unmarshal(data, entries[i]); err != nil {
			return err
		}
	}
	if err := CheckEntries(l.base, entries, l.hard.GetTerm()); err != nil {
		return err
	}
	if len(entries) > 0 && l.Empty() {
		return errors.New("entries without a snapshot")
	}
	l.extend(entries)
	if commit := l.hard.GetCommit(); commit < l.base.Index || commit > l.Last().Index {
		return fmt.Errorf("commit index %d lies outside the log, %d to %d", commit, l.base.Index, l.Last().Index)
	}
	if l.hard.GetTerm() > CounterMax {
		return fmt.Errorf("impossible term %d", l.hard.GetTerm())
	}
	return nil
}

// Hard returns the term, the vote and the commit index.
func (l *Log) Hard() *pb.HardState { return l.hard }

// Base returns the place of the snapshot.
func (l *Log) Base() Position { return l.base }

// NoteApplied counts an entry toward the next Trim.
func (l *Log) NoteApplied(e *pb.Entry) { l.appliedBytes += len(e.GetData()) }

// Empty reports whether the voter was neither a founder nor has had a snapshot since
// its folder was made.
func (l *Log) Empty() bool { return l.base.Index == 0 }

// Last returns the place of the last entry.
func (l *Log) Last() Position {
	index, err := l.LastIndex()
	must(err)
	return Position{Term: l.TermAt(index), Index: index}
}

// TermAt is for an index from that of Base to that of Last.
func (l *Log) TermAt(index uint64) uint64 {
	term, err := l.Term(index)
	must(err)
	return term
}

// Entry is for an index after that of Base.
func (l *Log) Entry(index uint64) *pb.Entry {
	entries, err := l.Entries(index, index+1, math.MaxUint64)
	must(err)
	return entries[0]
}

// Rosters yields those among the entries after one index and up to another.
func (l *Log) Rosters(after, upTo uint64) iter.Seq[quorum.Roster] {
	return func(yield func(quorum.Roster) bool) {
		for _, r := range l.rosters {
			if after < r.index && r.index <= upTo && !yield(r.roster) {
				return
			}
		}
	}
}

// InForce returns a roster that is known to have been decided, and the later ones in this log, which may have been.
func (l *Log) InForce(known quorum.Roster) quorum.Joint {
	joint := quorum.Joint{known}
	for _, r := range l.rosters {
		if r.roster.Epoch > joint.Last().Epoch {
			joint = append(joint, r.roster)
		}
	}
	return joint
}

// extend puts entries in the place of those from their first index on.
func (l *Log) extend(entries []*pb.Entry) {
	if len(entries) > 0 {
		l.keepRosters(entries[0].GetIndex() - 1)
	}
	must(l.Append(entries))
	for _, e := range entries {
		if e.GetType() == pb.EntryConfChange {
			r, err := RosterIn(e)
			must(err) // it was checked on its way in
			l.rosters = append(l.rosters, loggedRoster{e.GetIndex(), r})
		}
	}
}

func (l *Log) keepRosters(upTo uint64) {
	l.rosters = slices.DeleteFunc(l.rosters, func(r loggedRoster) bool { return r.index <= l.base.Index || r.index > upTo })
}

// LastCSN returns the highest that the log stands for up to an index.
func (l *Log) LastCSN(upTo uint64) bayou.CSN {
	csn := l.baseCSN
	for index := l.base.Index + 1; index <= upTo; index++ {
		_, last, _ := ProposalIn(l.Entry(index))
		csn = max(csn, last)
	}
	return csn
}

// LastProposalTerm returns the term of the last entry that has a proposal, or zero.
func (l *Log) LastProposalTerm() uint64 {
	for index := l.Last().Index; index > l.base.Index; index-- {
		if first, _, _ := ProposalIn(l.Entry(index)); first != 0 {
			return l.Entry(index).GetTerm()
		}
	}
	return 0
}

// LastUnlogged returns the highest commit that was made but for which neither the snapshot nor an
// entry stands, or zero. There are such only after commits have come back from a camp.
func (l *Log) LastUnlogged(commit bayou.CSN) (unlogged bayou.CSN) {
	logged := l.baseCSN
	for index := l.base.Index + 1; index <= l.Last().Index; index++ {
		first, last, _ := ProposalIn(l.Entry(index))
		if first > logged+1 {
			unlogged = first - 1
		}
		logged = max(logged, last)
	}
	if commit > logged {
		return commit
	}
	return unlogged
}

// Holds reports whether the log agrees up to p with that of a current leader.
func (l *Log) Holds(p Position) bool {
	if p.Index <= l.hard.GetCommit() {
		return true
	}
	term, err := l.Term(p.Index)
	return err == nil && term == p.Term
}

// RulesOut reports whether this log has committed the place of p in another term.
func (l *Log) RulesOut(p Position) bool {
	if p.Index < l.base.Index {
		return p.Term > l.base.Term
	}
	term, err := l.Term(p.Index)
	return err == nil && term != p.Term && p.Index <= l.hard.GetCommit()
}

// RulesOutSnapshot also holds for one that stands for all that this log has committed, and yet for fewer commits or jumps.
func (l *Log) RulesOutSnapshot(s *pb.Snapshot) bool {
	p, committed := SnapshotPosition(s), l.LastCSN(l.hard.GetCommit())
	theirs := SummaryOf(s)
	if theirs.Lineage.Since >= l.TermAt(l.hard.GetCommit())+JumpMin {
		theirs.Lineage.Since = 0 // a log that has jumped past this one gets no credit for the jumps that it doesn't know
	}
	return l.RulesOut(p) || p.Index >= l.hard.GetCommit() && (theirs.Commit < committed || theirs.Lineage.LacksAny(l.CommittedJumps()))
}

// Contradicts reports whether this log rules an entry out, or has another in its place and term.
func (l *Log) Contradicts(e *pb.Entry) bool {
	if e.GetIndex() > l.base.Index && e.GetIndex() <= l.Last().Index {
		if own := l.Entry(e.GetIndex()); own.GetTerm() == e.GetTerm() {
			return !bytes.Equal(own.GetData(), e.GetData())
		}
	}
	return l.RulesOut(Position{Term: e.GetTerm(), Index: e.GetIndex()})
}

func (l *Log) restore(snapshot *pb.Snapshot) {
	must(l.ApplySnapshot(snapshot))
	s := SummaryOf(snapshot)
	l.base, l.baseCSN, l.baseLineage, l.appliedBytes = SnapshotPosition(snapshot), s.Commit, s.Lineage, 0
	l.rosters = nil
}

// RaiseTerm is for use before the library runs.
func (l *Log) RaiseTerm(term uint64) store.GroupChange {
	l.hard = &pb.HardState{Term: new(term), Commit: new(l.hard.GetCommit())}
	return l.SaveHard()
}

// Truncate drops the entries from an uncommitted one on. It is not for use while the library runs.
func (l *Log) Truncate(from uint64) store.GroupChange {
	var kept []*pb.Entry
	for index := l.base.Index + 1; index < from; index++ {
		kept = append(kept, l.Entry(index))
	}
	snapshot, err := l.Snapshot()
	must(err)
	l.MemoryStorage = raft.NewMemoryStorage()
	must(l.ApplySnapshot(snapshot))
	must(l.Append(kept))
	l.keepRosters(from - 1)
	return store.GroupChange{Hard: Marshal(l.hard), From: from}
}

// Rewind leaves only a term, and the founding entry, with which all logs begin. It is not for use while the library runs.
func (l *Log) Rewind(r quorum.Roster, term uint64) store.GroupChange {
	change := Genesis(r)
	change.DropBefore = l.Last().Index + 1
	*l = Log{MemoryStorage: raft.NewMemoryStorage(), hard: new(pb.HardState)}
	must(l.load(store.GroupState{Hard: change.Hard, Snapshot: change.Snapshot}))
	l.hard.Term = &term
	change.Hard = Marshal(l.hard)
	return change
}

// SaveHard returns the change that saves Hard.
func (l *Log) SaveHard() store.GroupChange { return store.GroupChange{Hard: Marshal(l.hard)} }

// Write takes a MsgStorageAppend. A commit index that moves alone is not worth a sync:
// it goes along with the next change.
func (l *Log) Write(m *pb.Message) (change store.GroupChange, needed bool) {
	if m.Term != nil {
		needed = m.GetTerm() != l.hard.GetTerm() || m.GetVote() != l.hard.GetVote()
		l.hard = &pb.HardState{Term: m.Term, Vote: m.Vote, Commit: m.Commit}
	}
	if snapshot := m.GetSnapshot(); snapshot != nil {
		l.restore(snapshot)
		change.Snapshot = Marshal(snapshot)
		change.DropBefore = l.base.Index + 1
		change.From = l.base.Index + 1
		needed = true
	}
	if entries := m.GetEntries(); len(entries) > 0 {
		l.extend(entries)
		change.From = entries[0].GetIndex()
		for _, e := range entries {
			change.Entries = append(change.Entries, Marshal(e))
		}
		needed = true
	}
	if needed {
		change.Hard = Marshal(l.hard)
	}
	return change, needed
}

// Trim drops the oldest applied entries if there are too many.
func (l *Log) Trim(applied uint64, r quorum.Roster) (change store.GroupChange, needed bool) {
	if applied-l.base.Index <= AppliedEntriesMax && l.appliedBytes <= appliedBytesMax {
		return change, false
	}
	for applied-l.base.Index > AppliedEntriesMax/2 || l.appliedBytes > appliedBytesMax/2 {
		e := l.Entry(l.base.Index + 1)
		_, last, _ := ProposalIn(e)
		l.baseLineage = l.baseLineage.Extended(l.base.Term, e.GetTerm())
		l.base = Position{Term: e.GetTerm(), Index: e.GetIndex()}
		l.baseCSN = max(l.baseCSN, last)
		l.appliedBytes -= len(e.GetData())
	}
	snapshot, err := l.CreateSnapshot(l.base.Index, nil, Summary{l.baseCSN, r, l.baseLineage}.encode())
	must(err)
	must(l.Compact(l.base.Index))
	l.keepRosters(l.Last().Index)
	return store.GroupChange{Hard: Marshal(l.hard), Snapshot: Marshal(snapshot), DropBefore: l.base.Index + 1}, true
}
