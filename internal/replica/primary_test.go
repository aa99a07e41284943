package replica

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/state"
	"emberline/internal/wire"
)

// On a slow office link, the heartbeats behind a larger block would come too late.
func TestLongNotesAreProposedInSmallBlocks(t *testing.T) {
	const blockBytesMax = 300 << 10
	g := must(newRig(t, []string{"self"}, nil))
	g.run()
	subs := make([]Submission, 1000)
	for i := range subs {
		r := booking.Request{Op: booking.Book, Needs: []booking.Need{{Resource: "T-14", Window: state.Window{End: 60}}}}
		for len(r.Note) < booking.NoteMax*9/10 {
			r.Note += rand.Text()
		}
		subs[i] = Submission{ID: fmt.Sprint("e41:", i), Body: r.Encode()}
	}
	must(g.Submit(new(Session), subs))
	g.TailFlushed(must(g.tail.Flush()))
	g.now += proposeGap
	for p, err := range g.TakeBatch().Execute() {
		if must(p, err).Pack(); len(p.packed) > blockBytesMax {
			t.Errorf("a block of %d writes has %d bytes", len(p.block.Entries), len(p.packed))
		}
	}
}

func TestABusyVoterHoldsOffBacklogsOfManyWritesOrOfLongOnes(t *testing.T) {
	g := must(newRig(t, []string{"self"}, nil))
	g.run()
	subs := make([]Submission, admitBelow)
	for i := range subs {
		subs[i] = Submission{ID: fmt.Sprint("e41:", i), Body: cancelBody}
	}
	must(g.Submit(new(Session), subs))
	l := g.greeted(server)
	g.must(g.Receive(l, wire.Writes{{Name: bayou.Name{Stream: 7, Seq: 1}, ID: "camp:1", Body: cancelBody}}))
	for _, c := range []struct {
		writes, size int
		admitted     bool
	}{
		{10, 50, true},
		{10, 8000, true},
		{offerWritesMax, 50, false},
		{wire.BatchBytesMax / 8000, 8000, false},
	} {
		m := slices.Repeat(wire.Writes{&bayou.Write{Body: strings.Repeat("x", c.size)}}, c.writes)
		if g.Admits(l, m) != c.admitted {
			t.Errorf("%d writes of %d bytes: admitted should be %v", c.writes, c.size, c.admitted)
		}
	}
}
