package replica

import (
	"math"
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
)

// Progress is how far a replica is from having settled.
type Progress struct {
	ToSend  int           // tentative writes that have no final result yet
	ToFetch int           // commits that are known to be on their way
	Left    time.Duration // a guess; zero if nothing is left, or if there is no telling
}

// A gauge guesses how long it will take to settle, by how fast the two backlogs have lately shrunk.
// It measures their net change, so writes that keep coming are allowed for.
type gauge struct {
	at          time.Duration
	send, fetch backlog
}

type backlog struct {
	size int
	// Both fade, so that the last few seconds count most.
	shrunk, seconds float64
}

const (
	gaugeEvery  = 500 * time.Millisecond
	gaugeMemory = 5 * time.Second
	// backlogMin is less than a busy link always has in flight.
	backlogMin = 1000
)

// sample takes the present sizes. Time out of touch says nothing about the link.
func (g *gauge) sample(now time.Duration, inTouch bool, sizes func() (toSend, toFetch int)) {
	passed := now - g.at
	if passed < gaugeEvery {
		return
	}
	toSend, toFetch := sizes()
	g.at = now
	g.send.sample(toSend, passed, inTouch)
	g.fetch.sample(toFetch, passed, inTouch)
}

func (b *backlog) sample(size int, passed time.Duration, inTouch bool) {
	if !inTouch || b.size < backlogMin {
		*b = backlog{size: size}
		return
	}
	fade := math.Exp(-passed.Seconds() / gaugeMemory.Seconds())
	b.size, b.shrunk, b.seconds = size, b.shrunk*fade+float64(b.size-size), b.seconds*fade+passed.Seconds()
}

// left reports false for a backlog that isn't shrinking.
func (b *backlog) left() (time.Duration, bool) {
	switch {
	case b.size < backlogMin:
		return 0, true
	case b.shrunk < 1:
		return 0, false
	}
	return time.Duration(min(float64(b.size)*b.seconds/b.shrunk, 1e6) * float64(time.Second)), true
}

// left returns the longer of the two. While receipts take up the downlink, commits may not shrink at all.
func (g *gauge) left() time.Duration {
	send, sending := g.send.left()
	fetch, fetching := g.fetch.left()
	if !sending || !fetching {
		return 0
	}
	return max(send, fetch)
}

func (r *Replica) backlogs() (toSend, toFetch int) {
	return r.db.log.Unanswered() + r.db.log.ParkedCount(), max(int(r.horizon()-r.db.head())-r.db.log.Ahead(), 0)
}

// An owedLog leaves out the writes that a site can't count on to commit while it is in touch. Another site's
// urgent write may wait at the primary for as long as that site is cut off.
type owedLog struct {
	*bayou.Log
	site string
}

func (l owedLog) Tips() []bayou.Name {
	return slices.DeleteFunc(l.Log.Tips(), func(tip bayou.Name) bool {
		w := l.Find(tip)
		return booking.IsUrgent(w) && new(booking.Rules).Site(w.Body) != l.site
	})
}
