package history

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/client"
)

// A plant is a record that is played twice: as it should be, and with one error in it.
type plant struct {
	name   string
	broken Promise
	says   string // part of the violation's text, so that it is the rule in question that objects
	play   func(s *script, wrong bool)
}

// either returns the right value, or else the wrong one.
func either[T any](wrong bool, right, instead T) T {
	if wrong {
		return instead
	}
	return right
}

func (s *script) listen(at, lastEvent string) {
	s.op(1, at, Op{Kind: Listen, Key: "a", LastEvent: lastEvent, Aside: true, Code: http.StatusOK})
}

func (s *script) tell(event string, r Result) {
	s.add(Event{Told: &Told{Client: 1, Event: event, Result: r}})
}

// shows has a replica show client 1 the same result for the given time.
func (s *script) shows(at string, r Result, lasting time.Duration) {
	probe := Op{Kind: ReadResult, Key: r.ID, Aside: true, Code: http.StatusOK, Results: []Result{r}}
	s.op(1, at, probe)
	s.idle += lasting
	s.op(1, at, probe)
}

func (s *script) status(at string, commit uint64) {
	s.op(-1, at, Op{Kind: ReadStatus, Code: http.StatusOK, Status: &Status{Commit: commit, Digest: "final", Ready: true}})
}

// reject commits a write as rejected for a cause.
func (s *script) reject(id string, cause client.Cause) {
	s.commit(id, Rejected)
	s.log[len(s.log)-1].Result.Cause = cause
}

// supersede commits the write later, and has the log give it a line, which an earlier edit may share.
func (s *script) supersede(later, outcome string, slots ...Slot) {
	s.commit(later, outcome, slots...)
	s.log[len(s.log)-1].Lines = []client.Line{{Line: "0000000000000001", Epoch: 2}}
}

func (s *script) submitAs(author string, by int, at string, w client.Write, r Result) {
	s.op(by, at, Op{Kind: Submit, Author: author, Writes: []client.Write{w}, Waited: r.State == Committed, Code: http.StatusOK, Results: []Result{r}})
}

func amend(id string, hour Minute, ifVersion string) client.Write {
	return client.Write{ID: id, Amend: &client.Amend{Booking: "a", Needs: needs(hour), IfVersion: ifVersion}}
}

func move(id string, lat float64) client.Write {
	return client.Write{ID: id, PutResource: &client.Resource{ID: "T-1", Kind: "tender", Lat: lat, InService: true}}
}

func resourceRead(lat float64) Op {
	return Op{Kind: ReadResource, Key: "T-1", Code: http.StatusOK, Resource: &client.Listing{Resource: *move("", lat).PutResource, State: Committed}}
}

// loseA tells client 1 that a is booked, though a rival will get the slot.
func loseA(s *script) {
	s.book(2, "y", "rival", 1)
	s.book(1, "x", "a", 1)
	s.commit("rival", Booked, slot(1))
	s.commit("a", Rejected)
}

// restoreX has x serve commit 2 for some time, and takes it back to a folder from before.
func restoreX(s *script, served time.Duration) {
	s.restart("x", Copy, "backup")
	s.await(1, "y", "a", 1)
	s.status("x", 2)
	s.idle += served
	s.restart("x", Restore, "backup")
}

// interrupt kills x before it answers a batch of a and b, and commits a.
func interrupt(s *script) {
	s.fault(Kill, "x", "")
	s.op(1, "x", Op{Kind: Submit, Writes: []client.Write{booking("a", 1), booking("b", 5)}})
	s.fault(Start, "x", "")
	s.commit("a", Booked, slot(1))
}

