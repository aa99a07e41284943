package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
)

// patience is P7's bound, and ends every other wait as well.
const patience = time.Minute

var emberline string // the binary under test

func TestMain(m *testing.M) {
	if err := buildAndRun(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func buildAndRun(m *testing.M) error {
	dir, err := os.MkdirTemp("", "emberline-e2e-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if emberline, err = cluster.Build(dir); err != nil {
		return err
	}
	m.Run()
	return nil
}

// A lab is a cluster whose helpers fail the test on any error.
type lab struct {
	*cluster.Cluster
	t   *testing.T
	dir string
}

// up starts a cluster on quick links, with the fleet committed everywhere.
func up(t *testing.T, spec cluster.Spec) *lab {
	t.Parallel()
	spec.Dir, spec.Binary, spec.Link = t.TempDir(), emberline, "leo"
	c, err := cluster.Up(t.Context(), spec)
	if err != nil {
		t.Fatal(err)
	}
	l := &lab{Cluster: c, t: t, dir: spec.Dir}
	t.Cleanup(func() {
		l.must(c.Down())
		if t.Failed() {
			l.showLogs()
		}
	})
	l.submitAll(l.at("voter-1"), fleet())
	l.settle()
	return l
}

func (l *lab) showLogs() {
	const linesShown = 25
	for _, r := range l.Replicas() {
		log, _ := os.ReadFile(filepath.Join(l.dir, "logs", r.Name+".log"))
		lines := strings.Split(string(log), "\n")
		l.t.Logf("%s:\n%s", r.Name, strings.Join(lines[max(0, len(lines)-linesShown):], "\n"))
	}
}

func (l *lab) must(err error) {
	l.t.Helper()
	if err != nil {
		l.t.Fatal(err)
	}
}

func (l *lab) replica(name string) cluster.Replica {
	l.t.Helper()
	r, err := l.Replica(name)
	l.must(err)
	return r
}

// at begins a new session with one replica. It never retries, so no refusal goes unseen.
func (l *lab) at(name string) *client.Client {
	l.t.Helper()
	return client.New(client.Config{URLs: []string{l.replica(name).URL}, Token: l.Token, Attempts: 1, Patience: patience})
}

func (l *lab) start(names ...string) {
	l.t.Helper()
	for _, name := range names {
		l.must(l.Start(l.t.Context(), name))
	}
}

func (l *lab) status(name string) client.Status {
	l.t.Helper()
	s, err := l.at(name).Status(l.t.Context())
	l.must(err)
	return s
}

func (l *lab) submit(c *client.Client, w client.Write) client.Result {
	l.t.Helper()
	r, err := c.Submit(l.t.Context(), w)
	l.must(err)
	return r
}

func (l *lab) submitAll(c *client.Client, writes []client.Write) {
	l.t.Helper()
	_, err := c.SubmitBatch(l.t.Context(), writes)
	l.must(err)
}

// result reads a write's result, as soon as the replica can serve the session.
func (l *lab) result(c *client.Client, id string) client.Result {
	l.t.Helper()
	r, err := c.Result(l.t.Context(), id, client.Timeout(patience))
	l.must(err)
	return r
}

func (l *lab) final(c *client.Client, id string) client.Result {
	l.t.Helper()
	r, err := c.Result(l.t.Context(), id, client.WaitCommitted(patience))
	l.must(err)
	if r.State != client.Committed {
		l.t.Fatalf("%s is still %s after %v", id, describe(r), patience)
	}
	return r
}

// expect compares a result with words such as "committed booked T-22/2".
func (l *lab) expect(r client.Result, want string) {
	l.t.Helper()
	if got := describe(r); got != want {
		l.t.Fatalf("%s is %q (%s), want %q", r.ID, got, r.Reason, want)
	}
}

func describe(r client.Result) string {
	words := fmt.Sprintf("%s %s", r.State, r.Outcome)
	for _, slot := range r.Slots {
		words += fmt.Sprintf(" %s/%d", slot.Resource, slot.Choice)
	}
	return words
}

// eventually polls until check has no complaint.
func eventually(t *testing.T, check func() error) {
	t.Helper()
	deadline := time.Now().Add(patience)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("after %v: %v", patience, err)
		}
		time.Sleep(25 * time.Millisecond)
	}
}

