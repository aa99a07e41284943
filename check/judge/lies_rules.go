package judge

import (
	"slices"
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

// wasActive says whether a request's booking was, just before it committed.
func (l liar) wasActive(r *request) bool {
	v := l.world.bookings[r.Booking()].at(r.first().Commit - 1)
	return v != nil && v.status == "active"
}

func (l liar) isDiverted(line record.Booking) bool {
	return l.world.bookings[line.ID].now().status == "diverted"
}

func wasCutShort(r *request) bool {
	return r.first().tookEffect() && (r.Book != nil || r.first().sets&slotsPart != 0) && cutShort(r.first().forNeeds(r.first().Result.Slots), r.Needs())
}

// misrecord alters what the nth copy of a book was shown. Each retry had the ticket of an answer with slots.
func (l liar) misrecord(n int) {
	r := place(l, l.requests, func(r *request) bool {
		return r.Book != nil && len(r.entries) > 1 && len(r.sends) > 1 && l.logged(r) && r.firstAnswer() != nil && r.firstAnswer().Outcome == "booked" &&
			!r.resent(0, func(s send) bool { return s.ticketed }) && r.entries[n].Shown != nil && !r.entries[n].Shown.Pending()
	})
	l.rewrite(r.entries[n], func(e *record.Entry) {
		if e.Shown != nil {
			e.Shown.Slots = unbooked
		}
	})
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
		l.result(l.ruled(revival, func(r *request) bool {
			return r.Amend != nil && r.first().tookEffect() && !l.world.lost[r.Booking()].maybeGivenUp
		}), "rejected", "unknown_booking")
	}},
	{"an amend revives a loss that was given up", revival, func(l liar) {
		l.result(l.ruled(revival, func(r *request) bool {
			lost, e := l.world.lost[r.Booking()], r.first()
			return r.Amend != nil && r.Keeps() && r.Needs() != nil && e.Result.Cause == "unknown_booking" && !e.stands() && lost != nil && lost.request.author == r.author
		}), "booked", "", unbooked...)
	}},
	{"a booking hides an outage that is still to come", neverBack, func(l liar) {
		l.answer(record.GetBooking, func(c *record.Call) bool {
			out := l.world.outOfService(from(c.Bookings[0].Slots, l.clockAt(c.Replica, during(c)).End)...)
			return c.Final && l.unsettled(c) && c.Bookings[0].OutOfService && out.covers(l.bounds[c]) &&
				l.world.timesOf(c.Bookings[0], false, allTime).and(out.not()).meets(span{0, l.bounds[c].from}) // It once had none.
		}).Bookings[0].OutOfService = false
	}},
	{"a fallback gets hours that are over", timeToCome, func(l liar) {
		r := l.ruled(timeToCome, func(r *request) bool {
			return r.Book != nil && len(r.Needs()) == 1 && r.Book.Divert == nil && wasCutShort(r)
		})
		slot := r.first().Result.Slots[0]
		slot.Start = slot.End - (r.Needs()[0].End - r.Needs()[0].Start)
		l.result(r, "booked", "held", slot)
	}},
	{"an amend to another unit drops the hours that were worked", timeToCome, func(l liar) {
		r := l.ruled(timeToCome, func(r *request) bool { return wasCutShort(r) && len(r.first().Result.Slots) > len(r.Needs()) })
		l.result(r, "booked", "held", r.first().forNeeds(r.first().Result.Slots)...)
	}},
	{"a fallback without time left has another cause", timeToCome, func(l liar) {
		l.result(l.ruled(timeToCome, func(r *request) bool {
			return r.first().Result.Cause == "past" && !r.first().tookEffect() && r.Book != nil && r.Book.Divert == nil
		}), "rejected", "held")
	}},
	{"a divert takes the hours that were worked", identical, func(l liar) {
		c := l.answer(record.GetCalendar, func(c *record.Call) bool {
			return l.settled(c) && !c.Forgotten && slices.ContainsFunc(c.Bookings, l.isDiverted)
		})
		c.Bookings = slices.DeleteFunc(c.Bookings, l.isDiverted)
	}},
	{"time can't be given back on a unit that is out of service", givingBack, func(l liar) {
		l.result(place(l, l.requests, func(r *request) bool {
			return r.author == "patient" && r.Amend != nil && l.logged(r) && r.first().tookEffect() && slices.Contains(r.first().fixedBy, givingBack)
		}), "rejected", "out_of_service")
	}},
	{"a release takes the time before it too", releases, func(l liar) {
		l.result(l.ruled(releases, func(r *request) bool { return l.wasActive(r) && len(r.first().Result.Slots) > 0 }), "applied", "")
	}},
	{"a crew may not edit what was booked for it", owned, func(l liar) {
		l.result(l.ruled(owned, func(r *request) bool {
			return r.rights == "crew" && r.Amend != nil && r.first().tookEffect() && l.held(r) != nil && l.world.bookings[r.Booking()].made.request.author != r.author
		}), "rejected", "not_owner")
	}},
	{"a booking is shown with its maker for its owner", stateFinal, func(l liar) {
		b := &l.answer(record.GetBooking, func(c *record.Call) bool { return c.Final && l.unsettled(c) && c.Bookings[0].Owner != c.Bookings[0].By }).Bookings[0]
		b.Owner = b.By
	}},
	{"a crew gets 403 for its own booking", neverRefused, func(l liar) {
		refuse(l.single(func(r *request) bool {
			return r.Cancel != nil && r.rights == "crew" && l.only(r.Booking()) != nil && !l.mayBeAnothers(r.Booking(), r.sends[0].Call)
		}).sends[0].Call, 403)
	}},
	{"a resource is unknown in another spelling", sameNames, func(l liar) {
		l.result(l.ruled(sameNames, wasBooked), "rejected", "unknown_resource")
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
	{"a tentative answer lacks its ticket", tickets, func(l liar) {
		l.single(func(r *request) bool { return r.Release != nil && !r.sends[0].Wait }).sends[0].result.Ticket = ""
	}},
	{"a retry with a ticket is decided by its own answer", tickets, func(l liar) {
		l.misrecord(0)
	}},
	{"a later copy records other slots than its ticket", tickets, func(l liar) {
		l.misrecord(1)
	}},
	{"keep loses a free slot to a retry at another replica", kept, func(l liar) {
		place(l, l.requests, func(r *request) bool {
			return len(r.sends) > 1 && r.sends[1].Replica != r.sends[0].Replica && r.firstAnswer() != nil && l.logged(r) && wasKept(r)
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
}
