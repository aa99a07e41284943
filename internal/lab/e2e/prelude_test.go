package e2e

import (
	"errors"
	"regexp"
	"slices"
	"strconv"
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
	before, _, err := l.Traffic("camp-1")
	l.must(errors.Join(err, l.Heal("camp-1")))
	l.expectCommittedOnce(backlog...)
	sent := regexp.MustCompile(`sending a prelude.* bytes=(\d+)`).FindStringSubmatch(l.logOf("camp-1-server"))
	if sent == nil {
		t.Fatal("there was no prelude")
	}
	size, _ := strconv.ParseUint(sent[1], 10, 64)
	after, _, err := l.Traffic("camp-1")
	if l.must(err); after-before < size {
		t.Errorf("the uplink has carried %d bytes, so benchmarks would miss a prelude of %d", after-before, size)
	}
	for _, trouble := range []string{"prelude", "bad frame", "refusing"} {
		if strings.Contains(l.logOf("voter-1"), trouble) {
			t.Errorf("the voter's log has %q", trouble)
		}
	}
}
