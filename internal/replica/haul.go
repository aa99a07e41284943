package replica

import (
	"slices"
	"time"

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
	// yieldLostMax applies while no neighbour offers a way to the primary. A real hauler soon
	// does, and is then on credit as the parent. A false one could waste every short spell of uplink.
	yieldLostMax = 3 * time.Second

	// A hauler gives a voter's link up after haulSilence and haulSilenceTrips round trips. That
	// leaves a heartbeat time to be sent again, and a slow link all its usual patience.
	haulSilence      = 4 * time.Second
	haulSilenceTrips = 8
)

func (r *Replica) watchHauls(now time.Duration) {
	t := &r.route
	if s := t.source; s != nil && s.far && s.member.Role == wire.Voter && !r.isVoter() {
		if s.status.Commit > r.head()+backlogCommits || !s.answered || r.log.Uncommitted() > backlogCommits {
			t.haulingUntil = now + haulLinger
		}
	}
	t.haulers, t.yielding = t.haulers[:0], false
	for _, l := range r.links {
		if l.far || l.discredited || r.isVoter() {
			continue
		}
		if l.status.Hauling {
			t.haulers = append(t.haulers, l)
		}
		t.yielding = t.yielding || l.status.Hauling || l.status.HaulNearby
	}
	if t.yielding && !t.lost && t.parent != nil && !t.parent.far {
		t.uploading = r.log.Uncommitted() >= earlyWritesMax
	}
}

// hauling is true from the moment that commits are asked for, since the answer may be a flood.
func (r *Replica) hauling() bool {
	t := &r.route
	return t.source != nil && t.source.far && (t.source == t.parent || !t.source.answered) && r.cfg.Now() < t.haulingUntil
}

// uplinkSilence is how long a far link may be silent. TCP doubles its wait all through a drop,
// and would then sit out much of a short spell. Where a new link is cheap, a hauler makes one.
func (r *Replica) uplinkSilence(l *Link) time.Duration {
	if l.member.Role != wire.Voter || r.cfg.Now() >= r.route.haulingUntil {
		return farTiming.silence
	}
	return min(farTiming.silence, haulSilence+haulSilenceTrips*l.greetedAfter)
}

// haulsBeside reports whether a neighbour other than l hauls. Laptops hear of each other
// through their server. Hearsay goes no further, so it can't circle.
func (t *route) haulsBeside(l *Link) bool {
	return slices.ContainsFunc(t.haulers, func(hauler *Link) bool { return hauler != l })
}

// heldBack reports whether the link must stay idle for the sake of a neighbour's haul.
func (r *Replica) heldBack(l *Link) bool {
	t := &r.route
	if !t.yielding || !l.far || l == t.source || l == t.parent {
		return false
	}
	idle := r.cfg.Now() - l.opened
	return idle < yieldLostMax || idle < yieldMax && !t.lost
}
