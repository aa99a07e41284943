package stories

import (
	"slices"
	"testing"

	"emberline/internal/lab/cluster/clustertest"
	"emberline/internal/long"
)

// The stories here have no retries, whose order within a second is left to chance.
func TestStoriesThatOnceHadAFault(t *testing.T) {
	if !long.Sweeps() {
		t.Skip("runs real processes")
	}
	binary, err := clustertest.Build(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		seed uint64
		kind Kind
	}{
		"a pending relabel is rejected": {109216, OtherIncident},
		"a plan's relabel is rejected":  {138963, OtherIncident},
		"a booking is diverted twice":   {121730, Unlisted},
		"a book passes its cancel":      {146005, Unlisted},
		"a camp lacks the request":      {44797, Unlisted},
		"a cancelled book comes late":   {3006262, Unlisted},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report, err := Run(t.Context(), Config{From: c.seed, Count: 1, Plain: true, Program: binary})
			if err != nil {
				t.Fatal(err)
			}
			// No limit excuses it here, since it depends on the load whether an earlier hour counts as misdated.
			if slices.ContainsFunc(report.Differences, func(d Difference) bool { return d.Kind == c.kind }) {
				t.Errorf("%+v", report.Differences)
			}
		})
	}
}
