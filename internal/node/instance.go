package node

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"emberline/internal/disk"
	"emberline/internal/replica"
	"emberline/internal/store"
)

// InstanceFile lies beside a voter's key, and holds its own disk.FileID and a checksum. A copy of the whole home has
// a mark that fits its data folder, however old both are, but this file gives it away. It is made anew at each start and
// stop, and now and then in between. So it also does if an earlier copy is written over it in place, or put back by a tool
// that skips the files which have not changed.
const InstanceFile = "instance"

const instanceLasts = time.Minute

// noteIfCopied has a voter whose home is a copy count as restored, since the original may have voted after the copy was made.
func (c *Config) noteIfCopied(tail *store.Tail) error {
	if !c.isVoter() {
		return nil
	}
	path := filepath.Join(c.KeyDir, InstanceFile)
	if isCopy(path) {
		c.Log.Warn("this voter's home is a copy, so it counts as restored", "file", path)
		replica.NoteRestored(tail)
		if _, err := tail.Flush(); err != nil {
			return err
		}
	}
	c.renewInstance()
	return nil
}

func (c *Config) keepInstanceNew(ctx context.Context) {
	for c.isVoter() {
		select {
		case <-time.After(instanceLasts):
			c.renewInstance()
		case <-ctx.Done():
			return
		}
	}
}

func (c *Config) renewInstance() {
	if !c.isVoter() {
		return
	}
	err := disk.Replace(filepath.Join(c.KeyDir, InstanceFile), func(w io.Writer) error {
		_, err := w.Write(withChecksum(strconv.AppendUint(nil, disk.FileID(w.(*os.File)), 10)))
		return err
	})
	if err != nil {
		c.Log.Warn("can't record that this home is the original, so a copy of it may go unnoticed", "err", err)
	}
}

// isCopy is false if the file is missing or damaged, or if the file system can't tell.
func isCopy(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	data, _ := io.ReadAll(file) // the checksum then fails
	noted, err := strconv.ParseUint(string(withoutChecksum(data)), 10, 64)
	return err == nil && noted != 0 && noted != disk.FileID(file)
}
