package node

import "syscall"

// backgroundNiceness gives a thread a fifth of the usual share of a processor that others want too.
const backgroundNiceness = 7

func lowerThreadPriority() {
	if niceness, err := threadNiceness(); err == nil {
		_ = syscall.Setpriority(syscall.PRIO_PROCESS, syscall.Gettid(), niceness+backgroundNiceness) // it works without that
	}
}

func threadNiceness() (int, error) {
	priority, err := syscall.Getpriority(syscall.PRIO_PROCESS, syscall.Gettid())
	return 20 - priority, err
}
