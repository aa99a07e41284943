package history

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"emberline/client"
)

// bookA commits booking a for hour 1, as commit 2.
func bookA(s *script) Result {
	s.book(1, "x", "a", 1)
	return s.commit("a", Booked, slot(1))
}

func cancelA(s *script) { s.submit(1, "x", cancel("c", "a"), tentative("c", Applied)) }

func refusal(w client.Write, code int) Op {
	return Op{Kind: Submit, Writes: []client.Write{w}, Code: code}
}

// await books with wait=committed, and commits the write.
func (s *script) await(by int, at, id string, hour Minute) {
	r := s.commit(id, Booked, slot(hour))
	s.op(by, at, Op{Kind: Submit, Writes: []client.Write{booking(id, hour)}, Waited: true, Code: http.StatusOK, Results: []Result{r}})
}

// lose books under the id a, and is given an answer that says conflict.
func (s *script) lose(by int, at string, hour Minute, r Result) {
	s.op(by, at, Op{Kind: Submit, Writes: []client.Write{booking("a", hour)}, Waited: true, Code: http.StatusOK, Results: []Result{r}})
}

func bookingRead(id string, b Booking) Op {
	return Op{Kind: ReadBooking, Key: id, Code: http.StatusOK, Booking: &b}
}

var violations = []struct {
	name   string
	broken Promise
	play   func(s *script)
}{
	{"a crash loses a write", Durable, func(s *script) {
		s.book(1, "x", "a", 1)
		s.restart("x", Remark, "")
	}},
	{"a write is lost though the restored copy had it", Durable, func(s *script) {
		s.book(1, "x", "a", 1)
		s.restart("x", Copy, "backup")
		s.restart("x", Restore, "backup")
	}},
	{"a write is lost though a clone had it", Durable, func(s *script) {
		s.book(1, "x", "a", 1)
		s.restart("x", Copy, "backup")
		s.restart("y", Restore, "backup")
		s.restart("x", Wipe, "")
	}},
	{"a write is lost with its disk though a later fence committed", Causality, func(s *script) {
		s.book(1, "x", "a", 1)
		s.await(2, "x", "fence", 5)
		s.restart("x", Wipe, "")
	}},
	{"a write is lost after the wipe", Durable, func(s *script) {
		s.restart("x", Wipe, "")
		s.book(1, "x", "a", 1)
	}},
	{"a restarted replica doesn't know what it acknowledged", Durable, func(s *script) {
		bookA(s)
		s.restart("x", Remark, "")
		s.miss(2, "x", "a")
	}},
	{"the second write under an id is never logged", Durable, func(s *script) {
		bookA(s)
		s.book(2, "y", "a", 5)
	}},
	{"a write is lost though a peer had it", ExactlyOnce, func(s *script) {
		s.book(1, "x", "a", 1)
		s.read(2, "y", tentative("a", Booked, slot(1)))
		s.restart("x", Wipe, "")
	}},
	{"a retry takes effect", ExactlyOnce, func(s *script) {
		bookA(s)
		s.book(1, "y", "a", 1)
		s.commit("a", Rejected)
	}},
	{"one copy is logged twice", ExactlyOnce, func(s *script) {
		bookA(s)
		s.commit("a", Duplicate)
	}},
	{"a retry is called a conflict", ExactlyOnce, func(s *script) {
		bookA(s)
		s.book(1, "y", "a", 1)
		s.commit("a", Conflict)
	}},
	{"a write comes from nowhere", ExactlyOnce, func(s *script) { s.commit("ghost", Applied) }},
	{"a replica takes two writes under one id", ExactlyOnce, func(s *script) {
		bookA(s)
		s.book(2, "x", "a", 5)
		s.commit("a", Conflict)
	}},
	{"a write is answered with its rival's result", ExactlyOnce, func(s *script) {
		a := bookA(s)
		s.commit("a", Conflict)
		s.op(2, "y", Op{Kind: Submit, Writes: []client.Write{booking("a", 5)}, Waited: true, Code: http.StatusOK, Results: []Result{a}})
	}},
	{"a conflict goes unlisted", ExactlyOnce, func(s *script) {
		a := bookA(s)
		s.book(2, "y", "a", 5)
		s.commit("a", Conflict)
		s.op(3, "x", Op{Kind: ReadLog, After: 2, Code: http.StatusOK, Entries: s.log[2:]})
		s.read(3, "x", a)
	}},
	{"logs fork", OneOrder, func(s *script) {
		s.book(2, "y", "b", 5)
		bookA(s)
		b := s.commit("b", Booked, slot(5))
		b.Commit = 2
		s.op(2, "y", Op{Kind: ReadLog, After: 1, Code: http.StatusOK, Entries: []Entry{{Commit: 2, Result: b}}})
	}},
	{"a commit number is used again", OneOrder, func(s *script) {
		s.op(2, "y", Op{Kind: ReadStatus, Code: http.StatusOK, Status: &Status{Commit: 2, Digest: "final"}})
		bookA(s)
	}},
	{"digests differ", OneOrder, func(s *script) {
		s.op(2, "y", Op{Kind: ReadStatus, Code: http.StatusOK, Status: &Status{Commit: 1, Digest: "other"}})
	}},
	{"a committed result changes", Final, func(s *script) {
		bookA(s)
		s.read(1, "x", Result{ID: "a", State: Committed, Commit: 2, Outcome: Rejected})
	}},
	{"a tentative hold is shown as committed", Final, func(s *script) {
		s.book(2, "y", "b", 1)
		s.calendar(2, "y", Tentative, hold("b", 1, Committed))
		bookA(s)
		s.commit("b", Rejected)
	}},
	{"a calendar mixes two states", Final, func(s *script) {
		bookA(s)
		cancelA(s)
		s.commit("c", Applied)
		s.book(1, "x", "b", 5)
		s.commit("b", Booked, slot(5))
		s.calendar(2, "y", Committed, hold("a", 1, Committed), hold("b", 5, Committed))
	}},
	{"a booking has slots that it never got", Final, func(s *script) {
		bookA(s)
		s.op(2, "y", bookingRead("a", Booking{Status: Active, State: Committed, Slots: []Slot{slot(5)}, Version: "a"}))
	}},
	{"a client misses its write", OwnWrites, func(s *script) {
		bookA(s)
		s.miss(1, "y", "a")
	}},
	{"a client misses its cancel", OwnWrites, func(s *script) {
		bookA(s)
		cancelA(s)
		s.commit("c", Applied)
		s.op(1, "y", bookingRead("a", Booking{Status: Active, State: Committed, Slots: []Slot{slot(1)}, Version: "a"}))
	}},
	{"a committed result turns tentative", OwnWrites, func(s *script) {
		s.read(2, "x", bookA(s))
		s.read(2, "y", tentative("a", Booked, slot(1)))
	}},
	{"a calendar goes backward", OwnWrites, func(s *script) {
		bookA(s)
		s.calendar(2, "x", Committed, hold("a", 1, Committed))
		s.calendar(2, "y", Tentative)
	}},
	{"the log goes backward", OwnWrites, func(s *script) {
		s.read(2, "x", bookA(s))
		s.op(2, "y", Op{Kind: ReadLog, After: 1, Code: http.StatusOK})
	}},
	{"a write is refused", AlwaysWritable, func(s *script) { s.op(1, "x", refusal(booking("a", 1), http.StatusServiceUnavailable)) }},
	{"a write hangs", AlwaysWritable, func(s *script) { s.op(1, "x", refusal(booking("a", 1), 0)) }},
	{"a retry gets 409", AlwaysWritable, func(s *script) {
		bookA(s)
		s.op(1, "y", refusal(booking("a", 1), http.StatusConflict))
	}},
	{"settling is late", Settles, func(s *script) { s.quiet = SettleLimit + time.Second }},
	{"the largest backlog that is promised settles late", Settles, func(s *script) { s.quiet, s.linkFloor = SettleLimit+time.Second, BacklogLimit }},
	{"a larger one takes more than the link's time for the excess", Settles, func(s *script) {
		s.quiet, s.linkFloor = SettleLimit+time.Minute+time.Second, BacklogLimit+time.Minute
	}},
	{"a write stays tentative", Settles, func(s *script) {
		s.end = func(agreed []Status) []Status {
			agreed[1].Tentative = 1
			return agreed
		}
	}},
	{"the log books twice", NoDoubleBook, func(s *script) {
		s.book(1, "x", "a", 23)
		s.book(2, "y", "b", 24)
		s.commit("a", Booked, slot(23))
		s.commit("b", Booked, slot(24))
	}},
	{"a tentative view books twice", NoDoubleBook, func(s *script) {
		bookA(s)
		s.book(2, "y", "b", 2)
		s.commit("b", Rejected)
		s.calendar(2, "y", Tentative, hold("a", 1, Committed), hold("b", 2, Tentative))
	}},
	{"a free resource is denied", Rules, func(s *script) {
		s.book(1, "x", "a", 1)
		s.commit("a", Rejected)
	}},
	{"one replica's writes swap", Causality, func(s *script) {
		s.book(2, "x", "b", 5)
		bookA(s)
		s.commit("b", Booked, slot(5))
	}},
	{"a write outlives one that its origin held", Causality, func(s *script) {
		s.book(2, "x", "b", 5)
		bookA(s)
		s.restart("x", Wipe, "")
	}},
	{"a replica behind the session doesn't say pending", Causality, func(s *script) {
		s.book(1, "y", "b", 5)
		bookA(s)
		s.commit("b", Booked, slot(5))
	}},
	{"a write that waited overtakes one that the replica had covered", Causality, func(s *script) {
		s.book(1, "x", "a", 1)
		s.book(1, "y", "retried", 9)
		s.book(2, "z", "retried", 9)
		s.commit("retried", Booked, slot(9))
		s.await(1, "y", "b", 5)
		s.commit("a", Booked, slot(1))
	}},
	{"a write that waited is taken under an id that the replica knows", ExactlyOnce, func(s *script) {
		bookA(s)
		s.lose(2, "x", 5, s.commit("a", Conflict))
	}},
	{"a conflict is final before an earlier commit was sent", OneOrder, func(s *script) {
		bookA(s)
		s.commit("b", Booked, slot(9))
		s.lose(2, "y", 5, s.commit("a", Conflict))
		s.book(3, "z", "b", 9)
	}},
	{"a write that is known to have won is called a conflict", OwnWrites, func(s *script) {
		s.book(2, "y", "a", 5)
		s.read(1, "x", bookA(s))
		s.lose(1, "x", 1, tentative("a", Conflict))
		s.commit("a", Conflict)
	}},
	{"a conflict lists one that never was", Final, func(s *script) {
		bookA(s)
		lost := s.commit("a", Conflict)
		lost.Conflicts = []uint64{1}
		s.lose(2, "y", 5, lost)
	}},
	{"a conflict has no state", Contract, func(s *script) {
		bookA(s)
		s.lose(2, "y", 5, Result{ID: "a", Outcome: Conflict})
		s.commit("a", Conflict)
	}},
	{"a read fails", Contract, func(s *script) { s.op(1, "x", Op{Kind: ReadResult, Code: http.StatusInternalServerError}) }},
	{"a replica exits", StaysUp, func(s *script) { s.fault(Exit, "x", "panic") }},
}

