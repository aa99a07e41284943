package node

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"emberline/internal/bayou"
	"emberline/internal/disk"
	"emberline/internal/replica"
)

// lostFile, in the data folder, names tentative writes that the replica had before that folder was wiped or put back, and has not found
// again. The old folder or the last backup may have the only copies. So until they turn up, or an operator deletes the file, the
// replica raises an alarm, makes no backup and doesn't retire.
const lostFile = "writes.lost"

type lostWrites struct {
	noted  bool        // this shell has written the file; guarded by checkingDisk
	stands atomic.Bool // the file was there at the last look, or should have been
}

// reviewLostWrites writes that file once, and removes it when all that it names is here. Its caller holds checkingDisk.
func (sh *shell) reviewLostWrites() error {
	var lost []bayou.Name
	sh.look(func(r replica.Reporter) { lost = r.LostWrites() })
	path := filepath.Join(sh.cfg.Dir, lostFile)
	data, err := disk.ReadFile(path)
	if len(lost) > 0 && !sh.lost.noted && !sh.cfg.isVoter() { // a voter's writes are mostly the camps', and a backup of its commits matters more
		for _, name := range lost {
			line, _ := json.Marshal(name) // numbers always encode
			data = append(data, line...)
		}
		if err = disk.WriteFile(path, data); err == nil {
			sh.lost.noted = true
			sh.cfg.Log.Error("tentative writes were lost with the data folder, and no replica in reach has them; the last backup may")
		}
	} else if errors.Is(err, fs.ErrNotExist) {
		sh.lost.stands.Store(false)
		return nil
	}
	found := err == nil && sh.holdsAll(data)
	if sh.lost.stands.Store(!found); found {
		return os.Remove(path)
	}
	return err
}

// holdsAll is false for a list that is damaged.
func (sh *shell) holdsAll(list []byte) bool {
	held, names := len(list) > 0, json.NewDecoder(bytes.NewReader(list))
	for held {
		var name bayou.Name
		if err := names.Decode(&name); err != nil {
			return err == io.EOF
		}
		held = false
		sh.look(func(r replica.Reporter) {
			log, _ := r.Inspect()
			held = log.Held(name.Stream) >= name.Seq
		})
	}
	return false
}

// lostAlarm is empty unless the file stands.
func (sh *shell) lostAlarm() string {
	if !sh.lost.stands.Load() {
		return ""
	}
	return "this replica lacks " + explainLost(sh.cfg.Dir)
}

func explainLost(dir string) string {
	return fmt.Sprintf("tentative writes that were lost with its data folder. A laptop that is off, the old folder or its last backup may still have them. "+
		"To get them back, start that laptop, or a spare machine on that folder or backup. Or have the crews check their bookings, and delete %s", filepath.Join(dir, lostFile))
}

// checkLostWrites fails while the file stands.
func (sh *shell) checkLostWrites() error {
	sh.checkingDisk.Lock()
	defer sh.checkingDisk.Unlock()
	if err := sh.reviewLostWrites(); !sh.lost.stands.Load() {
		return err
	}
	return &replica.BehindError{Missing: explainLost(sh.cfg.Dir)}
}
