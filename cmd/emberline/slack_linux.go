package main

import (
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may end a replica's sleep. Whenever a Go program runs, its monitor
// thread naps for 20 µs at a time, which was an eighth of a laptop's CPU time.
const timerSlack = time.Millisecond

// Only later threads inherit the slack, and the monitor is there already. So the program begins again in the same
// process. During init it is on its first thread, and has caught no signal. If anything fails, it goes on as it is.
func init() {
	if !slices.Contains(os.Args, "serve") || hasSlack() {
		return
	}
	self, err := os.Executable()
	if err == nil && unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) == nil && hasSlack() { // a real-time thread takes none
		_ = unix.Exec(self, os.Args, os.Environ())
	}
}

func hasSlack() bool {
	slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return err == nil && time.Duration(slack) >= timerSlack
}
