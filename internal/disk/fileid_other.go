//go:build !linux && !windows

package disk

import (
	"os"
	"syscall"
)

// FileID tells a file from its copies, and is zero if it can't. Here it is the inode's number, which macOS never
// gives out again. A copy may keep the time of birth.
func FileID(f *os.File) uint64 {
	var s syscall.Stat_t
	if syscall.Fstat(int(f.Fd()), &s) != nil {
		return 0
	}
	return uint64(s.Ino)
}
