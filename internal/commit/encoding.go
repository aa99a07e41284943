package commit

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"emberline/internal/bayou"
)

const csnSize = 8

func encodeCSN(csn bayou.CSN) []byte { return binary.BigEndian.AppendUint64(nil, uint64(csn)) }

func decodeCSN(data []byte) bayou.CSN { return bayou.CSN(binary.BigEndian.Uint64(data)) }

// A summary is the Data of a snapshot, and stands for all the entries up to there.
type summary struct {
	commit  bayou.CSN // which the host's own history has reached
	roster  Roster    // no older than that at the snapshot's place
	lineage lineage
}

func (s summary) encode() []byte {
	return slices.Concat(encodeCSN(s.commit), s.roster.Encode(), encodeCBOR(s.lineage))
}

// formerLineageField is the unknown protobuf field in which a snapshot from before folder format 7 lists its leaps, if any.
const formerLineageField protowire.Number = 100

func decodeSummary(snapshot *pb.Snapshot) (s summary, err error) {
	data := snapshot.GetData()
	if len(data) < csnSize {
		return s, errors.New("a snapshot without a commit")
	}
	s.commit, s.lineage.Since = decodeCSN(data), snapshotPosition(snapshot).Term
	var roster cbor.RawMessage
	rest, err := cbor.UnmarshalFirst(data[csnSize:], &roster)
	if err == nil {
		s.roster, err = DecodeRoster(roster)
	}
	field := snapshot.ProtoReflect().GetUnknown()
	if number, _, n := protowire.ConsumeTag(field); number == formerLineageField && len(rest) == 0 {
		rest, _ = protowire.ConsumeBytes(field[n:])
	}
	if err == nil && len(rest) > 0 {
		err = decodeCBOR(rest, &s.lineage)
	}
	return s, err
}

// summaryOf is for a snapshot that was checked on its way in.
func summaryOf(snapshot *pb.Snapshot) summary {
	s, err := decodeSummary(snapshot)
	must(err)
	return s
}

func snapshotPosition(s *pb.Snapshot) position {
	return position{Term: s.GetMetadata().GetTerm(), Index: s.GetMetadata().GetIndex()}
}

func encodeProposal(first, last bayou.CSN, proposal []byte) []byte {
	data := append(encodeCSN(first), encodeCSN(last)...)
	return append(data, proposal...)
}

// proposalIn gives zeros for an entry without one: a leader's first, a marker or a roster.
func proposalIn(e *pb.Entry) (first, last bayou.CSN, proposal []byte) {
	data := e.GetData()
	if e.GetType() != pb.EntryNormal || len(data) < 2*csnSize {
		return 0, 0, nil
	}
	return decodeCSN(data), decodeCSN(data[csnSize:]), data[2*csnSize:]
}

// rosterIn reads a change of configuration. The library sees only that it is one.
func rosterIn(e *pb.Entry) (Roster, error) {
	change := new(pb.ConfChange)
	if err := unmarshal(e.GetData(), change); err != nil {
		return Roster{}, err
	}
	return DecodeRoster(change.GetContext())
}

func marshal(m proto.Message) []byte {
	data, err := proto.Marshal(m)
	must(err)
	return data
}

// nestingMax is the depth of the voters in a snapshot in a message.
const nestingMax = 5

func unmarshal(data []byte, m proto.Message) error {
	return proto.UnmarshalOptions{RecursionLimit: nestingMax}.Unmarshal(data, m)
}

// cborBytesMax has room for a roster with removedMax keys.
const cborBytesMax = 16 << 10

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
