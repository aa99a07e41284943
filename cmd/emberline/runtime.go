package main

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/node"
	"emberline/internal/trust"
)

// A gear is how the Go runtime trades speed for thrift. GOGC and GOMAXPROCS in the
// environment override it. journal/laptop-cost.md and journal/applying-a-flood.md have the
// measurements.
type gear struct {
	gcPercent int
	procsMax  int
	roomMin   uint64 // bytes of garbage that a small heap may gather all the same
}

var (
	// While history is restored the heap only grows, and collecting finds little.
	starting = gear{gcPercent: 100, procsMax: 4, roomMin: 16 << 20}
	// Letting the heap double between collections, as Go does, would waste memory. With less room than
	// this, a flood or a long tail spends a fifth of its time collecting.
	working = gear{gcPercent: 50, procsMax: 4, roomMin: 16 << 20}
	// A camp server that only keeps up has mostly calendars without pointers, which cost little to mark.
	serving = gear{gcPercent: 25, procsMax: 4, roomMin: 32 << 20}
	// A laptop that only keeps up sleeps between messages. A second processor would be
	// woken for each of them, and find nothing to do.
	cruising = gear{gcPercent: 15, procsMax: 1, roomMin: 12 << 20}
	// An office server has memory to spare, and each collection delays commits and heartbeats. On a
	// crowded machine it also waits for every processor to be scheduled, and a voter has work for few.
	voting = gear{gcPercent: 100, procsMax: 12, roomMin: 256 << 20}
	// Garbage that comes without commits may be a stranger's requests, which must not fill the memory.
	attending = gear{gcPercent: 100, procsMax: 12, roomMin: 32 << 20}
)

const (
	// A replica is calm once it has allocated less than this for some checks in a row.
	// Catching up, long replays and eager clients all take several times as much.
	calmBytesPerCheck = 8 << 20
	// On a slow or crowded machine, catching up on ranges allocates no faster than that, but
	// shows in commits. The rush after a failover stays below this.
	calmCommitsPerCheck = 8000
	calmChecks          = 5
	gearCheckEvery      = 500 * time.Millisecond
)

// roomMax bounds the garbage that a large heap gathers between collections, as far as cruising would.
// Such a heap is a long backlog or a long history, and neither has much to mark.
const roomMax = 128 << 20

// fitted returns the gear for a live heap of so many bytes.
func (g gear) fitted(live uint64) gear {
	percent := uint64(g.gcPercent)
	if g.roomMin < roomMax {
		percent = min(percent, max(100*roomMax/(live+1), uint64(cruising.gcPercent)))
	}
	const step = 4 << 20 // so that the gear changes seldom. Go takes any heap to be that large
	g.gcPercent = int(max(percent, 100*g.roomMin/(live/step*step+step)))
	return g
}

// paced lets a large heap gather no more garbage than a second's, since one collection a second costs little.
func (g gear) paced(live, allocatedPerCheck uint64) gear {
	const step = 10 // percent, so that the gear changes seldom
	percent := int(100 * allocatedPerCheck * uint64(time.Second/gearCheckEvery) / (live + 1))
	g.gcPercent = min(g.gcPercent, max(percent/step*step, cruising.gcPercent))
	return g
}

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
		shiftVotersGears(ctx, n)
		return
	}
	for moved, collected := n.Moved(), nextCollection(); !n.Reach().Ready; moved = n.Moved() {
		select {
		case <-moved:
		case <-collected:
			collected = nextCollection()
			starting.fitted(readGauges(n).live).engage()
		case <-ctx.Done():
			return
		}
	}
	box := gearbox{laptop: role == trust.Laptop, gear: working, checked: readGauges(n)}
	engaged := working.fitted(box.checked.live)
	engaged.engage()

	checks := time.NewTicker(gearCheckEvery)
	defer checks.Stop()
	// A flood sets off a collection long before the next check, and one processor would lag it.
	for collected := nextCollection(); ; {
		before := box.gear
		select {
		case <-checks.C:
			box.check(readGauges(n))
		case <-collected:
			collected = nextCollection()
			box.shiftUp(readGauges(n))
		case <-ctx.Done():
			return
		}
		if box.gear != before && box.calm == calmChecks {
			debug.FreeOSMemory()
		}
		if g := box.fitted(); g != engaged {
			engaged = g
			g.engage()
		}
	}
}

// votersGear returns a voter's gear, given the gauges at its last two collections.
func votersGear(before, now gauges) gear {
	const busyCommitsMin = 500
	if now.commit < before.commit+busyCommitsMin {
		return attending.fitted(now.live)
	}
	return voting.fitted(now.live)
}

func shiftVotersGears(ctx context.Context, n *node.Node) {
	for engaged, before := (gear{}), readGauges(n); ; {
		collected, now := nextCollection(), readGauges(n)
		if g := votersGear(before, now); g != engaged {
			engaged = g
			engaged.engage()
		}
		before = now
		select {
		case <-collected:
		case <-ctx.Done():
			return
		}
	}
}

// A gearbox chooses the gear by the work that it sees.
type gearbox struct {
	laptop    bool
	gear      gear
	checked   gauges // at the last check
	calm      int    // checks in a row
	allocated uint64 // between the last two checks, or since then if that is more
	flooded   int    // checks for which a flood of commits still counts as going on
}

// floodRoomMin is the garbage that may gather during a flood, when a camp waits for the processor.
const floodRoomMin = 48 << 20

func (b *gearbox) fitted() gear {
	g := b.gear
	if b.flooded > 0 {
		g.roomMin = floodRoomMin
	} else {
		g = g.paced(b.checked.live, b.allocated)
	}
	return g.fitted(b.checked.live)
}

func (b *gearbox) check(now gauges) {
	if b.flooded = max(b.flooded-1, 0); !b.shiftUp(now) {
		b.calm = min(b.calm+1, calmChecks)
	}
	b.checked, b.allocated = now, now.allocated-b.checked.allocated
	switch {
	case b.calm < calmChecks:
	case b.laptop:
		b.gear = cruising
	default:
		b.gear = serving
	}
}

// shiftUp reports whether the time since the last check has been busy, and if so takes the gear for that.
func (b *gearbox) shiftUp(now gauges) bool {
	b.allocated = max(b.allocated, now.allocated-b.checked.allocated)
	if now.commit > b.checked.commit+calmCommitsPerCheck {
		b.flooded = calmChecks
	} else if now.allocated-b.checked.allocated <= calmBytesPerCheck {
		return false
	}
	b.calm, b.gear = 0, working
	return true
}

// gauges are what a gearbox goes by.
type gauges struct {
	commit    bayou.CSN
	allocated uint64 // bytes, ever
	live      uint64 // bytes, at the last collection
}

func readGauges(n *node.Node) gauges {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return gauges{n.Reach().Received, samples[0].Value.Uint64(), samples[1].Value.Uint64()}
}

// nextCollection returns a channel that the next collection closes.
func nextCollection() <-chan struct{} {
	done := make(chan struct{})
	runtime.AddCleanup(new(*byte), func(done chan struct{}) { close(done) }, done)
	return done
}
