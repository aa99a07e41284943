// Package stories is the property test of the timesheet and of requests.
//
// A story is ten hours in the life of one request, with two crews, a rival and a dispatcher, who move between an office and
// two camps. Many stories share one fire: a cluster of real replicas, whose camps go dark and whose clocks leap an hour at a time.
// Each story keeps what its people were told, from answers and reads alone. The judge compares that with
// the exported hours and with the list of unfilled requests. It never reads the log, and knows no rule of the product.
package stories

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

// storiesPerFire is how many seeds in a row share a cluster, and so its weather.
const storiesPerFire = 500

// Config says which stories to play. A seed gives the same story alone as among others.
type Config struct {
	From, Count uint64
	Program     string    // the emberline that serves and exports; empty as in cluster.Spec
	Plain       bool      // leave the mishaps out
	Fires       int       // clusters that run at a time
	Logs        string    // if set, a folder for the log of each fire
	Trace       io.Writer // if set, it gets an account of each story that has a difference, or of the only one
}

// A Report sums up the stories that were played.
type Report struct {
	Stories     int
	Differences []Difference   // by seed
	Tally       map[string]int // what happened, and how much was checked
}

// Faults returns the differences that no limit explains, or that have no mark.
func (r *Report) Faults() []Difference {
	return slices.DeleteFunc(slices.Clone(r.Differences), func(d Difference) bool { return !d.IsFault() })
}

// Run plays and judges the stories. A fire that goes wrong gives an error, and the report lacks only its stories.
func Run(ctx context.Context, cfg Config) (*Report, error) {
	report := &Report{Tally: map[string]int{}}
	var mu sync.Mutex
	var failures []error
	var fires errgroup.Group
	fires.SetLimit(max(cfg.Fires, 1))
	for next, end := cfg.From, cfg.From+cfg.Count; next < end && ctx.Err() == nil; {
		from, to := next, min(end, (next/storiesPerFire+1)*storiesPerFire)
		next = to
		fires.Go(func() error {
			played, err := play(ctx, cfg, from, to)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failures = append(failures, fmt.Errorf("stories %d to %d: %w", from, to-1, err))
				return nil
			}
			for _, r := range played {
				found := r.judge()
				report.Stories++
				report.Differences = append(report.Differences, found...)
				r.tally(report.Tally)
				if cfg.Trace != nil && (len(found) > 0 || cfg.Count == 1) {
					r.trace(cfg.Trace, found)
				}
			}
			return nil
		})
	}
	failures = append(failures, fires.Wait(), ctx.Err())
	slices.SortStableFunc(report.Differences, func(a, b Difference) int { return cmp.Compare(a.Seed, b.Seed) })
	return report, errors.Join(failures...)
}
