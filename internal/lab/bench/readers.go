package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"time"

	machine "github.com/shirou/gopsutil/v4/load"
)

const (
	readersRate = 100
	// These are what docs/deploying.md allows.
	voterBytes, replicaBytes = 4e9, 1e9
)

// ReadersOptions add to Options.
type ReadersOptions struct {
	Options
	Readers   int           `default:"8" placeholder:"N" help:"Dispatchers who have each view open."`
	Duration  time.Duration `default:"12s" placeholder:"T" help:"How long each view stays open."`
	Views     []string      `placeholder:"NAME" help:"Only these views."`
	CapMemory bool          `help:"Have the kernel refuse each replica more than its documented memory. Needs prlimit."`
	OpenFiles int           `placeholder:"N" help:"Limit each replica's open files. Needs prlimit."`
}

// ReadersReport holds the figures of Readers.
type ReadersReport struct {
	About
	Checked
	Readers   int    `json:"readers"`
	CapMemory bool   `json:"cap_memory,omitzero"`
	OpenFiles int    `json:"open_files,omitzero"`
	Backlog   int    `json:"backlog"`
	Office    Beside `json:"office"`
	Camp      Beside `json:"camp"`
}

// Beside says how one replica has answered beside the readers of each view.
type Beside struct {
	WorstAckP99MS float64      `json:"worst_ack_p99_ms"`
	PeakMB        float64      `json:"peak_mb"` // since the process began
	LoadAverage   float64      `json:"load_average"`
	Views         []ViewReport `json:"views"`
	Rig
}

// A ViewReport has the figures of the time for which one view was open.
type ViewReport struct {
	View       string  `json:"view"`
	AckP50MS   float64 `json:"ack_p50_ms"`
	AckP99MS   float64 `json:"ack_p99_ms"`
	AckWorstMS float64 `json:"ack_worst_ms"`
	Shown      int     `json:"shown"`
	ShownP50MS float64 `json:"shown_p50_ms"`
	GivenUp    int     `json:"given_up"`
}

// Readers opens each of the page's views beside a trickle of writes: at a voter, and then at a camp's server with a backlog.
func Readers(ctx context.Context, opts ReadersOptions) (*ReadersReport, error) {
	opts.MixName = cmp.Or(opts.MixName, "agency") // or there would be no warnings to look for
	size, err := opts.size()
	if err != nil {
		return nil, err
	}
	size.voters, size.camps, size.laptops, size.rate = 1, 1, 1, given(opts.Rate, readersRate)
	if opts.Readers <= 0 || opts.Duration <= 0 || size.rate == 0 {
		return nil, errors.New("--readers, --duration and --rate must be positive")
	}
	return run(ctx, opts.Options, size, func(ctx context.Context, h *harness) (_ *ReadersReport, err error) {
		report := &ReadersReport{About: h.about("readers"), Readers: opts.Readers, CapMemory: opts.CapMemory, OpenFiles: opts.OpenFiles, Backlog: size.backlog}
		h.notePIDs()
		if err := each(h.replicas, func(r *replica) error { return opts.limit(ctx, r) }); err != nil {
			return nil, err
		}
		if report.Office, err = h.readBeside(ctx, opts, h.voters()[0], livePhase); err != nil {
			return nil, err
		}
		if _, err := h.converge(ctx, h.replicas); err != nil {
			return nil, err
		}
		camp := h.camps[0]
		if err := h.strand(ctx, camp); err != nil {
			return nil, err
		}
		server := filter(h.at(camp), func(r *replica) bool { return r.Role == "camp" })
		if len(server) == 0 {
			return nil, errors.New("the camp has no server")
		}
		if report.Camp, err = h.readBeside(ctx, opts, server[0], returningPhase); err != nil { // in which no write awaits its commit
			return nil, err
		}
		if err := h.lab.Heal(camp); err != nil {
			return nil, err
		}
		audit, err := h.check(ctx)
		if err != nil {
			return nil, err
		}
		report.Checked = audit.Checked
		return report, nil
	})
}

// limit puts a running replica under the limits that were asked for.
func (opts *ReadersOptions) limit(ctx context.Context, r *replica) error {
	var limits []string
	if bytes := int64(replicaBytes); opts.CapMemory {
		if r.office() {
			bytes = voterBytes
		}
		limits = append(limits, fmt.Sprint("--data=", bytes))
	}
	if opts.OpenFiles > 0 {
		limits = append(limits, fmt.Sprint("--nofile=", opts.OpenFiles))
	}
	if len(limits) == 0 {
		return nil
	} else if out, err := exec.CommandContext(ctx, "prlimit", append(limits, "--pid", strconv.Itoa(r.PID))...).CombinedOutput(); err != nil {
		return fmt.Errorf("prlimit: %w: %s", err, out)
	}
	return nil
}

// readBeside opens each view in turn at a replica, while that takes writes.
func (h *harness) readBeside(ctx context.Context, opts ReadersOptions, r *replica, phase phase) (b Beside, err error) {
	views := filter(pageViews(h.world), func(v pageView) bool { return len(opts.Views) == 0 || slices.Contains(opts.Views, v.name) })
	before, writes := h.usage(ctx, nil), h.startLoad(ctx, phase, []*replica{r}, h.size.rate, 1)
	bounds, shown := []time.Duration{h.now()}, make([]timings, len(views))
	for i := 0; i < len(views) && err == nil; i++ {
		h.say("%d readers open %q at %s", opts.Readers, views[i].name, r.Name)
		shown[i], err = h.keepOpen(ctx, r, views[i], opts.Readers, opts.Duration)
		bounds = append(bounds, h.now())
	}
	if err = errors.Join(err, writes.finish()); err != nil {
		return b, err
	}
	h.elapsed = writes.elapsed
	b.Rig, b.PeakMB = h.rig(before, h.usage(ctx, nil), writes.timings), round(r.peakMB())
	if average, err := machine.Avg(); err == nil {
		b.LoadAverage = average.Load1
	}
	for i, v := range views {
		acks, answered := writes.timings.dueIn(bounds[i], bounds[i+1]).of(ack), shown[i].where(func(t timing) bool { return !t.missed })
		report := ViewReport{
			View: v.name, AckP50MS: acks.latency().p50, AckP99MS: acks.strictLatency().p99,
			Shown: len(answered), ShownP50MS: answered.latency().p50, GivenUp: shown[i].misses(),
		}
		for _, t := range acks {
			report.AckWorstMS = max(report.AckWorstMS, round(1000*(t.done-t.due).Seconds()))
		}
		h.say("%+v", report)
		b.Views, b.WorstAckP99MS = append(b.Views, report), max(b.WorstAckP99MS, report.AckP99MS)
	}
	return b, nil
}
