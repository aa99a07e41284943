package replica

import (
	"cmp"
	"math"
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
	"emberline/internal/session"
	"emberline/internal/state"
)

// The tentative answer that a book or an edit of a booking is given is the one that its copy records, since the list of changes
// compares those with what stands. So a write is answered before it is signed, and the answer is fixed from then on, unless the
// write commits before it is given. A retry is no different: an earlier copy can stand for it only if that records the same answer.

const (
	// An offer's work is counted as the rules count it, in units of 100 ns. Ordinary writes take a
	// third of offerWorkEach. Those of a costly batch that come after the limit are answered as pending.
	offerWorkBase = 150_000
	offerWorkEach = 100
)

// offers answer the writes of one call, one after another.
type offers struct {
	sv   *Service
	call *WriteCall
	out  *copier

	scratch *state.Overlay // takes the place of the view, unless it is nil
	open    bool           // the view has all that comes before the next write
	spare   int            // work
	setting booking.Setting
	unheard bool // the call is a retry, and no answer has arrived for any copy that the replica lacks

	accepted uint32
	follows  []bayou.Name     // the session's waiting writes in other streams
	first    *session.Session // the call's, as its edits take it further

	decision decision // of the write at hand
}

// A decision is what one write is to be answered with, and which copy records that.
type decision struct {
	request booking.Request // as that copy has it
	isNew   bool            // the copy has yet to be added
	answer  Result          // without an ID if it is "pending"
	result  string          // the row of the answer
	first   bool            // the write takes its id in the view, with that result
	heard   booking.Ticket  // of an answer that the client has had, if any

	work int
}

// staysPending reports whether the write has keep, and its first copy or its client's first answer was "pending". No
// answer could be kept now, since that copy may decide the id.
func (d *decision) staysPending() bool {
	return d.request.Keep && (d.request.Shown.Pending || d.heard.KeepsPending())
}

func (sv *Service) offersFor(c *WriteCall, out *copier) *offers {
	s := c.Session
	o := &offers{
		sv: sv, call: c, out: out, scratch: c.scratch, open: c.scratch != nil || sv.canOffer(s, c.StaleOK), spare: offerWorkBase + offerWorkEach*len(c.Writes),
		setting:  booking.Setting{Reach: sv.holds.Reach(), MayCover: sv.mayCover(c), Entitled: sv.holds.Entitled, SiteOf: sv.siteOf, Waits: c.Wait > 0},
		accepted: uint32(min(max(sv.clock.AcceptTime().Unix(), 1), math.MaxUint32)),
	}
	o.open = o.open && !sv.db.reception.isSure() // whatever the view says, the write will be rejected
	waiting := slices.Concat(s.GivenUp, s.Writes)
	o.unheard = c.Retry || c.First != nil && len(c.Writes) == 1 && !slices.ContainsFunc(waiting, sv.lacks)
	o.follows = slices.DeleteFunc(waiting, func(n bayou.Name) bool { return n.Stream == out.next.Stream || sv.db.log.IsCommitted(n) })
	if c.stale {
		o.setting.Heard = s.AnswersAbout
	}
	if o.open {
		o.setting.Committed = o.base()
	}
	if c.First != nil {
		o.first = new(c.First.Clone())
	}
	if o.open && o.scratch == nil {
		s.Saw(sv.db.view.Point().Commit)
	}
	return o
}

// mayCover reports whether nothing suggests an earlier copy that the view lacks. A token doesn't say which ids the session's
// writes had. Nor does it name them once they have committed, so any commit that it has seen may be an earlier copy.
func (sv *Service) mayCover(c *WriteCall) bool {
	unseen := func(n bayou.Name) bool { return !sv.db.view.Has(n) }
	declared := c.Retry || c.First != nil || c.Garbled || c.stale
	whole := sv.db.log.ParkedCount() == 0 // a parked write is in no view, and may have been covered
	whole = whole && !sv.holds.Trails(sv.db.view.Has, sv.db.view.Len())
	return !declared && whole && sv.holds.Current() && (!c.StaleOK || sv.canOffer(c.Session, false)) && !slices.ContainsFunc(c.Session.GivenUp, unseen)
}

func (sv *Service) siteOf(id string) string {
	if w := sv.db.log.FindTentative(id); w != nil {
		if r := readable(w.Body); r != nil {
			return r.Site
		}
	}
	return ""
}

