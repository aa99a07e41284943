package judge

import (
	"slices"

	"check/record"
)

// change gives a list, and the index of a change in it, that suit. The change is of a book that has committed.
func (l liar) change(route record.Route, suits func(list *record.Call, book *request, change record.Change) bool) (*record.Call, int) {
	return placeIn(l, route, func(c *record.Call) []record.Change { return c.Changes }, func(list *record.Call, change record.Change) bool {
		book := l.only(change.Booking)
		return list.Next == nil && book != nil && book.Book != nil && l.logged(book) && suits(list, book, change)
	})
}

func drop(list *record.Call, i int) { list.Changes = slices.Delete(list.Changes, i, i+1) }

// news is a change in a voter's settled list, whose owner has acknowledged nothing about that booking.
type news struct {
	record.Change
	book       *request
	own        []*request // All that the owner has sent about it.
	handedOver bool
}

func (l liar) dropNews(suits func(news) bool) {
	drop(l.change(record.GetChanges, func(list *record.Call, book *request, change record.Change) bool {
		if !l.settled(list) || !l.atVoter(list) || !l.quiet(book.ID, list) {
			return false
		}
		own := slices.DeleteFunc(l.history(book.ID, list), func(r *request) bool { return r.author != list.ID })
		b := l.world.bookings[book.ID]
		retriedLate := slices.ContainsFunc(l.history(book.ID, list), func(r *request) bool { // In archived time that need change no list.
			return len(r.sends) > 1 && len(r.entries) > 1 && l.world.archived(last(r.entries).Commit) > 0
		})
		return !retriedLate && (b == nil || b.now().status == "active" || b.now().status == "cancelled" && b.now().slots == nil) &&
			!slices.ContainsFunc(own, func(r *request) bool { return r.Seen != nil || r.rights != "crew" }) && suits(news{change, book, own, l.handedOver(book, list)})
	}))
}

// onlyAnswer gives the answer to a request that was sent once, or else an empty one.
func onlyAnswer(r *request) record.Result {
	if len(r.sends) > 1 || r.sends[0].result == nil {
		return record.Result{}
	}
	return *r.sends[0].result
}

// dropUnknown drops a change of which the owner can't know: it has sent at most the book, once, and was not answered what that now holds.
func (l liar) dropUnknown(suits func(news) bool) {
	l.dropNews(func(n news) bool {
		var known []record.Slot
		for _, r := range n.own {
			if known = onlyAnswer(r).Slots; r != n.book || onlyAnswer(r).Outcome == "" {
				return false
			}
		}
		return (n.Kind == "out_of_service" || !record.SameSlots(known, n.Now)) && suits(n)
	})
}

func ofKind(kind string) func(news) bool   { return func(n news) bool { return n.Kind == kind } }
func ofCause(cause string) func(news) bool { return func(n news) bool { return n.Cause == cause } }

// dropOpen drops a change whose owner has sent the book and at most one edit. Nothing can then have replaced the answers to the last of those.
func (l liar) dropOpen(suits func(news, *request) bool) {
	l.dropNews(func(n news) bool {
		return !n.handedOver && len(n.own) > 0 && len(n.own) <= 2 && n.own[0] == n.book && suits(n, last(n.own))
	})
}

// dropFiltered drops a change from a voter's list by crew or by time, though the owner's whole list has it.
func (l liar) dropFiltered(suits func(*record.Call, *request, record.Change) bool) {
	whole := map[[2]string]bool{}
	for _, c := range l.Calls {
		if l.settled(c) && l.atVoter(c) && complete(c, record.GetChanges) {
			whole[[2]string{c.Replica, c.ID}] = true
		}
	}
	drop(l.change(record.GetSomeChanges, func(list *record.Call, book *request, change record.Change) bool {
		return whole[[2]string{list.Replica, list.ID}] && change.Owner == list.ID && suits(list, book, change)
	}))
}

func (l liar) alterChange(forgettable bool) {
	list, i := l.change(record.GetChanges, func(list *record.Call, book *request, _ record.Change) bool {
		return l.settled(list) && !l.atVoter(list) && l.mayForget(list, book.ID) == forgettable && l.fitsOnePage(list.ID)
	})
	list.Changes[i].Was = unbooked
}

// fitsOnePage says that an owner has too few bookings for a voter's list of its changes to have a second page. The judge compares no longer ones.
func (l liar) fitsOnePage(owner string) bool { return len(l.books[owner]) < 1000 }

