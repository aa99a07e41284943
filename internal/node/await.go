package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"emberline/internal/replica"
)

// awaitFinal makes results final as their writes commit, and fails if not all have by the deadline.
func (sh *shell) awaitFinal(ctx context.Context, deadline time.Time, s *replica.Session, ticket *replica.Ticket, results []replica.Result) error {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for first := 0; first < len(results); first += recordsPerCall {
		// New writes commit in the order of the batch, so one wait usually does for all.
		for last := min(first+recordsPerCall, len(results)) - 1; last >= first; last-- {
			if results[last].Settled() {
				continue
			}
			if err := sh.awaitCommit(ctx, results[last].ID, ticket.Lost(last)); err != nil {
				return err
			}
			if err := sh.whenCaughtUp(ctx, func(sv *replica.Service) error { return lookUpFinal(sv, s, ticket, results[:last+1], first) }); err != nil {
				return err
			}
		}
	}
	return nil
}

// errNotFinal stands for a write whose ID has committed for a different one.
var errNotFinal = &replica.BehindError{Missing: "this write's commit"}

// lookUpFinal replaces those of results[first:] that have become final, and fails unless the last has.
func lookUpFinal(sv *replica.Service, s *replica.Session, ticket *replica.Ticket, results []replica.Result, first int) error {
	for i := first; i < len(results); i++ {
		if results[i].Settled() {
			continue
		}
		if result, err := sv.FinalResult(s, ticket, i); err == nil {
			results[i] = result
		} else if !errors.Is(err, replica.ErrUnknown) {
			return err
		}
	}
	if !results[len(results)-1].Settled() {
		return errNotFinal
	}
	return nil
}

// AwaitCommit waits until a write with this ID is served as committed to a name; see ResultFor.
func (n *Node) AwaitCommit(ctx context.Context, id, by string) error {
	return n.acrossShells(ctx, func(sh *shell) error {
		return sh.awaitCommit(ctx, id, func() bool { return replica.Reporter{Replica: sh.replica}.TurnedAway(id, by) })
	})
}

// A waiter waits for the commit of an ID, or until its own write has lost that ID, which may then stay free.
type waiter struct {
	committed chan struct{}
	lost      func() bool // called under the lock
}

// awaitCommit has a channel of its own, since thousands may wait, and a broadcast would have
// each of them take the lock at every commit.
func (sh *shell) awaitCommit(ctx context.Context, id string, lost func() bool) error {
	committed := make(chan struct{})
	sh.look(func(r replica.Reporter) {
		if r.CommitOf(id) != 0 || lost() {
			close(committed)
		} else {
			sh.awaited[id] = append(sh.awaited[id], waiter{committed, lost})
		}
	})
	select {
	case <-committed:
		return nil
	case <-sh.ctx.Done():
		return ErrStopped
	case <-ctx.Done():
	}
	sh.look(func(replica.Reporter) {
		sh.awaited[id] = slices.DeleteFunc(sh.awaited[id], func(w waiter) bool { return w.committed == committed })
		if len(sh.awaited[id]) == 0 {
			delete(sh.awaited, id)
		}
	})
	return ctx.Err()
}

func (sh *shell) releaseAwaited() {
	r := replica.Reporter{Replica: sh.replica}
	if sh.awaitedAt == r.Finals() {
		return
	}
	sh.awaitedAt = r.Finals()
	for id, waiters := range sh.awaited {
		taken := r.CommitOf(id) != 0
		sh.awaited[id] = slices.DeleteFunc(waiters, func(w waiter) bool {
			done := taken || w.lost()
			if done {
				close(w.committed)
			}
			return done
		})
		if len(sh.awaited[id]) == 0 {
			delete(sh.awaited, id)
		}
	}
}
