package bench

import (
	"context"
	"errors"
	"slices"
	"time"
)

const (
	// memoryRate is the default rate of Memory. At the size's, the live bookings would grow by a twentieth.
	memoryRate        = 500
	memorySampleEvery = 100 * time.Millisecond
	// mixedBatch is how many writes of a mixed history go in one request.
	mixedBatch = 500
)

// MemoryOptions add to Options.
type MemoryOptions struct {
	Options
	Mixed   int `placeholder:"N" help:"Writes of the usual mix after the history, with its amends, late cancels and rejections."`
	Backlog int `placeholder:"N" help:"Cut the camp off, and have it accept this many writes first."`
}

// MemoryReport holds the figures of Memory.
type MemoryReport struct {
	About
	Checked
	Mixed   int `json:"mixed,omitzero"`
	Backlog int `json:"backlog,omitzero"`
	// Followed is a laptop that has applied every commit as it came. Resumed is the same
	// laptop once it has been killed and started again.
	Followed Resident  `json:"followed"`
	Restart  Restarted `json:"restart"`
	Resumed  Resident  `json:"resumed"`
	DiskMB   float64   `json:"laptop_disk_mb"`
}

// Resident describes samples of a process's resident memory.
type Resident struct {
	MedianMB float64 `json:"rss_mb"`
	WorstMB  float64 `json:"worst_rss_mb"`
	PeakMB   float64 `json:"peak_mb"` // since the process began
}

// Memory measures a laptop that follows a trickle of writes after a long history, before and after a crash.
func Memory(ctx context.Context, opts MemoryOptions) (*MemoryReport, error) {
	size, err := opts.size()
	if err != nil {
		return nil, err
	}
	size.voters, size.camps, size.laptops, size.backlog, size.rate = 1, 1, 2, opts.Backlog, given(opts.Rate, memoryRate)
	if min(opts.Mixed, opts.Backlog) < 0 || size.rate == 0 {
		return nil, errors.New("--mixed and --backlog can't be negative, and --rate can't be zero")
	}
	return run(ctx, opts.Options, size, func(ctx context.Context, h *harness) (*MemoryReport, error) {
		laptop, err := h.firstLaptop()
		if err != nil {
			return nil, err
		}
		report := &MemoryReport{About: h.about("memory"), Mixed: opts.Mixed, Backlog: opts.Backlog}
		if err := h.mix(ctx, opts.Mixed); err != nil {
			return nil, err
		}
		if opts.Backlog > 0 {
			if err := h.strand(ctx, laptop.Site); err != nil {
				return nil, err
			}
		}
		if report.Followed, err = h.watchMemory(ctx, laptop); err != nil {
			return nil, err
		}
		if report.Restart, err = h.timeRestart(ctx, laptop); err != nil {
			return nil, err
		}
		if report.Resumed, err = h.watchMemory(ctx, laptop); err != nil {
			return nil, err
		}
		report.DiskMB = round(laptop.diskMB())

		if opts.Backlog > 0 {
			if err := h.lab.Heal(laptop.Site); err != nil {
				return nil, err
			}
		}
		audit, err := h.check(ctx)
		if err != nil {
			return nil, err
		}
		report.Checked = audit.Checked
		return report, nil
	})
}

// mix commits writes of the usual mix as fast as the voters take them.
func (h *harness) mix(ctx context.Context, count int) error {
	base, err := h.converge(ctx, h.replicas)
	if err != nil {
		return err
	}
	err = h.feed(ctx, feed{what: "mixed", phase: missedPhase, replicas: h.voters(), count: count, batch: mixedBatch, admit: h.asCommitted(base)})
	if h.elapsed += count; err == nil {
		_, err = h.converge(ctx, h.replicas)
	}
	return err
}

// watchMemory has all replicas write for a while. The first half of that time is for the laptop
// to calm down, and in the second its memory is sampled.
func (h *harness) watchMemory(ctx context.Context, laptop *replica) (Resident, error) {
	h.say("watching the memory of %s", laptop.Name)
	h.notePIDs()
	var samples []float64
	sampledAt, admit := h.now()+h.size.idle/2, h.atRate(h.size.rate)
	err := h.feed(ctx, feed{
		what: "trickle", phase: livePhase, replicas: h.running(), count: h.size.rate * int(h.size.idle/time.Second), batch: 1,
		admit: func(ctx context.Context, sent int) error {
			if h.now() >= sampledAt+memorySampleEvery {
				samples, sampledAt = append(samples, laptop.residentMB()), h.now()
			}
			return admit(ctx, sent)
		},
	})
	if len(samples) == 0 {
		return Resident{}, err
	}
	slices.Sort(samples)
	return Resident{round(samples[len(samples)/2]), round(samples[len(samples)-1]), round(laptop.peakMB())}, err
}
