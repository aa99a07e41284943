package replica

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
	"emberline/internal/session"
	"emberline/internal/state"
)

// This file has the way of a write, from its arrival to its answer. A shell passes a WriteCall to Service.Advance,
// waits for what that names, and repeats this until the call is answered. The shell decides nothing.
//
//  1. A large batch waits until a busy voter has room (admission.go). Any call may wait a moment for a replay, so that it need not be answered as pending.
//  2. Its writes are accepted, all or none (accept.go). Each copy records the answer that it is to be given (offer.go).
//  3. It waits for the disk.
//  4. If the client has asked for that, it waits for the final results.
//  5. Each write gets its final result, or else the answer that it records (answer.go).

// A Write is one write as a client has sent it.
type Write struct {
	ID      string           // the replica assigns one if it is empty
	Request *booking.Request // valid, and with its author; the replica doesn't change it
	Ticket  string           // from an earlier answer to this write, if the client has kept one; see Result.Ticket
}

// A WriteCall is a client's request to accept one or more writes by one author.
type WriteCall struct {
	Writes []Write
	Token  string // the author's

	Session *session.Session // the call brings it up to date
	First   *session.Session // with which a retry was first sent, if the client says
	Garbled bool             // a part of the session could not be read

	Retry   bool          // another replica may have stored the writes without answering
	StaleOK bool          // a replica that is behind the session may answer
	Urgent  bool          // the one write is to pass the site's backlog
	Wait    time.Duration // for final results
	Waited  time.Duration // since the user made the writes, before the client could send them

	Pass *Pass // if the call has waited for its turn before it was read

	queuedFor time.Duration // until the voter had room for it

	stale    bool
	scratch  *state.Overlay // takes the place of the view, unless it is nil
	before   []bayou.Name   // the session's writes when the call came
	ids      []string       // under which the writes were first accepted
	accepted *acceptance    // nil until then
	run      bayou.Stream   // names the start of the replica that the acceptance is good for
	patience time.Duration  // what is left for a replay once the writes are saved
	results  []Result       // nil until the writes are saved
	settled  int            // how many of the first results are final
	answerBy time.Duration  // zero until the wait for final results is over
}

// A Wait says when a call is to be advanced again.
type Wait struct {
	For   Event
	Until time.Duration // or at this age of the call, unless that is zero

	// These are for Commit. Without an ID, the call waits until Lost holds, which only a commit can bring about.
	ID   string
	Lost func() bool // reports whether the write has lost its ID, which may then stay free. It must not run during a step
}

// An Event is something that a call can wait for.
type Event uint8

const (
	Answered Event = iota // the call is over
	Turn                  // other inputs have had their turn
	Saved                 // an Output says so
	Moved                 // likewise
	Commit                // Reporter.CommitOf has the ID, or the write has lost that
)

const (
	// replayPatience is how long a write waits for a replay to end, before it is answered as pending.
	// That is for its two waits together, before it is accepted and after it is saved.
	replayPatience = 500 * time.Millisecond
	// urgentPatience is how much longer an urgent write waits for a replay. Without the view an amend or
	// a cancel must queue behind the whole backlog. A client that awaits the commit gives a quarter of its own patience.
	urgentPatience = time.Second
	// commitPatience is how long a write waits at a voter for commits that its client has seen at another, which are
	// milliseconds away. A retry would otherwise add a copy, and the session's later requests wait for that to commit.
	commitPatience = 100 * time.Millisecond
	// missedMax bounds what noteMissed keeps.
	missedMax = 4096
	// finalsPerStep keeps a large batch from holding up other inputs.
	finalsPerStep = 1024
)

// Advance takes a call as far as it can go now. The age is the time since the call came. A call outlives the
// replica: if that starts again, the next one goes on with it, and stores no write twice.
func (sv *Service) Advance(c *WriteCall, age time.Duration) (Wait, error) {
	if c.accepted != nil && c.run != sv.run() {
		if c.run = sv.run(); !sv.resume(c.accepted, c.results != nil) {
			c.disown()
		}
	}
	if c.accepted == nil {
		if sv.isVoter() && len(c.Writes) > smallBatchMax && !sv.admission.admits(&c.Pass, sender{"batches", c.Writes[0].Request.By.Name}, len(c.Writes)) {
			c.queuedFor = age
			return Wait{For: Moved, Until: age + planEvery}, nil
		}
		if c.scratch = sv.scratchFor(c); c.scratch == nil {
			if until := c.queuedFor + sv.admitAt(c); age < until {
				return sv.waitToAdmit(c, until), nil
			}
		}
		if sv.isVoter() && c.Wait > 0 && age-c.queuedFor >= replayPatience {
			sv.noteMissed(c.Session)
		}
		err := sv.admit(c)
		if sv.Cancel(c.Pass); err != nil {
			return Wait{}, err
		}
		c.patience = max(c.queuedFor+replayPatience-age, 0)
	}
	if c.results == nil {
		if !sv.Durable(c.accepted.SyncPoint) {
			return Wait{For: Saved}, nil
		}
		c.results = c.accepted.recorded()
	}
	if c.answerBy == 0 {
		if age < c.Wait {
			return sv.collectFinal(c)
		} else if c.Wait > 0 {
			c.accepted.blind = c.accepted.blind && !sv.hasAll(&c.accepted.needs) // the replica may have caught up meanwhile
		}
		if c.answerBy = age + c.patience; c.scratch != nil && c.Wait > 0 { // the client gets those answers after all
			c.Session.Saw(c.accepted.head)
			sv.oweResults(c.accepted)
		}
	}
	if soon, err := sv.collect(c); err != nil || soon && age < c.answerBy {
		return Wait{For: Moved, Until: c.answerBy}, err
	}
	if slices.ContainsFunc(c.results, func(r Result) bool { return r.Pending }) {
		sv.oweResults(c.accepted)
	}
	return Wait{For: Answered}, nil
}

