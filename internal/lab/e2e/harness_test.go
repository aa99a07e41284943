package e2e

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/lab/cluster/clustertest"
	"emberline/internal/long"
	"emberline/internal/trust"
)

// patience is P7's bound, and ends every other wait as well.
const patience = time.Minute

const campServer, campLaptop = "camp-1-server", "camp-1-laptop-1"

var emberline string // the binary under test

func TestMain(m *testing.M) {
	long.OnlyBut(
		"TestDemo", "TestBlindClashMovesOneBookingToItsFallback", "TestKeepGivesACrewWhatItWasShown", "TestRetryAtAnotherReplicaBooksOnce",
		"TestSessionHoldsAtAnotherReplica", "TestStreamTellsWhatOthersDoToABooking", "TestLaptopsCarryOnWithoutTheirCampServer",
		"TestLaptopDrivesItsCampsWritesOut", "TestPrimaryKilledMidStream", "TestPrimaryIsHandedOver", "TestDamagedTentativeWritesAreSalvaged",
		"TestThiefCanCarryCommitsButNotMakeOrAlterThem", "TestCommandLineMistakes", "TestImportBooksWhatIsFreeAndNothingTwice", "TestAPlanFromAFile",
	)
	// Whoever has just tried the demo has its address and token exported, and commands would use them.
	for _, setting := range os.Environ() {
		if name, _, _ := strings.Cut(setting, "="); strings.HasPrefix(name, "EMBERLINE_") {
			os.Unsetenv(name)
		}
	}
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
	os.Setenv("EMBERLINE_COUNTER_DIR", dir)
	if emberline, err = clustertest.Build(dir); err != nil {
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
	return startLab(t, spec)
}

// upAlone is for a test that allows no election. All labs' links run in this process, which
// another test's large allocations can stop for a second under the race detector. Other programs
// can hold a voter up for as long, and the rest must then take it for dead.
// It is also for one that needs a link's full rate, which a link that keeps stopping doesn't have.
// Name such a test in .ci/run, which runs no other package beside it.
func upAlone(t *testing.T, spec cluster.Spec) *lab {
	goFirst(t)
	return startLab(t, spec)
}

func startLab(t *testing.T, spec cluster.Spec) *lab {
	spec.Dir, spec.Binary, spec.Link = t.TempDir(), cmp.Or(spec.Binary, emberline), "leo"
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
		log, _ := os.ReadFile(l.logPath(r.Name))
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
	return client.New(configFor(l.replica(name).URL, l.Token))
}

func configFor(url, token string) client.Config {
	return client.Config{URLs: []string{url}, Token: token, Attempts: 1, Patience: patience}
}

func (l *lab) identityDir(name string) string { return filepath.Join(l.dir, "identities", name) }
func (l *lab) logPath(name string) string     { return filepath.Join(l.dir, "logs", name+".log") }

func (l *lab) logOf(name string) string {
	l.t.Helper()
	log, err := os.ReadFile(l.logPath(name))
	l.must(err)
	return string(log)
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

func (l *lab) running() []string {
	var names []string
	for _, r := range l.Replicas() {
		if r.Running {
			names = append(names, r.Name)
		}
	}
	return names
}

func (l *lab) authority() *trust.Authority {
	l.t.Helper()
	authority, err := trust.LoadAuthority(filepath.Join(l.dir, "authority"))
	l.must(err)
	return authority
}

// keepWriting makes one write after another until it is stopped. None may fail.
func (l *lab) keepWriting(name, crew string) (stop func() []client.Write) {
	c, stopped := l.at(name), make(chan struct{})
	var made []client.Write
	var writer sync.WaitGroup
	writer.Go(func() {
		for {
			w := bookFlights(crew, 1)[0]
			w.ID = fmt.Sprint(crew, ":", len(made)+1)
			if _, err := c.Submit(l.t.Context(), w); err != nil {
				l.t.Errorf("%s refused %s: %v", name, w.ID, err)
				return
			}
			made = append(made, w)
			select {
			case <-stopped:
				return
			default:
			}
		}
	})
	stop = sync.OnceValue(func() []client.Write {
		close(stopped)
		writer.Wait()
		return made
	})
	l.t.Cleanup(func() { stop() })
	return stop
}
