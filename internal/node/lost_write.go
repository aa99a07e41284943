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

// lostFile names tentative writes that the replica had before its data folder was wiped or put back, and has not found
// again. The old folder or the last backup may have the only copies. So until they turn up, or an operator deletes the file, the
// replica raises an alarm, makes no backup and doesn't retire.
const lostFile = "writes.lost"

// lostPath is beside the mark, so that the file outlasts the next restore too. Release 0.4.0 may have left one in the data folder.
func (cfg *Config) lostPath() string {
	path := filepath.Join(cfg.Dir, lostFile)
	if _, err := os.Stat(path); err == nil || cfg.KeyDir == "" {
		return path
	}
	return filepath.Join(cfg.KeyDir, lostFile)
}

type lostWrites struct {
	noted  bool        // this shell has written the file; guarded by mu
	stands atomic.Bool // the file was there at the last look, or should have been
}

// noteLostLocked adds the writes that the replica has given up to the file. It returns them if that fails, and the mark must then
// keep them. It may hold the lock for a disk write, since that is needed once at most, and before any read is served.
func (sh *shell) noteLostLocked() (unnoted []bayou.Name) {
	lost := replica.Reporter{Replica: sh.replica}.LostWrites()
	if len(lost) == 0 || sh.lost.noted || sh.cfg.isVoter() { // a voter's writes are mostly the camps', and a backup of its commits matters more
		return nil
	}
	path := sh.cfg.lostPath()
	data, _ := disk.ReadFile(path) // there is seldom one
	for _, name := range lost {
		line, _ := json.Marshal(name) // numbers always encode
		data = append(data, line...)
	}
	if disk.WriteFile(path, data) != nil {
		return lost
	}
	sh.lost.noted = true
	sh.cfg.Log.Error("tentative writes were lost with the data folder, and no replica in reach has them; the last backup may")
	return nil
}

// reviewLostWrites removes the file when all that it names is here. Its caller holds checkingDisk.
func (sh *shell) reviewLostWrites() error {
	var owed, noted bool
	sh.mu.do(func() { owed, noted = len(sh.noteLostLocked()) > 0, sh.lost.noted })
	path := sh.cfg.lostPath()
	data, err := disk.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		sh.lost.stands.Store(owed)
		return nil
	}
	found := err == nil && !owed && sh.holdsAll(data)
	sh.mu.do(func() {
		if found = found && sh.lost.noted == noted; found { // or else it has grown since it was read
			err = os.Remove(path)
		}
	})
	sh.lost.stands.Store(!found)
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
	return "this replica lacks " + explainLost(sh.cfg.lostPath())
}

func explainLost(path string) string {
	return fmt.Sprintf("tentative writes that were lost with its data folder. A laptop that is off, the old folder or its last backup may still have them. "+
		"To get them back, start that laptop, or a spare machine on that folder or backup. Or have the crews check their bookings, and delete %s", path)
}

// checkLostWrites fails while the file stands.
func (sh *shell) checkLostWrites() error {
	sh.checkingDisk.Lock()
	defer sh.checkingDisk.Unlock()
	if err := sh.reviewLostWrites(); !sh.lost.stands.Load() {
		return err
	}
	return &replica.BehindError{Missing: explainLost(sh.cfg.lostPath())}
}
