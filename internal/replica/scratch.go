package replica

import (
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/state"
)

// A scratchOverlay stands in for the view at a busy voter, for clients that are given final results anyway. It is an overlay on the
// head, with only the writes that have been answered on it since the last block. So it is never replayed.
//
// A voter's view already leaves out the other voters' writes, since they are about to commit. An answer from a scratch overlay is
// one that such a voter could have given, and is recorded like any other. See journal/the-ceiling.md.
type scratchOverlay struct {
	*state.Overlay
	on *state.Tables
	at bayou.CSN
}

const (
	// scratchFrom is how many of a voter's own writes must be uncommitted. Fewer cost little to replay.
	scratchFrom = 128
	// A client that waits for less than scratchWaitMin, or when nothing has committed for scratchLull, may well get its tentative answer.
	scratchWaitMin, scratchLull = time.Second, 250 * time.Millisecond
)

// scratchFor returns the state on which a call is to be answered, or nil for the view.
func (sv *Service) scratchFor(c *WriteCall) *state.Overlay {
	if !sv.mayUseScratch(c) {
		return nil
	}
	return sv.scratch.onHead(sv.db.log)
}

// mayUseScratch reports whether a call can do without the view. That takes a session with no uncommitted write.
// A slot in a hold goes only to a write that was shown it, so holds need the view.
func (sv *Service) mayUseScratch(c *WriteCall) bool {
	view, log, s := sv.db.view, sv.db.log, c.Session
	busy := view.OwnOnly() && (view.Replayed() >= scratchFrom || sv.AlwaysScratch) && sv.Now()-sv.db.committedAt < scratchLull
	if !busy || !sv.start.ready || log.Stopped() != nil || log.Tables().HoldCount() > 0 || c.StaleOK || !sv.hasAll(s) {
		return false
	}
	uncommitted := func(n bayou.Name) bool { return !log.IsCommitted(n) }
	return !slices.ContainsFunc(s.Writes, uncommitted) && !slices.ContainsFunc(c.Writes, func(w Write) bool {
		if c.Wait >= scratchWaitMin {
			return log.FindTentative(w.ID) != nil
		}
		_, committed := log.Tables().Lookup(w.ID)
		return !committed
	})
}

// onHead returns the overlay, emptied if a block has come.
func (s *scratchOverlay) onHead(log *bayou.Log) *state.Overlay {
	if s.on != log.Tables() {
		s.Overlay, s.on = log.Tables().Overlay(), log.Tables()
	} else if s.at != log.Head().Commit {
		s.Reset()
	}
	s.at = log.Head().Commit
	return s.Overlay
}

// release lets go of tables that the log has left behind.
func (s *scratchOverlay) release(log *bayou.Log) {
	if s.on != log.Tables() {
		*s = scratchOverlay{}
	}
}
