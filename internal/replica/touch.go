package replica

import (
	"time"

	"emberline/internal/replica/flush"
	"emberline/internal/replica/notes"
	"emberline/internal/topology"
)

// People are told how old a replica's answers are. The monotonic clock can't say: it starts
// again with the process, and stands still while a laptop is suspended. So the last contact with
// the primary is also kept by the wall clock. Only keeper.settleUnsure decides anything by it.
type lastTouch struct {
	at, noted int64          // seconds since 1970; zero if there has been none
	via       *topology.Peer // the parent then, until its loss has been seen
	heardAt   time.Duration  // the same moment, by the monotonic clock

	lookedAt int64
	wokeAt   time.Duration // from the last suspend, which links from before take a while to notice
}

// touchNotedEvery is how much too high the age can be after a power cut, unless the disk was full. While there
// are holds a server notes it more closely, so that a short restart doesn't pass for a minute out of touch.
const touchNotedEvery, touchNotedClosely = time.Minute, 15 * time.Second

func (t *lastTouch) watch(e *env, router *topology.Router, space flush.Space, closely bool) {
	now, wall, silence := e.Now(), e.Wall().Unix(), SilenceAtFirst()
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
	if due && space != flush.Full { // a failed sync would stop the replica
		t.noted = t.at
		notes.Save(e.Tail, notes.Touch, t.at)
	}
}

// unheardFor returns how many seconds it took to notice that the primary is out of reach.
func (t *lastTouch) unheardFor(now, outOfTouch time.Duration) uint8 {
	if outOfTouch == 0 || t.heardAt == 0 {
		return 0
	}
	return uint8(min(max(now-outOfTouch-t.heardAt, 0), SilenceAtFirst()) / time.Second)
}

// age returns how long the primary has been out of reach, or zero.
func (t *lastTouch) age(wall time.Time, outOfTouch time.Duration) time.Duration {
	if outOfTouch == 0 || t.at == 0 {
		return outOfTouch
	}
	return max(outOfTouch, wall.Sub(time.Unix(t.at, 0)))
}
