package node

import (
	"time"

	"emberline/internal/bayou"
)

// A gatherer lets the segments of a flood collect in the connection, so that they are applied in runs. A replica
// that woke for each would find its caches cold each time. journal/applying-in-runs.md has the figures.
type gatherer struct {
	ends int // blocks in a row that have each ended a segment
}

const (
	// A flood has begun after so many segments.
	floodSegmentsMin = 8
	// gatherTime is about a dozen segments on a satellite link, which the sockets of a near link can hold.
	gatherTime = 40 * time.Millisecond
	// A replica that waits less than idleMin for a message is still warm, and may be what holds the flood up.
	idleMin = 300 * time.Microsecond
)

func (g *gatherer) note(b bayou.Block) {
	if g.ends++; !b.Seal.EndsSegment {
		g.ends = 0
	}
}

// gather comes before each message. It holds none up for longer than gatherTime.
func (g *gatherer) gather(await func() error) error {
	if g.ends < floodSegmentsMin {
		return nil
	}
	began := time.Now()
	err := await()
	if waited := time.Since(began); err == nil && waited >= idleMin {
		time.Sleep(gatherTime - waited)
	}
	return err
}
