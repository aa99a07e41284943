package node

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestACrowdOfWaitingClientsTakesOnlyAShareOfTheLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var scans ration
		var scanned time.Duration
		owed := make(chan struct{}, 1000)
		began := time.Now()
		for range 1000 { // blocks
			time.Sleep(time.Millisecond)
			scans.run(func() { time.Sleep(10 * time.Millisecond); scanned += 10 * time.Millisecond }, func() { owed <- struct{}{} })
		}
		if all := time.Since(began); scanned > all/4 {
			t.Errorf("looking at them took %v of %v", scanned, all)
		}
		synctest.Wait()
		before := len(owed)
		if time.Sleep(rationRestMax); len(owed) != before+1 {
			t.Error("nobody looks at them after the last block")
		}
	})
}
