package replica

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"emberline/internal/antientropy"
	"emberline/internal/auth"
	"emberline/internal/bayou"
	"emberline/internal/commit"
	"emberline/internal/release"
	"emberline/internal/topology"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// A Link is one connection to another replica. Messages on it arrive in order or not at
// all. It opens like this, and then either side sends whatever the other lacks:
//
//	dialer:   Hello, Status, and at once any Writes that are to go up
//	answerer: Hello, Status, Config, Have
//	dialer:   Config, Have
type Link struct {
	// Sent and Received count bytes. The shell keeps them.
	Sent, Received atomic.Uint64
	// Blocked is how long the sender has waited for the connection to take those, in nanoseconds.
	Blocked atomic.Int64
	// Version is the link version that the shell has agreed on. Send nothing that is later.
	Version uint16
	// RoundTrip is that of the connection as it opened, if the shell knows it.
	RoundTrip time.Duration
	// Silence is as in topology.Peer, if the shell can tell. Step calls it.
	Silence func() time.Duration
	// WaitingSince is when the message at hand began to wait for the replica, if the shell knows. Its reader keeps it.
	WaitingSince time.Duration
	// CertifiedSite is the one in the peer's certificate, if that has any. The shell sets it.
	CertifiedSite string
	// WritesChecked is set by a shell that passes on no writes which fail CheckWrites.
	WritesChecked bool

	key    auth.Key
	dialed *topology.Target

	peer    *topology.Peer
	session *antientropy.Session
	kind    antientropy.Kind
	awake   bool // the shell will step Writable without another Wake
	inSites bool // it is among wakeLists.sites
	waits   bool // and among wakeLists.waiting
	closed  bool
	cloned  bool // the peer's key is in use on another machine too

	after  wire.After // what the next writes must wait for
	queued int        // parts of messages that wait in the admission
	fault  error      // of one of those; the rest are dropped

	generation wire.Generation // of a voter's machine, as its Hello said
	lead       lead
	comparison comparison
	aside      bool    // see aside.go
	handIn     *handIn // nil unless one end is revoked
	asideAt    time.Duration
	wasCurrent bool // this voter had every commit when it told a peer that it has set aside which writes it holds
	arbitrates bool // the commit group knows it as a link to an arbiter

	build  release.Build // as its Hello said
	census censusLink
	clock  clockLink
	share  topology.Share

	presences presenceCount

	receiptsFrom uint64    // the number of the first filed receipts that have not been passed on
	delivered    bool      // it has brought new commits
	horizon      bayou.CSN // the commits that a replica which has just started waits for; see startup

	blockedSeen time.Duration // see proposalForm

	fetchAt time.Duration // no Fetch is sent or answered on it before then

	disownedBase   wire.BaseID // the peer's, if a revoked voter has signed it
	proof          proof       // at a voter
	late           []lateBlock // at a voter; see putsAside
	askedForHashes string      // the name of the primary under which the peer was last asked

	named   wire.Census // at a voter: the laptops that a server was last told of
	namedAt uint64      // the news of the census then
}

// Peer returns the name of the other end.
func (l *Link) Peer() string { return l.key.Name }

// NewLink returns the link for a connection whose peer has proved its key. The target is the one
// that led to it, or nil if the peer dialed.
func NewLink(key auth.Key, dialed *topology.Target) *Link {
	return &Link{Version: release.LinkMax, key: key, dialed: dialed}
}

func (l *Link) voter() commit.Voter { return commit.Voter{Name: l.key.Name, Key: l.key.ID} }

func (l *Link) toVoter() bool { return l.key.Role == wire.Voter }

// posing reports whether the peer is a camp server that names a site other than its certificate's.
func (l *Link) posing() bool {
	return l.key.Role == wire.Camp && l.CertifiedSite != "" && l.CertifiedSite != l.peer.Site
}

// distant reports whether the peer names this replica's site, though one of the two is elsewhere.
func (l *Link) distant() bool { return l.kind == antientropy.Near && topology.IsDistant(l.RoundTrip) }

