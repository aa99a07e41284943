package sim

import (
	"testing"

	"emberline/internal/long"
)

func TestSeedsWithTrucksAndRestoredVoters(t *testing.T) {
	long.Only(t)
	t.Parallel()
	s := Sweep(1, share(2, 12), Options{Trucks: true, Rebuild: true})
	for _, f := range s.Failures {
		t.Errorf("seed %d with --trucks --rebuild: %s", f.Seed, f.Violation)
	}
	if exhaustive() && s.Tally["fault: a forced election"] == 0 {
		t.Error("no seed had a forced election")
	}
}
