package replica

import (
	"maps"
	"slices"
	"time"

	"emberline/internal/antientropy"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/replica/admit"
	"emberline/internal/wire"
)

// An admission says what waits in the scheduler, and with what weight. At a voter that is all which comes in bulk: camps' uploads,
// clients' batches and carried files. At a camp it is the backlogs that it relays.
type admission struct {
	*env
	*admit.Scheduler[sender]
	db      *database
	sated   func() bool
	horizon func() bayou.CSN

	head   bayou.CSN // at the last review
	unsent int       // writes that a camp has taken since it last had none left to send to its parent
	// pressed has the sites whose backlogs hold up an urgent write, each with the name of that.
	pressed map[string]bayou.Name
}

// A sender names a queue. A peer's express copies have their own, so that they pass its backlog.
type sender struct {
	sends string
	name  string
}

var (
	voterLimits = admit.Limits{Floor: 1024, Burst: 7168, Delay: time.Second, Bytes: 256 << 20}
	relayLimits = admit.Limits{Floor: 4096, Delay: 2 * time.Second, Bytes: 16 << 20} // a commit takes a satellite's round trip
)

const (
	// partWrites of a message enter a voter's log at a time. The log codes worse where sites alternate often.
	// A queue's first part is short, so that a camp which has just returned need not wait a round of the others for its first results.
	partWrites, firstPartWrites = 1024, 128
	// itemBytes is the memory that even the shortest message takes while it waits.
	itemBytes = 512
	// satedWrites keep the draft busy until the other voters have heard that it could take more, and have sent that.
	satedWrites = 2048
	// smallBatchMax writes in one call never wait.
	smallBatchMax = 8
	// A camp sends writes in the order of their stamps, so its own go only once it has sent all that it has taken of an older backlog.
	unsentRelayedMax = 1536

	// Writes that somebody may be waiting for have pressedWeight: those made within freshFor, and those that hold up an urgent one.
	pressedWeight, freshFor = 16, 30 * time.Second
	// A backlog has one more share for each writesPerShare. So the longest is not left to end alone, at the pace of its own link.
	writesPerShare, sharesMax = 24 << 10, 8
)

func newAdmission(e *env, db *database, sated func() bool, horizon func() bayou.CSN) *admission {
	limits := relayLimits
	if e.isVoter() {
		limits = voterLimits
	}
	return &admission{env: e, Scheduler: admit.New[sender](limits, db.log, e.Now), db: db, sated: sated, horizon: horizon, pressed: map[string]bayou.Name{}}
}

// sizeOf counts long writes as several, so that every full message is about as large.
func sizeOf(writes []*bayou.Write) int {
	weight, full := 0, antientropy.OfferQuota
	for _, w := range writes {
		weight += w.Weight()
	}
	return max(len(writes), weight*full.Writes/full.Bytes)
}

// lotOf returns what the scheduler is to know of some new writes.
func lotOf(fresh []*bayou.Write) (last bayou.Name, writes int) {
	if len(fresh) == 0 {
		return last, 0
	}
	return fresh[len(fresh)-1].Name, sizeOf(fresh)
}

// sated reports whether the primary has enough writes to decide, as far as a voter has heard. One of release 0.3.1 never says so.
func (r *Replica) sated() bool {
	if r.voter != nil && r.voter.primary != nil {
		return r.voter.primary.draft.Undecided() >= satedWrites
	}
	parent := r.router.Parent()
	return parent != nil && parent.Status().Sated
}

// paces reports whether a link's writes wait in the scheduler. Another voter's have done so there.
func (r *Replica) paces(l *Link) bool {
	if r.isVoter() {
		return !l.InGroup() && !l.Aside
	}
	return l.Peer.Far() && l.Peer != r.router.Parent() && l.Peer != r.router.Source()
}

