package replica

import (
	"fmt"
	"testing"
	"time"

	"emberline/internal/antientropy"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

func TestWritesRideWithBlocksWhileThoseFlow(t *testing.T) {
	g := newLaptop(t)
	l := g.greeted(neighbour)
	g.must(g.deliver(l, wire.Status{Follow: true, Hops: topology.HopsMax})) // so it is no parent
	primary, ids := newTestPrimary(), 0
	nextID := func() string { ids++; return fmt.Sprint("a:", ids) }

	block := func() {
		primary.Accept(nextID(), cancelBody, time.Unix(1e9, 0))
		g.commit(primary.commitAll()[0])
	}
	write := func() {
		g.submit(new(Session), Submission{ID: nextID(), Body: cancelBody})
	}
	expect := func(after time.Duration, event func(), wantOffer bool, what string) {
		t.Helper()
		g.now += after
		event()
		offered := len(idsIn(g.sent(l)...)) > 0
		if offered != wantOffer {
			t.Fatalf("%s: offered is %v", what, offered)
		}
	}

	const step = antientropy.RideWait / 3
	expect(time.Second, block, false, "a lone block")
	expect(step, write, true, "a write after a lone block")
	expect(step, block, false, "a second block")
	expect(step, write, false, "a write between blocks")
	expect(step, block, true, "the next block")
	expect(step, write, false, "a write after the last block")
	expect(2*step, func() {}, true, "the end of the wait")
}

// The first answer may have been lost. If the retry is then told nothing, the log must say so, or the
// crew would be taken to know a result that it never saw.
func TestARetryThatIsAnsweredAsPendingIsRecordedSo(t *testing.T) {
	g, sub := laptopAfter(t), Submission{ID: "new", Body: byAdmin(bookingT14)}
	g.submit(new(Session), sub)
	if g.submit(new(Session), sub); g.db.log.Uncommitted() != 1 {
		t.Fatal("a retry that is told the same result was stored again")
	}
	for range 2 {
		if ticket := g.submit(&Session{Commit: 900}, sub); g.db.log.Uncommitted() != 2 || ticket.Answered(0) {
			t.Fatalf("after a retry that is told nothing, the log has %d waiting writes, not 2", g.db.log.Uncommitted())
		}
	}
}
