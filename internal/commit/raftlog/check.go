package raftlog

import (
	"errors"
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"
)

// CounterMax bounds terms and indexes, so that no sum of them overflows.
const CounterMax = 1 << 62

// possible reports whether a voter in the given term could hold an entry at p.
func (p Position) Possible(term uint64) bool {
	return p.Index > 0 && p.Index <= CounterMax && p.Term > 0 && p.Term <= term
}

// CheckEntries refuses entries that no leader in the given term could have put after a position.
func CheckEntries(previous Position, entries []*pb.Entry, term uint64) error {
	for _, e := range entries {
		p := Position{Term: e.GetTerm(), Index: e.GetIndex()}
		if !p.Possible(term) || p.Index != previous.Index+1 || p.Term < previous.Term {
			return fmt.Errorf("entry %+v can't follow %+v in term %d", p, previous, term)
		}
		if err := checkContent(e); err != nil {
			return fmt.Errorf("entry %d: %w", p.Index, err)
		}
		previous = p
	}
	return nil
}

func checkContent(e *pb.Entry) error {
	if e.GetType() == pb.EntryConfChange {
		_, err := RosterIn(e)
		return err
	}
	if first, last, _ := ProposalIn(e); e.GetType() != pb.EntryNormal || len(e.GetData()) > 0 && (first == 0 || last < first) {
		return errors.New("no valid proposal")
	}
	return nil
}

// CheckSnapshot does the same for a snapshot.
func CheckSnapshot(s *pb.Snapshot, term uint64) error {
	if !SnapshotPosition(s).Possible(term) {
		return errors.New("malformed snapshot")
	}
	_, err := decodeSummary(s)
	return err
}

// must is for errors that the libraries return only when they are misused.
func must(err error) {
	if err != nil {
		panic(fmt.Sprintf("raftlog: %v", err))
	}
}
