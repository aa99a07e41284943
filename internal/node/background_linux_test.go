package node

import (
	"runtime"
	"sync"
	"testing"
)

func TestOnlyBackgroundWorkHasALowerPriority(t *testing.T) {
	usual, _ := threadNiceness()
	others := func() {
		var locked, all sync.WaitGroup
		locked.Add(50)
		for range 50 { // each on another thread, and most of those are new
			all.Go(func() {
				runtime.LockOSThread()
				defer runtime.UnlockOSThread()
				if n, err := threadNiceness(); n != usual {
					t.Errorf("a thread has the niceness %d, and not %d: %v", n, usual, err)
				}
				locked.Done()
				locked.Wait()
			})
		}
		all.Wait()
	}
	inBackground(func() {
		if n, err := threadNiceness(); n != min(usual+backgroundNiceness, 19) {
			t.Errorf("its niceness is %d: %v", n, err)
		}
		others()
	})
	others()
}
