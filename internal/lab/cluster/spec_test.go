package cluster

import (
	"strings"
	"testing"
)

func TestVotersAreSpreadOverTheOffices(t *testing.T) {
	for want, spec := range map[string]Spec{
		"1":     {Voters: 1},
		"123":   {Voters: 3},
		"11223": {Voters: 5},
		"112":   {Voters: 3, Offices: 2},
		"11122": {Voters: 5, Offices: 2},
	} {
		got := ""
		for voter := range spec.Voters {
			got += strings.TrimPrefix(spec.officeOf(voter), "office-")
		}
		if got != want {
			t.Errorf("%d voters with --offices %d sit in %s, not %s", spec.Voters, spec.Offices, got, want)
		}
	}
	if _, err := (Spec{Dir: "lab", Voters: 3, Offices: 4}).resolve(); err == nil || !strings.Contains(err.Error(), "4 offices") {
		t.Errorf("more offices than voters gave %v", err)
	}
}
