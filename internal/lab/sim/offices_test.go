package sim

import (
	"testing"

	"emberline/internal/long"
)

func TestSeedsWithTwoOffices(t *testing.T) {
	long.Only(t)
	t.Parallel()
	s := Sweep(1, share(2, 24), Options{Offices: true})
	for _, f := range s.Failures {
		t.Errorf("seed %d with --offices: %s", f.Seed, f.Violation)
	}
	for _, f := range officeFaults {
		if exhaustive() && s.Tally["fault: "+f.name] == 0 {
			t.Errorf("no seed had the fault %q", f.name)
		}
	}
}
