package sim

import (
	"flag"
	"runtime"
	"strings"
	"testing"
)

var seeds = flag.Int("seeds", 1000, "how many seeds TestSeeds runs; a tenth with -short")

func TestSeeds(t *testing.T) {
	count := *seeds
	if testing.Short() {
		count /= 10
	}
	s := Sweep(t.Context(), 1, count, runtime.GOMAXPROCS(0), 0)
	t.Logf("%d seeds; the slowest settled in %v; %v", s.Seeds, s.Slowest, s.Tally)
	for _, r := range s.Failures {
		t.Errorf("%v\nsee: emberlab sim --from %d --seeds 1", r.Err, r.Seed)
	}
}

func TestSeedRepeatsItsRun(t *testing.T) {
	for seed := range uint64(20) {
		var first, second strings.Builder
		silent := Run(seed, Options{})
		traced := Run(seed, Options{Trace: &first, Messages: true})
		Run(seed, Options{Trace: &second, Messages: true})
		if silent.Hash != traced.Hash || first.String() != second.String() {
			t.Errorf("seed %d gave different runs", seed)
		}
	}
}
