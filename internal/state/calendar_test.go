package state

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
	var holds []hold
	after := func(m Minute) int {
		if i := slices.IndexFunc(holds, func(h hold) bool { return h.End > m }); i >= 0 {
			return i
		}
		return len(holds)
	}
	for step := range 20_000 {
		start := minute()
		h := hold{Window{start, start + 1 + Minute(rng.IntN(oneOf(rng, 9, 9, 9, 900)))}, key(step << (step / 1200))}
		if growing := step/4000%2 == 0; !growing && len(holds) > 0 {
			i := rng.IntN(len(holds))
			c.remove(holds[i].Start)
			holds = slices.Delete(holds, i, i+1)
		} else if c.holder(h.Window, noKey) == noKey {
			c.add(h)
			holds = slices.Insert(holds, after(start), h)
		}
		m := minute()
		equal(t, "first hold that ends later", c.after(m), after(m))
		if step%50 == 0 && !slices.Equal(slices.Collect(c.during(Window{End: MinuteMax})), holds) {
			t.Fatalf("step %d: the calendar has lost or changed holds", step)
		}
	}
}
