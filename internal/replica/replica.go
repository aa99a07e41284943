// Package replica is everything that one replica decides. It joins the Bayou log, the
// booking rules, the commit group and the choice of partners into one deterministic
// state machine, with no goroutine, socket or clock of its own.
//
// A shell drives it: package node in production, and the simulation in tests. The shell
// makes one call at a time, and after each carries out the Effects.
//
// A write comes in at submit.go, or from a peer at receive.go, and goes on through outbox.go
// and offer.go. It gets its place in primary.go. Blocks leave by commits_due.go and arrive at
// commits.go, and readers find the results through session.go and query.go.
package replica

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/commit"
	"emberline/internal/origin"
	"emberline/internal/partner"
	"emberline/internal/store"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// Config says who a replica is, and gives it time and chance.
type Config struct {
	Self   wire.Member
	Seeds  []string      // addresses to learn the cluster from, the nearest first
	Roster commit.Roster // as a voter's shell last kept it
	Mark   FolderMark    // as its shell last kept it

	Key    trust.KeyID   // names its own
	Seals  Notary        // for commits
	Proofs origin.Notary // for its own writes

	DownlinkKbit    uint32    // of its site; zero if unknown
	CheckpointEvery bayou.CSN // commits between checkpoints; zero for the default

	Now  func() time.Duration // monotonic
	Wall func() time.Time     // for accept stamps; may be wrong
	Rand *rand.Rand           // must differ from one start to the next
	Log  *slog.Logger
}

// Effects is what a replica asks of its shell.
type Effects struct {
	Dial     []partner.Target // then call Open
	Preludes []partner.Target // some of Dial: connect a second time, then call Prelude
	Wake     []*Link          // call Outbox until it is empty
	HangUp   []*Link          // close the connection; the replica has forgotten the link

	Inquire    *Inquiry    // then call Answered, or Unanswered to go on to the next voter
	Barred     *Barred     // if it has changed: drop the links to those whom it shuts out
	Checkpoint *Checkpoint // save it, to pass to Resume at the next start
	Mark       *FolderMark // keep it outside the data folder, for the next start; nothing waits for that

	FlushTail    bool // flush the store's tail, then call TailFlushed
	FlushHistory bool // flush the store's history, then call HistoryFlushed
	Draft        bool // call TakeBatch
	Work         bool // call Work soon, letting other calls in between
	Moved        bool // a reader might now get a different answer
}

// Space is how much room is left on the disk.
type Space uint8

const (
	Plenty Space = iota
	Low          // what is left is kept for this replica's own writes
	Full
)

// A Replica is not safe for concurrent use.
type Replica struct {
	cfg     Config
	effects Effects // since the shell last asked
	// awake is how long it has run since it loaded, without its own pauses. Patience with
	// others goes by this clock, or a suspend would use it up.
	awake time.Duration

	// What it holds.
	log     *bayou.Log
	view    *bayou.View
	rules   *booking.Rules
	tail    *store.Tail
	history *store.History
	space   Space
	flush   flushPace
	rebase  rebasePace
	parking parking
	batches []unsavedBatch // see accept

	conflicts *conflictFeed // the newest, for receipts to follow

	// How far its start has come: restore.go, then ready.go.
	started time.Duration
	loaded  bool // all saved history has been restored
	ready   bool // it has caught up, and serves reads
	// inStepAtZero is saved by a replica that was in step with the cluster before it had saved
	// any commit. Otherwise one with no commits is empty, or has lost them.
	inStepAtZero bool
	mark         markKeeper // knows whether the data folder is old

	// Its peers.
	dir       *partner.Directory
	policy    *partner.Policy
	plannedAt time.Duration
	links     []*Link // in the order they opened
	arriving  []*Link // dialed by their peers, which have yet to say Hello
	route     route
	reports   reports
	touch     lastTouch

	// Its part in the commit group.
	roster       commit.Roster // the last that adopt has seen
	group        *commit.Group // nil unless this is a voter that has loaded
	lead         *lead         // nil unless this is the primary
	checkpointAt bayou.CSN

	// What it signs, and what it checks commits by.
	signer  *origin.Signer
	sealers sealers

	// Whom it doubts or shuts out.
	keys         []Key                    // in the order that they were met
	accounts     map[trust.KeyID]*account // of laptops; see credit.go
	shunnedUntil map[trust.KeyID]time.Duration
	revocations  revocationWatch
	inquiries    inquiries
	alarm        string
}

// New returns a replica that accepts writes at once. The shell then passes it the saved
// history through Restore and calls Loaded.
func New(cfg Config, tail *store.Tail, history *store.History) (*Replica, error) {
	saved, err := tail.Load()
	if err != nil {
		return nil, err
	}
	roster, err := loadRoster(cfg, tail)
	if err != nil {
		return nil, err
	}
	now := cfg.Now()
	cfg.Self.Since = cfg.Wall().Unix()
	signer := origin.NewSigner(cfg.Proofs, cfg.Rand.Uint64(), cfg.Self.Role == wire.Voter)
	rules := new(booking.Rules)
	log := bayou.NewLog(rules, signer.Stream(), saved, cfg.Now)
	r := &Replica{
		cfg: cfg, signer: signer, tail: tail, history: history, roster: roster, started: now,
		log: log, view: log.View(), rules: rules,
		mark:         newMarkKeeper(cfg.Mark, history.Synced(), saved),
		inquiries:    inquiries{answeredAt: now},
		parking:      parking{charged: map[trust.KeyID]time.Duration{}},
		conflicts:    new(conflictFeed),
		route:        route{lostAt: now, lost: true},
		accounts:     map[trust.KeyID]*account{},
		shunnedUntil: map[trust.KeyID]time.Duration{},
	}
	var members []wire.Member
	if err := errors.Join(
		loadNote(tail, noteMembers, &members), loadNote(tail, noteKeys, &r.keys),
		loadNote(tail, noteInStep, &r.inStepAtZero), loadNote(tail, noteDefaulters, &r.parking.defaulters),
		loadNote(tail, noteTouch, &r.touch.at), r.revocations.load(tail, saved),
	); err != nil {
		return nil, err
	}
	r.dir = partner.NewDirectory(cfg.Self, members)
	r.seatDirectory()
	r.policy = partner.NewPolicy(r.dir, cfg.Seeds, cfg.Rand, now)
	return r, r.loadSealers()
}

// Effects draws the consequences of the calls since the last time, and returns what
// the shell must now do.
func (r *Replica) Effects() Effects {
	if r.loaded {
		r.adopt(r.Roster())
		r.followLead()
		r.chooseRoute()
		r.view.SetOwnOnly(r.isVoter() && r.route.outOfTouch(r.cfg.Now()) < electionGrace)
		r.paceRebase()
		r.paceFlush()
		r.checkReady()
		for _, l := range r.links {
			if r.owes(l) {
				r.wake(l)
			}
		}
	}
	r.watchRevocations()
	e := r.effects
	e.Mark = r.mark.advance()
	e.Draft = r.batchDue()
	e.Work = r.loaded && r.view.Busy()
	r.effects = Effects{}
	return e
}

// SetSpace reports the room left on the disk.
func (r *Replica) SetSpace(s Space) {
	if s != r.space {
		r.cfg.Log.Warn("free disk space crossed a limit", "storing_for_others", s == Plenty, "accepting_writes", s != Full)
		r.space = s
	}
}

func (r *Replica) head() bayou.CSN { return r.log.Head().Commit }

func (r *Replica) isVoter() bool { return r.cfg.Self.Role == wire.Voter }
