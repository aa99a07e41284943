package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"emberline/internal/bayou"
	"emberline/internal/disk"
	"emberline/internal/replica"
)

// lostFile, in the data folder, names a tentative write that the replica had before that folder was wiped or put back, and has not
// found again. The last backup may have the only copy, so none is made until the write turns up or an operator deletes the file.
const lostFile = "writes.lost"

// noteLostWrite writes that file, once. Its caller holds checkingDisk.
func (sh *shell) noteLostWrite(lost bayou.Name) error {
	if lost.Seq == 0 || sh.notedLost || sh.cfg.isVoter() { // a voter's last write is mostly a camp's, and a backup of its commits matters more
		return nil
	}
	data, _ := json.Marshal(lost) // numbers always encode
	err := disk.WriteFile(filepath.Join(sh.cfg.Dir, lostFile), data)
	if sh.notedLost = err == nil; sh.notedLost {
		sh.cfg.Log.Error("tentative writes were lost with the data folder, and no replica in reach has them; the last backup may")
	}
	return err
}

// checkLostWrite fails while the write that the file names is missing.
func (sh *shell) checkLostWrite() error {
	sh.checkingDisk.Lock()
	defer sh.checkingDisk.Unlock()
	var lost bayou.Name
	sh.look(func(r replica.Reporter) { lost = r.LostWrite() })
	if err := sh.noteLostWrite(lost); err != nil {
		return err
	}
	path := filepath.Join(sh.cfg.Dir, lostFile)
	data, err := disk.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var found bool
	if err == nil && json.Unmarshal(data, &lost) == nil {
		sh.look(func(r replica.Reporter) {
			log, _ := r.Inspect()
			found = log.Held(lost.Stream) >= lost.Seq
		})
	}
	if found {
		return os.Remove(path)
	}
	return &replica.BehindError{Missing: fmt.Sprintf("tentative writes that were lost with its data folder, and that its last backup may still have. "+
		"To get them back, restore that at a spare machine and start it. Or have the crews check their bookings, and delete %s", path)}
}
