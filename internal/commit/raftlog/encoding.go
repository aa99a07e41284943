package raftlog

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/fxamacker/cbor/v2"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"emberline/internal/bayou"
	"emberline/internal/commit/quorum"
)

const csnSize = 8

func encodeCSN(csn bayou.CSN) []byte { return binary.BigEndian.AppendUint64(nil, uint64(csn)) }

func decodeCSN(data []byte) bayou.CSN { return bayou.CSN(binary.BigEndian.Uint64(data)) }

// A Summary is the Data of a snapshot, and stands for all the entries up to there.
type Summary struct {
	Commit  bayou.CSN     // which the host's own history has reached
	Roster  quorum.Roster // no older than that at the snapshot's place
	Lineage Lineage
}

func (s Summary) encode() []byte {
	jumps, err := cbor.Marshal(s.Lineage)
	must(err)
	return slices.Concat(encodeCSN(s.Commit), s.Roster.Encode(), jumps)
}

// formerLineageField is the unknown protobuf field in which a snapshot from before folder format 7 lists its jumps, if any.
const formerLineageField protowire.Number = 100

func decodeSummary(snapshot *pb.Snapshot) (s Summary, err error) {
	data := snapshot.GetData()
	if len(data) < csnSize {
		return s, errors.New("a snapshot without a commit")
	}
	s.Commit, s.Lineage.Since = decodeCSN(data), SnapshotPosition(snapshot).Term
	var roster cbor.RawMessage
	rest, err := cbor.UnmarshalFirst(data[csnSize:], &roster)
	if err == nil {
		s.Roster, err = quorum.DecodeRoster(roster)
	}
	field := snapshot.ProtoReflect().GetUnknown()
	if number, _, n := protowire.ConsumeTag(field); number == formerLineageField && len(rest) == 0 {
		rest, _ = protowire.ConsumeBytes(field[n:])
	}
	if err == nil && len(rest) > 0 {
		err = cbor.Unmarshal(rest, &s.Lineage)
	}
	return s, err
}

// SummaryOf is for a snapshot that was checked on its way in.
func SummaryOf(snapshot *pb.Snapshot) Summary {
	s, err := decodeSummary(snapshot)
	must(err)
	return s
}

// SnapshotPosition returns that of the last entry which a snapshot stands for.
func SnapshotPosition(s *pb.Snapshot) Position {
	return Position{Term: s.GetMetadata().GetTerm(), Index: s.GetMetadata().GetIndex()}
}

// EncodeProposal returns the data of an entry that offers the CSNs first to last.
func EncodeProposal(first, last bayou.CSN, proposal []byte) []byte {
	data := append(encodeCSN(first), encodeCSN(last)...)
	return append(data, proposal...)
}

// ProposalIn gives zeros for an entry without one: a leader's first, a marker or a roster.
func ProposalIn(e *pb.Entry) (first, last bayou.CSN, proposal []byte) {
	data := e.GetData()
	if e.GetType() != pb.EntryNormal || len(data) < 2*csnSize {
		return 0, 0, nil
	}
	return decodeCSN(data), decodeCSN(data[csnSize:]), data[2*csnSize:]
}

// RosterIn reads a change of configuration. The library sees only that it is one.
func RosterIn(e *pb.Entry) (quorum.Roster, error) {
	change := new(pb.ConfChange)
	if err := Unmarshal(e.GetData(), change); err != nil {
		return quorum.Roster{}, err
	}
	return quorum.DecodeRoster(change.GetContext())
}

// Marshal encodes one of the library's types.
func Marshal(m proto.Message) []byte {
	data, err := proto.Marshal(m)
	must(err)
	return data
}

// nestingMax is the depth of the voters in a snapshot in a message.
const nestingMax = 5

// Unmarshal is its inverse.
func Unmarshal(data []byte, m proto.Message) error {
	return proto.UnmarshalOptions{RecursionLimit: nestingMax}.Unmarshal(data, m)
}
