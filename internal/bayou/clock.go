package bayou

import "time"

// A Stamp orders tentative writes: a count of seconds since 1970 in its high bits, and
// a Lamport counter in its low StampCounterBits.
type Stamp uint64

const (
	StampCounterBits = 20

	wallSecondsMax = 1 << 40 // in the year 36812
	// leadMax is how far ahead of the wall a clock follows others. No wrong wall clock gets there.
	leadMax = 1 << 62
)

// Time returns the second in which a write was accepted, by the fastest clock that its
// replica had heard of.
func (s Stamp) Time() time.Time { return time.Unix(int64(s>>StampCounterBits), 0) }

// clock is a hybrid logical clock. A wrong wall clock costs fairness, never safety.
type clock struct {
	last, observed Stamp
	ignores        func(*Write) bool // or nil
}

// IgnoreStamps names the writes that later ones needn't follow, so that their stamps don't spread.
func (l *Log) IgnoreStamps(void func(*Write) bool) { l.clock.ignores = void }

func (l *Log) observe(w *Write) {
	if c := &l.clock; w.Stamp > c.observed && (c.ignores == nil || !c.ignores(w)) {
		c.observe(w.Stamp)
	}
}

func (c *clock) observe(s Stamp) { c.observed = max(c.observed, s) }

// preciseBelow is the length of tail up to which stamps tell milliseconds apart. Those
// are ten bits of noise for an uplink to carry, and by the time a backlog has built up,
// clocks that have had no link are a second out anyway.
const preciseBelow = 1024

// next returns a stamp above every one observed. But a hostile peer could push the clock
// to its end, where names alone would order writes. So it forgets what is past leadMax.
func (c *clock) next(wall time.Time, precise bool) Stamp {
	now := Stamp(min(max(wall.Unix(), 0), wallSecondsMax)) << StampCounterBits
	if precise {
		now += Stamp(wall.Nanosecond() / 1e6)
	}
	c.observed = min(c.observed, now+leadMax)
	c.last = max(c.last+1, c.observed+1, now)
	return c.last
}
