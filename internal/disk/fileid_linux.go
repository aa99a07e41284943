package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

// FileID tells a file from its copies, and is zero if it can't. It outlasts a rename and a restart of the machine.
// Here it is the time of the file's birth, which no program can set. An inode's number is soon given out again.
func FileID(f *os.File) uint64 {
	var s unix.Statx_t
	if unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &s) != nil || s.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return uint64(s.Btime.Sec)*1e9 + uint64(s.Btime.Nsec)
}
