package bench

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"time"
)

const (
	finalLimitMS = 250
	// ceilingRequestsPerS decides the size of the batches.
	ceilingRequestsPerS = 1000
	ceilingStepsMax     = 12
	// ceilingPrecision ends the search once the rate that failed is this close to the one that held.
	ceilingPrecision = 1.1
)

// CeilingOptions choose a variant of Ceiling.
type CeilingOptions struct {
	Options

	Steps int `placeholder:"N" help:"Try at most N rates (default 12). With 1, only --rate is tried."`
}

// CeilingReport holds the figures of Ceiling.
type CeilingReport struct {
	About
	Checked
	Steps []CeilingStep `json:"steps"`
	// WritesPerS is the highest rate that held, or 0.
	WritesPerS int `json:"ceiling_writes_per_s"`
}

// A CeilingStep is one rate that was tried.
type CeilingStep struct {
	Rate       int     `json:"rate"`
	SentPerS   float64 `json:"sent_per_s"` // what the generator really offered
	Batch      int     `json:"batch"`
	Held       bool    `json:"held"`
	P50MS      float64 `json:"office_final_p50_ms"`
	P99MS      float64 `json:"office_final_p99_ms"`
	VoterCores float64 `json:"voter_cores"` // of the busiest
	UplinkMbit float64 `json:"uplink_mbit"` // of the busiest office
	PeakMB     float64 `json:"peak_mb"`     // of the largest voter, since it began
	Rig
}

// Ceiling finds the highest rate of writes that three voters, with no camps,
// commit with a p99 of 250 ms. It doubles the size's rate until that fails, and
// then halves the difference.
func Ceiling(ctx context.Context, opts CeilingOptions) (*CeilingReport, error) {
	size, err := opts.size()
	if err != nil {
		return nil, err
	}
	if size.rate == 0 {
		return nil, errors.New("the search can't start from --rate 0")
	}
	if opts.Steps < 0 {
		return nil, errors.New("--steps can't be negative")
	}
	size.voters, size.camps = 3, opts.Camps
	return run(ctx, opts.Options, size, func(ctx context.Context, h *harness) (*CeilingReport, error) {
		if err := h.restoreLinks(); err != nil {
			return nil, err
		}
		report := &CeilingReport{About: h.about("ceiling")}
		profiler, err := h.startProfiler(ctx, "")
		if err != nil {
			return nil, err
		}
		defer profiler.halt()
		held, failed := 0, 0
		for rate := size.rate; len(report.Steps) < cmp.Or(opts.Steps, ceilingStepsMax) && rate > 0; {
			step, err := h.tryRate(ctx, rate)
			if err != nil {
				return nil, err
			}
			h.say("%d a second: p99 %.0f ms to final, held %v", rate, step.P99MS, step.Held)
			report.Steps = append(report.Steps, step)
			if step.Held {
				held = rate
			} else {
				failed = rate
			}
			if failed == 0 {
				rate *= 2
			} else if rate = (held + failed) / 2; float64(failed) <= ceilingPrecision*float64(held) {
				break
			}
		}
		profiler.finish(ctx)
		audit, err := h.check(ctx)
		if err != nil {
			return nil, err
		}
		report.WritesPerS, report.Checked = held, audit.Checked
		return report, nil
	})
}

// sentByOffices gives running totals of bytes. One that can't be read is zero.
func (h *harness) sentByOffices() (sent []float64) {
	for _, site := range h.offices() {
		link, _ := h.carried(site)
		sent = append(sent, float64(link.up))
	}
	return sent
}

func (h *harness) tryRate(ctx context.Context, rate int) (CeilingStep, error) {
	step := CeilingStep{Rate: rate, Batch: max(2, rate/ceilingRequestsPerS)}
	local := filter(h.voters(), (*replica).local)
	runtime.GC()
	before := h.usage(ctx, local)
	sentBefore := h.sentByOffices()
	load := h.startLoad(ctx, livePhase, h.voters(), rate, step.Batch)
	errSleep := sleep(ctx, h.size.step)
	after := h.usage(ctx, local)
	span := (after.at - before.at).Seconds()
	for i, sent := range h.sentByOffices() {
		step.UplinkMbit = max(step.UplinkMbit, ratio(8*(sent-sentBefore[i]), 1e6*span))
	}
	if err := errors.Join(errSleep, load.finish()); err != nil {
		return step, err
	}

	h.elapsed = load.elapsed
	latency := load.timings.latency()
	step.P50MS, step.P99MS = latency.p50, latency.p99
	// Requests that fell due and were never sent would be missing from the latencies.
	sentAll := after.at-load.lastDue < finalLimitMS*time.Millisecond
	step.Held = sentAll && latency.p99 <= finalLimitMS
	step.SentPerS = ratio(step.Batch*len(load.timings.where(func(t timing) bool { return t.sent < after.at })), span)
	_, step.PeakMB = medianAndWorst(local, (*replica).peakMB)
	step.Rig = h.rig(before, after, load.timings)
	_, step.VoterCores = medianAndWorst(local, func(r *replica) float64 { return after.cores(before, r) })
	_, err := h.converge(ctx, h.replicas)
	return step, err
}
