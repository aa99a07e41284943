package node

import (
	"context"
	"slices"
	"time"

	"emberline/internal/replica"
)

// AwaitCommit waits until a write with this ID is served as committed to a name; see ResultFor.
func (n *Node) AwaitCommit(ctx context.Context, id, by string) error {
	return n.acrossShells(ctx, func(sh *shell) error {
		var committed chan struct{}
		sh.look(func(r replica.Reporter) { committed = sh.expectCommit(id, func() bool { return r.TurnedAway(id, by) }) })
		return sh.awaitCommit(ctx, id, committed)
	})
}

// A waiter waits for the commit of an ID, or until its own write has lost that ID, which may then stay free.
// One without an ID is a read that waits for the commits which its session names.
type waiter struct {
	committed chan struct{}
	lost      func() bool // called under the lock
}

// expectCommit is called under the lock. Each waiter has a channel of its own, since thousands may wait,
// and a broadcast would have each of them take the lock at every commit.
func (sh *shell) expectCommit(id string, lost func() bool) chan struct{} {
	committed := make(chan struct{})
	if id != "" && (replica.Reporter{Replica: sh.replica}).CommitOf(id) != 0 || lost() {
		close(committed)
	} else {
		sh.awaited[id] = append(sh.awaited[id], waiter{committed, lost})
	}
	return committed
}

// awaitCommit waits for such a channel, and forgets it if ctx ends first.
func (sh *shell) awaitCommit(ctx context.Context, id string, committed chan struct{}) error {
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
	sh.scans.run(func() {
		sh.awaitedAt = r.Finals()
		sh.scanAwaited(r)
	}, sh.releaseAwaitedLater)
}

func (sh *shell) releaseAwaitedLater() {
	sh.mu.do(func() {
		defer sh.stopIfPanicking()
		if sh.ctx.Err() == nil {
			sh.releaseAwaited()
		}
	})
}

// A ration gives some work under the lock at most a fifth of the time. Without one, thousands of
// waiting clients would be looked at after every block, and hold up the commits that they wait for.
type ration struct {
	restUntil time.Time
	owed      bool // work has been left out in this rest, and a timer is set for its end
}

const (
	rationFree    = 500 * time.Microsecond // shorter work needs no rest
	rationRest    = 4
	rationRestMax = time.Second
)

// run does the work, unless it is too soon. Then later is called at the end of the rest, without the lock.
func (r *ration) run(work, later func()) {
	began := time.Now()
	if began.Before(r.restUntil) {
		if !r.owed {
			time.AfterFunc(r.restUntil.Sub(began), later)
		}
		r.owed = true
		return
	}
	work()
	r.owed = false
	if took := time.Since(began); took > rationFree {
		r.restUntil = time.Now().Add(min(rationRest*took, rationRestMax))
	}
}

func (sh *shell) scanAwaited(r replica.Reporter) {
	for id, waiters := range sh.awaited {
		taken := id != "" && r.CommitOf(id) != 0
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
