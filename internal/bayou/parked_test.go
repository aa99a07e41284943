package bayou_test

import (
	"fmt"
	"slices"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/booking"
)

// Unpark follows every block, and a thief can park any number of streams.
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

// commitNext has a draft take what it lacks, and returns the ids.
func (s *site) commitNext(t *testing.T, d *bayou.Draft) (ids []string) {
	t.Helper()
	for d.Untaken() > 0 {
		for _, b := range execute(t, d) {
			s.commit(t, b)
			for _, e := range b.Entries {
				ids = append(ids, e.ID)
			}
		}
	}
	return ids
}

func stamped(stream bayou.Stream, seq uint64, stamp bayou.Stamp) *bayou.Write {
	r := booking.Request{Op: booking.Cancel, Booking: "none"}
	return &bayou.Write{Name: bayou.Name{Stream: stream, Seq: seq}, Stamp: stamp, ID: fmt.Sprint(stamp), Body: r.Encode()}
}

func TestADraftDecidesEachParkedWriteOnceAndInItsPlace(t *testing.T) {
	s := newSite(1, 1)
	d := s.newDraft()
	expect := func(want string, writes ...*bayou.Write) {
		t.Helper()
		s.receive(t, bayou.NewPeer(), writes)
		if got := fmt.Sprint(s.commitNext(t, d)); got != want || d.Untaken() != 0 || d.Ahead() != 0 {
			t.Errorf("it commits %s, and not %s; %d are untaken, and it is %d ahead", got, want, d.Untaken(), d.Ahead())
		}
	}
	expect("[10 20 30 40 60]", stamped(2, 1, 10), stamped(2, 3, 20), stamped(3, 1, 30), stamped(4, 9, 40), stamped(2, 5, 60))
	expect("[70]", stamped(2, 6, 70))
	expect("[50]", stamped(2, 4, 50))

	s.receive(t, bayou.NewPeer(), []*bayou.Write{stamped(2, 7, 80)})
	execute(t, d) // and is deposed
	d = s.newDraft()
	expect("[80]")
	expect("[15 20 50 60 70 80]", stamped(2, 2, 15)) // the originals are duplicates
}

func TestAParkedWriteIsSweptOnlyAfterItsResult(t *testing.T) {
	primary, s, peer := newSite(1, 1), newSite(5, 1), bayou.NewPeer()
	writes := []*bayou.Write{stamped(2, 3, 30), stamped(2, 4, 40), stamped(2, 2, 20)}
	expect := func(when string, want []*bayou.Write) {
		t.Helper()
		s.Sweep(true)
		s.Sweep(true)
		if offer := s.Offer(bayou.NewPeer(), roomy); !slices.Equal(offer, want) || s.view.Waiting() != len(want) {
			t.Errorf("%s it offers %v and counts %d", when, offer, s.view.Waiting())
		}
	}
	s.receive(t, bayou.NewPeer(), writes[:2])
	expect("without results", writes[:2])
	s.Offer(peer, roomy)
	primary.receive(t, bayou.NewPeer(), writes[:2])
	primary.commitNext(t, primary.newDraft())
	s.commit(t, primary.blocks[0])
	expect("with them", nil)

	s.receive(t, bayou.NewPeer(), writes[2:])
	if offer := s.Offer(peer, roomy); !slices.Equal(offer, writes[2:]) {
		t.Errorf("a peer that was sent the later ones is offered %v", offer)
	}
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
