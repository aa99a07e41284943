package judge

import (
	"slices"

	"check/record"
)

// plan gives the first entry of a plan whose body is known.
func (l liar) plan(suits func(*entry) bool) *entry {
	return place(l, l.log, func(e *entry) bool { return e.steps != nil && e.Write != nil && e == e.request.first() && suits(e) })
}

func (l liar) rejectPlan(e *entry, cause string) {
	l.rewrite(e, func(e *record.Entry) {
		e.Result.Outcome, e.Result.Cause, e.Result.Alternative, e.Result.Steps = "rejected", cause, 0, nil
	})
}

func (l liar) planAnswer() *record.Result {
	return l.single(func(r *request) bool { return len(r.sends[0].result.Steps) > 1 }).sends[0].result
}

// dropSteps takes the changes of some bookings out of the settled lists. A plan's step is all that their owners have done to them, beside a book.
func (l liar) dropSteps(suits func(step *request, answer record.Result) bool) {
	l.dropFromLists(func(c record.Change) bool {
		r := last(l.about[c.Booking])
		return r != nil && r.plan != nil && r.first() != nil && r.sends[0].result != nil && suits(r, *r.sends[0].result)
	})
}

var liesOfPlans = []lie{
	{"a swap is rejected", planRules, func(l liar) {
		l.rejectPlan(l.plan(func(e *entry) bool { return e.swaps && e.request.author == "convoy" }), "held")
	}},
	{"a plan's second alternative is never tried", planRules, func(l liar) {
		l.rejectPlan(l.plan(func(e *entry) bool { return e.Result.Alternative == 1 }), "held")
	}},
	{"a step gets other slots than the rules give", planRules, func(l liar) {
		l.rewrite(l.plan(func(e *entry) bool { return e.tookEffect() && e.Result.Steps[0].Outcome == "booked" }), func(e *record.Entry) { e.Result.Steps[0].Slots = unbooked })
	}},
	{"keep does not try the alternative that was shown first", planRules, func(l liar) {
		e := l.plan(func(e *entry) bool {
			return e.request.Keep && e.tookEffect() && e.Result.Alternative == 0 && len(e.request.Plan) > 1 && e.request.Plan[1].If == "" &&
				len(e.stepsOf(1)) == 1 && e.stepsOf(1)[0].request.Cancel != nil && e.stepsOf(1)[0].request.ifVersion() == ""
		})
		l.rewrite(e, func(e *record.Entry) {
			if e.Shown != nil {
				e.Shown.Outcome, e.Shown.Alternative = "applied", 1
			}
		})
	}},
	{"two steps get one slot", noDouble, func(l liar) {
		e := l.plan(func(e *entry) bool {
			return e.tookEffect() && e.request.author == "convoy" && e.steps[0].request.Book != nil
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
		c := place(l, l.Calls, func(c *record.Call) bool { return c.Client == "onlooker" && c.OK() && len(c.Rows[0].Bookings) > 0 })
		c.Rows[0].Bookings = c.Rows[0].Bookings[1:]
	}},
	{"a step is covered", plainPlans, func(l liar) { l.planAnswer().Steps[0].CoveredBy = "a hold" }},
	{"a step that was not chosen reads as booked", resultsFinal, func(l liar) {
		r := &l.answer(record.GetResult, func(c *record.Call) bool { return c.Results[0].Committed() && c.Results[0].Cause == "not_chosen" }).Results[0]
		r.Outcome, r.Slots = "booked", unbooked
	}},
	{"streams leave out the steps that were not chosen", everyCommit, func(l liar) {
		l.Events = slices.DeleteFunc(l.Events, func(e *record.Event) bool { return e.Result != nil && e.Result.Cause == "not_chosen" })
	}},
	{"the book of an alternative that was not shown is not listed", plansTold, func(l liar) {
		l.dropSteps(func(r *request, answer record.Result) bool { return r.Book != nil && answer.Outcome == "rejected" })
	}},
	{"an edit that a plan was shown to make, and did not, is not listed", plansTold, func(l liar) {
		l.dropSteps(func(r *request, answer record.Result) bool {
			return r.Book == nil && !answer.Pending() && !r.first().tookEffect()
		})
	}},
}

func (l liar) settledUnfilled() *record.Call {
	return l.answer(record.GetUnfilled, func(c *record.Call) bool { return audited(c) && len(c.Unfilled) > 3 })
}

func (l liar) history() *record.Call {
	return l.answer(record.GetHistory, func(c *record.Call) bool {
		return len(c.History) > 2 && l.only(c.ID) != nil && l.only(c.ID).Book != nil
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
		c := l.answer(record.GetIncident, func(c *record.Call) bool { return len(c.Bookings) > 1 && c.Bookings[0].Request != "" })
		c.Bookings[1].Request = c.Bookings[0].Request
	}},
	{"refused requests are not listed", unfilled, func(l liar) { l.settledUnfilled().Unfilled = nil }},
	{"a request is listed twice", unfilled, func(l liar) { c := l.settledUnfilled(); c.Unfilled[1] = c.Unfilled[0] }},
	{"a request is listed with other needs", unfilled, func(l liar) { l.settledUnfilled().Unfilled[0].Needs[0].End++ }},
	{"requests stay listed when they are filled or withdrawn", unfilled, func(l liar) {
		earlier := map[string][]record.Unfilled{}
		for _, c := range l.Calls {
			if c.Route == record.GetUnfilled && c.Final && c.ID != "" {
				if slices.ContainsFunc(c.Unfilled, func(u record.Unfilled) bool {
					return !slices.ContainsFunc(earlier[c.ID], func(o record.Unfilled) bool { return o.Booking == u.Booking })
				}) {
					earlier[c.ID] = c.Unfilled
				}
				c.Unfilled = earlier[c.ID]
			}
		}
	}},
	{"a history lacks an edit", histories, func(l liar) { c := l.history(); c.History = slices.Delete(c.History, 1, 2) }},
	{"a history names another author", histories, func(l liar) { l.history().History[1].By = &record.Author{Name: "ghost"} }},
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
