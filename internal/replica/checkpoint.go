package replica

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/state"
)

// A Checkpoint is the state at the end of a segment. It only shortens a start: the history is
// the truth, and a checkpoint that doesn't match it is ignored.
type Checkpoint struct{ at bayou.Checkpoint }

// defaultCheckpointEvery commits take about as long to apply as a checkpoint does to load.
const defaultCheckpointEvery = 128 << 10

// checkpointIfDue is given each new block. It takes checkpoints further apart as they grow, so
// that the cost per commit doesn't. A voter takes more, since the commit group is a voter short
// while it starts.
func (r *Replica) checkpointIfDue(b bayou.Block) {
	head := b.Last()
	every := max(defaultCheckpointEvery, head/16)
	if !r.isVoter() {
		every = max(4*defaultCheckpointEvery, head/8)
	}
	every = cmp.Or(r.cfg.CheckpointEvery, every)
	if !b.Seal.EndsSegment || head < r.checkpointAt+every || r.log.Stopped() != nil ||
		r.space != Plenty || r.horizon() > head+catchingUpLag || r.view.Long() {
		return
	}
	// Replicas drift apart, so that they are seldom busy with one at the same time.
	r.checkpointAt = head + bayou.CSN(r.cfg.Rand.Uint64N(uint64(every/4)))
	r.effects.Checkpoint = &Checkpoint{r.log.Checkpoint()}
}

// Resume starts the restoring from a checkpoint, if it is one of the saved history. It returns
// the point after which Restore must be given the blocks.
func (r *Replica) Resume(c *Checkpoint) (after bayou.CSN, digest bayou.Digest) {
	b, err := r.history.Read(c.at.Commit)
	if err != nil || b.Last() != c.at.Commit || b.Digest != c.at.Digest || !b.Seal.EndsSegment {
		r.cfg.Log.Warn("ignoring a checkpoint that doesn't match the history", "commit", c.at.Commit)
		return 0, bayou.Digest{}
	}
	r.log.ResumeAt(c.at)
	r.checkpointAt = c.at.Commit
	return c.at.Commit, c.at.Digest
}

type checkpointHeader struct {
	Commit  bayou.CSN
	Digest  bayou.Digest
	Streams uint32
}

// Encode is safe to call alongside the replica's methods.
func (s *Checkpoint) Encode(w io.Writer) error {
	var tips []bayou.Name
	for _, stream := range slices.Sorted(maps.Keys(s.at.Vector)) {
		tips = append(tips, bayou.Name{Stream: stream, Seq: s.at.Vector[stream]})
	}
	// Both are of fixed size, and so always encode.
	data, _ := binary.Append(nil, binary.LittleEndian, checkpointHeader{s.at.Commit, s.at.Digest, uint32(len(tips))})
	data, _ = binary.Append(data, binary.LittleEndian, tips)
	if _, err := w.Write(data); err != nil {
		return err
	}
	return s.at.Tables.WriteCheckpoint(w)
}

// DecodeCheckpoint is the inverse of Encode.
func DecodeCheckpoint(data []byte) (*Checkpoint, error) {
	var h checkpointHeader
	n, err := binary.Decode(data, binary.LittleEndian, &h)
	if data = data[n:]; err != nil || int(h.Streams) > len(data)/binary.Size(bayou.Name{}) {
		return nil, errors.New("the checkpoint is cut short")
	}
	tips := make([]bayou.Name, h.Streams)
	if n, err = binary.Decode(data, binary.LittleEndian, tips); err != nil {
		return nil, err
	}
	s := new(Checkpoint)
	s.at.Commit, s.at.Digest, s.at.Vector = h.Commit, h.Digest, bayou.Vector{}
	for _, tip := range tips {
		s.at.Vector[tip.Stream] = tip.Seq
	}
	s.at.Tables, err = state.LoadCheckpoint(data[n:])
	return s, err
}
