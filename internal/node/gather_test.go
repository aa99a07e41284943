package node

import (
	"testing"
	"testing/synctest"
	"time"

	"emberline/internal/bayou"
)

func TestOnlyAFloodThatLeavesTheReplicaIdleIsGathered(t *testing.T) {
	const blocks, work = 1000, time.Millisecond
	for name, c := range map[string]struct {
		gap      time.Duration
		whole    bool
		runsMax  int
		delayMax time.Duration
	}{
		"a return":       {gap: 3 * work, whole: true, runsMax: blocks / 12, delayMax: gatherTime},
		"a quick source": {gap: work, whole: true},
		"a thin link":    {gap: 2 * gatherTime, whole: true, runsMax: blocks},
		"a steady flow":  {gap: 3 * work, runsMax: blocks},
	} {
		synctest.Test(t, func(t *testing.T) {
			var g gatherer
			began, runs, delay := time.Now(), 0, time.Duration(0)
			for i := range time.Duration(blocks) {
				arrives, ready := began.Add(i*c.gap), time.Now()
				_ = g.gather(func() error { time.Sleep(time.Until(arrives)); return nil })
				if delay = max(delay, time.Since(arrives)); time.Since(ready) > 0 {
					runs++
				}
				g.note(bayou.Block{Seal: bayou.Seal{EndsSegment: c.whole}})
				time.Sleep(work)
			}
			if runs > c.runsMax || delay > c.delayMax {
				t.Errorf("%s: woke %d times, and held a block up for %v", name, runs, delay)
			}
		})
	}
}
