package node

import (
	"cmp"
	"context"
	"errors"
	"time"

	"emberline/internal/replica"
)

// until steps an input again after each broadcast, for as long as it fails with replica.ErrLater.
func (sh *shell) until(ctx context.Context, b *broadcast, in replica.Input) error {
	_, client := in.(replica.Call)
	locked := sh.mu.do
	if client {
		locked = func(f func()) { budgetOf(ctx).takeTurn(sh, f) }
	}
	for came := time.Now(); ; {
		var next <-chan struct{}
		var err error
		locked(func() {
			next = b.next() // taken first, since the step itself may bring about what it waits for
			err = sh.stepLocked(in).Err
		})
		if err != replica.ErrLater {
			return err
		}
		if client {
			err = sh.awaitInCrowd(ctx, next, min(time.Since(came)/retryShare, retryGapMax))
		} else {
			err = await(ctx, sh, next)
		}
		if err != nil {
			return err
		}
	}
}

func await[T any](ctx context.Context, sh *shell, event <-chan T) error {
	select {
	case <-event:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-sh.ctx.Done():
		return ErrStopped
	}
}

const (
	// crowdMin calls may try again after every broadcast.
	crowdMin = 64
	// crowdGap is the mean time between the tries of a larger crowd, all told.
	crowdGap = 100 * time.Microsecond
	// A read that has waited long probably lacks a write that died with its replica. So it pauses for a share of its age.
	retryShare, retryGapMax = 16, 100 * time.Millisecond
)

// awaitInCrowd waits for a pause and a broadcast, and longer if many other calls do. Each write is broadcast, so thousands of
// waiting reads would otherwise take all the lock's time, and keep out the very commits that they wait for.
func (sh *shell) awaitInCrowd(ctx context.Context, event <-chan struct{}, pause time.Duration) error {
	defer sh.crowd.Add(-1)
	if pause = max(pause, time.Duration(sh.crowd.Add(1)-crowdMin)*crowdGap); pause >= crowdGap {
		if err := await(ctx, sh, time.After(pause)); err != nil {
			return err
		}
	}
	return await(ctx, sh, event)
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

// commitsPatience is how long a call that only commits can mend goes without another try. The voter may lose its primary meanwhile.
const commitsPatience = 500 * time.Millisecond

// whenCaughtUp repeats a call while it fails with a BehindError. If ctx ends first, it
// returns the last of those, which says what is missing.
func (sh *shell) whenCaughtUp(ctx context.Context, call replica.Call) error {
	var last error
	var answer unsent
	var committed chan struct{}
	try := func(sv *replica.Service) (bool, error) {
		last = call(sv)
		switch behind, is := errors.AsType[*replica.BehindError](last); {
		case !is:
			answer = sh.holdAnswer(sv)
			return true, last
		case behind.Committed != nil:
			committed = sh.expectCommit("", behind.Committed)
		}
		return committed != nil, nil
	}
	err := sh.callUntil(ctx, &sh.moved, try)
	for err == nil && committed != nil {
		patience, cancel := context.WithTimeout(ctx, commitsPatience)
		_ = sh.awaitCommit(patience, "", committed)
		cancel()
		if committed, err = nil, ctx.Err(); err == nil {
			err = sh.callUntil(ctx, &sh.moved, try)
		}
	}
	if err != nil && err == ctx.Err() {
		return last
	}
	return cmp.Or(sh.awaitKept(answer), err)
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
