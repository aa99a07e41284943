//go:build !linux

package cluster

import "syscall"

// childAttributes can't tie a replica to its lab's owner here. If the owner is
// killed, `emberlab down` finds the replicas through lab.json.
func childAttributes() *syscall.SysProcAttr { return nil }
