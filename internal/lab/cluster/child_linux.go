package cluster

import "syscall"

// childAttributes makes a replica die with its lab's owner, however that ends.
func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }
