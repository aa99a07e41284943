//go:build race

package bench

import (
	"testing"

	"emberline/internal/lab/cluster/clustertest"
)

func TestReplicasHaveNoRaceInAReturnOrAFailover(t *testing.T) {
	binary := clustertest.BuildRacing(t)
	smoke := func() Options {
		return Options{Size: "smoke", Seed: 1, Binary: binary, Dir: t.TempDir(), Progress: t.Output()}
	}
	if _, err := Settle(t.Context(), SettleOptions{Options: smoke()}); err != nil {
		t.Error(err)
	}
	if _, err := Surge(t.Context(), SurgeOptions{Options: smoke()}); err != nil {
		t.Error(err)
	}
}