func TestCatchesViolations(t *testing.T) {
	for _, v := range violations {
		t.Run(v.name, func(t *testing.T) {
			s := newScript()
			v.play(s)
			if report := mustCheck(t, s.finish()); report.Broken[v.broken] == 0 {
				t.Errorf("%q was not found broken; found %+v", v.broken, report.Examples)
			}
		})
	}
}

var allowed = []struct {
	name    string
	excused int
	play    func(s *script)
}{
	{"a wipe destroys the only copy", 1, func(s *script) {
		s.book(1, "x", "a", 1)
		s.restart("x", Wipe, "")
		s.op(1, "x", Op{Kind: ReadResult, Key: "a", Code: http.StatusServiceUnavailable})
		s.op(1, "x", Op{Kind: ResetSession, Code: http.StatusOK})
		s.miss(1, "x", "a")
		s.book(1, "x", "b", 1)
		s.commit("b", Booked, slot(1))
	}},
	{"a restore goes back to before the write", 1, func(s *script) {
		s.restart("x", Copy, "backup")
		s.book(1, "x", "a", 1)
		s.restart("x", Restore, "backup")
	}},
	{"a tentative winner loses", 0, func(s *script) {
		s.book(2, "y", "b", 1)
		s.calendar(2, "y", Tentative, hold("b", 1, Tentative))
		bookA(s)
		s.read(2, "y", s.commit("b", Rejected))
		s.calendar(2, "y", Committed, hold("a", 1, Committed))
		s.calendar(3, "z", Committed)
	}},
	{"a tentative cancel hides a committed hold", 0, func(s *script) {
		s.read(1, "x", bookA(s))
		cancelA(s)
		s.commit("c", Applied)
		s.calendar(1, "x", Tentative)
		s.calendar(1, "x", Committed, hold("a", 1, Committed))
	}},
	{"an unanswered write and its retry are both logged", 0, func(s *script) {
		s.fault(Kill, "y", "")
		s.op(1, "y", refusal(booking("a", 1), 0))
		bookA(s)
		s.commit("a", Duplicate)
	}},
	{"a write is told that it has lost its id", 0, func(s *script) {
		bookA(s)
		s.lose(2, "y", 5, s.commit("a", Conflict))
	}},
	{"an id is reused", 0, func(s *script) {
		s.book(2, "y", "a", 5)
		bookA(s)
		s.commit("a", Conflict)
		s.op(3, "x", refusal(booking("a", 9), http.StatusConflict))
	}},
	{"a write that was pending is answered once it has committed", 0, func(s *script) {
		s.book(1, "x", "a", 1)
		s.await(1, "y", "b", 5)
		s.commit("a", Booked, slot(1))
	}},
	{"a roaming client's writes swap", 0, func(s *script) {
		bookA(s)
		s.submit(1, "y", booking("b", 5), tentative("b", Pending))
		s.submit(1, "z", cancel("c", "b"), tentative("c", Pending))
		s.commit("c", Applied)
		s.commit("b", Rejected)
		s.log[len(s.log)-1].Result.Cause = "cancelled"
	}},
}

