// Package bayou is the replicated log of Terry et al. (SOSP 1995) and Petersen et al.
// (SOSP 1997): committed writes in the order that a primary gave them, then a tail of
// tentative writes in the order of their accept stamps.
//
// A Log accepts writes, applies commits, and rolls its tentative writes back and
// replays them (view.go). A Peer tracks what one other replica holds, so that
// anti-entropy sends it only what it lacks (peer.go).
//
// The package does no I/O, reads no clock, and never looks inside a write: the
// application comes in through State and Rules. Nothing here is safe for concurrent use.
package bayou

import "iter"

// State is the database that writes act on. S is the implementing type.
type State[S any] interface {
	// Execute runs a write's dependency check and merge procedure and applies the
	// outcome so that it can be undone. It is deterministic, and so is the work it
	// reports, in units of about 100 ns.
	Execute(id, body string) (verdict string, work int)
	// Undo rolls executions back, newest first, until keep of them remain.
	Undo(keep int)

	// The rest are called only while no execution remains.

	// Apply makes a trimmed entry part of the state for good.
	Apply(commit uint64, id, body, verdict string, print uint32)
	// Prefetch is told the IDs and bodies that Apply will get next. It changes nothing.
	Prefetch(writes iter.Seq2[string, string])
	// Fork returns a copy that changes independently.
	Fork() S
	// Sum is a hash of the state.
	Sum() uint64
}

// Rules is what the log must know about bodies apart from any state.
type Rules interface {
	// Trim drops from a write and its verdict all that Apply doesn't need.
	Trim(body, verdict string) (trimmedBody, trimmedVerdict string, err error)
	// Fingerprint gives an Entry's Print.
	Fingerprint(body string) uint32
}
