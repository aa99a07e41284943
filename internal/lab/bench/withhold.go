package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"emberline/internal/lab/cluster"
)

// withholdEvery is about how often a busy host takes a virtual machine's processors away.
const withholdEvery = 20 * time.Millisecond

// withhold pauses each named voter for a percentage of the time, until the returned function is called.
func (h *harness) withhold(ctx context.Context, percents map[string]int) (stop func() error, err error) {
	for name, percent := range percents {
		if !slices.ContainsFunc(h.replicas, func(r *replica) bool { return r.Name == name }) || percent < 1 || percent > 95 {
			return nil, fmt.Errorf("--withhold %s=%d: give a voter's name, and from 1 to 95 percent", name, percent)
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	lab, ended := h.lab.(*cluster.Cluster), make(chan error, len(percents))
	for name, percent := range percents {
		paused := withholdEvery * time.Duration(percent) / 100
		go func() {
			var err error
			for err == nil && sleep(ctx, withholdEvery-paused) == nil {
				err = lab.Pause(name)
				time.Sleep(paused)
				err = errors.Join(err, lab.Resume(name))
			}
			ended <- err
		}()
	}
	return sync.OnceValue(func() (err error) {
		cancel()
		for range percents {
			err = errors.Join(err, <-ended)
		}
		return err
	}), nil
}
