package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"emberline/internal/lab/sim"
)

type simCmd struct {
	Seeds     uint64 `default:"1000" help:"How many seeds to run."`
	From      uint64 `default:"1" help:"The first seed."`
	Replicas  uint   `placeholder:"N" help:"Simulate about this many replicas, in camps of 17. Default: each seed draws a small cluster."`
	Parallel  uint64 `placeholder:"N" help:"Seeds to run at a time. Default: one for each core."`
	Thief     bool   `help:"Put one laptop in the hands of a thief who lies."`
	Rebuild   bool   `help:"Restore voters on new machines, and then bring the old ones back."`
	Offices   bool   `help:"Put the voters in two offices, and lose, cut off and restore whole offices."`
	Trucks    bool   `help:"Have lone replicas in place of camps. That rules out --offices and --holds."`
	Holds     bool   `help:"Give the camps holds, and cut one off for long enough to rely on them."`
	Owners    bool   `help:"Add crews that go by the list of changes, and acknowledge them."`
	Seasons   bool   `help:"Archive a few times in the middle of the faults."`
	Restless  bool   `help:"With --owners: more of them, who edit more often, and archives that end among their bookings."`
	Squatters bool   `help:"With --owners: other crews write under their next ids."`
	Named     bool   `help:"With --squatters: those ids say whose they are."`
	Movers    bool   `help:"Crews follow a put with a move of its resource."`
	Receipts  bool   `help:"Keep the camps' logs far behind their results, and slice their replays finely."`
	NoFloods  bool   `help:"With --receipts: no camp defers any, so each view must show all that have come."`
	Mixed     bool   `help:"Let each seed pick among the flags above. Any 10,080 seeds in a row have every combination."`
	Agency    bool   `help:"Have clients use incidents, attributes, duty limits, a tracker's rights and told."`
	Plans     bool   `help:"Make some of the writes plans, with alternatives and conditions."`
	Trace     bool   `help:"Run only the first seed, and print its every message."`
	Worker    bool   `hidden:"" help:"Run the seeds in this process, and print their summaries as JSON."`
}

func (c *simCmd) Run(ctx context.Context) error {
	opts := sim.Options{Replicas: int(c.Replicas), Thief: c.Thief, Holds: c.Holds, Owners: c.Owners, Seasons: c.Seasons, Restless: c.Restless, Squatters: c.Squatters, Named: c.Named, Movers: c.Movers, Rebuild: c.Rebuild, Offices: c.Offices, Trucks: c.Trucks, Receipts: c.Receipts, NoFloods: c.NoFloods, Mixed: c.Mixed, Plans: c.Plans, Agency: c.Agency, Trace: os.Stdout, Messages: c.Trace}
	switch {
	case c.Trace:
		return traceSeed(c.From, opts)
	case c.Worker:
		return c.work(opts)
	}

	began := time.Now()
	s, err := c.sweep(ctx)
	took := time.Since(began).Round(time.Second)
	if ctx.Err() != nil {
		err = fmt.Errorf("stopped after %d of %d seeds, of which %d failed", s.Seeds, c.Seeds, len(s.Failures))
	} else if len(s.Failures) > 0 {
		first := s.Failures[0].Seed
		_ = traceSeed(first, opts) // its violation is printed below
		err = errors.Join(err, fmt.Errorf("%d seeds failed; the first is traced above, and --from %d --trace adds its messages", len(s.Failures), first))
	}
	for _, what := range slices.Sorted(maps.Keys(s.Tally)) {
		fmt.Printf("%12d  %s\n", s.Tally[what], what)
	}
	for _, f := range s.Failures {
		fmt.Printf("seed %d: %s\n", f.Seed, f.Violation)
	}
	fmt.Printf("%d seeds in %v; the slowest to settle was seed %d, in %v\n", s.Seeds, took, s.SlowestSeed, s.Slowest)
	fmt.Printf("the longest to simulate was seed %d, in %v\n", s.LongestSeed, s.Longest.Round(time.Second/10))
	return err
}

// dieOnSignal is for a process that runs a seed itself. A run looks at no context, and has nothing to clean up.
func dieOnSignal() { signal.Reset(os.Interrupt, syscall.SIGTERM) }

func traceSeed(seed uint64, opts sim.Options) error {
	dieOnSignal()
	return sim.Run(seed, opts).Err
}

// work prints each seed's summary by itself, so that a sweep which is stopped loses none.
func (c *simCmd) work(opts sim.Options) error {
	dieOnSignal()
	defer runtime.KeepAlive(make([]byte, ballastBytes))
	opts.Trace = nil
	for i := range c.Seeds {
		if err := json.NewEncoder(os.Stdout).Encode(sim.Sweep(c.From+i, 1, opts)); err != nil {
			return err
		}
	}
	return nil
}

// seedsPerWorkerMax is small, since a few seeds take a hundred times as long as most, and the last worker runs alone.
const seedsPerWorkerMax = 8

// ballastBytes are never touched. They spare a worker with a small heap most of its collections.
const ballastBytes = 100 << 20

// sweep shares the seeds out among processes. Within one, all replicas of all runs would
// queue for the one compressor that package wire keeps.
func (c *simCmd) sweep(ctx context.Context) (total sim.Summary, err error) {
	parallel := cmp.Or(c.Parallel, uint64(runtime.GOMAXPROCS(0)))
	share := min(max(c.Seeds/parallel/4, 1), seedsPerWorkerMax)
	var mu sync.Mutex
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(int(parallel))
	for done := uint64(0); done < c.Seeds && ctx.Err() == nil; done += share {
		workers.Go(func() error {
			s, err := c.runWorker(ctx, c.From+done, min(share, c.Seeds-done))
			mu.Lock()
			defer mu.Unlock()
			for _, f := range s.Failures {
				fmt.Fprintf(os.Stderr, "seed %d has failed: %s\n", f.Seed, f.Violation)
			}
			total.Add(s)
			return err
		})
	}
	err = workers.Wait()
	return total, err
}

func (c *simCmd) runWorker(ctx context.Context, from, seeds uint64) (s sim.Summary, err error) {
	self, err := os.Executable()
	if err != nil {
		return s, err
	}
	worker := exec.CommandContext(ctx, self, "sim", "--worker",
		fmt.Sprint("--from=", from), fmt.Sprint("--seeds=", seeds), fmt.Sprint("--replicas=", c.Replicas),
		fmt.Sprint("--thief=", c.Thief), fmt.Sprint("--holds=", c.Holds), fmt.Sprint("--rebuild=", c.Rebuild), fmt.Sprint("--owners=", c.Owners), fmt.Sprint("--seasons=", c.Seasons),
		fmt.Sprint("--restless=", c.Restless), fmt.Sprint("--squatters=", c.Squatters), fmt.Sprint("--named=", c.Named), fmt.Sprint("--movers=", c.Movers), fmt.Sprint("--receipts=", c.Receipts), fmt.Sprint("--no-floods=", c.NoFloods), fmt.Sprint("--offices=", c.Offices), fmt.Sprint("--trucks=", c.Trucks), fmt.Sprint("--mixed=", c.Mixed), fmt.Sprint("--plans=", c.Plans), fmt.Sprint("--agency=", c.Agency))
	worker.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=400") // a run keeps little and allocates much
	worker.Stderr = os.Stderr
	out, err := worker.Output()
	for line := range bytes.Lines(out) {
		var one sim.Summary
		err = cmp.Or(err, json.Unmarshal(line, &one))
		s.Add(one)
	}
	if err != nil {
		return s, fmt.Errorf("running seed %d: %w", from+uint64(s.Seeds), err)
	}
	return s, nil
}
