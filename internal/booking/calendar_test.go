package booking

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// The search guesses from an even spread, so the holds here are anything but even.
func TestCalendarSearchAgreesWithAScan(t *testing.T) {
	rng := rand.New(rand.NewPCG(5, 0))
	minute := func() Minute { return oneOf(rng, 0, 0, 5000, 30_000_000, MinuteMax-3000) + Minute(rng.IntN(2000)) }
	var c calendar
	for step := range 20_000 {
		start := minute()
		w := Window{start, start + 1 + Minute(rng.IntN(9))}
		if growing := step/4000%2 == 0; !growing && len(c.holds) > 0 {
			c.remove(oneOf(rng, c.holds...).Start)
		} else if c.holder(w, noKey) == noKey {
			c.add(hold{w, key(step)})
		}
		m := minute()
		want := slices.IndexFunc(c.holds, func(h hold) bool { return h.End > m })
		if want < 0 {
			want = len(c.holds)
		}
		equal(t, "first hold that ends later", c.after(m), want)
	}
}
