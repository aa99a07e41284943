package history

import (
	"fmt"
	"net/http"
	"testing"

	"emberline/client"
)

func (s *script) statusOf(at, role, site string, commit uint64) {
	status := &Status{Replica: at, Role: role, Site: site, Commit: commit, Digest: fmt.Sprint(commit)}
	s.op(-1, at, Op{Kind: ReadStatus, Code: http.StatusOK, Status: status})
}

// flood commits many writes of one replica, and returns the last.
func (s *script) flood(by int, at string, n int) (last Result) {
	for i := range n {
		id := fmt.Sprint("flood:", i)
		s.submit(by, at, cancel(id, "nothing"), tentative(id, Applied))
		last = s.commit(id, Applied)
	}
	return last
}

// earlyResult has client 1 given booking "a" as committed, at a camp that is the given number of commits behind.
func (s *script) earlyResult(lag int) {
	s.book(1, "camp", "a", 1)
	s.flood(2, "office", lag)
	s.statusOf("camp", "camp", "ridge", 1)
	s.read(1, "camp", s.commit("a", Booked, slot(1)))
}

func (s *script) changes(by int, list ...Change) {
	s.read(by, "office", s.log[len(s.log)-1].Result)
	s.op(by, "office", Op{Kind: ReadChanges, CommittedView: true, Code: http.StatusOK, Changes: list})
}

func (s *script) by(author string, number int, at string, w client.Write, r Result) {
	s.op(number, at, Op{Kind: Submit, Author: author, Writes: []client.Write{w}, Code: http.StatusOK, Results: []Result{r}})
}

// dispatcherMoves commits somebody else's amend of booking "a", and returns the change.
func (s *script) dispatcherMoves(id string, hour Minute) Change {
	s.by("desk", 2, "office", client.Write{ID: id, Amend: &client.Amend{Booking: "a", Needs: needs(hour)}}, tentative(id, Booked, slot(hour)))
	s.commit(id, Booked, slot(hour))
	return Change{Booking: "a", Kind: "amended", Now: []Slot{slot(hour)}, State: Committed, Mark: id}
}

// campHold gives the camp a hold that is in force.
func (s *script) campHold() {
	s.statusOf("camp", "camp", "ridge", 1)
	s.statusOf("office", "voter", "town", 1)
	put := &client.PutHold{ID: "h", Site: "ridge", Resources: []string{"T-1"}, Start: Minute(0).Time(), End: Minute(9999).Time(), When: client.Always}
	s.submit(2, "office", client.Write{ID: "hold", PutHold: put}, tentative("hold", Applied))
	s.commit("hold", Applied)
}

// coveredBook has the camp book inside its hold.
func (s *script) coveredBook() {
	s.campHold()
	s.submit(1, "camp", booking("a", 1), Result{ID: "a", State: Tentative, Outcome: Booked, Slots: []Slot{slot(1)}, CoveredBy: "h"})
}

// twins has an author at each of two replicas send the same book under one id, inside the camp's hold.
// The winner's gets the slot, and nobody reads the booking. A later write shows whose stream that is.
func (s *script) twins(first, second, winner string) {
	s.campHold()
	for i, at := range []string{first, second} {
		s.by("crew at "+at, 3+i, at, booking("a", 1), tentative("a", Pending))
	}
	s.commit("a", Booked, slot(1))
	s.flood(5, winner, 1)
	for i := len(s.log) - 2; i < len(s.log); i++ {
		s.log[i].Stream = "of " + winner
	}
	s.commit("a", Conflict)
}

func (s *script) divert(names ...string) {
	w := booking("d", 1)
	w.Book.Divert = names
	s.submit(2, "office", w, tentative("d", Booked, slot(1)))
	s.commit("d", Booked, slot(1))
}

func (s *script) urgent(w client.Write, r Result) {
	s.op(1, "camp", Op{Kind: Submit, Urgent: true, Writes: []client.Write{w}, Code: http.StatusOK, Results: []Result{r}})
}

