package e2e

import (
	"errors"
	"os"
	"strconv"
	"syscall"
	"testing"
)

const highestPriority = -20

// goFirst puts this process, and those that it starts, ahead of all other work until the test ends.
// That takes root, or a limit on niceness that allows it.
func goFirst(t *testing.T) {
	before, err := syscall.Getpriority(syscall.PRIO_PROCESS, 0)
	if err == nil {
		err = setNiceness(highestPriority)
	}
	if err != nil {
		t.Logf("other work on this machine may hold the lab up: %v", err)
		return
	}
	t.Cleanup(func() {
		if err := setNiceness(20 - before); err != nil { // Linux gives 20 less the niceness
			t.Error(err)
		}
	})
}

// setNiceness goes through the threads, since each has its own, until it meets no new one.
func setNiceness(niceness int) error {
	for done, more := map[string]bool{}, true; more; {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		more = false
		for _, thread := range threads {
			if done[thread.Name()] {
				continue
			}
			done[thread.Name()], more = true, true
			id, _ := strconv.Atoi(thread.Name())
			if err := syscall.Setpriority(syscall.PRIO_PROCESS, id, niceness); err != nil && !errors.Is(err, syscall.ESRCH) {
				return err
			}
		}
	}
	return nil
}
