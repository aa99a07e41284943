package topology

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// A Router chooses a replica's upstream among its peers. Tentative writes go up to the parent,
// and commits come down from the source. Those are one peer, unless another has commits that
// the parent can't bring, or can bring them without a satellite.
//
// It goes by what peers claim, and holds them to it: see progress.go.
type Router struct {
	dir   *Directory
	log   Log
	diary *slog.Logger

	peers          []*Peer // in the order that their links opened
	watched        []*Peer // the same, but for those that it overlooks
	voters         []*Peer // those of them that are voters
	numbered       uint64
	lookAround     bool // the next choice is to consider all peers; see Choose
	parent, source *Peer
	slack          time.Duration // as of the last Needs
	fedAt          time.Duration // when a commit last came, or no peer claimed to have one
	restsUntil     time.Duration // see turnRest

	hops           uint8
	primary        string
	primaryChanges uint64
	lost           bool // the primary is out of reach
	lostAt         time.Duration
	ledAt          time.Duration // when a voter last was the primary, or had a link to it

	beacon   *wire.Beacon // the newest
	accounts map[trust.KeyID]*account
	keptIn   []bayou.Name // see noteKeptIn
	keptInAt time.Duration

	// The last sign of the primary that rests on no laptop's word, and the beacon that was the newest then.
	provenAt     time.Duration
	provenBeacon *wire.Beacon
}

// A Log is what a Router needs to know of its replica's.
type Log interface {
	Head() bayou.Point
	Tips() []bayou.Name
	IsCommitted(bayou.Name) bool
}

// A Seat is a replica's place in the commit group, which then decides where its writes go.
type Seat struct {
	Leader string // empty if there is none
	Link   *Peer  // to the leader, if that is another voter and in reach
	Fed    bool   // the group brings all the commits that there are
	Voting bool   // it takes part in the group, so only the network can be keeping it from the leader
}

func (s *Seat) leads(self wire.Member) bool { return s != nil && s.Leader == self.Name }

func (s *Seat) linked() bool { return s != nil && s.Link != nil }

// Needs is what a replica asks of its upstream just now.
type Needs struct {
	Seat       *Seat   // nil if it has none
	VotersOnly bool    // it can take commits from no others
	Shunned    []*Peer // it wants none from these for now
	NoCommits  bool    // it has no room for any
	Saving     bool    // it takes none until its disk has caught up
	Starved    bool    // its own machine hardly runs it, so it would do no better than a peer in that state

	Slack time.Duration // by which its machine's load may delay what it hears
}

const (
	// HopsMax ends the counting up that a loop of parents would start.
	HopsMax = 12
	// ElectionGrace hides an ordinary change of primary from the camps.
	ElectionGrace = 1500 * time.Millisecond
	// backlogCommits is more than a link has in flight while it keeps up.
	backlogCommits = 4096
	// quietSource, and a round trip, is how long a parent may bring nothing while another peer has more.
	quietSource = 400 * time.Millisecond
	// greetingPatience is how long a peer that has been asked for commits may take to answer.
	greetingPatience = 2 * time.Second
	// holdDown is how long a replica leaves its own uplink idle while its site's hub is alive. When
	// the site's link returns, the hub is about to have one too, and two would carry everything twice.
	holdDown = 3 * time.Second
)

// NewRouter returns a router that has no way to the primary yet.
func NewRouter(dir *Directory, log Log, diary *slog.Logger, now time.Duration) *Router {
	return &Router{dir: dir, log: log, diary: diary, hops: NoRoute, lost: true, lostAt: now, ledAt: now, provenAt: now, accounts: map[trust.KeyID]*account{}}
}

// Add takes a peer whose link has opened.
func (r *Router) Add(p *Peer, now time.Duration) {
	p.backedOff = r.backedOff(p.Key, now)
	r.numbered++
	p.number, p.linked = r.numbered, true
	if r.peers, r.watched = append(r.peers, p), append(r.watched, p); isVoter(p.Member) {
		r.voters = append(r.voters, p)
	}
}

// Overlook says that a peer is one of thousands, which a voter uses only if it must take commits from anybody.
// The router then spends no time on it, until it has cause to keep an account of it.
func (r *Router) Overlook(p *Peer) {
	if r.accounts[p.Key] == nil {
		r.watched = without(r.watched, p)
	}
}

