//go:build unix

package cluster

import (
	"os"
	"syscall"
)

// daemonAttributes frees the daemon from its starter's terminal.
func daemonAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setsid: true} }

func freeze(p *os.Process, frozen bool) error {
	if frozen {
		return p.Signal(syscall.SIGSTOP)
	}
	return p.Signal(syscall.SIGCONT)
}
