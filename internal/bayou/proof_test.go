package bayou_test

import (
	"math"
	"slices"
	"strings"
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
	s.receive(t, bayou.NewPeer(), slices.Concat(run(4, 5, 7, 9), run(4, 8, 8, 9)))
	got := []int{len(s.Offer(to, bayou.Quota{Writes: 2, Bytes: 1 << 20})), len(s.Offer(to, bayou.Quota{Writes: 9, Bytes: 1})), len(s.Offer(to, bayou.Quota{Writes: 9, Bytes: 1}))}
	got = append(got, len(s.Offer(to, bayou.Quota{Writes: 1, Bytes: 1 << 20})))
	if want := []int{5, 1, 3, 3}; !slices.Equal(got, want) {
		t.Errorf("offers of %v writes, want %v", got, want)
	}
}

func TestParkedWritesAreOfferedOnceAndInOrderAcrossMessages(t *testing.T) {
	write := func(s bayou.Stream, i, stamp, size int) *bayou.Write {
		return &bayou.Write{Name: bayou.Name{Stream: s, Seq: uint64(5 + i)}, Stamp: bayou.Stamp(stamp), Body: strings.Repeat("x", size)}
	}
	var long, falling []*bayou.Write
	for i := range 30 {
		long, falling = append(long, write(8, i, 10+i, 100)), append(falling, write(8, i, 100-i, 1))
	}
	for name, want := range map[string][]*bayou.Write{
		"a short write after long ones": append(long, write(9, 0, 1000, 1)),
		"a thief's falling stamps":      falling,
	} {
		s, to := newSite(1, 1), bayou.NewPeer()
		s.receive(t, bayou.NewPeer(), want)
		var got []*bayou.Write
		for range want {
			got = append(got, s.Offer(to, bayou.Quota{Writes: 10, Bytes: 45})...)
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s: %d writes were offered for %d, or in another order", name, len(got), len(want))
		}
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
	s.receive(t, bayou.NewPeer(), run(2, 4, 5, 7))
	longer := run(2, 2, 6, 7)
	if fresh := s.receive(t, bayou.NewPeer(), longer); !slices.Equal(fresh, longer[4:]) {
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

func TestNoMessageParksAWriteWithoutTheEndOfItsRun(t *testing.T) {
	s, end := newSite(1, 1), run(2, 5, 5, 8)
	if fresh := s.receive(t, bayou.NewPeer(), slices.Concat(end, run(2, 2, 5, 7))); !slices.Equal(fresh, end) {
		t.Errorf("parked %d writes", len(fresh))
	}
}

// A message over the limits would end the link each time, and hold up all behind it.
func TestRunsWithoutAnEndDoNotSwellAnOffer(t *testing.T) {
	var oneStream, manyStreams []*bayou.Write
	for i := range uint64(bayou.BlockEntriesMax + 1) {
		oneStream = append(oneStream, run(2, i+1, i+2, 7)[0])
		manyStreams = append(manyStreams, run(bayou.Stream(i+2), 1, 2, 7)[0])
	}
	for _, unsigned := range [][]*bayou.Write{oneStream, manyStreams} {
		s := newSite(1, 1)
		s.receive(t, bayou.NewPeer(), unsigned)
		if n := len(s.Offer(bayou.NewPeer(), bayou.Quota{Writes: 2048, Bytes: 1 << 20})); n > bayou.BlockEntriesMax {
			t.Errorf("an offer of %d writes", n)
		}
	}
}

// A voter's disk can hold falling stamps, if the write before the fall was committed when
// the next came. A crash may then lose that commit.
func TestFallingStampsLeaveNothingParkedAtAVoter(t *testing.T) {
	saved := slices.Concat(run(2, 1, 1, 50), run(2, 2, 2, 8), run(2, 3, 3, 9))
	for _, w := range saved {
		w.Proof = nil
	}
	s := newSite(1, 1, saved...)
	s.Unpark()
	if taken := s.newDraft().Take(noon).Len(); taken != len(saved) {
		t.Errorf("the primary takes %d of %d writes", taken, len(saved))
	}
}

func TestWritesFollowWhatTheySawOnceTheHighestStampHasPassed(t *testing.T) {
	const skew = 5 * time.Second
	fast, slow := newSite(9, 1), newSite(1, 1)
	for _, s := range []*site{fast, slow} {
		s.receive(t, bayou.NewPeer(), run(2, 1, 1, math.MaxUint64))
	}
	first := fast.accept("a:1", putT14, noon)
	slow.accept("b:1", putT14, noon.Add(-skew))

	later := noon.Add(time.Minute)
	seen := fast.accept("a:2", putT14, later)
	slow.receive(t, bayou.NewPeer(), []*bayou.Write{first, seen})
	if w := slow.accept("b:2", getT14, later.Add(-skew)); w.Compare(seen) <= 0 {
		t.Errorf("%+v comes before %+v, which its replica had seen", w, seen)
	}
}
