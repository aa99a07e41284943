// Package bayou is the replicated log of Terry et al. (SOSP 1995) and Petersen et al.
// (SOSP 1997): committed writes in the order that a primary gave them, then a tail of
// tentative writes in the order of their accept stamps.
//
// A Log accepts writes (log.go), applies commits (commit.go), and replays its tentative writes:
// a short tail only where it was touched, and a long one in full, now and then (view.go).
// A Peer tracks what one other replica holds, so that anti-entropy sends it only what
// it lacks (peer.go). A Draft is where the primary gives writes their final order (propose.go).
// Writes carry a Proof and blocks a Seal, whose signatures are for others to make and check.
//
// The package does no I/O, is handed its time, and never looks inside a write: the
// application comes in through State, Layer and Rules. Only Draft.Execute may run
// alongside other calls.
package bayou

// State is the database that writes act on. S is the implementing type, and L its Layer.
type State[S, L any] interface {
	// Execute runs a write's dependency check and merge procedure and applies the
	// outcome so that it can be undone. It is deterministic, and so is the work it
	// reports, in units of about 100 ns.
	Execute(id, body string) (verdict string, work int)
	// Undo rolls executions back, newest first, until keep of them remain.
	Undo(keep int)
	// Keep gives up the means to undo the executions so far. The state is then good for
	// nothing but more of them.
	Keep()

	// The rest are called only while no execution remains.

	// Apply makes a trimmed entry part of the state for good.
	Apply(commit uint64, id, body, verdict string, print uint32)
	// Prefetch is told the n entries that Apply will get next. It changes no answer.
	Prefetch(n int, entry func(i int) (id, body, verdict string))
	// Fork returns a copy that changes independently.
	Fork() S
	// Detach returns a fork that another goroutine may use.
	Detach() S
	// Sum is a hash of the state.
	Sum() uint64
	// Layer returns an empty layer over the state.
	Layer() L
}

// A Layer holds tentative writes over a state, which they leave alone. Once no write is
// touched, it is as if the state had executed them all in order.
type Layer interface {
	// Add executes a write at its position, and may touch later ones.
	Add(at Position, id, body string) (verdict string, work int)
	// Apply applies a commit to the state underneath, and may touch any write.
	Apply(commit uint64, id, body, verdict string, print uint32) (work int)
	// Remove takes a write out, and may touch later ones.
	Remove(at Position, id string) (work int)

	// Touched returns the first write whose verdict is in doubt, if there is one.
	Touched() (Position, bool)
	// Redo executes that write again, and may touch later ones.
	Redo() (verdict string, work int)
	// Verdict returns the result of a write's last execution.
	Verdict(at Position, id string) string
}

// Rules is what the log must know about bodies apart from any state.
type Rules interface {
	// Trim drops from a write and its verdict all that Apply doesn't need.
	Trim(body, verdict string) (trimmedBody, trimmedVerdict string, err error)
	// Fingerprint gives an Entry's Print.
	Fingerprint(body string) uint32
}
