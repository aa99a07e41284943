package bayou_test

import (
	"slices"
	"testing"

	"emberline/internal/bayou"
)

// However an exchange is cut short, no write may get ahead of one that its origin had seen.
func TestOffersFollowTheStampsAcrossStreams(t *testing.T) {
	var writes []*bayou.Write
	seqs := bayou.Vector{}
	for i, stream := range []bayou.Stream{4, 2, 4, 3, 2, 2, 3, 4} {
		seqs[stream]++
		name := bayou.Name{Stream: stream, Seq: seqs[stream]}
		writes = append(writes, &bayou.Write{Name: name, Stamp: bayou.Stamp(i + 1), ID: "x", Body: putT14.Encode()})
	}
	s := newSite(1, 1)
	if _, err := s.Receive(bayou.NewPeer(), writes); err != nil {
		t.Fatal(err)
	}
	for limit := 1; limit <= len(writes); limit++ {
		var offered []*bayou.Write
		peer := bayou.NewPeer()
		for range writes {
			offered = append(offered, s.Offer(peer, bayou.Quota{Writes: limit, Bytes: 1 << 20})...)
		}
		if !slices.Equal(offered, writes) {
			t.Errorf("offers of up to %d writes are not in the order of their stamps", limit)
		}
	}
}
