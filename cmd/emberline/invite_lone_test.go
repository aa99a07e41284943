package main

import (
	"strings"
	"testing"
)

func TestLoneReplicasNeedEveryVoterUpgraded(t *testing.T) {
	fleet := knownFleet{releases: map[string]string{"hq": "0.4.0", "east": "0.3.1", "west": "", "removed": "0.3.1"}}
	if err := fleet.admit([]string{"t1"}, []string{"hq", "east", "west"}); err == nil || !strings.Contains(err.Error(), "upgrade and start east and west first") {
		t.Errorf("beside old voters: %v", err)
	}
	if err := fleet.admit([]string{"t1"}, []string{"hq"}); err != nil {
		t.Errorf("beside one that is no longer a voter: %v", err)
	}
}
