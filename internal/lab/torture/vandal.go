package torture

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"emberline/internal/lab/cluster"
	"emberline/internal/lab/history"
)

// Faults begin this far apart and mostly last longer, so they overlap.
const (
	gapMin = 500 * time.Millisecond
	gapMax = 3 * time.Second
)

// A vandal hurts a lab. Faults run side by side, each on replicas or a site that it has claimed.
type vandal struct {
	lab     *cluster.Cluster
	line    *line
	load    *load
	lookout *lookout
	log     *slog.Logger
	seed    uint64
	copyDir string
	link    string // the camps' usual one

	fenceWait      time.Duration // zero unless the run is fenced
	fenced, spared atomic.Int64  // disks whose fence committed, and the others

	running sync.WaitGroup

	mu      sync.Mutex
	claimed map[string]bool // replicas and sites
	// amnesiacs holds a token for each voter that has lost disk contents and not yet recovered.
	// Its capacity is the largest minority.
	amnesiacs chan struct{}
	forgetful map[string]bool   // those voters
	copies    map[string]string // by replica: the name of its latest copy
	errs      []error
}

func newVandal(cfg Config, lab *cluster.Cluster, l *load, o *lookout) *vandal {
	v := &vandal{
		lab: lab, line: l.line, load: l, lookout: o, log: cfg.Log, seed: cfg.Seed, link: cfg.Lab.Link,
		copyDir:   filepath.Join(cfg.Lab.Dir, "copies"),
		claimed:   map[string]bool{},
		amnesiacs: make(chan struct{}, (cfg.Lab.Voters-1)/2),
		forgetful: map[string]bool{},
		copies:    map[string]string{},
	}
	if cfg.Fenced {
		v.fenceWait = fenceWait
	}
	return v
}

// run deals faults until stop is closed, then undoes them all. It returns how many there were of each kind.
//
// Faults come from a shuffled deck, so that a short run has a variety. One whose targets are busy stays on
// top, and a fresh deck replaces whatever can't be played.
func (v *vandal) run(ctx context.Context, stop <-chan struct{}) (map[string]int, error) {
	if err := os.RemoveAll(v.copyDir); err != nil {
		return nil, err
	}
	rng := rand.New(rand.NewPCG(v.seed, 0))
	counts := map[string]int{}
	var counting sync.Mutex
	count := func(fault string) {
		counting.Lock()
		defer counting.Unlock()
		counts[fault]++
	}
	cards := faults
	for i, r := range v.lab.Replicas() {
		if r.Lone() {
			cards = slices.Concat(faults, fleetFaults)
			v.running.Go(func() { v.drive(ctx, stop, r, rand.New(rand.NewPCG(v.seed, uint64(i))), count) })
		}
	}
	var deck []fault
	for number := 0; sleep(stop, between(rng, gapMin, gapMax)); number++ {
		a := &attack{vandal: v, ctx: ctx, stop: stop, number: number, rng: rand.New(rand.NewPCG(rng.Uint64(), 0))}
		i := slices.IndexFunc(deck, a.begin)
		if i < 0 {
			deck = slices.Clone(cards)
			a.rng.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
			i = slices.IndexFunc(deck, a.begin)
		}
		if i >= 0 {
			count(deck[i].name)
			deck = slices.Delete(deck, i, i+1)
		}
	}
	v.running.Wait()
	return counts, v.failures()
}

// failures returns those of the lab itself.
func (v *vandal) failures() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	return errors.Join(v.errs...)
}

func between(rng *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(rng.Int64N(int64(high-low)))
}

// claim takes all of the replicas or sites named, or none.
func (v *vandal) claim(names ...string) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	if slices.ContainsFunc(names, func(name string) bool { return v.claimed[name] }) {
		return false
	}
	for _, name := range names {
		v.claimed[name] = true
	}
	return true
}

func (v *vandal) release(names ...string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, name := range names {
		delete(v.claimed, name)
	}
}

func (v *vandal) noteForgetful(voter string, forgetful bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.forgetful[voter] = forgetful
}

// must notes a failure of the lab itself, which spoils the run.
func (v *vandal) must(err error) {
	if err != nil {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.errs = append(v.errs, err)
	}
}

func (v *vandal) record(action history.Action, replica, detail string) {
	v.line.record.Add(history.Event{Fault: &history.Fault{Action: action, Replica: replica, Detail: detail}})
}

func (v *vandal) alive(name string) bool {
	r, err := v.lab.Replica(name)
	return err == nil && r.Running
}

// noteExit records a claimed replica that should be running and is not.
func (v *vandal) noteExit(name string) (exited bool) {
	if v.alive(name) {
		return false
	}
	v.log.Error("a replica stopped by itself", "replica", name)
	v.record(history.Exit, name, fmt.Sprintf("see logs/%s.log", name))
	return true
}

func (v *vandal) kill(name string) {
	v.noteExit(name)
	v.record(history.Kill, name, "")
	v.must(v.lab.Kill(name))
}

func (v *vandal) start(ctx context.Context, name string) { v.started(name, v.lab.Start(ctx, name)) }

func (v *vandal) started(name string, err error) {
	if err != nil {
		v.log.Error("a replica did not start", "replica", name, "error", err)
		v.record(history.Exit, name, err.Error())
		return
	}
	v.record(history.Start, name, "")
}

// watchExits finds replicas that end by themselves, and starts them again so that the run can go on.
func (v *vandal) watchExits(ctx context.Context, stop <-chan struct{}) {
	const restartGap = time.Second // keeps a crash loop from flooding the record
	for sleep(stop, pollEvery) {
		for _, r := range v.lab.Replicas() {
			if r.Running || !v.claim(r.Name) {
				continue
			}
			if v.noteExit(r.Name) && sleep(stop, restartGap) {
				v.start(ctx, r.Name)
			}
			v.release(r.Name)
		}
	}
}
