package replica

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"emberline/internal/wire"
)

// A medianClock gives the primary the time of a commit. That is the median of the wall clocks of the voters and camp servers
// that are in touch, so that one wrong clock changes no final result.
//
// Each of them tells the voters that it is linked to what its clock says, and a voter carries that forward by its own monotonic clock. So a
// camp's server speaks again only when its clock has been set, or now and then against drift. Voters pass on what they hear from
// the servers, since those need not be linked to the primary itself.
type medianClock struct {
	*env
	links *links

	lookedAt         time.Duration
	ownThen          time.Time
	pausedAt, wokeAt time.Duration // the last pause, in which the monotonic clock ran on
	leaptAt          time.Duration // when the wall clock last leapt ahead of the monotonic one; zero if it never has

	// agreed is the last median that a second clock bore out, and ownAgreed is this replica's clock then.
	// It outlasts the links, so that a clock which was outvoted doesn't win when the others are out of touch.
	agreed, ownAgreed time.Time
}

// A clockLink is what a link was last told of the time, and what it has said. A wall clock is kept as the time that it
// would have shown when this replica's monotonic clock was at zero.
type clockLink struct {
	told   time.Time
	toldAt time.Duration
	heard  map[string]time.Time // by the name of the clock's replica
}

const (
	// clockJumpMin is the least change of a wall clock that is told at once.
	clockJumpMin = 2 * time.Second
	// clockToldEveryFar is for a camp's uplink. Voters tell each other every reportEvery.
	clockToldEveryFar = 10 * time.Minute
	// drainMax is how long a replica that wakes may take to read what has waited in its connections.
	drainMax = 2 * time.Second
	// agreementMax is how far apart two clocks may be that bear each other out.
	agreementMax = time.Minute
	// agreedName stands for the agreed time among the clocks that a voter tells. No replica can have it.
	agreedName = "="
)

func (c *medianClock) own() time.Time { return c.Wall().Round(0).Add(-c.Now()) }

// look notices what has happened to this replica's own clocks. After a pause, a message can come before the first tick does.
func (c *medianClock) look() {
	now, own := c.Now(), c.own()
	if now-c.lookedAt > planGapMax {
		if c.lookedAt-c.wokeAt >= drainMax {
			c.pausedAt = c.lookedAt
		}
		c.wokeAt = now
	}
	if !c.ownThen.IsZero() && own.Sub(c.ownThen) >= clockJumpMin {
		c.leaptAt = now
	}
	c.lookedAt, c.ownThen = now, own
}

// doubts reports whether the times that a link has told may have been carried through a suspend, in which the monotonic
// clock stands still. That looks just like a wall clock that was set ahead, except that links don't outlive it.
func (c *medianClock) doubts(l *Link) bool {
	return c.leaptAt != 0 && l.clock.heard != nil && l.peer.HeardAt() < c.leaptAt+drainMax
}

// unsure reports whether commits must wait, until the links that outvote this replica's clock have been heard again or lost.
func (c *medianClock) unsure() bool {
	c.look()
	return slices.ContainsFunc(c.links.open, c.doubts) && c.Wall().Sub(c.read()) >= clockJumpMin
}

// tick tells the voters in reach the time, if that is due.
func (c *medianClock) tick() {
	if c.Self.Role == wire.Laptop {
		return
	}
	c.look()
	now, own, every := c.lookedAt, c.ownThen, clockToldEveryFar
	if c.isVoter() {
		every = reportEvery
		c.read() // a voter that follows must know the agreed time too
	}
	for _, l := range c.links.open {
		if !l.toVoter() || !l.session.Answered() || own.Sub(l.clock.told).Abs() < clockJumpMin && now-l.clock.toldAt < every {
			continue
		}
		l.clock.told, l.clock.toldAt = own, now
		clocks := wire.Clocks{{Milli: own.Add(now).UnixMilli()}}
		if !c.agreed.IsZero() {
			clocks = append(clocks, wire.Clock{Name: agreedName, Milli: c.agreed.Add(now).UnixMilli()})
		}
		for _, server := range c.links.open {
			if zero, heard := server.clock.heard[server.key.Name]; heard && !server.toVoter() && !c.doubts(server) {
				clocks = append(clocks, wire.Clock{Name: server.key.Name, Milli: zero.Add(now).UnixMilli()})
			}
		}
		l.session.Send(clocks)
	}
}

// hear takes a peer's word for its own clock, and a voter's for those of the servers too.
func (c *medianClock) hear(l *Link, clocks wire.Clocks) {
	if !c.isVoter() || l.key.Role == wire.Laptop {
		return
	}
	c.look()
	now, before := c.lookedAt, l.clock.heard
	var lateMax time.Duration
	if now-c.wokeAt < drainMax {
		lateMax = now - c.pausedAt
	}
	l.clock.heard = map[string]time.Time{}
	for _, clock := range clocks[:min(len(clocks), sitesMax)] {
		if clock.Name != "" && !l.toVoter() {
			continue
		}
		name, zero := cmp.Or(clock.Name, l.key.Name), time.UnixMilli(clock.Milli).Add(-now)
		// As far as a wait in the connection can explain that it is behind, it has not changed.
		behind := max(cmp.Or(before[name], c.agreed, c.ownThen).Sub(zero), 0)
		if behind > l.kind.Pace().Silence {
			behind = min(behind, lateMax)
		}
		l.clock.heard[name] = zero.Add(behind)
	}
}

// read returns the median. Of two clocks in the middle it takes the nearer to the agreed time. A voter that has just started
// has that from another, or else goes by its own clock, so that a lone server can't overrule a lone voter.
func (c *medianClock) read() time.Time {
	own := c.own()
	byName := map[string]time.Time{c.Self.Name: own}
	for _, l := range c.links.open {
		for name, zero := range l.clock.heard {
			if _, known := byName[name]; !known || name == l.key.Name {
				byName[name] = zero
			}
		}
	}
	agreed := cmp.Or(c.agreed, byName[agreedName], own)
	delete(byName, agreedName)
	if len(byName) == 1 && own.Sub(c.ownAgreed).Abs() < clockJumpMin {
		return agreed.Add(c.Now()) // until somebody sets the clock
	}
	zeros := slices.SortedFunc(maps.Values(byName), time.Time.Compare)
	middle := (len(zeros) - 1) / 2
	if upper := len(zeros) / 2; zeros[upper].Sub(agreed).Abs() < zeros[middle].Sub(agreed).Abs() {
		middle = upper
	}
	median := zeros[middle]
	bearsOut := func(zero time.Time) bool { return zero.Sub(median).Abs() <= agreementMax }
	if slices.ContainsFunc(slices.Delete(zeros, middle, middle+1), bearsOut) && !slices.ContainsFunc(c.links.open, c.doubts) {
		c.agreed, c.ownAgreed = median, own
	}
	return median.Add(c.Now())
}