var streamPlants = []plant{
	{"an open stream keeps a change to itself", Informed, "says nothing", func(s *script, wrong bool) {
		s.listen("x", "")
		loseA(s)
		if !wrong {
			s.tell(Changed, tentative("a", Rejected))
		}
		s.shows("x", tentative("a", Rejected), SilenceLimit)
	}},
	{"a stream that resumes elsewhere keeps a change to itself", Informed, "says nothing", func(s *script, wrong bool) {
		s.listen("x", "")
		loseA(s)
		s.tell(Closed, Result{})
		s.listen("y", "1")
		s.status("y", 1)
		s.shows("y", tentative("a", Rejected), either(wrong, SilenceLimit/2, SilenceLimit))
	}},
	{"a stream stays silent after its replica has caught up", Informed, "says nothing", func(s *script, wrong bool) {
		s.listen("x", "")
		loseA(s)
		s.tell(Closed, Result{})
		s.listen("y", "2")
		s.status("y", either[uint64](wrong, 1, 2))
		s.shows("y", tentative("a", Rejected), SilenceLimit)
	}},
	{"the first result after pending is not told", Informed, "says nothing", func(s *script, wrong bool) {
		s.listen("x", "")
		s.submit(1, "x", booking("a", 1), tentative("a", Pending))
		s.commit("a", Booked, slot(1))
		s.shows("x", either(wrong, tentative("a", Pending), tentative("a", Booked, slot(1))), SilenceLimit)
	}},
	{"a resumed stream skips a commit", Informed, "never told of commit 2", func(s *script, wrong bool) {
		s.listen("x", "")
		a := bookA(s)
		s.book(1, "x", "a2", 5)
		s.tell(Closed, Result{})
		s.listen("y", "1")
		if !wrong {
			s.tell(Committed, a)
		}
		s.tell(Committed, s.commit("a2", Booked, slot(5)))
	}},
	{"a stream from the start of the log lacks the last commit", Informed, "never told of commit 2", func(s *script, wrong bool) {
		bookA(s)
		s.listen("x", either(wrong, "", "0"))
		s.tell(Closed, Result{})
		s.tell(Drained, Result{})
	}},
	{"a commit is told twice", Informed, "after commit 2", func(s *script, wrong bool) {
		s.listen("x", "")
		a := bookA(s)
		for range either(wrong, 1, 2) {
			s.tell(Committed, a)
		}
	}},
	{"an event has another result than the log", Final, "not in the final log", func(s *script, wrong bool) {
		s.listen("x", "")
		a := bookA(s)
		a.Slots = []Slot{slot(either[Minute](wrong, 1, 5))}
		s.tell(Committed, a)
	}},
	{"an event makes a commit tentative again", OwnWrites, "an event from y", func(s *script, wrong bool) {
		s.listen("x", "")
		a := bookA(s)
		if wrong {
			s.tell(Committed, a)
		}
		s.tell(Closed, Result{})
		s.listen("y", "2")
		s.tell(Changed, tentative("a", Booked, slot(1)))
	}},
	{"a read goes back on an event", OwnWrites, "as tentative", func(s *script, wrong bool) {
		bookA(s)
		s.op(1, "y", Op{Kind: ReadResult, Key: "a", Seen: either[uint64](wrong, 1, 2), Code: http.StatusOK, Results: []Result{tentative("a", Booked, slot(1))}})
	}},
	{"a stream tells of somebody else's write", Contract, "tells of b", func(s *script, wrong bool) {
		s.listen("x", "")
		id := either(wrong, "a", "b")
		s.book(2, "x", id, 1)
		s.tell(Committed, s.commit(id, Booked, slot(1)))
	}},
}

