package judge

import (
	"encoding/json"
	"slices"
	"strings"
	"time"

	"check/record"
)

var lies = slices.Concat(liesOfTheLog, liesOfResults, liesOfRules, liesOfReads, liesOfChanges, liesOfStreams, liesOfReplicas, liesOfWideRuns, liesOfPlans, liesOfRequests, liesOfAgency)

var liesOfTheLog = []lie{
	{"an acknowledged write never commits", exactlyOnce, func(l liar) {
		l.invent(l.Replicas[0].Name, l.faults.stage(record.Healed))
	}},
	{"a retry takes effect a second time", exactlyOnce, func(l liar) {
		e := place(l, l.log, func(e *entry) bool { return e.Result.Outcome == "duplicate" && e.request.Cancel != nil })
		l.rewrite(e, func(e *record.Entry) { e.Result.Outcome = "applied" })
	}},
	{"a write that was sent once is in the log twice", fewCopies, func(l liar) {
		l.forgetLastOf(2)
	}},
	{"a retry leaves two duplicates", fewCopies, func(l liar) {
		l.forgetLastOf(3)
	}},
	{"one replica has two commits the other way round", oneOrder, func(l liar) {
		page := l.answer(record.GetResults, func(c *record.Call) bool {
			return len(c.Entries) > 10 && c.Entries[3].Result.ID != c.Entries[4].Result.ID
		}).Entries
		page[3].Result.ID, page[4].Result.ID = page[4].Result.ID, page[3].Result.ID
	}},
	{"a page of the log has a gap", oneOrder, func(l liar) {
		c := l.answer(record.GetResults, func(c *record.Call) bool { return len(c.Entries) > 10 })
		c.Entries = slices.Delete(c.Entries, 3, 4)
	}},
	{"two digests at one commit differ", oneOrder, func(l liar) {
		place(l, l.polls[l.Replicas[1].Name], func(c *record.Call) bool {
			return slices.ContainsFunc(l.polls[l.Replicas[0].Name], func(o *record.Call) bool { return o.Status.Commit == c.Status.Commit })
		}).Status.Digest = "0"
	}},
	{"a replica has served commits that are gone", oneOrder, func(l liar) { last(l.polls[l.Replicas[1].Name]).Status.Commit = len(l.log) + 1 }},
	{"the log has another note than was sent", logAsSent, func(l liar) {
		l.single(isBook).sends[0].Writes[0].Book.Note = "sent, but not logged"
	}},
	{"a write that was refused commits", logAsSent, func(l liar) { refuse(l.single(isBook).sends[0].Call, 400) }},
	{"the log misreports what was shown", logAsSent, func(l liar) { l.single(wasBooked).sends[0].result.Slots = unbooked }},
	{"a different write is logged as a duplicate", ownResult, func(l liar) {
		e := place(l, l.log, func(e *entry) bool { return e.Result.Outcome == "conflict" && !l.unclear[e.Result.ID] })
		l.rewrite(e, func(e *record.Entry) { e.Result.Outcome = "duplicate" })
	}},
	{"a write that lost its id is told the winner's result", ownResult, func(l liar) {
		e := place(l, l.log, func(e *entry) bool {
			return e.Result.Outcome == "conflict" && !l.unclear[e.Result.ID] && len(e.request.acknowledged()) > 0
		})
		*e.request.acknowledged()[0].result = l.owners[e.Result.ID].Result
	}},
	{"a batch commits in part", wholeBatch, func(l liar) {
		c := l.answer(record.PostBatch, func(c *record.Call) bool {
			r := l.only(c.Writes[0].ID)
			return r != nil && len(r.sends) == 1 && r.first() != nil && !l.faults.lostDisk(c.Replica, period{c.Begin, never})
		})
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

// forgetLastOf takes the last of n sendings of a write out of the record, which then has too few for its n copies.
func (l liar) forgetLastOf(n int) {
	s := place(l, l.requests, func(r *request) bool {
		return len(r.sends) == n && len(r.entries) == n && l.logged(r) && r.sends[0].stored() && !slices.ContainsFunc(r.sends[:n-1], send.express)
	}).sends[n-1]
	l.Calls = slices.DeleteFunc(l.Calls, func(c *record.Call) bool { return c == s.Call })
}

func isBook(r *request) bool { return r.Book != nil }
func wasBooked(r *request) bool {
	return r.Book != nil && r.sends[0].result.Outcome == "booked" && r.first().tookEffect() && r.first().Shown != nil && !r.first().Shown.Pending()
}
func wasKept(r *request) bool { return wasBooked(r) && r.Book.Keep && len(r.Needs()) == 1 }

func wasCovered(r *request) bool {
	return r.sends[0].result.CoveredBy != "" && r.first().Shown != nil && r.first().Shown.CoveredBy != ""
}

func coverBroke(r *request) bool {
	return wasCovered(r) && !sameOutcome(r.first().Result, *r.sends[0].result)
}

func searches(need record.Need) bool {
	return slices.ContainsFunc(need.Else, func(f record.Fallback) bool { return f.Kind != "" })
}

// holders gives the lines that were in a slot's way just before an entry.
func (l liar) holders(slot record.Slot, e *entry) []*line {
	return slices.DeleteFunc(slices.Clone(l.world.lines[slot.Resource]), func(x *line) bool { return !x.has(e.Commit-1) || !x.Overlaps(slot.Window) })
}

// overtaken gives an amend of an active booking, which a later amend from the same device has superseded. All its author's writes about that booking suit.
func (l liar) overtaken(suits func(r, other *request) bool) *request {
	return l.single(func(r *request) bool {
		if r.Amend == nil || r.first().Result.Cause != "superseded" || r.first().stands() || !l.wasActive(r) {
			return false
		}
		_, asked := r.edits()
		own := slices.DeleteFunc(slices.Clone(l.about[r.Booking()]), func(o *request) bool { return o.author != r.author })
		return !slices.ContainsFunc(own, func(o *request) bool { return o.client() != r.client() || !suits(r, o) }) && slices.ContainsFunc(own, func(o *request) bool {
			e := o.first()
			return o.Amend != nil && o.counter() > r.counter() && e != nil && e.tookEffect() && e.Commit < r.first().Commit && e.sets&asked != 0
		})
	})
}

// bookAndAmend gives two calls about one booking to one replica, in quick succession.
func (l liar) bookAndAmend() (book, amend *record.Call) {
	r := l.single(func(r *request) bool {
		book := l.only(r.Booking())
		return r.Amend != nil && r.sends[0].result.Outcome == "booked" && book != nil && len(book.sends) == 1 && book.sends[0].Route == record.PostWrite &&
			book.plan == nil && book.sends[0].OK() && book.sends[0].End < r.sent() && book.first() != nil &&
			!book.sends[0].Urgent && book.sends[0].Replica == r.sends[0].Replica && !l.faults.wasDown(r.sends[0].Replica, period{book.sent(), r.sends[0].End})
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
		r := l.ruled(followsRules, func(r *request) bool { return wasBooked(r) && r.first().Result.Slots[0].Choice > 0 })
		l.rewrite(r.first(), func(e *record.Entry) { e.Result.Outcome, e.Result.Slots = "rejected", nil })
	}},
	{"another site books inside a hold", followsRules, func(l liar) {
		r := l.single(func(r *request) bool {
			e := r.first() // A search for another unit might be too close to call.
			return wasBooked(r) && r.Book.Divert == nil && !slices.ContainsFunc(r.Needs(), searches) &&
				slices.ContainsFunc(l.world.holds[e.Shown.CoveredBy], func(h *holdState) bool { return h.has(e.Commit) && h.InForce && h.touches(e.Result.Slots[0]) })
		})
		l.rewrite(r.first(), func(e *record.Entry) { e.Site = "elsewhere" })
	}},
	{"an amend takes effect despite if_version", followsRules, func(l liar) {
		r := l.single(func(r *request) bool { return r.Amend != nil && r.first().Result.Cause == "changed" })
		l.rewrite(r.first(), func(e *record.Entry) { e.Result.Outcome, e.Result.Slots = "booked", unbooked })
	}},
	{"the log gives one slot to two bookings", noDouble, func(l liar) {
		r := l.single(func(r *request) bool {
			return r.Book != nil && len(r.Book.Needs) == 1 && r.first().Result.Cause == "held" && !r.first().tookEffect() && r.Book.Divert == nil &&
				len(l.holders(firstChoices(r.Needs())[0], r.first())) > 0
		})
		need := r.Book.Needs[0]
		l.rewrite(r.first(), func(e *record.Entry) {
			e.Result.Outcome, e.Result.Slots = "booked", []record.Slot{{Resource: need.Resource, Window: need.Window}}
		})
	}},
	{"a covered booking moves without a cause", covered, func(l liar) {
		l.single(func(r *request) bool {
			return wasBooked(r) && wasCovered(r) && r.first().Result.Breach == ""
		}).sends[0].result.Slots = unbooked
	}},
	{"a broken cover names a false cause", covered, func(l liar) {
		r := l.single(func(r *request) bool {
			return coverBroke(r) && r.first().Result.Breach != "diverted" && !slices.ContainsFunc(r.first().Shown.Slots, func(s record.Slot) bool {
				return slices.ContainsFunc(l.holders(s, r.first()), func(x *line) bool { return x.by.request.Book != nil && x.by.request.Book.Divert != nil })
			})
		})
		l.rewrite(r.first(), func(e *record.Entry) { e.Result.Breach = "diverted" })
	}},
	{"a broken cover names no cause but unfounded", covered, func(l liar) {
		l.rewrite(l.single(coverBroke).first(), func(e *record.Entry) { e.Result.Breach = "unfounded" })
	}},
	{"a covered booking is lost to its retry at an office", coveredRetry, func(l liar) {
		r := place(l, l.requests, func(r *request) bool {
			return r.Book != nil && len(r.sends) == 2 && r.sends[0].result != nil && l.logged(r) && l.whole(r) && !r.sends[0].NoSession &&
				r.first().Site != l.replicas[r.sends[0].Replica].Site && r.first().Site == l.replicas[r.sends[1].Replica].Site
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
		l.result(l.overtaken(sameClient), "booked", "", unbooked...)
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
		return !c.Stale && !c.NoSession && !l.faults.wasDown(c.Replica, during(c)) && !l.faults.wasPaused(c.Replica, during(c)) && !l.mayForget(c, r.ID)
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
			book := l.only(r.Booking())
			return r.Amend != nil && !r.sends[0].NoSession && r.sends[0].result.Outcome == "booked" && r.first().tookEffect() &&
				book != nil && book.Book.Needs[0].Resource == record.OwnUnit(r.author) && !record.SameSlots(book.first().Result.Slots, r.first().Result.Slots) &&
				len(l.resets[r.client()]) == 0 && !slices.ContainsFunc(l.requests, func(o *request) bool {
				return o.sent() < r.sent() && o.client() == r.client() && o.counter() > r.counter()
			})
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
			return audited(c) && l.backward(c, c.ID) == backArchived && l.owners[c.ID].Commit <= l.bounds[c].from
		})
		c.Results[0] = record.Result{ID: c.ID, State: "tentative", Outcome: "pending"}
	}},
	{"a booking goes back to its first version", neverBack, func(l liar) {
		c := l.after(l.answer(record.GetBooking, func(c *record.Call) bool {
			return l.unsettled(c) && c.Bookings[0].State == "committed" && c.Bookings[0].Version != c.ID && l.owners[c.ID].tookEffect()
		}))
		c.Final, c.Bookings[0] = false, record.Booking{ID: c.ID, State: "committed", Status: "active", Version: c.ID, Slots: l.owners[c.ID].Result.Slots}
	}},
	{"a committed calendar goes back to being empty", neverBack, func(l liar) {
		c, _ := l.calendar()
		l.after(c).Bookings = nil
	}},
	{"a tentative calendar loses its committed lines", neverBack, func(l liar) {
		c, _ := l.calendar()
		c = l.after(c)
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
	{"a committed calendar has a line that never was", stateFinal, func(l liar) {
		c, i := l.calendar()
		c.Bookings[i].End--
	}},
	{"the committed view shows something tentative", stateFinal, func(l liar) {
		c, i := l.calendar()
		c.Bookings[i].State = "tentative"
	}},
	{"a tentative booking is shown as committed", stateFinal, func(l liar) {
		l.answer(record.GetBooking, func(c *record.Call) bool {
			e := l.owners[c.Bookings[0].Version]
			return c.Bookings[0].State == "tentative" && e != nil && e.Commit > l.reach(c.End)
		}).Bookings[0].State = "committed"
	}},
	{"the tenders that are offered are those that are not free", stateFinal, func(l liar) {
		taken := func(c *record.Call) (units []record.Resource) {
			for id, states := range l.world.resources {
				if sameName(states[0].Kind, c.ID) && !slices.ContainsFunc(c.Resources, func(r record.Resource) bool { return r.ID == id }) {
					units = append(units, record.Resource{ID: id})
				}
			}
			return units
		}
		// One unit has been free ever since another that is taken joined the fleet, so the lie was never true.
		c, _ := placeIn(l, record.GetAvailability, func(c *record.Call) []record.Resource { return c.Resources }, func(c *record.Call, free record.Resource) bool {
			slot := record.Slot{Resource: free.ID, Window: c.During}
			return c.Final && l.unsettled(c) && len(l.world.outagesOf(slot)) == 0 && !l.everOnHold(slot) &&
				!slices.ContainsFunc(l.world.lines[free.ID], func(x *line) bool { return x.from < l.bounds[c].to && x.Overlaps(c.During) }) &&
				slices.ContainsFunc(taken(c), func(r record.Resource) bool {
					return l.world.resources[r.ID][0].from > l.world.resources[free.ID][0].from
				})
		})
		c.Resources = taken(c)
	}},
	{"a tentative calendar has two bookings at once", noDouble, func(l liar) {
		c := l.answer(record.GetCalendar, func(c *record.Call) bool { return !c.Final && l.unsettled(c) && len(c.Bookings) > 4 })
		c.Bookings[1].Start, c.Bookings[1].State = c.Bookings[0].Start, "tentative"
	}},
	{"a settled replica lacks a booking", identical, func(l liar) {
		c := l.answer(record.GetCalendar, func(c *record.Call) bool { return l.settled(c) && !c.Forgotten && len(c.Bookings) > 5 })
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

// calendar gives a whole committed one, and a line in it whose booking nobody has yet tried to change.
func (l liar) calendar() (*record.Call, int) {
	return placeIn(l, record.GetCalendar, func(c *record.Call) []record.Booking { return c.Bookings }, func(c *record.Call, line record.Booking) bool {
		return c.Final && l.unsettled(c) && !c.Forgotten && c.Next == nil && len(c.Bookings) > 4 &&
			!slices.ContainsFunc(l.about[line.ID], func(r *request) bool { return r.ID != line.ID && r.sent() <= c.End+2 })
	})
}

func (l liar) everOnHold(slot record.Slot) bool {
	for _, states := range l.world.holds {
		if slices.ContainsFunc(states, func(h *holdState) bool { return h.touches(slot) }) {
			return true
		}
	}
	return false
}

var liesOfReplicas = []lie{
	{"a restarted replica lacks a write that it acknowledged", durable, func(l liar) {
		refuse(place(l, l.Calls, func(c *record.Call) bool {
			r := l.only(c.ID)
			return strings.HasPrefix(c.Client, "inspector") && c.OK() && r != nil && r.sends[0].result != nil && !r.sends[0].result.Committed() &&
				r.sends[0].Replica == c.Replica && r.sends[0].End < c.Begin && !l.faults.lostDisk(c.Replica, period{r.sent(), c.End})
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
		latest := l.surveys()
		open := func(row record.Row) bool {
			return slices.ContainsFunc(row.Bookings, func(b record.Booking) bool { return b.End > l.world.archived(forever) })
		}
		shows := func(r record.Replica) bool {
			return latest[r.Name] != nil && slices.ContainsFunc(latest[r.Name].Rows, open)
		}
		rows := latest[place(l, l.Replicas, func(r record.Replica) bool {
			return r.Role == "laptop" && shows(r) && slices.ContainsFunc(l.Replicas, func(o record.Replica) bool { return o != r && o.Site == r.Site && shows(o) })
		}).Name].Rows
		rows[slices.IndexFunc(rows, open)].Bookings = nil
	}},
	{"an old folder serves less than before", oldFolder, func(l liar) {
		loss := place(l, l.Steps, func(s *record.Step) bool {
			return s.Kind == record.Restore && slices.ContainsFunc(l.polls[s.Target], func(c *record.Call) bool {
				noting := period{c.Begin, c.End + markLag}
				return c.End < s.Begin && c.Status.Ready && c.Status.Commit > 1 && !l.faults.wasDown(s.Target, noting) && !l.faults.wasPaused(s.Target, noting)
			})
		})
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
	{"a name that nobody has revoked gets 401", neverRefused, func(l liar) {
		refuse(l.single(func(r *request) bool { return l.revocations[r.author] == nil }).sends[0].Call, 401)
	}},
	{"a replica raises an alarm", staysUp, func(l liar) { last(l.polls[l.Replicas[0].Name]).Status.Alarm = json.RawMessage(`"fork"`) }},
	{"a replica that has kept its folder says that it has lost it", staysUp, func(l liar) {
		kept := place(l, l.Calls, func(c *record.Call) bool {
			return c.Route == record.GetStatus && c.OK() && len(l.faults.losses[c.Replica]) == 0
		})
		last(l.polls[kept.Replica]).Status.Alarm = json.RawMessage(`"` + lostFolderAlarm + `"`)
	}},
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
				!l.everOnHold(firstChoices(r.Needs())[0]) && !l.faults.lostDisk(r.sends[0].Replica, during(r.sends[0].Call)) && freedBy(r) != nil && len(freedBy(r).acknowledged()) > 0
		})
		cancel := freedBy(book).acknowledged()[0]
		book.sends[0].Urgent, cancel.Replica, cancel.Begin, cancel.End = true, book.sends[0].Replica, book.sent()-2, book.sent()-1
	}},
	{"a retry supersedes a later amend from the crew's phone", otherDevice, func(l liar) {
		r := l.single(func(r *request) bool {
			others := l.about[r.Booking()]
			return r.Amend != nil && !r.first().stands() && len(others) == 3 && r == others[2] && others[1].Amend != nil && others[1].client() != r.client() && others[1].author == r.author &&
				others[1].sends[len(others[1].sends)-1].FirstToken && others[1].first() != nil && others[1].first().tookEffect() && others[1].first().Commit < r.first().Commit
		})
		l.rewrite(r.first(), func(e *record.Entry) {
			e.Result.Outcome, e.Result.Slots, e.Result.Cause = "rejected", nil, "superseded"
		})
	}},
	{"a replica does not stop when it is asked to", staysUp, func(l liar) {
		place(l, l.Steps, func(s *record.Step) bool { return s.Kind == record.Stop }).Error = "it has not ended"
	}},
}
