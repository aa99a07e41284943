package replica

import (
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/wire"
)

// Between the two flushes the saved tail has the only copy on this disk. The simulation
// seldom crashes just there.
func TestAWriteLeavesTheSavedTailOnlyOnceItsCommitIsDurable(t *testing.T) {
	g := newLaptop(t)
	expectSaved := func(want int, when string) {
		t.Helper()
		_, err := g.Tail.Flush()
		g.must(err)
		saved, err := g.Tail.Load()
		g.must(err)
		if len(saved) != want {
			t.Fatalf("%s, the tail has %d saved writes, want %d", when, len(saved), want)
		}
	}

	cancel := booking.Request{Op: booking.Cancel, Booking: "e40:1"}
	g.submit(new(Session), Submission{ID: "e41:1", Body: cancel.Encode()})
	expectSaved(1, "once accepted")

	block := nextBlock(g.db.log)
	g.commit(block)
	expectSaved(1, "with its commit only in memory")

	g.doOne(SavingHistory)
	expectSaved(0, "with its commit on disk")
}

// The link may be gone for days after it, and the machine may crash meanwhile.
func TestLoneBlockIsSyncedAtOnce(t *testing.T) {
	g := newLaptop(t)
	l := g.greeted(server)
	g.work()
	g.say(l, wire.Commits{Block: someLog.span(0, 1)})
	if !g.doOne(SavingHistory) || g.History.Backlog() > 0 {
		t.Error("no sync is asked for")
	}
}

// nextBlock returns what a new primary with this log would propose first.
func nextBlock(l *bayou.Log) bayou.Block {
	for b, err := range bayou.NewDraft(l, new(booking.Rules), nil).Take(time.Unix(2e9, 0)).Execute() {
		return must(b, err)
	}
	panic("nothing to propose")
}
