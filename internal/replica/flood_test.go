package replica

import (
	"testing"
	"time"

	"emberline/internal/bayou"
)

func TestOnlyALogThatKeepsGrowingFastMakesARush(t *testing.T) {
	const tick = 100 * time.Millisecond
	for name, c := range map[string]struct {
		jump, rate bayou.CSN
		heardEvery time.Duration
		rushes     bool
	}{
		"a busy cluster":                  {0, 10_000, tick, false},
		"a link that returns":             {1_000_000, 3000, tick, false},
		"a mass return":                   {0, 40_000, tick, true},
		"one that a camp seldom hears of": {1_000_000, 40_000, 3 * time.Second, true},
	} {
		var f flood
		var now time.Duration
		horizon, ever := c.jump, false
		for ; now <= 12*time.Second; now += tick {
			if now%c.heardEvery == 0 {
				horizon += c.rate * bayou.CSN(c.heardEvery/tick) / 10
			}
			f.note(now, horizon)
			if ever = ever || f.rushes(); now > 6*time.Second && f.rushes() != c.rushes {
				t.Fatalf("%s: after %v, a rush: %t", name, now, f.rushes())
			}
		}
		if f.note(now+floodEbb, horizon); ever != c.rushes || f.rushes() {
			t.Errorf("%s: ever a rush: %t, and afterwards: %t", name, ever, f.rushes())
		}
	}
}
