package replica

import "time"

// People are told how old a replica's answers are. The monotonic clock can't say: it starts
// again with the process, and stands still while a laptop is suspended. So the last contact with
// the primary is also kept by the wall clock, on which no decision rests.
type lastTouch struct {
	at, noted int64 // seconds since 1970; zero if there has been none

	via     *Link         // the parent then, until its loss has been seen
	heardAt time.Duration // the same moment, by the monotonic clock

	lookedAt int64
	wokeAt   time.Duration // from the last suspend, which links from before take a while to notice
}

// touchNotedEvery is how much too high the age can be after a power cut, unless the disk was full.
const touchNotedEvery = time.Minute

func (r *Replica) watchTouch(now time.Duration) {
	t, wall, silence := &r.touch, r.cfg.Wall().Unix(), farTiming.silence
	if wall-t.lookedAt > int64(silence/time.Second) {
		t.wokeAt = now
	}
	t.lookedAt = wall
	parent, lost := r.route.parent, r.route.lost
	if !lost && (now-t.wokeAt > silence || parent != nil && parent.opened >= t.wokeAt) {
		if t.via, t.heardAt = parent, now; parent != nil {
			t.heardAt = parent.heardAt
		}
		t.at = wall - int64((now-t.heardAt)/time.Second)
	} else if lost && t.via != nil {
		t.at, t.via = t.at-int64(t.via.status.Unheard), nil
	}
	due := t.at != t.noted && (lost || (time.Duration(t.at-t.noted)*time.Second).Abs() >= touchNotedEvery)
	if due && r.space != Full { // a failed sync would stop the replica
		t.noted = t.at
		r.saveNote(noteTouch, t.at)
	}
}

// unheard is how many seconds it took to notice that the primary is out of reach.
func (r *Replica) unheard() uint8 {
	if !r.route.lost || r.touch.heardAt == 0 {
		return 0
	}
	return uint8(min(max(r.route.lostAt-r.touch.heardAt, 0), farTiming.silence) / time.Second)
}

// age is how long the primary has been out of reach, or zero.
func (r *Replica) age() time.Duration {
	counted := r.route.outOfTouch(r.cfg.Now())
	if counted == 0 || r.touch.at == 0 {
		return counted
	}
	return max(counted, r.cfg.Wall().Sub(time.Unix(r.touch.at, 0)))
}
