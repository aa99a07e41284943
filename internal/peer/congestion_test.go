package peer

import (
	"testing"
	"time"
)

func TestBBRIsRestartedOnlyWhileItHasNothingToDrainOrRemember(t *testing.T) {
	began, calm, backedUp, narrowed := time.Now(), path{}, path{unsent: bulkBytesMin}, path{narrowed: true}
	s := starter{startedAt: began}
	for _, send := range []struct {
		second  time.Duration
		path    path
		restart bool
	}{
		{3, calm, false}, {6, calm, true}, {9, calm, false}, {10, calm, true},
		{14, backedUp, false}, {15, calm, false}, {16, backedUp, false}, {18, calm, true},
		{22, narrowed, false}, {23, calm, true},
	} {
		if s.restarts(send.path, began.Add(send.second*time.Second)) != send.restart {
			t.Fatalf("at second %d on %+v: want a restart: %v", send.second, send.path, send.restart)
		}
	}
}
