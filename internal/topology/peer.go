package topology

import (
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// A Peer is the replica at the other end of one link, and what it claims.
type Peer struct {
	// Until it has greeted, the Member has only the name and role in its certificate.
	wire.Member
	Key    trust.KeyID
	Dialed *Target // nil if the peer dialed
	Opened time.Duration
	// Silence, if set, returns for how long the peer has certainly sent nothing, not even a part of a message.
	Silence func() time.Duration

	number          uint64 // which orders the router's peers
	linked          bool   // the router has it
	greeted         bool
	answered        bool          // its first Status has come, which follows its Hello
	far             bool          // bytes are dear and slow on the link
	roundTrip       time.Duration // how long its Hello took to come
	heardAt         time.Duration
	routedAt        time.Duration // when it last claimed a way
	upFor           time.Duration // for which its messages have come without a break
	status          wire.Status
	recent, earlier sighting // of messages that were at least sightingGap apart
	backedOff       bool
	doubted         bool
	overdue         bool
	starved         bool // it says so, and this replica is not
	outdated        bool // it has fallen silent, though another voter still gets through
	relieved        bool // it is overloaded, and another voter is not
	distant         bool // it names this replica's site, but a satellite lies between them
	used            bool
}

// A sighting is a moment at which a peer was heard, with the commits that it claimed then.
type sighting struct {
	at     time.Duration
	commit bayou.CSN
}

// NewPeer returns the peer of a link that has just opened.
func NewPeer(m wire.Member, key trust.KeyID, dialed *Target, now time.Duration) *Peer {
	return &Peer{
		Member: m, Key: key, Dialed: dialed, Opened: now,
		far: dialed == nil || !dialed.Local, heardAt: now, status: wire.Status{Hops: NoRoute},
	}
}

// Greet takes the peer's Hello.
func (p *Peer) Greet(hello wire.Hello, far bool, now time.Duration) {
	p.Member, p.greeted, p.far, p.status.Commit = hello.Self, true, far, hello.Commit
	p.roundTrip = min(now-p.Opened, greetingPatience)
}

// localTripMax is more than a local network takes, and half of a geostationary satellite's round trip.
const localTripMax = 300 * time.Millisecond

// IsDistant reports whether a link within a site has such a round trip that one of its ends must be elsewhere.
func IsDistant(roundTrip time.Duration) bool { return roundTrip >= localTripMax }

// SetDistant makes the peer of such a link the last choice.
func (p *Peer) SetDistant() { p.distant = true }

// steadyGapMax is a little more than the heartbeat of a link between sites.
const steadyGapMax = 3500 * time.Millisecond

// Hear takes any message from the peer.
func (p *Peer) Hear(m wire.Message, now time.Duration) {
	if gap := now - p.heardAt; gap < steadyGapMax {
		p.upFor += gap
	} else {
		p.upFor = 0
	}
	if p.routed() {
		p.routedAt = now
	}
	switch p.heardAt = now; m := m.(type) {
	case wire.Status:
		p.status, p.answered = m, true
	case wire.Commits:
		p.status.Commit = max(p.status.Commit, m.Last())
	}
	if now-p.recent.at >= sightingGap {
		p.earlier, p.recent = p.recent, sighting{now, p.status.Commit}
	}
}

// Greeted reports whether its Hello has come.
func (p *Peer) Greeted() bool { return p.greeted }

// Far reports whether the link leads to another site, and not from one voter to another.
func (p *Peer) Far() bool { return p.far }

// RoundTrip returns how long its Hello took to come. For the dialer that is a round trip or more.
func (p *Peer) RoundTrip() time.Duration { return p.roundTrip }

// HeardAt returns when its last message came, or else when the link opened.
func (p *Peer) HeardAt() time.Duration { return p.heardAt }

// Status returns its latest.
func (p *Peer) Status() *wire.Status { return &p.status }

// BackedOff reports whether it has failed to make progress lately, and is the last choice.
func (p *Peer) BackedOff() bool { return p.backedOff }

// Link describes the peer to the Policy. It is known once it has said what it holds.
func (r *Router) Link(p *Peer, known bool, now time.Duration) Link {
	return Link{
		Peer: p.Member, Dialed: p.Dialed != nil, Opened: p.Opened, Known: known, Quiet: r.quiet(p, now),
		Hops: p.Hops(), Full: p.status.Full || p.lastChoice(), InUse: p == r.parent || p == r.source,
		Doubted: p.doubted, Overdue: p.overdue, Used: p.used, Follows: p.status.Follow, Relayed: p.status.Relayed, Distant: p.distant,
		Overloaded: p.overloaded(), Refers: p.Refers(),
	}
}

// Used reports whether it has ever been the parent or the source on this link.
func (p *Peer) Used() bool { return p.used }

func (p *Peer) lastChoice() bool {
	return p.backedOff || p.starved || p.outdated || p.distant || p.relieved
}

func (p *Peer) overloaded() bool { return p.far && isVoter(p.Member) && p.status.Overloaded }

// relieves reports whether it can take the place of a voter that is overloaded. Any other way would be slower still.
func (p *Peer) relieves() bool {
	return p.answered && p.hasWay() && p.Hops() <= 1 && !p.status.Overloaded && !p.backedOff
}

const (
	// sightingGap is a little less than a standby's heartbeat while the camp lacks commits. After a short cut it
	// also gives the link in use the time to recover.
	sightingGap = 350 * time.Millisecond
	// owingSilenceMax is longer than a voter lets commits gather.
	owingSilenceMax = 600 * time.Millisecond
	// turnRest is how long a camp that has turned from a silent voter bears the next one's silence. The link that it
	// has left still empties its sockets, and on a thin link that holds up both its request and the first commits.
	turnRest = 10 * time.Second
)

// outdated tells a camp that its voter's office is lost, many seconds before the link's silence would. Both voters
// are behind the same satellite link, so the other's messages show that the silence is this one's own.
func (r *Router) outdated(p *Peer, now time.Duration) bool {
	if !p.used || !p.far || !isVoter(p.Member) || !p.answered {
		return false
	}
	return slices.ContainsFunc(r.voters, func(o *Peer) bool {
		if o.status.Primary != "" && o.status.Primary != p.status.Primary && o.heardAt-p.heardAt >= doubtAfter+p.roundTrip {
			return true
		}
		owes := (p == r.source && now >= r.restsUntil || p.outdated) && max(p.status.Commit, o.earlier.commit) > r.log.Head().Commit
		long := max(now-o.earlier.at, owingSilenceMax+r.slack)
		return owes && o.far && now-p.heardAt > long && p.Silence != nil && p.Silence() > long
	})
}

// IsLaptop reports whether the peer is of the kind that is easily stolen.
func (p *Peer) IsLaptop() bool { return p.Role == wire.Laptop }

// Hops returns how far from the primary it claims to be. Only a voter has a way to no primary in
// particular, during an election. Anybody else names the last one, or is out of touch itself.
func (p *Peer) Hops() uint8 {
	if p.status.Primary == "" && p.Role != wire.Voter {
		return NoRoute
	}
	return p.status.Hops
}

func (p *Peer) routed() bool { return p != nil && p.status.Hops < HopsMax && !p.status.Full }

func (p *Peer) hasWay() bool { return p.routed() && p.Hops() != NoRoute }

// backOffHops is added to the distance of a peer that is the last choice, or names no primary.
const backOffHops = 4

// distance ranks ways to the primary. Any voter is as good as the primary itself, since a
// change of parent costs a round trip and some bytes sent twice.
func (p *Peer) distance() uint8 {
	d := max(p.status.Hops, 1)
	if p.IsLaptop() {
		d = max(d, 2) // whatever it says, it is no voter
	}
	if p.lastChoice() || p.Hops() == NoRoute {
		return min(d, NoRoute-backOffHops) + backOffHops
	}
	return d
}

// nearer breaks a tie in favour of the site's server.
func (p *Peer) nearer(than *Peer) bool {
	return p.distance() < than.distance() || p.distance() == than.distance() && than.IsLaptop() && !p.IsLaptop() && !p.far
}

// betterSource compares two peers that have commits beyond the head.
func (p *Peer) betterSource(than *Peer, head bayou.CSN) bool {
	switch {
	case p.lastChoice() != than.lastChoice():
		return than.lastChoice()
	case p.far != than.far && min(p.status.Commit, than.status.Commit) > head+backlogCommits:
		return than.far
	}
	return p.status.Commit > than.status.Commit
}