func placeOf(peers []*Peer, p *Peer) (int, bool) {
	return slices.BinarySearchFunc(peers, p.number, func(o *Peer, number uint64) int { return cmp.Compare(o.number, number) })
}

func without(peers []*Peer, p *Peer) []*Peer {
	if i, found := placeOf(peers, p); found {
		return slices.Delete(peers, i, i+1)
	}
	return peers
}

// Surplus reports whether a connection out of the site has come too late to be of use. Dials overlap,
// so when a site's link returns, more of them succeed than it needs.
func (r *Router) Surplus(p *Peer, now time.Duration) bool {
	newUplink := func(o *Peer) bool {
		return o.Dialed != nil && o.far && o.Role == wire.Voter && now-o.Opened < answerPatience
	}
	ahead := len(slices.DeleteFunc(slices.Clone(r.voters), func(o *Peer) bool { return !newUplink(o) }))
	if p.Dialed != nil && p.far && p.Role == wire.Camp && r.dir.SiteOf(p.Name) != r.dir.self.Site && r.dir.KnowsAddr(p.Dialed.Addr) { // a visit
		return r.source != nil && isVoter(r.source.Member) && (r.source.hasWay() || r.Awaiting(now))
	}
	return r.dir.self.Role != wire.Voter && newUplink(p) && ahead >= uplinksWanted
}

// Remove forgets a peer whose link has ended.
func (r *Router) Remove(p *Peer) {
	r.peers, r.watched, r.voters, p.linked = without(r.peers, p), without(r.watched, p), without(r.voters, p), false
	if r.parent == p {
		r.parent = nil
	}
	if r.source == p {
		r.source = nil
	}
}

// Parent returns the way to the primary, or nil.
func (r *Router) Parent() *Peer { return r.parent }

// Source returns the one peer that is asked for commits, so that none comes twice. It may be nil.
func (r *Router) Source() *Peer { return r.source }

// Primary returns the name of the primary in reach, if any, and how often that has changed.
func (r *Router) Primary() (name string, changes uint64) { return r.primary, r.primaryChanges }

// Lost reports whether the primary is out of reach.
func (r *Router) Lost() bool { return r.lost }

// OutOfTouch returns for how long, or zero.
func (r *Router) OutOfTouch(now time.Duration) time.Duration {
	if !r.lost {
		return 0
	}
	return max(now-r.lostAt, 1)
}

// unprovenMax is longer than any honest way goes without a beacon or a commit, with a back-off to spare.
const unprovenMax = 2 * stallMax

// Unproven returns for how long a way to the primary has at best been claimed, once that is too long
// for an honest one, and else zero. A laptop that is backed off stays the parent for want of any other.
func (r *Router) Unproven(now time.Duration) time.Duration {
	if since := now - r.provenAt; since >= unprovenMax {
		return since
	}
	return 0
}

// Describe fills in what a Status tells a peer about the route.
func (r *Router) Describe(s *wire.Status, to *Peer, seated bool) {
	s.Hops, s.Primary, s.Follow = r.hops, r.primary, to == r.source
	s.Relayed = to == r.parent && to.far && !isVoter(to.Member)
	if to == r.parent && (!seated || r.hops > 1) {
		s.Hops, s.Primary = NoRoute, "" // the parent must not think that there is a way through here
	}
}

// Horizon returns the highest commit that this replica can expect to get. A laptop's word on
// commits that it has yet to get itself counts only while commits are coming.
func (r *Router) Horizon(commitsFlow bool) bayou.CSN {
	h := r.log.Head().Commit
	if p := r.parent; p != nil && !p.backedOff {
		if h = max(h, p.status.Commit); !p.IsLaptop() || commitsFlow {
			h = max(h, p.status.Horizon)
		}
	}
	if s := r.source; s != nil && !s.backedOff {
		h = max(h, s.status.Commit)
	}
	return h
}

