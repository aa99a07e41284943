package booking

import (
	"cmp"
	"slices"
	"strings"

	"emberline/internal/release"
	"emberline/internal/state"
)

// Crews are paid by the hours that their bookings hold. So an edit changes only time from its moment on, whoever
// sends it and whatever it asks for. This file says when that moment is, and what an edit must leave alone.
// journal/worked-time.md has the reasons.

// PastLevel is the rules level from which the rules keep worked time. Below it an amend or a cancel replaces all of a booking's slots.
const PastLevel release.Level = 4

// A timing says where a request stands in time. Rules.place fills it in.
type timing struct {
	keepsPast  bool         // PastLevel is in force
	final      bool         // the request is being committed
	moment     state.Minute // before which time is over: the minute of the commit, or else of the acceptance
	until      state.Minute // Amend: its slots will be cut short here, so no later time is checked; see endBefore
	late       state.Minute // unless it is zero, the request counts from then, and not from when it was made; see isLate
	lateLabels state.Minute // likewise for a new owner, crew or incident
}

// place sets the timing of a request whose names have been resolved. Stamp stands in for the time of an old write.
func (rs *Rules) place(r state.Reader, req *Request, stamp state.Minute) {
	moment := state.Minute(cmp.Or(rs.now, req.Accepted) / 60)
	if req.IsOld() {
		moment = cmp.Or(moment, stamp)
	}
	req.timing = timing{keepsPast: rs.Level(r) >= PastLevel, final: rs.now != 0, moment: moment}
	if req.final && req.keepsPast && req.By.Rights >= state.Dispatcher && req.Op.IsStep() && req.Op != Book && !req.corrects() {
		row, _ := r.Row(req.Booking)
		if taken := req.takes(&row); rs.isLate(r, req, &row, taken) {
			req.late = state.EndOf(before(taken, moment))
		}
		if req.Op == Amend && req.labelled(row.Labels, req.amends()) != row.Labels && rs.isLate(r, req, &row, since(row.Slots, req.firstMade())) {
			req.lateLabels = state.EndOf(before(row.Slots, moment))
		}
	}
}

// corrects reports whether the author has asked in so many words to change time that may be over.
func (r *Request) corrects() bool { return r.Rewrite || r.Op == Release && r.At != 0 }

// firstMade returns the minute in which the request was made, by the clock of its first copy's replica.
func (r *Request) firstMade() state.Minute {
	if r.Op == Amend { // its Shown.At may be the start of its booking
		return cmp.Or(r.Made, r.acceptedMinute(), r.moment)
	}
	return cmp.Or(r.Made, r.Shown.At, r.acceptedMinute(), r.moment)
}

// believed returns a minute that a replica took for the present, unless the commit proves its clock fast.
// Two right clocks can be in neighbouring minutes.
func (r *Request) believed(m state.Minute) state.Minute {
	if r.final && m > r.moment+1 {
		return r.moment
	}
	return m
}

// countsFrom returns the minute at which the request takes effect.
func (r *Request) countsFrom() state.Minute {
	return max(r.late, r.believed(r.firstMade()))
}

