package node

import (
	"errors"
	"io/fs"

	"emberline/internal/bayou"
	"emberline/internal/replica"
)

// saveSnapshot never fails: without a snapshot the next start just takes longer.
func (sh *shell) saveSnapshot(s *replica.Snapshot) {
	if !sh.snapshotting.TryLock() {
		return
	}
	defer sh.snapshotting.Unlock()
	if err := sh.folder.SaveSnapshot(s.Encode); err != nil {
		sh.cfg.Log.Warn("can't save a snapshot of the state", "err", err)
	}
}

// resume returns the point up to which a snapshot has restored the state, if any.
func (sh *shell) resume() (after bayou.CSN, digest bayou.Digest) {
	var s *replica.Snapshot
	data, err := sh.folder.LoadSnapshot()
	if err == nil {
		s, err = replica.DecodeSnapshot(data)
	}
	if err == nil {
		sh.tell(func() { after, digest = sh.replica.Resume(s) })
	} else if !errors.Is(err, fs.ErrNotExist) {
		sh.cfg.Log.Warn("can't use the snapshot of the state", "err", err)
	}
	return after, digest
}
