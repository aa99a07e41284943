package replica

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/booking"
)

// A Snapshot is a voter's state at the end of a range. It only shortens a start, during
// which the commit group is a voter short: the history is the truth, and a snapshot that
// doesn't match it is ignored. Other replicas would rather have the disk space.
type Snapshot struct {
	at bayou.Checkpoint[*booking.State]
}

// defaultSnapshotEvery commits take about as long to apply as a snapshot does to load.
const defaultSnapshotEvery = 32 * bayou.RangeSize

// snapshotIfDue takes them further apart as they grow, so that the cost per commit doesn't.
func (r *Replica) snapshotIfDue() {
	head := r.log.Head()
	every := max(cmp.Or(r.cfg.SnapshotEvery, defaultSnapshotEvery), head.Commit/16)
	if !r.isVoter() || head.Commit%bayou.RangeSize != 0 || head.Commit < r.snapshotAt+every ||
		r.space != Plenty || r.horizon() > head.Commit+catchingUpLag {
		return
	}
	// Voters drift apart, so that a majority is seldom busy with one at the same time.
	r.snapshotAt = head.Commit + bayou.CSN(r.cfg.Rand.Uint64N(uint64(every/4)))
	at := r.log.Checkpoint()
	at.State = at.State.Detach()
	r.effects.Snapshot = &Snapshot{at}
}

// Resume starts the restoring from a snapshot, if it is one of the saved history. It returns
// the point after which Restore must be given the blocks.
func (r *Replica) Resume(s *Snapshot) (after bayou.CSN, digest bayou.Digest) {
	b, err := r.history.Read(s.at.Commit, false)
	if err != nil || b.Last() != s.at.Commit || b.Digest != s.at.Digest || s.at.Commit%bayou.RangeSize != 0 {
		r.cfg.Log.Warn("ignoring a snapshot that doesn't match the history", "commit", s.at.Commit)
		return 0, bayou.Digest{}
	}
	r.log.ResumeAt(s.at)
	r.snapshotAt = s.at.Commit
	return s.at.Commit, s.at.Digest
}

type snapshotHeader struct {
	Commit  bayou.CSN
	Digest  bayou.Digest
	Streams uint32
}

// Encode is safe to call alongside the replica's methods.
func (s *Snapshot) Encode(w io.Writer) error {
	var tips []bayou.Name
	for _, stream := range slices.Sorted(maps.Keys(s.at.Vector)) {
		tips = append(tips, bayou.Name{Stream: stream, Seq: s.at.Vector[stream]})
	}
	// Both are of fixed size, and so always encode.
	data, _ := binary.Append(nil, binary.LittleEndian, snapshotHeader{s.at.Commit, s.at.Digest, uint32(len(tips))})
	data, _ = binary.Append(data, binary.LittleEndian, tips)
	if _, err := w.Write(data); err != nil {
		return err
	}
	return s.at.State.WriteSnapshot(w)
}

// DecodeSnapshot is the inverse of Encode.
func DecodeSnapshot(data []byte) (*Snapshot, error) {
	var h snapshotHeader
	n, err := binary.Decode(data, binary.LittleEndian, &h)
	if data = data[n:]; err != nil || int(h.Streams) > len(data)/binary.Size(bayou.Name{}) {
		return nil, errors.New("the snapshot is cut short")
	}
	tips := make([]bayou.Name, h.Streams)
	if n, err = binary.Decode(data, binary.LittleEndian, tips); err != nil {
		return nil, err
	}
	s := new(Snapshot)
	s.at.Commit, s.at.Digest, s.at.Vector = h.Commit, h.Digest, bayou.Vector{}
	for _, tip := range tips {
		s.at.Vector[tip.Stream] = tip.Seq
	}
	s.at.State, err = booking.LoadSnapshot(data[n:])
	return s, err
}
