// Package long keeps the slow tests behind the build tag of its name, so that a plain go test takes a few minutes.
package long

import (
	"flag"
	"os"
	"strings"
	"testing"
)

// Only skips a test that takes more than a few seconds, unless the tag is given.
func Only(t testing.TB) {
	t.Helper()
	if !tagged {
		t.Skip("it runs with -tags long")
	}
}

// Tagged reports whether the tag is given.
func Tagged() bool { return tagged }

// OnlyBut has a package whose tests are slow together run just the named ones, unless the tag or -run is given.
// It is for TestMain.
func OnlyBut(names ...string) {
	flag.Parse()
	if run := flag.Lookup("test.run").Value; !tagged && run.String() == "" {
		_ = run.Set("^(" + strings.Join(names, "|") + ")$") // any string will do
	}
}

// Sweeps reports whether to run sweeps at the size that CI does. With -short as well as the tag,
// the slow tests run but the sweeps stay small, which suits the race detector.
func Sweeps() bool { return tagged && !testing.Short() }

// Exhaustive reports whether to run all the seeds of even the costliest searches. That takes the tag and
// EMBERLINE_EXHAUSTIVE=1, which .ci/sweep sets.
func Exhaustive() bool { return Sweeps() && exhaustive }

// exhaustive is read before any TestMain, which may clear the environment.
var exhaustive = os.Getenv("EMBERLINE_EXHAUSTIVE") == "1"

// Count returns how many seeds a costly search runs: few by default, more with the tag, and all if it is Exhaustive.
func Count(few, more, all int) int {
	switch {
	case Exhaustive():
		return all
	case Sweeps():
		return more
	}
	return few
}
