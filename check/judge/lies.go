package judge

import (
	"encoding/json"
	"slices"
	"strings"
	"time"

	"check/record"
)

var lies = slices.Concat(liesOfTheLog, liesOfResults, liesOfRules, liesOfReads, liesOfChanges, liesOfReplicas, liesOfWideRuns, liesOfPlans, liesOfRequests)

var liesOfTheLog = []lie{
	{"an acknowledged write never commits", exactlyOnce, func(l liar) {
		l.invent(l.Replicas[0].Name, l.faults.stage(record.Healed))
	}},
	{"a retry takes effect a second time", exactlyOnce, func(l liar) {
		e := place(l, l.log, func(e *entry) bool { return e.Result.Outcome == "duplicate" && e.request.Cancel != nil })
		l.rewrite(e, func(e *record.Entry) { e.Result.Outcome = "applied" })
	}},
	{"a write that was sent once is in the log twice", fewCopies, func(l liar) {
		l.forget(place(l, l.requests, func(r *request) bool { return len(r.sends) == 2 && len(r.entries) == 2 && !r.sends[0].Urgent }).sends[1])
	}},
	{"a retry leaves two duplicates", fewCopies, func(l liar) {
		l.forget(place(l, l.requests, func(r *request) bool {
			return len(r.sends) == 3 && len(r.entries) == 3 && !r.sends[0].Urgent && !r.sends[1].Urgent
		}).sends[2])
	}},
	{"one replica has two commits the other way round", oneOrder, func(l liar) {
		page := l.answer(record.GetResults, func(c *record.Call) bool { return len(c.Entries) > 10 }).Entries
		page[3].Result.ID, page[4].Result.ID = page[4].Result.ID, page[3].Result.ID
	}},
	{"a page of the log has a gap", oneOrder, func(l liar) {
		c := l.answer(record.GetResults, func(c *record.Call) bool { return len(c.Entries) > 10 })
		c.Entries = slices.Delete(c.Entries, 3, 4)
	}},
	{"two digests at one commit differ", oneOrder, func(l liar) { last(l.polls[l.Replicas[1].Name]).Status.Digest = "0" }},
	{"a replica has served commits that are gone", oneOrder, func(l liar) { last(l.polls[l.Replicas[1].Name]).Status.Commit = len(l.log) + 1 }},
	{"the log has another note than was sent", logAsSent, func(l liar) {
		l.single(isBook).sends[0].Writes[0].Book.Note = "sent, but not logged"
	}},
	{"a write that was refused commits", logAsSent, func(l liar) { refuse(l.single(isBook).sends[0].Call, 400) }},
	{"the log misreports what was shown", logAsSent, func(l liar) { l.single(wasBooked).sends[0].result.Slots = unbooked }},
	{"a different write is logged as a duplicate", ownResult, func(l liar) {
		e := place(l, l.log, func(e *entry) bool { return e.Result.Outcome == "conflict" })
		l.rewrite(e, func(e *record.Entry) { e.Result.Outcome = "duplicate" })
	}},
	{"a write that lost its id is told the winner's result", ownResult, func(l liar) {
		e := place(l, l.log, func(e *entry) bool { return e.Result.Outcome == "conflict" && len(e.request.acknowledged()) > 0 })
		*e.request.acknowledged()[0].result = l.owners[e.Result.ID].Result
	}},
	{"a batch commits in part", wholeBatch, func(l liar) {
		c := l.answer(record.PostBatch, func(c *record.Call) bool { return !l.faults.lostDisk(c.Replica, period{c.Begin, never}) })
		c.Writes = append(c.Writes, record.Write{ID: "ghost:1", Cancel: &record.Cancel{Booking: "ghost:0"}})
		refuse(c, 0)
	}},
	{"a write commits before one that its replica had acknowledged", causalOrder, func(l liar) {
		book, amend := l.bookAndAmend()
		swapTimes(book, amend)
	}},
	{"an urgent write passes a write of its booking", urgentWrites, func(l liar) {
		book, amend := l.bookAndAmend()
		swapTimes(book, amend)
		book.Urgent = true
	}},
}

func isBook(r *request) bool { return r.Book != nil }
func wasBooked(r *request) bool {
	return r.Book != nil && r.sends[0].result.Outcome == "booked" && r.first().tookEffect()
}
func wasKept(r *request) bool { return wasBooked(r) && r.Book.Keep && len(r.Needs()) == 1 }