// inGroup reports whether the link joins two voters, seated or not.
func (l *Link) inGroup() bool { return l.kind == antientropy.Group && !l.aside }

// supersededIn reports whether the peer is a voter whose name is another machine's in the roster.
func (l *Link) supersededIn(roster commit.Roster) bool {
	holder, named := roster.Named(l.key.Name)
	return named && l.toVoter() && holder.Key != l.key.ID
}

// links are a replica's connections.
type links struct {
	*env
	wakeLists
	open     []*Link // in the order they opened
	voters   []*Link // those of them that lead to voters
	arriving []*Link // dialed by their peers, which have yet to say Hello
	aside    []*Link
	refused  map[trust.KeyID]time.Duration
}

func newLinks(e *env) *links { return &links{env: e, refused: map[trust.KeyID]time.Duration{}} }

// arrivingMax leaves room for one peer's overlapping attempts.
const arrivingMax = 4

// expect takes a connection that the peer has dialed. It returns an older one to hang up on if
// that peer holds too many open without a word.
func (ls *links) expect(l *Link) (surplus *Link) {
	ls.arriving = append(ls.arriving, l)
	same := slices.DeleteFunc(slices.Clone(ls.arriving), func(o *Link) bool { return o.key.Name != l.key.Name })
	if len(same) > arrivingMax {
		return same[0]
	}
	return nil
}

func (ls *links) add(l *Link) {
	ls.remove(l)
	if ls.open, ls.nearby = append(ls.open, l), append(ls.nearby, l); l.toVoter() {
		ls.voters = append(ls.voters, l)
	}
}

func (ls *links) remove(l *Link) {
	is := func(o *Link) bool { return o == l }
	ls.open, ls.arriving, ls.aside = slices.DeleteFunc(ls.open, is), slices.DeleteFunc(ls.arriving, is), slices.DeleteFunc(ls.aside, is)
	ls.voters = slices.DeleteFunc(ls.voters, is)
	ls.drop(l)
}

// find looks at every link, so it is not for a voter's usual steps.
func (ls *links) find(match func(*Link) bool) *Link { return firstLink(ls.open, match) }

func (ls *links) findVoter(match func(*Link) bool) *Link { return firstLink(ls.voters, match) }

func firstLink(among []*Link, match func(*Link) bool) *Link {
	if i := slices.IndexFunc(among, match); i >= 0 {
		return among[i]
	}
	return nil
}

func (ls *links) named(name string, roster commit.Roster) *Link {
	return ls.find(func(l *Link) bool { return l.key.Name == name && !l.supersededIn(roster) })
}

func (ls *links) toVoter(v commit.Voter) *Link {
	return ls.findVoter(func(l *Link) bool { return l.voter() == v })
}

// twinOf returns the link that l would double. A voter's key counts too: the old
// machine of a replaced one must be able to hand over its writes without ousting the new.
func (ls *links) twinOf(l *Link, roster commit.Roster) *Link {
	if l.toVoter() {
		return ls.toVoter(l.voter())
	}
	return ls.named(l.key.Name, roster)
}

// greeted returns the links on which more than a Hello may be sent.
func (ls *links) greeted() []*Link {
	return slices.DeleteFunc(slices.Clone(ls.open), func(l *Link) bool { return !l.peer.Greeted() })
}

// refuseFor is how long a peer with another history, real or forged, gets no link.
const refuseFor = time.Minute

func (ls *links) refuse(key trust.KeyID) {
	now := ls.Now()
	maps.DeleteFunc(ls.refused, func(_ trust.KeyID, until time.Duration) bool { return until <= now })
	ls.refused[key] = now + refuseFor
}

func (ls *links) refuses(key trust.KeyID) bool { return ls.Now() < ls.refused[key] }

func (ls *links) forPolicy(router *topology.Router, roster commit.Roster) []topology.Link {
	list := make([]topology.Link, 0, len(ls.open))
	for _, l := range ls.open {
		if !l.supersededIn(roster) { // or else its successor is still to be dialed
			list = append(list, router.Link(l.peer, l.session.Answered(), ls.Now()))
		}
	}
	return list
}
