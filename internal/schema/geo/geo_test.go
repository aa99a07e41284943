package geo

import (
	"math"
	"math/rand/v2"
	"testing"

	"emberline/internal/expect"
)

func haversine(a, b Point) float64 {
	const radians = math.Pi / 180 / Degree
	latA, latB := float64(a.Lat)*radians, float64(b.Lat)*radians
	north, east := math.Sin((latB-latA)/2), math.Sin((float64(b.Lon)-float64(a.Lon))*radians/2)
	h := min(north*north+math.Cos(latA)*math.Cos(latB)*east*east, 1)
	return 2 * 6_371_000 * math.Atan2(math.Sqrt(h), math.Sqrt(1-h))
}

func TestDistanceAgreesWithHaversine(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	spread := func(limit float64) float64 { return (2*rng.Float64() - 1) * limit }
	for range 20_000 {
		lat := expect.OneOf(rng, spread(90), spread(90), 90, -90, 89.9999, 0)
		lon := expect.OneOf(rng, spread(180), spread(180), 180, -180, 179.9999)
		step := math.Pow(10, spread(4.5)-2) // from centimetres to the far side
		a := PointAt(lat, lon)
		if rng.IntN(20) == 0 {
			lat, lon = -lat, lon+180
		}
		b := PointAt(min(max(lat+spread(step), -90), 90), math.Remainder(lon+spread(step), 360))
		d, want := a.Vector().DistanceTo(b.Vector()), haversine(a, b)
		if got := d.Metres(); math.Abs(float64(got)-want) > 1 {
			t.Fatalf("%v to %v: got %d m, want %.2f", a, b, got, want)
		}
		if d > Reach(uint32(math.Ceil(want))) || want >= 2 && d <= Reach(uint32(want-0.1)) {
			t.Fatalf("%v to %v: a limit next to %.2f m is on the wrong side", a, b, want)
		}
	}
}

func TestLimitIsInclusiveDespiteRounding(t *testing.T) {
	const metresPerDegree = 6_371_000 * math.Pi / 180
	for metres := uint32(1000); metres <= 100_000; metres += 1000 {
		a, b := PointAt(44.06, -121.31), PointAt(44.06+float64(metres)/metresPerDegree, -121.31)
		if a.Vector().DistanceTo(b.Vector()) > Reach(metres) {
			t.Errorf("a place %d m away is not within %[1]d m", metres)
		}
	}
}
