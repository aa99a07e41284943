package antientropy

import (
	"fmt"
	"slices"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

var ridge, valley = [8]byte{1}, [8]byte{2}

func TestTwoCampsDoNotBothSkipARangeForTheOther(t *testing.T) {
	s := newSide(t, Far)
	in := NewIntake(s.log)
	skips := func(camp [8]byte) uint64 {
		return in.Answer(camp, wire.Offer{Range: 1, Spans: []wire.Span{{Stream: 7, First: 1, Count: 100}}}, Far, s.now).Skip[0]
	}
	skips(ridge)
	if s.now += Far.Pace().patience; skips(valley) != 0 {
		t.Fatal("the first camp's promise has not lapsed")
	}
	if first, second := skips(ridge), skips(valley); first+second != 100 {
		t.Errorf("asking again, they are told to skip %d and %d writes", first, second)
	}
}

func TestRangesThatWaitForEachOtherAreTakenInTheTentativeOrder(t *testing.T) {
	for _, lacking := range []uint64{0, 1} {
		s := newSide(t, Far)
		in := NewIntake(s.log)
		send := func(camp [8]byte, stream bayou.Stream, after bayou.Name) {
			var writes wire.Writes
			for seq := uint64(1); seq <= 3; seq++ {
				stamp := bayou.Stamp(10*seq) + bayou.Stamp(stream)
				writes = append(writes, &bayou.Write{Name: bayou.Name{Stream: stream, Seq: seq}, Stamp: stamp, ID: fmt.Sprint(uint64(stamp)), Body: someBody})
			}
			in.Keep(in.Early(camp, s.Session, wire.After{Names: wire.Names{after}}, writes, s.now))
		}
		send(ridge, 7, bayou.Name{Stream: 8, Seq: 2})
		send(valley, 8, bayou.Name{Stream: 7, Seq: 3 + lacking})
		in.Tick(s.now)
		var taken, want []string
		for r := in.Next(); r != nil; r = in.Next() {
			for _, w := range r.Writes {
				taken = append(taken, w.ID)
			}
		}
		if lacking == 0 {
			want = []string{"17", "18", "27", "28", "37", "38"}
		}
		if !slices.Equal(taken, want) {
			t.Errorf("with %d writes still to come, it took %v", lacking, taken)
		}
	}
}
