package replica

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/commit"
	"emberline/internal/release"
	"emberline/internal/replica/flush"
	"emberline/internal/replica/holds"
	"emberline/internal/state"
	"emberline/internal/wire"
)

// Status is a replica's account of itself.
type Status struct {
	Replica, Site, Role string

	Commit          bayou.CSN
	Digest          string // of the committed log and state at Commit
	Truncated       bayou.CSN
	Season          state.Season
	AwaitsBackup    bool      // see Reporter.AwaitsBackup
	Floor           bayou.CSN // the results up to here are only at the voters, but for those of live bookings
	Received        bayou.CSN // the highest commit that is here; readers may be shown an older one
	Unsaved         int       // commits that a crash would lose, and that would then be fetched again
	Horizon         bayou.CSN // the highest commit known to be on its way
	Tentative       int
	Progress        Progress
	OldestTentative time.Duration // the age of the oldest uncommitted write, by the wall clocks

	Level         release.Level // in force
	UpgradeNeeded bool          // Alarm says why

	Primary    string
	Leads      bool // this machine is the primary, and not just of its name
	Ready      bool
	DiskLow    bool
	Stalled    string // why nothing commits here, if so
	Refusing   string // why it takes no writes, if so
	Revoked    bool   // that is the reason
	OldFolder  string // what the data folder lacks, if it is known to be old; no reads are served then
	Alarm      string
	Twins      [][]string // resources in service whose ids people take for the same
	Holds      []holds.Awaited
	OutOfTouch time.Duration // how long the primary has been out of reach
	Links      []LinkStatus
	LoneLinks  int // at a voter, those to lone replicas, which Links leaves out
	Counters
}

// LinkStatus describes one open link.
type LinkStatus struct {
	Peer, Site     string
	Release        string
	Version        uint16
	Commit         bayou.CSN
	Parent, Source bool
	Sent, Received uint64
}

// Counters only ever rise while a replica runs.
type Counters struct {
	bayou.Counters
	TentativeSeen  uint64 // writes that have been tentative here
	PrimaryChanges uint64
}

// A Reporter tells people about a replica. It only looks, and so needs no Step.
type Reporter struct{ *Replica }

// Status returns the replica's status.
func (r Reporter) Status() Status {
	db, shown, now := r.db, r.db.view.Point(), r.Now()
	s := Status{
		Replica: r.Self.Name, Site: r.Self.Site, Role: r.Self.Role.String(),
		Commit:    shown.Commit,
		Digest:    bayou.Digest(sha256.Sum256(binary.LittleEndian.AppendUint64(shown.Digest[:], db.view.Committed().Sum()))).String(),
		Truncated: min(db.truncated(), shown.Commit),
		Season:    db.view.Committed().Season(), Floor: r.History.Bases().Floor().Commit, AwaitsBackup: r.AwaitsBackup().Commit != 0,
		Received:  db.head(),
		Unsaved:   r.History.Backlog(),
		Horizon:   r.horizon(),
		Tentative: db.view.Waiting(),
		Twins:     db.view.Committed().Twins(),
		Ready:     r.start.ready, DiskLow: db.disk.Space() != flush.Plenty, Stalled: r.stalled(), OldFolder: r.start.oldFolder(),
		OutOfTouch: max(r.touch.Age(r.Wall(), r.router.OutOfTouch(now)), r.router.Unproven(now)),
		Counters:   Counters{Counters: db.view.Counters(), TentativeSeen: db.log.Seen()},
	}
	s.Progress.ToSend, s.Progress.ToFetch = r.backlogs()
	s.Holds = r.holds.AwaitedHolds()
	s.Progress.Left = r.gauge.left()
	for _, a := range r.alarms() {
		s.Alarm = cmp.Or(s.Alarm, a.text)
	}
	if db.disk.Space() == flush.Full {
		s.Refusing = diskFull
	} else if db.disk.Hangs() {
		s.Refusing = diskHangs
	}
	s.Primary, s.PrimaryChanges = r.router.Primary()
	s.Leads = r.voter.voting() && r.voter.group.LeadTerm() != 0
	s.Level, s.UpgradeNeeded = db.level(), db.upgradeNeeded() != ""
	if why := db.reception.explain(db.revocations.Barred().Revoked(r.members.ownKey()), s.Stalled != "", now); why != "" {
		s.Revoked, s.Stalled = true, why
	}
	if stamp, ok := db.log.Oldest(); ok {
		s.OldestTentative = max(r.Wall().Sub(stamp.Time()), 0)
	}
	for _, l := range r.links.open {
		if r.isVoter() && l.Peer.Lone() {
			s.LoneLinks++
			continue
		}
		s.Links = append(s.Links, LinkStatus{
			Peer: l.Key.Name, Site: l.Peer.Site, Release: l.Build.Name, Version: l.Version, Commit: l.Session.Commit(),
			Parent: l.Peer == r.router.Parent(), Source: l.Peer == r.router.Source(),
			Sent: l.Sent.Load(), Received: l.Received.Load(),
		})
	}
	return s
}

const (
	diskFull  = "this replica's disk is nearly full, and has no room left even for its own writes"
	diskHangs = "this replica's disk has stopped answering"
)

