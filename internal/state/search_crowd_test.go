package state

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"emberline/internal/expect"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
)

// haversine measures in floating point, and so shares nothing with package geo.
func haversine(a, b geo.Point) float64 {
	const radians = math.Pi / 180 / geo.Degree
	latA, latB := float64(a.Lat)*radians, float64(b.Lat)*radians
	north, east := math.Sin((latB-latA)/2), math.Sin((float64(b.Lon)-float64(a.Lon))*radians/2)
	h := min(north*north+math.Cos(latA)*math.Cos(latB)*east*east, 1)
	return 2 * 6_371_000 * math.Atan2(math.Sqrt(h), math.Sqrt(1-h))
}

// The heap and the band only do real work in a fleet larger than the model test has.
func TestFreeIsNearestFirstInACrowd(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 0))
	for _, centre := range [][2]float64{{44, -121}, {89.95, 0}, {-10, 180}} {
		near := func() geo.Point {
			return geo.PointAt(min(centre[0]+0.1*rng.NormFloat64(), 90), math.Remainder(centre[1]+0.1*rng.NormFloat64(), 360))
		}
		s, fleet := New(), map[string]geo.Point{}
		for range 2000 {
			r := schema.Resource{ID: fmt.Sprint("T-", rng.IntN(500)), Kind: "tender", At: near(), InService: true}
			commit(t, s, schema.Effect{Kind: schema.PutResource, Resource: r})
			fleet[r.ID] = r.At
		}
		for range 20 {
			at, previous, within := near(), 0.0, 0
			free := s.Free(Query{Kind: "tender", Near: &at, WithinM: 15_000, Window: schema.Window{Start: 0, End: 60}}, nil, Rank{}, len(fleet))
			for _, r := range free {
				metres := haversine(at, fleet[r.ID])
				if metres < previous-0.1 {
					t.Fatalf("from %v: %s at %.2f m follows one at %.2f m", at, r.ID, metres, previous)
				}
				previous = metres
			}
			for _, p := range fleet {
				if haversine(at, p) <= 15_000.02 {
					within++
				}
			}
			expect.Equal(t, "number in reach", len(free), within)
			if len(free) > 5 {
				expect.Equal(t, "a page", s.Free(Query{Kind: "tender", Near: &at, WithinM: 15_000, Window: schema.Window{Start: 0, End: 60}}, nil, free[1].Rank, 3), free[2:5])
			}
		}
	}
}
