package clock

import (
	"fmt"
	"strings"
	"time"

	"emberline/internal/auth"
	"emberline/internal/wire"
)

// This file decides when a primary waits, because its clock is contradicted and no other bears it out.

// A rivalClock is that of a voter or server, as it was last heard while it disputed this replica's.
type rivalClock struct {
	key  auth.Key
	zero time.Time
}

// DisputeText begins the reason why a primary waits for a time to be agreed.
const DisputeText = "commits wait until two clocks agree"

// Unsure reports whether commits must wait: for a dispute to end, or until the links that outvote this replica's clock have been heard again or lost.
func (c *medianClock) Unsure() bool {
	c.look()
	if c.agreed.IsZero() {
		c.CommitTime()
	}
	witness, _, _ := c.witnessAgainst()
	return witness != "" || c.disputer() != nil || c.doubtsAny() && c.Wall().Sub(c.CommitTime()) >= clockJumpMin
}

// disputer returns a linked voter or server whose clock differs from this one or has yet to be heard, while no two have agreed. Either could be the wrong one.
func (c *medianClock) disputer() (found *Link) {
	if !c.agreed.IsZero() {
		return nil
	}
	for l := range c.links.Listed.All {
		if _, passedOn := l.heard[agreedName]; passedOn {
			return nil
		} else if l.Key.Role != wire.Laptop && !agree(l.heard[l.Key.Name], c.own()) && !agree(l.vouched, c.own()) {
			found = l
		}
	}
	return found
}

// noteRival keeps a dispute beyond the link over which it was heard.
func (c *medianClock) noteRival() {
	if l := c.disputer(); l == nil {
		c.rival = nil
	} else if zero, heard := l.heard[l.Key.Name]; heard {
		c.rival = &rivalClock{l.Key, zero}
	}
}

// alone reports whether no other voter's or server's clock is in reach of this voter.
func (c *medianClock) alone() bool {
	return c.links.Listed.Find(func(l *Link) bool { return l.heard != nil }) == nil
}

// laptopsAt returns the names of the site's laptops whose clocks agree with a time. A laptop may be stolen,
// so it can only bear a voter's time out or help to make it wait, and never gives it another.
func (c *medianClock) laptopsAt(zero time.Time) (names []string) {
	for l := range c.links.Listed.All {
		if c.shows(l, zero) {
			names = append(names, l.Key.Name)
		}
	}
	return names
}

// witnessAgainst names what contradicts the time of a voter that is alone, and says by how much and what would end that.
// It names nothing if a laptop bears that time out.
func (c *medianClock) witnessAgainst() (witness string, apart time.Duration, advice string) {
	if !c.alone() {
		return "", 0, ""
	}
	const setOrLink = "set this one, or if it is right, link a server or a laptop of its site"
	zero := c.CommitTime().Add(-c.Now())
	switch {
	case c.laptopsAt(zero) != nil:
		return "", 0, ""
	case c.known.Sub(zero) > agreementMax:
		return "the last two that agreed", c.known.Sub(zero), setOrLink
	case c.agreed.IsZero() && c.rival != nil && !agree(c.rival.zero, zero) && !c.revocations.Barred().Replica(c.rival.key):
		return c.rival.key.Name, c.rival.zero.Sub(zero), setOrLink
	}
	for l := range c.links.Listed.All {
		if l.laptop.IsZero() || c.known.Sub(l.laptop) > agreementMax {
			continue
		}
		if names := c.laptopsAt(l.laptop); len(names) > 1 || agree(l.laptop, c.agreed) {
			return l.Key.Name, l.laptop.Sub(zero), "set this one, or if it is right, set the date, time and zone of " + strings.Join(names, " or ")
		}
	}
	return "", 0, ""
}

// Explain says why commits wait for the time, if they do.
func (c *medianClock) Explain() string {
	witness, apart, advice := c.witnessAgainst()
	if l := c.disputer(); l != nil && l.heard != nil {
		witness, apart, advice = l.Key.Name, l.heard[l.Key.Name].Sub(c.own()), "set the wrong one"
	}
	if witness == "" {
		return ""
	}
	return fmt.Sprintf("%s: those of %s and %s are %v apart; %s", DisputeText, c.Self.Name, witness, apart.Abs().Round(time.Second), advice)
}