func (sv *Service) canOffer(s *session.Session, staleOK bool) bool {
	if staleOK && sv.start.ready {
		s = new(session.Session)
	}
	if !sv.hasAll(s) {
		return false
	}
	_, err := sv.honour(s, Tentative)
	return err == nil && sv.db.view.Admits(sv.Wall())
}

// replaying reports whether a write had better wait a moment: it would be answered as pending
// now, and a replay will soon mend that.
func (sv *Service) replaying(s *session.Session) bool {
	if !sv.hasAll(s) || sv.canOffer(s, false) {
		return false
	}
	if sv.awaitsReceipts(s) && sv.db.log.Uncommitted() <= firstReplayAwaitedMax {
		sv.rebaser.Want() // this may well be the change to an urgent booking that has just been confirmed
		return true
	}
	return sv.soon(s) && sv.db.view.Busy()
}

// decide finds a write's answer. It changes nothing but the decision, which is good until the next.
func (o *offers) decide(w *accepted, prior *priorCopy) *decision {
	d := &o.decision
	*d = decision{request: *w.request, isNew: true}
	held := o.termsOf(prior.waiting)
	final := prior.commit != 0 || prior.waiting != nil && o.sv.finalOf(w.id) != 0
	d.heard = o.place(&d.request, w, held, final)

	reader := o.next()
	if o.open = reader != nil; o.open {
		if _, taken := reader.Lookup(w.id); taken {
			o.repeat(reader, w, prior)
		} else if !final && !d.staysPending() && !o.turnedAway(w, prior) { // the view may lag behind the log
			o.setting.SharedID = schema.NamedOwner(w.id) != w.request.By.Name
			d.result, d.work = o.sv.db.rules.Offer(reader, o.out.next, w.id, &d.request, o.setting)
			o.spare -= d.work
			// The first copy of a declared retry may record other slots, and would decide the id. So no refusal could stand.
			// If the crew has heard those slots, a pending copy is more likely to keep them than one that is answered.
			copied := o.unheard && d.heard == "" && d.request.RestsOnKeep(reader)
			// Nor may a refusal stand that rests on a state which is too old to be read.
			early := !o.sv.start.ready && d.request.Shown.Stands && !d.request.Ticketed
			if d.first = d.result != "" && !copied && !early; !d.first {
				d.result = ""
			}
		}
	}
	if d.isNew && d.result == "" {
		d.request.Pend(o.sv.db.log.Tables())
		d.request.SetSending(o.call.sending())
		d.isNew = !(prior.own && held != nil && held.Answer().Pending && o.isStillPending(w.id, w.request))
	}
	if !recordsAnswer(w.request.Op) && (prior.committed || prior.own) {
		d.isNew = false
	}
	if !d.isNew && prior.own && held != nil {
		d.request = *held
	}
	return d
}

// next returns the state on which the next write is answered, or nil if it is to be pending.
func (o *offers) next() state.Reader {
	switch view := o.sv.db.view; {
	case !o.open || o.spare <= 0:
	case o.scratch != nil:
		return o.scratch
	case view.Complete() || view.Look() && view.Complete():
		return view.Next()
	}
	return nil
}

// base returns the tables under that state.
func (o *offers) base() *state.Tables {
	if o.scratch != nil {
		return o.sv.db.log.Tables()
	}
	return o.sv.db.view.Committed()
}

// firstCopy returns the write that has an id in that state. If that lags behind the write's commit or receipt, it returns the final result.
func (o *offers) firstCopy(reader state.Reader, id string, prior *priorCopy) (Record, error) {
	k, _ := reader.Lookup(id)
	if prior.commit != 0 && (k.Commit == 0 || o.scratch != nil) {
		rec, err := o.sv.committedRecord(prior.commit, id)
		return rec.of(reader, id), err
	} else if o.scratch != nil { // a step of a plan in the same call
		return Record{}, ErrUnknown
	}
	if k.Commit == 0 {
		if rec, ok := o.sv.receipted(id); ok {
			return rec, nil
		}
	}
	return o.sv.record(reader, id)
}

// termsOf returns the request of a waiting copy, or nil. One that an earlier release accepted is put in this release's terms.
func (o *offers) termsOf(waiting *bayou.Write) *booking.Request {
	if waiting == nil {
		return nil
	}
	r := readable(waiting.Body)
	if r != nil && r.IsOld() {
		if r.Accepted, r.After = o.accepted, nil; r.Op.IsEdit() {
			r.Lines = []schema.Line{{ID: uint64(waiting.Stream), Epoch: waiting.Seq}}
		}
		r.Shown.Pending = r.Shown.Pending || len(r.Needs) > 0 && !r.Shown.Known
	}
	return r
}

