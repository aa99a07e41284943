package node

import (
	"errors"
	"fmt"
	"runtime/debug"

	"emberline/internal/store"
)

// A panic in reading what a peer has sent ends only that link or file, since nothing else has been
// touched yet. Any other stops the node, and so the process, which its service manager starts again.

// stopIfPanicking is deferred wherever the state may be read. It ends the shell before the lock is
// released, so that no step meets the half-changed replica.
func (sh *shell) stopIfPanicking() {
	if cause := recover(); cause != nil {
		sh.stopFor(cause)
	}
}

func (sh *shell) stopFor(cause any) {
	err, _ := cause.(error)
	if !errors.Is(err, store.ErrShelfLost) { // which a new shell mends
		err = fmt.Errorf("panic: %v\n%s", cause, debug.Stack())
		sh.panicked.CompareAndSwap(nil, &err)
	}
	sh.fail(err)
}

// StopFor stops the node because of a panic that its caller has just recovered from.
func (n *Node) StopFor(cause any) { n.shell.Load().stopFor(cause) }

// Panicked reports whether a panic has stopped the node, or is about to. What the node has said of
// itself since then is empty.
func (n *Node) Panicked() bool { return n.shell.Load().panicked.Load() != nil }

// refuseIfPanicking is deferred wherever a peer's bytes are decoded and checked.
func (sh *shell) refuseIfPanicking(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("it can't be read: %v", cause)
		sh.cfg.Log.Error("refusing what a peer has sent; please report this", "panic", cause, "stack", string(debug.Stack()))
	}
}
