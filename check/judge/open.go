package judge

import (
	"slices"

	"check/record"
)

// This file has the rule of spec/changes.md. The record doesn't show which answers a replica had, so an answer counts as open
// only if no edit or mark can have replaced it. All copies of the booking's writes have committed, as far as the list goes.

// judgeOpenAnswers sees that a booking is listed for each open answer that misleads its owner.
func (c changes) judgeOpenAnswers(book *request, list *record.Call, listed *record.Change) {
	now := c.holds(book, list)
	for _, r := range c.history(book.ID, list) {
		if r.Booking() != book.ID {
			continue
		}
		if r.author != list.ID {
			if c.informs(r, list.ID) && !c.mayBeReplaced(r, r.sent(), list) && !c.closed(book, list, nil, now) {
				c.expect(assigned, listed != nil, "%v lacks %s, though its owner has not heard of %v", list, book.ID, r.Write)
			}
			continue
		}
		if c.handedOver(book, list) {
			continue // The replica that answered may have taken it for another's booking.
		}
		for _, s := range r.acknowledged() {
			if s.End > list.Begin || !c.misleads(r, s, list, now) || c.mayBeReplaced(r, r.firstGiven(s), list) || c.closed(book, list, c.countsOn(book, r, s, list), now) {
				continue
			}
			p := openAnswers
			if r.plan != nil {
				p = plansTold
			} else if len(r.sends) > 1 && !s.result.Pending() {
				p = twoAnswers
			}
			c.expect(p, listed != nil, "%v lacks %s, which holds %v. Nothing can have replaced the answer %v to %v, which is %v", list, book.ID, now, *s.result, s.Call, r.first().Result)
		}
	}
}

// firstGiven gives the time from which an answer dates. A retry that leaves no copy may only repeat an earlier answer which says the same.
// So may any retry of an edit that is rejected again, which says nothing about the booking.
func (r *request) firstGiven(s send) record.Time {
	acks := r.acknowledged()
	if len(r.entries) >= len(acks) && (r.Book != nil || s.result.Outcome != "rejected") {
		return s.Begin
	}
	return acks[slices.IndexFunc(acks, func(earlier send) bool { return sameOutcome(*earlier.result, *s.result) })].Begin
}

// countsOn gives the slots by which an answer's change lies in archived time or not. If it has none, those are what the owner knew before, or was answered to a retry.
func (c changes) countsOn(book, answered *request, s send, list *record.Call) [][]record.Slot {
	if len(s.result.Slots) > 0 {
		return [][]record.Slot{s.result.Slots}
	}
	states, _ := c.known(book, list)
	if len(slices.Concat(states...)) > 0 {
		return states
	}
	for _, r := range slices.Backward(c.history(book.ID, list)) { // A cancel that is pending has not ended those.
		for _, earlier := range r.acknowledged() {
			if r.author == list.ID && (earlier.End < s.Begin || r == answered && earlier.End < list.Begin) && len(earlier.result.Slots) > 0 {
				return [][]record.Slot{earlier.result.Slots}
			}
		}
	}
	return states
}

// misleads says whether an answer is a reason to list its booking for as long as it is open.
func (c changes) misleads(r *request, s send, list *record.Call, now []record.Slot) bool {
	answer := *s.result
	switch {
	case answer.Committed():
		return false
	case answer.Pending():
		return true
	case r.plan != nil && r.Book == nil: // A plan gives one answer about a booking, whichever step that is from.
		whole := r.plan.sends[slices.IndexFunc(r.plan.sends, func(o send) bool { return o.Call == s.Call })].result
		told, done := r.plan.doneTo(r.Booking(), *whole), r.plan.doneTo(r.Booking(), r.plan.first().Result)
		if answer.Outcome == "rejected" {
			return told.Outcome == "rejected" && done.Outcome != "rejected"
		}
		return done.Outcome == "rejected" || !record.SameSlots(told.Slots, done.Slots) || !c.fits(told.Slots, r.Booking(), list, now)
	case r.Book == nil && answer.Outcome == "rejected":
		return r.first().tookEffect()
	}
	return !sameOutcome(answer, r.first().Result) || !c.fits(answer.Slots, r.Booking(), list, now)
}

// informs says whether another's write gives a name the answer "unknown".
func (c changes) informs(r *request, name string) bool {
	e := r.first()
	if r.Book != nil {
		return r.Book.For == name && (e.tookEffect() || slices.ContainsFunc(r.acknowledged(), func(s send) bool { return s.result.Outcome == "booked" }))
	}
	b := c.world.bookings[r.Booking()]
	was, now := b.at(e.Commit-1), b.at(e.Commit)
	return was != nil && was.labels != now.labels && (was.owner == name || now.owner == name)
}

// mayBeReplaced says whether the list's owner has had an edit answered, or has read a mark, in a view that may have had the answer which r got at t.
// What a replica had seen commits first, unless the later write is urgent. A stale answer also replaces those to the edits that its session names.
func (c changes) mayBeReplaced(r *request, t record.Time, list *record.Call) bool {
	relabels := r.author != list.ID && r.For() == "" // An answer with slots says nothing of that.
	replaces := func(edit *request) bool {
		return edit != r && (r.plan == nil || edit.plan != r.plan) && !(relabels && edit.Amend != nil) && edit.author == list.ID && edit.Book == nil && edit.Seen == nil && slices.ContainsFunc(edit.sends, func(s send) bool {
			named := s.StaleOK && (s.Stale || s.result == nil) && !s.NoSession && r.author == list.ID && r.Book == nil
			return s.maySucceed() && s.End > t && s.Begin < list.End && (s.Urgent || named || last(edit.entries).Commit > r.first().Commit)
		})
	}
	return slices.ContainsFunc(c.history(r.Booking(), list), replaces) || slices.ContainsFunc(c.acks[r.Booking()], func(a ack) bool {
		return a.seen.author == list.ID && a.list.End > t && a.seen.sent() < list.End
	})
}

// handedOver says whether anybody has tried to give a booking another owner.
func (c changes) handedOver(book *request, list *record.Call) bool {
	return slices.ContainsFunc(c.history(book.ID, list), func(r *request) bool { return r.Amend != nil && r.For() != "" })
}

// holds gives what the list's owner has of a booking.
func (c changes) holds(book *request, list *record.Call) []record.Slot {
	if v := c.world.bookings[book.ID].at(c.bounds[list].from); v != nil && v.owner == list.ID {
		return v.slots
	}
	return nil
}

// fits says whether a belief is true. A diverted booking has only time that is over, so it is also true that it is gone.
func (c changes) fits(belief []record.Slot, id string, list *record.Call, now []record.Slot) bool {
	v := c.world.bookings[id].at(c.bounds[list].from)
	return record.SameSlots(belief, now) || len(belief) == 0 && v != nil && v.status != "active"
}