// listAgain puts a final change that its owner has acknowledged into its next list, though nothing has happened to it but, perhaps, the end of an outage.
func (l liar) listAgain(outageEnded, wasTold bool) {
	lists := map[string][]*record.Call{} // By owner: those that it has read itself.
	for _, c := range l.Calls {
		if complete(c, record.GetChanges) && c.Final && c.Client == c.ID && !c.Forgotten {
			lists[c.ID] = append(lists[c.ID], c)
		}
	}
	later := func(read *record.Call, change record.Change) int {
		acks := l.acks[change.Booking]
		i := slices.IndexFunc(acks, func(a ack) bool { return a.list == read })
		if i < 0 || !slices.Contains(lists[read.ID], read) || !l.quiet(change.Booking, read) {
			return -1
		}
		outages := l.world.outagesOf(change.Now...)
		return slices.IndexFunc(lists[read.ID], func(list *record.Call) bool {
			between := span{l.bounds[read].from + 1, l.bounds[list].to}
			return list.Begin > acks[i].seen.sent() && l.quiet(change.Booking, list) &&
				wasTold == slices.ContainsFunc(l.tolds[change.Booking], func(t toldChange) bool { return t.sent() < list.End }) &&
				!slices.ContainsFunc(l.tolds[change.Booking], func(t toldChange) bool { return !record.SameSlots(t.change.Now, change.Now) }) &&
				!slices.ContainsFunc(l.history(change.Booking, list), func(r *request) bool { return r != acks[i].seen && r.sends[len(r.sends)-1].Begin > read.Begin }) &&
				!slices.ContainsFunc(outages, func(o *outage) bool { return between.has(o.from) }) &&
				slices.ContainsFunc(outages, func(o *outage) bool { return between.has(o.to) }) == outageEnded
		})
	}
	read, i := l.change(record.GetChanges, func(read *record.Call, _ *request, change record.Change) bool { return later(read, change) >= 0 })
	list := lists[read.ID][later(read, read.Changes[i])]
	list.Changes = append(list.Changes, read.Changes[i])
}

