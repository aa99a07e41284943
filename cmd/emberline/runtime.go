package main

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"emberline/internal/node"
	"emberline/internal/trust"
)

// A gear is how the Go runtime trades speed for thrift. GOGC and GOMAXPROCS in the
// environment override it. journal/laptop-cost.md has the measurements.
type gear struct {
	gcPercent int
	procsMax  int
}

var (
	// While history is restored the heap only grows, and collecting finds little.
	starting = gear{gcPercent: 100, procsMax: 4}
	// The heap is mostly calendars without pointers, which cost the collector little to
	// mark. Letting it double between collections, as Go does, would only waste memory.
	working = gear{gcPercent: 25, procsMax: 4}
	// A laptop that only keeps up sleeps between messages. A second processor would be
	// woken for each of them, and find nothing to do.
	cruising = gear{gcPercent: 15, procsMax: 1}
)

const (
	// A laptop cruises once it has allocated less than this for some checks in a row.
	// Catching up, long replays and eager clients all take several times as much.
	cruiseBytesPerCheck = 8 << 20
	cruiseChecks        = 5
	gearCheckEvery      = 500 * time.Millisecond
)

func (g gear) engage() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(g.gcPercent)
	}
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(startProcs, g.procsMax))
	}
}

var startProcs = runtime.GOMAXPROCS(0)

// shiftGears follows the node's work until ctx ends.
func shiftGears(ctx context.Context, n *node.Node, role string) {
	if role == trust.Voter {
		return // an office server has memory to spare, and collecting would delay heartbeats
	}
	for moved := n.Moved(); !n.Status().Ready; moved = n.Moved() {
		select {
		case <-moved:
		case <-ctx.Done():
			return
		}
	}
	working.engage()
	if role != trust.Laptop {
		return
	}

	checks := time.NewTicker(gearCheckEvery)
	defer checks.Stop()
	for calm, before := 0, allocatedBytes(); ; {
		select {
		case <-checks.C:
		case <-ctx.Done():
			return
		}
		now := allocatedBytes()
		if now-before > cruiseBytesPerCheck {
			if calm >= cruiseChecks {
				working.engage()
			}
			calm = 0
		} else if calm++; calm == cruiseChecks {
			debug.FreeOSMemory()
			cruising.engage()
		}
		before = now
	}
}

func allocatedBytes() uint64 {
	sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}
