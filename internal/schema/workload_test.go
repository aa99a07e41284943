package schema

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAPeakIsTheBusiestOfAllWindows(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	some := func() Window {
		start := Minute(rng.IntN(200))
		return Window{start, start + 1 + Minute(rng.IntN(30))}
	}
	for range 3000 {
		var times []Window
		for range rng.IntN(8) {
			times = append(times, some())
		}
		w, per, want := some(), 1+Minute(rng.IntN(80)), Minute(0)
		for start := int(w.Start) - int(per) + 1; start < int(w.End); start++ {
			var booked Minute
			for at := Minute(max(start, 0)); int(at) < start+int(per); at++ {
				if slices.ContainsFunc(times, Window{at, at + 1}.Overlaps) {
					booked++
				}
			}
			want = max(want, booked)
		}
		load := WorkloadOf(slices.Clone(times), Window{End: MinuteMax})
		if got, _ := load.Around(w, per).Peak(w, per); got != want {
			t.Fatalf("%v have %d minutes in %d around %v, and not %d", times, want, per, w, got)
		}
	}
}
