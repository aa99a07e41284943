//go:build !windows

package disk

import (
	"errors"
	"os"
)

// SyncDir makes it durable that files have come to a folder or left it.
func SyncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}
