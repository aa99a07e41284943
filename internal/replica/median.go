package replica

import (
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
)

func (c medianClock) own() time.Time { return c.Wall().Round(0).Add(-c.Now()) }

// tick tells the voters in reach the time, if that is due.
func (c medianClock) tick() {
	if c.Self.Role == wire.Laptop {
		return
	}
	now, own, every := c.Now(), c.own(), clockToldEveryFar
	if c.isVoter() {
		every = reportEvery
	}
	for _, l := range c.links.open {
		if !l.toVoter() || !l.session.Answered() || own.Sub(l.clock.told).Abs() < clockJumpMin && now-l.clock.toldAt < every {
			continue
		}
		l.clock.told, l.clock.toldAt = own, now
		clocks := wire.Clocks{{Milli: own.Add(now).UnixMilli()}}
		for _, server := range c.links.open {
			if zero, heard := server.clock.heard[server.key.Name]; heard && !server.toVoter() {
				clocks = append(clocks, wire.Clock{Name: server.key.Name, Milli: zero.Add(now).UnixMilli()})
			}
		}
		l.session.Send(clocks)
	}
}

// hear takes a peer's word for its own clock, and a voter's for those of the servers too.
func (c medianClock) hear(l *Link, clocks wire.Clocks) {
	if !c.isVoter() || l.key.Role == wire.Laptop {
		return
	}
	l.clock.heard = map[string]time.Time{}
	for _, clock := range clocks[:min(len(clocks), sitesMax)] {
		if zero := time.UnixMilli(clock.Milli).Add(-c.Now()); clock.Name == "" {
			l.clock.heard[l.key.Name] = zero
		} else if l.toVoter() {
			l.clock.heard[clock.Name] = zero
		}
	}
}

// read returns the median. Of two clocks in the middle it takes the nearer to its own, so that a lone server can't overrule a lone voter.
func (c medianClock) read() time.Time {
	own := c.own()
	byName := map[string]time.Time{c.Self.Name: own}
	for _, l := range c.links.open {
		for name, zero := range l.clock.heard {
			if _, known := byName[name]; !known || name == l.key.Name {
				byName[name] = zero
			}
		}
	}
	zeros := slices.SortedFunc(maps.Values(byName), time.Time.Compare)
	lower, upper := zeros[(len(zeros)-1)/2], zeros[len(zeros)/2]
	if upper.Sub(own).Abs() < lower.Sub(own).Abs() {
		return upper.Add(c.Now())
	}
	return lower.Add(c.Now())
}
