package replica

import (
	"time"

	"emberline/internal/bayou"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

// route is a replica's place in the flow: tentative writes go up to its parent, and
// commits come down from its source. They are the same link unless another peer is ahead.
type route struct {
	parent, source *Link
	hops           uint8
	primary        string
	primaryChanges uint64

	lost    bool // the primary is out of reach
	lostAt  time.Duration
	foundAt time.Duration // when it last came in reach, by Replica.awake

	// uploading is set once a voter has been sent part of the present backlog. Writes
	// sent early on a later link would then most likely be ones that it has.
	uploading bool
	prelude   *prelude // of the present backlog, if it has had one
	// haulingUntil is a little after the last sign of a backlog on this replica's uplink.
	haulingUntil time.Duration
	haulers      []*Link // the neighbours that haul
	yielding     bool    // somebody else in the site hauls

	starving  bool // some peer is ahead, and no commit has come
	starvedAt time.Duration
	toldOf    bayou.CSN // the highest commit in any server's Hello or Answer
}

const (
	// hopsMax ends the counting up that a loop of parents would start.
	hopsMax = 12
	// electionGrace hides an ordinary change of primary from the camps.
	electionGrace = 1500 * time.Millisecond

	// backlogCommits is more than a link has in flight while it keeps up.
	backlogCommits = 4096
	// catchingUpLag tells catching up from the lag that a link always has.
	catchingUpLag = 8 * backlogCommits
)

func (t *route) outOfTouch(now time.Duration) time.Duration {
	if !t.lost {
		return 0
	}
	return max(now-t.lostAt, 1)
}

func (t *route) progressed() { t.starving = false }

func (t *route) forget(l *Link) {
	if t.parent == l {
		t.parent = nil
	}
	if t.source == l {
		t.source = nil
	}
}

// chooseRoute picks the parent, and then the source.
func (r *Replica) chooseRoute() {
	now, t := r.cfg.Now(), &r.route
	primary := ""
	r.watchHauls(now)
	if r.seated() {
		primary = r.routeInGroup(now)
	} else {
		primary = r.routeByHops(now)
	}
	if lost := primary == ""; lost != t.lost {
		t.lost, t.lostAt, t.foundAt = lost, now, r.awake
		r.effects.Moved = true
	}
	t.uploading = t.uploading && (t.outOfTouch(now) < uploadForgotten || r.head() < t.toldOf)
	if t.prelude != nil && r.log.Uncommitted() < earlyWritesMax {
		t.prelude = nil
	}
	if primary != t.primary {
		r.cfg.Log.Info("the primary in reach changed", "primary", primary)
		if t.primary = primary; primary != "" {
			t.primaryChanges++
		}
	}
	if source := r.insteadOf(r.chooseSource(now)); source != t.source {
		t.source, t.starving = source, false
	}
}

// routeInGroup is for a seated voter, whose parent is the primary itself.
func (r *Replica) routeInGroup(now time.Duration) (primary string) {
	t := &r.route
	if r.voting() {
		primary = r.group.Leader()
	}
	leader, _ := r.roster.Named(primary)
	t.parent = r.linkToVoter(leader)
	switch {
	case primary == r.cfg.Self.Name:
		t.hops = 0
	case t.parent != nil:
		t.hops = 1
	case t.primaryChanges == 0 || t.outOfTouch(now) > electionGrace:
		t.hops = topology.NoRoute
	}
	if t.parent == nil && primary != r.cfg.Self.Name {
		return ""
	}
	return primary
}

// distance ranks ways to the primary. Any voter is as good as the primary itself, since a
// change of parent costs a round trip and some bytes sent twice.
func (l *Link) distance() uint8 {
	switch {
	case l.discredited:
		return min(max(l.status.Hops, 2), topology.NoRoute-discreditHops) + discreditHops
	case l.isLaptop():
		return max(l.status.Hops, 2) // whatever it says, it is no voter
	}
	return max(l.status.Hops, 1)
}

// nearer breaks a tie in favour of the site's server.
func (l *Link) nearer(than *Link) bool {
	return l.distance() < than.distance() || l.distance() == than.distance() && than.isLaptop() && !l.isLaptop() && !l.far
}

// routeByHops keeps its parent unless another is nearer to the primary.
func (r *Replica) routeByHops(now time.Duration) (primary string) {
	t := &r.route
	routed := func(l *Link) bool {
		return l != nil && r.mayFollow(l) && l.status.Hops < hopsMax && !l.status.Full && !r.heldBack(l)
	}
	if routed(t.source) && routed(t.parent) && !t.parent.nearer(t.source) {
		t.parent = t.source // it was chosen because the parent had gone quiet
	}
	for _, l := range r.links {
		if routed(l) && (!routed(t.parent) || l.nearer(t.parent)) {
			t.parent = l
		}
		// A parent that says nothing while the primary changes has probably gone with the old one.
		believed := routed(l) && !l.discredited && (!l.isLaptop() || t.parent.isLaptop())
		if believed && l.status.Primary != "" && l.status.Primary != t.parent.status.Primary &&
			l.newPrimaryAt > t.parent.heardAt && now-l.newPrimaryAt >= starveShort {
			t.parent, t.source = l, l
		}
	}
	if !routed(t.parent) {
		t.parent, t.hops = nil, topology.NoRoute
		return ""
	}
	t.hops = t.parent.distance() + 1 // so that no hub passes for a voter
	if t.parent.status.Primary == "" {
		return t.primary // an election is under way
	}
	return t.parent.status.Primary
}

// horizon is the highest commit that this replica can expect to get.
func (r *Replica) horizon() bayou.CSN {
	h := r.head()
	if p := r.route.parent; p != nil && !p.discredited {
		h = max(h, p.status.Commit)
		if !p.isLaptop() || r.commitsFlow() { // or this replica would vouch for an empty promise
			h = max(h, p.status.Horizon)
		}
	}
	if s := r.route.source; s != nil && !s.discredited {
		h = max(h, s.status.Commit)
	}
	return h
}

func (r *Replica) statusFor(l *Link) wire.Status {
	t, head := &r.route, r.head()
	s := wire.Status{Commit: head, Hops: t.hops, Follow: l == t.source, Ready: r.ready, Full: r.space != Plenty}
	if l == t.parent && !r.seated() {
		s.Hops = topology.NoRoute // the parent must not think that there is a way through here
	} else {
		s.Primary = t.primary
	}
	if !l.far && l.status.Follow {
		s.RebasedAt = r.rebasedAt()
	}
	if !l.far {
		s.Unheard = r.unheard()
	}
	s.Hauling, s.HaulNearby = !l.far && r.hauling(), !l.far && t.haulsBeside(l)
	if h := r.horizon(); h > head {
		s.Horizon = h
	}
	return s
}
