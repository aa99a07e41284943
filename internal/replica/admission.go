package replica

import (
	"maps"
	"slices"
	"time"

	"emberline/internal/antientropy"
	"emberline/internal/bayou"
	"emberline/internal/wire"
)

// An admission keeps the primary's queue short, so that a fresh write never waits long behind others.
//
// A voter takes in only as much of its camps' backlogs and its clients' batches as it expects to see
// committed within queueTarget, going by what has just been. The rest stays with its senders, who are
// served in the order in which they came. None is refused. A camp does the same with the backlogs that it relays.
// journal/admission.md has the reasons.
type admission struct {
	*env
	db *database

	sources map[any]*source // by a link's session, or by the name of a client
	queued  int             // writes that are neither committed nor overdue
	passed  []lot           // those that have committed within queueTarget, and when
	line    []waiter
	unsent  int // writes that a camp has taken since it last had none left to send to its parent

	// pressed has the sites whose backlogs hold up an urgent write, each with the name of that.
	pressed map[string]bayou.Name

	newest time.Duration // when the newest lot that has committed was taken

	head bayou.CSN // when the lots were last reviewed
}

// A source has the lots of one sender that have yet to commit, the oldest first.
type source struct {
	lots   []lot
	writes int
}

// A lot is the writes of one batch, or a part of a message.
type lot struct {
	last   bayou.Name
	writes int
	at     time.Duration
}

// A waiter is a link or a call that has been told to wait.
type waiter struct {
	who     any
	writes  int
	pressed bool

	cameAt, askedAt time.Duration
}

const (
	// queueTarget must exceed the time that a commit takes when nothing is queued, or the rate could not rise far.
	queueTarget = 150 * time.Millisecond
	// queueMin writes may be queued, however few have just committed.
	queueMin = 1024
	// queueBurst takes its place while no camp waits, so that clients who all start at once aren't slowed.
	queueBurst = 8192
	// These take the places of queueMin and queueTarget at a camp, where a commit takes a satellite's round trip.
	queueRelayed, relayedTarget = 4096, 2 * time.Second
	// A camp sends writes in the order of their stamps, so its own go only once it has sent all that it has taken of an older backlog.
	unsentRelayedMax = 1536
	// A source passes the line while it has no more than trickleMax writes here. That is some 5,000 a second.
	trickleMax = 1000
	// A site that keeps up sends short messages, and would get only one of them in for each round of backlogs.
	// So it passes the line with up to liveMax writes here, which is enough for a busy one while commits are slow.
	shortMax, liveMax = 256, 8192
	// Pressed writes pass those who have waited for less than pressedLead. See isPressed.
	pressedLead, freshFor = 6 * time.Second, 30 * time.Second
	// smallBatchMax writes in one call never wait.
	smallBatchMax = 8

	// A lot is overdue if the primary has put it off, or it is parked. It then holds up only its
	// own source, and that only while queueBurst writes are uncommitted. See overdueBefore.
	lotOverdue  = time.Second
	lotPatience = 5 * time.Second
	lotMemory   = time.Minute // it may have been dropped
	// A waiter asks again at every plan, and has gone if it doesn't.
	waiterMemory = 4 * planEvery
)

// sizeOf counts long writes as several, so that every full message is about as large.
func sizeOf(writes []*bayou.Write) int {
	weight, full := 0, antientropy.OfferQuota
	for _, w := range writes {
		weight += w.Weight()
	}
	return max(len(writes), weight*full.Writes/full.Bytes)
}

// admitsMessage reports whether a camp's writes are to be taken now.
func (a *admission) admitsMessage(from *antientropy.Session, writes []*bayou.Write) bool {
	source, size := a.sources[from], sizeOf(writes)
	least := queueMin
	if a.unsent >= unsentRelayedMax {
		return false
	} else if !a.isVoter() {
		least = queueRelayed
	} else if size <= shortMax && source != nil && source.writes < liveMax && !a.isOverdue(source) {
		a.leave(from)
		return true
	}
	return a.admits(waiter{who: from, writes: size, pressed: a.isPressed(writes)}, source, least, !from.Drained())
}

// isPressed reports whether somebody may be waiting for some writes: they have just been made, or hold up an urgent one.
func (a *admission) isPressed(writes []*bayou.Write) bool {
	return len(writes) > 0 && (a.Wall().Sub(writes[0].Stamp.Time()).Abs() < freshFor || a.pressed[a.db.rules.Site(writes[0].Body)] != bayou.Name{})
}

// notice looks among new commits for declined express copies, whose ordinary ones wait behind their sites' backlogs.
func (a *admission) notice(fresh bayou.Block) {
	for i := range fresh.Entries {
		if fresh.Entries[i].ID != "" {
			continue
		}
		if r := readable(fresh.Requests[i].Body); r != nil && len(a.pressed) < wire.ListMax {
			a.pressed[r.Site] = bayou.Name{Stream: bayou.Stream(r.AnswerOf.Stream), Seq: r.AnswerOf.Seq}
		}
	}
}

