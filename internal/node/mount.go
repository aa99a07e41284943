package node

import (
	"fmt"
	"os"
	"path/filepath"

	"emberline/internal/disk"
)

// mountFile lies beside a replica's key if its data folder is on another disk. It holds where that
// is mounted, and a checksum. Without the disk the folder would look wiped, and the replica would
// acknowledge writes into a new one, which the mount then hides.
const mountFile = "disk"

// checkMounted fails if the data folder lies where a disk was mounted at the last start, and none is now.
func (c *Config) checkMounted() error {
	if c.KeyDir == "" {
		return nil
	}
	path := filepath.Join(c.KeyDir, mountFile)
	file, _ := disk.ReadFile(path) // without it nothing is known
	was := string(withoutChecksum(file))
	if was == "" || !disk.IsUnder(c.Dir, was) || disk.IsUnder(disk.MountPoint(c.Dir), was) {
		return nil
	}
	return fmt.Errorf("the data folder %s was on a disk at %s, which is not mounted. Mount it, and start the replica again. "+
		"If that disk is gone for good, delete %s", c.Dir, was, path)
}

// noteMount records where the open data folder is, for checkMounted.
func (c *Config) noteMount() {
	if c.KeyDir == "" || c.Dir == "" {
		return
	}
	path, now := filepath.Join(c.KeyDir, mountFile), disk.MountPoint(c.Dir)
	file, _ := disk.ReadFile(path) // it is then written anew
	var err error
	switch apart := !disk.IsUnder(c.KeyDir, now); {
	case apart && string(withoutChecksum(file)) != now:
		err = disk.WriteFile(path, withChecksum([]byte(now)))
	case !apart && file != nil:
		err = os.Remove(path)
	}
	if err != nil {
		c.Log.Warn("can't record which disk has the data folder, so a start without that disk may go unnoticed", "err", err)
	}
}