func TestAllowsWhatThePromisesAllow(t *testing.T) {
	for _, a := range allowed {
		t.Run(a.name, func(t *testing.T) {
			s := newScript()
			a.play(s)
			if report := mustCheck(t, s.finish()); report.Violations > 0 || report.Excused != a.excused {
				t.Errorf("excused %d, want %d; violations: %+v", report.Excused, a.excused, report.Examples)
			}
		})
	}
}

func TestARunThatExcusesOverOneInAHundredProvesNothingAboutP1(t *testing.T) {
	for acknowledged, inconclusive := range map[int]bool{99: true, 100: false} {
		s := newScript()
		for i := range acknowledged - 2 { // the script begins with one write, and ends with the lost one
			s.await(1, "office", fmt.Sprint("kept-", i), Minute(2*i))
		}
		s.book(2, "x", "lost", 1)
		s.restart("x", Wipe, "")
		r := mustCheck(t, s.finish())
		if r.Violations > 0 || r.Excused != 1 || r.Acknowledged != acknowledged || strings.Contains(r.Inconclusive, "proves nothing about P1") != inconclusive {
			t.Errorf("with 1 of %d writes lost, the report is %+v", acknowledged, r)
		}
	}
}

func TestCounterexampleTellsTheStory(t *testing.T) {
	s := newScript()
	bookA(s)
	s.restart("x", Remark, "")
	s.miss(2, "x", "a")
	record := s.finish()
	var text strings.Builder
	if err := mustCheck(t, record).Explain(&text, record); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{string(Durable), `"kind":"submit"`, "-- kill x", `"code":404`, "final log"} {
		if !strings.Contains(text.String(), want) {
			t.Errorf("no %q in:\n%s", want, &text)
		}
	}
}