var changePlants = []plant{
	{"an earlier amend undoes a later one", LastWord, "undoes second", func(s *script, wrong bool) {
		bookA(s)
		s.submit(1, "camp", amend("first", 5, ""), tentative("first", Pending))
		s.submit(1, "office", amend("second", 9, ""), tentative("second", Pending))
		if wrong {
			s.commit("second", Booked, slot(9))
			s.commit("first", Booked, slot(5))
		} else {
			s.supersede("second", Booked, slot(9))
			s.reject("first", client.Superseded)
		}
	}},
	{"an earlier put undoes a later one, though the session was not reset", LastWord, "undoes second", func(s *script, wrong bool) {
		s.submit(1, "camp", move("first", 1), tentative("first", Pending))
		s.op(either(wrong, 1, 2), "office", Op{Kind: ResetSession, Code: http.StatusOK})
		s.submit(1, "office", move("second", 2), tentative("second", Pending))
		s.commit("second", Applied)
		s.commit("first", Applied)
	}},
	{"the later put is the one that is superseded", LastWord, "no later change", func(s *script, wrong bool) {
		s.submit(1, "camp", move("first", 1), tentative("first", Pending))
		s.submit(1, "office", move("second", 2), tentative("second", Pending))
		s.supersede(either(wrong, "second", "first"), Applied)
		s.reject(either(wrong, "first", "second"), client.Superseded)
	}},
	{"an amend of another version takes effect", Rules, "meets version first", func(s *script, wrong bool) {
		bookA(s)
		s.submit(1, "x", amend("first", 5, "a"), tentative("first", Pending))
		s.submit(2, "x", amend("second", 9, either(wrong, "first", "a")), tentative("second", Pending))
		s.commit("first", Booked, slot(5))
		s.commit("second", Booked, slot(9))
	}},
	{"a cancel names a failed amend, whose id a book had taken", Rules, "meets version a", func(s *script, wrong bool) {
		bookA(s)
		s.log[len(s.log)-1].Stream = "of x"
		s.submit(1, either(wrong, "x", "y"), amend("vain", 5, ""), tentative("vain", Pending))
		s.submit(1, either(wrong, "y", "x"), booking("vain", 5), tentative("vain", Pending))
		w := cancel("c", "a")
		w.Cancel.IfVersion = "vain"
		s.submit(1, "x", w, tentative("c", Pending))
		s.book(2, "z", "rival", 5)
		s.commit("rival", Booked, slot(5))
		s.commit("vain", Rejected)
		s.log[len(s.log)-1].Stream = "of x"
		s.commit("c", Applied)
		s.commit("vain", Conflict)
	}},
	{"a cancel of the present version is rejected", Rules, "meets version a", func(s *script, wrong bool) {
		bookA(s)
		w := cancel("c", "a")
		w.Cancel.IfVersion = either(wrong, "other", "a")
		s.submit(1, "x", w, tentative("c", Pending))
		s.reject("c", client.Changed)
		s.calendar(1, "x", Tentative, hold("a", 1, Committed))
	}},
	{"a booking shows a version that it never had", Final, "had never been", func(s *script, wrong bool) {
		bookA(s)
		s.op(2, "y", bookingRead("a", Booking{Status: Active, State: Committed, Slots: []Slot{slot(1)}, Version: either(wrong, "a", "b")}))
	}},
	{"a resource goes backward", OwnWrites, "as it was before", func(s *script, wrong bool) {
		s.submit(1, "x", move("m", 1), tentative("m", Applied))
		s.commit("m", Applied)
		s.op(2, "x", resourceRead(1))
		s.op(either(wrong, 3, 2), "y", resourceRead(0))
	}},
	{"a resource is where nobody put it", Final, "had never been", func(s *script, wrong bool) {
		s.op(2, "y", resourceRead(either(wrong, 0.0, 7)))
	}},
}

