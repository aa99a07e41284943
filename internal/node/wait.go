package node

import (
	"context"
	"errors"
	"time"

	"emberline/internal/replica"
)

// until repeats a call, after each broadcast, until it is done or fails.
func (sh *shell) until(ctx context.Context, b *broadcast, call func() (done bool, err error)) error {
	for {
		var next <-chan struct{}
		if err := sh.do(func() error {
			done, err := call()
			if !done {
				next = b.next()
			}
			return err
		}); err != nil || next == nil {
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

// whenCaughtUp repeats a call while it fails with a BehindError. If ctx ends first, it
// returns the last of those, which says what is missing.
func (sh *shell) whenCaughtUp(ctx context.Context, call func() error) error {
	var last error
	err := sh.until(ctx, &sh.moved, func() (bool, error) {
		last = call()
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
func (sh *shell) poll(ctx context.Context, look func() (found bool, err error)) error {
	looks := time.NewTicker(lookEvery)
	defer looks.Stop()
	for {
		var found bool
		if err := sh.do(func() (err error) { found, err = look(); return err }); found || err != nil {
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
