package cluster

import (
	"os"
	"syscall"

	"github.com/shirou/gopsutil/v4/process"
	"golang.org/x/sys/windows"
)

// daemonAttributes frees the daemon from its starter's console.
func daemonAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{CreationFlags: windows.CREATE_NEW_PROCESS_GROUP | windows.CREATE_NO_WINDOW}
}

func freeze(p *os.Process, frozen bool) error {
	target := &process.Process{Pid: int32(p.Pid)}
	if frozen {
		return target.Suspend()
	}
	return target.Resume()
}
