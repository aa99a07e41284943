package replica

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"emberline/internal/antientropy"
	"emberline/internal/auth"
	"emberline/internal/bayou"
	"emberline/internal/commit"
	"emberline/internal/release"
	"emberline/internal/replica/census"
	"emberline/internal/replica/clock"
	"emberline/internal/replica/holds"
	"emberline/internal/replica/link"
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
	link.Link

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
	// WritesChecked is set by a shell that passes on no writes which fail CheckWrites.
	WritesChecked bool

	number uint64 // which orders the links of a replica
	dialed *topology.Target

	awake    bool // the shell will step Writable without another Wake
	inSites  bool // it is among wakeLists.sites
	trickles bool // see uplink.go
	waits    bool // and among wakeLists.waiting
	closed   bool
	cloned   bool // the peer's key is in use on another machine too

	after  wire.After // what the next writes must wait for
	queued int        // parts of messages that wait in the admission
	fault  error      // of one of those; the rest are dropped

	generation wire.Generation // of a voter's machine, as its Hello said
	lead       lead
	comparison comparison
	handIn     *handIn // nil unless one end is revoked
	asideAt    time.Duration
	wasCurrent bool // this voter had every commit when it told a peer that it has set aside which writes it holds
	arbitrates bool // the commit group knows it as a link to an arbiter

	revoked auth.Told

	census census.Link
	clock  clock.Link
	holds  holds.Link
	share  topology.Share

	receiptsFrom uint64        // the number of the first filed receipts that have not been passed on
	delivered    bool          // it has brought new commits
	horizon      bayou.CSN     // the commits that a replica which has just started waits for; see startup
	lacked       uint64        // the tentative writes that it waits for
	lackedAt     time.Duration // when that number last changed, on the awake clock

	blockedSeen time.Duration // see proposalForm

	fetchAt time.Duration // no Fetch is sent or answered on it before then

	disownedBase   wire.BaseID // the peer's, if a revoked voter has signed it
	proof          proof       // at a voter
	late           []lateBlock // at a voter; see putsAside
	askedForHashes string      // the name of the primary under which the peer was last asked
}

// NewLink returns the link for a connection whose peer has proved its key. The target is the one
// that led to it, or nil if the peer dialed.
func NewLink(key auth.Key, dialed *topology.Target) *Link {
	l := &Link{Link: link.Link{Key: key}, Version: release.LinkMax, dialed: dialed}
	l.clock.Link, l.census.Link, l.holds.Link = &l.Link, &l.Link, &l.Link
	return l
}

// distant reports whether the peer names this replica's site, though one of the two is elsewhere.
func (l *Link) distant() bool { return l.Kind == antientropy.Near && topology.IsDistant(l.RoundTrip) }

// supersededIn reports whether the peer is a voter whose name is another machine's in the roster.
func (l *Link) supersededIn(roster commit.Roster) bool {
	holder, named := roster.Named(l.Key.Name)
	return named && l.ToVoter() && holder.Key != l.Key.ID
}

// A linkList is ordered by number, so that a link is found without a look at the rest.
type linkList []*Link

func (list linkList) place(l *Link) (int, bool) {
	return slices.BinarySearchFunc(list, l.number, func(o *Link, number uint64) int { return cmp.Compare(o.number, number) })
}

func (list linkList) has(l *Link) bool {
	_, found := list.place(l)
	return found
}

func (list *linkList) add(l *Link) {
	if i, found := list.place(l); !found {
		*list = slices.Insert(*list, i, l)
	}
}

func (list *linkList) remove(l *Link) {
	if i, found := list.place(l); found {
		*list = slices.Delete(*list, i, i+1)
	}
}

// listOf returns some links as one part knows them.
func listOf[L any](list *linkList, part func(*Link) *L) link.List[L] {
	return link.List[L]{Len: func() int { return len(*list) }, At: func(i int) *L { return part((*list)[i]) }}
}

func (l *Link) forClock() *clock.Link   { return &l.clock }
func (l *Link) forCensus() *census.Link { return &l.census }

// links are a replica's connections. A voter may have thousands to lone replicas, which are in no directory.
// So its usual steps look only at the listed ones, and its ticks at those and at a few more in turn.
type links struct {
	*env
	wakeLists
	open     linkList // in the order they opened
	voters   linkList // those of them that lead to voters
	listed   linkList // all but the next
	unlisted linkList // at a voter, those that laptops of other sites have dialed
	fetching linkList // those of the unlisted that have a turn at the uplink; see uplink.go
	arriving linkList // dialed by their peers, which have yet to say Hello
	aside    []*Link

	byName   map[string][]*Link    // the open and the arriving
	byKey    map[trust.KeyID]*Link // the open
	numbered uint64
	changes  uint64 // counts those to listed
	turn     int    // among the unlisted
	refused  map[trust.KeyID]time.Duration
}

