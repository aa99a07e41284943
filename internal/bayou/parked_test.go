package bayou_test

import (
	"testing"

	"emberline/internal/bayou"
)

// Unpark follows every block, and a thief's streams stay parked for ever.
func TestStreamsThatStayParkedAreNotGoneThroughAgain(t *testing.T) {
	s := newSite(1, 1)
	for stream := range bayou.Stream(1000) {
		s.Park(run(2+stream, 5, 5, 1))
		s.GiveUp(2 + stream)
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