func writeRecord(t testing.TB, events int) string {
	path := filepath.Join(t.TempDir(), "record")
	recorder, err := Create(path)
	if err != nil {
		t.Fatal(err)
	}
	for i := range events {
		recorder.Add(Event{Op: &Op{Client: i, Kind: Submit, Writes: []client.Write{booking("a", 1)}, Holds: []Hold{hold("a", 1, Committed)}}})
	}
	if err := recorder.Close(); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestRecordKeepsOrder(t *testing.T) {
	const events = 10_000 // several chunks
	next := 0
	err := File(writeRecord(t, events))(func(e *Event) {
		if e.Op.Client != next || e.Op.Holds[0] != hold("a", 1, Committed) {
			t.Errorf("event %d is %s", next, show(e))
		}
		next++
	})
	if err != nil || next != events {
		t.Fatalf("read %d of %d events: %v", next, events, err)
	}
}

func FuzzFile(f *testing.F) {
	seed, err := os.ReadFile(writeRecord(f, 3))
	if err != nil {
		f.Fatal(err)
	}
	f.Add(seed)
	f.Add(seed[:len(seed)/2])
	f.Fuzz(func(t *testing.T, data []byte) {
		path := filepath.Join(t.TempDir(), "record")
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		_ = File(path)(func(*Event) {}) // any error will do, but no panic or hang
	})
}
