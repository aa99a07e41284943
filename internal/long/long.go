// Package long keeps the slow tests behind the build tag of its name, so that a plain go test takes a few minutes.
package long

import "testing"

// Only skips a test that takes more than a few seconds, unless the tag is given.
func Only(t testing.TB) {
	t.Helper()
	if !tagged {
		t.Skip("it runs with -tags long")
	}
}

// Sweeps reports whether to run everything at its full size. With -short as well as the tag,
// the slow tests run but the sweeps stay small, which suits the race detector.
func Sweeps() bool { return tagged && !testing.Short() }
