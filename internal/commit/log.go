package commit

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"emberline/internal/bayou"
	"emberline/internal/store"
)

// Once the applied entries pass either ceiling, the log is cut back to half of both.
// Cutting seldom gives a voter that has just taken a snapshot time to ask for what follows.
const (
	appliedEntriesMax = 1024
	appliedBytesMax   = 32 << 20
)

// A position is a place in the Raft log.
type position struct {
	Term, Index uint64
}

// compare is Raft's order of how up to date two logs are.
func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

func (p position) before(q position) bool { return p.compare(q) < 0 }

// Genesis returns what each founding voter saves when a cluster is created. It is what
// tells a new voter from one that has lost its disk.
func Genesis(r Roster) store.GroupChange {
	first := position{Term: 1, Index: 1}
	return store.GroupChange{
		Hard: marshal(&pb.HardState{Term: new(first.Term), Commit: new(first.Index)}),
		Snapshot: marshal(&pb.Snapshot{
			Data:     summary{roster: r, lineage: lineage{Since: first.Term}}.encode(),
			Metadata: &pb.SnapshotMetadata{Index: new(first.Index), Term: new(first.Term)},
		}),
	}
}

// A raftLog is the Raft log as the disk will hold it once all changes are durable.
type raftLog struct {
	*raft.MemoryStorage
	hard       *pb.HardState
	self       Voter
	configured Roster // that the library counts by

	// The snapshot stands for all entries up to base; see summary.
	base        position
	baseCSN     bayou.CSN
	baseLineage lineage

	appliedBytes int // of the applied entries after base
}

// loadLog also returns the last roster that the log shows to be committed.
func loadLog(saved store.GroupState, self Voter) (*raftLog, Roster, error) {
	l := &raftLog{MemoryStorage: raft.NewMemoryStorage(), hard: new(pb.HardState), self: self}
	if err := l.load(saved); err != nil || l.empty() {
		return l, Roster{}, err
	}
	snapshot, err := l.Snapshot()
	must(err)
	roster := summaryOf(snapshot).roster
	for r := range l.rosters(l.base.Index, l.hard.GetCommit()) {
		if r.Epoch > roster.Epoch {
			roster = r
		}
	}
	return l, roster, nil
}

func (l *raftLog) load(saved store.GroupState) error {
	if err := unmarshal(saved.Hard, l.hard); err != nil {
		return err
	}
	if len(saved.Snapshot) > 0 {
		snapshot := new(pb.Snapshot)
		if err := unmarshal(saved.Snapshot, snapshot); err != nil {
			return err
		}
		if err := checkSnapshot(snapshot, l.hard.GetTerm()); err != nil {
			return err
		}
		// One from before folder format 7 is brought into the present form.
		l.restore(&pb.Snapshot{Metadata: snapshot.Metadata, Data: summaryOf(snapshot).encode()})
	}
	entries := make([]*pb.Entry, len(saved.Entries))
	for i, data := range saved.Entries {
		entries[i] = new(pb.Entry)
		if err := unmarshal(data, entries[i]); err != nil {
			return err
		}
	}
	if err := checkEntries(l.base, entries, l.hard.GetTerm()); err != nil {
		return err
	}
	if len(entries) > 0 && l.empty() {
		return errors.New("entries without a snapshot")
	}
	must(l.Append(entries))
	if commit := l.hard.GetCommit(); commit < l.base.Index || commit > l.last().Index {
		return fmt.Errorf("commit index %d lies outside the log, %d to %d", commit, l.base.Index, l.last().Index)
	}
	if l.hard.GetTerm() > counterMax {
		return fmt.Errorf("impossible term %d", l.hard.GetTerm())
	}
	return nil
}

// InitialState names the voters even if the log is empty. No saved snapshot has a ConfState, since the roster stands for it.
func (l *raftLog) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return l.hard, l.confState(), nil
}

