package replica

import (
	"time"

	"emberline/internal/antientropy"
	"emberline/internal/bayou"
)

// A starvation is a replica's knowledge that its machine hardly runs it, as when that swaps or is throttled.
// Its peers can't tell that from a slow link until seconds have passed, so it tells them, and they go round it.
//
// It goes by how late the shell's timer fires. Work doesn't make that late, so a busy replica is not starved.
type starvation struct {
	lost     time.Duration // it grows while the replica runs less than a third of the time
	tickedAt time.Duration
	until    time.Duration
}

const (
	// starvedAfter leaves a laptop time to reach a voter over a satellite, within 5 s of the first pause.
	starvedAfter = 600 * time.Millisecond
	// starvedAfterInReturn is longer, since a change of hub then sends much of a backlog twice.
	starvedAfterInReturn = 3 * time.Second
	// starvedFor outlasts the next few pauses.
	starvedFor = 5 * time.Second
)

func (r *Replica) noteLateness(late time.Duration) {
	s, now, limit := &r.starvation, r.Now(), starvedAfter
	ran := max(now-s.tickedAt-late, 0)
	s.lost, s.tickedAt = min(max(s.lost-2*ran, 0)+late, 2*starvedAfterInReturn), now
	if s.lost < limit || !r.db.loaded {
		return
	}
	if !r.starved() {
		if r.horizon() > r.db.head()+antientropy.CatchingUpLag || r.db.log.Uncommitted() > bayou.BlockEntriesMax {
			limit = starvedAfterInReturn
		}
		if s.lost < limit {
			return
		}
		r.Log.Info("this machine hardly runs the replica, so its peers are asked to go round it", "lost", s.lost)
	}
	s.until = now + starvedFor
}

func (r *Replica) starved() bool { return r.starvation.tickedAt < r.starvation.until }