// admitsCall is the same for a client's. Once commits have stopped it waits no more, since a replica always takes writes.
func (a *admission) admitsCall(c *WriteCall, age time.Duration) bool {
	if !a.isVoter() || len(c.Writes) <= smallBatchMax {
		return true
	}
	from, least := a.sources[c.Writes[0].Request.By.Name], queueBurst
	if a.Now()-a.db.committedAt >= lotOverdue && (age >= lotOverdue || a.isOverdue(from)) {
		a.leave(c)
		return true
	}
	if view := a.db.view; view.OwnOnly() && view.Rebasing() {
		a.leave(c)
		return false // or that might never end, and the voter would keep every write that has committed since
	}
	if slices.ContainsFunc(a.line, func(w waiter) bool { _, camp := w.who.(*antientropy.Session); return camp }) {
		least = queueMin
	}
	return a.admits(waiter{who: c, writes: len(c.Writes)}, from, least, true)
}

func (a *admission) admits(w waiter, from *source, least int, heedOverdue bool) bool {
	switch {
	case from == nil && w.writes <= trickleMax, from != nil && from.writes+w.writes <= trickleMax:
	case heedOverdue && a.isOverdue(from) && a.db.log.Uncommitted() >= queueBurst:
		a.leave(w.who)
		return false
	case !a.hasRoom(a.queueUp(w), least):
		return false
	}
	a.leave(w.who)
	return true
}

func (a *admission) hasRoom(ahead, least int) bool {
	return a.queued+ahead < least || a.queued+ahead < least+a.justPassed()
}

func (a *admission) isOverdue(s *source) bool { return s != nil && s.lots[0].at < a.overdueBefore() }

// overdueBefore returns the time before which a lot that has not committed is taken to be stuck. Age alone doesn't show that,
// or a slow primary would be sent ever more. A newer lot must have passed it, or all commits have stopped.
func (a *admission) overdueBefore() time.Duration {
	now := a.Now() - a.slowness.slack()
	old := now - lotOverdue + 1
	if a.db.committedAt < old {
		return old
	}
	return max(min(old, a.newest), now-lotPatience)
}

// queueUp keeps a waiter's place in the line, and returns the writes that are ahead of it.
func (a *admission) queueUp(w waiter) (ahead int) {
	now := a.Now()
	at := slices.IndexFunc(a.line, func(o waiter) bool { return o.who == w.who })
	if at < 0 {
		for at = len(a.line); w.pressed && at > 0 && !a.line[at-1].pressed && now-a.line[at-1].cameAt < pressedLead; {
			at--
		}
		w.cameAt = now
		a.line = slices.Insert(a.line, at, w)
	}
	a.line[at].writes, a.line[at].askedAt = w.writes, now
	for _, o := range a.line[:at] {
		ahead += o.writes
	}
	return ahead
}

func (a *admission) leave(who any) {
	a.line = slices.DeleteFunc(a.line, func(w waiter) bool { return w.who == who })
}

func (a *admission) justPassed() (writes int) {
	since := a.Now() - queueTarget - a.slowness.slack()
	if !a.isVoter() {
		since = a.Now() - relayedTarget
	}
	a.passed = slices.DeleteFunc(a.passed, func(l lot) bool { return l.at < since })
	for _, l := range a.passed {
		writes += l.writes
	}
	return writes
}

func (a *admission) tookMessage(from *antientropy.Session, fresh []*bayou.Write) {
	if !a.isVoter() {
		a.unsent += sizeOf(fresh)
	}
	for part := range slices.Chunk(fresh, shortMax) { // counted whole, each message that commits would let two in
		a.took(from, part[len(part)-1].Name, sizeOf(part))
	}
}

// sentAll says that the parent has been sent all the writes here.
func (a *admission) sentAll() {
	a.out.Moved = a.out.Moved || a.unsent >= unsentRelayedMax
	a.unsent = 0
}

// took records writes that have been added to the log.
func (a *admission) took(from any, last bayou.Name, writes int) {
	s := a.sources[from]
	if s == nil {
		s = new(source)
		a.sources[from] = s
	}
	s.lots, s.writes = append(s.lots, lot{last, writes, a.Now()}), s.writes+writes
	a.queued += writes
}

// conclude makes room for what has committed.
func (a *admission) conclude() {
	if a.head != a.db.head() {
		a.review()
	}
}

// tick lets lots and waiters grow old.
func (a *admission) tick() {
	held := len(a.sources) > 0 // the review may forget the last
	a.review()
	a.justPassed()
	maps.DeleteFunc(a.pressed, func(_ string, urgent bayou.Name) bool { return a.db.log.IsCommitted(urgent) })
	a.line = slices.DeleteFunc(a.line, func(w waiter) bool { return a.Now()-w.askedAt > waiterMemory })
	a.out.Moved = a.out.Moved || len(a.line) > 0 || a.unsent >= unsentRelayedMax || (a.isVoter() || held) && a.db.log.Uncommitted() >= queueBurst
}

func (a *admission) review() {
	now := a.Now()
	a.head, a.queued = a.db.head(), 0
	for from, s := range a.sources {
		for ; len(s.lots) > 0; s.lots = s.lots[1:] {
			l := s.lots[0]
			if a.db.log.IsCommitted(l.last) {
				a.passed, a.newest = append(a.passed, lot{writes: l.writes, at: now}), max(a.newest, l.at)
			} else if now-l.at < lotMemory {
				break
			}
			s.writes -= l.writes
		}
		if len(s.lots) == 0 {
			delete(a.sources, from)
		}
	}
	overdue := a.overdueBefore()
	for _, s := range a.sources {
		for i := len(s.lots) - 1; i >= 0 && s.lots[i].at >= overdue; i-- {
			a.queued += s.lots[i].writes
		}
	}
}
