package replica

import (
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

// To haul is to move a backlog over the site's uplink, either way. A change of hands loses
// what is in flight, which on a satellite is most of a megabyte. So whoever hauls tells its
// neighbours, and they leave their own uplinks idle until it is done.
const (
	// haulLinger lets the last of a backlog land.
	haulLinger = 2 * time.Second
	// yieldMax counts from the opening of the idle uplink, which no neighbour can influence.
	// After so many round trips, losing one more hardly shows.
	yieldMax = 30 * time.Second
)

func (r *Replica) watchHauls(now time.Duration) {
	t := &r.route
	if s := t.source; s != nil && s.far && s.member.Role == wire.Voter && !r.isVoter() {
		if s.status.Commit > r.head()+bayou.RangeSize || !s.answered || r.log.Uncommitted() > bayou.RangeSize {
			t.haulingUntil = now + haulLinger
		}
	}
	t.yielding = !r.isVoter() && slices.ContainsFunc(r.links, func(l *Link) bool { return !l.far && l.status.Hauling && !l.discredited })
	if t.yielding && !t.lost && t.parent != nil && !t.parent.far {
		t.uploading = r.log.Uncommitted() >= earlyWritesMax
	}
}

// hauling is true from the moment that commits are asked for, since the answer may be a flood.
func (r *Replica) hauling() bool {
	t := &r.route
	return t.source != nil && t.source.far && (t.source == t.parent || !t.source.answered) && r.cfg.Now() < t.haulingUntil
}

// heldBack reports whether the link must stay idle for the sake of a neighbour's haul.
func (r *Replica) heldBack(l *Link) bool {
	t := &r.route
	return t.yielding && l.far && l != t.source && l != t.parent && r.cfg.Now()-l.opened < yieldMax
}
