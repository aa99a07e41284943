package e2e

import (
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/internal/lab/cluster"
	"emberline/internal/lab/link"
	"emberline/internal/long"
)

// A camp sends its backlog before the voter has said what it holds. A link that fails on that
// is replaced by another, so only the logs would show it.
func TestLongBacklogGoesUpAfterALongAbsence(t *testing.T) {
	if !long.Sweeps() {
		t.Skip("it waits out a long absence")
	}
	const longAbsence = 16 * time.Second
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	l.must(l.Cut("camp-1"))
	l.must(l.Kill(campServer)) // sooner than waiting for its link to fall silent
	l.start(campServer)
	away := time.After(longAbsence)
	backlog := bookFlights("helitack", 18_000)
	for batch := range slices.Chunk(backlog, 1000) {
		l.submitAll(l.at(campServer), batch)
	}
	<-away

	l.must(l.SetLink("camp-1", link.Profile{RoundTrip: 600 * time.Millisecond}))
	l.must(l.Heal("camp-1"))
	l.expectCommittedOnce(backlog...)
	for _, trouble := range []string{"bad frame", "refusing"} {
		if strings.Contains(l.logOf("voter-1"), trouble) {
			t.Errorf("the voter's log has %q", trouble)
		}
	}
}
