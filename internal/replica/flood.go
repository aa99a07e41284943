package replica

import (
	"time"

	"emberline/internal/bayou"
)

// A flood is a time in which a camp waits for its processors, so that work which only saves memory or shortens a start is put off.
// Either the replica is far behind, or the log itself grows fast, as when many camps return. A camp may keep up with that until it takes on such work.
type flood struct {
	behindUntil time.Duration
	rush        bayou.CSN // the commits by which the log has lately outgrown calmRate
	horizon     bayou.CSN
	at          time.Duration
}

const (
	// A flood counts as going on for floodEbb after it has ended, since crews then read their results.
	floodLag, floodEbb = 64 << 10, 5 * time.Second
	calmRate           = floodLag / bayou.CSN(floodEbb/time.Second) // commits a second
)

// note takes how far the log is known to have come. One jump, as when a link returns, makes no rush.
func (f *flood) note(now time.Duration, horizon bayou.CSN) {
	drained := calmRate * bayou.CSN(min(now-f.at, 2*floodEbb)/time.Millisecond) / 1000
	f.rush += min(horizon-min(f.horizon, horizon), floodLag)
	f.rush, f.horizon, f.at = min(f.rush-min(drained, f.rush), 2*floodLag), horizon, now
}

func (f *flood) rushes() bool { return f.rush > floodLag }

func (db *database) paceSpilling(horizon bayou.CSN) {
	const eagerFloodLag = 4
	f := &db.flood
	if db.loaded {
		f.note(db.Now(), horizon)
	}
	if horizon > db.head()+floodLag || db.Spilling.Eager && horizon > db.head()+eagerFloodLag {
		f.behindUntil = db.committedAt + floodEbb
	}
	db.log.Tables().PaceSpilling(db.Now() < f.behindUntil || f.rushes() && !db.isVoter())
}
