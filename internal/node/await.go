package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"emberline/internal/replica"
)

// awaitFinal makes results final as their writes commit, and reports whether all had by the deadline.
func (r *run) awaitFinal(ctx context.Context, deadline time.Time, s *replica.Session, receipt *replica.Receipt, results []replica.Result) bool {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for from := 0; from < len(results); from += recordsPerCall {
		// New writes commit in the order of the batch, so one wait usually does for all.
		for i := min(from+recordsPerCall, len(results)) - 1; i >= from; i-- {
			if results[i].Commit == 0 && (!r.awaitCommit(ctx, results[i].ID) || r.lookUpFinal(ctx, s, receipt, results[:i+1], from) != nil) {
				return false
			}
		}
	}
	return true
}

// lookUpFinal replaces those of results[from:] that have become final, until the last has.
// Its ID is committed by now, but perhaps for a different write.
func (r *run) lookUpFinal(ctx context.Context, s *replica.Session, receipt *replica.Receipt, results []replica.Result, from int) error {
	return r.until(ctx, &r.moved, func() (done bool, err error) {
		for i := from; i < len(results); i++ {
			if results[i].Commit != 0 {
				continue
			}
			result, err := r.replica.FinalResult(s, receipt, i)
			if _, behind := errors.AsType[*replica.BehindError](err); behind {
				return false, nil
			} else if err == nil {
				results[i] = result
			} else if !errors.Is(err, replica.ErrUnknown) {
				return true, err
			}
		}
		return results[len(results)-1].Commit != 0, nil
	})
}

// AwaitCommit waits until the write with this ID is served as committed, and reports
// whether that happened before ctx ended.
func (n *Node) AwaitCommit(ctx context.Context, id string) bool {
	for {
		r := n.run.Load()
		committed := r.awaitCommit(ctx, id)
		if committed || !n.awaitSuccessor(ctx, r) {
			return committed
		}
	}
}

func (r *run) awaitCommit(ctx context.Context, id string) bool {
	committed := make(chan struct{})
	r.tell(func() {
		if r.replica.CommitOf(id) != 0 {
			close(committed)
		} else {
			r.awaited[id] = append(r.awaited[id], committed)
		}
	})
	select {
	case <-committed:
		return true
	case <-ctx.Done():
	case <-r.ctx.Done():
	}
	r.tell(func() {
		if r.awaited[id] = slices.DeleteFunc(r.awaited[id], func(c chan struct{}) bool { return c == committed }); len(r.awaited[id]) == 0 {
			delete(r.awaited, id)
		}
	})
	return false
}

func (r *run) releaseAwaited() {
	if r.awaitedAt == r.replica.Commit() {
		return
	}
	r.awaitedAt = r.replica.Commit()
	for id, waiters := range r.awaited {
		if r.replica.CommitOf(id) != 0 {
			for _, w := range waiters {
				close(w)
			}
			delete(r.awaited, id)
		}
	}
}
