package replica

import (
	"cmp"
	"time"

	"emberline/internal/wire"
)

// This file has what replicas tell each other of the time.

// A clockLink is what a link was last told of the time, and what it has said. A wall clock is kept as the time that it
// would have shown when this replica's monotonic clock was at zero.
type clockLink struct {
	told, toldAgreed time.Time
	toldAt           time.Duration

	heard   map[string]time.Time // by the name of the clock's replica
	heardAt time.Duration
	vouched time.Time // at a voter, the time on which a server says that its camp agrees
	laptop  time.Time // at a voter, the clock of a laptop of its site
	sets    int64     // as in medianClock
}

const (
	// clockJumpMin is the least change of a wall clock that is told at once.
	clockJumpMin = 2 * time.Second
	// clockToldEvery is against drift. Voters tell each other every reportEvery.
	clockToldEvery = 10 * time.Minute
	// agreedName stands for the agreed time among the clocks that are told. No replica can have it.
	agreedName = "="
	// setsName likewise stands for the count of how often the sender's clock has been set. It comes last, and never from a voter,
	// whose every name release 0.3.1 takes for a clock.
	setsName = "#"
)

// tellAll tells the time to each link that is due. The agreed time is zero if there is none.
func (c *medianClock) tellAll(links []*Link, agreed time.Time) {
	if c.isVoter() {
		c.read() // a voter that follows must know the agreed time too
	}
	for _, l := range links {
		every, agreed := clockToldEvery, agreed
		if c.isVoter() && l.ToVoter() {
			every, agreed = reportEvery, c.agreed
		}
		// A far laptop's clock counts for nothing, so it speaks only to be told the time again.
		if c.Self.Role == wire.Laptop && l.ToVoter() && l.Peer.Far() && (c.leaptAt <= l.clock.heardAt || l.clock.toldAt > l.clock.heardAt) {
			continue
		}
		changed := c.ownThen.Sub(l.clock.told).Abs() >= clockJumpMin || agreed.Sub(l.clock.toldAgreed).Abs() > agreementMax/2
		if l.Session.Answered() && (changed || c.lookedAt-l.clock.toldAt >= every) {
			c.tell(l, agreed)
		}
	}
}

// open tells a voter the time ahead of any write, since those may have to wait for it.
func (c *medianClock) open(l *Link) {
	if c.Self.Role == wire.Camp && l.ToVoter() {
		c.tell(l, time.Time{})
	}
}

func (c *medianClock) tell(l *Link, agreed time.Time) {
	c.look()
	now := c.lookedAt
	l.clock.told, l.clock.toldAgreed, l.clock.toldAt = c.ownThen, agreed, now
	clocks := wire.Clocks{{Milli: c.ownThen.Add(now).UnixMilli()}}
	if !agreed.IsZero() {
		clocks = append(clocks, wire.Clock{Name: agreedName, Milli: agreed.Add(now).UnixMilli()})
	}
	if c.isVoter() && l.ToVoter() {
		for _, server := range c.links.listed {
			if zero, heard := server.clock.heard[server.Key.Name]; heard && !server.ToVoter() && !c.doubts(server) {
				clocks = append(clocks, wire.Clock{Name: server.Key.Name, Milli: zero.Add(now).UnixMilli()})
			}
		}
	}
	if !c.isVoter() && c.sets > 0 {
		clocks = append(clocks, wire.Clock{Name: setsName, Milli: c.sets})
	}
	l.Session.Send(clocks)
}

// hear takes a peer's word for its own clock, and a voter's for all that it tells. A laptop also takes the agreed
// time from its site's server. A voter takes no time from a laptop, since there are many and any may be stolen; see laptopsAt.
func (c *medianClock) hear(l *Link, clocks wire.Clocks) {
	c.look()
	c.heardNews, c.kept.good = true, false
	if c.shows(l, c.ownThen) { // the link has lasted, so any change is at its other end
		defer c.measure(l)
	}
	c.hearSets(l, clocks)
	if c.isVoter() && l.Key.Role == wire.Laptop {
		l.clock.told = time.Time{}
		if len(clocks) > 0 && !l.Peer.Far() {
			l.clock.laptop, l.clock.heardAt = time.UnixMilli(clocks[0].Milli).Add(-c.Now()), c.Now()
		}
		return
	}
	now, before := c.lookedAt, l.clock.heard
	var lateMax time.Duration
	// A server's first reading leaves with its Hello, and so may be older than its link is at the voter.
	if now-c.wokeAt < drainMax && (l.Peer.Opened < c.wokeAt || c.isVoter()) {
		lateMax = now - c.pausedAt
	}
	ownServer := c.Self.Role == wire.Laptop && l.Key.Role == wire.Camp && !l.Peer.Far() && !l.Posing()
	l.clock.heard, l.clock.heardAt, l.clock.vouched = map[string]time.Time{}, now, time.Time{}
	for _, clock := range clocks[:min(len(clocks), sitesMax)] {
		name, zero := cmp.Or(clock.Name, l.Key.Name), time.UnixMilli(clock.Milli).Add(-now)
		if name == agreedName {
			l.clock.vouched = zero
		}
		if clock.Name != "" && !l.ToVoter() && !(ownServer && name == agreedName) {
			continue
		}
		// As far as a wait in the connection can explain that it is behind, it has not changed.
		behind := max(cmp.Or(before[name], c.agreed, c.ownThen).Sub(zero), 0)
		if behind > l.Kind.Pace().Silence {
			behind = min(behind, lateMax)
		}
		l.clock.heard[name] = zero.Add(behind)
	}
	c.noteRival()
	// A peer whose clock has leapt can't tell that from a suspend, and so needs the time again.
	if was, known := before[l.Key.Name]; known && !l.ToVoter() && l.clock.heard[l.Key.Name].Sub(was) >= clockJumpMin/2 {
		l.clock.told = time.Time{}
	}
}
