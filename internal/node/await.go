package node

import (
	"context"
	"errors"
	"slices"

	"emberline/internal/replica"
)

// AwaitResults brings results up to date once they are all final or ctx has ended. It
// can't fail: the writes are stored, and the client must be told so.
func (n *Node) AwaitResults(ctx context.Context, s *replica.Session, results []replica.Result) {
	for part := range slices.Chunk(results, recordsPerCall) {
		// New writes commit in the order of the batch, so one wait usually does for all.
		for i := len(part) - 1; i >= 0 && ctx.Err() == nil; i-- {
			if part[i].Commit == 0 && n.AwaitCommit(ctx, part[i].ID) {
				n.updateResults(ctx, s, replica.Committed, part)
			}
		}
		n.updateResults(ctx, s, replica.Tentative, part)
	}
}

// updateResults looks up again those results that are not final. What the view can't
// give stays as it was.
func (n *Node) updateResults(ctx context.Context, s *replica.Session, view replica.View, results []replica.Result) {
	if !slices.ContainsFunc(results, func(r replica.Result) bool { return r.Commit == 0 }) {
		return
	}
	_ = n.whenCaughtUp(ctx, func(r *replica.Replica) error {
		for i := range results {
			if results[i].Commit != 0 {
				continue
			}
			if rec, err := r.Record(s, view, results[i].ID); err == nil {
				results[i] = rec.Result
			} else if !errors.Is(err, replica.ErrUnknown) {
				return err
			}
		}
		return nil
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
