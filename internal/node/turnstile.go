package node

import (
	"context"
	"sync"
	"time"

	"emberline/internal/wire"
)

const (
	// batchesInsideMax batches are read or wait for room at a time. The others stay in their connections,
	// where they take no memory and aren't woken by every commit.
	batchesInsideMax = 16
	// slowUpload is how long a batch that is still arriving keeps its place.
	slowUpload = time.Second
)

// A Pass lets one large batch into a voter.
type Pass struct {
	leave func()
	slow  *time.Timer
}

type passKey struct{}

// AwaitPass waits until a large batch may be read. The pass ends when the call that is submitted under the returned context
// has been accepted. Only a voter has anybody wait, since only there is the queue sure to move.
func (n *Node) AwaitPass(ctx context.Context) (context.Context, *Pass, error) {
	if n.shell.Load().self.Role != wire.Voter {
		return ctx, nil, nil
	}
	select {
	case n.batchesInside <- struct{}{}:
	case <-ctx.Done():
		return ctx, nil, ctx.Err()
	}
	p := &Pass{leave: sync.OnceFunc(func() { <-n.batchesInside })}
	p.slow = time.AfterFunc(slowUpload, p.leave)
	return context.WithValue(ctx, passKey{}, p), p, nil
}

// takePass returns the pass of a batch that has arrived whole, or nil.
func takePass(ctx context.Context) *Pass {
	p, _ := ctx.Value(passKey{}).(*Pass)
	if p != nil {
		p.slow.Stop()
	}
	return p
}

// End lets the next batch in. It may be called again, and on nil.
func (p *Pass) End() {
	if p != nil {
		p.slow.Stop()
		p.leave()
	}
}
