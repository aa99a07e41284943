package replica

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"emberline/internal/antientropy"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
)

// On a slow office link, the heartbeats behind a larger block would come too late.
func TestLongNotesAreProposedInSmallBlocks(t *testing.T) {
	const blockBytesMax = 300 << 10
	g := newVoterAmong(t)
	g.run()
	subs := make([]Submission, 1000)
	for i := range subs {
		r := booking.Request{Op: booking.Book, Needs: []booking.Need{{Resource: "T-14", Window: schema.Window{End: 60}}}}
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
	g := stalledPrimary(t)
	g.accepts(batchOf("e41", 8192), 0)
	camps := campsAt(g, 4)
	for i, c := range []struct {
		writes, size int
		admitted     bool
	}{
		{10, 50, true},
		{2, booking.NoteMax, true},
		{antientropy.OfferQuota.Writes, 50, false},
		{antientropy.OfferQuota.Bytes / booking.NoteMax, booking.NoteMax, false},
	} {
		camps[i].body = (&booking.Request{Op: booking.Book, Needs: []booking.Need{{Resource: "T-14", Window: schema.Window{End: 60}}}, Note: strings.Repeat("x", c.size)}).Encode()
		if camps[i].offer(1); camps[i].offer(c.writes) != c.admitted {
			t.Errorf("%d writes of %d bytes: admitted should be %v", c.writes, c.size, c.admitted)
		}
	}
}
