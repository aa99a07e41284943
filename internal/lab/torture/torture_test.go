package torture

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"emberline/internal/lab/cluster"
	"emberline/internal/lab/cluster/clustertest"
)

func TestShortRunKeepsThePromises(t *testing.T) {
	if testing.Short() {
		t.Skip("runs real processes")
	}
	shortRun(t, 15*time.Second, "")
}

func TestRolloutKeepsThePromises(t *testing.T) {
	if testing.Short() {
		t.Skip("runs real processes")
	}
	next, err := clustertest.BuildNext(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	kinds := shortRun(t, 40*time.Second, next).FaultKinds
	if kinds["upgrade"] == 0 || kinds["roll back"] == 0 {
		t.Errorf("the run tested too little: %v", kinds)
	}
}

func shortRun(t *testing.T, duration time.Duration, next string) *Report {
	binary, err := clustertest.Build(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	dir, err := os.MkdirTemp("", "emberlab-torture-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the record and the replicas' logs are kept in %s", dir)
		} else if err := os.RemoveAll(dir); err != nil {
			t.Error(err)
		}
	})

	report, err := Run(t.Context(), Config{
		Lab:      cluster.Spec{Dir: dir, Binary: binary, Voters: 3, Camps: 2, Laptops: 1, Link: "leo", KeepLog: 100},
		Duration: duration,
		Next:     next,
		Rate:     200,
		Seed:     1,
		Log:      slog.New(slog.NewTextHandler(t.Output(), nil)),
	})
	if err != nil {
		t.Fatal(err)
	}
	if report.Violations > 0 {
		story, err := os.ReadFile(filepath.Join(dir, CounterexampleFile))
		t.Fatalf("%d violations (%v):\n%s", report.Violations, err, story)
	}
	if report.Faults == 0 || report.Commits <= aircraft+tenders+2*reserveSize+100 {
		t.Errorf("the run tested nothing: %d faults, %d commits", report.Faults, report.Commits)
	}
	return report
}
