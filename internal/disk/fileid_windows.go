package disk

import (
	"os"
	"syscall"
)

// FileID tells a file from its copies, and is zero if it can't. Here it is the file's index, in which NTFS counts
// each reuse. A copy may keep the time of creation.
func FileID(f *os.File) uint64 {
	var info syscall.ByHandleFileInformation
	if syscall.GetFileInformationByHandle(syscall.Handle(f.Fd()), &info) != nil {
		return 0
	}
	return uint64(info.FileIndexHigh)<<32 | uint64(info.FileIndexLow)
}