// bookAndAmend gives two calls about one booking to one replica, in quick succession.
func (l liar) bookAndAmend() (book, amend *record.Call) {
	r := l.single(func(r *request) bool {
		book := l.only(r.Booking())
		return r.Amend != nil && r.sends[0].result.Outcome == "booked" && book != nil && len(book.sends) == 1 && book.sends[0].Route == record.PostWrite &&
			!book.sends[0].Urgent && book.sends[0].Replica == r.sends[0].Replica && !l.faults.wasDown(r.sends[0].Replica, period{book.sent(), r.sent()})
	})
	return l.only(r.Booking()).sends[0].Call, r.sends[0].Call
}

var liesOfResults = []lie{
	{"a committed answer has other slots than the log", resultsFinal, func(l liar) {
		l.answer(record.GetResult, func(c *record.Call) bool { return c.Results[0].Committed() && len(c.Results[0].Slots) > 0 }).Results[0].Slots = unbooked
	}},
	{"an answer is committed before it could have been", resultsFinal, func(l liar) {
		r := l.single(func(r *request) bool { return r.first().sent > r.sent()+time.Second })
		*r.sends[0].result = r.first().Result
	}},
	{"a booking is rejected though its fallback was free", followsRules, func(l liar) {
		r := l.single(func(r *request) bool { return wasBooked(r) && r.first().Result.Slots[0].Choice > 0 })
		l.rewrite(r.first(), func(e *record.Entry) { e.Result.Outcome, e.Result.Slots = "rejected", nil })
	}},
	{"another site books inside a hold", followsRules, func(l liar) {
		r := l.single(func(r *request) bool {
			return wasBooked(r) && strings.HasSuffix(r.first().Shown.CoveredBy, "always") && r.Book.Divert == nil
		})
		l.rewrite(r.first(), func(e *record.Entry) { e.Site = "elsewhere" })
	}},
	{"an amend takes effect despite if_version", followsRules, func(l liar) {
		r := l.single(func(r *request) bool { return r.Amend != nil && r.first().Result.Cause == "changed" })
		l.rewrite(r.first(), func(e *record.Entry) { e.Result.Outcome, e.Result.Slots = "booked", unbooked })
	}},
	{"the log gives one slot to two bookings", noDouble, func(l liar) {
		r := l.single(func(r *request) bool {
			return r.Book != nil && len(r.Book.Needs) == 1 && r.first().Result.Cause == "held" && !r.first().tookEffect() && !r.first().stands() && r.Book.Divert == nil
		})
		need := r.Book.Needs[0]
		l.rewrite(r.first(), func(e *record.Entry) {
			e.Result.Outcome, e.Result.Slots = "booked", []record.Slot{{Resource: need.Resource, Window: need.Window}}
		})
	}},
	{"a covered booking moves without a cause", covered, func(l liar) {
		l.single(func(r *request) bool {
			return wasBooked(r) && r.sends[0].result.CoveredBy != "" && r.first().Result.Breach == ""
		}).sends[0].result.Slots = unbooked
	}},
	{"a broken cover names a false cause", covered, func(l liar) {
		r := l.single(func(r *request) bool {
			return r.sends[0].result.CoveredBy != "" && r.first().Result.Breach == "edited"
		})
		l.rewrite(r.first(), func(e *record.Entry) { e.Result.Breach = "diverted" })
	}},
	{"a broken cover names no cause but unfounded", covered, func(l liar) {
		r := l.single(func(r *request) bool {
			return r.sends[0].result.CoveredBy != "" && r.first().Result.Breach != ""
		})
		l.rewrite(r.first(), func(e *record.Entry) { e.Result.Breach = "unfounded" })
	}},
	{"a covered booking is lost to its retry at an office", coveredRetry, func(l liar) {
		r := place(l, l.requests, func(r *request) bool {
			return r.Book != nil && len(r.sends) == 2 && r.sends[0].result != nil && l.only(r.ID) != nil && l.whole(r) && !r.sends[0].NoSession &&
				r.first().Site != l.replicas[r.sends[0].Replica].Site
		})
		*r.sends[0].result = record.Result{ID: r.ID, State: "tentative", Outcome: "booked", Slots: unbooked, CoveredBy: "a hold"}
	}},
	{"keep does not give a slot that is still free", kept, func(l liar) { l.single(wasKept).sends[0].result.Slots = unbooked }},
	{"keep does not give what a retry after pending was shown", keptRetry, func(l liar) {
		s := l.single(func(r *request) bool { survived, _ := l.survived(r.sends[0].Call); return wasKept(r) && survived }).sends[0]
		l.after(s.Call).Results[0].Slots = unbooked
		s.result.Outcome, s.result.Slots = "pending", nil
	}},
	{"another replica answers a retry after pending", pendingAgain, func(l liar) {
		s := l.single(func(r *request) bool {
			return wasKept(r) && !r.sends[0].NoSession && r.sends[0].Replica != l.Replicas[0].Name
		}).sends[0]
		l.after(s.Call).Replica = l.Replicas[0].Name
		s.result.Outcome, s.result.Slots = "pending", nil
	}},
	{"an earlier amend undoes a later one", lastWord, func(l liar) {
		r := l.single(func(r *request) bool {
			return r.Amend != nil && r.first().Result.Cause == "superseded" && !r.first().stands() && !slices.ContainsFunc(l.about[r.Booking()], func(o *request) bool { return o.author == r.author && !sameClient(o, r) })
		})
		l.rewrite(r.first(), func(e *record.Entry) { e.Result.Outcome, e.Result.Slots, e.Result.Cause = "booked", unbooked, "" })
	}},
	{"the latest amend is superseded", lastWord, func(l liar) {
		r := l.single(func(r *request) bool { // with no other CLIENT, which would put the lie under another line
			others := slices.DeleteFunc(slices.Clone(l.about[r.Booking()]), func(o *request) bool { return o == r || o.Amend == nil && o.Release == nil })
			return r.Amend != nil && r.first().tookEffect() && len(others) == 1 && sameClient(others[0], r) && others[0].counter() < r.counter() &&
				others[0].first() != nil && others[0].first().tookEffect() && others[0].first().Commit < r.first().Commit
		})
		l.rewrite(r.first(), func(e *record.Entry) {
			e.Result.Outcome, e.Result.Slots, e.Result.Cause = "rejected", nil, "superseded"
		})
	}},
	{"a running replica refuses a write", neverRefused, func(l liar) { refuse(l.calmWrite(), 503) }},
	{"a running replica never answers a write", neverRefused, func(l liar) { refuse(l.calmWrite(), 0) }},
	{"a new id gets 409", neverRefused, func(l liar) { refuse(l.calmWrite(), 409) }},
	{"a wait ends early", waits, func(l liar) { c := l.calmWrite(); c.Wait, c.Timeout = true, time.Minute }},
	{"an answer is stale unasked", waits, func(l liar) { c := l.calmWrite(); c.Stale, c.StaleOK = true, false }},
	{"a stale answer is covered", covered, func(l liar) {
		c := l.calmWrite()
		c.Stale, c.StaleOK, c.Results[0].CoveredBy = true, true, "a hold"
	}},
	{"an answer lacks the session header", contract, func(l liar) { l.calmWrite().Token = false }},
}

