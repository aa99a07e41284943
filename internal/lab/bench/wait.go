package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"emberline/client"
)

const (
	parallelMax = 64
	sayEvery    = 5 * time.Second
	// stuckAfter ends a run in which what is being waited for has stopped moving.
	stuckAfter = 2 * time.Minute
)

func filter[T any](list []T, keep func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(list), func(item T) bool { return !keep(item) })
}

// each calls do for all items side by side, and returns the first error.
func each[T any](items []T, do func(T) error) error {
	var group errgroup.Group
	group.SetLimit(parallelMax)
	for _, item := range items {
		group.Go(func() error { return do(item) })
	}
	return group.Wait()
}

// inTurn runs the steps of a scenario, up to the first that fails.
func inTurn(ctx context.Context, steps ...func(context.Context) error) error {
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

func sleep(ctx context.Context, d time.Duration) error {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

// await calls obstacle until it returns nil, and shows what it returns as progress.
func (h *harness) await(ctx context.Context, what string, every time.Duration, obstacle func() error) error {
	last, moved, said := "", h.now(), h.now()
	for {
		err := obstacle()
		if err == nil {
			return nil
		}
		if err.Error() != last {
			last, moved = err.Error(), h.now()
		}
		if h.now()-moved > stuckAfter {
			return fmt.Errorf("stuck for %v waiting for %s: %w", stuckAfter, what, err)
		}
		if h.now()-said > sayEvery {
			said = h.now()
			h.say("waiting for %s: %v", what, err)
		}
		if err := sleep(ctx, every); err != nil {
			return err
		}
	}
}

// statuses asks replicas for their status, and answers in their order.
func statuses(ctx context.Context, replicas []*replica) ([]client.Status, error) {
	all := make([]client.Status, len(replicas))
	err := each(replicas, func(r *replica) (err error) {
		all[slices.Index(replicas, r)], err = r.api.Status(ctx)
		return err
	})
	return all, err
}

// awaitStatuses is await for a condition on what some replicas say of themselves.
func (h *harness) awaitStatuses(ctx context.Context, what string, replicas []*replica, obstacle func([]client.Status) error) error {
	return h.await(ctx, what, max(100*time.Millisecond, pollEvery(len(replicas))), func() error {
		all, err := statuses(ctx, replicas)
		if err != nil {
			return err
		}
		return obstacle(all)
	})
}

// awaitSpread waits until each replica of a camp holds its whole backlog.
func (h *harness) awaitSpread(ctx context.Context, camp []*replica, backlog int) error {
	return h.awaitStatuses(ctx, "the backlog to spread in its camp", camp, func(all []client.Status) error {
		for _, status := range all {
			if status.Tentative < backlog {
				return fmt.Errorf("%s has %d of %d writes", status.Replica, status.Tentative, backlog)
			}
		}
		return nil
	})
}

// converge waits until replicas are at one commit with nothing tentative, checks
// that their digests are equal, and returns that commit. No write may be under way.
func (h *harness) converge(ctx context.Context, replicas []*replica) (uint64, error) {
	var last []client.Status
	err := h.awaitStatuses(ctx, "replicas to agree", replicas, func(all []client.Status) error {
		last = all
		highest := uint64(0)
		for _, s := range all {
			highest = max(highest, s.Commit)
		}
		for _, s := range all {
			if s.Commit < highest || s.Tentative > 0 || !s.Ready {
				return fmt.Errorf("%s has %d of %d commits and %d tentative writes, ready %v %s%s",
					s.Replica, s.Commit, highest, s.Tentative, s.Ready, s.Stalled, s.Alarm)
			}
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	for _, s := range last {
		if s.Digest != last[0].Digest {
			err = errors.Join(err, fmt.Errorf("at commit %d, %s has the digest %s and %s has %s",
				s.Commit, s.Replica, s.Digest, last[0].Replica, last[0].Digest))
		}
	}
	return last[0].Commit, err
}
