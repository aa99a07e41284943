package raftlog

import (
	"reflect"
	"testing"

	"github.com/fxamacker/cbor/v2"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"emberline/internal/commit/quorum"
	"emberline/internal/store"
)

// Such a snapshot has its lineage in an unknown field, or has none, which must not look as if its log had lacked those jumps.
func TestSnapshotsFromBeforeFolderFormatSevenKeepTheirLineage(t *testing.T) {
	roster, listed := quorum.FirstRoster(quorum.Voter{Name: "a"}), Lineage{Since: 1, Jumps: []uint64{2 * JumpMin}}
	jumps, err := cbor.Marshal(listed)
	must(err)
	field := protowire.AppendBytes(protowire.AppendTag(nil, 100, protowire.BytesType), jumps)
	for _, c := range []struct {
		field []byte
		want  Lineage
	}{{field, listed}, {nil, Lineage{Since: 3 * JumpMin}}} {
		term, index := new(uint64(3*JumpMin)), new(uint64(7))
		old := Marshal(&pb.Snapshot{Data: append(encodeCSN(5), roster.Encode()...), Metadata: &pb.SnapshotMetadata{Term: term, Index: index}})
		l, got, err := Load(store.GroupState{Hard: Marshal(&pb.HardState{Term: term, Commit: index}), Snapshot: append(old, c.field...)})
		if err != nil || got.Epoch != roster.Epoch || l.baseCSN != 5 || !reflect.DeepEqual(l.baseLineage, c.want) {
			t.Fatalf("it opens at commit %d with %+v and %+v: %v", l.baseCSN, got, l.baseLineage, err)
		}
		sent, err := l.Snapshot()
		must(err)
		if sent.ProtoReflect().SetUnknown(nil); !reflect.DeepEqual(SummaryOf(sent).Lineage, c.want) {
			t.Errorf("its data alone has %+v, and not %+v", SummaryOf(sent).Lineage, c.want)
		}
	}
	if l := (Lineage{Since: 3 * JumpMin}); l.LacksAny([]uint64{JumpMin, 3 * JumpMin}) || !l.LacksAny([]uint64{4 * JumpMin}) {
		t.Error("a lineage that lists nothing is held to the wrong jumps")
	}
}
