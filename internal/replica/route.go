package replica

import (
	"time"

	"emberline/internal/bayou"
	"emberline/internal/partner"
	"emberline/internal/wire"
)

// route is a replica's place in the flow: tentative writes go up to its parent, and
// commits come down from its source. They are the same link unless another peer is ahead.
type route struct {
	parent, source *Link
	hops           uint8
	primary        string
	primaryChanges uint64

	lost   bool // the primary is out of reach
	lostAt time.Duration

	// uploading is set once a voter has been sent part of the present backlog. Writes
	// sent early on a later link would then most likely be ones that it has.
	uploading bool

	starving  bool // some peer is ahead, and no commit has come
	starvedAt time.Duration
}

const (
	// hopsMax ends the counting up that a loop of parents would start.
	hopsMax = 12
	// electionGrace hides an ordinary change of primary from the camps.
	electionGrace = 1500 * time.Millisecond
	// spreadAfter is how long the primary is out of reach before tentative writes are
	// offered to anybody in the same plight.
	spreadAfter = 2 * time.Second

	// A source is left for a peer that is ahead, soon if by its own account it has
	// nothing more, and at last even if it claims to.
	starveShort = 400 * time.Millisecond
	starveLong  = 10 * time.Second

	// earlyWritesMax is about one round trip of a satellite uplink. A returning camp sends
	// that much before the voter has said what it holds, since the link would stand idle.
	earlyWritesMax = 6 * offerWritesMax

	// catchingUpLag tells catching up from the lag that a link always has.
	catchingUpLag = 8 * bayou.RangeSize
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

func (r *Replica) chooseRoute() {
	now, t := r.cfg.Now(), &r.route
	primary := ""
	if r.isVoter() {
		primary = r.routeInGroup(now)
	} else {
		primary = r.routeByHops(now)
	}
	if lost := primary == ""; lost != t.lost {
		t.lost, t.lostAt = lost, now
		r.effects.Moved = true
	}
	if primary != t.primary {
		r.cfg.Log.Info("the primary in reach changed", "primary", primary)
		if t.primary = primary; primary != "" {
			t.primaryChanges++
		}
	}
	if source := r.chooseSource(now); source != t.source {
		t.source, t.starving = source, false
	}
}

func (r *Replica) routeInGroup(now time.Duration) (primary string) {
	t := &r.route
	if r.voting() {
		primary = r.group.Leader()
	}
	t.parent = r.linkTo(primary)
	switch {
	case primary == r.cfg.Self.Name:
		t.hops = 0
	case t.parent != nil:
		t.hops = 1
	case t.primaryChanges == 0 || t.outOfTouch(now) > electionGrace:
		t.hops = partner.NoRoute
	}
	if t.parent == nil && primary != r.cfg.Self.Name {
		return ""
	}
	return primary
}

// distance ranks ways to the primary. Any voter is as good as the primary itself, since a
// change of parent costs a round trip and some bytes sent twice.
func (l *Link) distance() uint8 { return max(l.status.Hops, 1) }

// routeByHops keeps its parent unless another is nearer to the primary.
func (r *Replica) routeByHops(now time.Duration) (primary string) {
	t := &r.route
	routed := func(l *Link) bool { return l != nil && l.status.Hops < hopsMax && !l.status.Full }
	if routed(t.source) && routed(t.parent) && t.source.distance() <= t.parent.distance() {
		t.parent = t.source // it was chosen because the parent had gone quiet
	}
	for _, l := range r.links {
		if routed(l) && (!routed(t.parent) || l.distance() < t.parent.distance()) {
			t.parent = l
		}
		// A parent that says nothing while the primary changes has probably gone with the old one.
		if routed(l) && l.status.Primary != "" && l.status.Primary != t.parent.status.Primary &&
			l.newPrimaryAt > t.parent.heardAt && now-l.newPrimaryAt >= starveShort {
			t.parent, t.source = l, l
		}
	}
	if !routed(t.parent) {
		t.parent, t.hops = nil, partner.NoRoute
		return ""
	}
	t.hops = t.parent.distance() + 1 // so that no hub passes for a voter
	if t.parent.status.Primary == "" {
		return t.primary // an election is under way
	}
	return t.parent.status.Primary
}

// chooseSource picks the one link that is asked for commits, so that none comes twice.
func (r *Replica) chooseSource(now time.Duration) *Link {
	t, head := &r.route, r.head()
	if r.space != Plenty || (r.isVoter() && r.group.Current() && !r.group.Behind()) {
		return nil
	}
	var ahead *Link
	for _, l := range r.links {
		if r.mayFollow(l) && l.status.Commit > head && (ahead == nil || betterSource(l, ahead, head)) {
			ahead = l
		}
	}
	if ahead == nil {
		t.starving = false
	} else if !t.starving {
		t.starving, t.starvedAt = true, now
	}

	if t.source == nil {
		switch {
		case t.parent != nil && (ahead == nil || t.parent.status.Commit > head):
			return t.parent
		case ahead != nil:
			return ahead
		}
		// Asking before the peer has answered saves a returning camp a round trip.
		for _, l := range r.links {
			if l.dialed != nil && !l.greeted && !r.isVoter() && (!l.far || l.member.Role == wire.Voter) {
				return l
			}
		}
		return nil
	}
	spent := t.source.greeted && t.source.status.Commit <= head
	switch {
	case ahead != nil && t.source.far && !ahead.far && ahead.status.Commit > head+bayou.RangeSize:
		return ahead // somebody in the site has them, and the satellite can rest
	case t.source.far && t.source.answered && t.parent != nil && t.parent.distance() < t.source.distance() && t.parent.status.Commit > head:
		return t.parent // rather than draw on another camp's uplink
	case ahead != nil && ahead != t.source && spent && (now-t.starvedAt >= starveShort || t.source != t.parent):
		return ahead
	case ahead != nil && now-t.starvedAt >= starveLong:
		return r.nextAhead(t.source)
	case spent && t.source != t.parent && t.parent != nil:
		return t.parent
	case spent && t.parent == nil && t.source.dialed == nil:
		return nil
	}
	return t.source
}

func betterSource(l, than *Link, head bayou.CSN) bool {
	if l.far != than.far && min(l.status.Commit, than.status.Commit) > head+bayou.RangeSize {
		return than.far
	}
	return l.status.Commit > than.status.Commit
}

// nextAhead returns another link than the stalled one that is ahead, if there is one.
func (r *Replica) nextAhead(stalled *Link) *Link {
	for _, l := range r.links {
		if l != stalled && r.mayFollow(l) && l.status.Commit > r.head() {
			return l
		}
	}
	return stalled
}

// offersTo reports whether tentative writes should go to this peer: toward the primary,
// around a camp, and further only while the primary is out of reach.
func (r *Replica) offersTo(l *Link) bool {
	t := &r.route
	if r.log.HasParked() && (r.isVoter() || l.member.Role == wire.Voter) && !r.longCaughtUp() {
		return false // what goes now could commit before a parked write that it depends on
	}
	if !l.greeted {
		return l == t.source && l.far && l.member.Role == wire.Voter && l.offered < earlyWritesMax && !t.uploading
	}
	if !l.answered || l.status.Full {
		return false
	}
	if s := t.source; l.far && s != nil && !s.answered && s.offered > 0 && r.cfg.Now()-s.opened < spreadAfter {
		return false // they went early on a link that is about to answer
	}
	inCamp := !r.isVoter() && !l.far
	return l == t.parent || inCamp || t.outOfTouch(r.cfg.Now()) >= spreadAfter
}

// longCaughtUp reports whether the replica has every commit that a parked write could be
// waiting for. One that is still parked then is a broken peer's, and holds nothing up.
func (r *Replica) longCaughtUp() bool {
	const long = 30 * time.Second
	return !r.route.lost && r.cfg.Now()-r.route.lostAt >= long && r.head() >= r.horizon()
}

// horizon is the highest commit that this replica can expect to get.
func (r *Replica) horizon() bayou.CSN {
	h := r.head()
	if p := r.route.parent; p != nil {
		h = max(h, p.status.Commit, p.status.Horizon)
	}
	if s := r.route.source; s != nil {
		h = max(h, s.status.Commit)
	}
	return h
}

func (r *Replica) statusFor(l *Link) wire.Status {
	t, head := &r.route, r.head()
	s := wire.Status{Commit: head, Hops: t.hops, Follow: l == t.source, Ready: r.ready, Full: r.space != Plenty}
	if l == t.parent && !r.isVoter() {
		s.Hops = partner.NoRoute // the parent must not think that there is a way through here
	} else {
		s.Primary = t.primary
	}
	if !l.far && l.status.Follow {
		s.RebasedAt = r.rebasedAt()
	}
	if h := r.horizon(); h > head {
		s.Horizon = h
	}
	s.Trimmed = s.Follow && head > 0 && r.history.Truncated() >= head
	return s
}
