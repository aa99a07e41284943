package replica

import (
	"crypto/rand"
	"fmt"
	"testing"

	"emberline/internal/booking"
)

// On a slow office link, the heartbeats behind a larger block would come too late.
func TestLongNotesAreProposedInSmallBlocks(t *testing.T) {
	const blockBytesMax = 300 << 10
	g := must(newRig(t, []string{"self"}, nil))
	g.run()
	subs := make([]Submission, 1000)
	for i := range subs {
		r := booking.Request{Op: booking.Book, Needs: []booking.Need{{Resource: "T-14", Window: booking.Window{End: 60}}}}
		for len(r.Note) < booking.NoteMax*9/10 {
			r.Note += rand.Text()
		}
		subs[i] = Submission{ID: fmt.Sprint("e41:", i), Body: r.Encode()}
	}
	must(g.Submit(new(Session), subs))
	g.now += proposeGap
	for p := range g.TakeBatch().Execute() {
		if p.Pack(); len(p.block.Packed) > blockBytesMax {
			t.Errorf("a block of %d writes has %d bytes", len(p.block.Entries), len(p.block.Packed))
		}
	}
}
