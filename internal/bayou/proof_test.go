package bayou_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"emberline/internal/bayou"
)

// run returns the writes first to last of a stream, under one signature.
func run(stream bayou.Stream, first, last uint64, stamp bayou.Stamp) (ws []*bayou.Write) {
	for seq := first; seq <= last; seq++ {
		name := bayou.Name{Stream: stream, Seq: seq}
		ws = append(ws, &bayou.Write{Name: name, Stamp: stamp, ID: "x", Body: putT14.Encode(), Proof: new(bayou.Proof)})
	}
	ws[len(ws)-1].Proof.Signature[0] = 1
	return ws
}

func (s *site) receive(t *testing.T, from *bayou.Peer, runs ...[]*bayou.Write) []*bayou.Write {
	t.Helper()
	fresh, err := s.Receive(from, slices.Concat(runs...))
	if err != nil {
		t.Fatal(err)
	}
	return fresh
}

func TestNoOfferEndsInsideARun(t *testing.T) {
	s, to := newSite(1, 1), bayou.NewPeer()
	s.receive(t, bayou.NewPeer(), run(2, 1, 5, 7), run(3, 1, 1, 7), run(3, 2, 4, 8))
	s.Park(slices.Concat(run(4, 5, 7, 9), run(4, 8, 8, 9)))
	got := []int{len(s.Offer(to, 2, 1<<20)), len(s.Offer(to, 9, 1)), len(s.Offer(to, 9, 1)), len(s.OfferParked(to, 1, 1<<20))}
	if want := []int{5, 1, 3, 3}; !slices.Equal(got, want) {
		t.Errorf("offers of %v writes, want %v", got, want)
	}
}

func TestAnotherVersionOfAStreamHoldsNoOtherUp(t *testing.T) {
	s, from := newSite(1, 1), bayou.NewPeer()
	s.receive(t, bayou.NewPeer(), run(2, 1, 1, 50))
	honest := run(3, 1, 1, 9)
	if fresh := s.receive(t, from, run(2, 2, 3, 8), honest, run(2, 4, 4, 60)); !slices.Equal(fresh, honest) {
		t.Errorf("a relay took %v", fresh)
	}

	unproved := run(2, 2, 2, 8)
	unproved[0].Proof = nil
	if fresh := s.receive(t, bayou.NewPeer(), unproved); len(fresh) != 1 || fresh[0].Stamp != 50 {
		t.Errorf("a voter took %v", fresh)
	}
}

func TestNoWriteIsParkedWithoutTheEndOfItsRun(t *testing.T) {
	s := newSite(1, 1)
	s.Park(run(2, 4, 5, 7))
	longer := run(2, 2, 6, 7)
	if fresh := s.Park(longer); !slices.Equal(fresh, longer[4:]) {
		t.Errorf("parked %v", fresh)
	}
}

func TestHighestStampLeavesWritesInTheOrderOfTheirClocks(t *testing.T) {
	first, second := newSite(9, 1), newSite(1, 1)
	for _, s := range []*site{first, second} {
		s.receive(t, bayou.NewPeer(), run(2, 1, 1, math.MaxUint64))
	}
	if a, b := first.accept("a:1", putT14, noon), second.accept("b:1", getT14, noon.Add(time.Second)); a.Compare(b) >= 0 {
		t.Errorf("%+v does not come before %+v", a, b)
	}
}
