package traffic

import (
	"math"
	"math/rand/v2"
	"slices"
)

func chance(rng *rand.Rand, percent int) bool { return rng.IntN(100) < percent }

func oneOf[T any](rng *rand.Rand, list []T) T { return list[rng.IntN(len(list))] }

// zipf holds the cumulative shares of ranks. rand.Zipf won't do, because it
// needs an exponent above 1.
type zipf []float64

func newZipf(ranks int, exponent float64) zipf {
	z := make(zipf, ranks)
	sum := 0.0
	for i := range z {
		sum += math.Pow(float64(i+1), -exponent)
		z[i] = sum
	}
	for i := range z {
		z[i] /= sum
	}
	return z
}

func (z zipf) draw(rng *rand.Rand) int {
	rank, _ := slices.BinarySearch(z, rng.Float64())
	return rank
}

func (z zipf) share(rank int) float64 {
	if rank == 0 {
		return z[0]
	}
	return z[rank] - z[rank-1]
}

// ranked is a list of names of which the first come up most.
type ranked struct {
	names []string
	ranks zipf
}

func newRanked(count int, name func() string) ranked {
	r := ranked{ranks: newZipf(count, nameSkew)}
	for range count {
		r.names = append(r.names, name())
	}
	return r
}

func (r ranked) draw(rng *rand.Rand) string { return r.names[r.ranks.draw(rng)] }
