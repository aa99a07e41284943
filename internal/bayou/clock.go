package bayou

import "time"

// A Stamp orders tentative writes: a count of ticks since 1970 in its high bits, and
// a Lamport counter in its low StampCounterBits.
type Stamp uint64

const (
	// StampTick is as fine as people can tell who was first. Every halving would
	// cost one more bit per write on a camp's uplink.
	StampTick        = 100 * time.Millisecond
	StampCounterBits = 20

	// wallTicksMax is in the year 5454, and leaves the counter 2^63 steps to climb.
	wallTicksMax = 1 << 40
	stampMax     = ^Stamp(0)
)

// clock is a hybrid logical clock. A wrong wall clock costs fairness, never safety.
type clock struct{ last Stamp }

func (c *clock) observe(s Stamp) { c.last = max(c.last, s) }

// next returns a stamp above every one observed. Should a broken peer have pushed the
// clock to its end, it stays there, and names alone order the writes.
func (c *clock) next(wall time.Time) Stamp {
	if c.last < stampMax {
		c.last++
	}
	ticks := min(max(wall.UnixMilli()/StampTick.Milliseconds(), 0), wallTicksMax)
	c.observe(Stamp(ticks) << StampCounterBits)
	return c.last
}