// Choose picks the parent and the source. It reports whether the primary came in reach, or went.
//
// It is called at every step, and a voter may have many camps. Those are its way only as a last resort,
// so between calls of Judge it considers only the voters, and the parent that it has.
func (r *Router) Choose(now time.Duration, needs Needs) (changed bool) {
	peers, usable := r.peers, make([]*Peer, 0, 8)
	if needs.VotersOnly && r.lookAround {
		peers = r.watched
	} else if needs.VotersOnly {
		if peers = r.voters; r.parent != nil && !isVoter(r.parent.Member) {
			peers = append(slices.Clip(peers), r.parent)
		}
	}
	r.slack, r.lookAround = needs.Slack, false
	for _, p := range peers {
		p.starved = p.status.Starved && !needs.Starved && r.slack < patience
		p.outdated = needs.Seat == nil && r.outdated(p, now)
		p.relieved = p.overloaded() && slices.ContainsFunc(r.voters, func(o *Peer) bool { return o.relieves() && r.quiet(o, now) < steadyGapMax })
	}
	for _, p := range peers {
		if (!needs.VotersOnly || p.Role == wire.Voter) && !r.HeldDown(p, now) && !slices.Contains(needs.Shunned, p) {
			usable = append(usable, p)
		}
	}
	var primary string
	if needs.Seat != nil {
		primary = r.routeInGroup(now, needs.Seat, peers)
	} else {
		r.heedReferral(now)
		primary = r.routeByHops(now, usable)
	}
	if lost := primary == ""; lost != r.lost {
		r.lost, r.lostAt, changed = lost, now, true
	}
	if primary != r.primary {
		r.diary.Info("the primary in reach changed", "primary", primary)
		if r.primary = primary; primary != "" {
			r.primaryChanges++
		}
	}
	serversWord := r.parent != nil && !r.parent.IsLaptop() && r.parent.status.Absence != wire.CutOff
	if r.beacon != r.provenBeacon || serversWord || needs.NoCommits || isVoter(r.dir.self) {
		r.provenAt, r.provenBeacon = now, r.beacon // without room for commits it asks for no beacons
	}
	var source *Peer
	if !needs.NoCommits && (needs.Seat == nil || !needs.Seat.Fed) {
		source = r.chooseSource(now, usable)
	}
	if source != r.source {
		if r.source != nil && r.source.outdated {
			r.restsUntil = now + turnRest
		}
		r.source, r.fedAt = source, now
	}
	for _, p := range [...]*Peer{r.parent, r.source} {
		if p == nil {
			continue
		}
		if p.used = true; !p.linked {
			panic(fmt.Sprintf("topology: %s is upstream, and its link is not open", p.Name))
		}
	}
	return changed
}

// quiet returns for how long a peer has said nothing, less what this machine's load explains.
func (r *Router) quiet(p *Peer, now time.Duration) time.Duration {
	return max(now-p.heardAt-r.slack, 0)
}

// HeldDown reports whether a link that this replica has dialed out of its site must stay idle.
func (r *Router) HeldDown(p *Peer, now time.Duration) bool {
	isHub := func(o *Peer) bool {
		return (o.Dialed != nil || o.overdue) && !o.far && o.greeted && !o.lastChoice() && r.quiet(o, now) < doubtAfter && r.dir.outranks(o.Member)
	}
	if p.Dialed == nil || !p.far || p == r.source || p == r.parent {
		return false
	}
	returnedAt := p.heardAt - p.upFor // a link that has outlived a cut counts as new
	works := p.upFor >= holdDown && now-p.heardAt < steadyGapMax
	return slices.ContainsFunc(r.watched, func(o *Peer) bool {
		onTrial := o.overdue && (o.routed() || now-o.routedAt < holdDown+p.roundTrip || !works) // see progress.go
		return isHub(o) && (now-returnedAt < holdDown+p.roundTrip+r.slack || onTrial)
	})
}

// Bypasses reports whether a link that is held down is to take a few waiting writes all the same, since the hub
// has no way for them. A hub whose link has returned with this one gets a moment to say so. Its handshake may
// be seconds behind, so a backlog, which needs the whole uplink, passes it only after it has missed an earlier spell.
func (r *Router) Bypasses(p *Peer, now time.Duration, backlog bool) bool {
	due := !backlog || len(r.keptIn) > 0 && now-r.keptInAt >= holdDown
	stalled := r.parent == nil && due && now-p.Opened >= p.roundTrip+patience || r.parent != nil && r.parent.overdue
	return stalled && p.hasWay() && r.HeldDown(p, now)
}

// noteKeptIn remembers the writes that wait while the only way is held down. Nothing but their commits
// strikes them off, since a thief could bring beacons or other commits between the spells.
func (r *Router) noteKeptIn(now time.Duration) {
	r.keptIn = slices.DeleteFunc(r.keptIn, r.log.IsCommitted)
	idleWay := func(p *Peer) bool { return p.hasWay() && r.HeldDown(p, now) }
	if len(r.keptIn) == 0 && r.parent == nil && slices.ContainsFunc(r.watched, idleWay) {
		r.keptIn, r.keptInAt = r.log.Tips(), now
	}
}

