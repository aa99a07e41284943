package clock

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"emberline/internal/auth"
	"emberline/internal/replica/local"
)

// A medianClock gives the primary the time of a commit. That is the median of the wall clocks of the voters and camp servers
// that are in touch, so that one wrong clock changes no final result.
//
// Each of them tells the voters that it is linked to what its clock says, and a voter carries that forward by its own monotonic clock. So a
// camp's server speaks again only when its clock has been set, or now and then against drift. Voters pass on what they hear from
// the servers, since those need not be linked to the primary itself.
type medianClock struct {
	*local.Env
	links       Links
	revocations *auth.Watch

	lookedAt         time.Duration
	ownThen          time.Time
	pausedAt, wokeAt time.Duration // the last pause, in which the monotonic clock ran on
	jumpedAt         time.Duration // when the wall clock last jumped ahead of the monotonic one; zero if it never has
	jumped           time.Duration // by how much it has in all

	// agreed is the last median that a second clock bore out, and ownAgreed is this replica's clock then.
	// It outlasts the links, so that a clock which was outvoted doesn't win when the others are out of touch.
	agreed, ownAgreed time.Time
	// known is the last time that acceptClock had from other clocks. It misses sleep and time switched off, so it is ahead of the truth only if those were.
	known time.Time
	// told is the last such time that came from a voter.
	told time.Time
	// slowBy is how far this replica's clock was behind known, if a wrong zone can explain it.
	slowBy time.Duration
	rival  *rivalClock // counts only while no time is agreed

	heardNews bool // a link has told a time since the acceptClock last reckoned

	// kept is the last median. A primary asks for each batch, and the answer changes only with a clock or a link.
	kept struct {
		good        bool
		median, own time.Time
		changes     uint64 // of the links
	}

	errors        clockErrors
	errorsChanged bool // since they were saved
	// sets counts how often this replica's clock has been seen to be set. setsThen has each neighbour's count when its error was noted.
	sets     int64
	setsThen map[string]int64
}

const (
	// drainMax is how long a replica that wakes may take to read what has waited in its connections.
	drainMax = 2 * time.Second
	// agreementMax is how far apart two clocks may be that bear each other out.
	agreementMax = time.Minute
)

func (c *medianClock) own() time.Time { return c.Wall().Round(0).Add(-c.Now()) }

// look notices what has happened to this replica's own clocks. After a pause, a message can come before the first tick does.
func (c *medianClock) look() {
	now, own := c.Now(), c.own()
	if now-c.lookedAt > local.TickGapMax {
		if c.lookedAt-c.wokeAt >= drainMax {
			c.pausedAt = c.lookedAt
		}
		c.wokeAt = now
	}
	set := c.ownThen.Sub(own) > agreementMax // a jump ahead may be only a suspend
	if !c.ownThen.IsZero() && own.Sub(c.ownThen) >= clockJumpMin {
		c.jumpedAt, c.jumped = now, c.jumped+own.Sub(c.ownThen)
		if agree(own, c.ownThen.Add(c.slowBy)) {
			c.slowBy = 0 // somebody has set it right
			set = set || own.Sub(c.ownThen) > agreementMax
		}
	}
	if set {
		c.sets++
	}
	c.lookedAt, c.ownThen = now, own
}

// Slept returns how long the machine may have been suspended in this run, unseen by the monotonic clock. A wall clock that was set ahead counts too.
func (c *medianClock) Slept() time.Duration {
	c.look()
	return c.jumped
}

// doubts reports whether the times that a link has told may have been carried through a suspend, in which the monotonic
// clock stands still. That looks just like a wall clock that was set ahead, except that links don't outlive it.
func (c *medianClock) doubts(l *Link) bool {
	return c.jumpedAt != 0 && l.heard != nil && l.Peer.HeardAt() < c.jumpedAt+drainMax
}

func (c *medianClock) doubtsAny() bool {
	return c.jumpedAt != 0 && c.links.Listed.Find(c.doubts) != nil
}

// CommitTime returns the median. Of two clocks in the middle it takes the nearer to the agreed time. A voter that has just started
// has that from another, or else goes by its own clock, so that a lone server can't overrule a lone voter.
func (c *medianClock) CommitTime() time.Time {
	own := c.own()
	if k := c.kept; k.good && k.changes == c.links.Changes() && own.Sub(k.own).Abs() < time.Millisecond {
		return k.median.Add(c.Now())
	}
	byName := map[string]time.Time{c.Self.Name: own}
	for l := range c.links.Listed.All {
		for name, zero := range l.heard {
			if _, known := byName[name]; !known || name == l.Key.Name {
				byName[name] = zero
			}
		}
	}
	agreed := cmp.Or(c.agreed, byName[agreedName])
	delete(byName, agreedName)
	if len(byName) == 1 && own.Sub(c.ownAgreed).Abs() < clockJumpMin {
		return cmp.Or(agreed, own).Add(c.Now()) // until somebody sets the clock
	}
	zeros := slices.SortedFunc(maps.Values(byName), time.Time.Compare)
	median, borneOut := medianOf(zeros, cmp.Or(agreed, own))
	for _, middle := range [...]time.Time{zeros[(len(zeros)-1)/2], zeros[len(zeros)/2]} {
		if other, borne := medianOf(zeros, middle); borne && !borneOut && agreed.IsZero() { // or commits would wait beside two clocks that agree
			median, borneOut = other, true
		}
	}
	if c.kept.good = borneOut && !c.doubtsAny(); c.kept.good {
		c.agreed, c.ownAgreed = median, own
		c.kept.median, c.kept.own, c.kept.changes = median, own, c.links.Changes()
	}
	return median.Add(c.Now())
}

// medianOf returns the middle of some sorted clocks, or of two in the middle the nearer to a time. It reports whether another agrees with it.
func medianOf(zeros []time.Time, near time.Time) (median time.Time, borneOut bool) {
	middle := (len(zeros) - 1) / 2
	if upper := len(zeros) / 2; zeros[upper].Sub(near).Abs() < zeros[middle].Sub(near).Abs() {
		middle = upper
	}
	median = zeros[middle]
	return median, middle > 0 && agree(zeros[middle-1], median) || middle+1 < len(zeros) && agree(zeros[middle+1], median)
}

func agree(a, b time.Time) bool { return a.Sub(b).Abs() <= agreementMax }
