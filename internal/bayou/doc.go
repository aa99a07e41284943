// Package bayou is the replicated log of Terry et al. (SOSP 1995) and Petersen et al.
// (SOSP 1997): committed writes in the order that a primary gave them, and then a tail of
// tentative writes in the order of their accept stamps.
//
// It has four parts. A Log holds the tail and applies commits. Its View replays the tail over
// the committed state, for readers. A Peer tracks what one other replica holds, so that it is
// sent only what it lacks. A Draft is where the primary gives writes their final order.
//
// The package does no I/O, is handed its time, and never looks inside a write: only the
// Rules know what a body means. Signatures are for other packages to make and check. Only
// Batch.Decide and Draft.Hash may run alongside other calls, and only a draft's Lanes start goroutines.
package bayou

import (
	"time"

	"emberline/internal/state"
)

// Rules turn writes into results. One value serves one goroutine.
type Rules interface {
	// Tick gives the commit time of the writes that are decided next. Only a draft calls it.
	Tick(now time.Time)

	// Recall gives the rules a way to fetch an earlier commit, whose body is empty if that is lost. Only a draft calls it.
	Recall(commit func(CSN) (id, body, result string))

	// Expect names the next few writes, at most state.ComingMax, so that deciding them is quicker. It changes no result.
	Expect(r state.Expecter, writes []*Write)

	// Decide runs the dependency check and the merge procedure of a write whose id is new to r.
	// The result depends only on r, the write, the last Tick and earlier results. Work is in units of about 100 ns.
	Decide(r state.Reader, w *Write) (result string, work int)

	// Repeat returns the result of a write whose id is taken, by the same request or by another.
	// First fetches the result of the write that took the id. It is nil for a tentative result.
	Repeat(r state.Reader, w *Write, same bool, first func() string) string

	// Presumes returns a dormant hold that a tentative write needs to be in force, if it is to be decided next on r.
	Presumes(r state.Reader, w *Write) *state.Hold

	// Squats reports whether a write's id says that it is another name's. Such a write never gets it.
	Squats(w *Write) bool

	// StepIDs returns the further ids that a write may take.
	StepIDs(body string) []string

	// Hash covers the author's name and all that the client sent, and nothing that a replica added. Any goroutine may call it.
	Hash(body string) BodyHash

	// Site returns the site at which a write was accepted.
	Site(body string) string

	// IsUrgent reports whether a write is an express copy, which may pass those that its origin had seen.
	IsUrgent(w *Write) bool

	// Declines is asked about an express copy and the result that Decide has just given it. If its ordinary
	// copy may fare better, it returns a result with the outcome state.Declined. Otherwise it returns "".
	Declines(r state.Reader, w *Write, result string) string

	// AwaitsResult reports whether a parked write is still owed a result, given the committed state.
	AwaitsResult(r state.Reader, w *Write) bool

	// Resent returns the body of a write's copy in another stream.
	Resent(w *Write) string

	// Alters returns the rows that a write may change. If its session's later writes are not to pass it, some stand for that session.
	Alters(r state.Reader, w *Write, holdsSession bool) []Row

	// DependsOn returns the rows whose earlier changes a write must not pass.
	DependsOn(r state.Reader, w *Write) []Row
}

// A Row names something that one write can change and another can depend on. Only the rules know its kinds.
type Row struct {
	Kind uint8
	ID   string
}
