package judge

import (
	"slices"

	"check/record"
)

// plan gives the first entry of a plan for which no search was too close to call.
func (l liar) plan(suits func(*entry) bool) *entry {
	return place(l, l.log, func(e *entry) bool { return slices.Contains(e.fixedBy, planRules) && suits(e) })
}

func (l liar) rejectPlan(e *entry, cause string) {
	l.rewrite(e, func(e *record.Entry) {
		e.Result.Outcome, e.Result.Cause, e.Result.Alternative, e.Result.Steps = "rejected", cause, 0, nil
	})
}

func (l liar) planAnswer() *record.Result {
	return l.single(func(r *request) bool { return len(r.sends[0].result.Steps) > 1 }).sends[0].result
}

// surelyApplies says that a plan took effect, and that each of those steps made a booking or edited an active one. The documents let some others fail.
func (l liar) surelyApplies(e *entry) bool {
	return e.tookEffect() && !slices.ContainsFunc(e.stepsOf(e.Result.Alternative), func(step *entry) bool { return step.request.Book == nil && !l.wasActive(step.request) })
}

var liesOfPlans = []lie{
	{"a swap is rejected", planRules, func(l liar) {
		l.rejectPlan(l.plan(func(e *entry) bool { return e.swaps && e.request.author == "convoy" && l.surelyApplies(e) }), "held")
	}},
	{"a plan's second alternative is never tried", planRules, func(l liar) {
		l.rejectPlan(l.plan(func(e *entry) bool { return e.Result.Alternative == 1 && l.surelyApplies(e) }), "held")
	}},
	{"a step gets other slots than the rules give", planRules, func(l liar) {
		l.rewrite(l.plan(func(e *entry) bool { return e.tookEffect() && e.Result.Steps[0].Outcome == "booked" }), func(e *record.Entry) { e.Result.Steps[0].Slots = unbooked })
	}},
	{"keep does not try the alternative that was shown first", planRules, func(l liar) {
		e := l.plan(func(e *entry) bool {
			if !e.request.Keep || e.Shown == nil || !e.tookEffect() || e.Result.Alternative != 0 || len(e.stepsOf(1)) != 1 || e.request.Plan[1].If != "" {
				return false
			}
			r := e.stepsOf(1)[0].request // It must be unable to fail.
			v := l.world.bookings[r.Booking()].at(e.Commit - 1)
			return r.Cancel != nil && r.ifVersion() == "" && l.world.windows[r.Booking()] == nil &&
				(v == nil || v.status != "active" || v.owner == r.author && !endedBy(v.slots, l.world.archived(e.Commit)))
		})
		l.rewrite(e, func(e *record.Entry) {
			if e.Shown != nil {
				e.Shown.Outcome, e.Shown.Alternative = "applied", 1
			}
		})
	}},
	{"two steps get one slot", noDouble, func(l liar) {
		e := l.plan(func(e *entry) bool {
			return e.tookEffect() && e.request.author == "convoy" && e.steps[0].request.Book != nil && e.steps[0].tookEffect() && e.Result.Steps[1].Outcome == "booked"
		})
		l.rewrite(e, func(e *record.Entry) { e.Result.Steps[1].Slots = e.Result.Steps[0].Slots })
	}},
	{"an alternative takes effect though its condition is false", conditions, func(l liar) {
		l.rewrite(l.plan(func(e *entry) bool { return e.Result.Cause == "unmet" && !e.stands() }), func(e *record.Entry) { e.Result.Outcome, e.Result.Cause = "applied", "" })
	}},
	{"a true condition is taken for false", conditions, func(l liar) {
		l.rejectPlan(l.plan(func(e *entry) bool { return e.failed != nil && !e.tookEffect() }), "unmet")
	}},
	{"a plan is answered with only some of its steps", allOrNone, func(l liar) { r := l.planAnswer(); r.Steps = r.Steps[1:] }},
	{"a rejected plan has steps that took effect", allOrNone, func(l liar) { l.planAnswer().Outcome = "rejected" }},
	{"a view has half of a plan", wholeViews, func(l liar) {
		c := place(l, l.Calls, func(c *record.Call) bool {
			return c.Client == "onlooker" && c.OK() && len(c.Rows[0].Bookings) > 0 && !c.Rows[0].More && !c.Rows[1].More
		})
		c.Rows[0].Bookings = c.Rows[0].Bookings[1:]
	}},
	{"a step is covered", plainPlans, func(l liar) { l.planAnswer().Steps[0].CoveredBy = "a hold" }},
	{"a step that was not chosen reads as booked", resultsFinal, func(l liar) {
		r := &l.answer(record.GetResult, func(c *record.Call) bool { return c.Results[0].Committed() && c.Results[0].Cause == "not_chosen" }).Results[0]
		r.Outcome, r.Slots = "booked", unbooked
	}},
}

func (l liar) settledUnfilled() *record.Call {
	return l.answer(record.GetUnfilled, func(c *record.Call) bool { return audited(c) && len(c.Unfilled) > 3 })
}

