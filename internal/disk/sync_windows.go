package disk

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"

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

// IsNoRoom reports whether an operation has failed for lack of bytes, quota or handles.
func IsNoRoom(err error) bool {
	switch errno, _ := errors.AsType[syscall.Errno](err); errno {
	case syscall.ENOSPC, windows.ERROR_DISK_FULL, windows.ERROR_HANDLE_DISK_FULL, windows.ERROR_DISK_QUOTA_EXCEEDED, windows.ERROR_TOO_MANY_OPEN_FILES:
		return true
	}
	return false
}

// onOneDevice tells only drives apart. A folder on one that is missing can't be made anyway.
func onOneDevice(a, b string) bool { return filepath.VolumeName(a) == filepath.VolumeName(b) }
