package main

import (
	"strings"
	"testing"
)

func TestARefusedInvitationListsEveryNameThatIsTaken(t *testing.T) {
	lone := map[string]bool{"t1": true, "t2": true}
	fleet := knownFleet{live: lone, lone: lone, sites: map[string]bool{"ridge": true}}
	err := fleet.admit([]string{"t1", "T2", "t3", "Ridge"}, false)
	for _, want := range []string{"t1 is enrolled already", "T2 is enrolled already as t2", "Ridge is the name of a camp"} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("the error lacks %q: %v", want, err)
		}
	}
	if err := fleet.admit([]string{"t1", "t3"}, true); err != nil {
		t.Errorf("with --replace: %v", err)
	}
}
