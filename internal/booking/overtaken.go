package booking

import (
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// Writes about a booking can commit in another order than they were made in. One rule gives the booking the same hours
// in any order: a write that has been overtaken still counts from its own moment until that of the first write which has overtaken it.
// A write is overtaken by its session's later amends and releases, and by anything that has ended the booking after the write was made.
//
// Only the primary knows those moments. A view takes an overtaken write to have no time at all. See journal/overtaken-edits.md.

// overtakenAt returns the minute until which an overtaken request counts, or zero if it doesn't or that can't be known. It
// also returns the labels that its session has set since, which the state forgets when a booking ends.
func (rs *Rules) overtakenAt(r state.Reader, req *Request, row *schema.Row) (until schema.Minute, later Parts) {
	until = schema.MinuteMax
	for p := range rs.history(r, row.ID) {
		if p == nil {
			return 0, 0
		}
		left, changed := p.left(row.ID)
		ends := changed && left.Status > schema.StatusActive && p.res.Cause != schema.CauseSuperseded
		switch o := p.edit; {
		case p.id == row.ID:
		case ends && p.res.Outcome == schema.Booked: // a divert
			until = min(until, req.ifMadeBefore(schema.EndOf(left.Slots)))
		case o == nil: // it has changed nothing
		case o.Op == Release && o.precedes(req): // it may have shortened the booking after that had ended
		case ends, o.Op == Cancel && p.res.Outcome == schema.Applied && mayEdit(row, o):
			end := o.changesFrom(0)
			setIf(&end, o.moment, o.By.Name != row.Owner && o.Site != req.Site && !o.corrects()) // the crew can't have heard of it sooner
			until = min(until, req.ifMadeBefore(max(end, schema.EndOf(left.Slots))))
		case p.overtakes(req):
			if later |= o.amends(); o.Op == Release || len(o.Needs) > 0 {
				until = min(until, o.changesFrom(0))
			}
		}
	}
	return until % schema.MinuteMax, later
}

// overtakes reports whether an edit bounds an earlier one of its session. It does even if it was overtaken itself, and found nothing to change.
func (p *pastWrite) overtakes(req *Request) bool {
	return p.edit != nil && req.precedes(p.edit) && (p.res.Outcome != schema.Rejected || p.wasOvertaken() && !p.edit.Rewrite)
}

// wasOvertaken reports whether an edit has had no effect only because others came first.
func (p *pastWrite) wasOvertaken() bool {
	return p.res.Outcome == schema.Rejected && (p.res.Cause == schema.CauseSuperseded || p.res.Cause == schema.CauseCancelled)
}

// ifMadeBefore returns the minute at which a booking has ended, or zero if the request was made only then or later.
func (r *Request) ifMadeBefore(end schema.Minute) schema.Minute {
	if r.believed(r.firstMade()) < end {
		return end
	}
	return 0
}

// catchUp gives a row the hours that an overtaken request has left it. It reports whether that has changed the row, and returns
// the labels that the request may still set if the booking has ended. The log is read only if the request could matter.
func (rs *Rules) catchUp(r state.Reader, req *Request, row *schema.Row, later Parts) (changed bool, labels Parts) {
	span := schema.Window{Start: req.changesFrom(r.Season().Before), End: req.moment + 1}
	if !rs.recalls(req) {
		return false, 0
	} else if req.Op == Book {
		span.Start = r.Season().Before
	} else if !req.corrects() && !req.wasRefused() {
		span.Start = max(req.believed(req.firstMade()), r.Season().Before) // it is late only by what it takes within its span
	}
	if later&releasedPart != 0 {
		span.End = schema.MinuteMax // only a release can have a moment that is yet to come
	}
	shown, held := inWindow(req.goesOnWith(), span), inWindow(row.Slots, span)
	relabels := row.Status != schema.StatusActive && req.amends()&^slotsPart != 0 && len(held) > 0
	moves := (req.Op != Amend || len(req.Needs) > 0) && (!sameTime(shown, held) || len(without(req.Shown.Unsettled, row.Slots)) > 0)
	if !relabels && !moves {
		return false, 0
	}
	until, set := rs.overtakenAt(r, req, row)
	span.End = min(span.End, until)
	if taken := inWindow(without(held, shown), span); moves && req.By.Rights >= schema.Dispatcher && !req.corrects() && rs.isLate(r, req, row, taken) {
		span.Start = schema.EndOf(before(taken, req.moment))
	}
	if span.End <= span.Start || req.IfVersion != "" && !rs.isUndisturbed(r, req, true) {
		return false, 0
	}
	if moves {
		slots := rs.merge.splice(r, req, rs.merge.regain(r, req, row, span.Start), span)
		if changed = len(slots) > 0 && req.mayLeave(slots) && !sameTime(slots, row.Slots); changed {
			row.Slots = slots
		}
	}
	setIf(&labels, req.amends()&^slotsPart&^set, changed || relabels)
	return changed, labels
}

// forgone returns the time that an edit's booking lacks because the last amend to be shown it was overtaken, and not because that
// has lost a clash. Such an amend has had its span, and the rest was given up by what overtook it.
func (rs *Rules) forgone(r state.Reader, req *Request) (forgone []schema.Slot) {
	if !rs.recalls(req) || len(req.Shown.Unsettled) == 0 {
		return nil
	}
	row, _ := r.Row(req.Booking)
	open := without(req.Shown.Unsettled, row.Slots)
	if len(open) == 0 {
		return nil
	}
	for p := range rs.history(r, row.ID) {
		if p == nil || p.req == nil || p.req.Op != Amend || len(p.req.Needs) == 0 {
			continue
		}
		rest := without(open, since(p.req.goesOnWith(), p.req.changesFrom(0)))
		if p.res.Cause == schema.CauseSuperseded || p.wasOvertaken() {
			forgone = append(forgone, without(open, rest)...)
		}
		if open = rest; len(open) == 0 {
			break
		}
	}
	return forgone
}

// nextAmend returns the earliest moment of the amends with needs that bound a release, or MinuteMax.
func (rs *Rules) nextAmend(r state.Reader, req *Request) schema.Minute {
	next := schema.MinuteMax
	if req.Op == Release && rs.recalls(req) {
		for p := range rs.history(r, req.Booking) {
			if p == nil || !p.overtakes(req) || len(p.edit.Needs) == 0 {
				continue
			} else if p.edit.Op == Book { // which release 0.3.1 took for an amend
				rs.merge.revised = true
			} else {
				next = min(next, p.edit.changesFrom(0))
			}
		}
	}
	return next
}

// isOvertakenRelease is for one of an active booking. An amend that a still later release has overtaken may have left no trace in the state.
func (rs *Rules) isOvertakenRelease(r state.Reader, w *bayou.Write, req *Request) bool {
	later := superseded(r, w, req)
	return later&slotsPart != 0 || later&releasedPart != 0 && rs.nextAmend(r, req) < schema.MinuteMax
}

// splice returns a booking's slots with those that a request was shown in their place, within a span. Where a stretch
// of the new ones is not free, the booking keeps what it held.
func (m *merge) splice(r state.Reader, req *Request, held []schema.Slot, span schema.Window) []schema.Slot {
	shown := inWindow(req.goesOnWith(), span)
	wanted, leaves := without(shown, held), without(without(inWindow(held, span), shown), req.spared)
	claim := *req
	if claim.Divert = nil; len(req.Shown.Slots) > 0 {
		claim.Shown.Slots = wanted // which opens its site's hold
	}
	var granted []schema.Slot
	for _, s := range wanted {
		if !slices.ContainsFunc(granted, s.Clashes) && m.allFree(r, &claim, []schema.Slot{s}, slices.Concat(without(held, leaves), granted)) {
			granted = append(granted, s)
		} else {
			leaves = append(before(leaves, s.Start), since(leaves, s.End)...)
		}
	}
	held = slices.Clone(without(held, leaves))
	for _, s := range granted {
		if i := slices.IndexFunc(held, func(h schema.Slot) bool { return h.Resource == s.Resource && h.Start == s.End }); i >= 0 {
			s.End, s.Choice = held[i].End, held[i].Choice // a unit that goes on has one slot
			held = slices.Delete(held, i, i+1)
		}
		held = joined(held, s)
	}
	// The slots of the later edit stay first. The rest are in the order of the answer, which is compared with them.
	answer := req.goesOnWith()
	rank := func(s schema.Slot) int {
		i := slices.IndexFunc(answer, s.Clashes)
		setIf(&i, len(answer), i < 0)
		setIf(&i, -1, s.End > span.End)
		return i
	}
	slices.SortStableFunc(held, func(a, b schema.Slot) int { return rank(a) - rank(b) })
	return held
}

// bookUntilCancelled is for a book whose cancel has come ahead. The booking is made, and cancelled, if its crew has worked any of it.
func (rs *Rules) bookUntilCancelled(r state.Reader, w *bayou.Write, req *Request, res *schema.Result) {
	row := req.newRow(w.ID, schema.StatusCancelled)
	if worked, _ := rs.catchUp(r, req, &row, 0); worked {
		res.Outcome, res.Cause = schema.Booked, schema.CauseSuperseded
		putRow(res, w, &row).Note = req.Note
		res.SetKeepsSlots()
	}
}

// amendEnded is for an amend of a booking that has been cancelled or diverted.
func (rs *Rules) amendEnded(r state.Reader, w *bayou.Write, req *Request, res *schema.Result, row *schema.Row) {
	if res.Cause = schema.CauseCancelled; !mayEdit(row, req) {
		return
	}
	if moved, parts := rs.catchUp(r, req, row, 0); moved || parts != 0 {
		res.Outcome, res.Cause = schema.Booked, schema.CauseSuperseded
		putAmended(r, w, req, res, row, parts)
	}
}

// amendCancelledAhead is for an amend of a book that was rejected because its cancel had come ahead, and left it no worked time.
// The amend may have given it some. It then makes the booking, which is cancelled.
func (rs *Rules) amendCancelledAhead(r state.Reader, w *bayou.Write, req *Request, res *schema.Result, row schema.Row) {
	if !rs.recalls(req) || len(req.Needs) == 0 || len(before(req.Shown.Slots, req.moment+1)) == 0 {
		return
	}
	for p := range rs.history(r, row.ID) {
		if p != nil && p.id == row.ID && p.res.Cause == schema.CauseCancelled {
			row.Status = schema.StatusCancelled
			rs.amendEnded(r, w, req, res, &row)
			rs.merge.mended = rs.merge.mended || res.Outcome == schema.Booked
			setIf(&res.Cause, schema.CauseUnknownBooking, res.Outcome != schema.Booked)
			return
		}
	}
}

// shortensEnded is for a cancel or a release of a booking that has ended. It takes from the row the hours that
// were not worked after all, and reports whether there were any.
func (rs *Rules) shortensEnded(r state.Reader, req *Request, row *schema.Row, at schema.Minute) bool {
	if !req.keepsPast || !mayEdit(row, req) {
		return false
	}
	taken := without(since(row.Slots, at), req.spared)
	if len(taken) > 0 {
		taken = before(taken, rs.nextAmend(r, req))
	}
	left := without(row.Slots, taken)
	return setIf(&row.Slots, left, len(taken) > 0 && req.mayLeave(left))
}

// endIfCancelledAhead is for an amend that hands a booking over. If the new owner has cancelled it since, but before
// the book had arrived, that cancel now ends it.
func (rs *Rules) endIfCancelledAhead(r state.Reader, req *Request, res *schema.Result, row *schema.Row) {
	book, _ := r.Lookup(row.ID)
	if !rs.recalls(req) || !slices.ContainsFunc(r.History(row.ID), func(commit uint64) bool { return commit < book.Commit }) {
		return
	}
	for p := range rs.history(r, row.ID) {
		if p != nil && p.edit != nil && p.res.Cause == schema.CauseIfOwn && p.res.By == req.For && p.edit.believed(p.edit.firstMade())+1 >= req.believed(req.firstMade()) {
			res.Cause, res.Need = schema.CauseSuperseded, 0
			row.Status, row.Slots = schema.StatusCancelled, before(row.Slots, p.edit.changesFrom(r.Season().Before))
		}
	}
}

// givenSince returns the time that has passed, of all that other sites have given a booking after an edit was made.
// The edit's author can't have meant that. Two right clocks can be in neighbouring minutes, so those count as one.
func (rs *Rules) givenSince(r state.Reader, req *Request, row *schema.Row) (given []schema.Slot) {
	made := req.firstMade() + 1
	if !rs.recalls(req) || made >= req.moment || row.Version == row.ID || row.Version == req.IfVersion {
		return nil
	} else if req.Op == Amend && len(req.Needs) == 0 || len(before(req.givesUp(row.Slots, req.changesFrom(0)), req.moment)) == 0 {
		return nil
	}
	if !rs.log.mayBeAmendedAfter(r, row.ID, made) {
		return nil
	}
	var next []schema.Slot // as the write after p has left them, if that is such a one
	for p := range rs.history(r, row.ID) {
		if p == nil {
			break
		}
		left, changed := p.left(row.ID)
		if !changed {
			continue
		}
		given, next = append(given, without(next, left.Slots)...), nil
		if o := p.req; schema.Minute(p.res.At/60) < made {
			break
		} else if o != nil && o.Op == Amend && o.believed(o.firstMade()) > made && o.Site != req.Site && !o.precedes(req) {
			next = since(left.Slots, o.changesFrom(0))
		}
	}
	return before(append(given, next...), req.moment)
}
