package census

import (
	"maps"
	"slices"
	"time"

	"emberline/internal/auth"
	"emberline/internal/bayou"
	"emberline/internal/trust"
)

// Clones notices a key that is in use on two running machines, as after a disk was copied. Each new link
// of one ends that of the other, which looks like one machine that keeps reconnecting. But every start
// of a replica has a stream of its own, and a start that has been followed by another never comes back.
type Clones struct {
	byKey map[trust.KeyID]*starts

	name    string        // of the last clone that was found, or reported by a peer
	foundAt time.Duration // or zero
}

// starts are those of one key that have lately said Hello.
type starts struct {
	streams []bayou.Stream // the latest last
	returns int            // of one that another had followed
	at      time.Duration
}

const (
	// returnsMin is more than a Hello causes that was still on its way when its sender restarted.
	returnsMin  = 3
	startsMax   = 8
	cloneMemory = time.Minute
)

// Hear takes the stream in a peer's Hello, and reports whether the peer has just been found to be a clone.
func (c *Clones) Hear(key auth.Key, stream bayou.Stream, now time.Duration) (found bool) {
	maps.DeleteFunc(c.byKey, func(_ trust.KeyID, s *starts) bool { return now-s.at > cloneMemory })
	s := c.byKey[key.ID]
	if s == nil {
		if s = new(starts); c.byKey == nil {
			c.byKey = map[trust.KeyID]*starts{}
		}
		c.byKey[key.ID] = s
	}
	i := slices.Index(s.streams, stream)
	if s.at = now; i >= 0 && i == len(s.streams)-1 {
		return false
	}
	if i >= 0 {
		s.streams, s.returns = slices.Delete(s.streams, i, i+1), s.returns+1
	}
	s.streams = append(s.streams[max(0, len(s.streams)+1-startsMax):], stream)
	return i >= 0 && s.returns >= returnsMin
}

// Note raises the alarm, and reports whether it is news.
func (c *Clones) Note(name string, now time.Duration) bool {
	news := c.Alarm(now) == ""
	c.name, c.foundAt = name, now
	return news
}

// Alarm says what an operator is to do, unless no clone has lately been found.
func (c *Clones) Alarm(now time.Duration) string {
	if c.foundAt == 0 || now-c.foundAt > cloneMemory {
		return ""
	}
	return "two running machines are both " + c.name + ", as after a disk was copied, and keep ending each other's links. " +
		"No booking is lost by that. Once one of them has no tentative writes, stop it, and enrol it again under a name of its own"
}
