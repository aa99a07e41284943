package bayou

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"

	"emberline/internal/state"
	"emberline/internal/state/spill"
)

// A Checkpoint is what the commits up to some point have led to.
type Checkpoint struct {
	Point
	Vector Vector
	Tables *state.Tables
}

// CheckpointOf returns the checkpoint of tables that are at a point.
func CheckpointOf(at Point, tables *state.Tables) Checkpoint {
	c := Checkpoint{at, Vector{}, tables}
	for stream, seq := range tables.Streams() {
		c.Vector[Stream(stream)] = seq
	}
	return c
}

func (c *Checkpoint) fork() *Checkpoint {
	return &Checkpoint{c.Point, maps.Clone(c.Vector), c.Tables.Fork()}
}

// apply moves the checkpoint on by the next block, or as far into it as it can.
func (c *Checkpoint) apply(b Block) error {
	var n int
	var err error
	if b.Numbered != nil {
		n, err = c.Tables.ApplyNumbered(uint64(b.First), b.Numbered)
	} else {
		n, err = c.Tables.ApplyAll(uint64(b.First), len(b.Entries), b.Entry)
	}
	if err != nil {
		c.Point = Point{b.First + CSN(n) - 1, c.Digest.chain(b.Entries[:n])}
		c.Vector.Raise(tipsOf(b.Entries[:n], nil))
		return fmt.Errorf("commit %d: %w", c.Commit+1, err)
	}
	c.Point = Point{b.Last(), b.Digest}
	c.Vector.Raise(b.tips)
	return nil
}

// Checkpoint returns a copy of the applied state that another goroutine may use.
func (l *Log) Checkpoint() Checkpoint {
	return Checkpoint{l.applied.Point, maps.Clone(l.applied.Vector), l.applied.Tables.Detach()}
}

// ResumeAt takes a log without commits to a checkpoint at the end of a segment, and keeps it.
func (l *Log) ResumeAt(c Checkpoint) {
	if l.head.Commit != 0 {
		panic(fmt.Sprintf("bayou: resuming a log that is at commit %d", l.head.Commit))
	}
	l.applied, l.view.unwatched = &c, true
	l.advance(c.Point, c.Vector.tips())
	l.view.showHead()
}

type checkpointHeader struct {
	Point
	Base    uint64
	Streams uint32
}

// Encode writes the checkpoint in a form that only this release need read.
func (c Checkpoint) Encode(w io.Writer) error {
	tips := c.Vector.tips()
	// Both are of fixed size, and so always encode.
	data, _ := binary.Append(nil, binary.LittleEndian, checkpointHeader{c.Point, c.Tables.Base(), uint32(len(tips))})
	data, _ = binary.Append(data, binary.LittleEndian, tips)
	if _, err := w.Write(data); err != nil {
		return err
	}
	return c.Tables.WriteCheckpoint(w)
}

// ErrOtherBase means that a checkpoint is of another season.
var ErrOtherBase = errors.New("the checkpoint starts from another base")

// DecodeCheckpoint is the inverse of Encode. It reads no further if the tables did not start from this base.
func DecodeCheckpoint(in *io.LimitedReader, base CSN, spilling spill.Policy) (c Checkpoint, err error) {
	var h checkpointHeader
	if binary.Read(in, binary.LittleEndian, &h) != nil || int64(h.Streams) > in.N/int64(binary.Size(Name{})) {
		return c, errors.New("the checkpoint is cut short")
	} else if CSN(h.Base) != base {
		return c, ErrOtherBase
	}
	tips := make([]Name, h.Streams)
	if err = binary.Read(in, binary.LittleEndian, tips); err != nil {
		return c, err
	}
	c.Point, c.Vector = h.Point, Vector{}
	for _, tip := range tips {
		c.Vector[tip.Stream] = tip.Seq
	}
	c.Tables, err = state.LoadCheckpoint(in, spilling)
	return c, err
}
