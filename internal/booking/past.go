package booking

import (
	"cmp"
	"slices"
	"strings"

	"emberline/internal/changes"
	"emberline/internal/release"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// A booking's slots stay on the record once they have passed. So an edit changes only time from its moment on, whoever
// sends it and whatever it asks for. This file says when that moment is, and what an edit must leave alone.
// journal/worked-time.md has the reasons. These rules are frozen, since pay comes from the timesheet; see journal/both-bookings-stand.md.

// PastLevel is the rules level from which the rules keep worked time. Below it an amend or a cancel replaces all of a booking's slots.
const PastLevel release.Level = 4

// A timing says where a request stands in time. Rules.place fills it in.
type timing struct {
	keepsPast  bool          // PastLevel is in force
	final      bool          // the request is being committed
	moment     schema.Minute // before which time is over: the minute of the commit, or else of the acceptance
	late       schema.Minute // unless it is zero, the request counts from then, and not from when it was made; see isLate
	lateLabels schema.Minute // likewise for a new owner, crew or incident
	spared     []schema.Slot // time that it must leave its booking; see givenSince
	begun      bool          // hasBegun, for an amend whose answer has been cut to its moment
	forgone    []schema.Slot // time that it may not regain; see Rules.forgone

	orderID string // the id by which it is ordered among its author's edits
}

// inPlan is what a step knows of its plan.
type inPlan struct {
	id    string
	shown *Request // the step that the plan was answered to carry out on the same booking, if any
}

// place sets the timing of a request whose names have been resolved. Stamp stands in for the time of an old write.
func (rs *Rules) place(r state.Reader, req *Request, id string, stamp schema.Minute) {
	moment := schema.Minute(cmp.Or(rs.now, req.Accepted) / 60)
	if req.IsOld() {
		moment = cmp.Or(moment, stamp)
	}
	req.timing = timing{keepsPast: rs.Level(r) >= PastLevel, final: rs.now != 0, moment: moment, orderID: id}
	setIf(&req.orderID, orderID(req.inPlan.id, id), req.keepsPast)
	if req.final && req.Op == Amend && len(req.Needs) > 0 && rs.log.commit != nil {
		rs.log.noteAmend(r, req)
	}
	req.forgone = rs.forgone(r, req)
	if !req.keepsPast || !req.Op.IsStep() || req.Op == Book || req.firstMade() >= moment {
		return
	}
	row, _ := r.Row(req.Booking)
	req.spared = append(rs.givenSince(r, req, &row), req.toldToKeep(row.Slots)...)
	if req.final && req.wasRefused() {
		req.late = moment
		return
	} else if req.By.Rights < schema.Dispatcher || req.corrects() || row.Owner == req.By.Name {
		return
	}
	taken, heard := req.takes(&row), min(req.acceptedMinute(), moment) // nobody hears of an edit while it waits at its client
	setIf(&heard, moment, rs.isLate(r, req, &row, taken))
	req.late = schema.EndOf(before(taken, heard))
	if req.Op == Amend && req.labelled(row.Labels, req.amends()) != row.Labels && rs.isLate(r, req, &row, since(row.Slots, req.firstMade())) {
		req.lateLabels = schema.EndOf(before(row.Slots, moment))
	}
}

// mayLeave reports whether a booking may have some slots. From PastLevel each need may have a worked stretch beside it.
// Together they take no more bytes than the needs alone could, since the limits of bodies and results rest on that.
func (r *Request) mayLeave(slots []schema.Slot) bool {
	const numbersBytes = 13 // the most that a slot has besides its resource
	bytes := numbersBytes * len(slots)
	for i := range slots {
		bytes += len(slots[i].Resource)
	}
	return len(slots) <= NeedsMax || r.keepsPast && len(slots) <= schema.SlotsMax && bytes <= NeedsMax*(NameMax+numbersBytes)
}

// namesManySlots reports whether an answer or a mark in the request has more slots than a booking can have below PastLevel.
func (r *Request) namesManySlots() bool {
	for i := range r.Steps {
		if r.Steps[i].namesManySlots() {
			return true
		}
	}
	return max(len(r.Shown.Slots), len(r.Again.Slots)) > NeedsMax || slices.ContainsFunc(r.Marks, func(m changes.AckToken) bool { return len(m.Slots) > NeedsMax })
}

// wasRefused reports whether an edit's author was first told that the booking stays as it is.
func (r *Request) wasRefused() bool {
	return r.Shown.Known && len(r.Shown.Slots) == 0 && r.inPlan.shown == nil
}

// toldToKeep returns the time that a crew has worked since an edit was made, because its answer was that the edit had no effect.
func (r *Request) toldToKeep(held []schema.Slot) []schema.Slot {
	if !r.final || !r.Shown.Known || len(r.Shown.Slots) > 0 {
		return nil
	} else if other := r.inPlan.shown; other != nil {
		held = other.Shown.Slots
	}
	return inWindow(held, schema.Window{Start: r.firstMade(), End: r.moment})
}

// corrects reports whether the author has asked in so many words to change time that may be over.
func (r *Request) corrects() bool { return r.Rewrite || r.Op == Release && r.At != 0 }

// firstMade returns the minute in which the request was made, by the clock of its first copy's replica.
func (r *Request) firstMade() schema.Minute {
	if r.Op == Amend { // its Shown.At may be the start of its booking
		return cmp.Or(r.Made, r.acceptedMinute(), r.moment)
	}
	return cmp.Or(r.Made, r.Shown.At, r.acceptedMinute(), r.moment)
}

// believed returns a minute that a replica took for the present, unless the commit proves its clock fast.
// Two right clocks can be in neighbouring minutes.
func (r *Request) believed(m schema.Minute) schema.Minute {
	if r.final && m > r.moment+1 {
		return r.moment
	}
	return m
}

// countsFrom returns the minute at which the request takes effect.
func (r *Request) countsFrom() schema.Minute {
	return max(r.late, r.believed(r.firstMade()))
}

// changesFrom returns the first minute that an edit may change. Time before closed has been archived.
func (r *Request) changesFrom(closed schema.Minute) schema.Minute {
	switch {
	case r.Op == Release && (r.At != 0 || !r.keepsPast):
		return max(r.releasesAt(), closed)
	case !r.keepsPast:
		return 0
	case r.Rewrite:
		return closed
	}
	return max(r.countsFrom(), closed)
}

// worked returns the part of a booking's slots that an edit which changes time from some minute must leave it. That is all before
// that minute, and what the edit spares. A crew also goes on with what its amend has not given up, until it hears of the commit.
func (r *Request) worked(held []schema.Slot, cut schema.Minute) []schema.Slot {
	if r.Op == Amend && !r.Rewrite && r.keepsPast && r.moment > cut {
		return without(before(held, r.moment), without(r.givesUp(held, cut), r.spared))
	} else if len(r.spared) > 0 {
		if kept := without(held, without(since(held, cut), r.spared)); r.mayLeave(kept) {
			return slices.Clone(kept)
		}
	}
	return before(held, cut)
}

// goesOnWith returns the slots that the request's author expects from its moment on, going by the first answer.
func (r *Request) goesOnWith() []schema.Slot {
	switch {
	case !r.Op.books():
		return nil
	case len(r.Shown.Slots) > 0:
		return r.Shown.Slots
	}
	return r.firstChoices(nil, 0)
}

// givesUp returns the part of a booking's slots that its crew leaves from some minute on.
func (r *Request) givesUp(held []schema.Slot, cut schema.Minute) []schema.Slot {
	return without(since(held, cut), r.goesOnWith())
}

// takes returns the time that an edit would take from a booking's crew, if it counted from when it was made.
func (r *Request) takes(row *schema.Row) []schema.Slot {
	if r.Op == Amend && len(r.Needs) == 0 {
		return nil
	}
	return r.givesUp(row.Slots, r.firstMade())
}

// isLate reports whether a request would take time that has passed from a crew which can't have heard of it.
// A crew has heard of its own edits, and of those that are made where its booking was made and is being worked.
func (rs *Rules) isLate(r state.Reader, req *Request, row *schema.Row, taken []schema.Slot) bool {
	if !req.final || row.Owner == req.By.Name || len(before(taken, req.moment)) == 0 {
		return false
	}
	if _, home, named := strings.Cut(row.Owner, "@"); named && home != req.Site {
		return true
	}
	req.looked += workPerRecall * latestPerWork
	return !rs.log.acceptedAt(r, row.ID, req.Site) || !rs.log.acceptedAt(r, r.TakenBy(row.ID), req.Site)
}

// regain adds to a booking's slots the worked time that an edit was shown, but that the booking lacks
// because an earlier write has lost. It leaves out any stretch that is not free, or in which the booking has a unit that the edit
// was not shown, since the crew would be paid twice.
func (m *merge) regain(r state.Reader, req *Request, row *schema.Row, cut schema.Minute) []schema.Slot {
	shown := req.Shown.Unsettled
	if row.Status == schema.StatusLost && req.Op != Cancel && len(req.Shown.Slots) > 0 {
		shown = req.Shown.Slots
	}
	if !req.keepsPast || req.Rewrite || len(shown) == 0 {
		return row.Slots
	}
	held, claim := slices.Clone(row.Slots), *req
	claim.Shown.Slots = without(before(shown, min(cut, req.believed(req.firstMade()))), slices.Concat(held, req.forgone))
	for _, s := range claim.Shown.Slots {
		relieved := slices.ContainsFunc(without(without(row.Slots, req.Shown.Slots), shown), func(o schema.Slot) bool { return o.Overlaps(s.Window) })
		if !relieved && !slices.ContainsFunc(held, s.Clashes) && m.allFree(r, &claim, []schema.Slot{s}, held) {
			held = joined(held, s)
		}
	}
	if !req.mayLeave(held) {
		return row.Slots
	}
	return held
}

// unsettled returns the worked time of an edit's booking that a view shows only because of writes that are still waiting.
// A cancel's answer has no slots, so it adds the other units that the crew had at those times; see regain.
func (r *Request) unsettled(view, committed state.Reader) []schema.Slot {
	row, _ := view.Row(r.Booking)
	if row.Status != schema.StatusActive || r.Rewrite || r.Op == Amend && len(r.Needs) == 0 {
		return nil
	}
	final, _ := committed.Row(r.Booking)
	slots := without(before(row.Slots, r.firstMade()), final.Slots)
	if r.Op == Cancel {
		for _, s := range slices.Clone(slots) {
			slots = append(slots, without(inWindow(row.Slots, s.Window), slots)...)
		}
	}
	return slots[:min(len(slots), unsettledMax)]
}

// unsettledMax bounds Shown.Unsettled, so that the largest Copy still fits in a write.
const unsettledMax = 8