func senderOf(l *Link, writes wire.Writes) sender {
	ordinary := func(w *bayou.Write) bool { return !booking.IsUrgent(w) }
	if len(writes) <= antientropy.FewWritesMax && len(l.after.Names) == 0 && !slices.ContainsFunc(writes, ordinary) {
		return sender{"express copies", l.Key.Name}
	}
	return sender{"writes", l.Key.Name}
}

// queueWrites takes a message whose turn may not have come. Until then the writes are in no log, so their sender
// still answers for them. The link's other messages pass them, and they outlast the link.
func (r *Replica) queueWrites(l *Link, writes wire.Writes) error {
	a, from, after := r.admission, senderOf(l, writes), l.after
	if l.after = (wire.After{}); l.queued == 0 && !r.paces(l) {
		_, err := r.takeWrites(l.Key, l.Session, after, writes, l.Peer.Far())
		return err
	}
	if r.isVoter() {
		a.noticeUrgent(l, writes)
	}
	var items []admit.Item
	for rest := writes; len(rest) > 0; {
		n := partWrites - (len(writes)-len(rest))%partWrites
		if !r.isVoter() || len(after.Names) > 0 { // a relay needs each run's signature, and a range waits as a whole
			n = len(rest)
		} else if l.queued+len(items) == 0 {
			n = firstPartWrites
		}
		writes := rest[:min(n, len(rest))]
		rest = rest[len(writes):]
		take := func() (bayou.Name, int) {
			if l.queued--; l.fault != nil || l.Aside || r.db.revocations.Barred().Replica(l.Key) {
				return lotOf(nil)
			}
			fresh, err := r.takeWrites(l.Key, l.Session, after, writes, l.Peer.Far())
			if l.fault = r.blame(l, err); err != nil && !l.closed {
				r.Log.Warn("dropping a link for its writes", "peer", l.Key.Name, "err", err)
				r.hangUp(l)
			} else if !r.isVoter() && !r.stranded() {
				a.unsent += sizeOf(fresh)
			}
			return lotOf(fresh)
		}
		weight := func() int {
			if !r.paces(l) {
				return admit.AtOnce
			}
			return r.weightOf(writes[0], int(l.Peer.Status().Waiting))
		}
		items = append(items, admit.Item{Writes: sizeOf(writes), Bytes: itemBytes + antientropy.MemoryOf(writes), Weight: weight, Take: take})
	}
	l.queued += len(items)
	a.Add(from, items...)
	return l.fault
}

// weightOf returns the share of a sender that has this write next, and says that it has such a backlog.
func (r *Replica) weightOf(next *bayou.Write, backlog int) int {
	switch a := r.admission; {
	case r.stranded():
		return admit.AtOnce
	case a.unsent >= unsentRelayedMax:
		return admit.NotNow
	case r.Wall().Sub(next.Stamp.Time()).Abs() < freshFor, len(a.pressed) > 0 && a.pressed[r.db.rules.Site(next.Body)] != bayou.Name{}:
		return pressedWeight
	}
	return min(1+backlog/writesPerShare, sharesMax)
}

// admitWrites adds to the log the writes whose turn has come. A range that came out of turn first waits for all that it has passed.
func (r *Replica) admitWrites() {
	a, from := r.admission, sender{sends: "ranges"}
	if a.head != r.db.head() {
		a.review()
	}
	for a.out.Moved = a.Run() || a.out.Moved; !a.Full(from); a.Run() {
		next := r.intake.Next()
		if next == nil {
			return
		}
		take := func() (bayou.Name, int) {
			fresh, err := next.From.HearWrites(r.db.provable(next.Writes), false)
			if r.db.keep(fresh); err != nil {
				r.hangUp(firstLink(r.links.open, func(l *Link) bool { return l.Session == next.From }))
			}
			return lotOf(fresh)
		}
		if !r.isVoter() || len(next.Writes) == 0 {
			take()
			continue
		}
		weight := func() int { return r.weightOf(next.Writes[0], 0) }
		a.Add(from, admit.Item{Writes: sizeOf(next.Writes), Bytes: itemBytes + antientropy.MemoryOf(next.Writes), Weight: weight, Take: take})
	}
}

