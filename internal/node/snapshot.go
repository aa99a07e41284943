package node

import (
	"errors"
	"io/fs"

	"emberline/internal/bayou"
	"emberline/internal/replica"
)

// saveSnapshot never fails: without a snapshot the next start just takes longer.

func (r *run) saveSnapshot(s *replica.Snapshot) {
	if !r.snapshotting.TryLock() {
		return
	}
	defer r.snapshotting.Unlock()
	if err := r.folder.SaveSnapshot(s.Encode); err != nil {
		r.cfg.Log.Warn("can't save a snapshot of the state", "err", err)
	}
}

// resume returns the point up to which a snapshot has restored the state, if any.
func (r *run) resume() (after bayou.CSN, digest bayou.Digest) {
	var s *replica.Snapshot
	data, err := r.folder.LoadSnapshot()
	if err == nil {
		s, err = replica.DecodeSnapshot(data)
	}
	if err == nil {
		r.tell(func() { after, digest = r.replica.Resume(s) })
	} else if !errors.Is(err, fs.ErrNotExist) {
		r.cfg.Log.Warn("can't use the snapshot of the state", "err", err)
	}
	return after, digest
}
