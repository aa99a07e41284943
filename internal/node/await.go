package node

import (
	"context"
	"slices"

	"emberline/internal/replica"
)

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
