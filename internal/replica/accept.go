package replica

import (
	"errors"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/origin"
	"emberline/internal/replica/flush"
	"emberline/internal/schema"
	"emberline/internal/session"
	"emberline/internal/state"
)

// ErrDiskFull is the only refusal that a valid new write can meet.
var ErrDiskFull = errors.New("the disk is full")

// A TooLargeError refuses a plan without an id that has outgrown its limit now that its steps have theirs. No peer would take it.
type TooLargeError struct{ Index int } // in the batch

func (*TooLargeError) Error() string {
	return "the plan is too large, with the ids that its steps are given"
}

// An acceptance is the writes of one call, from when they are accepted until they are answered.
type acceptance struct {
	writes     []accepted
	express    bayou.Name // the second copy of an urgent write
	queued     string     // why an urgent write has none
	answeredAt bayou.Cursor
	head       bayou.CSN       // then
	needs      session.Session // what a view must hold to give their results
	blind      bool            // the replica lacked something that the client had seen or done
	resumed    bool            // it was made before the replica last started, so conflicts may lack some
	conflicts  *conflictFeed   // from the last block on
	SyncPoint
}

// An accepted is one of those writes.
type accepted struct {
	id      string
	request *booking.Request // as the client sent it
	copy    bayou.Name       // the write that stands for it, unless it was known to be committed
	answer  Result           // which that copy records; it has no ID if that is "pending", or if the operation records none
	ticket  booking.Ticket   // that the client gave, and then that of the answer

	// unrefused is set for a new crew or incident whose copy records "pending", and no wait. The timesheet takes the crew to act on
	// it. So a rejection that is final in time is not the answer, and the crew learns of it as it would a moment later.
	unrefused bool
}

func (w *accepted) offered() bool { return w.answer.ID != "" }

// accept adds a call's writes to the log in order, all or none, and to the session. A retry of a write that is
// committed, or was accepted here, adds nothing to the log unless it has a new answer to record.
func (sv *Service) accept(c *WriteCall, ids []string) (*acceptance, error) {
	if sv.disk.Space() == flush.Full {
		return nil, ErrDiskFull
	}
	s := c.Session
	a := &acceptance{writes: make([]accepted, len(ids)), blind: !sv.hasAll(s), conflicts: sv.db.conflicts}
	for i, w := range c.Writes {
		w.Request.Pressing = c.Urgent && len(w.Request.Needs) > 0
		a.writes[i] = accepted{id: ids[i], request: w.Request.WithStepIDs(ids[i]), ticket: booking.Ticket(w.Ticket)}
		if r := a.writes[i].request; w.ID == "" && r != w.Request && booking.Check(r.Encode()) != nil {
			return nil, &TooLargeError{Index: i}
		}
	}
	known, err := sv.priorCopies(a.writes)
	if err != nil {
		return nil, err
	}
	out, err := sv.newCopier(c, sv.restsOnItsWord(c))
	if err != nil {
		return nil, err
	}
	for _, prior := range known {
		if prior.commit != 0 {
			s.Saw(prior.commit)
			a.history = sv.History.SyncPoint()
		}
		if prior.own {
			s.Wrote(prior.waiting.Name)
		}
	}
	o := sv.offersFor(c, out)
	var express *booking.Request
	for i := range a.writes {
		if next := a.writes[i:]; i%state.ComingMax == 0 && len(next) > 1 && o.open {
			sv.db.rules.ExpectOffers(o.base(), len(next), func(i int) (string, *booking.Request) { return next[i].id, next[i].request })
		}
		if w, prior := &a.writes[i], &known[i]; prior.first != i {
			*w = a.writes[prior.first]
		} else {
			d := o.decide(w, prior)
			if o.makeSendable(w, d); c.Urgent && len(ids) == 1 {
				express, a.queued = o.express(w.id, prior, d)
			}
			o.record(w, prior, d)
		}
	}
	if last, added := out.finish(); added {
		s.WroteAfter(last, sv.lacks)
		c.Pass.use(last, len(out.added))
	}
	if express != nil {
		a.express = sv.sendAhead(c, ids[0], express)
	}
	a.answeredAt, a.head, a.needs = sv.db.view.Cursor(), sv.db.head(), s.Seen()
	a.needs.Writes, a.needs.Overflowed = slices.Clone(s.Writes), s.Overflowed
	sv.flushFor(a)
	return a, nil
}

