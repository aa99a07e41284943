package state

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"emberline/internal/expect"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
)

func TestTheIndexOfPlacesCatchesUpWithAnyMoves(t *testing.T) {
	rng, f, lists := rand.New(rand.NewPCG(1, 2)), newFleet(), newTagListTable()
	for range 200 {
		for range rng.IntN(60) {
			r := schema.Resource{ID: fmt.Sprint(rng.IntN(20)), Kind: fmt.Sprint(rng.IntN(11) / 10), At: geo.Point{Lat: rng.Int32N(9) * 1e7}, InService: rng.IntN(10) > 0}
			f.put(newMember(&r, &member{}, lists))
		}
		fresh := newFleet()
		for _, m := range f.members {
			fresh.put(m)
		}
		expect.Equal(t, "places", f.fork().kinds, fresh.kinds)
	}
}
