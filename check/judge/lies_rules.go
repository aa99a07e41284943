package judge

import (
	"slices"
	"strings"
	"time"

	"check/record"
)

// result rewrites a request's result in the log.
func (l liar) result(r *request, outcome, cause string, slots ...record.Slot) {
	l.rewrite(r.first(), func(e *record.Entry) { e.Result.Outcome, e.Result.Cause, e.Result.Slots = outcome, cause, slots })
}

// held gives what a request's booking had just before it committed.
func (l liar) held(r *request) []record.Slot {
	return l.world.bookings[r.Booking()].slotsAt(r.first().Commit - 1)
}

func (l liar) isDiverted(line record.Booking) bool {
	return l.world.bookings[line.ID].now().status == "diverted"
}

func wasCutShort(r *request) bool {
	return r.first().tookEffect() && (r.Book != nil || r.first().sets&slotsPart != 0) && cutShort(r.first().forNeeds(r.first().Result.Slots), r.Needs())
}

var liesOfRules = []lie{
	{"a refused book comes back", refusals, func(l liar) {
		r := l.single(func(r *request) bool { return r.Book != nil && r.sends[0].refusalStands(r) })
		l.rewrite(r.first(), func(e *record.Entry) {
			if e.Result.Outcome, e.Result.Slots = "booked", unbooked; e.Shown != nil {
				e.Shown.Stands = false
			}
		})
	}},
	{"a refusal stands for a client that waits", refusals, func(l liar) {
		l.single(func(r *request) bool { return r.first().stands() }).sends[0].Wait = true
	}},
	{"an amend dies with its lost book", revival, func(l liar) {
		l.result(l.single(func(r *request) bool { return r.Amend != nil && r.first().tookEffect() && l.held(r) == nil }), "rejected", "unknown_booking")
	}},
	{"an amend revives a loss that was given up", revival, func(l liar) {
		l.result(l.single(func(r *request) bool {
			lost, e := l.world.lost[r.Booking()], r.first()
			return r.Amend != nil && r.Keeps() && r.Needs() != nil && e.Result.Cause == "unknown_booking" && !e.stands() && lost != nil && lost.request.author == r.author
		}), "booked", "", unbooked...)
	}},
	{"a booking hides an outage that is still to come", neverBack, func(l liar) {
		l.answer(record.GetBooking, func(c *record.Call) bool {
			out := l.world.outOfService(from(c.Bookings[0].Slots, l.clockAt(c.Replica, during(c)).End)...)
			return c.Final && !audited(c) && c.Bookings[0].OutOfService && out.covers(l.bounds[c])
		}).Bookings[0].OutOfService = false
	}},
	{"a fallback gets hours that are over", timeToCome, func(l liar) {
		r := l.single(func(r *request) bool {
			return r.Book != nil && len(r.Needs()) == 1 && r.Book.Divert == nil && wasCutShort(r)
		})
		slot := r.first().Result.Slots[0]
		slot.Start = slot.End - (r.Needs()[0].End - r.Needs()[0].Start)
		l.result(r, "booked", "held", slot)
	}},
	{"an amend to another unit drops the hours that were worked", timeToCome, func(l liar) {
		r := l.single(func(r *request) bool { return wasCutShort(r) && len(r.first().Result.Slots) > len(r.Needs()) })
		l.result(r, "booked", "held", r.first().forNeeds(r.first().Result.Slots)...)
	}},
	{"a fallback without time left has another cause", timeToCome, func(l liar) {
		l.result(l.single(func(r *request) bool {
			return r.first().Result.Cause == "past" && !r.first().tookEffect() && r.Book != nil && r.Book.Divert == nil
		}), "rejected", "held")
	}},
	{"a divert takes the hours that were worked", identical, func(l liar) {
		c := l.answer(record.GetCalendar, func(c *record.Call) bool {
			return audited(c) && !c.Forgotten && slices.ContainsFunc(c.Bookings, l.isDiverted)
		})
		c.Bookings = slices.DeleteFunc(c.Bookings, l.isDiverted)
	}},
	{"time can't be given back on a unit that is out of service", givingBack, func(l liar) {
		l.result(place(l, l.requests, func(r *request) bool {
			return r.author == "patient" && r.Amend != nil && r.first() != nil && r.first().tookEffect()
		}), "rejected", "out_of_service")
	}},
	{"a release takes the time before it too", releases, func(l liar) {
		l.result(l.single(func(r *request) bool { return r.Release != nil && len(r.first().Result.Slots) > 0 }), "applied", "")
	}},
	{"a crew may not edit what was booked for it", owned, func(l liar) {
		l.result(l.single(func(r *request) bool {
			return r.rights == "crew" && r.Amend != nil && r.first().tookEffect() && l.held(r) != nil && l.only(r.Booking()).author != r.author
		}), "rejected", "not_owner")
	}},
	{"a booking is shown with its maker for its owner", stateFinal, func(l liar) {
		b := &l.answer(record.GetBooking, func(c *record.Call) bool { return c.Final && !audited(c) && c.Bookings[0].Owner != c.Bookings[0].By }).Bookings[0]
		b.Owner = b.By
	}},
	{"a crew gets 403 for its own booking", neverRefused, func(l liar) {
		refuse(l.single(func(r *request) bool {
			return r.Cancel != nil && r.rights == "crew" && l.only(r.Booking()) != nil && !l.mayBeAnothers(r.Booking(), r.sends[0].Call)
		}).sends[0].Call, 403)
	}},
	{"a resource is unknown in another spelling", sameNames, func(l liar) {
		l.result(l.single(func(r *request) bool { return r.respelt && wasBooked(r) }), "rejected", "unknown_resource")
	}},
	{"an archive does not spare the holds", spared, func(l liar) {
		e := place(l, l.log, func(e *entry) bool { return e.Write != nil && e.Write.Archive != nil && e.Result.Cause == "on_hold" })
		l.rewrite(e, func(e *record.Entry) { e.Result.Outcome, e.Result.Cause = "applied", "" })
	}},
	{"the commits are an hour late", trueTimes, func(l liar) {
		l.rewrite(l.log[0], func(e *record.Entry) { e.CommittedAt = e.CommittedAt.Add(time.Hour) })
	}},
	{"an office takes 11 s to go on alone", goesOn, func(l liar) {
		l.afterDrill(11*time.Second, func(s *record.Status, before int) { s.Commit = min(s.Commit, before) })
	}},
	{"a lost office never counts again", rejoins, func(l liar) {
		l.afterDrill(time.Hour, func(s *record.Status, _ int) { s.Outlives = "no further loss" })
	}},
	{"a tentative answer lacks its ticket", tickets, func(l liar) { l.single(func(r *request) bool { return r.Release != nil }).sends[0].result.Ticket = "" }},
	{"a retry with a ticket is decided by its own answer", tickets, func(l liar) {
		r := place(l, l.requests, func(r *request) bool {
			return r.Book != nil && len(r.entries) > 1 && len(r.sends) > 1 && r.firstAnswer() != nil && r.firstAnswer().Outcome == "booked" && r.sends[1].ticketed
		})
		l.rewrite(r.first(), func(e *record.Entry) {
			if e.Shown != nil {
				e.Shown.Slots = unbooked
			}
		})
	}},
	{"a later copy records other slots than its ticket", tickets, func(l liar) {
		r := place(l, l.requests, func(r *request) bool {
			return r.Book != nil && len(r.entries) > 1 && len(r.sends) > 1 && r.firstAnswer() != nil && r.firstAnswer().Outcome == "booked" && r.sends[1].ticketed &&
				r.entries[1].Shown != nil && !r.entries[1].Shown.Pending()
		})
		l.rewrite(r.entries[1], func(e *record.Entry) {
			if e.Shown != nil {
				e.Shown.Slots = unbooked
			}
		})
	}},
	{"keep loses a free slot to a retry at another replica", kept, func(l liar) {
		place(l, l.requests, func(r *request) bool {
			return r.Book != nil && r.Keeps() && len(r.Needs()) == 1 && len(r.sends) > 1 && r.sends[1].Replica != r.sends[0].Replica &&
				r.firstAnswer() != nil && r.firstAnswer().Outcome == "booked" && r.first() != nil && r.first().tookEffect()
		}).sends[0].result.Slots = unbooked
	}},
	{"an earlier edit without a counter undoes a later one", acrossClients, func(l liar) {
		l.result(l.single(func(r *request) bool {
			return r.Amend != nil && !r.counted() && r.first().Result.Cause == "superseded" && !r.first().stands()
		}), "booked", "", unbooked...)
	}},
	{"an express copy is declined though its slot is free", declining, func(l liar) {
		r := place(l, l.requests, func(r *request) bool {
			return r.Book != nil && len(r.sends) == 1 && len(r.entries) == 2 && r.first().tookEffect() && sameOutcome(r.first().Result, *r.first().Shown)
		})
		l.rewrite(r.first(), func(e *record.Entry) {
			e.Result = record.Result{State: "committed", Commit: e.Commit, Outcome: "declined"}
		})
	}},
	{"an edit that was answered pending is not listed", openAnswers, func(l liar) {
		l.dropFromLists(func(c record.Change) bool { return c.Cause == "was_pending" && record.SameSlots(c.Was, c.Now) })
	}},
	{"a write that was answered twice is not listed", twoAnswers, func(l liar) {
		l.dropFromLists(func(c record.Change) bool { return c.Cause == "retried" })
	}},
	{"a new label is not listed", assigned, func(l liar) {
		l.dropFromLists(func(c record.Change) bool { return c.Cause == "edited" && record.SameSlots(c.Was, c.Now) })
	}},
	{"what dispatch has booked for a crew is not listed", told, func(l liar) {
		l.dropFromLists(func(c record.Change) bool { return c.Cause == "assigned" })
	}},
	{"a booking that has gone to another crew is not listed", told, func(l liar) {
		l.dropFromLists(func(c record.Change) bool { return c.Cause == "reassigned" })
	}},
	{"a crew's own amend is listed", onlyChanges, func(l liar) {
		for _, c := range l.Calls {
			for _, b := range l.world.byOwner[c.ID] {
				if r := b.now().by.request; c.Route == record.GetChanges && audited(c) && strings.HasPrefix(c.ID, "crew-") && r.Amend != nil && len(l.about[r.Booking()]) == 2 &&
					!slices.ContainsFunc(c.Changes, func(change record.Change) bool { return change.Booking == r.Booking() }) {
					c.Changes = append(c.Changes, record.Change{Booking: r.Booking(), Kind: "amended", State: "committed", Now: b.now().slots})
				}
			}
		}
	}},
}
