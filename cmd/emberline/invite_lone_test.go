package main

import (
	"strings"
	"testing"
)

func TestLoneReplicasNeedEveryVoterUpgraded(t *testing.T) {
	fleet := knownFleet{releases: map[string]string{"hq": "0.4.0", "east": "0.3.1", "west": "", "removed": "0.3.1"}}
	if err := fleet.admit([]string{"t1"}, []string{"hq", "east", "west"}, false); err == nil || !strings.Contains(err.Error(), "upgrade and start east and west first") {
		t.Errorf("beside old voters: %v", err)
	}
	if err := fleet.admit([]string{"t1"}, []string{"hq"}, false); err != nil {
		t.Errorf("beside one that is no longer a voter: %v", err)
	}
}

func TestARefusedInvitationListsEveryNameThatIsTaken(t *testing.T) {
	lone := map[string]bool{"t1": true, "t2": true}
	fleet := knownFleet{live: lone, lone: lone, sites: map[string]bool{"ridge": true}}
	err := fleet.admit([]string{"t1", "T2", "t3", "Ridge"}, nil, false)
	for _, want := range []string{"t1 is enrolled already", "T2 is enrolled already as t2", "Ridge is the name of a camp"} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("the error lacks %q: %v", want, err)
		}
	}
	if err := fleet.admit([]string{"t1", "t3"}, nil, true); err != nil {
		t.Errorf("with --replace: %v", err)
	}
}
