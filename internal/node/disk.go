package node

import (
	"time"

	"emberline/internal/bayou"
	"emberline/internal/replica"
	"emberline/internal/store"
)

// load rebuilds the state from the history.
func (sh *shell) load() error {
	for b, err := range sh.folder.History.Replay(sh.resume()) {
		if err == nil {
			err = sh.do(func() error { return sh.replica.Restore(b) })
		}
		if err != nil {
			return err
		}
	}
	return sh.do(sh.replica.Loaded)
}

// saveTail syncs all the writes that arrived during the last sync, as one group.
func (sh *shell) saveTail() error {
	mark, err := sh.folder.Tail.Flush()
	if err == nil {
		sh.tell(func() { sh.replica.TailFlushed(mark); sh.flushed.send() })
	}
	return err
}

func (sh *shell) saveHistory() error {
	mark, committed, err := sh.folder.History.Flush()
	if err != nil {
		return err
	}
	return sh.withRosterKept(func() { sh.replica.HistoryFlushed(mark, committed); sh.flushed.send() })
}

// unsavedMax bounds the commits that wait in memory for a slow disk.
const unsavedMax = 32 * bayou.BlockEntriesMax

// awaitDisk holds a link's reader, and so in the end its peer, while too much is unsaved.
func (sh *shell) awaitDisk() {
	for sh.folder.History.Backlog() > unsavedMax && sh.ctx.Err() == nil {
		sh.mu.Lock()
		flushed := sh.flushed.next()
		sh.mu.Unlock()
		sh.flushHistory.raise()
		select {
		case <-flushed:
		case <-sh.ctx.Done():
		}
	}
}

const spaceCheckEvery = time.Second

// checkSpace keeps the last of the disk for this replica's own writes, and the very
// last for the store's housekeeping.
func (sh *shell) checkSpace() {
	free, err := store.FreeBytes(sh.cfg.Dir)
	space := replica.Plenty
	switch {
	case err != nil:
		sh.cfg.Log.Warn("can't tell how much disk is free", "err", err)
		return
	case free < sh.cfg.Reserve/8:
		space = replica.Full
	case free < sh.cfg.Reserve:
		space = replica.Low
	}
	sh.tell(func() { sh.replica.SetSpace(space) })
}
