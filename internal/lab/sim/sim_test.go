package sim

import (
	"flag"
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"emberline/internal/long"
	"emberline/internal/schema"
)

const seedsInFull, seedsWithAThief, seedsWithHolds = 1000, 100, 100

const seedsWithOwners, seedsWithSeasons, seedsOfACombination = 120, 30, 10

var seeds = flag.Int("seeds", 0, "how many seeds TestSeeds runs; by default 8; with -tags long 1,000, or 25 with -short or -race")

// light reports whether the tests should do less. A run has one goroutine, so the race
// detector, which makes it ten times slower, has little to find.
func light() bool {
	info, ok := debug.ReadBuildInfo()
	return !long.Sweeps() || ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// exhaustive reports whether all seeds run. Only then must they reach every rare case.
func exhaustive() bool { return !light() && long.Exhaustive() }

// share returns how many of the first seeds to run with some options, which make a run up to ten times dearer.
func share(few, all int) int {
	if light() {
		return few
	}
	return long.Count(few, max(few, (all+7)/8), all)
}

func TestSeeds(t *testing.T) {
	t.Parallel()
	count := *seeds
	if count == 0 {
		if count = seedsInFull; !long.Tagged() {
			count = 8
		} else if light() {
			count = 25
		}
	}
	defer debug.SetGCPercent(debug.SetGCPercent(400)) // a run keeps little and allocates much
	if os.Getenv("GOMEMLIMIT") == "" {
		defer debug.SetMemoryLimit(debug.SetMemoryLimit(16 << 30))
	}
	s := Sweep(1, count, Options{})
	if count >= seedsInFull {
		s.reachFrom(t, 1, Options{}, []string{"views with receipts on top", "amends that kept past time"})
	}
	t.Logf("ran %d seeds, of which the slowest settled in %v", s.Seeds, s.Slowest)
	for _, r := range s.Failures {
		t.Errorf("%s\nfor a trace: emberlab sim --from %d --seeds 1", r.Violation, r.Seed)
	}
	if count < seedsInFull {
		return
	}

	// Passing means little if the seeds no longer reach these.
	wanted := []string{
		"batches lost whole", "changed results told", "changes superseded",
		"batches cut short", "camps that agreed", "commits under faults", "reads answered",
		"errands done", "errands refused", "slices of replay", "ends of segments sent",
		"old folders noticed", "hashes sent in place of bodies", "views replayed behind the head",
		"reads of a shelf", "starts with a checkpoint",
		"results given early", "views with receipts", "bookings that gave way to a receipt", "receipts kept over a restart", "final rows ahead of the log",
		"urgent writes", "urgent writes that passed", "urgent writes that queued", "express copies declined",
		"retries with a ticket", "refusals that stood", "needs with no time left", "amends that outlived their books",
		"versions of a failed amend", "bookings handed over", "releases that left time",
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

// furtherSeedsMax makes it all but certain that something which one seed in a hundred reaches is reached.
const furtherSeedsMax, atOnceMax = 1000, 50

// reach is reachFrom for seeds that begin at 1, if they all run.
func (s *Summary) reach(t *testing.T, opts Options, wanted []string) {
	if exhaustive() {
		s.reachFrom(t, 1, opts, wanted)
	}
}

// reachFrom runs the seeds that follow those of s, for as long as something that is wanted has not been
// reached. Any change to the code makes other runs of the same seeds, so a fixed number of them would
// miss a rare case now and then. The further seeds must pass like the rest.
func (s *Summary) reachFrom(t *testing.T, first uint64, opts Options, wanted []string) {
	for last := s.Seeds + furtherSeedsMax; ; s.Add(Sweep(first+uint64(s.Seeds), min(s.Seeds, atOnceMax), opts)) {
		wanted = slices.DeleteFunc(wanted, func(what string) bool { return s.Tally[what] > 0 })
		if len(wanted) == 0 {
			return
		} else if s.Seeds >= last || len(s.Failures) > 0 {
			t.Errorf("none of %d seeds got to: %s", s.Seeds, strings.Join(wanted, "; "))
			return
		}
	}
}

func TestSeedsWithAThief(t *testing.T) {
	long.Only(t)
	t.Parallel()
	count := share(3, seedsWithAThief)
	s := Sweep(1, count, Options{Thief: true})
	wanted := []string{"fault: revoked", "messages refused", "streams refused"}
	for _, trick := range tricks {
		wanted = append(wanted, "thief "+trick.name)
	}
	s.reach(t, Options{Thief: true}, wanted)
	t.Logf("ran %d seeds, of which the slowest settled in %v", s.Seeds, s.Slowest)
	for _, r := range s.Failures {
		t.Errorf("%s\nfor a trace: emberlab sim --thief --from %d --seeds 1", r.Violation, r.Seed)
	}
	if first, second := Run(1, Options{Thief: true}), Run(1, Options{Thief: true}); first.Hash != second.Hash {
		t.Error("a seed gives two different runs")
	}
}

func TestSeedsWithHolds(t *testing.T) {
	long.Only(t)
	t.Parallel()
	count := share(3, seedsWithHolds)
	s := Sweep(1, count, Options{Holds: true})
	wanted := []string{ // TestPartsOfACampTakeTheSameCoveredSlot demands same_site, which is too rare here
		"holds put in force", "holds stood down", "covered results kept", "covered results broken: diverted", "covered results broken: released",
		"covered results broken: edited", "covered results broken: gap", "covered results broken: token_revoked",
		"covered results broken: retried", "retries decided as their first copy's site",
		"fault: failover as a hold comes into force", "fault: laptop apart from its camp", "fault: moved laptop", "fault: old disk", "fault: flapping",
	}
	s.reach(t, Options{Holds: true}, wanted)
	for _, r := range s.Failures {
		t.Errorf("%s\nfor a trace: emberlab sim --holds --from %d --seeds 1", r.Violation, r.Seed)
	}
	if first, second := Run(1, Options{Holds: true}), Run(1, Options{Holds: true}); first.Hash != second.Hash {
		t.Error("a seed gives two different runs")
	}
}

// P9: no change to a live booking goes untold, under every fault.
func TestSeedsWithOwners(t *testing.T) {
	long.Only(t)
	t.Parallel()
	count := share(3, seedsWithOwners)
	s := Sweep(1, count, Options{Owners: true})
	s.Add(Sweep(1, count/3, Options{Owners: true, Holds: true}))
	for _, r := range s.Failures {
		t.Errorf("%s\nfor a trace: emberlab sim --owners [--holds] --from %d --seeds 1", r.Violation, r.Seed)
	}
	wanted := []string{"changes acknowledged"}
	for kind := schema.Moved; kind < schema.Archived; kind++ { // which takes an archive
		wanted = append(wanted, "changes told: "+kind.String())
	}
	for _, what := range wanted {
		if s.Tally[what] == 0 && exhaustive() {
			t.Errorf("no seed got to: %s", what)
		}
	}
}

// Seasons are archived under every fault, and replicas start again from their bases.
func TestSeedsWithSeasons(t *testing.T) {
	long.Only(t)
	t.Parallel()
	count := share(2, seedsWithSeasons)
	var all Summary
	for _, opts := range []Options{{Seasons: true, Owners: true}, {Seasons: true, Thief: true}, {Seasons: true, Holds: true}} {
		s := Sweep(1, count, opts)
		for _, r := range s.Failures {
			t.Errorf("%s\nfor a trace: emberlab sim --seasons --owners=%t --thief=%t --holds=%t --from %d --seeds 1", r.Violation, opts.Owners, opts.Thief, opts.Holds, r.Seed)
		}
		all.Add(s)
	}
	for _, what := range []string{"starts from a base", "bases in the place of commits", "reads of what may be archived", "views held to the whole log", "changes that a camp can't describe", "thief forges a base"} {
		if all.Tally[what] == 0 && exhaustive() {
			t.Errorf("no seed got to: %s", what)
		}
	}
}

// Owners who keep editing the same bookings meet the orders of commit, and the archives, that others seldom do.
func TestSeedsWithRestlessOwners(t *testing.T) {
	long.Only(t)
	t.Parallel()
	count := share(1, seedsWithSeasons)
	for _, opts := range []Options{{Owners: true, Restless: true, Seasons: true}, {Owners: true, Restless: true, Seasons: true, Holds: true}} {
		for _, r := range Sweep(1, count, opts).Failures {
			t.Errorf("%s\nfor a trace: emberlab sim --owners --restless --seasons --holds=%t --from %d --seeds 1", r.Violation, opts.Holds, r.Seed)
		}
	}
}

func TestSeedsWithPlans(t *testing.T) {
	long.Only(t)
	t.Parallel()
	count, opts := share(2, combinations), Options{Plans: true, Mixed: true}
	s := Sweep(1, count, opts)
	s.reach(t, opts, []string{
		"plans applied", "plans duplicate", "plans conflict", "plans that took another alternative than was shown", "plans that were shown and then lost",
		"plans with no condition met", "plans that lacked the id of a step", "plans retried with a ticket",
	})
	for _, r := range s.Failures {
		t.Errorf("%s\nfor a trace: emberlab sim --mixed --plans --from %d --seeds 1", r.Violation, r.Seed)
	}
}

func TestSeedsWithAnAgency(t *testing.T) {
	long.Only(t)
	t.Parallel()
	count, opts := share(2, combinations/2), Options{Agency: true, Owners: true, Holds: true, Plans: true}
	s := Sweep(1, count, opts)
	s.reach(t, opts, []string{"needs over a duty limit", "duty limits overridden", "searches from an incident alone", "moves of a tracker", "changes that count as told"})
	for _, r := range s.Failures {
		t.Errorf("%s\nfor a trace: emberlab sim --agency --owners --holds --plans --from %d --seeds 1", r.Violation, r.Seed)
	}
}

// A put that commits after its session's later move must lose its position, and nothing else.
func TestSeedsWithMovers(t *testing.T) {
	t.Parallel()
	count := share(1, 2*seedsWithSeasons)
	for _, r := range Sweep(1, count, Options{Movers: true}).Failures {
		t.Errorf("%s\nfor a trace: emberlab sim --movers --from %d --seeds 1", r.Violation, r.Seed)
	}
}

func TestSeedsWithReceiptsInSlices(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for _, floods := range []bool{false, true} { // a view that defers some receipts isn't held to the others
		opts := Options{Owners: true, Receipts: true, NoFloods: !floods}
		wanted := []string{"views with receipts on top", "views with receipts due", "views replayed behind the head", "changes ahead of their causes"}
		if floods {
			wanted = append(wanted, "views that defer receipts")
		}
		s := Sweep(1, share(1, 2*seedsWithSeasons), opts)
		s.reach(t, opts, wanted)
		for _, r := range s.Failures {
			t.Errorf("%s\nfor a trace: emberlab sim --owners --receipts --no-floods=%t --from %d --seeds 1", r.Violation, !floods, r.Seed)
		}
	}
}

func TestSeedsWithVotersRestoredOnNewMachines(t *testing.T) {
	long.Only(t)
	t.Parallel()
	count := share(1, seedsWithSeasons)
	for _, r := range Sweep(1, count, Options{Rebuild: true}).Failures {
		t.Errorf("%s\nfor a trace: emberlab sim --rebuild --from %d --seeds 1", r.Violation, r.Seed)
	}
}

// A write under another name's CLIENT leaves its id free. Its author must still be able to read it, and be told.
func TestSeedsWithSquatters(t *testing.T) {
	long.Only(t)
	t.Parallel()
	count := share(1, seedsWithSeasons)
	for _, opts := range []Options{{Owners: true, Squatters: true}, {Owners: true, Squatters: true, Seasons: true}} {
		s := Sweep(1, count, opts)
		s.reach(t, opts, []string{"writes under another's CLIENT", "writes read as turned away"})
		for _, r := range s.Failures {
			t.Errorf("%s\nfor a trace: emberlab sim --owners --squatters --seasons=%t --from %d --seeds 1", r.Violation, opts.Seasons, r.Seed)
		}
	}
}

// An owner whose ids say whose they are must lose none, even to the thief.
func TestSeedsWithSquattersAndAllOtherOptions(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for _, named := range []bool{false, true} {
		reportSquatters(t, Sweep(1, share(1, seedsOfACombination), squattersAndAll(named)), named)
	}
}

// Each of these seeds once failed. If a change gives it a run without its case, the following seeds run until one has that.
// The last two had a covered write lose its id to a squatter. Such an id now gets no cover, and the ledger would object.
func TestPinnedSeedsReachTheirCases(t *testing.T) {
	if light() {
		t.Skip("it runs with -tags long")
	}
	t.Parallel()
	for seed, what := range map[uint64]string{880011: "owners answered pending", 880030: "writes under another's CLIENT", 880059: "writes under another's CLIENT"} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			s := Sweep(seed, 1, squattersAndAll(false))
			s.reachFrom(t, seed, squattersAndAll(false), []string{what})
			t.Logf("%d seeds had %d %s", s.Seeds, s.Tally[what], what)
			reportSquatters(t, s, false)
			reportSquatters(t, Sweep(seed, 1, squattersAndAll(true)), true)
		})
	}
}

