package stories

import (
	"fmt"
	"slices"
	"testing"

	"emberline/internal/knownbug"
	"emberline/internal/lab/cluster/clustertest"
	"emberline/internal/long"
)

// The stories here have no retries, whose order within a second is left to chance.
func TestPinnedStoriesShowTheKnownIssues(t *testing.T) {
	if !long.Sweeps() {
		t.Skip("runs real processes")
	}
	binary, err := clustertest.Build(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	// symptom ignores the limits, since it depends on the load whether an earlier hour counts as misdated.
	symptom := func(t *testing.T, seed uint64, hour int, kind Kind) error {
		t.Parallel()
		report, err := Run(t.Context(), Config{From: seed, Count: 1, Program: binary})
		if err != nil {
			t.Fatal(err)
		}
		if slices.ContainsFunc(report.Differences, func(d Difference) bool { return d.Hour == hour && d.Kind == kind }) {
			return fmt.Errorf("in hour %d of story %d, %s", hour, seed, kind)
		}
		return nil
	}
	t.Run("a pending relabel is rejected", func(t *testing.T) { knownbug.Stands(t, "label-1", symptom(t, 109216, 6, OtherIncident)) })
	t.Run("a plan's relabel is rejected", func(t *testing.T) { knownbug.Stands(t, "label-2", symptom(t, 138963, 5, OtherIncident)) })
	t.Run("a booking is diverted twice", func(t *testing.T) { knownbug.Stands(t, "unfilled-1", symptom(t, 121730, 7, Unlisted)) })
	t.Run("a book passes its cancel", func(t *testing.T) { knownbug.Stands(t, "unfilled-2", symptom(t, 146005, 10, Unlisted)) })
	t.Run("a camp lacks the request", func(t *testing.T) { knownbug.Stands(t, "unfilled-3", symptom(t, 44797, 10, Unlisted)) })
	t.Run("a cancelled book comes late", func(t *testing.T) { knownbug.Stands(t, "unfilled-4", symptom(t, 3006262, 7, Unlisted)) })
}
