package commit

import (
	"encoding/binary"
	"fmt"

	"github.com/fxamacker/cbor/v2"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"emberline/internal/bayou"
)

const csnSize = 8

func encodeCSN(csn bayou.CSN) []byte { return binary.BigEndian.AppendUint64(nil, uint64(csn)) }

func decodeCSN(data []byte) bayou.CSN { return bayou.CSN(binary.BigEndian.Uint64(data)) }

func encodeSnapshot(csn bayou.CSN, r Roster) []byte { return append(encodeCSN(csn), r.Encode()...) }

func snapshotRoster(s *pb.Snapshot) Roster {
	r, err := DecodeRoster(s.GetData()[csnSize:])
	must(err) // it was checked on its way in
	return r
}

func snapshotCSN(s *pb.Snapshot) bayou.CSN { return decodeCSN(s.GetData()) }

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
