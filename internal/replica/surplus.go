package replica

import (
	"fmt"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

// A surplus is commits that a replica has and the primary lacks, because the voters were restored without them. Until the
// primary gives one of their numbers out again, the digests agree, so only its beacons show that there are two logs.
//
// A replica is also ahead of any beacon that was slow to arrive. So a surplus counts only once several beacons in a row have
// named one commit, over as long a time as they take to be made, while no commit has come here.
type surplus struct {
	first, last *wire.Beacon // nil if there is none
	head        bayou.CSN
	since, took time.Duration // on the awake clock: when the first came, and how much later the last
}

// surplusBeacons must follow the first.
const surplusBeacons = 3

func (s *surplus) lasts() bool {
	return s.first != nil && s.last.Count >= s.first.Count+surplusBeacons && s.took >= (surplusBeacons-1)*topology.BeaconEvery
}

func (s *surplus) watch(b *wire.Beacon, head bayou.CSN, awake time.Duration) {
	switch {
	case b == nil || b.Commit >= head:
		*s = surplus{}
	case s.first == nil || head != s.head || b.Term != s.first.Term || b.Commit != s.first.Commit:
		*s = surplus{first: b, last: b, head: head, since: awake}
	case b != s.last:
		s.last, s.took = b, awake-s.since
	}
}

// watchSurplus begins a dispute if a voter bears a surplus out, or a server that is the way to the primary.
// A laptop may be a thief who has hoarded beacons.
func (r *Replica) watchSurplus() {
	head := r.db.head()
	r.surplus.watch(r.router.Beacon(), head, r.awake)
	// A force gives up whole sites, so a voter's neighbour may have the same surplus.
	hasThem := func(l *Link) bool {
		return l.ToVoter() && l.Peer.Status().Commit >= head && (!r.isVoter() || l.site() != r.Self.Site || l.Peer.Hops() == 0)
	}
	if r.links.findVoter(hasThem) != nil {
		r.surplus = surplus{}
	}
	if !r.surplus.lasts() {
		return
	}
	for _, l := range r.links.open {
		voter := l.ToVoter() && l.Session.Answered()
		if voter || l.Key.Role == wire.Camp && l.Peer == r.router.Parent() && !r.router.Lost() {
			r.meetOtherLog("the voters", schema.Credential{ID: r.surplus.last.Sealer}, r.surplus.last.Commit+1)
		}
		if voter && !l.comparison.surplusShown {
			l.comparison.surplusShown = true
			r.showLog(l, head)
		}
	}
}

// surplusAlarm is empty unless this replica has such commits, or is a voter that has been shown some.
func (r *Replica) surplusAlarm() string {
	const text = "there are two logs: %s has commits up to %d, but the primary has only %d. See \"Two logs\" in docs/emergencies.md"
	if r.surplus.lasts() {
		return fmt.Sprintf(text, "this replica", r.db.head(), r.surplus.last.Commit)
	}
	for _, l := range r.links.open {
		if c := &l.comparison; c.beyond > r.db.head() && r.awake-c.beyondSince >= topology.BeaconEvery && r.voter.fed() {
			return fmt.Sprintf(text, l.Key.Name, c.beyond, r.db.head())
		}
	}
	return ""
}