var reusePlants = []plant{
	{"another author's write gets the first one's result", ExactlyOnce, "result of a different one", func(s *script, wrong bool) {
		a := s.commit("a", Booked, slot(1))
		s.submitAs("e41", 1, "x", booking("a", 1), a)
		s.submitAs(either(wrong, "e41", "h7"), 2, "y", booking("a", 1), a)
	}},
	{"the author who lost the id is told that it is booked", ExactlyOnce, "result of a different one", func(s *script, wrong bool) {
		a := s.commit("a", Booked, slot(1))
		s.submitAs("e41", 1, "x", booking("a", 1), tentative("a", Pending))
		s.submitAs("h7", 2, "y", booking("a", 1), a)
		s.commit("a", Conflict)
		s.op(3, "x", bookingRead("a", Booking{Status: Active, State: Committed, Slots: a.Slots, Version: "a", By: either(wrong, "h7", "e41")}))
	}},
	{"another author's write is logged as a duplicate", ExactlyOnce, "a duplicate", func(s *script, wrong bool) {
		s.submitAs("e41", 1, "x", booking("a", 1), tentative("a", Booked, slot(1)))
		s.submitAs("h7", 2, "y", booking("a", 1), tentative("a", Pending))
		a := s.commit("a", Booked, slot(1))
		s.commit("a", either(wrong, Conflict, Duplicate))
		s.op(3, "x", bookingRead("a", Booking{Status: Active, State: Committed, Slots: a.Slots, Version: "a", By: "e41"}))
	}},
	{"a different write gets the first one's tentative result", ExactlyOnce, "result of a different one", func(s *script, wrong bool) {
		bookA(s)
		s.submit(2, "y", booking("a", 5), tentative("a", Booked, slot(either[Minute](wrong, 5, 1))))
		s.commit("a", Conflict)
	}},
	{"a voter takes a different write under a committed id", ExactlyOnce, "instead of answering 409", func(s *script, wrong bool) {
		s.read(2, "y", bookA(s))
		s.op(-1, "y", Op{Kind: ReadStatus, Code: http.StatusOK, Status: &Status{Role: either(wrong, "laptop", "voter"), Commit: 2}})
		s.book(2, "y", "b", 9)
		s.commit("b", Booked, slot(9))
		s.lose(2, "y", 5, s.commit("a", Conflict))
	}},
	{"a booking has another note", ExactlyOnce, "not made with", func(s *script, wrong bool) {
		bookA(s)
		s.op(2, "y", bookingRead("a", Booking{Status: Active, State: Committed, Slots: []Slot{slot(1)}, Version: "a", Note: either(wrong, "", "other")}))
	}},
}

var faultPlants = []plant{
	{"a part of a batch commits", WholeBatch, "b never did", func(s *script, wrong bool) {
		interrupt(s)
		s.restart("x", either(wrong, Wipe, Remark), "")
	}},
	{"a part of a batch commits, long before the disk is lost", WholeBatch, "b never did", func(s *script, wrong bool) {
		interrupt(s)
		s.book(2, either(wrong, "y", "x"), "later", 9)
		s.commit("later", Booked, slot(9))
		s.restart("x", Wipe, "")
	}},
	{"an old folder is ready", OldFolder, "ready at commit 1", func(s *script, wrong bool) {
		restoreX(s, either(wrong, MarkLag/2, MarkLag))
		s.status("x", 1)
	}},
	{"an old folder denies a commit to somebody without a session", OldFolder, "does not know commit 2", func(s *script, wrong bool) {
		restoreX(s, MarkLag)
		s.op(2, "x", Op{Kind: ReadResult, Key: "a", Aside: true, Code: either(wrong, http.StatusServiceUnavailable, http.StatusNotFound)})
	}},
	{"an old folder shows a booked resource as free, though its key is the same", OldFolder, "as of commit 0", func(s *script, wrong bool) {
		restoreX(s, MarkLag)
		s.restart("x", either(wrong, NewKey, Remark), "")
		s.calendar(2, "x", Committed)
	}},
}

