package commit

import (
	"encoding/binary"
	"errors"
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A message between voters starts with its kind.
const (
	kindRaft byte = iota + 1
	kindPoll
	kindAnswer
)

const (
	messageBytesMax = 16 << 20
	counterMax      = 1 << 62 // of terms and indexes, so that no sum of them overflows
)

// A poll asks another voter how far the group has come.
type poll struct {
	Run   uint64 // of the voter that asks
	Round uint64
}

// An answer replies to a poll.
type answer struct {
	Poll  poll
	Run   uint64 // of the voter that answers
	Term  uint64
	Last  position // zero if the folder is empty
	Match position // from a leader: what it believes that the poller holds
	// Confirmed says that the sender leads, and that Last is a marker which it made
	// after the poll and has committed.
	Confirmed bool
}

func (a answer) possible() bool {
	if a.Term > counterMax || a.Match.Index > counterMax {
		return false
	}
	if a.Last == (position{}) {
		return !a.Confirmed
	}
	return a.Last.possible(a.Term)
}

func encodeRaft(m *pb.Message) []byte { return append([]byte{kindRaft}, marshal(m)...) }

func encodeFixed[T poll | answer](kind byte, body T) []byte {
	msg, err := binary.Append([]byte{kind}, binary.BigEndian, body)
	must(err)
	return msg
}

func decodeFixed[T poll | answer](data []byte) (body T, err error) {
	n, err := binary.Decode(data, binary.BigEndian, &body)
	if err != nil || n != len(data) {
		return body, fmt.Errorf("%T of %d bytes", body, len(data))
	}
	return body, nil
}

func (g *Group) dispatch(from uint64, msg []byte) error {
	if len(msg) == 0 || len(msg) > messageBytesMax {
		return fmt.Errorf("message of %d bytes", len(msg))
	}
	switch kind, body := msg[0], msg[1:]; kind {
	case kindRaft:
		m := new(pb.Message)
		if err := unmarshal(body, m); err != nil {
			return err
		}
		if err := g.checkForm(from, m); err != nil {
			return fmt.Errorf("%v: %w", m.GetType(), err)
		}
		return g.stepRaft(m)
	case kindPoll:
		p, err := decodeFixed[poll](body)
		if err != nil {
			return err
		}
		g.stepPoll(from, p)
	case kindAnswer:
		a, err := decodeFixed[answer](body)
		if err != nil {
			return err
		}
		if !a.possible() {
			return fmt.Errorf("impossible answer %+v", a)
		}
		g.stepAnswer(from, a)
	default:
		return fmt.Errorf("unknown kind %d", kind)
	}
	return nil
}

// possible reports whether a voter in the given term could hold an entry at p.
func (p position) possible(term uint64) bool {
	return p.Index > 0 && p.Index <= counterMax && p.Term > 0 && p.Term <= term
}

// checkForm refuses what no voter would send. The library trusts its peers, and panics.
func (g *Group) checkForm(from uint64, m *pb.Message) error {
	if m.GetFrom() != from || m.GetTo() != g.roster.self {
		return fmt.Errorf("addressed from %x to %x", m.GetFrom(), m.GetTo())
	}
	if m.GetTerm() == 0 || m.GetTerm() > counterMax {
		return fmt.Errorf("impossible term %d", m.GetTerm())
	}
	if len(m.GetContext()) > 0 || len(m.GetResponses()) > 0 {
		return errors.New("fields that the group never uses")
	}
	switch m.GetType() {
	case pb.MsgApp:
		previous := position{Term: m.GetLogTerm(), Index: m.GetIndex()}
		if !previous.possible(m.GetTerm()) {
			return fmt.Errorf("impossible position %+v", previous)
		}
		return checkEntries(previous, m.GetEntries(), m.GetTerm())
	case pb.MsgSnap:
		return g.log.checkSnapshot(m.GetSnapshot(), m.GetTerm())
	case pb.MsgAppResp, pb.MsgHeartbeat, pb.MsgHeartbeatResp, pb.MsgVote, pb.MsgVoteResp, pb.MsgPreVote, pb.MsgPreVoteResp:
		return nil
	default:
		return errors.New("not sent between voters")
	}
}

// checkInPlace refuses a message that contradicts this voter's state.
func (g *Group) checkInPlace(m *pb.Message) error {
	if m.GetTerm() < g.term {
		return nil
	}
	last := g.log.last().Index
	ownTerm := g.leading() && m.GetTerm() == g.term
	switch m.GetType() {
	case pb.MsgApp, pb.MsgSnap, pb.MsgHeartbeat:
		if ownTerm {
			return fmt.Errorf("a second leader in term %d", g.term)
		}
		if m.GetType() == pb.MsgHeartbeat && m.GetCommit() > last {
			return fmt.Errorf("commit index %d in a log that ends at %d", m.GetCommit(), last)
		}
	case pb.MsgAppResp:
		if ownTerm && max(m.GetIndex(), m.GetRejectHint()) > last {
			return fmt.Errorf("response about index %d of a log that ends at %d", m.GetIndex(), last)
		}
	}
	return nil
}

func checkEntries(previous position, entries []*pb.Entry, term uint64) error {
	for _, e := range entries {
		p := position{Term: e.GetTerm(), Index: e.GetIndex()}
		if !p.possible(term) || p.Index != previous.Index+1 || p.Term < previous.Term {
			return fmt.Errorf("entry %+v can't follow %+v in term %d", p, previous, term)
		}
		first, last, _ := decodeProposal(e.GetData())
		if e.GetType() != pb.EntryNormal || len(e.GetData()) > 0 && (first == 0 || last < first) {
			return fmt.Errorf("entry %d holds no valid proposal", p.Index)
		}
		previous = p
	}
	return nil
}

func (l *raftLog) checkSnapshot(s *pb.Snapshot, term uint64) error {
	if !snapshotPosition(s).possible(term) || len(s.GetData()) != csnSize {
		return errors.New("malformed snapshot")
	}
	voters := s.GetMetadata().GetConfState()
	if voters == nil || l.voters.Equivalent(voters) != nil {
		return errors.New("the cluster was created with other voters than those configured here")
	}
	return nil
}
