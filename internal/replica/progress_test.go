package replica

import (
	"testing"
	"time"
)

func TestGauge(t *testing.T) {
	const seconds = 10
	for name, c := range map[string]struct {
		toSend, toFetch func(second int) int
		inTouch         bool
		want            time.Duration
	}{
		"the slower of the two": {func(s int) int { return 30_000 - 1000*s }, func(s int) int { return 100_000 - 5000*s }, true, 20 * time.Second},
		"little is left":        {func(int) int { return 10 }, func(int) int { return 900 }, true, 0},
		"one is stuck":          {func(s int) int { return 30_000 - 1000*s }, func(int) int { return 50_000 }, true, 0},
		"one grows":             {func(s int) int { return 30_000 + s }, func(int) int { return 0 }, true, 0},
		"out of touch":          {func(s int) int { return 30_000 - 1000*s }, func(int) int { return 0 }, false, 0},
	} {
		var g gauge
		for s := range seconds + 1 {
			g.sample(time.Duration(s)*time.Second, c.inTouch, func() (int, int) { return c.toSend(s), c.toFetch(s) })
		}
		if got := g.left().Round(time.Second); got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