// longHistory gives one whose second entry is an edit of its booking.
func (l liar) longHistory() *record.Call {
	return l.answer(record.GetHistory, func(c *record.Call) bool {
		return len(c.History) > 2 && l.only(c.ID) != nil && l.only(c.ID).Book != nil && c.History[1].Write != nil && slices.ContainsFunc(l.about[c.ID], func(r *request) bool {
			return r.Booking() == c.ID && l.logged(r) && r.first().Commit == c.History[1].Commit
		})
	})
}

// feedPage gives one whose first booking never changes again.
func (l liar) feedPage() *record.Call {
	return l.answer(record.GetFeed, func(c *record.Call) bool {
		return len(c.Bookings) > 2 && l.world.bookings[c.Bookings[0].ID].now().from <= c.Commit
	})
}

var liesOfRequests = []lie{
	{"a request gets a second unit", oneBooking, func(l liar) {
		l.result(l.single(func(r *request) bool {
			return r.Book != nil && r.first().Result.Cause == "filled" && !r.first().stands()
		}), "booked", "", unbooked...)
	}},
	{"an open request is called filled", oneBooking, func(l liar) {
		l.result(l.single(func(r *request) bool { return wasBooked(r) && r.Book.Request != "" }), "rejected", "filled")
	}},
	{"a view has two bookings for one request", oneShown, func(l liar) {
		c := l.answer(record.GetIncident, func(c *record.Call) bool {
			return len(c.Bookings) > 1 && c.Bookings[0].Request != "" && c.Bookings[0].Status == "active" && c.Bookings[1].Status == "active"
		})
		c.Bookings[1].Request = c.Bookings[0].Request
	}},
	{"refused requests are not listed", unfilled, func(l liar) {
		c, i := placeIn(l, record.GetUnfilled, func(c *record.Call) []record.Unfilled { return c.Unfilled }, func(c *record.Call, u record.Unfilled) bool {
			x := l.world.wantOf[u.Booking]
			return l.settled(c) && x != nil && !x.unsure && x.covers(l.bounds[c]) && !endedBy(x.needs, l.clockAt(c.Replica, during(c)).End)
		})
		c.Unfilled = slices.Delete(c.Unfilled, i, i+1)
	}},
	{"a request is listed twice", unfilled, func(l liar) { c := l.settledUnfilled(); c.Unfilled[1] = c.Unfilled[0] }},
	{"a request is listed with other needs", unfilled, func(l liar) { l.settledUnfilled().Unfilled[0].Needs[0].End++ }},
	{"requests stay listed when they are filled or withdrawn", unfilled, func(l liar) {
		earlier := map[string][]record.Unfilled{} // By owner.
		for _, c := range l.Calls {
			if c.Final && c.ID != "" && l.unsettled(c) {
				earlier[c.ID] = append(earlier[c.ID], c.Unfilled...)
			}
		}
		c, i := placeIn(l, record.GetUnfilled, func(c *record.Call) []record.Unfilled { return earlier[c.ID] }, func(c *record.Call, u record.Unfilled) bool {
			x := l.world.wantOf[u.Booking]
			return l.settled(c) && x != nil && (x.to <= l.bounds[c].from || len(l.world.fillersOf(listedWant(u).key)) > 0) &&
				!slices.ContainsFunc(c.Unfilled, func(o record.Unfilled) bool { return listedWant(o).key == listedWant(u).key })
		})
		c.Unfilled = append(slices.Clone(c.Unfilled), earlier[c.ID][i])
		slices.SortStableFunc(c.Unfilled, func(a, b record.Unfilled) int { return l.world.compare(listedWant(a), listedWant(b)) })
	}},
	{"a history lacks an edit", histories, func(l liar) { c := l.longHistory(); c.History = slices.Delete(c.History, 1, 2) }},
	{"a history names another author", histories, func(l liar) { l.longHistory().History[1].By = &record.Author{Name: "ghost"} }},
	{"the feed skips a booking", feed, func(l liar) { c := l.feedPage(); c.Bookings = c.Bookings[1:] }},
	{"the feed gives a booking twice", feed, func(l liar) { c := l.feedPage(); c.Bookings = slices.Insert(c.Bookings, 0, c.Bookings[0]) }},
	{"the feed gives another note", feed, func(l liar) { l.feedPage().Bookings[0].Note = "never written" }},
	{"an older sighting undoes a later one", sightings, func(l liar) {
		l.result(l.single(func(r *request) bool {
			return r.Move != nil && !r.Move.At.IsZero() && r.first().Result.Cause == "superseded"
		}), "applied", "")
	}},
	{"a removed voter votes again", voterChanges, func(l liar) {
		s, status := place(l, l.Steps, func(s *record.Step) bool { return s.Kind == record.Remove }), last(l.polls[l.Replicas[0].Name]).Status
		status.Voters = append(status.Voters, record.Voter{Name: s.Target, Key: s.Key, Standing: "voter"})
	}},
}
