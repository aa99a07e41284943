// Package holds runs the holds that are in force only while their site is cut off. Such a hold is a lease: the camp may call a
// result covered only while no primary could give the slot to another site. Package booking has the rules. This one makes
// the writes that switch a hold, and says when a replica may rely on one.
//
// The two ends of a dead link can't talk, so each goes by its own clock (engage.go, reliance.go):
//
//  1. The primary puts a hold in force after engageAfter without word of the site's server.
//  2. A primary that is new, or wakes from a pause or a suspend, decides nothing else until it has done that or heard the site.
//  3. The site relies on the hold only after CutOffAfter, which leaves time for that write, and for an election.
//
// A hold is not stood down before every write that was covered under it has committed (keeper.go, standdown.go):
//
//  4. A replica covers only while the log lists it as a keeper that has not answered, or while such a server lends it the hold.
//  5. A server lends only to laptops that the offices know (laptops.go, relayed.go).
//  6. A server saves a laptop's name before it lends, and calls on it by a write before it answers itself.
//  7. A server that can't be sure of those names calls on every laptop that it knows, once a voter has named them anew.
//  8. A replica answers by a write, once it has stopped covering and all that it then held has committed.
//
// Nothing here decides a result. If the clocks are wrong, a covered result may change, and says why.
package holds

import (
	"time"

	"emberline/internal/auth"
	"emberline/internal/bayou"
	"emberline/internal/commit"
	"emberline/internal/origin"
	"emberline/internal/release"
	"emberline/internal/replica/census"
	"emberline/internal/replica/clock"
	"emberline/internal/replica/link"
	"emberline/internal/replica/local"
	"emberline/internal/replica/notes"
	"emberline/internal/store"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

// Config is what a Manager looks at. It changes none of that, except through Host, Census and the log's stream for writes without a token.
type Config struct {
	*local.Env
	Host        Host
	Links       Links
	Writes      *bayou.Log
	Router      *topology.Router
	Directory   *topology.Directory
	Census      *census.Census
	Revocations *auth.Watch
	Contact     *clock.LastContact
	Slept       func() time.Duration // see clock.Clock.Slept
	Retiring    bool                 // the replica runs for the last time, and is to leave the keepers
}

// A Host is the rest of the replica.
type Host interface {
	Level() release.Level // of the rules in force
	KnowsRules() bool
	Roster() commit.Roster
	KeysMet() auth.Keys // the latest last
	// Owed returns the last write of each stream that the site can count on to commit while it is in touch.
	Owed() []bayou.Name
	// Keep saves a write that has been added to the log.
	Keep(*bayou.Write)
	ParentLink() *Link // or nil
}

// Links are the replica's connections.
type Links struct {
	Open, Voters link.List[Link]
	Listed       link.List[Link] // all but a voter's links to far laptops
	Nearby       link.List[Link] // all but a voter's links to other sites
}

// A Link is a connection, with what it has been told and has brought about holds.
type Link struct {
	*link.Link
	named     wire.Census // at a voter: the laptops that a server was last told of
	namedAt   uint64      // the news of the census then
	presences presenceCount
}

// A Seat is a voter's place in the commit group just now. Any other replica's is zero.
type Seat struct {
	Voting  bool
	Leader  string
	Primary uint64 // differs for each of its spells as the primary, and is zero between them
}

// A Manager is one replica's part in holds.
type Manager struct {
	keeper

	signer       *origin.Signer // of the writes that the replica makes in its own name
	lastMade     string         // their bodies
	madeAt       time.Duration
	signedBeacon *wire.Beacon // see relayed.go
	question     laptopQuestion

	// At a voter:
	servers   map[serverID]serverNews
	relied    map[string]bayou.CSN // by site, as in wire.Site
	began     time.Duration        // listening for those
	lookedAt  time.Duration
	slept     time.Duration // by which that and the times of servers have been put back
	deafUntil time.Duration // after a pause of its own, a silence proves nothing before this
	drainedAt time.Duration // and nor does word that is read before this
	cleared   uint64        // the Seat.Primary that may decide writes, since no silent site's hold was left dormant
}

// Load returns a manager that knows what the last run has noted. It opens the signer's stream in the log.
func Load(cfg Config, signer *origin.Signer) (*Manager, error) {
	s := &Manager{keeper: keeper{reliance: reliance{config: cfg}}, signer: signer}
	cfg.Writes.OpenTokenless(signer.Stream())
	return s, s.load()
}

// config keeps a Manager's field private.
type config = Config

// Tick makes the writes that are due, which record the given time. The horizon is the highest commit that is known to be on its way.
// It reports whether those writes must be decided before any other, because the primary has waited for them.
func (s *Manager) Tick(horizon bayou.CSN, oldFolder bool, seat Seat, moment time.Time) (first bool) {
	s.keeper.tick(horizon, oldFolder)
	first = s.switchHolds(seat, moment)
	s.sendPresenceIfDue()
	return first
}

// NoteRestored prepares a tail that has come from a backup. Its replica may have answered and lent since, or be another machine.
func NoteRestored(tail *store.Tail) {
	var book keeperBook
	_ = notes.Load(tail, notes.Keeper, &book) // one that can't be read counts as empty
	notes.Save(tail, notes.Keeper, keeperBook{Relied: book.Relied})
}
