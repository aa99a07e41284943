// Package replica is everything that one replica decides. It joins the Bayou log, the
// booking rules, the commit group and the choice of partners into one deterministic
// state machine, with no goroutine, socket or clock of its own.
//
// A shell drives it: package node in production, and the simulation in tests. The shell
// makes one call at a time, and after each carries out the Effects.
package replica

import (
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

	Key    trust.KeyID   // names its own
	Seals  Notary        // for commits
	Proofs origin.Notary // for its own writes

	SnapshotEvery bayou.CSN // commits between a voter's snapshots; zero for the default

	Now  func() time.Duration // monotonic
	Wall func() time.Time     // for accept stamps; may be wrong
	Rand *rand.Rand           // must differ from one start to the next
	Log  *slog.Logger
}

// Effects is what a replica asks of its shell.
type Effects struct {
	Dial   []partner.Target // then call Open
	Wake   []*Link          // call Outbox until it is empty
	HangUp []*Link          // close the connection; the replica has forgotten the link

	Barred   *Barred   // if it has changed: drop the links to those whom it shuts out
	Snapshot *Snapshot // save it, to pass to Resume at the next start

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
	log     *bayou.Log[*booking.State, *booking.Layer]
	bulk    *bayou.Log[*booking.State, *booking.Layer] // nil except while ranges are restored
	signer  *origin.Signer
	tail    *store.Tail
	history *store.History
	group   *commit.Group // nil unless this is a voter that has loaded
	roster  commit.Roster // the last that adopt has seen
	dir     *partner.Directory
	policy  *partner.Policy

	sealers    sealers
	details    bayou.Details // at the head
	wholeUntil time.Duration // until then it wants no notices

	links    []*Link                  // in the order they opened
	arriving []*Link                  // dialed by their peers, which have yet to say Hello
	accounts map[trust.KeyID]*account // of laptops
	route    route
	forks    map[trust.KeyID]time.Duration // when a peer was last found to be on another history
	alarm    string
	reports  reports

	keys        []Key // in the order that they were met
	revocations revocationWatch

	started time.Duration
	loaded  bool // all saved history has been restored
	// early is saved by a replica that was in step with the cluster before it had saved
	// any commit. Otherwise one with no commits is empty, or has lost them.
	early bool
	ready bool // it has caught up since this start, and serves reads
	space Space

	rebase       rebasePace
	flush        flushPace
	parking      parking
	lead         *lead // nil unless this is the primary
	plannedAt    time.Duration
	snapshotAt   bayou.CSN
	tailSaved    store.Mark
	historySaved store.Mark
	effects      Effects
}

// Keys of the notes that a replica keeps beside its tentative writes.
const (
	noteMembers = "members"
	noteEarly   = "early"
)

// New returns a replica that accepts writes at once. The shell then passes it the saved
// history through Restore and calls Loaded.
func New(cfg Config, tail *store.Tail, history *store.History) (*Replica, error) {
	saved, err := tail.Load()
	if err != nil {
		return nil, err
	}
	early, err := tail.Note(noteEarly)
	if err != nil {
		return nil, err
	}
	members, err := loadMembers(tail)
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
	r := &Replica{
		cfg: cfg, signer: signer, tail: tail, history: history, roster: roster,
		log:      bayou.NewLog(new(rules), booking.NewState(), signer.Stream(), saved, cfg.Now),
		dir:      partner.NewDirectory(cfg.Self, members),
		forks:    map[trust.KeyID]time.Duration{},
		accounts: map[trust.KeyID]*account{},
		route:    route{lostAt: now, lost: true},
		started:  now, early: string(early) == "true",
	}
	if r.keys, err = loadKeys(tail); err != nil {
		return nil, err
	}
	if err := r.revocations.load(tail, saved); err != nil {
		return nil, err
	}
	r.seatDirectory()
	r.policy = partner.NewPolicy(r.dir, cfg.Seeds, cfg.Rand, now)
	return r, r.loadSealers()
}

// Loaded ends the restoring. From here on the replica looks for peers.
func (r *Replica) Loaded() error {
	if err := r.endBulk(); err != nil {
		return err
	}
	r.tail.Forget(r.log.HeadVector()) // the last run may have ended between its two flushes
	if r.isVoter() {
		saved, err := r.history.LoadGroup()
		if err != nil {
			return err
		}
		cfg := commit.Config{Self: r.self(), Roster: r.roster, Rand: r.cfg.Rand, Log: r.cfg.Log}
		if r.group, err = commit.New(cfg, saved, groupHost{r}, r.cfg.Now()); err != nil {
			return err
		}
	}
	r.loaded = true
	r.log.Unpark()
	r.Tick()
	return nil
}

// TickEvery returns how long after a Tick the shell should call it again.
func (r *Replica) TickEvery() time.Duration {
	switch {
	case r.isVoter():
		return 10 * time.Millisecond
	case !r.route.lost && r.ready && r.cfg.Now()-r.flush.committedAt < rideWait:
		return planEveryFed
	}
	return planEvery
}

const (
	planEvery = 100 * time.Millisecond
	// planEveryFed is for a replica that blocks keep waking anyway. It ends before flushLull
	// does, so the end of the flow is noticed as soon as ever.
	planEveryFed = 250 * time.Millisecond
)

// Tick lets time pass.
func (r *Replica) Tick() {
	now := r.cfg.Now()
	if r.voting() {
		r.group.Tick(now)
	}
	if r.loaded && now-r.plannedAt >= planEvery/2 {
		r.keepAccounts(now, now-r.plannedAt)
		r.plannedAt = now
		r.followPlan(r.policy.Plan(now, r.route.outOfTouch(now), r.linksForPolicy()))
		r.report(now)
		r.judgeParked(now)
		r.effects.Moved = r.effects.Moved || r.isVoter() && r.stranded() // for those waiting on Admits
	}
}

// Effects draws the consequences of the calls since the last time, and returns what
// the shell must now do.
func (r *Replica) Effects() Effects {
	if r.loaded {
		r.adopt(r.Roster())
		r.followLead()
		r.chooseRoute()
		r.log.SetPassing(r.isVoter() && r.cfg.Now()-r.flush.committedAt < passingGapMax)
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
	e.Draft = r.batchDue()
	e.Work = r.log.Applying() || r.loaded && r.log.Busy() && !r.log.PuttingOff() && !r.commitsOutrunReplay()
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

// commit applies a block from a peer, from the commit group or from the disk.
func (r *Replica) commit(b bayou.Block) error {
	fresh, trimmed, err := r.log.Commit(b)
	if err != nil || len(trimmed) == 0 {
		return err
	}
	r.history.Append(fresh, trimmed)
	r.details = fresh.Seal.Details
	if r.loaded {
		r.log.Unpark()
		r.snapshotIfDue()
	}
	r.route.progressed()
	r.flush.committedAt = r.cfg.Now()
	r.effects.Moved = true
	return nil
}

func (r *Replica) head() bayou.CSN { return r.log.Head().Commit }

func (r *Replica) isVoter() bool { return r.cfg.Self.Role == wire.Voter }

// rules lends the booking package's knowledge of bodies to the log.
type rules struct{ booking.Trimmer }

func (*rules) Fingerprint(body string) uint32 { return booking.Fingerprint(body) }
