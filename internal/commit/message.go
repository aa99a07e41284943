package commit

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"
	pb "go.etcd.io/raft/v3/raftpb"

	"emberline/internal/commit/arbiter"
	"emberline/internal/commit/quorum"
	"emberline/internal/commit/raftlog"
)

// A message between voters starts with its kind.
const (
	kindRaft byte = iota + 1
	kindPoll
	kindAnswer
	kindRequest
	kindRefusal
	kindDeclaration
	kindReport
	kindStartOver
	kindCamps
	kindQuestion
	kindReply
	_ // release 0.4.0 ignores messages of this kind
)

const messageBytesMax = 16 << 20

// handOverContext is how the library marks the vote requests of a leader's chosen successor.
const handOverContext = "CampaignTransfer"

// A poll asks another voter how far the group has come.
type poll struct {
	Incarnation uint64 // of the voter that asks
	Round       uint64
}

// An answer replies to a poll.
type answer struct {
	Poll        poll
	Incarnation uint64 // of the voter that answers
	Term        uint64
	Last        raftlog.Position // zero if the folder is empty
	Match       raftlog.Position // from a leader: what it believes that the poller holds
	Epoch       uint64           // of its roster; zero while that is not durable
	// Confirmed says that the sender leads, and that Last is a marker which it made
	// after the poll and has committed.
	Confirmed bool
}

// A testimony is an answer, and the past of the log that it speaks of.
type testimony struct {
	answer
	past past
}

func decodeTestimony(data []byte) (t testimony, err error) {
	fixed := min(binary.Size(t.answer), len(data))
	if t.answer, err = decodeFixed[answer](data[:fixed]); err != nil {
		return t, err
	}
	if t.past.Lineage.Since = t.Last.Term; len(data) > fixed {
		if err := decodeCBOR(data[fixed:], &t.past); err != nil {
			return t, err
		}
	}
	if !t.possible() {
		return t, fmt.Errorf("impossible answer %+v", t.answer)
	}
	return t, nil
}

func (a answer) possible() bool {
	if a.Term > raftlog.CounterMax || a.Match.Index > raftlog.CounterMax {
		return false
	}
	if a.Last == (raftlog.Position{}) {
		return !a.Confirmed
	}
	return a.Last.Possible(a.Term)
}

func encodeRaft(m *pb.Message, epoch uint64) []byte {
	return append(binary.AppendUvarint([]byte{kindRaft}, epoch), raftlog.Marshal(m)...)
}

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

func encodeMessage(kind byte, body any) []byte { return append([]byte{kind}, encodeCBOR(body)...) }

// decoded passes a message's body to step, if it is well formed.
func decoded[T any](body []byte, step func(T)) error {
	var value T
	err := decodeCBOR(body, &value)
	if err == nil {
		step(value)
	}
	return err
}

func (g *Group) dispatch(from uint64, msg []byte) error {
	if len(msg) == 0 || len(msg) > messageBytesMax {
		return fmt.Errorf("message of %d bytes", len(msg))
	}
	switch kind, body := msg[0], msg[1:]; kind {
	case kindRaft:
		epoch, n := binary.Uvarint(body)
		if n <= 0 {
			return errors.New("no epoch")
		}
		m := new(pb.Message)
		if err := raftlog.Unmarshal(body[n:], m); err != nil {
			return err
		}
		if err := checkForm(from, g.self.ID(), m); err != nil {
			return fmt.Errorf("%v: %w", m.GetType(), err)
		}
		return g.stepRaft(m, epoch)
	case kindPoll:
		p, err := decodeFixed[poll](body)
		if err != nil {
			return err
		}
		g.stepPoll(from, p)
	case kindAnswer:
		t, err := decodeTestimony(body)
		if err != nil {
			return err
		}
		g.stepAnswer(from, t)
	case kindRequest:
		return decoded(body, func(q request) { g.admin.stepRequest(from, q) })
	case kindRefusal:
		return decoded(body, g.admin.stepRefusal)
	case kindDeclaration:
		return decoded(body, func(lost []Voter) { g.loss.declare(lost) })
	case kindReport:
		return decoded(body, func(r report) { g.stepReport(from, r) })
	case kindCamps:
		return decoded(body, func(camps []arbiter.Contact) { g.panel.Report(from, camps, g.clock.now) })
	case kindQuestion:
		return decoded(body, func(q arbiter.Question) { g.inquiry.stepQuestion(from, q) })
	case kindReply:
		return decoded(body, g.inquiry.stepReply)
	case kindStartOver:
		g.stepStartOver(from)
	default:
		return fmt.Errorf("unknown kind %d", kind)
	}
	return nil
}

// checkForm refuses what no voter would send. The library trusts its peers, and panics.
func checkForm(from, to uint64, m *pb.Message) error {
	if m.GetFrom() != from || m.GetTo() != to {
		return fmt.Errorf("addressed from %x to %x", m.GetFrom(), m.GetTo())
	}
	if m.GetTerm() == 0 || m.GetTerm() > raftlog.CounterMax {
		return fmt.Errorf("impossible term %d", m.GetTerm())
	}
	handedOver := m.GetType() == pb.MsgVote && string(m.GetContext()) == handOverContext
	if len(m.GetContext()) > 0 && !handedOver || len(m.GetResponses()) > 0 {
		return errors.New("fields that the group never uses")
	}
	switch m.GetType() {
	case pb.MsgApp:
		previous := raftlog.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}
		if !previous.Possible(m.GetTerm()) {
			return fmt.Errorf("impossible position %+v", previous)
		}
		return raftlog.CheckEntries(previous, m.GetEntries(), m.GetTerm())
	case pb.MsgSnap:
		return raftlog.CheckSnapshot(m.GetSnapshot(), m.GetTerm())
	case pb.MsgAppResp, pb.MsgHeartbeat, pb.MsgHeartbeatResp, pb.MsgVote, pb.MsgVoteResp, pb.MsgPreVote, pb.MsgPreVoteResp, pb.MsgTimeoutNow:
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
	last := g.log.Last().Index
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

// cborBytesMax has room for several of the longest rosters, and for a report that names the most lone replicas twice.
const cborBytesMax = 64 * quorum.BytesMax

func encodeCBOR(v any) []byte {
	data, err := cbor.Marshal(v)
	must(err)
	return data
}

func decodeCBOR(data []byte, v any) error {
	if len(data) > cborBytesMax {
		return fmt.Errorf("%d bytes, of at most %d", len(data), cborBytesMax)
	}
	return cbor.Unmarshal(data, v)
}