func newLinks(e *env) *links {
	return &links{env: e, byName: map[string][]*Link{}, byKey: map[trust.KeyID]*Link{}, refused: map[trust.KeyID]time.Duration{}}
}

// arrivingMax leaves room for one peer's overlapping attempts.
const arrivingMax = 4

// expect takes a connection that the peer has dialed. It returns an older one to hang up on if
// that peer holds too many open without a word.
func (ls *links) expect(l *Link) (surplus *Link) {
	ls.enter(l, &ls.arriving)
	same := slices.DeleteFunc(slices.Clone(ls.byName[l.Key.Name]), ls.open.has)
	if len(same) > arrivingMax {
		return same[0]
	}
	return nil
}

func (ls *links) add(l *Link) {
	ls.remove(l)
	if ls.enter(l, &ls.open, &ls.listed, &ls.nearby); l.ToVoter() {
		ls.voters.add(l)
	}
	ls.byKey[l.Key.ID] = l
}

func (ls *links) enter(l *Link, lists ...*linkList) {
	ls.numbered++
	l.number, ls.byName[l.Key.Name] = ls.numbered, append(ls.byName[l.Key.Name], l)
	for _, list := range lists {
		list.add(l)
	}
}

// fileAsSite is for a voter's link to another site, once that has said Hello. It reports whether the link is unlisted.
func (ls *links) fileAsSite(l *Link) (unlisted bool) {
	ls.nearby.remove(l)
	ls.sites.add(l)
	l.inSites, l.Session.Queued = true, func() { ls.touch(l) }
	if unlisted = l.Peer.IsLaptop() && l.dialed == nil; unlisted {
		ls.listed.remove(l)
		ls.unlisted.add(l)
	}
	return unlisted
}

func (ls *links) remove(l *Link) {
	if ls.listed.has(l) {
		ls.changes++
	}
	for _, list := range [...]*linkList{&ls.open, &ls.voters, &ls.listed, &ls.unlisted, &ls.fetching, &ls.arriving, &ls.nearby, &ls.sites} {
		list.remove(l)
	}
	is, name := func(o *Link) bool { return o == l }, l.Key.Name
	if ls.byName[name] = slices.DeleteFunc(ls.byName[name], is); len(ls.byName[name]) == 0 {
		delete(ls.byName, name)
	}
	if ls.byKey[l.Key.ID] == l {
		delete(ls.byKey, l.Key.ID)
	}
	ls.aside, l.inSites = slices.DeleteFunc(ls.aside, is), false
}

// An unlisted link has its turn in one of so many plans, but at least unlistedPerPlanMin have theirs in each.
const plansPerRound, unlistedPerPlanMin = 20, 64

// inTurn returns the links for which a plan is to do what is periodic.
func (ls *links) inTurn() linkList {
	due, n := slices.Clone(ls.listed), len(ls.unlisted)
	for range min(max(n/plansPerRound+1, unlistedPerPlanMin), n) {
		ls.turn = (ls.turn + 1) % n
		due = append(due, ls.unlisted[ls.turn])
	}
	return due
}

// find looks only at the listed links.
func (ls *links) find(match func(*Link) bool) *Link { return firstLink(ls.listed, match) }

func (ls *links) findVoter(match func(*Link) bool) *Link { return firstLink(ls.voters, match) }

func firstLink(among []*Link, match func(*Link) bool) *Link {
	if i := slices.IndexFunc(among, match); i >= 0 {
		return among[i]
	}
	return nil
}

func (ls *links) named(name string, roster commit.Roster) *Link {
	return firstLink(ls.byName[name], func(l *Link) bool { return ls.open.has(l) && !l.supersededIn(roster) })
}

func (ls *links) toVoter(v commit.Voter) *Link {
	return ls.findVoter(func(l *Link) bool { return l.Voter() == v })
}

// twinOf returns the link that l would double. A voter's key counts too: the old
// machine of a replaced one must be able to hand over its writes without ousting the new.
func (ls *links) twinOf(l *Link, roster commit.Roster) *Link {
	if l.ToVoter() {
		return ls.toVoter(l.Voter())
	}
	return ls.named(l.Key.Name, roster)
}

// greeted returns the links on which more than a Hello may be sent.
func (ls *links) greeted() []*Link {
	return slices.DeleteFunc(slices.Clone(ls.open), func(l *Link) bool { return !l.Peer.Greeted() })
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
	list := make([]topology.Link, 0, len(ls.listed))
	for _, l := range ls.listed {
		if !l.supersededIn(roster) { // or else its successor is still to be dialed
			list = append(list, router.Link(l.Peer, l.Session.Answered(), ls.Now()))
		}
	}
	return list
}
