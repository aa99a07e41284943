package node

import (
	"time"

	"emberline/internal/bayou"
	"emberline/internal/replica"
	"emberline/internal/store"
)

// load rebuilds the state from the history.
func (r *run) load() error {
	for b, err := range r.folder.History.Replay(r.resume()) {
		if err == nil {
			err = r.do(func() error { return r.replica.Restore(b) })
		}
		if err != nil {
			return err
		}
	}
	return r.do(r.replica.Loaded)
}

// saveTail syncs all the writes that arrived during the last sync, as one group.
func (r *run) saveTail() error {
	mark, err := r.folder.Tail.Flush()
	if err == nil {
		r.tell(func() { r.replica.TailFlushed(mark); r.flushed.send() })
	}
	return err
}

func (r *run) saveHistory() error {
	mark, committed, err := r.folder.History.Flush()
	if err != nil {
		return err
	}
	return r.withRosterKept(func() { r.replica.HistoryFlushed(mark, committed); r.flushed.send() })
}

// unsavedMax bounds the commits that wait in memory for a slow disk.
const unsavedMax = 32 * bayou.RangeSize

// awaitDisk holds a link's reader, and so in the end its peer, while too much is unsaved.
func (r *run) awaitDisk() {
	for r.folder.History.Backlog() > unsavedMax && r.ctx.Err() == nil {
		r.mu.Lock()
		flushed := r.flushed.next()
		r.mu.Unlock()
		r.flushHistory.raise()
		select {
		case <-flushed:
		case <-r.ctx.Done():
		}
	}
}

const spaceCheckEvery = time.Second

// checkSpace keeps the last of the disk for this replica's own writes, and the very
// last for the store's housekeeping.
func (r *run) checkSpace() {
	free, err := store.FreeBytes(r.cfg.Dir)
	space := replica.Plenty
	switch {
	case err != nil:
		r.cfg.Log.Warn("can't tell how much disk is free", "err", err)
		return
	case free < r.cfg.Reserve/8:
		space = replica.Full
	case free < r.cfg.Reserve:
		space = replica.Low
	}
	r.tell(func() { r.replica.SetSpace(space) })
}