var liesOfChanges = []lie{
	{"a moved booking is not listed", told, func(l liar) { l.dropUnknown(ofKind("moved")) }},
	{"a lost booking is not listed", told, func(l liar) { l.dropUnknown(ofKind("lost")) }},
	{"a result after pending is not listed", told, func(l liar) { l.dropUnknown(ofCause("was_pending")) }},
	{"a dispatcher's cancel is not listed", told, func(l liar) { l.dropUnknown(ofKind("cancelled")) }},
	{"an outage is not listed", told, func(l liar) { l.dropUnknown(ofKind("out_of_service")) }},
	{"what dispatch has booked for a crew is not listed", told, func(l liar) { l.dropUnknown(ofCause("assigned")) }},
	{"a booking that has gone to another crew is not listed", told, func(l liar) { l.dropUnknown(ofCause("reassigned")) }},
	{"an edit that was answered pending is not listed", openAnswers, func(l liar) {
		l.dropOpen(func(n news, r *request) bool {
			return r.Book == nil && r.plan == nil && onlyAnswer(r).Pending() && record.SameSlots(n.Was, n.Now)
		})
	}},
	{"a write that was answered twice is not listed", twoAnswers, func(l liar) {
		l.dropOpen(func(n news, r *request) bool {
			return r.plan == nil && len(r.sends) > 1 && slices.ContainsFunc(r.acknowledged(), func(s send) bool {
				return !s.result.Committed() && !endedBy(s.result.Slots, l.world.archived(forever)) && !record.SameSlots(s.result.Slots, n.Now)
			})
		})
	}},
	{"the book of an alternative that was not shown is not listed", plansTold, func(l liar) {
		l.dropOpen(func(_ news, r *request) bool {
			return r.Book != nil && r.plan != nil && onlyAnswer(r).Outcome == "rejected" && r.first().tookEffect()
		})
	}},
	{"an edit that a plan was shown to make, and did not, is not listed", plansTold, func(l liar) {
		l.dropOpen(func(n news, r *request) bool {
			return r.Book == nil && r.plan != nil && slices.Contains([]string{"booked", "applied"}, onlyAnswer(r).Outcome) &&
				r.plan.doneTo(n.Booking, r.plan.first().Result).Outcome == "rejected"
		})
	}},
	{"a new label is not listed", assigned, func(l liar) {
		l.dropOpen(func(n news, r *request) bool {
			b := l.world.bookings[n.Booking]
			return r == n.book && b != nil && b.versions[0].labels != b.now().labels && record.SameSlots(n.Was, n.Now)
		})
	}},
	{"a tentative change is not listed", toldEarly, func(l liar) {
		looks := map[*record.Call]look{}
		for _, look := range l.looks() {
			looks[look.list] = look
		}
		drop(l.change(record.GetChanges, func(list *record.Call, book *request, change record.Change) bool {
			look, known := looks[list], onlyAnswer(book).Slots
			shows := func(c *record.Call) bool {
				i := slices.IndexFunc(c.Bookings, func(b record.Booking) bool { return b.ID == book.ID })
				return i >= 0 && record.SameSlots(c.Bookings[i].Slots, change.Now) ||
					i < 0 && len(change.Now) == 0 && slices.ContainsFunc(known, func(s record.Slot) bool { return s.Overlaps(c.During) })
			}
			return look.list != nil && change.State == "tentative" && book.author == list.ID && onlyAnswer(book).Outcome != "" && book.sends[0].End < look.before.Begin &&
				len(l.history(book.ID, look.after)) == 1 && !l.quiet(book.ID, list) && !l.gaveUp(book, list) && !(list.Forgotten && l.mayForget(list, book.ID)) &&
				!record.SameSlots(known, change.Now) && shows(look.before) && shows(look.after)
		}))
	}},
	{"a laptop lists another change than a voter", sameList, func(l liar) { l.alterChange(false) }},
	{"a laptop lists another change of an old booking", sameArchived, func(l liar) { l.alterChange(true) }},
	{"a camp forgets an amend for open time whose result is awaited", sameArchived, func(l liar) {
		open := func(need record.Need) bool { return need.End > l.world.archived(forever) }
		drop(l.change(record.GetChanges, func(list *record.Call, book *request, change record.Change) bool {
			return l.settled(list) && list.Forgotten && l.fitsOnePage(list.ID) && len(change.Was)+len(change.Now) == 0 && l.mayForget(list, book.ID) &&
				l.world.bookings[book.ID] == nil && !slices.ContainsFunc(book.Book.Needs, open) && slices.ContainsFunc(l.awaited(book, list), open)
		}))
	}},
	{"a crew's list lacks a lost booking", filtered, func(l liar) {
		l.dropFiltered(func(list *record.Call, book *request, change record.Change) bool {
			return list.Crew != "" && change.Kind == "lost" && len(change.Was) > 0 && sameName(list.Crew, l.crewOf(book, change))
		})
	}},
	{"a list by time lacks what the owner has lost in that time", filtered, func(l liar) {
		l.dropFiltered(func(list *record.Call, _ *request, change record.Change) bool {
			return list.Crew == "" && len(change.Now) == 0 && slices.ContainsFunc(change.Was, func(s record.Slot) bool { return s.Overlaps(list.During) })
		})
	}},
	{"an acknowledged change stays in the list", onlyChanges, func(l liar) { l.listAgain(false, false) }},
	{"a change that was told stays in the list once it is acknowledged", onlyChanges, func(l liar) { l.listAgain(false, true) }},
	{"an acknowledged outage is listed again when another ends", outageEnds, func(l liar) { l.listAgain(true, false) }},
	{"a crew's own amend is listed", onlyChanges, func(l liar) {
		list, i := placeIn(l, record.GetChanges, func(c *record.Call) []*request { return l.books[c.ID] }, func(list *record.Call, book *request) bool {
			if !l.settled(list) || book.author != list.ID || book.rights != "crew" || len(l.about[book.ID]) != 2 || len(l.history(book.ID, list)) != 2 || !l.quiet(book.ID, list) ||
				l.toldOtherwise(book, list, 0) {
				return false
			}
			r := l.about[book.ID][1] // It was answered in a view that had every copy of the book.
			return r.Amend != nil && r.author == list.ID && r.first().tookEffect() && asAnswered(r) && !l.mayForget(r.sends[0].Call, book.ID) &&
				last(book.entries).Commit <= l.bounds[r.sends[0].Call].from && len(l.world.outagesOf(r.first().Result.Slots...)) == 0
		})
		id := l.books[list.ID][i].ID
		list.Changes = append(list.Changes, record.Change{Booking: id, Kind: "amended", State: "committed", Now: l.world.bookings[id].now().slots})
	}},
}