func (a *admission) review() {
	a.head = a.db.head()
	a.Review(a.slowness.slack(), a.sated())
	maps.DeleteFunc(a.pressed, func(_ string, urgent bayou.Name) bool { return a.db.log.IsCommitted(urgent) })
}

// notice looks among new commits for declined express copies, whose ordinary ones wait behind their sites' backlogs.
func (a *admission) notice(fresh bayou.Block) {
	for i := range fresh.Entries {
		if fresh.Entries[i].ID != "" {
			continue
		}
		if r := readable(fresh.Requests[i].Body); r != nil {
			a.press(r.Site, bayou.Name{Stream: bayou.Stream(r.AnswerOf.Stream), Seq: r.AnswerOf.Seq})
		}
	}
}

// noticeUrgent looks among a site's writes, as they join its queue, for those that a crew is waiting for. They are
// express copies, and urgent writes that have none or whose copy was declined.
func (a *admission) noticeUrgent(l *Link, writes wire.Writes) {
	for _, w := range writes {
		if booking.IsUrgent(w) {
			l.Session.Await(w.Name)
		} else if booking.IsPressing(w) && a.db.log.FindTentative(w.ID) == nil {
			if _, decided := a.db.log.Tables().Lookup(w.ID); !decided {
				l.Session.Await(w.Name)
				a.press(l.Peer.Site, w.Name)
			}
		}
	}
}

func (a *admission) press(site string, until bayou.Name) {
	if len(a.pressed) < wire.ListMax {
		a.pressed[site] = until
	}
}

// sentAll says that the parent has been sent all the writes here.
func (a *admission) sentAll() {
	if a.unsent > 0 {
		a.unsent = 0
		a.review()
	}
}

// A Pass is the place in a voter's queue of writes that their owner will bring: a client's batch, or a part of a carried file.
type Pass struct {
	of          *admission
	from        sender
	called, end bool
}

// Queue returns a pass for about so many writes of an author. It calls back, unless that is nil, in the step in which they have their turn.
func (sv *Service) Queue(author string, writes int, call func()) *Pass {
	return sv.admission.queue(sender{"batches", author}, writes, call)
}

func (a *admission) queue(from sender, writes int, call func()) *Pass {
	t, came, horizon := &Pass{of: a, from: from}, a.Now(), a.horizon()
	weight := func() int {
		switch now, view := a.Now(), a.db.view; {
		case t.end, now-a.db.committedAt >= admit.Patience && (now-came >= admit.Patience || a.Stalled()):
			return admit.AtOnce // a replica always takes writes
		case now-came >= admit.Patience && a.Stalled() && a.db.head() < horizon:
			return admit.AtOnce // it is catching up, so the writes under way may have committed long ago
		case view.OwnOnly() && view.Rebasing():
			return admit.NotNow // or that might never end, and the voter would keep every write that has committed since
		}
		return 1
	}
	a.Add(from, admit.Item{Writes: writes, Client: true, Weight: weight, Take: func() (bayou.Name, int) {
		if t.called = true; t.end {
			return lotOf(nil)
		} else if call != nil {
			call()
		}
		return bayou.Name{}, writes
	}})
	a.out.Moved = a.Run() || a.out.Moved
	return t
}

// admits reports whether some writes have their turn. It takes a pass for them if they have none of this replica's.
func (a *admission) admits(t **Pass, from sender, writes int) bool {
	if *t == nil || (*t).of != a {
		*t = a.queue(from, writes, nil)
	}
	return (*t).called
}

// use ends a pass with the writes that it has brought. It may be called again, and on nil.
func (t *Pass) use(last bayou.Name, writes int) {
	if t != nil && !t.end {
		if t.end = true; t.called {
			t.of.Took(t.from, last, writes)
		}
	}
}

// Cancel gives up a pass's place or its room, unless it has been used.
func (sv *Service) Cancel(t *Pass) { t.use(lotOf(nil)) }
