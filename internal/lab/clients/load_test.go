package clients

import (
	"slices"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"emberline/client"
	"emberline/internal/lab/cluster"
)

const (
	writesPerFault = 200             // are acknowledged between one fault and the next
	frozenFor      = 3 * time.Second // longer than the load program's patience
)

// A told is a line from the load program: something that its client was told, in that order.
type told struct {
	Kind   string        `json:"kind"` // written, read, event, reread (after its event) or paged; or stopped, once the workers have
	Result client.Result `json:"result"`
}

// testLoad takes each voter in turn from under a busy client, and checks what the client was told
// against the log. A call that fails ends the program, and so does a read that misses its own write.
func (k kit) testLoad(t *testing.T) {
	l, ctx := k.up(t, cluster.Spec{Voters: 3}), t.Context()
	p := k.start(t, "load", l)
	a, b, c := l.voters[0].Name, l.voters[1].Name, l.voters[2].Name
	// A voter returns at once: it may hold the only copy of a write, for which the session's reads wait.
	crash := func(name string) { check(l.Kill(name)); check(l.Start(ctx, name)) }
	freeze := func(name string) { check(l.Pause(name)); time.Sleep(frozenFor); check(l.Resume(name)) }
	faults := []func(){
		func() { crash(a) },
		func() { freeze(b) },
		func() { crash(c) },
		func() { freeze(a) },
		func() { crash(b) },
		func() { p.stdin.Close() },
	}

	// The program must not wait for its output to be read while a fault lasts.
	lines := make(chan told, 1<<16)
	go func() {
		defer close(lines)
		for p.lines.Scan() {
			var line told
			check(json.Unmarshal(p.lines.Bytes(), &line))
			lines <- line
		}
	}()
	var record []told
	written := 0
	for line := range lines {
		record = append(record, line)
		switch line.Kind {
		case "written":
			if written++; written >= writesPerFault && len(lines) == 0 && len(faults) > 0 {
				faults[0]()
				faults, written = faults[1:], -len(lines) // what came during the fault does not count
			}
		case "stopped":
			l.settle(t)
			must(l.admin.Submit(ctx, client.Write{ID: "end", Cancel: &client.Cancel{Booking: "nobody:1"}}, final))
		}
	}
	p.wait()
	checkRecord(t, record, must(client.Collect(l.admin.Results(ctx, 0))))
}

// settle waits until every copy of every write is committed.
func (l lab) settle(t *testing.T) {
	for _, url := range l.urls() {
		for began := time.Now(); must(l.admin.At(url).Status(t.Context())).Tentative > 0; time.Sleep(50 * time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatalf("%s still has tentative writes", url)
			}
		}
	}
}

func checkRecord(t *testing.T, record []told, entries []client.Entry) {
	var log []client.Result
	owner, copies := map[string]client.Result{}, 0
	for _, e := range entries {
		log = append(log, e.Result)
		if e.Result.Outcome == client.Duplicate {
			copies++
		} else if _, twice := owner[e.Result.ID]; twice {
			t.Errorf("%s took effect twice, or lost its id: %+v", e.Result.ID, e.Result)
		} else {
			owner[e.Result.ID] = e.Result
		}
	}

	wording := cmpopts.IgnoreFields(client.Result{}, "Reason")
	by := map[string][]client.Result{}
	for _, line := range record {
		r := line.Result
		by[line.Kind] = append(by[line.Kind], r)
		if line.Kind == "reread" && r.State != client.Committed {
			t.Errorf("a read went back on an event: %+v", r)
		}
		if line.Kind != "written" && line.Kind != "read" && line.Kind != "reread" {
			continue
		}
		logged, found := owner[r.ID]
		if !found || r.State == client.Committed && !cmp.Equal(r, logged, wording) {
			t.Errorf("%s %+v, but the log has %+v", line.Kind, r, logged)
		}
	}
	if booked := len(slices.DeleteFunc(slices.Clone(log), func(r client.Result) bool { return r.Outcome != client.Booked })); booked != len(by["written"]) {
		t.Errorf("%d calls made %d bookings", len(by["written"]), booked)
	}
	const ours = 3 // the two tenders, and the write that marks the end
	if ids := len(owner) - ours; ids != len(by["written"]) {
		t.Errorf("%d calls were logged under %d ids", len(by["written"]), ids)
	}
	for _, kind := range []string{"event", "paged"} {
		if diff := cmp.Diff(log, by[kind], wording); diff != "" {
			t.Errorf("each entry of the log should be %q once, in order:\n%s", kind, diff)
		}
	}
	t.Logf("%d writes, %d reads after an event, and %d retries that became a second copy", len(by["written"]), len(by["reread"]), copies)
}
