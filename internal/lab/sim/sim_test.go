package sim

import (
	"flag"
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
)

const seedsInFull, seedsWithAThief = 1000, 100

var seeds = flag.Int("seeds", 0, "how many seeds TestSeeds runs; by default 1,000, or 25 with -short or -race")

// light reports whether the tests should do less. A run has one goroutine, so the race
// detector, which makes it ten times slower, has little to find.
func light() bool {
	info, ok := debug.ReadBuildInfo()
	return testing.Short() || ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func TestSeeds(t *testing.T) {
	count := *seeds
	if count == 0 {
		if count = seedsInFull; light() {
			count = 25
		}
	}
	defer debug.SetGCPercent(debug.SetGCPercent(400)) // a run keeps little and allocates much
	s := Sweep(1, count, runtime.GOMAXPROCS(0), Options{})
	t.Logf("ran %d seeds, of which the slowest settled in %v", s.Seeds, s.Slowest)
	for _, r := range s.Failures {
		t.Errorf("%s\nfor a trace: emberlab sim --from %d --seeds 1", r.Violation, r.Seed)
	}
	if count < seedsInFull {
		return
	}

	// Passing means little if the seeds no longer reach these.
	wanted := []string{
		"batches lost whole", "changed results told", "changes superseded", "writes that passed a costly site's",
		"batches cut short", "camps that agreed", "commits under faults", "reads answered",
		"errands done", "errands refused", "slices of replay", "ends of segments sent",
		"old folders noticed", "hashes sent in place of bodies", "views replayed behind the head",
		"reads of a shelf", "starts with a checkpoint",
	}
	for _, f := range faults {
		wanted = append(wanted, "fault: "+f.name)
	}
	for _, m := range moments {
		wanted = append(wanted, "fault: crash in "+string(m))
	}
	for _, what := range wanted {
		if s.Tally[what] == 0 {
			t.Errorf("no seed got to: %s", what)
		}
	}
}

func TestSeedsWithAThief(t *testing.T) {
	count := seedsWithAThief
	if light() {
		count = 3
	}
	s := Sweep(1, count, runtime.GOMAXPROCS(0), Options{Thief: true})
	t.Logf("ran %d seeds, of which the slowest settled in %v", s.Seeds, s.Slowest)
	for _, r := range s.Failures {
		t.Errorf("%s\nfor a trace: emberlab sim --thief --from %d --seeds 1", r.Violation, r.Seed)
	}
	wanted := []string{"fault: revoked", "messages refused", "streams refused"}
	for _, trick := range tricks {
		wanted = append(wanted, "thief "+trick.name)
	}
	for _, what := range wanted {
		if s.Tally[what] == 0 && !light() {
			t.Errorf("no seed got to: %s", what)
		}
	}
	if first, second := Run(1, Options{Thief: true}), Run(1, Options{Thief: true}); first.Hash != second.Hash {
		t.Error("a seed gives two different runs")
	}
}

func TestSeedRepeatsItsRun(t *testing.T) {
	count := uint64(40)
	if light() {
		count = 3
	}
	for seed := range count {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			var first, second strings.Builder
			silent, traced := Run(seed, Options{}), Run(seed, Options{Trace: &first, Messages: true})
			if silent.Hash != traced.Hash {
				t.Errorf("the hash is %x, but %x with a trace", silent.Hash, traced.Hash)
			}
			if Run(seed, Options{Trace: &second, Messages: true}); first.String() != second.String() {
				t.Error("two traces differ")
			}
		})
	}
}
