package commit

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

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

// before is Raft's order of how up to date two logs are.
func (p position) before(q position) bool {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index)) < 0
}

// Genesis returns what each founding voter saves when a cluster is created. It is what
// tells a new voter from one that has lost its disk.
func Genesis(voters []string) store.GroupChange {
	first := position{Term: 1, Index: 1}
	return store.GroupChange{
		Hard: marshal(&pb.HardState{Term: new(first.Term), Commit: new(first.Index)}),
		Snapshot: marshal(&pb.Snapshot{
			Data: encodeCSN(0),
			Metadata: &pb.SnapshotMetadata{
				ConfState: &pb.ConfState{Voters: idsOf(voters)},
				Index:     new(first.Index),
				Term:      new(first.Term),
			},
		}),
	}
}

// A raftLog is the Raft log as the disk will hold it once all changes are durable.
type raftLog struct {
	*raft.MemoryStorage
	hard   *pb.HardState
	voters *pb.ConfState

	// The snapshot stands for all entries up to base. It holds only baseCSN, which the
	// host's own history has reached.
	base    position
	baseCSN bayou.CSN

	appliedBytes int // of the applied entries after base
}

func loadLog(saved store.GroupState, voters *pb.ConfState) (*raftLog, error) {
	l := &raftLog{MemoryStorage: raft.NewMemoryStorage(), hard: new(pb.HardState), voters: voters}
	if err := unmarshal(saved.Hard, l.hard); err != nil {
		return nil, err
	}
	if len(saved.Snapshot) > 0 {
		snapshot := new(pb.Snapshot)
		if err := unmarshal(saved.Snapshot, snapshot); err != nil {
			return nil, err
		}
		if err := l.checkSnapshot(snapshot, l.hard.GetTerm()); err != nil {
			return nil, err
		}
		l.restore(snapshot)
	}
	entries := make([]*pb.Entry, len(saved.Entries))
	for i, data := range saved.Entries {
		entries[i] = new(pb.Entry)
		if err := unmarshal(data, entries[i]); err != nil {
			return nil, err
		}
	}
	if err := checkEntries(l.base, entries, l.hard.GetTerm()); err != nil {
		return nil, err
	}
	if len(entries) > 0 && l.empty() {
		return nil, errors.New("entries without a snapshot")
	}
	must(l.Append(entries))
	if commit := l.hard.GetCommit(); commit < l.base.Index || commit > l.last().Index {
		return nil, fmt.Errorf("commit index %d lies outside the log, %d to %d", commit, l.base.Index, l.last().Index)
	}
	if l.hard.GetTerm() > counterMax {
		return nil, fmt.Errorf("impossible term %d", l.hard.GetTerm())
	}
	return l, nil
}

// InitialState names the voters even if the log is empty.
func (l *raftLog) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return l.hard, l.voters, nil
}

// empty reports whether the voter was neither a founder nor has had a snapshot since
// its folder was made.
func (l *raftLog) empty() bool { return l.base.Index == 0 }

func (l *raftLog) last() position {
	index, err := l.LastIndex()
	must(err)
	term, err := l.Term(index)
	must(err)
	return position{Term: term, Index: index}
}

func (l *raftLog) entry(index uint64) *pb.Entry {
	entries, err := l.Entries(index, index+1, math.MaxUint64)
	must(err)
	return entries[0]
}

// holds reports whether the log agrees up to p with that of a current leader.
func (l *raftLog) holds(p position) bool {
	if p.Index <= l.hard.GetCommit() {
		return true
	}
	term, err := l.Term(p.Index)
	return err == nil && term == p.Term
}

func (l *raftLog) restore(snapshot *pb.Snapshot) {
	must(l.ApplySnapshot(snapshot))
	l.base = snapshotPosition(snapshot)
	l.baseCSN = snapshotCSN(snapshot)
	l.appliedBytes = 0
}

// raiseTerm is for use before the library runs.
func (l *raftLog) raiseTerm(term uint64) store.GroupChange {
	l.hard = &pb.HardState{Term: new(term), Commit: new(l.hard.GetCommit())}
	return store.GroupChange{Hard: marshal(l.hard)}
}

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
func (l *raftLog) compact(applied uint64) (change store.GroupChange, needed bool) {
	if applied-l.base.Index <= appliedEntriesMax && l.appliedBytes <= appliedBytesMax {
		return change, false
	}
	for applied-l.base.Index > appliedEntriesMax/2 || l.appliedBytes > appliedBytesMax/2 {
		e := l.entry(l.base.Index + 1)
		_, last, _ := decodeProposal(e.GetData())
		l.base = position{Term: e.GetTerm(), Index: e.GetIndex()}
		l.baseCSN = max(l.baseCSN, last)
		l.appliedBytes -= len(e.GetData())
	}
	snapshot, err := l.CreateSnapshot(l.base.Index, l.voters, encodeCSN(l.baseCSN))
	must(err)
	must(l.Compact(l.base.Index))
	return store.GroupChange{Hard: marshal(l.hard), Snapshot: marshal(snapshot), DropBefore: l.base.Index + 1}, true
}

const csnSize = 8

func encodeCSN(csn bayou.CSN) []byte { return binary.BigEndian.AppendUint64(nil, uint64(csn)) }

func decodeCSN(data []byte) bayou.CSN { return bayou.CSN(binary.BigEndian.Uint64(data)) }

func snapshotCSN(s *pb.Snapshot) bayou.CSN { return decodeCSN(s.GetData()) }

func snapshotPosition(s *pb.Snapshot) position {
	return position{Term: s.GetMetadata().GetTerm(), Index: s.GetMetadata().GetIndex()}
}

func encodeProposal(first, last bayou.CSN, proposal []byte) []byte {
	data := append(encodeCSN(first), encodeCSN(last)...)
	return append(data, proposal...)
}

// decodeProposal gives zeros for an entry without a proposal: a leader's first, or a marker.
func decodeProposal(data []byte) (first, last bayou.CSN, proposal []byte) {
	if len(data) < 2*csnSize {
		return 0, 0, nil
	}
	return decodeCSN(data), decodeCSN(data[csnSize:]), data[2*csnSize:]
}

func marshal(m proto.Message) []byte {
	data, err := proto.Marshal(m)
	must(err)
	return data
}

// nestingMax is the depth of the voters in a snapshot in a message.
const nestingMax = 5

func unmarshal(data []byte, m proto.Message) error {
	return proto.UnmarshalOptions{DiscardUnknown: true, RecursionLimit: nestingMax}.Unmarshal(data, m)
}
