package node

import (
	"errors"
	"fmt"
	"runtime/debug"

	"emberline/internal/replica"
	"emberline/internal/store"
)

// Only steps and jobs change the replica. A panic in one may have left it wrong, and so stops the node and the
// process. The next start shuns the request or the peer that brought the step about; see shun.go.
// Any other panic while a request, a file or a link is served ends only that.

// A Crash is a panic that has stopped the node. The call whose step has met it panics with it in turn.
type Crash struct{ text string }

func (c *Crash) Error() string { return c.text }

// stopIfPanicking is deferred wherever the state may change. It ends the shell before the lock is
// released, so that no step meets the half-changed replica.
func (sh *shell) stopIfPanicking() {
	if cause := recover(); cause != nil {
		sh.stopFor(cause)
	}
}

// blameIfPanicking is stopIfPanicking for a step.
func (sh *shell) blameIfPanicking(in replica.Input) {
	cause := recover()
	if cause == nil {
		return
	}
	crash := sh.stopFor(cause)
	if crash == nil {
		return
	}
	switch in := in.(type) {
	case replica.Call:
		panic(crash) // which forClient takes to the caller
	case replica.Opened:
		sh.suspect = in.Link
	case replica.Received:
		sh.suspect = in.Link
	case replica.Hastened:
		sh.suspect = in.Link
	case replica.Writable:
		sh.suspect = in.Link
	}
}

// stopFor returns nil if a new shell will mend the cause.
func (sh *shell) stopFor(cause any) *Crash {
	if sh.failIfSpillFileLost(cause) {
		return nil
	}
	crash := &Crash{fmt.Sprintf("panic: %v\n%s", cause, debug.Stack())}
	sh.panicked.CompareAndSwap(nil, crash)
	sh.fail(crash)
	return crash
}

func (sh *shell) failIfSpillFileLost(cause any) bool {
	err, _ := cause.(error)
	lost := errors.Is(err, store.ErrSpillFileLost)
	if lost {
		sh.fail(err)
	}
	return lost
}

// Panicked reports whether a panic has stopped the node, or is about to. What the node has said of
// itself since then is empty.
func (n *Node) Panicked() bool { return n.shell.Load().panicked.Load() != nil }

// Contain turns a panic that its caller has just recovered from, outside any step, into an error.
func (n *Node) Contain(cause any) error { return n.shell.Load().contain(cause) }

func (sh *shell) contain(cause any) error {
	if !sh.failIfSpillFileLost(cause) {
		sh.cfg.Log.Error("a fault in the program has ended a request or a link; please report this", "panic", cause, "stack", string(debug.Stack()))
	}
	return fmt.Errorf("a fault in the program: %v", cause)
}

// refuseIfPanicking is deferred wherever a link or a file is served outside a step.
func (sh *shell) refuseIfPanicking(err *error) {
	if cause := recover(); cause != nil {
		*err = sh.contain(cause)
	}
}
