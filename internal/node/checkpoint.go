package node

import (
	"errors"
	"io/fs"

	"emberline/internal/bayou"
	"emberline/internal/replica"
)

// saveCheckpoint never fails: without a checkpoint the next start just takes longer.
func (sh *shell) saveCheckpoint(s *replica.Checkpoint) {
	if !sh.checkpointting.TryLock() {
		return
	}
	defer sh.checkpointting.Unlock()
	if err := sh.folder.SaveCheckpoint(s.Encode); err != nil {
		sh.cfg.Log.Warn("can't save a checkpoint of the state", "err", err)
	}
}

// resume returns the point up to which a checkpoint has restored the state, if any.
func (sh *shell) resume() (after bayou.CSN, digest bayou.Digest) {
	var s *replica.Checkpoint
	data, err := sh.folder.LoadCheckpoint()
	if err == nil {
		s, err = replica.DecodeCheckpoint(data)
	}
	if err == nil {
		sh.tell(func() { after, digest = sh.replica.Resume(s) })
	} else if !errors.Is(err, fs.ErrNotExist) {
		sh.cfg.Log.Warn("can't use the checkpoint of the state", "err", err)
	}
	return after, digest
}