// changesFrom returns the first minute that an edit may change. Time before closed has been archived.
func (r *Request) changesFrom(closed state.Minute) state.Minute {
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

// worked returns the part of a booking's slots that an edit which changes time from some minute must leave it. That is all
// before that minute. A crew also goes on with what its amend has not given up, until it hears of the commit.
func (r *Request) worked(held []state.Slot, cut state.Minute) []state.Slot {
	if r.Op != Amend || r.Rewrite || !r.keepsPast || r.moment <= cut {
		return before(held, cut)
	}
	return without(before(held, r.moment), r.givesUp(held, cut))
}

// givesUp returns the part of a booking's slots that its crew leaves from some minute on, going by the edit's first answer.
func (r *Request) givesUp(held []state.Slot, cut state.Minute) []state.Slot {
	switch rest := since(held, cut); {
	case r.Op != Amend:
		return rest
	case len(r.Shown.Slots) > 0:
		return without(rest, r.Shown.Slots)
	default:
		return without(rest, r.firstChoices(nil, 0))
	}
}

// takes returns the time that an edit would take from a booking's crew, if it counted from when it was made.
func (r *Request) takes(row *state.Row) []state.Slot {
	if r.Op == Amend && len(r.Needs) == 0 {
		return nil
	}
	return r.givesUp(row.Slots, r.firstMade())
}

// isLate reports whether a request would take time that has passed from a crew which can't have heard of it.
// A crew has heard of its own edits, and of those that are made where its booking was made and is being worked.
func (rs *Rules) isLate(r state.Reader, req *Request, row *state.Row, taken []state.Slot) bool {
	if !req.final || row.Owner == req.By.Name || len(before(taken, req.moment)) == 0 {
		return false
	}
	if _, home, named := strings.Cut(row.Owner, "@"); named && home != req.Site {
		return true
	}
	req.looked += workPerRecall * latestPerWork
	return !rs.log.acceptedAt(r, row.ID, req.Site) || !rs.log.acceptedAt(r, r.TakenBy(row.ID), req.Site)
}

// endBefore returns where an amend's slots must end, given the parts that its author's later edits have set. A later release
// that has given time back supersedes it, unless all that is left is over and the amend was made before that ended. It then only says who worked those hours.
func (r *Request) endBefore(view state.Reader, row *state.Row, later Parts) (end state.Minute, fits bool) {
	switch end = state.EndOf(row.Slots); {
	case later&releasedPart != 0:
		return end, r.keepsPast && r.changesFrom(view.Season().Before) < end && end <= r.moment+1
	case later&boundPart != 0:
		return max(end, view.Bound(row.ID)), true
	}
	return state.MinuteMax, true
}

// regain adds to a booking's slots the worked time that an edit was shown, but that the booking lacks
// because an earlier write has lost. It leaves out any stretch that is not free, or in which the booking has a unit that the edit
// was not shown, since the crew would be paid twice.
func (m *merge) regain(r state.Reader, req *Request, row *state.Row, cut state.Minute) []state.Slot {
	shown := req.Shown.Unsettled
	if row.Status == state.StatusLost {
		shown = req.Shown.Slots
	}
	if !req.keepsPast || req.Rewrite || len(shown) == 0 {
		return row.Slots
	}
	held, claim := slices.Clone(row.Slots), *req
	claim.Shown.Slots = without(before(shown, min(cut, req.believed(req.firstMade()))), held)
	for _, s := range claim.Shown.Slots {
		relieved := slices.ContainsFunc(without(row.Slots, req.Shown.Slots), func(o state.Slot) bool { return o.Overlaps(s.Window) })
		if !relieved && !slices.ContainsFunc(held, s.Clashes) && m.allFree(r, &claim, []state.Slot{s}) {
			held = joined(held, s)
		}
	}
	if len(held) > state.SlotsMax {
		return row.Slots
	}
	return held
}

// fillGap is for an owner's amend that a later one has superseded. If that one found all the booking's time over, it has left a gap
// until its own moment, which the crew has worked by this amend's answer. It gives the row what is free of that, and reports whether there was any.
func (m *merge) fillGap(r state.Reader, req *Request, row *state.Row) (filled bool) {
	if !req.keepsPast || !req.final || req.Rewrite || len(req.Needs) == 0 || m.trial != nil || row.Owner != req.By.Name || row.Status != state.StatusActive {
		return false
	}
	gap := state.Window{Start: req.changesFrom(r.Season().Before), End: min(r.Bound(row.ID), req.moment)}
	made := gap.Start
	for _, s := range row.Slots {
		if s.Start > made {
			gap.End = min(gap.End, s.Start)
		} else {
			gap.Start = max(gap.Start, s.End)
		}
	}
	claim := *req
	claim.until, claim.Shown.Slots = 0, before(since(req.Shown.Slots, gap.Start), gap.End)
	for _, s := range claim.Shown.Slots {
		if len(row.Slots) < state.SlotsMax && !slices.ContainsFunc(row.Slots, s.Clashes) && m.allFree(r, &claim, []state.Slot{s}) {
			row.Slots, filled = joined(row.Slots, s), true
		}
	}
	return filled
}

// unsettled returns the worked time of an edit's booking that a view shows only because of writes that are still waiting.
func (r *Request) unsettled(view, committed state.Reader) []state.Slot {
	row, _ := view.Row(r.Booking)
	if row.Version == row.ID || row.Status != state.StatusActive || r.Rewrite || r.Op == Amend && len(r.Needs) == 0 {
		return nil
	}
	final, _ := committed.Row(r.Booking)
	slots := without(before(row.Slots, r.firstMade()), final.Slots)
	return slots[:min(len(slots), unsettledMax)]
}

// unsettledMax bounds Shown.Unsettled, so that the largest Copy still fits in a write.
const unsettledMax = 8