// routeInGroup is for a seated voter, whose parent is the primary itself. Once an election would
// be over, it takes any way that another voter or a camp has to a primary.
func (r *Router) routeInGroup(now time.Duration, seat *Seat, peers []*Peer) (primary string) {
	switch {
	case seat.leads(r.dir.self):
		r.hops = 0
	case seat.linked():
		r.hops = 1
	case seat.Voting && now-r.ledAt > 2*ElectionGrace:
		return r.routeByHops(now, slices.DeleteFunc(slices.Clone(peers), func(p *Peer) bool {
			return p.status.Primary == "" || p.status.Primary == r.dir.self.Name || p.status.Hops == 0 || p.IsLaptop() ||
				!p.far && r.quiet(p, now) >= doubtAfter
		}))
	default:
		if r.parent = nil; r.primaryChanges == 0 || now-r.ledAt > ElectionGrace {
			r.hops = NoRoute
		}
		return ""
	}
	r.parent, r.ledAt = seat.Link, now
	return seat.Leader
}

// routeByHops keeps its parent unless another peer is nearer to the primary.
func (r *Router) routeByHops(now time.Duration, usable []*Peer) (primary string) {
	if !r.parent.routed() || !slices.Contains(usable, r.parent) {
		r.parent = nil
	}
	if s := r.source; s.routed() && slices.Contains(usable, s) && (r.parent == nil || !r.parent.nearer(s)) {
		r.parent = s // it was chosen because the parent had gone quiet
	}
	for _, p := range usable {
		if p.routed() && (r.parent == nil || p.nearer(r.parent)) && !(p.far && r.Awaiting(now)) {
			r.parent = p
		}
	}
	if r.parent == nil {
		r.hops = NoRoute
		return ""
	}
	r.hops = r.parent.distance() + 1
	return cmp.Or(r.parent.status.Primary, r.primary) // without one, an election is under way
}

// Awaiting reports whether the source is a new link that is about to answer. Writes are on
// their way there already.
func (r *Router) Awaiting(now time.Duration) bool {
	return r.source != nil && !r.source.answered && now-r.source.Opened < greetingPatience
}

func (r *Router) chooseSource(now time.Duration, usable []*Peer) *Peer {
	head, parent, source := r.log.Head().Commit, r.parent, r.source
	if !slices.Contains(usable, parent) {
		parent = nil // a camp carries a voter's writes, but has no commits for it
	}
	has := func(p *Peer, more bayou.CSN) bool { return p != nil && p.status.Commit > head+more }
	var ahead *Peer
	for _, p := range usable {
		if has(p, 0) && (ahead == nil || p.betterSource(ahead, head)) {
			ahead = p
		}
	}
	if ahead == nil {
		r.fedAt = now
	}
	finishing := has(source, 0) && !source.lastChoice() && slices.Contains(usable, source)
	switch {
	case r.Awaiting(now) && (ahead == nil || ahead.far || ahead.starved):
		return source
	case parent != nil && parent.starved && (ahead == nil || ahead.starved):
		return cmp.Or(newcomer(usable, now), parent)
	case ahead == nil || ahead.lastChoice() && parent != nil && !parent.lastChoice():
		return cmp.Or(parent, newcomer(usable, now))
	case !ahead.far && !ahead.lastChoice() && has(ahead, backlogCommits) && (parent == nil || parent.far) && !(finishing && !source.far):
		return ahead // somebody in the site has them
	case finishing && (!source.far && parent != nil && parent.far || !has(parent, 0) || parent.lastChoice()):
		return source
	case parent == nil || parent.lastChoice() && !ahead.lastChoice():
		return ahead
	case has(parent, 0) || source != parent || now-r.fedAt < quietSource+parent.roundTrip:
		return parent
	}
	return ahead
}

// newcomer returns a peer that has been dialed and has yet to answer, or nil. Asking it for
// commits at once saves a returning camp a round trip.
func newcomer(usable []*Peer, now time.Duration) *Peer {
	for _, p := range usable {
		if p.Dialed != nil && !p.answered && !p.backedOff && now-p.Opened < greetingPatience && (!p.far || p.Role == wire.Voter) {
			return p
		}
	}
	return nil
}
