package torture

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"emberline/internal/lab/cluster"
	"emberline/internal/lab/cluster/clustertest"
	"emberline/internal/long"
)

func TestShortRunKeepsThePromises(t *testing.T) {
	if !long.Sweeps() {
		t.Skip("runs real processes")
	}
	shortRun(t, Config{Duration: 15 * time.Second})
}

func TestShortFencedRunKeepsThePromises(t *testing.T) {
	if !long.Sweeps() {
		t.Skip("runs real processes")
	}
	if report := shortRun(t, Config{Duration: 15 * time.Second, Fenced: true}); report.Fenced+report.Spared == 0 {
		t.Errorf("no fault aimed at a disk: %v", report.FaultKinds)
	}
}

func TestRolloutKeepsThePromises(t *testing.T) {
	if !long.Sweeps() {
		t.Skip("runs real processes")
	}
	next, err := clustertest.BuildNext(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	kinds := shortRun(t, Config{Duration: 40 * time.Second, Next: next}).FaultKinds
	if kinds["upgrade"] == 0 || kinds["roll back"] == 0 {
		t.Errorf("the run tested too little: %v", kinds)
	}
}

func shortRun(t *testing.T, cfg Config) *Report {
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

	cfg.Lab = cluster.Spec{Dir: dir, Binary: binary, Voters: 3, Camps: 2, Laptops: 1, Link: "leo", KeepLog: 100}
	cfg.Rate, cfg.Seed = 200, 1
	cfg.Log = slog.New(slog.NewTextHandler(t.Output(), nil))
	report, err := Run(t.Context(), cfg)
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
