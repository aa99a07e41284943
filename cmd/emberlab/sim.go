package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"emberline/internal/lab/sim"
)

type simCmd struct {
	Seeds    uint   `default:"1000" help:"How many seeds to run."`
	From     uint64 `default:"1" help:"The first seed."`
	Replicas uint   `help:"Simulate about this many replicas, in camps of 17. Default: each seed draws a small cluster."`
	Parallel uint   `help:"Seeds to run at a time. Default: one for each core."`
	Trace    bool   `help:"Run only the first seed, and print its every message."`
}

func (c *simCmd) Run(ctx context.Context) error {
	if c.Trace {
		return sim.Run(c.From, sim.Options{Replicas: int(c.Replicas), Trace: os.Stdout, Messages: true}).Err
	}
	debug.SetGCPercent(400) // runs keep little and allocate much
	began := time.Now()
	s := sim.Sweep(ctx, c.From, int(c.Seeds), cmp.Or(int(c.Parallel), runtime.GOMAXPROCS(0)), int(c.Replicas))
	took := time.Since(began)
	if len(s.Failures) > 0 {
		sim.Run(s.Failures[0].Seed, sim.Options{Replicas: int(c.Replicas), Trace: os.Stdout})
	}
	for _, what := range slices.Sorted(maps.Keys(s.Tally)) {
		fmt.Printf("%12d  %s\n", s.Tally[what], what)
	}
	for _, r := range s.Failures {
		fmt.Printf("seed %d: %v\n", r.Seed, r.Err)
	}
	fmt.Printf("%d seeds in %v; the slowest to settle was seed %d, in %v\n", s.Seeds, took.Round(time.Second), s.SlowestSeed, s.Slowest)
	if len(s.Failures) > 0 {
		return fmt.Errorf("%d seeds failed; the first is traced above, and --from %d --trace adds its messages", len(s.Failures), s.Failures[0].Seed)
	}
	return ctx.Err()
}
