package node

import (
	"context"
	"time"

	"emberline/internal/replica"
)

// resultPatience is how long a saved write waits for a replay to reach it, before it is
// answered as pending.
const resultPatience = 2 * time.Second

// Submit accepts writes in order, all or none, and returns their results once they are
// on disk. Like a read, it updates the session.
func (n *Node) Submit(ctx context.Context, s *replica.Session, subs []replica.Submission) ([]replica.Result, error) {
	for {
		r := n.run.Load()
		results, err := r.submit(ctx, s, subs)
		if err != ErrStopped || !n.awaitSuccessor(ctx, r) {
			return results, err
		}
	}
}

func (r *run) submit(ctx context.Context, s *replica.Session, subs []replica.Submission) ([]replica.Result, error) {
	var receipt *replica.Receipt
	var wait <-chan struct{}
	if err := r.do(func() (err error) {
		if receipt, err = r.replica.Submit(s, subs); err == nil && !r.replica.Durable(receipt) {
			wait = r.flushed.next()
		}
		return err
	}); err != nil {
		return nil, err
	}

	var results []replica.Result
	var deadline <-chan time.Time // set once there is an answer to fall back on
	for {
		if wait != nil {
			select {
			case <-wait:
			case <-deadline:
				return results, nil
			case <-ctx.Done():
				return nil, ctx.Err()
			case <-r.ctx.Done():
				return nil, ErrStopped
			}
		}
		wait = nil
		if err := r.do(func() (err error) {
			var soon bool
			if !r.replica.Durable(receipt) {
				wait = r.flushed.next()
			} else if results, soon, err = r.replica.Results(s, receipt); soon {
				wait = r.moved.next()
			}
			return err
		}); err != nil || wait == nil {
			return results, err
		}
		if results != nil && deadline == nil {
			deadline = time.After(resultPatience)
		}
	}
}
