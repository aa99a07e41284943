package bayou

import (
	"fmt"
	"maps"

	"emberline/internal/state"
)

// A Checkpoint is what the commits up to some point have led to.
type Checkpoint struct {
	Point
	Vector Vector
	Tables *state.Tables
}

func (c *Checkpoint) fork() *Checkpoint {
	return &Checkpoint{c.Point, maps.Clone(c.Vector), c.Tables.Fork()}
}

// prefetchMax is how many entries the tables are told of ahead. More would leave the cache again.
const prefetchMax = 128

// apply moves the checkpoint on by the next block, or as far into it as it can. The vector
// moved says where the whole block leaves each of its streams.
func (c *Checkpoint) apply(b Block, moved Vector) error {
	for i := range b.Entries {
		if i%prefetchMax == 0 {
			ahead := b.Entries[i:min(i+prefetchMax, len(b.Entries))]
			c.Tables.Prefetch(len(ahead), func(i int) (id, result string) { return ahead[i].ID, ahead[i].Result })
		}
		e, at := &b.Entries[i], b.First+CSN(i)
		if err := c.Tables.Apply(uint64(at), uint64(e.Stream), e.Seq, e.ID, e.Result); err != nil {
			c.Point = Point{at - 1, c.Digest.chain(b.Entries[:i])}
			for _, applied := range b.Entries[:i] {
				c.Vector[applied.Stream] = applied.Seq
			}
			return fmt.Errorf("commit %d: %w", at, err)
		}
	}
	c.Point = Point{b.Last(), b.Digest}
	maps.Copy(c.Vector, moved)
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
	l.applied = &c
	l.advance(c.Point, c.Vector)
	l.view.showHead()
}
