package replica

import (
	"errors"
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

// A parked write waits for a commit, and holds later writes back meanwhile. But a thief can
// sign one that follows nothing, so the wait must end.

// parkedPatience is how long a replica is in touch before it gives up on parked writes.
const parkedPatience = 30 * time.Second

// parking is what a replica thinks of its parked writes.
type parking struct {
	lastAt time.Duration // when the newest came
	inVain bool          // they have outlasted parkedPatience, so the next outage starts no new wait
}

func (r *Replica) receiveParked(writes wire.Parked) error {
	if r.isVoter() {
		return errors.New("a voter takes no parked writes, which would hold the primary up")
	}
	if err := checkWrites(writes); err != nil {
		return err
	}
	if fresh := r.log.Park(writes); len(fresh) > 0 {
		r.parking = parking{lastAt: r.cfg.Now()}
		r.keepReceived(fresh)
	}
	return nil
}

// waitsForParked reports whether a write sent on this link now could commit before a
// parked write that it depends on.
func (r *Replica) waitsForParked(l *Link) bool {
	return r.log.HasParked() && (r.isVoter() || l.member.Role == wire.Voter) && !r.parking.inVain && !r.longCaughtUp()
}

func (r *Replica) judgeParked(now time.Duration) {
	if r.log.HasParked() && now-r.parking.lastAt >= parkedPatience && r.longCaughtUp() {
		r.parking.inVain = true
	}
}

func (r *Replica) caughtUp() bool { return !r.route.lost && r.head() >= r.horizon() }

// longCaughtUp reports whether the replica has every commit that a parked write could be
// waiting for. One that is still parked then is a broken peer's, and holds nothing up.
func (r *Replica) longCaughtUp() bool {
	return r.caughtUp() && r.cfg.Now()-r.route.lostAt >= parkedPatience
}

// waitInVain reports whether a file's parked writes follow nothing that was ever committed.
// Those must not spoil every file from their camp.
func (r *Replica) waitInVain(parked wire.Parked) bool {
	follows := func(w *bayou.Write) bool { return w.Seq <= r.log.Held(w.Stream)+1 }
	return r.caughtUp() && !slices.ContainsFunc(parked, follows)
}
