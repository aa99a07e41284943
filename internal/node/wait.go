package node

import (
	"context"
	"errors"
	"time"

	"emberline/internal/replica"
)

// until steps an input again after each broadcast, for as long as it fails with replica.ErrLater.
func (sh *shell) until(ctx context.Context, b *broadcast, in replica.Input) error {
	for {
		sh.mu.Lock()
		next := b.next() // taken first, since the step itself may bring about what it waits for
		err := sh.stepLocked(in).Err
		sh.mu.Unlock()
		if err != replica.ErrLater {
			return err
		}
		select {
		case <-next:
		case <-ctx.Done():
			return ctx.Err()
		case <-sh.ctx.Done():
			return ErrStopped
		}
	}
}

// callUntil repeats a call, after each broadcast, until it is done or fails.
func (sh *shell) callUntil(ctx context.Context, b *broadcast, call func(*replica.Service) (done bool, err error)) error {
	return sh.until(ctx, b, replica.Call(func(sv *replica.Service) error {
		if done, err := call(sv); done || err != nil {
			return err
		}
		return replica.ErrLater
	}))
}

// whenCaughtUp repeats a call while it fails with a BehindError. If ctx ends first, it
// returns the last of those, which says what is missing.
func (sh *shell) whenCaughtUp(ctx context.Context, call replica.Call) error {
	var last error
	err := sh.callUntil(ctx, &sh.moved, func(sv *replica.Service) (bool, error) {
		last = call(sv)
		if _, behind := errors.AsType[*replica.BehindError](last); behind {
			return false, nil
		}
		return true, last
	})
	if err != nil && err == ctx.Err() {
		return last
	}
	return err
}

const lookEvery = 5 * time.Millisecond

// poll looks, under the lock, until it finds what it waits for or an error. It is for rare
// waits on what no broadcast tells of.
func (sh *shell) poll(ctx context.Context, look func(replica.Reporter) (found bool, err error)) error {
	looks := time.NewTicker(lookEvery)
	defer looks.Stop()
	for {
		var found bool
		if err := sh.call(func(*replica.Service) (err error) {
			found, err = look(replica.Reporter{Replica: sh.replica})
			return err
		}); found || err != nil {
			return err
		}
		select {
		case <-looks.C:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// acrossShells repeats a call in the next shell if its own ends under it, so that starting over
// costs clients only time.
func (n *Node) acrossShells(ctx context.Context, call func(*shell) error) error {
	for {
		sh := n.shell.Load()
		if err := call(sh); err != ErrStopped {
			return err
		}
		select {
		case <-sh.replaced:
		case <-n.done:
			return ErrStopped
		case <-ctx.Done():
			return ErrStopped
		}
	}
}
