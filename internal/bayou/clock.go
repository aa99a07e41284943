package bayou

import "time"

// A Stamp orders tentative writes: a count of ticks since 1970 in its high bits, and
// a Lamport counter in its low StampCounterBits.
type Stamp uint64

const (
	StampTick        = time.Second
	StampCounterBits = 20

	// wallTicksMax is in the year 36812, and leaves the counter 2^63 steps to climb.
	wallTicksMax = 1 << 40
	stampMax     = ^Stamp(0)
)

// Time returns the second in which a write was accepted, by the fastest clock that its
// replica had heard of.
func (s Stamp) Time() time.Time { return time.Unix(int64(s>>StampCounterBits), 0) }

// clock is a hybrid logical clock. A wrong wall clock costs fairness, never safety.
type clock struct{ last Stamp }

func (c *clock) observe(s Stamp) { c.last = max(c.last, s) }

// preciseBelow is the length of tail up to which stamps tell milliseconds apart. Those
// are ten bits of noise for an uplink to carry, and by the time a backlog has built up,
// clocks that have had no link are a second out anyway.
const preciseBelow = 1024

// next returns a stamp above every one observed. Should a broken peer have pushed the
// clock to its end, it stays there, and names alone order the writes.
func (c *clock) next(wall time.Time, precise bool) Stamp {
	if c.last < stampMax {
		c.last++
	}
	now := Stamp(min(max(wall.Unix(), 0), wallTicksMax)) << StampCounterBits
	if precise {
		now += Stamp(wall.Nanosecond() / 1e6)
	}
	c.observe(now)
	return c.last
}
