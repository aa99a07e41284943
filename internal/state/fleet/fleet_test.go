package fleet

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cespare/xxhash/v2"

	"emberline/internal/expect"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
)

func TestTheIndexOfPlacesCatchesUpWithAnyMoves(t *testing.T) {
	rng, f, lists := rand.New(rand.NewPCG(1, 2)), New(), NewTagLists()
	for range 200 {
		for range rng.IntN(60) {
			r := schema.Resource{ID: fmt.Sprint(rng.IntN(20)), Kind: fmt.Sprint(rng.IntN(11) / 10), At: geo.Point{Lat: rng.Int32N(9) * 1e7}, InService: rng.IntN(10) > 0}
			f.Put(NewMember(&r, &Member{}, lists))
		}
		fresh := New()
		for _, m := range f.members {
			fresh.Put(m)
		}
		expect.Equal(t, "places", f.Fork().kinds, fresh.kinds)
	}
}

// Replicas of different releases compare their sums.
func TestASlotAddsItsXXH64ToTheSum(t *testing.T) {
	rng := rand.New(rand.NewPCG(8, 0))
	for range 1000 {
		f, id, w := Fleet{idHashes: []uint64{rng.Uint64()}}, rng.Uint64(), schema.Window{Start: schema.Minute(rng.Uint32()), End: schema.Minute(rng.Uint32())}
		words := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, id), f.idHashes[0]), uint64(w.Start)<<32|uint64(w.End))
		expect.Equal(t, "sum", f.HashSlots(id, []Slot{{Window: w}, {Window: w}}), 2*xxhash.Sum64(words))
	}
}