func squattersAndAll(named bool) Options {
	return Options{Holds: true, Thief: true, Owners: true, Seasons: true, Squatters: true, Named: named}
}

func reportSquatters(t *testing.T, s Summary, named bool) {
	t.Helper()
	for _, r := range s.Failures {
		t.Errorf("%s\nfor a trace: emberlab sim --holds --thief --owners --seasons --squatters --named=%t --from %d --seeds 1", r.Violation, named, r.Seed)
	}
}

// With the tests above, these are all the ways to combine the four options, but for seasons alone.
func TestSeedsWithOptionsCombined(t *testing.T) {
	long.Only(t)
	t.Parallel()
	count, combinations := share(1, seedsOfACombination), []Options{
		{Holds: true, Thief: true, Owners: true, Seasons: true},
		{Holds: true, Thief: true, Owners: true},
		{Holds: true, Thief: true, Seasons: true},
		{Holds: true, Owners: true, Seasons: true},
		{Thief: true, Owners: true, Seasons: true},
		{Holds: true, Thief: true},
		{Thief: true, Owners: true},
	}
	if light() {
		combinations = combinations[:1]
	}
	for i, opts := range combinations {
		for _, r := range Sweep(uint64(1+i*seedsOfACombination), count, opts).Failures {
			t.Errorf("%s\nfor a trace: emberlab sim --holds=%t --thief=%t --owners=%t --seasons=%t --from %d --seeds 1",
				r.Violation, opts.Holds, opts.Thief, opts.Owners, opts.Seasons, r.Seed)
		}
	}
}

func TestSeedRepeatsItsRun(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for seed := range uint64(share(3, 40)) {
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