// restsOnItsWord reports whether a voter's one write can have no warrant. That goes into its second stream,
// since it is dropped if the voter is revoked, and no client's write must then be left behind the gap.
func (sv *Service) restsOnItsWord(c *WriteCall) bool {
	return sv.isVoter() && len(c.Writes) == 1 && c.Writes[0].Request.Op == booking.Upgrade
}

// sendAhead adds an urgent write's express copy. Failing that, the ordinary one commits in its turn.
func (sv *Service) sendAhead(c *WriteCall, id string, express *booking.Request) (name bayou.Name) {
	body := express.Encode()
	if out, err := sv.newCopier(c, true); err == nil && booking.Check(body) == nil {
		out.add(id, body, express.By)
		name, _ = out.finish()
		sv.db.view.Look()
	}
	return name
}

// A copier adds the new copies of one call to one of the replica's two streams, in signed runs.
type copier struct {
	sv          *Service
	signer      *origin.Signer
	second      bool
	credentials map[schema.Author]*bayou.Credentials
	next        bayou.Name
	added       []*bayou.Write
}

// newCopier does all that can fail, so that a batch is accepted whole.
func (sv *Service) newCopier(c *WriteCall, second bool) (out *copier, err error) {
	out = &copier{sv: sv, signer: sv.signer, second: second, credentials: map[schema.Author]*bayou.Credentials{}, next: sv.db.log.Own()}
	if second {
		out.signer, out.next = sv.urgent, sv.db.log.Urgent()
	}
	out.next.Seq++
	for i, w := range c.Writes {
		if by := w.Request.By; i == 0 || by != c.Writes[i-1].Request.By {
			if out.credentials[by], err = out.signer.CredentialsOf(by, w.Request.Op, c.Token); err != nil {
				return nil, err
			}
		}
	}
	return out, nil
}

func (out *copier) add(id, body string, by schema.Author) (w *bayou.Write) {
	switch log := out.sv.db.log; {
	case out.signer.InRun():
		w = log.AcceptAlong(id, body)
	case out.second:
		w = log.AcceptUrgent(id, body, out.sv.Wall())
	default:
		w = log.Accept(id, body, out.sv.Wall())
	}
	out.signer.Add(w, out.credentials[by])
	out.added = append(out.added, w)
	out.next.Seq++
	return w
}

// finish signs and saves the copies, and returns the last if there is any.
func (out *copier) finish() (last bayou.Name, added bool) {
	if len(out.added) == 0 {
		return last, false
	}
	out.signer.EndRun()
	out.sv.db.keepAccepted(out.added)
	return out.added[len(out.added)-1].Name, true
}

// flushFor says what must be on disk before the writes are answered, and asks for that.
func (sv *Service) flushFor(a *acceptance) {
	// Even a retry waits for the disk: the copy that it found may not be there yet.
	a.tail = sv.Tail.SyncPoint()
	if !sv.isVoter() && !sv.disk.Flowing(sv.Now(), sv.db.committedAt) && sv.showsUnsaved() {
		a.history = sv.History.SyncPoint() // so that a restart with no link gives the same results
	}
	sv.wantSync(a.SyncPoint)
}

// showsUnsaved reports whether results depend on commits that a crash would lose.
func (sv *Service) showsUnsaved() bool {
	return sv.db.view.Point().Commit > sv.db.head()-bayou.CSN(sv.History.Backlog())
}

// resume takes over writes from before the replica started again, so that they are not stored twice.
// Unless they were known to be saved, it reports false if any is missing, and they must be accepted again.
func (sv *Service) resume(a *acceptance, saved bool) bool {
	missing := func(w accepted) bool { return !sv.db.log.Keeps(w.copy) && !sv.db.log.IsCommitted(w.copy) }
	if !saved && slices.ContainsFunc(a.writes, missing) {
		return false
	}
	a.resumed, a.conflicts, a.answeredAt = true, sv.db.conflicts, bayou.Cursor{}
	a.blind = a.blind || !sv.hasAll(&a.needs)
	if a.SyncPoint = (SyncPoint{}); !saved {
		sv.flushFor(a) // a peer may have brought them back
	}
	return true
}
