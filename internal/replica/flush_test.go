package replica

import (
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/wire"
)

// Between the two flushes the saved tail has the only copy on this disk. The simulation
// seldom crashes just there.
func TestAWriteLeavesTheSavedTailOnlyOnceItsCommitIsDurable(t *testing.T) {
	g, err := newRig(t, nil, []byte("[]"))
	if err != nil {
		t.Fatal(err)
	}
	expectSaved := func(want int, when string) {
		t.Helper()
		g.Effects()
		_, err := g.tail.Flush()
		g.must(err)
		saved, err := g.tail.Load()
		g.must(err)
		if len(saved) != want {
			t.Fatalf("%s, the tail has %d saved writes, want %d", when, len(saved), want)
		}
	}

	cancel := booking.Request{Op: booking.Cancel, Booking: "e40:1"}
	_, err = g.Submit(new(Session), []Submission{{ID: "e41:1", Body: cancel.Encode()}})
	g.must(err)
	expectSaved(1, "once accepted")

	block := nextBlock(g.log)
	g.must(g.commit(block))
	expectSaved(1, "with its commit only in memory")

	mark, committed, err := g.history.Flush()
	g.must(err)
	g.HistoryFlushed(mark, committed)
	expectSaved(0, "with its commit on disk")
}

// The link may be gone for days after it, and the machine may crash meanwhile.
func TestLoneBlockIsSyncedAtOnce(t *testing.T) {
	g := newLaptop(t)
	l := g.greeted(server)
	g.Effects()
	g.must(g.Receive(l, wire.Commits{Block: someLog.span(0, 1)}))
	if !g.Effects().FlushHistory {
		t.Error("no sync is asked for")
	}
}

// nextBlock returns what a new primary with this log would propose first.
func nextBlock(l *bayou.Log) bayou.Block {
	for b, err := range bayou.NewDraft(l, new(booking.Rules), nil).Take().Execute() {
		return must(b, err)
	}
	panic("nothing to propose")
}
