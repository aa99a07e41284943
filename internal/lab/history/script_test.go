package history

import (
	"net/http"
	"testing"
	"time"

	"emberline/client"
)

// A script is a hand-made record. Its requests follow each other, and all are for the one resource T-1.
type script struct {
	events []Event
	log    []Entry
	// end is what the replicas report once all is calm, after quiet.
	end              func(agreed []Status) []Status
	quiet, linkFloor time.Duration
	idle             time.Duration // that has passed without an event
}

// newScript begins with T-1 in service as commit 1.
func newScript() *script {
	s := &script{end: func(agreed []Status) []Status { return agreed }}
	put := client.Write{ID: "put", PutResource: &client.Resource{ID: "T-1", Kind: "tender", InService: true}}
	s.submit(0, "office", put, tentative("put", Applied))
	s.commit("put", Applied)
	return s
}

func (s *script) now() time.Duration {
	return s.idle + time.Duration(len(s.events)+1)*time.Millisecond
}

func (s *script) add(e Event) {
	e.At = s.now()
	s.events = append(s.events, e)
}

func (s *script) op(by int, at string, op Op) {
	op.Client, op.Replica, op.Call = by, at, s.now()-time.Microsecond
	s.add(Event{Op: &op})
}

func (s *script) fault(action Action, replica, detail string) {
	s.add(Event{Fault: &Fault{action, replica, detail}})
}

// restart kills a replica, does something to its disk if asked, and starts it.
func (s *script) restart(replica string, meanwhile Action, detail string) {
	s.fault(Kill, replica, "")
	s.fault(meanwhile, replica, detail)
	s.fault(Start, replica, "")
}

func (s *script) submit(by int, at string, w client.Write, r Result) {
	s.op(by, at, Op{Kind: Submit, Writes: []client.Write{w}, Code: http.StatusOK, Results: []Result{r}})
}

// book has T-1 tentatively booked for an hour.
func (s *script) book(by int, at, id string, hour Minute) {
	s.submit(by, at, booking(id, hour), tentative(id, Booked, slot(hour)))
}

func (s *script) read(by int, at string, r Result) {
	s.op(by, at, Op{Kind: ReadResult, Key: r.ID, Code: http.StatusOK, Results: []Result{r}})
}

func (s *script) miss(by int, at, id string) {
	s.op(by, at, Op{Kind: ReadResult, Key: id, Code: http.StatusNotFound})
}

func (s *script) calendar(by int, at, view string, holds ...Hold) {
	s.op(by, at, Op{Kind: ReadCalendar, Key: "T-1", CommittedView: view == Committed, Window: Window{0, 3 * minutesPerDay}, Code: http.StatusOK, Holds: holds})
}

// commit appends to the final log.
func (s *script) commit(id, outcome string, slots ...Slot) Result {
	r := Result{ID: id, State: Committed, Commit: uint64(len(s.log) + 1), Outcome: outcome, Slots: slots}
	if !r.firstChoice() {
		r.Cause = "held"
	}
	s.log = append(s.log, Entry{Commit: r.Commit, Position: client.Position{Seq: r.Commit}, Result: r})
	return r
}

// finish ends the run and returns its record.
func (s *script) finish() Record {
	s.fault(Calm, "", "")
	status := Status{Commit: uint64(len(s.log)), Digest: "final"}
	s.events = append(s.events,
		Event{At: s.now() + s.quiet, Settled: s.end([]Status{status, status}), LinkFloor: s.linkFloor},
		Event{At: s.now() + s.quiet, Log: s.log})
	return func(visit func(*Event)) error {
		for i := range s.events {
			visit(&s.events[i])
		}
		return nil
	}
}

func mustCheck(t *testing.T, record Record) *Report {
	t.Helper()
	report, err := Check(record)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func window(hour Minute) Window { return Window{hour * 60, hour*60 + 90} }

func slot(hour Minute) Slot { return Slot{Resource: "T-1", Window: window(hour)} }

func hold(id string, hour Minute, state string) Hold { return Hold{id, window(hour), state} }

func needs(hour Minute) []client.Need {
	return []client.Need{{Resource: "T-1", Start: window(hour).Start.Time(), End: window(hour).End.Time()}}
}

func booking(id string, hour Minute) client.Write {
	return client.Write{ID: id, Book: &client.Book{Needs: needs(hour)}}
}

func cancel(id, booking string) client.Write {
	return client.Write{ID: id, Cancel: &client.Cancel{Booking: booking}}
}

func tentative(id, outcome string, slots ...Slot) Result {
	return Result{ID: id, State: Tentative, Outcome: outcome, Slots: slots}
}
