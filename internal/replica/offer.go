package replica

import (
	"emberline/internal/bayou"
	"emberline/internal/booking"
)

// A write is answered before it is signed, because a book or an amend carries what its crew was
// shown. So the view must be ready when the write is accepted, and the answer is fixed from then on,
// unless the write commits before it is given.

const (
	// An offer's work is counted as the rules count it, in units of 100 ns. Ordinary writes take a
	// third of offerWorkEach. Those of a costly batch that come after the limit are answered as pending.
	offerWorkBase = 150_000
	offerWorkEach = 100
)

// offers answer the writes of one call, one after another.
type offers struct {
	sv    *Service
	open  bool // the view has all that comes before the next write
	spare int  // work
	reach booking.Reach
}

func (sv *Service) offersFor(s *Session, subs []Submission) offers {
	return offers{sv: sv, open: sv.canOffer(s, subs[0].StaleOK), spare: offerWorkBase + offerWorkEach*len(subs), reach: sv.steward.reach()}
}

func (sv *Service) canOffer(s *Session, staleOK bool) bool {
	if staleOK && sv.start.ready {
		s = new(Session)
	}
	if !sv.holds(s) {
		return false
	}
	_, err := sv.honour(s, Tentative)
	return err == nil && sv.db.view.Admits(sv.Wall())
}

// Replaying reports whether a write had better wait a moment: it would be answered as pending
// now, and a replay will soon mend that.
func (sv *Service) Replaying(s *Session) bool {
	if !sv.holds(s) || sv.canOffer(s, false) {
		return false
	}
	if sv.awaitsReceipts(s) && sv.db.log.Uncommitted() <= firstReplayAwaitedMax {
		sv.rebaser.want() // this may well be the change to an urgent booking that has just been confirmed
		return true
	}
	return sv.soon(s) && sv.db.view.Busy()
}

// Lacks reports whether a write would be answered as pending because the replica is behind its session.
func (sv *Service) Lacks(s *Session) bool { return !sv.holds(s) }

// hasDrifted reports whether a tentative write's result is no longer the one that it was shown. Its first
// answer may have been lost, so a retry must then be accepted anew, to record what the crew is told.
func (sv *Service) hasDrifted(w *bayou.Write) bool {
	if !booking.WantsShown(w.Body, sv.db.level()) || !sv.start.ready || !sv.db.view.Look() {
		return false
	}
	first, ok := sv.db.view.Tentative().Lookup(w.ID)
	if !ok || first.Commit != 0 {
		return false
	}
	_, result := sv.db.view.Execution(first.Depth)
	_, differs := booking.AsAnswered(w.Body, result)
	return differs
}

// mustRecordPending reports whether a retry is about to be answered as pending, though its first copy may
// say that it was shown a result. It too must be accepted anew, or the crew would never be told that result.
func (sv *Service) mustRecordPending(s *Session, sub Submission, prior priorCopy) bool {
	level := sv.db.level()
	recorded := prior.tentative != nil && booking.AsPending(prior.tentative.Body, level) == prior.tentative.Body
	return prior.same && !recorded && booking.WantsShown(sub.Body, level) && !sv.canOffer(s, sub.StaleOK)
}

// accept has a write accepted with what it is shown, and returns its answer. That has no ID if there is none.
func (o *offers) accept(name bayou.Name, id, body string, accept func(body string) *bayou.Write) (*bayou.Write, Result) {
	db := o.sv.db
	if o.open = o.open && o.spare > 0 && (db.view.Complete() || db.view.Look() && db.view.Complete()); !o.open {
		return accept(booking.AsPending(body, db.level())), Result{}
	}
	began, view := o.sv.Now(), db.view.Next()
	if first, taken := view.Lookup(id); taken {
		if first.Commit == 0 && booking.WantsShown(body, db.level()) {
			_, result := db.view.Execution(first.Depth)
			body, _ = booking.AsAnswered(body, result)
		}
		defer db.view.Look()
		return accept(body), Result{} // the answer is that of the first copy
	}
	body, result, work := db.rules.Offer(view, &bayou.Write{Name: name, ID: id, Body: body}, o.reach)
	took := o.sv.Now() - began
	w := accept(body)
	if o.spare -= work; result == "" {
		return w, Result{}
	}
	o.spare -= db.view.Extend(w, result, work, took)
	rec, _ := o.sv.describeTentative(view, w, result) // the rules' own result is never damaged
	return w, rec.Result
}

// preview returns the result that accept would record for a write, if any.
func (o *offers) preview(sub Submission) (result string) {
	db := o.sv.db
	if first, taken := db.view.Tentative().Lookup(sub.ID); !taken {
		w := &bayou.Write{ID: sub.ID, Body: booking.Accepted(booking.WithHints(sub.Body, db.level()), o.sv.Self.Site, nil)}
		_, result, _ = db.rules.Offer(db.view.Tentative(), w, o.reach)
	} else if first.Commit == 0 {
		_, result = db.view.Execution(first.Depth)
	}
	return result
}

// Answered reports whether the ith write was answered as it was accepted.
func (t *Ticket) Answered(i int) bool { return t.answer(i).ID != "" }

func (t *Ticket) answer(i int) Result {
	if !t.fresh(i) {
		return Result{}
	}
	return t.answers[t.copies[i].Seq-t.before.Seq-1]
}

// fresh reports whether the ith write was new to the replica.
func (t *Ticket) fresh(i int) bool {
	return t.copies[i].Stream == t.before.Stream && t.copies[i].Seq > t.before.Seq
}

// unshown reports whether a write was accepted with no record of an answer, although the level
// calls for one. To answer it with slots would promise what keep and holds can't honour.
func (t *Ticket) unshown(i int, rec *Record) bool {
	return !t.waited && rec.Commit == 0 && t.fresh(i) && rec.Name == t.copies[i] && booking.WantsShown(t.subs[i].Body, t.level)
}