// Hurry is for a call whose client can't wait any longer. It finds the best answer that there is now, and accepts nothing.
func (sv *Service) Hurry(c *WriteCall) (err error) {
	if c.results != nil {
		c.patience = 0
		_, err = sv.Advance(c, math.MaxInt64)
	}
	sv.Cancel(c.Pass)
	return err
}

// End returns the answer to a call, which ends with this error if any. Once the writes are on disk the client is told
// so, whatever has gone wrong since.
func (c *WriteCall) End(err error) ([]Result, error) {
	if c.results == nil {
		c.disown()
		return nil, err
	}
	a := c.accepted
	c.results[0].Queued = a.queued
	for i := range c.results {
		r := &c.results[i]
		if c.stale {
			r.CoveredBy = "" // an earlier copy may have a cover here, but the session may have another copy elsewhere
		}
		if r.Commit == 0 && !r.Archived && (r.Pending || r.Outcome != schema.Conflict) {
			r.Ticket = string(a.writes[i].ticket)
		}
	}
	if a.express != (bayou.Name{}) && c.results[0].Commit != 0 && c.results[0].Outcome != schema.Conflict {
		c.Session.Writes = c.before // the ordinary copy will change nothing, and a read elsewhere must not wait for it
	}
	c.Session.Keep(len(c.results), func(i int) (string, booking.Ticket) { return c.results[i].ID, booking.Ticket(c.results[i].Ticket) })
	return c.results, nil
}

// Accepted reports whether the call's writes are in the log.
func (c *WriteCall) Accepted() bool { return c.accepted != nil }

// Results returns what the call will be answered, once Advance has said Answered.
func (c *WriteCall) Results() []Result { return c.results }

// HasFinal reports whether the call's answer has a final result.
func (c *WriteCall) HasFinal() bool {
	return slices.ContainsFunc(c.results, func(r Result) bool { return r.Commit != 0 })
}

// Stale reports whether the call is answered by a replica that is behind its session, as StaleOK allows.
func (c *WriteCall) Stale() bool { return c.stale }

// Copies returns the write that stands for each of the call's, or nothing if they have yet to be accepted.
// A write that was known to be committed has none.
func (c *WriteCall) Copies() (names []bayou.Name) {
	if c.accepted != nil {
		for i := range c.accepted.writes {
			names = append(names, c.accepted.writes[i].copy)
		}
	}
	return names
}

// Offered reports whether the ith write got its answer as it was accepted.
func (c *WriteCall) Offered(i int) bool { return c.accepted.writes[i].offered() }

// Scratch returns the state on which the writes were answered, unless that was the view. It is good until the next step.
func (c *WriteCall) Scratch() *state.Overlay { return c.scratch }

// Queued says why a write that was to be urgent waits its turn, if it does.
func (c *WriteCall) Queued() string { return c.accepted.queued }

// disown gives up on writes that may be on no disk, since a read that waited for them might do so for ever.
func (c *WriteCall) disown() {
	if c.accepted != nil {
		c.Session.Disown(c.before)
		c.accepted = nil
	}
}

func (sv *Service) run() bayou.Stream { return sv.db.log.Own().Stream }

// admitAt returns the age up to which a call had better wait, as things stand. A write that is accepted as pending becomes
// a change that its crew must acknowledge. So a client that waits for commits anyway also waits for what its session lacks.
func (sv *Service) admitAt(c *WriteCall) time.Duration {
	limit, longer, owed := replayPatience, urgentPatience, c.Session
	if c.Wait > 0 {
		limit, longer = min(limit, c.Wait/4), c.Wait/4
	}
	if c.StaleOK {
		owed = new(session.Session)
	}
	switch replaying := sv.replaying(owed); {
	case replaying && c.Urgent && (c.Writes[0].Request.Op != booking.Book || !sv.start.ready):
		return limit + longer
	case replaying, c.Wait > 0 && !sv.hasAll(sv.butForMissed(c.Session)):
		return limit
	case sv.db.view.OwnOnly() && sv.db.head() < max(owed.Commit, owed.Early.Commit):
		return commitPatience
	}
	return 0
}