func (l liar) calmWrite() *record.Call {
	return l.single(func(r *request) bool {
		c := r.sends[0].Call
		return !c.Stale && !l.faults.wasDown(c.Replica, during(c)) && !l.faults.wasPaused(c.Replica, during(c)) && !l.mayForget(c, r.ID)
	}).sends[0].Call
}

var liesOfReads = []lie{
	{"a client gets 404 for its own write", ownWrites, func(l liar) {
		c := l.after(l.calmWrite())
		c.Request = record.Request{Route: record.GetResult, ID: c.Writes[0].ID}
		refuse(c, 404)
	}},
	{"a client does not see its own amend", ownWrites, func(l liar) {
		r := l.single(func(r *request) bool {
			return r.Amend != nil && r.Needs() != nil && r.Amend.Needs[0].Resource == record.OwnUnit(r.author) && r.sends[0].result.Outcome == "booked" && r.first().tookEffect() && !l.everReset(r.author)
		})
		c := l.after(r.sends[0].Call)
		c.Request = record.Request{Route: record.GetBooking, ID: r.Booking()}
		c.Answer = record.Answer{Code: 200, Token: true, Bookings: []record.Booking{{ID: c.ID, State: "tentative", Version: c.ID, Slots: l.only(c.ID).first().Result.Slots}}}
	}},
	{"a committed result is tentative again", neverBack, func(l liar) {
		again := &l.after(l.answer(record.GetResult, func(c *record.Call) bool { return c.Results[0].Committed() && !c.Final && !l.mayForget(c, c.ID) })).Results[0]
		again.State, again.Commit = "tentative", 0
	}},
	{"a retry makes an archived write tentative again", backArchived, func(l liar) {
		c := l.answer(record.GetResult, func(c *record.Call) bool {
			return audited(c) && l.backward(c, c.ID) == backArchived
		})
		c.Results[0] = record.Result{ID: c.ID, State: "tentative", Outcome: "pending"}
	}},
	{"a booking goes back to its first version", neverBack, func(l liar) {
		c := l.after(l.answer(record.GetBooking, func(c *record.Call) bool {
			return c.Bookings[0].State == "committed" && c.Bookings[0].Version != c.ID && l.owners[c.ID].tookEffect()
		}))
		c.Final, c.Bookings[0] = false, record.Booking{ID: c.ID, State: "committed", Status: "active", Version: c.ID, Slots: l.owners[c.ID].Result.Slots}
	}},
	{"a committed calendar goes back to being empty", neverBack, func(l liar) { l.after(l.calendar(true)).Bookings = nil }},
	{"a tentative calendar loses its committed lines", neverBack, func(l liar) {
		c := l.after(l.calendar(true))
		c.Final, c.Bookings = false, nil
	}},
	{"the log ends below what the session has seen", neverBack, func(l liar) {
		c := l.after(l.answer(record.GetResults, func(c *record.Call) bool { return len(c.Entries) > 2 }))
		c.Entries, c.Next = c.Entries[:1], nil
	}},
	{"a read goes back on an event", neverBack, func(l liar) {
		e := l.event(func(e *record.Event) bool { return e.Kind == "committed" && e.Result.Outcome == "booked" })
		l.Calls = append(l.Calls, &record.Call{Client: "ghost", Replica: e.Replica, Begin: e.Time + 1, End: e.Time + 2,
			Request: record.Request{Route: record.GetResult, ID: e.Result.ID, Heard: e}, Answer: record.Answer{Code: 404, Token: true}})
	}},
	{"a committed calendar has a line that never was", stateFinal, func(l liar) { l.calendar(true).Bookings[0].End-- }},
	{"the committed view shows something tentative", stateFinal, func(l liar) { l.calendar(true).Bookings[0].State = "tentative" }},
	{"a tentative booking is shown as committed", stateFinal, func(l liar) {
		l.answer(record.GetBooking, func(c *record.Call) bool {
			e := l.owners[c.Bookings[0].Version]
			return c.Bookings[0].State == "tentative" && e != nil && e.Commit > l.reach(c.End)
		}).Bookings[0].State = "committed"
	}},
	{"the tenders that are offered are those that are not free", stateFinal, func(l liar) {
		c := l.answer(record.GetAvailability, func(c *record.Call) bool {
			return c.Final && len(c.Resources) > 0 && c.During.Start > record.MinuteOf(l.began)+record.Day // At night all are free, and none was before the fleet.
		})
		free := c.Resources
		c.Resources = nil
		for id := range l.world.resources {
			if !slices.ContainsFunc(free, func(r record.Resource) bool { return r.ID == id }) {
				c.Resources = append(c.Resources, record.Resource{ID: id})
			}
		}
	}},
	{"a tentative calendar has two bookings at once", noDouble, func(l liar) {
		c := l.calendar(false)
		c.Bookings[1].Start, c.Bookings[1].State = c.Bookings[0].Start, "tentative"
	}},
	{"a settled replica lacks a booking", identical, func(l liar) {
		c := l.answer(record.GetCalendar, func(c *record.Call) bool { return audited(c) && !c.Forgotten && len(c.Bookings) > 5 })
		c.Bookings = slices.Delete(c.Bookings, 2, 3)
	}},
	{"a voter has forgotten a write", archives, func(l liar) {
		refuse(l.answer(record.GetResult, func(c *record.Call) bool { return audited(c) && l.replicas[c.Replica].Voter() }), 410)
	}},
	{"a laptop has forgotten a booking in open time", archives, func(l liar) {
		refuse(l.answer(record.GetBooking, func(c *record.Call) bool {
			return audited(c) && l.mayForget(c, c.ID) && c.Bookings[0].Version == c.ID && !endedBy(c.Bookings[0].Slots, l.world.archived(forever))
		}), 410)
	}},
}