var waitPlants = []plant{
	{"a stale answer is not marked", OwnWrites, "does not know", func(s *script, wrong bool) {
		s.read(1, "x", bookA(s))
		s.op(1, "y", Op{Kind: ReadResult, Key: "a", StaleOK: true, Stale: !wrong, Code: http.StatusNotFound})
	}},
	{"a stale answer was not asked for", OwnWrites, "had not asked", func(s *script, wrong bool) {
		bookA(s)
		s.op(1, "y", Op{Kind: ReadResult, Key: "a", StaleOK: !wrong, Stale: true, Code: http.StatusNotFound})
	}},
	{"a stale write is called covered", Covered, "may have sent it before", func(s *script, wrong bool) {
		answer := tentative("b", Booked, slot(1))
		answer.CoveredBy = either(wrong, "", "ridge")
		s.op(1, "y", Op{Kind: Submit, Writes: []client.Write{booking("b", 1)}, StaleOK: true, Stale: true, Code: http.StatusOK, Results: []Result{answer}})
		s.commit("b", Booked, slot(1))
	}},
	{"a stale write costs the token its past", OwnWrites, "does not know", func(s *script, wrong bool) {
		s.read(1, "x", bookA(s))
		s.op(1, "y", Op{Kind: Submit, Writes: []client.Write{booking("b", 1)}, StaleOK: true, Stale: true, Code: http.StatusOK, Results: []Result{tentative("b", Booked, slot(1))}})
		s.commit("b", Rejected)
		s.op(1, "y", Op{Kind: ReadResult, Key: "a", Code: either(wrong, http.StatusServiceUnavailable, http.StatusNotFound)})
	}},
	{"an acknowledgement waits while others pass", NoWaiting, "a later write", func(s *script, wrong bool) {
		call := s.now()
		s.book(2, "x", "b", 5)
		s.commit("b", Booked, slot(5))
		s.idle += either(wrong, overtakenMax/2, overtakenMax)
		bookA(s)
		s.events[len(s.events)-1].Op.Call = call - time.Millisecond
	}},
	{"a read that is owed is refused", NoWaiting, "because", func(s *script, wrong bool) {
		s.op(1, "x", Op{Kind: ReadResource, Key: "T-1", Owed: either(wrong, "", "because"), Code: http.StatusServiceUnavailable})
	}},
	{"a commit that is owed comes late", NoWaiting, "because", func(s *script, wrong bool) {
		a := either(wrong, s.commit("a", Booked, slot(1)), tentative("a", Booked, slot(1)))
		s.op(1, "x", Op{Kind: Submit, Writes: []client.Write{booking("a", 1)}, Waited: true, Owed: "because", Code: http.StatusOK, Results: []Result{a}})
	}},
	{"a write turns up after the replicas have settled", Settles, "sent before", func(s *script, wrong bool) {
		if wrong {
			bookA(s)
		}
		s.fault(Calm, "", "")
		s.add(Event{Settled: []Status{{Commit: 1}}})
		if !wrong {
			bookA(s)
		}
	}},
	{"a rejection has no cause", Contract, "has no cause", func(s *script, wrong bool) {
		bookA(s)
		s.book(1, "x", "a2", 1)
		s.reject("a2", either[client.Cause](wrong, "held", ""))
	}},
	{"the last fallback is not tried", Rules, "allow only", func(s *script, wrong bool) {
		w, granted := booking("a", 1), slot(1)
		w.Book.Needs[0].Resource, w.Book.Needs[0].Else = "retired", []client.Fallback{{Resource: "T-1"}}
		granted.Choice = 1
		s.submit(1, "x", w, tentative("a", Pending))
		if wrong {
			s.reject("a", "too_costly")
		} else {
			s.commit("a", Booked, granted)
		}
	}},
	{"a search that failed before is not tried again after a cancel", Rules, "a3", func(s *script, wrong bool) {
		bookA(s)
		s.book(1, "x", "a2", 1)
		s.commit("a2", Rejected)
		s.submit(1, "x", cancel("c", either(wrong, "other", "a")), tentative("c", Applied))
		s.commit("c", Applied)
		s.book(1, "x", "a3", 1)
		s.commit("a3", Rejected)
	}},
}

func TestCatchesPlantedErrors(t *testing.T) {
	for _, p := range slices.Concat(streamPlants, changePlants, reusePlants, faultPlants, waitPlants) {
		t.Run(p.name, func(t *testing.T) {
			right, wrong := newScript(), newScript()
			p.play(right, false)
			p.play(wrong, true)
			if report := mustCheck(t, right.finish()); report.Violations > 0 {
				t.Errorf("without the error, found %+v", report.Examples)
			}
			found := mustCheck(t, wrong.finish()).Examples
			if !slices.ContainsFunc(found, func(v Violation) bool { return v.Promise == p.broken && strings.Contains(v.What, p.says) }) {
				t.Errorf("%q was not found broken with %q; found %+v", p.broken, p.says, found)
			}
		})
	}
}
