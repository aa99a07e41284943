package replica

import (
	"slices"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/booking"
)

func TestARetryGuardsAgainstJustWhatItsFirstCopyDid(t *testing.T) {
	at := func(stream bayou.Stream, seq uint64) bayou.Name { return bayou.Name{Stream: stream, Seq: seq} }
	g := newLaptop(t)
	first := Session{Writes: []bayou.Name{at(101, 2)}, GivenUp: []bayou.Name{at(102, 4)}}
	now := Session{Writes: []bayou.Name{at(101, 5), at(103, 1)}, GivenUp: first.GivenUp}
	g.submit(&now, Submission{ID: "tablet:2", Body: byAdmin(putOfT14), First: &first})

	var r booking.Request
	if err := r.Decode(g.db.log.FindTentative("tablet:2").Body); err != nil || !slices.Equal(r.After, []bayou.Name{at(102, 4), at(101, 2)}) {
		t.Errorf("it comes after %v, %v", r.After, err)
	}
	if len(now.Writes) != 3 || now.Writes[0] != at(101, 5) {
		t.Errorf("its session is left with %v", now.Writes)
	}
}
