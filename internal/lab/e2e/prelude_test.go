package e2e

import (
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/internal/lab/cluster"
	"emberline/internal/lab/link"
)

// A link that fails on its prelude is replaced by one without, so only the logs would show it.
func TestLongAbsenceEndsWithAPrelude(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits out a long absence")
	}
	const longAbsence = 16 * time.Second
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	l.must(l.Cut("camp-1"))
	l.must(l.Kill("camp-1-server")) // sooner than waiting for its link to fall silent
	l.start("camp-1-server")
	away := time.After(longAbsence)
	backlog := bookFlights("helitack", 18_000) // more than the prelude holds
	for batch := range slices.Chunk(backlog, 1000) {
		l.submitAll(l.at("camp-1-server"), batch)
	}
	<-away

	l.must(l.SetLink("camp-1", link.Profile{RoundTrip: 600 * time.Millisecond})) // a handshake worth filling
	l.must(l.Heal("camp-1"))
	l.expectCommittedOnce(backlog...)
	if !strings.Contains(l.logOf("camp-1-server"), "sending a prelude") {
		t.Error("there was no prelude")
	}
	for _, trouble := range []string{"prelude", "bad frame", "refusing"} {
		if strings.Contains(l.logOf("voter-1"), trouble) {
			t.Errorf("the voter's log has %q", trouble)
		}
	}
}
