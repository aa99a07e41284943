package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"emberline/client"
)

const (
	restartPollEvery = 10 * time.Millisecond
	// strandedRequests is how many requests a long backlog is sent in.
	strandedRequests = 200_000
)

// RestartReport holds the figures of Restart. Times count from the start of the process.
type RestartReport struct {
	About
	Checked
	Backlog int `json:"backlog"`
	// InCamp is a restart among the camp's other replicas, and Alone one with none in reach.
	InCamp Restarted `json:"in_camp"`
	Alone  Restarted `json:"alone"`
	DiskMB float64   `json:"laptop_disk_mb"`
}

// Restarted describes one start of a laptop after a crash.
type Restarted struct {
	WritesS    float64 `json:"takes_writes_s"`
	ReadsS     float64 `json:"serves_reads_s"`
	CPUS       float64 `json:"cpu_s"`
	ResidentMB float64 `json:"rss_mb"`
}

// Restart cuts a camp off, gives it the size's backlog, and then crashes and starts one
// of its laptops twice: among its neighbours, and with all of them dead.
func Restart(ctx context.Context, opts Options) (*RestartReport, error) {
	size, err := opts.size()
	if err != nil {
		return nil, err
	}
	size.voters, size.camps, size.laptops = 1, 1, 2
	return run(ctx, opts, size, func(ctx context.Context, h *harness) (*RestartReport, error) {
		laptop, err := h.firstLaptop()
		if err != nil {
			return nil, err
		}
		report := &RestartReport{About: h.about("restart"), Backlog: size.backlog}
		if err := h.strand(ctx, laptop.Site); err != nil {
			return nil, err
		}
		if report.InCamp, err = h.timeRestart(ctx, laptop); err != nil {
			return nil, err
		}
		if err := h.kill(filter(h.at(laptop.Site), func(r *replica) bool { return r != laptop })...); err != nil {
			return nil, err
		}
		if report.Alone, err = h.timeRestart(ctx, laptop); err != nil {
			return nil, err
		}
		report.DiskMB = round(laptop.diskMB())

		if err := errors.Join(h.revive(ctx), h.lab.Heal(laptop.Site)); err != nil {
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

func (h *harness) firstLaptop() (*replica, error) {
	laptops := filter(h.replicas, func(r *replica) bool { return r.Role == "laptop" })
	if len(laptops) == 0 {
		return nil, errors.New("the cluster lists no laptop")
	}
	return laptops[0], nil
}

// strand cuts a camp off, and leaves each of its replicas with the whole backlog.
func (h *harness) strand(ctx context.Context, camp string) error {
	if err := h.lab.Cut(camp); err != nil {
		return err
	}
	h.say("%s is cut off, and accepts %d writes", camp, h.size.backlog)
	batch := max(1, h.size.backlog/strandedRequests)
	backlog := feed{what: camp, phase: backlogPhase, replicas: h.at(camp), count: h.size.backlog, batch: batch, admit: h.atRate(batch * backlogRate)}
	if err := h.feed(ctx, backlog); err != nil {
		return err
	}
	return h.awaitSpread(ctx, h.at(camp), h.size.backlog)
}

func (h *harness) timeRestart(ctx context.Context, r *replica) (times Restarted, err error) {
	if err := h.kill(r); err != nil {
		return times, err
	}
	began := h.now()
	h.dialer.revived(r.addr())
	if err := h.lab.Start(ctx, r.Name); err != nil {
		return times, err
	}
	r.killed, r.restarted = false, true

	// A sender would turn to a neighbour if this replica didn't answer.
	writes := []client.Write{r.senders[0].requests.Next()}
	result, err := h.newSession(r.URL).Submit(ctx, writes[0])
	if err != nil {
		return times, fmt.Errorf("the first write at %s: %w", r.Name, err)
	}
	times.WritesS = round((h.now() - began).Seconds())
	h.ledger.enter(r, backlogPhase, h.now(), false, writes, []client.Result{result})

	err = h.await(ctx, "reads", restartPollEvery, func() error {
		status, err := r.api.Status(ctx)
		if err == nil && (!status.Ready || status.Tentative < h.size.backlog) {
			return fmt.Errorf("%s has %d commits and %d tentative writes, ready %v", r.Name, status.Commit, status.Tentative, status.Ready)
		}
		return err
	})
	times.ReadsS = round((h.now() - began).Seconds())
	h.notePIDs()
	times.CPUS, times.ResidentMB = round(cpuSeconds(r.PID)), round(r.residentMB())
	return times, err
}
