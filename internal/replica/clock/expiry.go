package clock

import (
	"time"

	"emberline/internal/replica/flush"
	"emberline/internal/replica/local"
	"emberline/internal/replica/notes"
)

// A clusterClock is the primary's time as this replica knows it: what the last beacon said, and how
// long the replica has run since. It stands still while the machine is off, so it errs only
// toward the past. Its one use is to keep a wall clock that is far ahead from ending a crew's token.
type clusterClock struct {
	said  int64         // seconds since 1970; zero if there has never been a beacon
	at    time.Duration // when that was the time
	noted int64
}

const (
	// wallLeadMax is how far a wall clock may be ahead of the cluster's and still be believed. It
	// covers the age of a beacon on arrival.
	wallLeadMax = time.Minute
	// clockNotedEvery is how much time a restart can lose.
	clockNotedEvery = 10 * time.Minute
)

func (c *clusterClock) load(e *local.Env) error {
	err := notes.Load(e.Tail, notes.Clock, &c.noted)
	c.said, c.at = c.noted, e.Now()
	return err
}

func (c *clusterClock) read(now time.Duration) time.Time { return time.Unix(c.said, 0).Add(now - c.at) }

// HearBeacon takes a beacon's time. In a site that is cut off the beacon may be days old, so there it
// never sets the clock back.
func (c *Clock) HearBeacon(said int64, cutOff bool) {
	if now := c.Now(); !cutOff || said > c.cluster.read(now).Unix() {
		c.cluster.said, c.cluster.at = said, now
	}
}

func (c *clusterClock) noteIfDue(e *local.Env) {
	now := c.read(e.Now())
	if c.said != 0 && now.Sub(time.Unix(c.noted, 0)).Abs() >= clockNotedEvery && e.Disk.Space() != flush.Full {
		c.noted = now.Unix()
		notes.Save(e.Tail, notes.Clock, c.noted)
	}
}

// TokenTime returns the time by which tokens expire here. A voter goes by its own clock.
func (c *Clock) TokenTime() time.Time {
	wall, latest := c.Wall(), c.cluster.read(c.Now()).Add(wallLeadMax)
	if c.IsVoter() || wall.Before(latest) {
		return wall
	}
	return latest
}