// isStillPending reports whether a write's earlier answer "pending" keeps its booking listed, as far as the view can tell.
// Its owner may have acknowledged that since, and must then be told again.
func (o *offers) isStillPending(write string, r *booking.Request) bool {
	if !o.open {
		return true
	} else if r.Op == booking.Plan {
		return !slices.ContainsFunc(r.Steps, func(s booking.Step) bool { s.By = r.By; return !o.isStillPending(s.ID, &s.Request) })
	}
	view, name, id := o.sv.db.view.Tentative(), r.By.Name, cmp.Or(r.Booking, write)
	if row, ok := view.Row(id); !ok || row.Owner != name {
		return true
	}
	return slices.ContainsFunc(view.Notice(id, name).Answers, func(a schema.Answer) bool { return a.Says == schema.SaysUnknown })
}

// place gives a request what this replica adds to it, and the terms of its first copy if those are known.
// It returns their ticket if that comes from the client.
func (o *offers) place(r *booking.Request, w *accepted, held *booking.Request, final bool) (heard booking.Ticket) {
	sv, tables := o.sv, o.sv.db.log.Tables()
	r.Site, r.Accepted = sv.Self.Site, o.accepted
	if r.DatesTicket = sv.db.level() >= booking.PastLevel; r.DatesTicket && o.call.Waited > 0 && recordsAnswer(r.Op) {
		r.Made = schema.MinuteOf(time.Unix(int64(o.accepted), 0).Add(-o.call.Waited))
	}
	r.Follows(o.follows)
	r.SetSending(o.call.sending())
	r.DrawSecret(tables, sv.Rand)
	sv.holds.NameServer(r)
	if r.HasLines(sv.db.level()) {
		r.Lines = o.call.Session.Place(r.OrderID(w.id), o.first, sv.newLine)
	}
	if final { // so this copy decides nothing, and must not claim a cover that may be broken
		return ""
	}
	if held != nil {
		r.SetPlaces(held.Places())
	}
	if r.UseTicket(tables, w.id, w.ticket) {
		return w.ticket
	}
	for ticket := range o.call.Session.TicketsFor(w.id) {
		if r.UseTicket(tables, w.id, ticket) {
			return ticket
		}
	}
	if held != nil {
		held.DatesTicket = r.DatesTicket
		r.UseTicket(tables, w.id, held.Ticket(tables, w.id))
	}
	return ""
}

func (c *WriteCall) sending() booking.Sending {
	return booking.Sending{Retry: c.Retry || c.First != nil, Wait: c.Wait}
}

// newLine names a line that no session has had.
func (sv *Service) newLine() uint64 {
	sv.linesBegun++
	return schema.LineID(uint64(sv.signer.Stream()), sv.linesBegun)
}

// repeat answers a write whose id is taken in the view with the result of its first copy.
func (o *offers) repeat(view state.Reader, w *accepted, prior *priorCopy) {
	d := &o.decision
	first, err := o.firstCopy(view, w.id, prior)
	setting := o.setting
	setting.First, setting.FirstCopy = first.result, prior.waiting
	switch same, _ := o.sv.matches(w.request, first.kept, first.result); {
	case err != nil || !same || first.Pending: // its answer will have the error or the conflict
	case first.Commit != 0: // a final result needs no record
		d.answer, d.isNew = first.Result, false
	case o.call.Retry && d.heard == "" && first.Request != nil && first.Request.Outgrew(view, first.result):
	case d.staysPending():
	case prior.own && booking.HasAnswered(view, w.id, &d.request, setting):
		d.answer, d.result, d.isNew = first.Result, first.result, false
	default:
		if d.result, d.work = o.sv.db.rules.Offer(view, o.out.next, w.id, &d.request, setting); d.result != "" {
			d.answer = first.Result
		}
		o.spare -= d.work
	}
	if d.request.Shown.Cover.Hold == "" {
		d.answer.CoveredBy = "" // either copy may commit first, and this one was never judged against the hold
	}
}

// turnedAway reports whether a write whose id is free in the view will lose it all the same. The log may say that its
// CLIENT is another's. Or a receipt has said so of the author's earlier copy, which is why that has left the id free.
func (o *offers) turnedAway(w *accepted, prior *priorCopy) bool {
	if prior.waiting != nil {
		if receipt, _ := o.sv.db.log.ReceiptOf(w.id); receipt != nil {
			return true
		}
	}
	return prior.own && o.sv.isForeign(w.id, w.request) // priorCopies has asked that of the others
}