func (l liar) calendar(final bool) *record.Call {
	return l.answer(record.GetCalendar, func(c *record.Call) bool {
		return c.Final == final && !audited(c) && !c.Forgotten && len(c.Bookings) > 4
	})
}

func (l liar) everReset(client string) bool {
	return slices.ContainsFunc(l.Calls, func(c *record.Call) bool { return c.Client == client && c.Route == record.PostReset })
}

func (l liar) event(suits func(*record.Event) bool) *record.Event { return place(l, l.Events, suits) }

// dropChanges takes all changes of one kind out of the settled lists.
func (l liar) dropChanges(kind string) {
	l.dropFromLists(func(change record.Change) bool { return change.Kind == kind })
}

func (l liar) dropFromLists(drop func(record.Change) bool) {
	for _, c := range l.Calls {
		if audited(c) {
			c.Changes = slices.DeleteFunc(c.Changes, drop)
		}
	}
}

func (l liar) alterChange(suits func(*record.Call, record.Change) bool) {
	suitable := func(c *record.Call) int {
		return slices.IndexFunc(c.Changes, func(change record.Change) bool { return suits(c, change) })
	}
	c := l.answer(record.GetChanges, func(c *record.Call) bool { return audited(c) && !l.replicas[c.Replica].Voter() && suitable(c) >= 0 })
	c.Changes[suitable(c)].Was = unbooked
}

