package clock

import (
	"maps"
	"time"

	"emberline/internal/wire"
)

// clockErrors has, by name, how many seconds ahead each wrong neighbour's clock was when this replica last knew the time.
// A clock that is still wrong by as much has kept time, and so bears a right one out instead of disputing it.
type clockErrors map[string]int64

// clockErrorsKept is how many are kept before those of replicas that are out of reach are forgotten.
const clockErrorsKept = 256

// neighbourClock returns the clock at the other end of a link, if it is of a kind whose error is kept. Otherwise it returns zero.
func (c *medianClock) neighbourClock(l *Link) time.Time {
	if c.IsVoter() || l.ToVoter() {
		return l.laptop
	}
	return l.heard[l.Key.Name]
}

// shows reports whether a neighbour's clock agrees with a time, as it is or with its known error.
func (c *medianClock) shows(l *Link, zero time.Time) bool {
	clock := c.neighbourClock(l)
	return !clock.IsZero() && (agree(clock, zero) || agree(clock.Add(-time.Duration(c.errors[l.Key.Name])*time.Second), zero))
}

// hearSets forgets the error of a clock that has been set since that was noted.
func (c *medianClock) hearSets(l *Link, clocks wire.Clocks) {
	l.sets = 0
	if n := len(clocks); n > 0 && clocks[n-1].Name == setsName {
		l.sets = clocks[n-1].Milli
	}
	if _, noted := c.errors[l.Key.Name]; noted && l.sets != c.setsThen[l.Key.Name] {
		delete(c.errors, l.Key.Name)
		c.errorsChanged = true
	}
}

// mayMeasure reports whether this replica's clock has the voters' time. Laptops must not lose their say against any other.
func (c *medianClock) mayMeasure() bool {
	if c.IsVoter() {
		return agree(c.CommitTime(), c.Wall())
	}
	return agree(c.told, c.ownThen)
}

// measureAll notes the error of each clock that was heard before a link last bore this replica's out. A later reading
// could follow a pause of the whole machine, which stops both of its clocks and shows only in that no link outlives it.
func (c *medianClock) measureAll() {
	checkedAt := time.Duration(-1)
	for l := range c.links.Listed.All {
		if c.shows(l, c.ownThen) || agree(l.heard[l.Key.Name], c.ownThen) || agree(l.vouched, c.ownThen) {
			checkedAt = max(checkedAt, l.Peer.HeardAt())
		}
	}
	for l := range c.links.Listed.All {
		if c.jumpedAt <= l.heardAt && l.heardAt <= checkedAt {
			c.measure(l)
		}
	}
}

func (c *medianClock) measure(l *Link) {
	clock, name := c.neighbourClock(l), l.Key.Name
	_, wasWrong := c.errors[name]
	switch {
	case clock.IsZero():
	case wasWrong && agree(clock, c.ownThen):
		delete(c.errors, name)
		c.errorsChanged = true
	case !c.shows(l, c.ownThen) && c.mayMeasure():
		if len(c.errors) >= clockErrorsKept {
			maps.DeleteFunc(c.errors, func(name string, _ int64) bool {
				return c.links.Listed.Find(func(l *Link) bool { return l.Key.Name == name }) == nil
			})
		}
		if off := clock.Unix() - c.ownThen.Unix(); off != c.errors[name] {
			c.errors[name], c.setsThen[name], c.errorsChanged = off, l.sets, true
		}
	}
}