func (r Reporter) stalled() string {
	switch {
	case !r.db.loaded:
		return "this replica is still reading its disk"
	case r.Disputed() != "" && r.router.Lost():
		return r.Disputed()
	case r.surplus.lasts():
		return r.surplusAlarm()
	case r.db.log.Stopped() != nil, r.isVoter() && !r.db.knowsRules():
		return explainStop(r.db)
	case r.disk.Space() == flush.Full:
		return diskFull
	case r.disk.Hangs():
		return diskHangs
	case r.disk.Space() != flush.Plenty:
		return "this replica's disk is nearly full, so it stores only its own writes"
	case r.voter.seated(), r.voter != nil && r.router.Lost():
		return cmp.Or(r.voter.explain(), r.clock.Explain(), r.explainHolds())
	case len(r.links.open) == 0:
		return "no other replica is in reach"
	case r.router.Lost():
		return "none of the replicas in reach has a way to the primary"
	case r.router.Unproven(r.Now()) > 0:
		return "a replica in reach claims a way to the primary, but nothing comes by it"
	}
	return ""
}

// Reach is how far a replica has come. Its fields are those of Status.
type Reach struct {
	Ready            bool
	Commit, Received bayou.CSN
}

// Reach costs next to nothing, whereas Status walks every stream of the tail.
func (r Reporter) Reach() Reach { return Reach{r.start.ready, r.Commit(), r.db.head()} }

// Commit returns the highest CSN that readers see.
func (r Reporter) Commit() bayou.CSN { return r.db.view.Point().Commit }

// Finals differs from what it last was if readers may see more writes as committed.
type Finals struct {
	commit bayou.CSN
	here   uint64 // receipts
	shown  int
	head   bayou.CSN
}

// Finals returns the present value.
func (r Reporter) Finals() Finals {
	return Finals{r.Commit(), r.db.log.Receipts(), r.db.view.Receipts(), r.db.head()}
}

// Markable returns the commit for the folder's mark, once the history has been flushed for the last time.
func (r Reporter) Markable() bayou.Point {
	digest, _ := r.db.digestAt(r.db.markable())
	return bayou.Point{Commit: r.db.markable(), Digest: digest}
}

// TurnedAway reports whether readers see that a name's write has lost an ID, and left it free.
func (r Reporter) TurnedAway(id, by string) bool {
	return r.service.turnedAway(id, by) != 0 || r.service.shutOut(id) != 0
}

// CommitOf returns the CSN at which readers see an ID committed, or zero.
func (r Reporter) CommitOf(id string) bayou.CSN { return r.service.finalOf(id) }

// AwaitsDisk reports whether a call's writes have been accepted, and would not yet survive a crash.
func (r Reporter) AwaitsDisk(c *WriteCall) bool {
	return c.accepted != nil && !r.service.Durable(c.accepted.SyncPoint)
}

// Retried returns the commits that submitting these writes will need from the history.
func (r Reporter) Retried(writes []Write) (commits []bayou.CSN) {
	for _, w := range writes {
		if k, ok := r.db.log.Tables().Lookup(w.ID); ok {
			commits = append(commits, bayou.CSN(k.Commit))
		}
	}
	return commits
}

// ServerAddrs returns those of the servers in this replica's camp and then of the voters, or nil if it knows of no voter.
func (r Reporter) ServerAddrs() []string {
	var near, voters []string
	for _, m := range r.members.dir.All() {
		switch {
		case m.Name == r.Self.Name || m.Addr == "":
		case m.Role == wire.Voter && (r.members.roster.Epoch == 0 || slices.Contains(r.members.roster.Names(), m.Name)):
			voters = append(voters, m.Addr)
		case m.Role == wire.Camp && m.Site == r.Self.Site:
			near = append(near, m.Addr)
		}
	}
	if voters == nil {
		return nil
	}
	return append(near, voters...)
}

// Roster returns the newest that the replica has heard of.
func (r Reporter) Roster() commit.Roster { return r.members.roster }

// Whole fails with a BehindError unless the data folder is fit to be backed up. A file of one that
// is old or empty would take the place of a good one, just when that is needed.
func (r Reporter) Whole() error {
	if err := r.start.check(); err != nil {
		return err
	}
	if why := r.Disputed(); why != "" {
		return &BehindError{Missing: "a log that is sure to be kept: " + why}
	}
	if r.voter != nil && !r.voter.group.Whole() && !r.members.roster.HasRemoved(r.Credential.ID) {
		return &BehindError{Missing: "its part of the commit group's log: it was restored or started empty, and has yet to follow a primary"}
	}
	return nil
}

// Group returns the commit group, for a Call to begin an administrator's request with.
func (r Reporter) Group() (*commit.Group, error) {
	switch {
	case !r.isVoter():
		return nil, commit.Refusal(r.Self.Name + " is no voter; ask at one")
	case !r.voter.voting():
		return nil, commit.Refusal(r.stalled() + "; ask at another voter")
	}
	return r.voter.group, nil
}

// explainStop says why the replica doesn't know the rules.
func explainStop(db *database) string {
	return cmp.Or(db.upgradeNeeded(), fmt.Sprintf("this replica can't apply a commit, and shows none from there on (%v)", db.log.Stopped()))
}

// TokenTime returns the time by which tokens expire here.
func (r Reporter) TokenTime() time.Time { return r.clock.TokenTime() }