// confState lists this voter as a learner if it is no member, since the library takes no
// snapshot that leaves it out.
func (l *raftLog) confState() *pb.ConfState {
	state := new(pb.ConfState)
	for _, v := range l.configured.Voters {
		state.Voters = append(state.Voters, v.id())
	}
	for _, v := range l.configured.Learners {
		state.Learners = append(state.Learners, v.id())
	}
	if _, listed := l.configured.withID(l.self.id()); !listed {
		state.Learners = append(state.Learners, l.self.id())
	}
	return state
}

// empty reports whether the voter was neither a founder nor has had a snapshot since
// its folder was made.
func (l *raftLog) empty() bool { return l.base.Index == 0 }

func (l *raftLog) last() position {
	index, err := l.LastIndex()
	must(err)
	return position{Term: l.termAt(index), Index: index}
}

func (l *raftLog) termAt(index uint64) uint64 {
	term, err := l.Term(index)
	must(err)
	return term
}

func (l *raftLog) entry(index uint64) *pb.Entry {
	entries, err := l.Entries(index, index+1, math.MaxUint64)
	must(err)
	return entries[0]
}

// rosters yields those among the entries after one index and up to another.
func (l *raftLog) rosters(after, upTo uint64) iter.Seq[Roster] {
	return func(yield func(Roster) bool) {
		for index := max(after, l.base.Index) + 1; index <= upTo; index++ {
			if e := l.entry(index); e.GetType() == pb.EntryConfChange {
				r, err := rosterIn(e)
				must(err) // it was checked on its way in
				if !yield(r) {
					return
				}
			}
		}
	}
}

