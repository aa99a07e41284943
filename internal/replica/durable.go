package replica

import (
	"emberline/internal/bayou"
	"emberline/internal/store"
)

// This file says what must be on disk before a client is answered.

// A SyncPoint is a place in each of the two stores. The zero value is their beginning.
type SyncPoint struct{ tail, history store.SyncPoint }

// Durable reports whether all up to a point would survive a crash.
func (sv *Service) Durable(p SyncPoint) bool {
	return sv.disk.Tail.Has(p.tail) && sv.disk.History.Has(p.history)
}

// A Shown is the final results that a call may have given. The shell holds the answer back until the replica Keeps them, or
// a crash could make a final booking unknown again, at a replica that may then be cut off for days.
type Shown struct {
	commit   bayou.CSN
	receipts store.SyncPoint // of the tail
}

// Shown covers the calls so far, and asks for the syncs that they need.
func (sv *Service) Shown() Shown {
	db := sv.db
	s := Shown{max(db.view.Point().Commit, sv.toldUpTo), db.receipts.saved}
	for name, commit := range db.view.EarlyTips() {
		s.commit = max(s.commit, db.receipts.needs(name, commit))
	}
	if s.commit > sv.History.Synced() {
		sv.disk.History.Sync()
	}
	return s
}

// Keeps reports whether those results would survive a crash.
func (sv *Service) Keeps(s Shown) bool {
	return sv.History.Synced() >= s.commit && sv.disk.Tail.Has(s.receipts)
}

func (e *env) wantSync(p SyncPoint) {
	e.disk.Tail.Want(p.tail)
	e.disk.History.Want(p.history)
}
