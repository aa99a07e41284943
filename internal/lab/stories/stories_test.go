package stories

import (
	"strings"
	"testing"

	"emberline/internal/lab/cluster/clustertest"
	"emberline/internal/long"
)

func TestStoriesDifferOnlyAtTheLimits(t *testing.T) {
	if !long.Sweeps() {
		t.Skip("runs real processes")
	}
	binary, err := clustertest.Build(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	var trace strings.Builder
	report, err := Run(t.Context(), Config{Count: 3 * storiesPerFire, Program: binary, Fires: 3, Trace: &trace})
	if err != nil {
		t.Fatal(err)
	}
	if faults := report.Faults(); len(faults) > 0 {
		t.Errorf("%+v\n%s", faults, &trace)
	}
	for _, what := range []string{
		"writes at a laptop whose clock is wrong", "retries", "answers that are pending", "answers that are covered", "hours worked with all news heard",
		"hours listed as lost that the crew worked", "hours in which a wanted request has no unit", "hours in which a request has two bookings",
		"urgent writes", "writes of a thief", "answers with a hired unit",
	} {
		if report.Tally[what] == 0 {
			t.Errorf("the stories have no %s", what)
		}
	}
}