func TestPromisesOfLevel2(t *testing.T) {
	breach := func(s *script, cause client.Cause) {
		s.commit("a", Rejected)
		s.log[len(s.log)-1].Result.Breach = cause
	}
	acknowledged := func(s *script) {
		s.book(1, "camp", "a", 1)
		s.commit("a", Booked, slot(1))
		s.changes(1, s.dispatcherMoves("m1", 3))
		s.submit(1, "camp", client.Write{ID: "seen", Seen: &client.Seen{Marks: []string{"m1"}}}, tentative("seen", Applied))
	}
	passes := func(s *script, before, after int, site string) {
		s.statusOf("camp", "camp", "ridge", 1)
		s.statusOf("office", "voter", site, 1)
		s.book(1, "camp", "a", 1)
		s.book(1, "office", "b", 3)
		s.statusOf("laptop", "laptop", "ridge", 1)
		s.flood(2, "laptop", before)
		s.commit("b", Booked, slot(3))
		s.flood(2, "laptop", after)
		s.commit("a", Booked, slot(1))
	}
	// The session has an urgent book in the camp, and then books at the office. A write of some client there commits in between.
	readsDeclined := func(s *script, hour Minute) {
		s.book(1, "camp", "a", 1)
		s.urgent(booking("u", 3), tentative("u", Booked, slot(3)))
		s.commit("", Declined)
		declined := s.log[len(s.log)-1]
		declined.Write = new(booking("", hour))
		s.commit("a", Booked, slot(1))
		s.commit("u", Booked, slot(3))
		s.op(2, "office", Op{Kind: ReadLog, After: declined.Commit - 1, Code: http.StatusOK, Entries: []Entry{declined}})
	}
	passesUrgent := func(s *script, by int, between client.Write, late, declined bool) {
		s.statusOf("camp", "camp", "ridge", 1)
		s.statusOf("office", "voter", "town", 1)
		if !late {
			s.submit(by, "camp", between, tentative("x", Applied))
		}
		s.urgent(booking("u", 1), tentative("u", Booked, slot(1)))
		if late {
			s.submit(by, "camp", between, tentative("x", Applied))
		}
		if s.book(1, "office", "b", 3); declined {
			s.commit("", Declined)
		}
		s.commit("b", Booked, slot(3))
		s.commit("x", Applied)
		s.commit("u", Booked, slot(1))
	}
	cancel, seen := client.Write{ID: "x", Cancel: &client.Cancel{Booking: "old"}}, client.Write{ID: "x", Seen: &client.Seen{Marks: []string{"m1"}}}
	keep := func(s *script, choice int) {
		w, shifted := booking("a", 1), slot(3)
		w.Book.Keep, w.Book.Needs[0].Else, shifted.Choice = new(true), []client.Fallback{{ShiftMinutes: 120}}, 1
		s.submit(1, "camp", w, tentative("a", Booked, shifted))
		s.commit("a", Booked, []Slot{slot(1), shifted}[choice])
	}
	refusal := func(s *script, keep bool, outcome string, slots ...Slot) {
		w := booking("a", 1)
		w.Book.Keep = &keep
		s.submit(1, "camp", w, Result{ID: "a", State: Tentative, Outcome: Rejected, Cause: "held"})
		s.commit("a", outcome, slots...)
	}
	for _, c := range []struct {
		name   string
		broken Promise
		play   func(*script)
	}{
		{"an early result says nothing of the commits before it", "", func(s *script) { s.earlyResult(9000); s.miss(1, "camp", "flood:7") }},
		{"unless the camp is not far behind", OwnWrites, func(s *script) { s.earlyResult(100); s.miss(1, "camp", "flood:7") }},
		{"an early result turns tentative", OwnWrites, func(s *script) { s.earlyResult(9000); s.read(1, "camp", tentative("a", Booked, slot(1))) }},
		{"a calendar has an early result", "", func(s *script) { s.earlyResult(9000); s.calendar(1, "camp", Tentative, hold("a", 1, Committed)) }},
		{"a calendar lacks it", OwnWrites, func(s *script) { s.earlyResult(9000); s.calendar(1, "camp", Tentative) }},
		{"the committed view does not wait for the log", OwnWrites, func(s *script) {
			s.earlyResult(9000)
			s.op(1, "camp", Op{Kind: ReadResult, Key: "flood:7", CommittedView: true, Code: http.StatusNotFound})
		}},
		{"an early result is not the log's", Final, func(s *script) {
			s.earlyResult(9000)
			s.read(3, "camp", Result{ID: "a", State: Committed, Commit: uint64(len(s.log)), Outcome: Rejected})
		}},

		{"an urgent write passes", "", func(s *script) {
			s.book(1, "camp", "a", 1)
			s.urgent(booking("u", 3), tentative("u", Booked, slot(3)))
			s.commit("u", Booked, slot(3))
			s.commit("a", Booked, slot(1))
		}},
		{"an urgent write has two entries", "", func(s *script) {
			s.urgent(booking("u", 3), tentative("u", Booked, slot(3)))
			s.commit("u", Booked, slot(3))
			s.commit("u", Duplicate)
		}},
		{"and not three", ExactlyOnce, func(s *script) {
			s.urgent(booking("u", 3), tentative("u", Booked, slot(3)))
			s.commit("u", Booked, slot(3))
			s.commit("u", Duplicate)
			s.commit("u", Duplicate)
		}},
		{"a copy is declined that nobody hurried", ExactlyOnce, func(s *script) {
			s.book(1, "camp", "a", 1)
			s.commit("", Declined)
			s.commit("a", Booked, slot(1))
		}},
		{"the log shows a declined copy", "", func(s *script) { readsDeclined(s, 3) }},
		{"with a write that nobody hurried", ExactlyOnce, func(s *script) { readsDeclined(s, 1) }},
		{"a queued one passes", Causality, func(s *script) {
			s.book(1, "camp", "a", 1)
			s.urgent(booking("u", 3), Result{ID: "u", State: Tentative, Outcome: Booked, Slots: []Slot{slot(3)}, Queued: "why"})
			s.commit("u", Booked, slot(3))
			s.commit("a", Booked, slot(1))
		}},
		{"an urgent amend passes its booking", Causality, func(s *script) {
			s.book(1, "camp", "a", 1)
			s.urgent(client.Write{ID: "u", Amend: &client.Amend{Booking: "a", Needs: needs(3)}}, tentative("u", Booked, slot(3)))
			s.commit("u", Rejected)
			s.commit("a", Booked, slot(1))
		}},
		{"a write passes an urgent one that waits", "", func(s *script) { passesUrgent(s, 2, cancel, false, true) }},
		{"though that was not declined", Causality, func(s *script) { passesUrgent(s, 2, cancel, false, false) }},
		{"and its session's cancel with it", Causality, func(s *script) { passesUrgent(s, 1, cancel, false, true) }},
		{"it waits for what frees nothing", Causality, func(s *script) { passesUrgent(s, 2, seen, false, true) }},
		{"it waits for a later write", Causality, func(s *script) { passesUrgent(s, 2, cancel, true, true) }},
		{"a write passes another site's backlog", "", func(s *script) { passes(s, 1000, 0, "town") }},
		{"a write passes a backlog that the primary has not begun", Causality, func(s *script) { passes(s, 0, 1000, "town") }},
		{"a write passes another site that has none", Causality, func(s *script) { passes(s, 10, 0, "town") }},
		{"a write passes its own site's", Causality, func(s *script) { passes(s, 1000, 0, "ridge") }},

		{"an acknowledged change is not listed", "", func(s *script) { acknowledged(s); s.commit("seen", Applied); s.changes(3) }},
		{"a seen hides a later change", Informed, func(s *script) {
			acknowledged(s)
			s.dispatcherMoves("m2", 5)
			s.commit("seen", Applied)
			s.changes(3)
		}},
		{"a lost booking is not listed", Informed, func(s *script) {
			s.book(1, "camp", "a", 1)
			s.book(2, "office", "b", 1)
			s.commit("b", Booked, slot(1))
			s.commit("a", Rejected)
			s.changes(3)
		}},
		{"the first result after pending is not listed", Informed, func(s *script) {
			s.submit(1, "camp", booking("a", 1), tentative("a", Pending))
			s.commit("a", Booked, slot(1))
			s.changes(3)
		}},
		{"a pending amend of a book that was refused with its batch is not listed", "", func(s *script) { amendsARefusedBook(s); s.changes(3) }},
		{"nor once that book has come", Informed, func(s *script) {
			amendsARefusedBook(s)
			s.submit(1, "camp", booking("a", 1), tentative("a", Pending))
			s.commit("a", Booked, slot(1))
			s.changes(4)
		}},
		{"a search measures from where its camp still had the unit", "", func(s *script) { searchesAfterAMove(s, 1, 10) }},
		{"but not from where the camp knew that it had left", Rules, func(s *script) { searchesAfterAMove(s, 0, 10) }},
		{"nor from where it was sent only afterwards", Rules, func(s *script) { searchesAfterAMove(s, 1, 30) }},
		{"a booking out of service is not listed", Informed, func(s *script) {
			s.book(1, "camp", "a", 1)
			s.commit("a", Booked, slot(1))
			down := &client.Downtime{Resource: "T-1", Start: window(1).Start.Time(), End: window(1).End.Time()}
			s.submit(2, "office", client.Write{ID: "w", OutOfService: down}, tentative("w", Applied))
			s.commit("w", Applied)
			s.changes(3)
		}},

		{"a refusal stands", "", func(s *script) { refusal(s, true, Rejected) }},
		{"a refusal comes back", Rules, func(s *script) { refusal(s, true, Booked, slot(1)) }},
		{"a refusal stands without keep", Rules, func(s *script) { refusal(s, false, Rejected) }},
		{"keep is honoured", "", func(s *script) { keep(s, 1) }},
		{"keep is ignored", Rules, func(s *script) { keep(s, 0) }},
		{"a covered result is diverted", "", func(s *script) { s.coveredBook(); s.divert("h"); breach(s, client.BreachDiverted) }},
		{"it names no breach", Covered, func(s *script) { s.coveredBook(); s.divert("h"); breach(s, "") }},
		{"it names the wrong one", Rules, func(s *script) { s.coveredBook(); s.divert("h"); breach(s, client.BreachReleased) }},
		{"the site's own twin enters its hold", "", func(s *script) { s.twins("camp", "office", "camp") }},
		{"though it was sent second", "", func(s *script) { s.twins("office", "camp", "camp") }},
		{"an outsider's twin enters the hold", Rules, func(s *script) { s.twins("office", "camp", "office") }},
		{"even one that was sent second", Rules, func(s *script) { s.twins("camp", "office", "office") }},
		{"a divert enters a hold that it doesn't name", Rules, func(s *script) { s.coveredBook(); s.divert("other"); breach(s, client.BreachDiverted) }},
		{"a divert displaces a booking that it doesn't name", NoDoubleBook, func(s *script) {
			s.book(1, "camp", "a", 1)
			s.commit("a", Booked, slot(1))
			s.divert("other")
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newScript()
			c.play(s)
			if report := mustCheck(t, s.finish()); c.broken == "" && report.Violations > 0 || c.broken != "" && report.Broken[c.broken] == 0 {
				t.Errorf("want %q broken, got %+v", c.broken, report.Examples)
			}
		})
	}
}

