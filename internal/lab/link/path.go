package link

import (
	"sync"
	"time"
)

const (
	// A 1,500-byte packet holds IP and TCP headers with timestamps, and this much data.
	segmentBytes = 1448
	headerBytes  = 52

	// Connections take turns on a wire, each for about this long but for at
	// least one segment. Shorter turns would cost more wake-ups.
	turn           = 4 * time.Millisecond
	packetBytesMax = 45 * segmentBytes

	// One direction of a connection holds a bandwidth-delay product plus this slack.
	windowSlackBytes = 64 << 10
	windowBytesMax   = 4 << 20
)

// onWire returns what a payload costs on a link. An empty one is a SYN or a FIN.
func onWire(payload int) int {
	segments := max(1, (payload+segmentBytes-1)/segmentBytes)
	return payload + segments*headerBytes
}

// A wire is one direction of a site's link.
type wire struct {
	bits    int64     // per second; 0 is unlimited
	free    time.Time // when it has sent all that it was given
	carried uint64
	cut     bool
	healed  time.Time // when the last cut ended
}

// carry books the wire for a payload that is ready at the given time, and
// returns when its last bit has passed. The time may lie in the past: that way
// a late timer costs the link no capacity, and lateness never adds up.
func (w *wire) carry(payload int, ready time.Time) time.Time { return w.book(onWire(payload), ready) }

// book is carry for a size that includes the headers.
func (w *wire) book(size int, ready time.Time) time.Time {
	w.carried += uint64(size)
	if w.bits <= 0 {
		return ready
	}
	w.free = later(ready, w.free).Add(time.Duration(size) * 8 * time.Second / time.Duration(w.bits))
	return w.free
}

func (w *wire) heal(now time.Time) {
	if w.cut {
		w.cut, w.healed = false, now
	}
}

func (w *wire) cutSince(t time.Time) bool { return w.cut || w.healed.After(t) }

// A path leads up from one site and down to another.
type path struct {
	mu       *sync.Mutex // the network's
	from, to *site
}

func (p path) reverse() path { return path{p.mu, p.to, p.from} }

func (p path) carryUp(payload int, ready time.Time) time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.from.up.carry(payload, ready)
}

func (p path) carryDown(payload int, ready time.Time) time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.to.down.carry(payload, ready)
}

// cutSince reports whether the path has been cut at any moment from t to now.
func (p path) cutSince(t time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.from.up.cutSince(t) || p.to.down.cutSince(t)
}

func (p path) roundTrip() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.from.kind == Camp && p.to.kind == Camp:
		return p.from.roundTrip + p.to.roundTrip
	case p.from.kind == Camp:
		return p.from.roundTrip
	case p.to.kind == Camp:
		return p.to.roundTrip
	}
	return max(p.from.roundTrip, p.to.roundTrip)
}

// bytesIn returns what the slower of the two wires carries in d, up to limit.
func (p path) bytesIn(d time.Duration, limit int) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	bytes := float64(limit)
	for _, bits := range []int64{p.from.up.bits, p.to.down.bits} {
		if bits > 0 {
			bytes = min(bytes, float64(bits)/8*d.Seconds())
		}
	}
	return int(bytes)
}

// packetBytes returns the whole segments that fit in one turn.
func (p path) packetBytes() int {
	return max(1, p.bytesIn(turn, packetBytesMax)/segmentBytes) * segmentBytes
}

func (p path) windowBytes() int {
	return p.bytesIn(p.roundTrip(), windowBytesMax) + windowSlackBytes
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
