package main

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"time"
	"unsafe"
)

var anchor = make([]byte, 1<<20+len(os.Args))

// A trial: with HUGE set, the heap is collapsed into huge pages every second.
func init() {
	if os.Getenv("HUGE") == "" {
		return
	}
	go func() {
		at := uintptr(unsafe.Pointer(&anchor[0]))
		for range time.Tick(time.Second) {
			maps, _ := os.ReadFile("/proc/self/maps")
			for line := range strings.Lines(string(maps)) {
				var from, to uintptr
				var mode string
				fmt.Sscanf(line, "%x-%x %s", &from, &to, &mode)
				if mode == "rw-p" && from <= at && at < to {
					syscall.Syscall(syscall.SYS_MADVISE, from, to-from, 14)
					syscall.Syscall(syscall.SYS_MADVISE, from, to-from, 25)
				}
			}
		}
	}()
}
