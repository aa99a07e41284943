package main

import (
	"time"

	"golang.org/x/sys/unix"
)

// uptime returns how long the machine has been on, or zero if it doesn't say.
func uptime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &t)
	return time.Duration(t.Nano())
}
