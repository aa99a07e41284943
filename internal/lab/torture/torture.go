// Package torture puts real replicas under load, hurts them, and has package history judge what their
// clients saw. It knows a replica only by its HTTP API, its process and its folder.
package torture

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"runtime/metrics"
	"slices"
	"sync"
	"time"

	"emberline/internal/lab/cluster"
	"emberline/internal/lab/history"
	"emberline/internal/trust"
)

// What a run leaves in its folder, beside the lab's own files.
const (
	RecordFile         = "record.jsonl.zst"
	CounterexampleFile = "counterexample.txt"
)

// returnWait is how long the replicas of a foreign cluster get to come back before P7's time starts.
const returnWait = 5 * time.Minute

// A Config describes a run. The seed fixes the writes and the draw of faults, but not their timing.
type Config struct {
	Lab      cluster.Spec // its Dir takes the record too
	Duration time.Duration
	Rate     int // writes a second, in all
	Seed     uint64
	// Drills adds the drills, after the faults. Backlog is how many bookings a camp then returns with.
	Drills  bool
	Backlog int
	// Fenced has the faults destroy a disk only behind a committed write, so that few losses are excused.
	Fenced bool
	// Next is the program of a later release, for upgrades and rollbacks among the faults. It may be empty.
	Next string
	Log  *slog.Logger
}

// A Report is the judgement of a run, and how hard the run was.
type Report struct {
	Seed   uint64 `json:"seed"`
	Faults int    `json:"faults"`
	*history.Report
	FaultKinds map[string]int `json:"fault_kinds,omitempty"`
	// In a fenced run, Fenced counts the disks that faults could go on to destroy, and Spared those that they had to leave.
	Fenced int64 `json:"fenced,omitempty"`
	Spared int64 `json:"spared,omitempty"`
	// Stalls is nil for a cluster that somebody else hurts.
	Stalls *Stalls `json:"stalls,omitempty"`
	// Drills gives the seconds that each drill took.
	Drills map[string]float64 `json:"drills,omitempty"`
	// StarvedS is the longest that a goroutine of the run itself waited for a processor, during the load. The record takes that for a replica's delay.
	StarvedS float64 `json:"starved_s"`
	// Unsent counts writes that were due while every client was waiting for an answer.
	Unsent int `json:"unsent"`
}

// Run starts a lab, tortures it and judges the outcome. An error means that the run could not be made;
// broken promises are in the report.
func Run(ctx context.Context, cfg Config) (*Report, error) {
	lab, err := cluster.Up(ctx, cfg.Lab)
	if err != nil {
		return nil, err
	}
	t := &trial{Config: cfg, token: lab.Token, replicas: lab.Replicas(), lab: lab}
	if t.authority, err = trust.LoadAuthority(filepath.Join(cfg.Lab.Dir, "authority")); err == nil {
		err = t.play(ctx)
	}
	return t.judge(errors.Join(err, lab.Down()))
}

// Attend loads and judges a running, empty cluster that somebody else hurts. The file lists it as
// lab.json does. Replicas may vanish and return, but must keep their disks: no loss is excused.
func Attend(ctx context.Context, cfg Config, file string) (*Report, error) {
	token, replicas, err := cluster.ReadListing(file)
	if err != nil {
		return nil, err
	}
	if len(replicas) == 0 {
		return nil, fmt.Errorf("%s lists no replicas", file)
	}
	if err := os.MkdirAll(cfg.Lab.Dir, 0o755); err != nil {
		return nil, err
	}
	t := &trial{Config: cfg, token: token, replicas: replicas}
	return t.judge(t.play(ctx))
}

type trial struct {
	Config
	token     string
	replicas  []cluster.Replica
	lab       *cluster.Cluster // nil if the cluster is not ours to hurt
	authority *trust.Authority // likewise

	report Report
	calm   bool // the run got far enough to be judged
}

