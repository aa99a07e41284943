// Package clock tells the time to a replica whose wall clock may be wrong by hours or years. It has three answers:
//
//   - CommitTime is the median of the voters' and servers' clocks (median.go).
//   - AcceptTime is the best that a replica has, even when it is cut off (accept.go).
//   - TokenTime is never far ahead of the primary's (expiry.go).
//
// Replicas tell each other their clocks for that (told.go). A LastContact says how old the replica's answers are. These invariants hold:
//
//  1. One wrong clock dates no commit. If two differ and nothing bears either out, commits wait (dispute.go).
//  2. A laptop may be stolen. Its clock can bear a voter's out or help to make it wait, but never gives it another time.
//  3. A clock that is known to be wrong by some amount, and still is, counts as agreeing (errors.go).
//  4. The order of writes and commits rests on none of this.
package clock

import (
	"errors"
	"time"

	"emberline/internal/auth"
	"emberline/internal/replica/link"
	"emberline/internal/replica/local"
)

// A Clock is one replica's knowledge of the time.
type Clock struct {
	acceptClock
	cluster clusterClock
}

// Links are the connections over which clocks are compared.
type Links struct {
	Listed  link.List[Link] // all but a voter's links to far laptops
	Changes func() uint64   // differs whenever one of those has ended
}

// A Boot is a span in which the machine was never off, and so kept time. The zero value is unknown.
type Boot struct {
	ID  string
	Ran time.Duration // how long it had lasted when the monotonic clock was at zero
}

// Load returns a clock that knows what the last run has noted.
func Load(e *local.Env, links Links, revocations *auth.Watch, boot Boot) (*Clock, error) {
	median := &medianClock{Env: e, links: links, revocations: revocations, errors: clockErrors{}, setsThen: map[string]int64{}}
	c := &Clock{acceptClock: acceptClock{medianClock: median, boot: boot}}
	return c, errors.Join(c.cluster.load(e), c.load())
}

// Tick keeps the known time on disk, and tells it to those of some links that are due.
func (c *Clock) Tick(inTurn link.List[Link]) {
	c.tick(inTurn)
	c.cluster.noteIfDue(c.Env)
}
