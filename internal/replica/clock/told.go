package clock

import (
	"cmp"
	"time"

	"emberline/internal/replica/link"
	"emberline/internal/replica/local"
	"emberline/internal/wire"
)

// This file has what replicas tell each other of the time.

// A Link is what a link was last told of the time, and what it has said. A wall clock is kept as the time that it
// would have shown when this replica's monotonic clock was at zero.
type Link struct {
	*link.Link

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
	// clockToldEvery is against drift. Voters tell each other every local.ReportEvery.
	clockToldEvery = 10 * time.Minute
	// agreedName stands for the agreed time among the clocks that are told. No replica can have it.
	agreedName = "="
	// setsName likewise stands for the count of how often the sender's clock has been set. It comes last, and never from a voter,
	// whose every name release 0.3.1 takes for a clock.
	setsName = "#"
)

// tellAll tells the time to each link that is due. The agreed time is zero if there is none.
func (c *medianClock) tellAll(links link.List[Link], agreed time.Time) {
	if c.IsVoter() {
		c.CommitTime() // a voter that follows must know the agreed time too
	}
	for l := range links.All {
		every, agreed := clockToldEvery, agreed
		if c.IsVoter() && l.ToVoter() {
			every, agreed = local.ReportEvery, c.agreed
		}
		// A far laptop's clock counts for nothing, so it speaks only to be told the time again.
		if c.Self.Role == wire.Laptop && l.ToVoter() && l.Peer.Far() && (c.jumpedAt <= l.heardAt || l.toldAt > l.heardAt) {
			continue
		}
		changed := c.ownThen.Sub(l.told).Abs() >= clockJumpMin || agreed.Sub(l.toldAgreed).Abs() > agreementMax/2
		if l.Session.Answered() && (changed || c.lookedAt-l.toldAt >= every) {
			c.tell(l, agreed)
		}
	}
}

// Open tells a voter the time ahead of any write, since those may have to wait for it.
func (c *medianClock) Open(l *Link) {
	if c.Self.Role == wire.Camp && l.ToVoter() {
		c.tell(l, time.Time{})
	}
}

func (c *medianClock) tell(l *Link, agreed time.Time) {
	c.look()
	now := c.lookedAt
	l.told, l.toldAgreed, l.toldAt = c.ownThen, agreed, now
	clocks := wire.Clocks{{Milli: c.ownThen.Add(now).UnixMilli()}}
	if !agreed.IsZero() {
		clocks = append(clocks, wire.Clock{Name: agreedName, Milli: agreed.Add(now).UnixMilli()})
	}
	if c.IsVoter() && l.ToVoter() {
		for server := range c.links.Listed.All {
			if zero, heard := server.heard[server.Key.Name]; heard && !server.ToVoter() && !c.doubts(server) {
				clocks = append(clocks, wire.Clock{Name: server.Key.Name, Milli: zero.Add(now).UnixMilli()})
			}
		}
	}
	if !c.IsVoter() && c.sets > 0 {
		clocks = append(clocks, wire.Clock{Name: setsName, Milli: c.sets})
	}
	l.Session.Send(clocks)
}

// Hear takes a peer's word for its own clock, and a voter's for all that it tells. A laptop also takes the agreed
// time from its site's server. A voter takes no time from a laptop, since there are many and any may be stolen; see laptopsAt.
func (c *medianClock) Hear(l *Link, clocks wire.Clocks) {
	c.look()
	c.heardNews, c.kept.good = true, false
	if c.shows(l, c.ownThen) { // the link has lasted, so any change is at its other end
		defer c.measure(l)
	}
	c.hearSets(l, clocks)
	if c.IsVoter() && l.Key.Role == wire.Laptop {
		l.told = time.Time{}
		if len(clocks) > 0 && !l.Peer.Far() {
			l.laptop, l.heardAt = time.UnixMilli(clocks[0].Milli).Add(-c.Now()), c.Now()
		}
		return
	}
	now, before := c.lookedAt, l.heard
	var lateMax time.Duration
	// A server's first reading leaves with its Hello, and so may be older than its link is at the voter.
	if now-c.wokeAt < drainMax && (l.Peer.Opened < c.wokeAt || c.IsVoter()) {
		lateMax = now - c.pausedAt
	}
	ownServer := c.Self.Role == wire.Laptop && l.Key.Role == wire.Camp && !l.Peer.Far() && !l.Posing()
	l.heard, l.heardAt, l.vouched = map[string]time.Time{}, now, time.Time{}
	for _, clock := range clocks[:min(len(clocks), wire.MembersMax)] {
		name, zero := cmp.Or(clock.Name, l.Key.Name), time.UnixMilli(clock.Milli).Add(-now)
		if name == agreedName {
			l.vouched = zero
		}
		if clock.Name != "" && !l.ToVoter() && !(ownServer && name == agreedName) {
			continue
		}
		// As far as a wait in the connection can explain that it is behind, it has not changed.
		behind := max(cmp.Or(before[name], c.agreed, c.ownThen).Sub(zero), 0)
		if behind > l.Kind.Pace().Silence {
			behind = min(behind, lateMax)
		}
		l.heard[name] = zero.Add(behind)
	}
	c.noteRival()
	// A peer whose clock has jumped can't tell that from a suspend, and so needs the time again.
	if was, known := before[l.Key.Name]; known && !l.ToVoter() && l.heard[l.Key.Name].Sub(was) >= clockJumpMin/2 {
		l.told = time.Time{}
	}
}