// express returns the copy that is to pass the backlog, or says why the write must wait its turn. It returns neither if there is nothing to gain.
func (o *offers) express(id string, prior *priorCopy, d *decision) (express *booking.Request, queued string) {
	sv := o.sv
	if sv.isVoter() || prior.commit != 0 || sv.finalOf(id) != 0 || sv.db.log.SentAhead(id) {
		return nil, ""
	}
	if first := sv.db.log.FindTentative(id); first != nil && d.request.Shown.Pending {
		if held := readable(first.Body); held != nil && held.Shown.Known && (held.Keep || held.Shown.Cover.Hold != "") {
			return nil, booking.CantTellYet // it would decide the id, and lose the slots or the cover that the first copy records
		}
	}
	isHere := func(n bayou.Name) bool { return !sv.db.log.Lacks(n) }
	if !o.open && !sv.start.ready || sv.holds.Trails(isHere, sv.db.log.Uncommitted()) {
		return nil, booking.CantTellYet
	}
	view := sv.db.view
	whole := o.open || d.request.Op == booking.Book && view.Look() && view.Complete()
	backlog := booking.Backlog{
		Committed: sv.db.log.Tables(), Tentative: view.Tentative(), InView: view.Has, Whole: whole, Writes: sv.db.log, Index: &sv.db.waiting,
		Waiting: func(id string) bool { return sv.db.log.FindTentative(id) != nil && sv.finalOf(id) == 0 },
	}
	request, ordinary := d.request, o.out.next
	if request.By = o.call.Writes[0].Request.By; !d.isNew {
		ordinary = prior.waiting.Name
	}
	passed, queued := sv.db.rules.AsUrgent(&backlog, id, &request)
	if queued != "" {
		return nil, queued
	}
	return request.Express(ordinary, passed), ""
}

// record carries a decision out.
func (o *offers) record(w *accepted, prior *priorCopy, d *decision) {
	db, r := o.sv.db, &d.request
	body := db.rules.OfferedBody()
	if w.answer, w.ticket = d.answer, ""; !d.first {
		body = r.Encode()
	}
	if d.answer.Commit == 0 {
		w.ticket = r.TicketOf(db.log.Tables(), w.id, body)
		if r.Keep && d.result == "" && w.ticket != "" && (d.heard == "" || d.heard.KeepsPending()) {
			w.ticket = w.ticket.AsPending()
		}
		if o.call.Session.Edited(r.OrderID(w.id), r.Lines); o.first != nil {
			o.first.Edited(r.OrderID(w.id), r.Lines)
		}
	}
	if !d.isNew {
		if prior.own {
			w.copy = prior.waiting.Name
		}
		return
	}
	added := o.out.add(w.id, body, r.By)
	o.noteAnswer(r, r.By.Name, added.Name)
	w.unrefused = r.Answer().Pending && r.Relabels() && o.call.Wait == 0
	if w.copy = added.Name; d.first {
		rec, _ := o.sv.describeTentative(o.extend(added, d), added, d.result, r, &o.sv.decoded) // the rules' own result is never damaged
		w.answer, w.answer.Slots = rec.Result, slices.Clone(rec.Slots)
	} else if o.open && o.scratch == nil {
		db.view.Look()
	}
}

// noteAnswer tells the session which copy has the answer to an edit of a booking.
func (o *offers) noteAnswer(r *booking.Request, author string, name bayou.Name) {
	if r.Booking != "" && r.AnswerOf.Seq == 0 {
		o.call.Session.Answered(author, r.Booking, name)
	}
	for i := range r.Steps {
		o.noteAnswer(&r.Steps[i].Request, author, name)
	}
}

// extend carries out the result of a write that takes its id, and returns the state after that.
func (o *offers) extend(added *bayou.Write, d *decision) state.Reader {
	if o.scratch != nil {
		o.scratch.ApplyOrReject(uint64(added.Stream), added.Seq, added.ID, d.result)
		return o.scratch
	}
	o.spare -= o.sv.db.view.Extend(added, d.result, d.work)
	return o.sv.db.view.Tentative()
}

// recordsAnswer reports whether the list of changes goes by what such a write is answered.
func recordsAnswer(op booking.Op) bool {
	return op.IsStep() || op == booking.Plan
}
