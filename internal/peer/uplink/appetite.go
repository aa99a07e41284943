package uplink

import (
	"cmp"
	"slices"
	"time"
)

// An appetite is how fast a site reads what has arrived. If that is slower than its link, bytes pile up
// there. Receipts would wait behind them, and so would the site's move to another voter when this one dies.
type appetite struct {
	reads     []read // the reports of the last appetiteSpan, and one before them
	slowUntil time.Duration
	busySince read // the first of the reports in a row that have left much unread, or zero
	// A writer that is too far ahead goes on at half the pace of the reader. If it stopped, so would its beacons.
	shrinking int64
}

type read struct {
	taken int64
	at    time.Duration
}

const (
	// A reader is slow for slowMemory once more is unread than it has taken in appetiteSpan, and than
	// appetiteMin. It is then sent only so far ahead. The span is well over a round trip, so a reader can speed up.
	appetiteSpan, slowMemory = 2 * time.Second, 10 * time.Second
	appetiteMin              = 4 * takenStep
)

func (a *appetite) hear(r report, sent int64, now time.Duration) {
	if n := len(a.reads); n > 0 {
		before := a.reads[n-1].taken
		a.shrinking = min(a.ahead(now), sent-before+chunkMax+chunkCost) - (r.taken-before)/2
	}
	a.reads = append(a.reads, read{r.taken, now})
	recent := slices.IndexFunc(a.reads, func(r read) bool { return now-r.at < appetiteSpan })
	a.reads = a.reads[max(recent-1, len(a.reads)-readsMax, 0):]
	limit, unread := a.lately(), r.total()-r.taken
	if a.busySince = cmp.Or(a.busySince, read{r.taken, now}); unread <= takenStep {
		a.busySince = read{}
	}
	switch busy := now - a.busySince.at; {
	case now < a.slowUntil:
		limit /= 4 // it stays so for as long as it leaves much of that unread
	case busy == 0:
		return
	case busy < appetiteSpan: // before that it may have waited for a lost packet
		limit = max(limit, carried(float64(r.taken-a.busySince.taken)/busy.Seconds(), appetiteSpan))
	}
	if unread > limit && r.taken > a.reads[0].taken { // one that has paused shows no pace
		a.slowUntil = now + slowMemory
	}
}

// readsMax is more than an honest reader reports in the span.
const readsMax = 256

func (a *appetite) lately() int64 {
	return max(a.reads[len(a.reads)-1].taken-a.reads[0].taken, appetiteMin)
}

// ahead returns how much may have been written that the reader is not known to have taken.
func (a *appetite) ahead(now time.Duration) int64 {
	if now < a.slowUntil {
		return min(max(a.lately(), a.shrinking), heldMax)
	}
	return heldMax
}