// play makes the record.
func (t *trial) play(ctx context.Context) (err error) {
	record, err := history.Create(filepath.Join(t.Lab.Dir, RecordFile))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, record.Close()) }()
	line := newLine(t.token, record, crewsFor(t.Rate))
	defer line.http.CloseIdleConnections()
	for _, s := range line.statuses(ctx, t.replicas) {
		if s.Commit > 0 || s.Tentative > 0 {
			return fmt.Errorf("%s already holds writes; the checker must see a cluster's whole life, so start a new one", s.Replica)
		}
	}

	var background sync.WaitGroup
	defer background.Wait()
	over := make(chan struct{})
	defer close(over)
	lookout := &lookout{latest: map[string]history.Status{}}
	load := newLoad(t.Config, t.replicas, line, t.authority)
	defer load.hangUp()
	var vandal *vandal
	if t.lab == nil {
		record.Add(history.Event{Fault: &history.Fault{Action: history.Unwatched}})
	} else {
		vandal = newVandal(t.Config, t.lab, load, lookout)
		background.Go(func() { vandal.watchExits(ctx, over) })
	}
	background.Go(func() { lookout.watch(ctx, line, t.replicas, over) })

	if err := load.enlist(ctx); err != nil {
		return err
	}
	if err := t.storm(ctx, load, vandal); err != nil {
		return err
	}
	if t.lab == nil {
		line.await(ctx, t.replicas, returnWait, allAnswer)
	}
	t.Log.Info("faults and writes are over; waiting for the replicas to settle")
	last := line.settleBacklog(ctx, t.replicas, t.meterLinks(lookout))
	if history.Agree(last) {
		load.endHolds(ctx)
		last = line.settle(ctx, t.replicas)
	}
	if history.Agree(last) && last[0].Commit > 0 {
		load.lastLook(ctx, last[0].Commit)
		load.lastChanges(ctx, last[0].Commit)
	}
	if t.Drills && vandal != nil {
		last, err = t.drill(ctx, vandal, last)
	}
	t.calm = ctx.Err() == nil
	if err := errors.Join(err, ctx.Err(), line.copyLog(ctx, t.replicas, last, load.expect)); err != nil || !history.Agree(last) {
		return err
	}
	load.drain(ctx)
	return line.checkDrift(ctx, t.replicas[max(0, slices.IndexFunc(last, func(s history.Status) bool { return s.Role == "voter" }))])
}

// storm runs the load and the faults for the run's duration, and returns once all faults are undone.
func (t *trial) storm(ctx context.Context, load *load, vandal *vandal) (err error) {
	timer, cancel := context.WithTimeout(ctx, t.Duration)
	defer cancel()
	var crews sync.WaitGroup
	crews.Go(func() { t.report.Unsent = load.run(ctx, timer.Done()) })
	if vandal != nil {
		crews.Go(func() { t.report.Stalls = vandal.meterStalls(ctx, timer.Done()) })
		var upgrades map[string]int
		var rollout sync.WaitGroup
		if t.Next != "" {
			rollout.Go(func() { upgrades = vandal.rollOut(ctx, timer.Done(), t.Config) })
		}
		t.report.FaultKinds, err = vandal.run(ctx, timer.Done())
		t.report.Fenced, t.report.Spared = vandal.fenced.Load(), vandal.spared.Load()
		if rollout.Wait(); err == nil {
			maps.Copy(t.report.FaultKinds, upgrades)
			err = vandal.failures()
		}
	}
	crews.Wait()
	t.report.StarvedS = longestStarved()
	return errors.Join(err, ctx.Err())
}

// longestStarved returns, in seconds, the longest that a goroutine of this process has waited to run. The runtime samples those waits.
func longestStarved() (longest float64) {
	sample := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(sample)
	waits := sample[0].Value.Float64Histogram()
	for i, count := range waits.Counts {
		if count > 0 {
			longest = max(waits.Buckets[i], 0)
		}
	}
	return longest
}

// judge checks the record. A run whose final log could not be read is judged all the same, since the
// reason is likely a broken promise.
func (t *trial) judge(playErr error) (*Report, error) {
	if !t.calm {
		return nil, playErr
	}
	t.Log.Info("checking the record")
	record := history.File(filepath.Join(t.Lab.Dir, RecordFile))
	judgement, err := history.Check(record)
	if err != nil {
		return nil, errors.Join(playErr, err)
	}
	t.report.Seed, t.report.Report = t.Seed, judgement
	for _, n := range t.report.FaultKinds {
		t.report.Faults += n
	}
	if judgement.Violations == 0 {
		return &t.report, playErr
	}
	file, err := os.Create(filepath.Join(t.Lab.Dir, CounterexampleFile))
	if err != nil {
		return &t.report, errors.Join(playErr, err)
	}
	return &t.report, errors.Join(playErr, judgement.Explain(file, record), file.Close())
}
