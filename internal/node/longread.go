package node

import (
	"context"
	"iter"

	"emberline/internal/replica"
	"emberline/internal/state"
)

// A read is first tried on the live view, under the lock. If its lists turn out to be long, it is tried again on a snapshot,
// and lets go of the lock after each slice of its work. So a write waits for a few slices at most, and a list still shows one state.

const (
	// These are in the units of a state.Meter: about 3 ms and 1 ms.
	briefWork, sliceWork = 30_000, 10_000
	// longReadsMax bounds the snapshots, each of which makes the commits after it copy what they change. Further long reads wait.
	longReadsMax = 2
)

// An opener returns the view that a read is to see, and the read.
type opener func(*replica.Service) (state.Reader, func(state.Reader), error)

func (n *Node) read(ctx context.Context, open opener) error {
	return n.acrossShells(ctx, func(sh *shell) error { return sh.readView(ctx, open) })
}

func (sh *shell) readView(ctx context.Context, open opener) error {
	var done bool
	err := sh.whenCaughtUp(ctx, func(sv *replica.Service) error {
		view, read, err := open(sv)
		if err == nil {
			work := 0
			done = metered(view, read, func(more int) bool { work += more; return work <= briefWork })
		}
		return err
	})
	if done || err != nil {
		return err
	}
	sh.longReads <- struct{}{}
	defer func() { <-sh.longReads }()
	return sh.readInSlices(ctx, open)
}

func (sh *shell) readInSlices(ctx context.Context, open opener) error {
	var snapshot state.Reader
	var read func(state.Reader)
	err := sh.whenCaughtUp(ctx, func(sv *replica.Service) (err error) {
		if snapshot, read, err = open(sv); err == nil {
			snapshot = snapshot.Snapshot()
		}
		return err
	})
	if err != nil {
		return err
	}
	slice, stop := iter.Pull(sliced(snapshot, read))
	defer sh.mu.do(stop)
	for more := true; more && err == nil; {
		err = sh.call(func(*replica.Service) error { _, more = slice(); return nil })
	}
	return err
}

// sliced yields after each slice of a read.
func sliced(snapshot state.Reader, read func(state.Reader)) iter.Seq[struct{}] {
	return func(yield func(struct{}) bool) {
		work := 0
		metered(snapshot, read, func(more int) bool {
			if work += more; work < sliceWork {
				return true
			}
			work = 0
			return yield(struct{}{})
		})
	}
}

type cutShort struct{}

// metered calls read, and ends it early if goOn returns false for some of its work. It reports whether read got to its end.
func metered(view state.Reader, read func(state.Reader), goOn func(work int) bool) (done bool) {
	defer func() {
		view.SetMeter(nil)
		if cause := recover(); cause != nil && cause != (cutShort{}) {
			panic(cause)
		}
	}()
	view.SetMeter(func(work int) {
		if !goOn(work) {
			panic(cutShort{})
		}
	})
	read(view)
	return true
}
