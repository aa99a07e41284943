package clock

import (
	"time"

	"emberline/internal/antientropy"
	"emberline/internal/replica/flush"
	"emberline/internal/replica/local"
	"emberline/internal/replica/notes"
	"emberline/internal/topology"
)

// A LastContact is when the primary was last in reach, by which people are told how old a replica's answers are. The monotonic
// clock can't say: it starts again with the process, and stands still while a laptop is suspended. So it is also kept by the wall clock.
type LastContact struct {
	at, noted int64          // seconds since 1970; zero if there has been none
	via       *topology.Peer // the parent then, until its loss has been seen
	heardAt   time.Duration  // the same moment, by the monotonic clock

	lookedAt int64
	wokeAt   time.Duration // from the last suspend, which links from before take a while to notice
}

// touchNotedEvery is how much too high the age can be after a power cut, unless the disk was full. While there
// are holds a server notes it more closely, so that a short restart doesn't pass for a minute out of touch.
const touchNotedEvery, touchNotedClosely = time.Minute, 15 * time.Second

// silence is how long a dead link can go unnoticed.
var silence = antientropy.Far.Pace().Silence

// Load takes what the last run has noted.
func (t *LastContact) Load(e *local.Env) error { return notes.Load(e.Tail, notes.Touch, &t.at) }

// At returns the time of the contact, which is the start of 1970 if there has been none.
func (t *LastContact) At() time.Time { return time.Unix(t.at, 0) }

// Watch is called at each tick.
func (t *LastContact) Watch(e *local.Env, router *topology.Router, closely bool) {
	now, wall := e.Now(), e.Wall().Unix()
	if wall-t.lookedAt > int64(silence/time.Second) {
		t.wokeAt = now
	}
	t.lookedAt = wall
	parent, lost := router.Parent(), router.Lost()
	if !lost && (now-t.wokeAt > silence || parent != nil && parent.Opened >= t.wokeAt) {
		if t.via, t.heardAt = parent, now; parent != nil {
			t.heardAt = parent.HeardAt()
		}
		t.at = wall - int64((now-t.heardAt)/time.Second)
	} else if lost && t.via != nil {
		t.at, t.via = t.at-int64(t.via.Status().Unheard), nil
	}
	age := (time.Duration(t.at-t.noted) * time.Second).Abs()
	due := age > 0 && (lost || age >= touchNotedEvery || closely && age >= touchNotedClosely)
	if due && e.Disk.Space() != flush.Full { // a failed sync would stop the replica
		t.noted = t.at
		notes.Save(e.Tail, notes.Touch, t.at)
	}
}

// UnheardFor returns how many seconds it took to notice that the primary is out of reach.
func (t *LastContact) UnheardFor(now, outOfTouch time.Duration) uint8 {
	if outOfTouch == 0 || t.heardAt == 0 {
		return 0
	}
	return uint8(min(max(now-outOfTouch-t.heardAt, 0), silence) / time.Second)
}

// Age returns how long the primary has been out of reach, or zero.
func (t *LastContact) Age(wall time.Time, outOfTouch time.Duration) time.Duration {
	if outOfTouch == 0 || t.at == 0 {
		return outOfTouch
	}
	return max(outOfTouch, wall.Sub(time.Unix(t.at, 0)))
}