var liesOfChanges = []lie{
	{"moved bookings are not listed", told, func(l liar) { l.dropChanges("moved") }},
	{"lost bookings are not listed", told, func(l liar) { l.dropChanges("lost") }},
	{"results after pending are not listed", told, func(l liar) { l.dropChanges("gained") }},
	{"a dispatcher's cancels are not listed", told, func(l liar) { l.dropChanges("cancelled") }},
	{"outages are not listed", told, func(l liar) { l.dropChanges("out_of_service") }},
	{"tentative changes are not listed", toldEarly, func(l liar) {
		for _, c := range l.Calls {
			c.Changes = slices.DeleteFunc(c.Changes, func(change record.Change) bool { return change.State == "tentative" })
		}
	}},
	{"a laptop lists another change than a voter", sameList, func(l liar) {
		l.alterChange(func(c *record.Call, change record.Change) bool { return !l.mayForget(c, change.Booking) })
	}},
	{"a laptop lists another change of an old booking", sameArchived, func(l liar) {
		l.alterChange(func(c *record.Call, change record.Change) bool { return l.mayForget(c, change.Booking) })
	}},
	{"acknowledged changes stay in the list", onlyChanges, func(l liar) {
		before := map[string][]record.Change{}
		for _, c := range l.Calls {
			if c.Route == record.GetChanges && c.Begin > l.faults.stage(record.Audited) {
				c.Changes, before[c.Client] = append(c.Changes, before[c.Client]...), c.Changes
			}
		}
	}},
	{"an acknowledged outage is listed again when another ends", outageEnds, func(l liar) {
		var latest []record.Change
		for _, c := range l.Calls {
			if c.Route == record.GetChanges && c.Client == "patient" && len(c.Changes) > 0 {
				latest = c.Changes
			} else if c.Route == record.GetChanges && c.Client == "patient" {
				c.Changes = latest
			}
		}
	}},
	{"a stream skips a commit", everyCommit, func(l liar) {
		l.event(func(e *record.Event) bool { return e.Kind == "committed" && e.Result.Commit == e.Covers }).Result = nil
	}},
	{"a stream gives a commit twice", everyCommit, func(l liar) {
		e := l.event(func(e *record.Event) bool { // A plan may come again when a stream resumes.
			return e.Kind == "committed" && e.Result.Commit == e.Covers && l.at(e.Covers).steps == nil
		})
		l.Events = slices.Insert(l.Events, slices.Index(l.Events, e), e)
	}},
	{"a plain stream has a token in an id", plainStreams, func(l liar) {
		e := l.event(func(e *record.Event) bool { return e.Kind == "committed" })
		e.Plain, e.ID = true, e.ID+",token"
	}},
	{"a plain stream gives a result early", plainStreams, func(l liar) {
		e := l.event(func(e *record.Event) bool { return e.Kind == "committed" && !strings.Contains(e.ID, ",") })
		e.Plain, e.Covers = true, e.Result.Commit-1
	}},
	{"a resumed stream calls a committed write tentative", neverBack, func(l liar) {
		told := l.event(func(e *record.Event) bool { return e.Kind == "committed" })
		l.event(func(e *record.Event) bool {
			return e.Kind == "changed" && e.Client == told.Client && e.Stream > told.Stream
		}).Result.ID = told.Result.ID
	}},
	{"streams keep quiet about changed results", streamsTell, func(l liar) {
		for _, c := range l.Calls {
			if strings.HasSuffix(c.Client, " compares") && c.OK() && !c.Results[0].Committed() {
				c.Results[0].Outcome, c.Results[0].Slots = "booked", unbooked
			}
		}
	}},
	{"streams of bookings never give the final state", streamsTell, func(l liar) {
		l.Events = slices.DeleteFunc(l.Events, func(e *record.Event) bool { return e.Booking != nil && e.Booking.State == "committed" })
	}},
}

