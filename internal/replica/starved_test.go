package replica

import (
	"testing"
	"time"

	"emberline/internal/wire"
)

func TestOnlyAServerThatHardlyRunsAsksToBePassedOver(t *testing.T) {
	const ms, never = time.Millisecond, time.Minute
	for name, c := range map[string]struct {
		late, running time.Duration
		returning     bool
		after         time.Duration
	}{
		"it is stopped most of the time":   {900 * ms, 100 * ms, false, time.Second},
		"and in the midst of a return":     {900 * ms, 100 * ms, true, 4 * time.Second},
		"its steps are long":               {0, 2000 * ms, true, never},
		"it shares its processor":          {300 * ms, 200 * ms, false, never},
		"a return is stopped now and then": {2000 * ms, 2000 * ms, true, never},
	} {
		g := install(t, server).switchOn()
		if c.returning {
			g.reach(office, wire.Status{Commit: endless, Hops: 1, Primary: office.Name})
		}
		l := g.greeted(neighbour)
		for g.now < never && !g.termsFor(l, g.now).Status.Starved {
			g.now += c.late + c.running
			g.step(Tick{Late: c.late})
		}
		if g.now != c.after {
			t.Errorf("%s: it says so after %v, want %v", name, g.now, c.after)
		}
		if g.pass(2*starvedFor, nil); g.starved() {
			t.Errorf("%s: it does not recover", name)
		}
	}
}
