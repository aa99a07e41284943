package clustertest

import (
	"os"
	"path/filepath"
	"testing"
)

// BuildRacing compiles emberline with the race detector, and fails the test if any process that it starts reports a race.
// The flag -race of go test reaches only the test's own process.
func BuildRacing(t *testing.T) (binary string) {
	t.Helper()
	binary, err := BuildFrom(".", t.TempDir(), "-race")
	if err != nil {
		t.Fatal(err)
	}
	reports := t.TempDir()
	t.Setenv("GORACE", "log_path="+filepath.Join(reports, "race"))
	t.Cleanup(func() {
		files, err := os.ReadDir(reports)
		if err != nil {
			t.Error(err)
		}
		for _, f := range files {
			report, err := os.ReadFile(filepath.Join(reports, f.Name()))
			t.Errorf("a replica reported a race (%v):\n%.8000s", err, report)
		}
	})
	return binary
}
