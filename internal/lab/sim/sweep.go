package sim

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"time"
)

// A Summary is what came of some seeds. The zero value is that of none.
type Summary struct {
	Seeds       int
	Failures    []Failure // by seed
	Slowest     time.Duration
	SlowestSeed uint64 // the one that took longest to settle
	Longest     time.Duration
	LongestSeed uint64 // and to simulate
	Tally       Tally
}

// A Failure is the first violation in a seed's run.
type Failure struct {
	Seed      uint64
	Violation string
}

// cores has a token for each run of any sweep. More runs at once would be no faster, and each holds a whole cluster in memory.
var cores = make(chan struct{}, runtime.GOMAXPROCS(0))

// Sweep runs count seeds from the first on, one on each core that other sweeps leave free.
func Sweep(first uint64, count int, opts Options) (s Summary) {
	var mu sync.Mutex
	var runs sync.WaitGroup
	for i := range uint64(count) {
		cores <- struct{}{}
		runs.Go(func() {
			defer func() { <-cores }()
			began := time.Now()
			r := Run(first+i, opts)
			one := Summary{Seeds: 1, Slowest: r.Settled, SlowestSeed: r.Seed, Longest: time.Since(began), LongestSeed: r.Seed, Tally: r.Tally}
			if r.Err != nil {
				one.Failures = []Failure{{r.Seed, r.Err.Error()}}
			}
			mu.Lock()
			defer mu.Unlock()
			s.Add(one)
		})
	}
	runs.Wait()
	return s
}

// Add takes in the summary of other seeds.
func (s *Summary) Add(o Summary) {
	if s.Seeds == 0 || o.Slowest > s.Slowest {
		s.Slowest, s.SlowestSeed = o.Slowest, o.SlowestSeed
	}
	if o.Longest > s.Longest {
		s.Longest, s.LongestSeed = o.Longest, o.LongestSeed
	}
	s.Seeds += o.Seeds
	s.Failures = append(s.Failures, o.Failures...)
	slices.SortFunc(s.Failures, func(a, b Failure) int { return cmp.Compare(a.Seed, b.Seed) })
	if s.Tally == nil {
		s.Tally = Tally{}
	}
	for what, n := range o.Tally {
		s.Tally[what] += n
	}
}
