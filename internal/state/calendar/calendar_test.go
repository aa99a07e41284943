package calendar

import (
	"math/rand/v2"
	"slices"
	"testing"

	"emberline/internal/expect"
	"emberline/internal/schema"
	"emberline/internal/state/ids"
)

// The claims lie in clusters that are ever further apart, under ever higher keys, so the calendar goes through its formats.
func TestCalendarSearchAgreesWithAScan(t *testing.T) {
	rng := rand.New(rand.NewPCG(5, 0))
	clusters := []schema.Minute{30_000_000, 30_005_000, 0, 5000, schema.MinuteMax - 3000}[:1]
	minute := func() schema.Minute { return expect.OneOf(rng, clusters...) + schema.Minute(rng.IntN(2000)) }
	var c Calendar
	var claims []Claim
	after := func(m schema.Minute) int {
		if i := slices.IndexFunc(claims, func(h Claim) bool { return h.End > m }); i >= 0 {
			return i
		}
		return len(claims)
	}
	for step := range 20_000 {
		clusters = clusters[:min(1+step/2200, cap(clusters))]
		start := minute()
		h := Claim{schema.Window{Start: start, End: start + 1 + schema.Minute(rng.IntN(expect.OneOf(rng, 9, 9, 9, 900)))}, ids.Key(step << (step / 1200))}
		if growing := step/4000%2 == 0; !growing && len(claims) > 0 {
			i := rng.IntN(len(claims))
			c.Remove(claims[i].Start)
			claims = slices.Delete(claims, i, i+1)
		} else if c.Claimant(h.Window, ids.None) == ids.None {
			c.Add(h)
			claims = slices.Insert(claims, after(start), h)
		}
		m := minute()
		later := claims[after(m):]
		expect.Equal(t, "first claim that ends later", c.AppendDuring([]Claim{}, schema.Window{Start: m, End: schema.MinuteMax}, 1), append([]Claim{}, later[:min(1, len(later))]...))
		if step%50 == 0 && !slices.Equal(slices.Collect(c.During(schema.Window{End: schema.MinuteMax})), claims) {
			t.Fatalf("step %d: the calendar has lost or changed claims", step)
		}
	}
}