// waitToAdmit has a call that lacks something at a voter wait for the next commit. Every other client's write would wake it in vain.
func (sv *Service) waitToAdmit(c *WriteCall, until time.Duration) Wait {
	if head := sv.db.head(); sv.db.view.OwnOnly() && !c.StaleOK && sv.start.hasState() && !sv.hasAll(c.Session) {
		return Wait{For: Commit, Until: until, Lost: func() bool { return sv.db.head() > head }}
	}
	return Wait{For: Moved, Until: until}
}

// noteMissed records the writes for which a call has waited in vain. They have died with another voter, or lie
// in a dark camp, and each of the session's later calls would otherwise wait for them again.
func (sv *Service) noteMissed(s *session.Session) {
	if sv.missed == nil || len(sv.missed) >= missedMax {
		sv.missed = map[bayou.Name]bool{}
	}
	for _, w := range s.Writes {
		if sv.lacks(w) {
			sv.missed[w] = true
		}
	}
}

// butForMissed returns a session without those.
func (sv *Service) butForMissed(s *session.Session) *session.Session {
	rest := *s
	rest.Writes = slices.DeleteFunc(slices.Clone(s.Writes), func(w bayou.Name) bool { return sv.missed[w] })
	return &rest
}

// admit accepts a call's writes, or refuses them all.
func (sv *Service) admit(c *WriteCall) (err error) {
	if err := cmp.Or(sv.checkLevel(c), sv.checkOwners(c)); err != nil {
		return err
	}
	if c.stale = false; c.StaleOK && sv.start.ready {
		_, behind := sv.open(new(c.Session.Clone()), Tentative)
		c.stale = behind != nil
	}
	c.before, c.run = slices.Clone(c.Session.Writes), sv.run()
	if c.ids != nil { // an earlier copy may have left the replica before it started again
		c.accepted, err = sv.accept(c, c.ids)
	} else {
		err = sv.acceptFirst(c)
	}
	if err == nil && c.stale {
		c.accepted.needs, c.accepted.blind = sv.WithinReach(c.accepted.needs), false
	}
	return err
}

// acceptFirst gives ids to the writes that have none. Once they have been accepted, they keep those.
func (sv *Service) acceptFirst(c *WriteCall) (err error) {
	ids := make([]string, len(c.Writes))
	// A thief who has seen one id of a series can take the next for a while. The writes then start a new series, which nobody has seen.
	for author := c.Writes[0].Request.By.Name; ; sv.ids.drop(author) {
		assigned := map[string]bool{}
		for i, w := range c.Writes {
			if ids[i] = w.ID; w.ID == "" {
				ids[i] = sv.ids.next(author, sv.Rand)
				assigned[ids[i]] = true
			}
		}
		c.accepted, err = sv.accept(c, ids)
		if conflict, ok := errors.AsType[*ConflictError](err); !ok || !assigned[conflict.ID] {
			break
		}
	}
	if err == nil {
		c.ids = ids
	}
	return err
}

// collectFinal makes results final as their writes commit.
func (sv *Service) collectFinal(c *WriteCall) (Wait, error) {
	// New writes commit in the order of the batch, so one wait usually does for a whole part of it.
	end := min(c.settled+finalsPerStep, len(c.results))
	for last := end - 1; last >= c.settled; last-- {
		if c.results[last].Settled() {
			sv.told(c.Session, &c.results[last])
			continue
		}
		id, lost := c.results[last].ID, c.accepted.lost(last)
		if sv.finalOf(id) == 0 && !lost() {
			return Wait{For: Commit, Until: c.Wait, ID: id, Lost: lost}, nil
		}
		for i := c.settled; i <= last; i++ {
			if c.results[i].Settled() {
				continue
			}
			result, err := sv.finalResult(c.Session, c.accepted, i)
			if _, behind := errors.AsType[*BehindError](err); behind {
				break
			} else if err == nil && result.Settled() {
				c.results[i] = result
			} else if err != nil && err != ErrUnknown {
				return Wait{}, err
			}
		}
		if !c.results[last].Settled() { // its ID may have committed for a different write
			return Wait{For: Moved, Until: c.Wait}, nil
		}
	}
	if c.settled = end; end < len(c.results) {
		return Wait{For: Turn}, nil
	}
	c.Session.EndJoinedLines(sv.db.log.IsCommitted)
	return Wait{For: Answered}, nil
}

// collect gives each write the best answer that there is now, and reports whether a replay will soon give a better one.
func (sv *Service) collect(c *WriteCall) (soon bool, err error) {
	latest, soon, err := sv.results(c.Session, c.accepted)
	for i := range latest {
		if !c.results[i].Settled() && (!latest[i].Pending || latest[i].Archived) {
			c.results[i] = latest[i]
		}
	}
	return soon, err
}