// lastUnlogged returns the highest commit that was made but for which neither the snapshot nor an
// entry stands, or zero. There are such only after commits have come back from a camp.
func (l *raftLog) lastUnlogged(commit bayou.CSN) (unlogged bayou.CSN) {
	logged := l.baseCSN
	for index := l.base.Index + 1; index <= l.last().Index; index++ {
		first, last, _ := proposalIn(l.entry(index))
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

// holds reports whether the log agrees up to p with that of a current leader.
func (l *raftLog) holds(p position) bool {
	if p.Index <= l.hard.GetCommit() {
		return true
	}
	term, err := l.Term(p.Index)
	return err == nil && term == p.Term
}

// rulesOut reports whether this log has committed the place of p in another term.
func (l *raftLog) rulesOut(p position) bool {
	if p.Index < l.base.Index {
		return p.Term > l.base.Term
	}
	term, err := l.Term(p.Index)
	return err == nil && term != p.Term && p.Index <= l.hard.GetCommit()
}

// rulesOutSnapshot also holds for one that stands for all that this log has committed, and yet for fewer commits or leaps.
func (l *raftLog) rulesOutSnapshot(s *pb.Snapshot) bool {
	p, committed := snapshotPosition(s), l.baseCSN
	for index := l.base.Index + 1; index <= l.hard.GetCommit(); index++ {
		_, last, _ := proposalIn(l.entry(index))
		committed = max(committed, last)
	}
	theirs := summaryOf(s)
	if theirs.lineage.Since >= l.termAt(l.hard.GetCommit())+leapMin {
		theirs.lineage.Since = 0 // a log that has leapt past this one gets no credit for the leaps that it doesn't know
	}
	return l.rulesOut(p) || p.Index >= l.hard.GetCommit() && (theirs.commit < committed || theirs.lineage.lacksAny(l.committedLeaps()))
}

// contradicts reports whether this log rules an entry out, or has another in its place and term.
func (l *raftLog) contradicts(e *pb.Entry) bool {
	if e.GetIndex() > l.base.Index && e.GetIndex() <= l.last().Index {
		if own := l.entry(e.GetIndex()); own.GetTerm() == e.GetTerm() {
			return !bytes.Equal(own.GetData(), e.GetData())
		}
	}
	return l.rulesOut(position{Term: e.GetTerm(), Index: e.GetIndex()})
}

func (l *raftLog) restore(snapshot *pb.Snapshot) {
	must(l.ApplySnapshot(snapshot))
	s := summaryOf(snapshot)
	l.base, l.baseCSN, l.baseLineage, l.appliedBytes = snapshotPosition(snapshot), s.commit, s.lineage, 0
}

// raiseTerm is for use before the library runs.
func (l *raftLog) raiseTerm(term uint64) store.GroupChange {
	l.hard = &pb.HardState{Term: new(term), Commit: new(l.hard.GetCommit())}
	return l.saveHard()
}

// truncate drops the entries from an uncommitted one on. It is not for use while the library runs.
func (l *raftLog) truncate(from uint64) store.GroupChange {
	var kept []*pb.Entry
	for index := l.base.Index + 1; index < from; index++ {
		kept = append(kept, l.entry(index))
	}
	snapshot, err := l.Snapshot()
	must(err)
	l.MemoryStorage = raft.NewMemoryStorage()
	must(l.ApplySnapshot(snapshot))
	must(l.Append(kept))
	return store.GroupChange{Hard: marshal(l.hard), From: from}
}

// rewind leaves only a term, and the founding entry, with which all logs begin. It is not for use while the library runs.
func (l *raftLog) rewind(r Roster, term uint64) store.GroupChange {
	change := Genesis(r)
	change.DropBefore = l.last().Index + 1
	*l = raftLog{MemoryStorage: raft.NewMemoryStorage(), hard: new(pb.HardState), self: l.self}
	must(l.load(store.GroupState{Hard: change.Hard, Snapshot: change.Snapshot}))
	l.hard.Term = &term
	change.Hard = marshal(l.hard)
	return change
}

func (l *raftLog) saveHard() store.GroupChange { return store.GroupChange{Hard: marshal(l.hard)} }

// write takes a MsgStorageAppend. A commit index that moves alone is not worth a sync:
// it goes along with the next change.
func (l *raftLog) write(m *pb.Message) (change store.GroupChange, needed bool) {
	if m.Term != nil {
		needed = m.GetTerm() != l.hard.GetTerm() || m.GetVote() != l.hard.GetVote()
		l.hard = &pb.HardState{Term: m.Term, Vote: m.Vote, Commit: m.Commit}
	}
	if snapshot := m.GetSnapshot(); snapshot != nil {
		l.restore(snapshot)
		change.Snapshot = marshal(snapshot)
		change.DropBefore = l.base.Index + 1
		change.From = l.base.Index + 1
		needed = true
	}
	if entries := m.GetEntries(); len(entries) > 0 {
		must(l.Append(entries))
		change.From = entries[0].GetIndex()
		for _, e := range entries {
			change.Entries = append(change.Entries, marshal(e))
		}
		needed = true
	}
	if needed {
		change.Hard = marshal(l.hard)
	}
	return change, needed
}

// compact drops the oldest applied entries if there are too many.
func (l *raftLog) compact(applied uint64, r Roster) (change store.GroupChange, needed bool) {
	if applied-l.base.Index <= appliedEntriesMax && l.appliedBytes <= appliedBytesMax {
		return change, false
	}
	for applied-l.base.Index > appliedEntriesMax/2 || l.appliedBytes > appliedBytesMax/2 {
		e := l.entry(l.base.Index + 1)
		_, last, _ := proposalIn(e)
		l.baseLineage = l.baseLineage.extended(l.base.Term, e.GetTerm())
		l.base = position{Term: e.GetTerm(), Index: e.GetIndex()}
		l.baseCSN = max(l.baseCSN, last)
		l.appliedBytes -= len(e.GetData())
	}
	snapshot, err := l.CreateSnapshot(l.base.Index, nil, summary{l.baseCSN, r, l.baseLineage}.encode())
	must(err)
	must(l.Compact(l.base.Index))
	return store.GroupChange{Hard: marshal(l.hard), Snapshot: marshal(snapshot), DropBefore: l.base.Index + 1}, true
}