var liesOfReplicas = []lie{
	{"a restarted replica lacks a write that it acknowledged", durable, func(l liar) {
		refuse(place(l, l.Calls, func(c *record.Call) bool {
			r := l.only(c.ID)
			return strings.HasPrefix(c.Client, "inspector") && c.OK() && r != nil && r.sends[0].result != nil && !r.sends[0].result.Committed() &&
				r.sends[0].Replica == c.Replica && !l.faults.lostDisk(c.Replica, period{r.sent(), c.End})
		}), 404)
	}},
	{"a restored backup lacks a write", backups, func(l liar) {
		restore := place(l, l.Steps, func(s *record.Step) bool {
			return s.Kind == record.Restore && l.faults.copies[s.Copy].Kind == record.Backup
		})
		l.Steps = slices.DeleteFunc(l.Steps, func(s *record.Step) bool {
			return s.Begin > restore.Begin && slices.Contains(l.faults.losses[restore.Target], s)
		})
		l.invent(l.faults.copies[restore.Copy].Target, l.faults.copies[restore.Copy].Begin)
	}},
	{"a carried file lacks its writer's writes", carried, func(l liar) {
		reading := l.answer(record.PostCarry, func(c *record.Call) bool { return l.replicas[c.Replica].Voter() && c.Carried.Awaiting == 0 })
		file := l.Calls[slices.IndexFunc(l.Calls, func(c *record.Call) bool { return c.Client == reading.Client })]
		l.invent(file.Replica, file.Begin)
		c := l.after(reading)
		c.Request = record.Request{Route: record.GetResult, ID: "ghost:1", Final: true}
		refuse(c, 404)
	}},
	{"a sound carried file is refused", carried, func(l liar) { refuse(l.answer(record.PostCarry, func(*record.Call) bool { return true }), 400) }},
	{"a laptop of a cut-off camp lacks a calendar that its server has", campAgrees, func(l liar) {
		for _, c := range l.Calls {
			if strings.HasPrefix(c.Client, "surveyor") && c.OK() && l.replicas[c.Replica].Role == "laptop" {
				c.Rows[0].Bookings = nil
			}
		}
	}},
	{"an old folder serves less than before", oldFolder, func(l liar) {
		loss := place(l, l.Steps, func(s *record.Step) bool { return s.Kind == record.Restore && s.Begin > 20*time.Second })
		polls := l.polls[loss.Target]
		first := polls[slices.IndexFunc(polls, func(c *record.Call) bool { return c.Begin > loss.End })]
		first.Status.Ready, first.Status.Commit = true, 1
	}},
	{"a replica keeps a tentative write for 61 s", settles, func(l liar) {
		polls := l.polls[last(l.Calls).Replica]
		for _, c := range polls {
			if c.End > l.faults.stage(record.Healed)-10*time.Second {
				c.Status.Tentative = 1
			}
		}
		end := l.after(last(polls))
		end.Begin, end.End, end.Status = l.faults.stage(record.Healed)+61*time.Second, l.faults.stage(record.Healed)+61*time.Second, new(*end.Status)
		end.Status.Tentative = 0
	}},
	{"a replica raises an alarm", staysUp, func(l liar) { last(l.polls[l.Replicas[0].Name]).Status.Alarm = json.RawMessage(`"fork"`) }},
	{"a replica ends by itself", staysUp, func(l liar) { refuse(last(l.polls[l.Replicas[0].Name]), 0) }},
	{"a replica does not start", staysUp, func(l liar) {
		place(l, l.Steps, func(s *record.Step) bool { return s.Kind == "start" }).Error = "exit status 1"
	}},
}

