package column

import (
	"iter"
	"slices"
	"sync"

	"emberline/internal/bayou"
)

const (
	// keptWritesMin tells a backlog from a trickle, whose results are too few to matter.
	keptWritesMin = 16
	// keptBytesMax is several times what a link has under way. The end that receives allows twice as much.
	keptBytesMax = 48 << 20
	// keptBytes is about what a write costs in memory apart from its texts, and also a stream.
	keptBytes = 96
)

// Crossed keeps the writes that have crossed a connection until their results cross back, so that those can be coded
// against them. The end that sends the writes says which it keeps, and forgets none that the other end may still use.
// The other end may forget any. Its zero value is empty, and it is safe for concurrent use.
type Crossed struct {
	mu      sync.Mutex
	streams map[bayou.Stream]*crossedStream
	writes  int
	bytes   int
	ended   bool // the sender has overfilled it
}

type crossedStream struct {
	writes []crossedWrite // by Seq
	last   uint64         // the highest Seq that it has ever had
}

type crossedWrite struct {
	*bayou.Write
	next bayou.Stream // of the write that followed, whose result is likely to follow too
}

// hasRoomFor reports whether a sender is to keep some writes. A nil Crossed keeps none.
func (c *Crossed) hasRoomFor(ws []*bayou.Write) bool {
	if c == nil || len(ws) < keptWritesMin {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bytes < keptBytesMax
}

func (c *Crossed) add(ws []*bayou.Write) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ended = c.ended || c.bytes >= 2*keptBytesMax; c.ended {
		c.streams, c.writes = nil, 0
		return
	}
	if c.streams == nil {
		c.streams = map[bayou.Stream]*crossedStream{}
	}
	for i, w := range ws {
		s := c.streams[w.Stream]
		if s == nil {
			s = new(crossedStream)
			c.streams[w.Stream], c.bytes = s, c.bytes+keptBytes
		}
		if w.Seq > s.last {
			s.writes, s.last = append(s.writes, crossedWrite{w, ws[min(i+1, len(ws)-1)].Stream}), w.Seq
			c.writes, c.bytes = c.writes+1, c.bytes+keptSize(w)
		}
	}
}

func keptSize(w *bayou.Write) int { return keptBytes + len(w.ID) + len(w.Body) }

// take returns a write, or the zero value, and forgets its stream up to there.
func (c *Crossed) take(name bayou.Name) crossedWrite {
	if c == nil {
		return crossedWrite{}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.takeLocked(name)
}

func (c *Crossed) takeLocked(name bayou.Name) (found crossedWrite) {
	for s := c.streams[name.Stream]; s != nil && len(s.writes) > 0 && s.writes[0].Seq <= name.Seq; {
		if s.writes[0].Seq == name.Seq {
			found = s.writes[0]
		}
		c.writes, c.bytes = c.writes-1, c.bytes-keptSize(s.writes[0].Write)
		if s.writes[0], s.writes = (crossedWrite{}), s.writes[1:]; len(s.writes) == 0 {
			s.writes = nil
		}
	}
	return found
}

func (c *Crossed) isEmpty() bool {
	if c == nil {
		return true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.writes == 0
}

// HasAny reports whether it keeps any of the writes of some streams, up to these.
func (c *Crossed) HasAny(upTo func() []bayou.Name) bool {
	if c.isEmpty() {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.ContainsFunc(upTo(), func(tip bayou.Name) bool {
		s := c.streams[tip.Stream]
		return s != nil && len(s.writes) > 0 && s.writes[0].Seq <= tip.Seq
	})
}

// Forget is told of commits that have crossed in the order of the log. No result for those, or for any
// write before them, can follow.
func (c *Crossed) Forget(committed iter.Seq[bayou.Name]) {
	if c.isEmpty() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for name := range committed {
		c.takeLocked(name)
	}
}
