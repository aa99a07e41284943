//go:build !windows

package disk

import (
	"errors"
	"os"
	"syscall"
)

// SyncDir makes it durable that files have come to a folder or left it.
func SyncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// IsBadSector reports whether a read has failed because the disk has lost that data.
func IsBadSector(err error) bool { return errors.Is(err, syscall.EIO) }

// IsNoRoom reports whether an operation has failed for lack of bytes, inodes, quota or file descriptors.
func IsNoRoom(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return errno == syscall.ENOSPC || errno == syscall.EDQUOT || errno == syscall.EMFILE || errno == syscall.ENFILE
}

// onOneDevice says yes if it can't tell.
func onOneDevice(a, b string) bool {
	var first, second syscall.Stat_t
	return syscall.Stat(a, &first) != nil || syscall.Stat(b, &second) != nil || first.Dev == second.Dev
}
