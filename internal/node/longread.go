package node

import (
	"context"
	"errors"
	"iter"
	"sync"
	"sync/atomic"

	"emberline/internal/replica"
	"emberline/internal/state"
)

// This file is the budget of all reads. Work is counted by a state.Meter.
//
//  1. No turn of a read at the lock does much more than state.TurnWork. A read that needs more is done again on a snapshot,
//     in slices. So a write waits for a few slices at most, and a list still shows one state.
//  2. A read gets a tenth of that at once. Beyond it, reads take turns at asking for the lock, so a write waits behind one
//     such turn however many lists arrive together.
//  3. A request whose turns have added up to more than state.TurnWork needs one of a few places to go on, and keeps it until it
//     has its answer. That bounds the memory and the processors of all long reads together.
//  4. The queue for those places is bounded, and a request leaves it, or its place, as soon as its client has gone.
//
// journal/one-budget-for-reads.md has the reasons and the figures.

const (
	smallWork = state.TurnWork / 10
	// LongReadsMax bounds the snapshots too, each of which makes the commits after it copy what they change.
	LongReadsMax = 2
	// QueuedReadsMax is how many more may wait.
	QueuedReadsMax = 256
)

// ErrBusy is the answer to a long read that finds the queue full.
var ErrBusy = errors.New("too many long lists are being read here")

// A readQueue hands out the places.
type readQueue struct {
	places chan struct{} // has an item for each that is taken
	length atomic.Int64
	door   sync.Mutex // is held for each turn of a request that has done more than smallWork
}

// A Budget is that of one request's reads, which follow each other. A read without one is the replica's own, and needs no place.
type Budget struct {
	// BeforeWaiting, if not nil, is called before the request joins the queue.
	BeforeWaiting func()

	client context.Context
	queue  *readQueue
	spent  int
	placed bool
}

type budgetKey struct{}

// WithBudget returns the context for the reads of a client that is there until ctx ends. A context that is made from it
// may end sooner, which only limits the wait for a session. The caller must call End.
func (n *Node) WithBudget(ctx context.Context) (context.Context, *Budget) {
	b := &Budget{client: ctx, queue: &n.longReads}
	return context.WithValue(ctx, budgetKey{}, b), b
}

func budgetOf(ctx context.Context) *Budget {
	if b, ok := ctx.Value(budgetKey{}).(*Budget); ok {
		return b
	}
	return &Budget{client: context.Background()}
}

// End gives up the request's place, if it has one. Later reads start afresh.
func (b *Budget) End() {
	if b.placed {
		<-b.queue.places
	}
	b.spent, b.placed = 0, false
}

// goOn waits until the request may have its next turn.
func (b *Budget) goOn() error {
	if b.spent <= state.TurnWork || b.queue == nil {
		return nil
	} else if b.placed {
		return b.client.Err()
	}
	defer b.queue.length.Add(-1)
	if b.queue.length.Add(1) > QueuedReadsMax {
		return ErrBusy
	}
	if b.BeforeWaiting != nil {
		b.BeforeWaiting()
	}
	select {
	case b.queue.places <- struct{}{}:
		b.placed = true
	case <-b.client.Done():
	}
	return b.client.Err()
}

// takeTurn runs f under the lock, for a request.
func (b *Budget) takeTurn(sh *shell, f func()) {
	if b.queue != nil && b.spent > smallWork {
		b.queue.door.Lock()
		defer b.queue.door.Unlock()
	}
	sh.forClient(f)
}

// turn repeats a call while the replica is behind its session, as whenCaughtUp does, and charges it to the request.
func (sh *shell) turn(ctx context.Context, call replica.Call) error {
	b := budgetOf(ctx)
	if err := b.goOn(); err != nil {
		return err
	}
	return sh.whenCaughtUp(ctx, func(sv *replica.Service) error {
		defer func(before int) { b.spent += sv.ReadWork() - before }(sv.ReadWork())
		return call(sv)
	})
}

// An opener returns the view that a read is to see, and the read.
type opener func(*replica.Service) (state.Reader, func(state.Reader), error)

func (n *Node) read(ctx context.Context, open opener) error {
	return n.acrossShells(ctx, func(sh *shell) error {
		for _, work := range [...]int{smallWork, state.TurnWork - smallWork} {
			var done bool
			err := sh.turn(ctx, func(sv *replica.Service) error {
				view, read, err := open(sv)
				done = err == nil && sv.Within(work, view, read)
				return err
			})
			if done || err != nil {
				return err
			}
		}
		return sh.readInSlices(ctx, open)
	})
}

func (sh *shell) readInSlices(ctx context.Context, open opener) error {
	var slices iter.Seq[struct{}]
	err := sh.turn(ctx, func(sv *replica.Service) error {
		view, read, err := open(sv)
		if err == nil {
			slices = sliced(sv, view.Snapshot(), read)
		}
		return err
	})
	if err != nil {
		return err
	}
	slice, stop := iter.Pull(slices)
	defer sh.mu.do(stop)
	for b, more := budgetOf(ctx), true; more && err == nil; {
		if err = b.goOn(); err == nil {
			b.takeTurn(sh, func() {
				err = sh.stepLocked(replica.Call(func(*replica.Service) error { _, more = slice(); return nil })).Err
			})
		}
	}
	return err
}

// sliced yields after each slice of a read.
func sliced(sv *replica.Service, snapshot state.Reader, read func(state.Reader)) iter.Seq[struct{}] {
	return func(yield func(struct{}) bool) {
		work := 0
		sv.Metered(snapshot, read, func(more int) bool {
			if work += more; work < state.SliceWork {
				return true
			}
			work = 0
			return yield(struct{}{})
		})
	}
}

// watched runs a client's turn, under the lock.
func (sh *shell) watched(turn func()) {
	if sh.cfg.Watch == nil {
		turn()
		return
	}
	r := replica.Reporter{Replica: sh.replica}
	sh.cfg.Watch(func() int {
		before := r.ReadWork()
		turn()
		return r.ReadWork() - before
	})
}
