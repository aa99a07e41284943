package node

import (
	"context"
	"time"
)

// until repeats a call, after each broadcast, until it is done or fails.
func (r *run) until(ctx context.Context, b *broadcast, call func() (done bool, err error)) error {
	for {
		var next <-chan struct{}
		if err := r.do(func() error {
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
		case <-r.ctx.Done():
			return ErrStopped
		}
	}
}

const lookEvery = 5 * time.Millisecond

// poll looks, under the lock, until it finds what it waits for or an error. It is for rare
// waits on what no broadcast tells of.
func (r *run) poll(ctx context.Context, look func() (found bool, err error)) error {
	looks := time.NewTicker(lookEvery)
	defer looks.Stop()
	for {
		var found bool
		if err := r.do(func() (err error) { found, err = look(); return err }); found || err != nil {
			return err
		}
		select {
		case <-looks.C:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// awaitSuccessor reports whether a run that has ended is followed by another before ctx
// ends. Calls are then repeated there, so that starting over costs clients only time.
func (n *Node) awaitSuccessor(ctx context.Context, r *run) bool {
	select {
	case <-r.replaced:
		return true
	case <-n.done:
	case <-ctx.Done():
	}
	return false
}
