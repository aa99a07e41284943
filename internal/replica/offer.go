package replica

import (
	"cmp"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/state"
)

// The answer that a book, an amend or a cancel is given is the one that its copy records. So a write is answered
// before it is signed, and the answer is fixed from then on, unless the write commits before it is given.
// A retry is no different: an earlier copy can stand for it only if that records the very same answer.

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

	mayCover bool // nothing suggests an earlier copy that the view lacks
	lost     bool // the client says that it has had no answer to an earlier copy
	unheard  bool // the request is a retry, and no answer has arrived for any copy that the replica lacks
	vouchers []booking.Voucher
	unshown  []uint32 // as in the session
}

func (sv *Service) offersFor(s *Session, subs []submission) offers {
	return offers{
		sv: sv, open: sv.canOffer(s, subs[0].StaleOK), spare: offerWorkBase + offerWorkEach*len(subs),
		reach: sv.steward.reach(), mayCover: sv.mayCover(s, subs[0]), vouchers: s.Vouchers, unshown: s.Unshown,
		lost: subs[0].Unanswered, unheard: subs[0].Unanswered || subs[0].First != nil && !slices.ContainsFunc(s.Guarded(), sv.lacks),
	}
}

// mayCover reports whether the view has all that the client is known to have sent. A token doesn't say which ids those
// writes had. Nor does it name them once they have committed, so any commit that it has seen may be an earlier copy.
func (sv *Service) mayCover(s *Session, sub submission) bool {
	unseen := func(n bayou.Name) bool { return !sv.db.view.Has(n) }
	return !sub.MayRepeat && (!sub.StaleOK || sv.canOffer(s, false)) && !slices.ContainsFunc(s.GivenUp, unseen)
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
func (sv *Service) replaying(s *Session) bool {
	if !sv.holds(s) || sv.canOffer(s, false) {
		return false
	}
	if sv.awaitsReceipts(s) && sv.db.log.Uncommitted() <= firstReplayAwaitedMax {
		sv.rebaser.want() // this may well be the change to an urgent booking that has just been confirmed
		return true
	}
	return sv.soon(s) && sv.db.view.Busy()
}

// withholds reports whether a write asks to keep its answer, and the session knows of a copy that may record none.
// A copy that was sent with a voucher records the covered answer.
func (o *offers) withholds(id, body string) bool {
	db := o.sv.db
	return booking.Shows(db.level()) && booking.Keeps(body) && slices.Contains(o.unshown, checksumOf(id)) &&
		booking.AsCovered(db.log.Tables(), o.vouchers, id, body) == ""
}

// turnedAway reports whether a write whose id is free in the view will lose it all the same. The log may say that its
// CLIENT is another's. Or a receipt has said so of the author's earlier copy, which is why that has left the id free.
func (o *offers) turnedAway(id, body string) bool {
	first := o.sv.db.log.FindTentative(id)
	if receipt, _ := o.sv.db.log.ReceiptOf(id); receipt != nil && first != nil && booking.AuthorOf(first.Body).Name == booking.AuthorOf(body).Name {
		return true
	}
	return o.sv.isForeign(submission{ID: id, Body: body})
}

// takesBack reports whether a retry had better be pending than have the answer that its body now records. Its first copy
// may record another. But if the crew has heard that one, a pending copy is less likely to keep it than one that is answered.
func (o *offers) takesBack(view state.Reader, offered string) bool {
	return o.unheard && booking.RestsOnKeep(view, offered)
}

// outgrew reports whether a first copy now has slots that it doesn't record, and so wouldn't keep for this retry.
func (o *offers) outgrew(first *Record, retry string) bool {
	now, _ := booking.AsAnswered(first.kept.Body, first.result)
	offered, _ := booking.AsAnswered(retry, first.result)
	return now != first.kept.Body && o.takesBack(o.sv.db.view.Tentative(), offered)
}

// hasAnswered reports whether the view's first copy of a write records an answer.
func (o *offers) hasAnswered(id string) bool {
	if !o.open {
		return false
	}
	first, err := o.sv.record(o.sv.db.view.Tentative(), id)
	return err == nil && booking.AsPending(first.kept.Body, o.sv.db.level()) != first.kept.Body
}

// repeat answers a write whose id is taken with the result of its first copy, and returns the
// body with that answer in it. A body that records it already comes back as it is. A final result needs no record,
// and nor does a later one of a book or an amend that was pending, since that is a change in any case: Results looks it up.
// But the first copy decides the id, so such a result could not be kept. A write that asks for that is pending again.
func (o *offers) repeat(id, body string) (recorded string, answer Result) {
	db := o.sv.db
	pending := booking.AsPending(body, db.level())
	if !booking.WantsShown(body, db.level()) {
		return body, Result{}
	} else if pending == body && booking.OpOf(body) != booking.Cancel {
		return body, Result{Unshown: booking.Keeps(body)}
	}
	if o.open {
		first, err := o.sv.record(db.view.Tentative(), id)
		switch same, _ := o.sv.matches(body, first.kept, first.result); {
		case err != nil || !same || first.Pending: // Results has the error or the conflict
		case first.Commit != 0:
			return body, first.Result
		case o.withholds(id, body), booking.Keeps(body) && booking.AsPending(first.kept.Body, db.level()) == first.kept.Body:
		case o.lost && o.outgrew(&first, body):
		default:
			if recorded, first.CoveredBy = booking.AsAnswered(body, first.result); recorded != "" {
				return recorded, first.Result
			}
		}
	}
	return pending, Result{Unshown: true}
}

// accept has a write accepted with what it is shown, and returns its answer. That has no ID if there is none.
func (o *offers) accept(name bayou.Name, id, body string, accept func(body string) *bayou.Write) (*bayou.Write, Result) {
	db := o.sv.db
	if o.open = o.open && o.spare > 0 && (db.view.Complete() || db.view.Look() && db.view.Complete()); o.open {
		body = booking.WithOwnership(db.view.Tentative(), body, db.level())
	} else {
		body = booking.WithOwnership(db.log.Tables(), body, db.level())
	}
	covered := booking.AsCovered(db.log.Tables(), o.vouchers, id, body)
	if covered != "" && (db.log.Tables().Standing(id).Taken || o.sv.finalOf(id) != 0) {
		covered = "" // the cover has been kept or broken by now
	}
	if covered == "" && len(o.vouchers) > 0 {
		if passed := booking.WithVouchers(db.head(), o.vouchers, id, booking.AsPending(body, db.level())); passed != "" {
			return accept(passed), Result{}
		}
	}
	if !o.open {
		return accept(cmp.Or(covered, booking.AsPending(body, db.level()))), Result{}
	}
	if covered != "" { // its crew has had its answer, and this copy must record that one
		defer db.view.Look()
		if recorded, answer := o.repeat(id, covered); recorded == covered {
			return accept(covered), answer
		}
		return accept(covered), Result{}
	}
	began, view := o.sv.Now(), db.view.Next()
	if _, taken := view.Lookup(id); taken {
		body, answer := o.repeat(id, body)
		defer db.view.Look()
		return accept(body), answer
	}
	if o.withholds(id, body) || o.turnedAway(id, body) {
		defer db.view.Look()
		return accept(booking.AsPending(body, db.level())), Result{Unshown: true}
	}
	offer := db.rules.OfferUncovered
	if o.mayCover {
		offer = db.rules.Offer
	}
	offered, result, work := offer(view, &bayou.Write{Name: name, ID: id, Body: body}, o.reach)
	took := o.sv.Now() - began
	if o.spare -= work; o.takesBack(view, offered) {
		defer db.view.Look()
		return accept(booking.AsPending(body, db.level())), Result{Unshown: true}
	}
	w := accept(offered)
	if result == "" {
		return w, Result{}
	}
	o.spare -= db.view.Extend(w, result, work, took)
	rec, _ := o.sv.describeTentative(view, w, result) // the rules' own result is never damaged
	return w, rec.Result
}

// preview returns the tentative result that a write has or would get, if any.
func (o *offers) preview(sub submission) (result string) {
	db := o.sv.db
	if first, taken := db.view.Tentative().Lookup(sub.ID); !taken {
		w := &bayou.Write{ID: sub.ID, Body: booking.Accepted(booking.WithHints(sub.Body, db.level()), o.sv.Self.Site, nil)}
		if o.open && !o.withholds(w.ID, w.Body) {
			if offered, answer, _ := db.rules.Offer(db.view.Tentative(), w, o.reach); !o.takesBack(db.view.Tentative(), offered) {
				result = answer
			}
		}
		if result == "" { // it will be shown nothing
			result, _ = db.rules.Decide(db.view.Tentative(), w)
		}
	} else if first.Commit == 0 {
		_, result = db.view.Execution(first.Depth)
	}
	return result
}

// NeedsRecord reports whether a result may be the answer to a book, an amend or a cancel only if its copy records it.
func (r *Result) NeedsRecord() bool { return r.Commit == 0 && !r.Pending && r.Outcome != state.Applied }

// Answered reports whether the ith write was answered as it was accepted.
func (t *acceptance) Answered(i int) bool { return t.answers[i].ID != "" }
