package sim

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// A Summary is what came of many seeds.
type Summary struct {
	Seeds       int
	Failures    []Report // by seed
	Slowest     time.Duration
	SlowestSeed uint64 // the one that took longest to settle
	Tally       Tally
}

// Sweep runs count seeds from the first on, so many at a time, or until ctx ends.
func Sweep(ctx context.Context, first uint64, count, parallel, replicas int) Summary {
	s := Summary{Tally: Tally{}}
	var mu sync.Mutex
	var runs errgroup.Group
	runs.SetLimit(parallel)
	for i := 0; i < count && ctx.Err() == nil; i++ {
		runs.Go(func() error {
			r := Run(first+uint64(i), Options{Replicas: replicas})
			mu.Lock()
			defer mu.Unlock()
			s.add(r)
			return nil
		})
	}
	_ = runs.Wait() // failures are in the summary
	slices.SortFunc(s.Failures, func(a, b Report) int { return cmp.Compare(a.Seed, b.Seed) })
	return s
}

func (s *Summary) add(r Report) {
	s.Seeds++
	if r.Err != nil {
		s.Failures = append(s.Failures, r)
	}
	if r.Settled > s.Slowest {
		s.Slowest, s.SlowestSeed = r.Settled, r.Seed
	}
	for what, n := range r.Tally {
		s.Tally[what] += n
	}
}
