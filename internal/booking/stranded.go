package booking

import (
	"emberline/internal/bayou"
	"emberline/internal/state"
)

// AwaitsResult implements bayou.Rules. A write has its result once its id is taken, or it has been turned away and has left that free.
//
// An express copy is owed none, since its ordinary copy stands for it. Nor is what a keeper has written in its own name:
// no crew waits for that, and it must not pass the keeper's earlier writes.
func (*Rules) AwaitsResult(r state.Reader, w *bayou.Write) bool {
	via := AuthorOf(w.Body).Via
	if _, taken := r.Lookup(w.ID); taken || r.TurnedAway(w.ID, nameOf(w.Body)) != 0 || r.ShutsOut(via) && r.TurnedAway(w.ID, state.ShutOut) != 0 {
		return false
	}
	return !IsUrgent(w) && !IsKeepersWrite(w.Body, true, "")
}

// Resent implements bayou.Rules.
func (*Rules) Resent(w *bayou.Write) string { return Resent(w) }