var liesOfWideRuns = []lie{
	{"an urgent book passes the cancel that frees its slot", urgentFreed, func(l liar) {
		freedBy := func(r *request) *request {
			need := r.Book.Needs[0]
			lines := slices.DeleteFunc(slices.Clone(l.world.lines[need.Resource]), func(l *line) bool { return !l.Overlaps(need.Window) })
			if len(lines) != 1 || !lines[0].has(r.first().Commit) || lines[0].live() {
				return nil
			}
			return l.at(lines[0].to).request
		}
		book := l.single(func(r *request) bool {
			return r.Book != nil && len(r.Book.Needs) == 1 && r.first().Result.Cause == "held" && !r.first().stands() && strings.HasPrefix(r.Book.Needs[0].Resource, "H-") &&
				!l.faults.lostDisk(r.sends[0].Replica, during(r.sends[0].Call)) && freedBy(r) != nil && len(freedBy(r).acknowledged()) > 0
		})
		cancel := freedBy(book).acknowledged()[0]
		book.sends[0].Urgent, cancel.Replica, cancel.Begin, cancel.End = true, book.sends[0].Replica, book.sent()-2, book.sent()-1
	}},
	{"a retry supersedes a later amend from the crew's phone", otherDevice, func(l liar) {
		r := l.single(func(r *request) bool {
			others := l.about[r.Booking()]
			return r.Amend != nil && !r.first().stands() && len(others) == 3 && r == others[2] && others[1].client() != r.client() && others[1].author == r.author &&
				others[1].sends[len(others[1].sends)-1].FirstToken && others[1].first() != nil && others[1].first().tookEffect() && others[1].first().Commit < r.first().Commit
		})
		l.rewrite(r.first(), func(e *record.Entry) {
			e.Result.Outcome, e.Result.Slots, e.Result.Cause = "rejected", nil, "superseded"
		})
	}},
	{"a crew's list lacks its lost bookings", filtered, func(l liar) {
		for _, c := range l.Calls {
			c.Changes = slices.DeleteFunc(c.Changes, func(change record.Change) bool { return c.Crew != "" && change.Kind == "lost" })
		}
	}},
	{"a list by time lacks what the owner has lost in that time", filtered, func(l liar) {
		for _, c := range l.Calls {
			c.Changes = slices.DeleteFunc(c.Changes, func(change record.Change) bool { return c.During.End != 0 && len(change.Now) == 0 })
		}
	}},
	{"a camp forgets an amend for open time whose result is awaited", sameArchived, func(l liar) {
		c := changes{judge: l.judge}
		awaited := func(list *record.Call) int {
			return slices.IndexFunc(list.Changes, func(change record.Change) bool {
				book, closed := l.only(change.Booking), l.world.archived(forever)
				open := func(need record.Need) bool { return need.End > closed }
				return len(change.Was)+len(change.Now) == 0 && book != nil && book.Book != nil && l.mayForget(list, book.ID) && l.world.bookings[book.ID] == nil &&
					!slices.ContainsFunc(book.Book.Needs, open) && slices.ContainsFunc(c.awaited(book, list), open)
			})
		}
		list := l.answer(record.GetChanges, func(list *record.Call) bool { return audited(list) && list.Forgotten && awaited(list) >= 0 })
		list.Changes = slices.Delete(list.Changes, awaited(list), awaited(list)+1)
	}},
	{"streams of changes speak only when they open", changeStreams, func(l liar) {
		spoken := map[int]int{}
		l.Events = slices.DeleteFunc(l.Events, func(e *record.Event) bool {
			if e.Kind == "changes" {
				spoken[e.Stream]++
			}
			return e.Kind == "changes" && spoken[e.Stream] > 1
		})
	}},
	{"a replica does not stop when it is asked to", staysUp, func(l liar) {
		place(l, l.Steps, func(s *record.Step) bool { return s.Kind == record.Stop }).Error = "it has not ended"
	}},
}
