package bayou_test

import (
	"slices"
	"testing"

	"emberline/internal/bayou"
)

// Unpark follows every block, and a thief's streams stay parked for ever.
func TestStreamsThatStayParkedAreNotGoneThroughAgain(t *testing.T) {
	s := newSite(1, 1)
	for stream := range bayou.Stream(1000) {
		s.receive(t, bayou.NewPeer(), run(2+stream, 5, 5, 1))
	}
	s.Unpark()
	if allocations := testing.AllocsPerRun(10, s.Unpark); allocations > 0 {
		t.Errorf("with nothing new, Unpark allocated %v times", allocations)
	}

	s.receive(t, bayou.NewPeer(), run(7, 1, 4, 1))
	if s.Unpark(); s.Held(7) != 5 {
		t.Errorf("its gap is filled, and the stream stands at %d", s.Held(7))
	}
}

var roomy = bayou.Quota{Writes: 100, Bytes: 1 << 20}

func TestAGapThatOutlastsTwoSweepsIsSetAsideUntilItIsFilled(t *testing.T) {
	s, parked := newSite(1, 1), run(2, 2, 2, 7)
	s.receive(t, bayou.NewPeer(), parked)
	expect := func(when string, want []*bayou.Write) {
		t.Helper()
		offer, aside := s.Offer(bayou.NewPeer(), roomy), s.SetAside(parked[0].Name) != nil
		if !slices.Equal(offer, want) || s.view.Waiting() != len(want) || aside != (want == nil) {
			t.Errorf("%s it offers %v and counts %d; set aside is %v", when, offer, s.view.Waiting(), aside)
		}
	}
	s.Sweep()
	expect("after one sweep", parked)
	s.Sweep()
	expect("after two", nil)
	s.receive(t, bayou.NewPeer(), run(2, 4, 4, 7))
	expect("after a further write beyond the gap", nil)
	missing := run(2, 1, 1, 7)
	s.receive(t, bayou.NewPeer(), missing)
	expect("once the gap is filled", slices.Concat(missing, parked))
}

// A thief can leave a write parked at a voter, which then passes it on like any other.
func TestAPeerThatSendsAWriteMayLackThoseBeforeIt(t *testing.T) {
	writes := slices.Concat(run(2, 1, 1, 7), run(2, 2, 2, 7), run(2, 3, 3, 7))
	for sent, want := range [][]*bayou.Write{writes[1:2], writes[:2], writes} {
		s, peer := newSite(1, 1), bayou.NewPeer()
		s.receive(t, bayou.NewPeer(), writes[:2])
		s.receive(t, peer, writes[sent:sent+1])
		if offer := s.Offer(peer, roomy); !slices.Equal(offer, want) {
			t.Errorf("a peer that has sent write %d is offered %v", sent+1, offer)
		}
	}
}
