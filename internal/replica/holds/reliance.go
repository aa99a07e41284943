package holds

import (
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/replica/flush"
	"emberline/internal/replica/notes"
	"emberline/internal/state"
	"emberline/internal/wire"
)

// A reliance says how far a replica may rely on its site's holds. A cover needs proof of two things: that the
// hold is in force, and that this replica lacks nothing which it could have known of.
type reliance struct {
	config

	kept, noted keptReliance
	due         []dueCommit // that have yet to come, oldest first
	missed      bool        // writes of its site, for want of room
}

// A dueCommit is a horizon, with the time at which the replica first heard of it.
type dueCommit struct {
	commit bayou.CSN
	since  time.Duration
}

// keptReliance is what a restart in the dark must not forget.
type keptReliance struct {
	Dark bool      // it has been out of touch for CutOffAfter, and not in touch since
	Owed bayou.CSN // a commit that it had heard of, and was too far behind to get
}

// lagMax is how long a commit may be on its way. What commits in the last moments of a link belongs to the start of the outage.
const lagMax = 5 * time.Second

// The horizon is noted every dueEvery. A full list spans more than lagMax, so what it leaves out is owed anyway.
const (
	dueEvery = lagMax / 20
	dueMax   = 32
)

func (r *reliance) head() bayou.CSN { return r.Writes.Head().Commit }

func (r *reliance) load() error {
	err := notes.Load(r.Tail, notes.Reliance, &r.noted)
	r.kept = r.noted
	return err
}

// outOfTouch counts from the last word, as the primary does, and not from when its loss was noticed.
func (r *reliance) outOfTouch() time.Duration {
	noticed := r.Router.OutOfTouch(r.Now())
	return max(noticed+time.Duration(r.Contact.UnheardFor(r.Now(), noticed))*time.Second, r.Router.Unproven(r.Now()))
}

// dark reports whether the primary has been out of reach for CutOffAfter, in this run or since an earlier one.
func (r *reliance) dark() bool {
	return r.outOfTouch() >= CutOffAfter || r.kept.Dark && r.Router.Lost()
}

// tick takes the highest commit that is known to be on its way.
func (r *reliance) tick(horizon bayou.CSN) {
	head, lost := r.head(), r.Router.Lost()
	if !lost {
		r.noteLag(head, horizon)
	}
	r.kept.Dark = r.dark()
	r.missed = r.Disk.Space() != flush.Plenty || r.missed && r.Links.Open.Find(r.hasMore) != nil

	if head >= r.kept.Owed {
		r.kept.Owed = 0
	}
	onlyGrown := !lost && r.kept.Dark == r.noted.Dark && head < r.noted.Owed && r.noted.Owed < r.kept.Owed
	if r.kept != r.noted && !onlyGrown && r.Disk.Space() != flush.Full && (r.hasHold() || r.noted.Dark) {
		r.noted = r.kept
		notes.Save(r.Tail, notes.Reliance, r.kept)
		r.Disk.Tail.Sync()
	}
}

// noteLag has the replica owe all that is on its way, from when any commit has taken lagMax until it has caught up.
func (r *reliance) noteLag(head, horizon bayou.CSN) {
	r.due = slices.DeleteFunc(r.due, func(d dueCommit) bool { return head >= min(d.commit, horizon) })
	if n := len(r.due); horizon > head && (n == 0 || n < dueMax && horizon > r.due[n-1].commit && r.Now()-r.due[n-1].since >= dueEvery) {
		r.due = append(r.due, dueCommit{horizon, r.Now()})
	}
	switch parent := r.Router.Parent(); {
	case head >= horizon && parent != nil && !parent.BackedOff(): // so a false claim, or a lost log, is not owed for ever
		r.kept.Owed = 0
	case r.kept.Owed != 0, len(r.due) > 0 && parent != nil && parent.HeardAt()-r.due[0].since >= lagMax:
		r.kept.Owed = max(r.kept.Owed, horizon)
	}
}

// hasMore reports whether a peer in the site holds a write or a commit that this replica lacks.
func (r *reliance) hasMore(l *Link) bool {
	lacks := func(n bayou.Name) bool { return r.Writes.Held(n.Stream) < n.Seq }
	return !l.Peer.Far() && (l.Peer.Status().Commit > r.head() || slices.ContainsFunc(l.Session.Confirmed(), lacks))
}

// Current reports whether the replica has all that it knows of. Otherwise a slot that looks free may be taken.
func (r *reliance) Current() bool {
	return r.Disk.Space() == flush.Plenty && !r.missed && r.head() >= r.kept.Owed && r.Host.KnowsRules()
}

// lagWritesMax allows for the writes that are always on their way within a busy camp.
const lagWritesMax = 32

// Trails reports whether the site's server has told of writes that may have covers, and that some set of so many tentative writes lacks.
// A server names its writes as a link opens, and counts them with each heartbeat. A laptop's word doesn't count, or a thief could stop all covers.
func (r *reliance) Trails(has func(bayou.Name) bool, count int) bool {
	lacks := func(n bayou.Name) bool { return !has(n) }
	return r.hasHold() && r.Links.Nearby.Find(func(l *Link) bool {
		status := l.Peer.Status()
		return r.isOwnServer(l) && (slices.ContainsFunc(l.Session.FirstTips(), lacks) || status.Commit == r.head() && int(status.Waiting) > count+lagWritesMax)
	}) != nil
}

func (r *reliance) hasHold() bool {
	return slices.ContainsFunc(r.Writes.Tables().Holds(), func(h *state.Hold) bool { return h.Site == r.Self.Site })
}

// isOwnServer reports whether the peer's word is ground for a cover. A server that is low on disk passes nothing on between its laptops.
func (r *reliance) isOwnServer(l *Link) bool {
	p := l.Peer
	return l.Key.Role == wire.Camp && !l.Posing() && p.Site == r.Self.Site && !p.Far() && !p.Status().Full
}

// Reach says how the replica stands to the primary, in answering a write.
func (r *reliance) Reach() booking.Reach {
	if !r.hasHold() { // which spares each write a search for its server
		return booking.InTouch
	}
	server := r.Links.Nearby.Find(func(l *Link) bool { return r.isOwnServer(l) && l.Peer.Status().Absence == wire.CutOff })
	cutOff := r.Self.Role == wire.Camp && r.dark() || server != nil && (r.Router.Lost() || r.Router.Unproven(r.Now()) > 0)
	switch {
	case cutOff:
		return booking.CutOff
	case r.seemsCutOff():
		return booking.SeemsCutOff
	case r.dark():
		return booking.Apart
	}
	return booking.InTouch
}

// seemsCutOff goes by the wall clock, for a server that has started in an outage, and for its laptops.
func (r *reliance) seemsCutOff() bool {
	return r.Router.Lost() && r.Contact.Age(r.Wall(), r.outOfTouch()) >= CutOffAfter && (r.Self.Role == wire.Camp || r.Links.Nearby.Find(r.isOwnServer) != nil)
}
