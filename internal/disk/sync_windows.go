package disk

import (
	"errors"
	"os"

	"golang.org/x/sys/windows"
)

// SyncDir makes it durable that files have come to a folder or left it.
//
// Windows flushes a folder only through a handle that may write to it. Where the user has no such
// right, or the file system has no such flush, nothing more can be done, and that is no error.
func SyncDir(dir string) error {
	f, err := os.OpenFile(dir, os.O_WRONLY|windows.O_FILE_FLAG_BACKUP_SEMANTICS, 0)
	if err == nil {
		err = errors.Join(f.Sync(), f.Close())
	}
	for _, beyondUs := range []error{os.ErrPermission, errors.ErrUnsupported, windows.ERROR_INVALID_FUNCTION, windows.ERROR_INVALID_PARAMETER, windows.ERROR_SHARING_VIOLATION} {
		if errors.Is(err, beyondUs) {
			return nil
		}
	}
	return err
}

// IsBadSector reports whether a read has failed because the disk has lost that data.
func IsBadSector(err error) bool {
	return errors.Is(err, windows.ERROR_CRC) || errors.Is(err, windows.ERROR_SECTOR_NOT_FOUND) || errors.Is(err, windows.ERROR_FILE_CORRUPT)
}
