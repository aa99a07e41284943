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
