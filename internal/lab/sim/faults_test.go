package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// A change to the product moves the draws of clients and links. The same faults must still be tried at the same times.
func TestOtherDrawsDoNotMoveTheFaults(t *testing.T) {
	t.Parallel()
	tried := func(extraDraws int) (seen []string) {
		w := newWorld(1, Options{})
		w.scenario = scenario{Voters: 3, Camps: 1, Sync: ms, Lag: ms, KeepLog: 100, FaultGap: time.Second, Faults: []string{"slow disk", "wrong clock"}}
		w.build()
		w.drawFrom(w.split(), w.startFaults)
		for w.now < 10*time.Second && w.err == nil {
			for range extraDraws {
				w.Uint64()
			}
			w.runFor(10 * ms)
			for _, name := range w.Faults {
				if w.tally["fault: "+name] > 0 {
					seen = append(seen, fmt.Sprint(name, " at ", w.now))
				}
			}
			clear(w.tally)
		}
		return seen
	}
	if first, second := tried(0), tried(1); len(first) < 10 || !slices.Equal(first, second) {
		t.Errorf("the faults were %q, and with other draws %q", first, second)
	}
}
