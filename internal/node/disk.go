package node

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"emberline/internal/replica"
	"emberline/internal/replica/flush"
	"emberline/internal/replica/highwater"
	"emberline/internal/store"
	"emberline/internal/wire"
)

const diskCheckEvery = time.Second

// checkDisk ends the shell if its folder has gone, and otherwise tells the replica how much room there is.
func (sh *shell) checkDisk() {
	if !sh.checkingDisk.TryLock() {
		return // the last check still waits for the disk
	}
	defer sh.checkingDisk.Unlock()
	if err := sh.folder.Tend(); err != nil {
		sh.fail(err)
		return
	}
	space := sh.space()
	sh.mu.do(func() {
		sh.stepLocked(replica.ShellTroubles(sh.troubles()))
		if sh.stepLocked(replica.SpaceLeft(space)); sh.folder.LacksRoom() {
			sh.saved.send() // so that writes stop waiting for their sync
		}
	})
	_ = sh.reviewLostWrites() // the next check tries again
}

// space keeps the last of the disk for this replica's own writes, and the very last for the store's housekeeping.
func (sh *shell) space() flush.Space {
	switch free, err := store.FreeBytes(sh.cfg.Dir); {
	case sh.folder.LacksRoom(), err == nil && free < sh.cfg.Reserve/8:
		return flush.Full
	case err == nil && free < sh.cfg.Reserve:
		return flush.Low
	}
	return flush.Plenty // a disk that doesn't tell its free space still shows when it has none
}

// loadMark returns the folder's mark, less the writes that a salvage has found to be lost: a camp that is cut
// off would wait for those in vain. A voter does wait until it has caught up, and so does a replica that has kept nothing.
func (sh *shell) loadMark() highwater.Mark {
	mark := sh.mark.load()
	for _, last := range mark.Writes() {
		sh.folder.NoteStored(last)
	}
	loss := sh.folder.Tail.Loss()
	if loss == nil {
		return mark
	}
	sh.cfg.Log.Error("the tentative writes were damaged, and the sound ones have been salvaged", "kept", loss.Kept, "old_store", loss.Aside, "err", loss.Cause)
	if loss.Kept > 0 && !sh.cfg.isVoter() {
		mark.Forget(loss.Includes)
	}
	return mark
}

// lossAlarm is empty unless tentative writes may be missing.
func (sh *shell) lossAlarm(r replica.Reporter) string {
	return joinAlarms(sh.salvageAlarm(r), sh.lostAlarm())
}

func (sh *shell) salvageAlarm(r replica.Reporter) string {
	loss := sh.folder.Tail.Loss()
	if loss == nil {
		return ""
	}
	log, _ := r.Inspect()
	where := loss.Whereabouts(log.Held)
	if where != "" {
		where = ", unless another replica has them: " + where
	}
	return fmt.Sprintf("this replica's store of tentative writes was damaged: %d writes were salvaged, and %d are known to be missing%s. "+
		"If both copies were hit, the last writes before a restart may be missing too. Have the crews check their bookings, check the disk, and then delete %s to end this alarm",
		loss.Kept, loss.Missing(log.Held), where, filepath.Join(sh.cfg.Dir, loss.Aside))
}

// troubles stands for lossAlarm and shunAlarm.
func (sh *shell) troubles() (t wire.Troubles) {
	if sh.folder.Tail.Loss() != nil || sh.lost.stands.Load() {
		t |= wire.Salvaged
	}
	if sh.cfg.shunned() != nil {
		t |= wire.Crashed
	}
	return t
}

// joinAlarms leaves out the empty ones.
func joinAlarms(alarms ...string) string {
	return strings.Join(slices.DeleteFunc(alarms, func(a string) bool { return a == "" }), "; also, ")
}
