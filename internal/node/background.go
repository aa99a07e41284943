package node

import "runtime"

// inBackground runs f on a thread of its own, which gives way to the machine's other work where the system allows that.
// It must take no lock that others wait for. See journal/who-waits-in-a-mass-return.md.
func inBackground(f func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread() // for good: the thread can't have its priority back, so it ends with the goroutine
		lowerThreadPriority()
		f()
	}()
	<-done
}
