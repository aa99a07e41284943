package replica

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"

	"emberline/internal/antientropy"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/state"
	"emberline/internal/wire"
)

// On a slow office link, the heartbeats behind a larger block would come too late.
func TestLongNotesAreProposedInSmallBlocks(t *testing.T) {
	const blockBytesMax = 300 << 10
	g := newVoterAmong(t)
	g.run()
	subs := make([]Submission, 1000)
	for i := range subs {
		r := booking.Request{Op: booking.Book, Needs: []booking.Need{{Resource: "T-14", Window: state.Window{End: 60}}}}
		for len(r.Note) < booking.NoteMax*9/10 {
			r.Note += rand.Text()
		}
		subs[i] = Submission{ID: fmt.Sprint("e41:", i), Body: r.Encode()}
	}
	g.submit(new(Session), subs...)
	g.now += proposeGap
	g.observe = func(Output) {
		for _, p := range g.voter.proposals.list {
			if len(p.packed) > blockBytesMax {
				t.Fatalf("a block has %d bytes", len(p.packed))
			}
		}
	}
	if g.run(); g.db.head() != bayou.CSN(len(subs)) {
		t.Errorf("%d writes have committed", g.db.head())
	}
}

func TestABusyVoterHoldsOffBacklogsOfManyWritesOrOfLongOnes(t *testing.T) {
	g := newVoterAmong(t)
	g.run()
	subs := make([]Submission, queueBurst)
	for i := range subs {
		subs[i] = Submission{ID: fmt.Sprint("e41:", i), Body: cancelBody}
	}
	g.submit(new(Session), subs...)
	l := g.greeted(server)
	g.say(l, wire.Writes{{Name: bayou.Name{Stream: 7, Seq: 1}, ID: "camp:1", Body: cancelBody}})
	for _, c := range []struct {
		writes, size int
		admitted     bool
	}{
		{10, 50, true},
		{2, 8000, true},
		{antientropy.OfferQuota.Writes, 50, false},
		{wire.BatchBytesMax / 8000, 8000, false},
	} {
		m := slices.Repeat(wire.Writes{&bayou.Write{Body: strings.Repeat("x", c.size)}}, c.writes)
		if g.hasRoomFor(m, l.session, true) != c.admitted {
			t.Errorf("%d writes of %d bytes: admitted should be %v", c.writes, c.size, c.admitted)
		}
	}
}