// settle waits until the named replicas, or else all that run, hold the same
// committed state and nothing tentative.
func (l *lab) settle(names ...string) {
	l.t.Helper()
	if len(names) == 0 {
		names = l.running()
	}
	eventually(l.t, func() error {
		first := l.status(names[0])
		for _, name := range names {
			s := l.status(name)
			if !s.Ready || s.Tentative > 0 || s.Commit != first.Commit {
				return fmt.Errorf("not settled:\n%+v\n%+v", first, s)
			}
			if s.Digest != first.Digest || s.Alarm != "" {
				l.t.Fatalf("replicas have diverged:\n%+v\n%+v", first, s)
			}
		}
		return nil
	})
}

func (l *lab) running() []string {
	var names []string
	for _, r := range l.Replicas() {
		if r.Running {
			names = append(names, r.Name)
		}
	}
	return names
}

// expectCommittedOnce settles, then checks that every running replica lists the
// same results without gaps, and that each of the writes took effect once.
func (l *lab) expectCommittedOnce(writes ...client.Write) {
	l.t.Helper()
	l.settle()
	names := l.running()
	first, effects := l.history(names[0])
	for _, w := range writes {
		if effects[w.ID] != 1 {
			l.t.Fatalf("%s took effect %d times", w.ID, effects[w.ID])
		}
	}
	for _, name := range names[1:] {
		if other, _ := l.history(name); !slices.Equal(first, other) {
			l.t.Fatalf("%s and %s list different results", names[0], name)
		}
	}
}

func (l *lab) history(name string) (lines []string, effects map[string]int) {
	l.t.Helper()
	effects = map[string]int{}
	for entry, err := range l.at(name).Results(l.t.Context(), 0, client.PageSize(10_000), client.Timeout(patience)) {
		l.must(err)
		if entry.Commit != uint64(len(lines)+1) {
			l.t.Fatalf("at %s, commit %d follows %d", name, entry.Commit, len(lines))
		}
		lines = append(lines, historyLine(entry))
		if entry.Result.Outcome != client.Duplicate {
			effects[entry.Result.ID]++
		}
	}
	return lines, effects
}

func historyLine(e client.Entry) string {
	return fmt.Sprint(e.Result.ID, e.Result.Outcome, e.Result.Slots)
}

// fleet has T-22 about 10 km from T-14, T-31 out of its reach, and a helicopter for bulk.
func fleet() []client.Write {
	var writes []client.Write
	for _, r := range []client.Resource{
		{ID: "T-14", Kind: "tender", Lat: 44.06, Lon: -121.31, InService: true},
		{ID: "T-15", Kind: "tender", Lat: 44.06, Lon: -121.31},
		{ID: "T-22", Kind: "tender", Lat: 44.15, Lon: -121.33, InService: true},
		{ID: "T-31", Kind: "tender", Lat: 44.30, Lon: -121.17, InService: true},
		{ID: "H-1", Kind: "helicopter", Lat: 44.09, Lon: -121.20, InService: true},
	} {
		writes = append(writes, client.Write{PutResource: &r})
	}
	return writes
}

var afternoon = time.Date(2027, time.August, 3, 14, 0, 0, 0, time.UTC)

// bookTender always wants the same afternoon: the first gets T-14/0, the second T-22/2, the third nothing.
func bookTender(id string) client.Write {
	return client.Write{ID: id, Book: &client.Book{Crew: "Engine 41", Needs: []client.Need{{
		Resource: "T-14",
		Start:    afternoon,
		End:      afternoon.Add(4 * time.Hour),
		Else:     []client.Fallback{{Resource: "T-15"}, {Kind: "tender", WithinKM: 20}},
	}}}}
}

// bookFlights books the helicopter hour after hour. Two crews that do so clash.
func bookFlights(crew string, count int) []client.Write {
	writes := make([]client.Write, count)
	for i := range writes {
		start := afternoon.Add(time.Duration(i) * time.Hour)
		writes[i] = client.Write{ID: fmt.Sprintf("%s:%d", crew, i+1), Book: &client.Book{
			Crew:  crew,
			Needs: []client.Need{{Resource: "H-1", Start: start, End: start.Add(time.Hour)}},
		}}
	}
	return writes
}