// amendsARefusedBook has a crew amend a book that no replica has, since another write of its batch had lost its id.
func amendsARefusedBook(s *script) {
	s.book(2, "office", "taken", 5)
	s.commit("taken", Booked, slot(5))
	s.op(1, "office", Op{Kind: Submit, Writes: []client.Write{booking("a", 1), booking("taken", 7)}, Code: http.StatusConflict})
	s.submit(1, "camp", client.Write{ID: "m", Amend: &client.Amend{Booking: "a", Needs: needs(3)}}, tentative("m", Pending))
	s.commit("m", Rejected)
	s.log[2].Result.Cause = client.NotArrived
}

// searchesAfterAMove has T-1 go from latitude 10 to 20. A camp that lags by some commits then asks for it or
// a tender nearby, and gets one at another latitude. In the end T-1 goes on to 30.
func searchesAfterAMove(s *script, lag int, lat float64) {
	put := func(w client.Write) {
		s.submit(2, "office", w, tentative(w.ID, Applied))
		s.commit(w.ID, Applied)
	}
	other, search, found := move("other", lat), booking("a", 1), slot(1)
	other.PutResource.ID, found.Resource, found.Choice = "T-2", "T-2", 1
	search.Book.Needs[0].Else = []client.Fallback{{Kind: "tender", WithinKM: 20}}
	s.book(2, "office", "first", 1)
	s.commit("first", Booked, slot(1))
	put(other)
	put(move("to 10", 10))
	put(move("to 20", 20))
	s.statusOf("camp", "camp", "ridge", uint64(len(s.log)-lag))
	s.submit(1, "camp", search, tentative("a", Pending))
	s.commit("a", Booked, found)
	put(move("to 30", 30))
}
