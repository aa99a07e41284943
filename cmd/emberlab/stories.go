package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"emberline/internal/lab/stories"
)

type storiesCmd struct {
	Count   uint64 `default:"2000" help:"How many stories to play. A single one is always traced."`
	From    uint64 `default:"0" help:"The seed of the first."`
	Fires   int    `default:"12" help:"Clusters to run at a time. Each plays up to 500 stories, and mostly waits for its clocks and links."`
	Program string `type:"existingfile" placeholder:"FILE" help:"The emberline that serves and exports. Default: the one beside emberlab."`
	Logs    string `type:"existingdir" placeholder:"DIR" help:"Save each cluster's log here, under its first seed."`
	Plain   bool   `help:"Leave out carried files, lost disks, archives, revocations, urgent writes and hired units."`
	Trace   bool   `help:"Tell each story that has a difference, hour by hour."`
}

// seedsShown is how many stories are named for each class of difference.
const seedsShown = 8

func (c *storiesCmd) Run(ctx context.Context) error {
	cfg := stories.Config{From: c.From, Count: c.Count, Plain: c.Plain, Fires: c.Fires, Program: c.Program, Logs: c.Logs}
	if c.Trace || c.Count == 1 {
		cfg.Trace = os.Stdout
	}
	began := time.Now()
	report, err := stories.Run(ctx, cfg)
	for _, what := range slices.Sorted(maps.Keys(report.Tally)) {
		fmt.Printf("%9d  %s\n", report.Tally[what], what)
	}
	seeds := map[string][]uint64{}
	for _, d := range report.Differences {
		class := d.Class()
		seeds[class] = slices.Compact(append(seeds[class], d.Seed))
	}
	for _, class := range slices.Sorted(maps.Keys(seeds)) {
		fmt.Printf("%9d  %s, as in %v\n", len(seeds[class]), class, seeds[class][:min(len(seeds[class]), seedsShown)])
	}
	differing, faulty := storiesIn(report.Differences), storiesIn(report.Faults())
	fmt.Printf("%d stories in %v: %d have a difference (%.2f%%), and %d a fault\n",
		report.Stories, time.Since(began).Round(time.Second), differing, 100*float64(differing)/float64(max(report.Stories, 1)), faulty)
	if faulty > 0 {
		err = errors.Join(err, errors.New("some differences are faults; --from SEED --count 1 tells a story"))
	}
	return err
}

func storiesIn(differences []stories.Difference) int {
	return len(slices.CompactFunc(slices.Clone(differences), func(a, b stories.Difference) bool { return a.Seed == b.Seed }))
}
