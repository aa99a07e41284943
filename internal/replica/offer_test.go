package replica

import (
	"fmt"
	"testing"
	"time"

	"emberline/internal/antientropy"
	"emberline/internal/bayou"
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
		if ticket := g.submit(&Session{Commit: 900}, sub); g.db.log.Uncommitted() != 2 || ticket.writes[0].offered() {
			t.Fatalf("after a retry that is told nothing, the log has %d waiting writes, not 2", g.db.log.Uncommitted())
		}
	}
}

// laptopBehindStamps returns a laptop with n writes of a thief, whose stamps its clock can't follow.
func laptopBehindStamps(t *testing.T, n int, stamp bayou.Stamp) *rig {
	g, writes := laptopAfter(t), make([]*bayou.Write, n)
	for i := range writes {
		writes[i] = &bayou.Write{Name: bayou.Name{Stream: 99, Seq: uint64(i + 1)}, Stamp: stamp, ID: fmt.Sprint("thief:", i), Body: cancelBody}
	}
	g.call(func() { must(g.db.log.Receive(bayou.NewPeer(), writes)) })
	g.run()
	g.must(g.read(Session{}, Tentative))
	return g
}

func TestAWriteThatBelongsTooFarBackIsNotAnswered(t *testing.T) {
	for n, want := range map[int]bool{10: true, 50_000: false} {
		g := laptopBehindStamps(t, n, 1<<63)
		ticket := g.submit(new(Session), Submission{ID: "a", Body: byAdmin(bookingT14)}, Submission{ID: "b", Body: byAdmin(bookingT14)})
		for i, w := range ticket.writes {
			if ticket.writes[i].offered() != want || g.db.view.Has(w.copy) != want {
				t.Errorf("before %d others, write %d is answered %+v, and the view has it: %t", n, i, ticket.writes[i].answer, g.db.view.Has(w.copy))
			}
		}
	}
}

// A write that comes last must not make the view claim an earlier one of its stream, which was left out.
func TestAWriteDoesNotPassOneThatTheViewLeftOut(t *testing.T) {
	g, s := laptopBehindStamps(t, 50_000, 1<<62+(1e9+3600)<<bayou.StampCounterBits), new(Session)
	g.submit(s, Submission{ID: "first", Body: byAdmin(bookingT14)})
	g.setWall(func() time.Time { return time.Unix(2e9, 0) }) // the clock is set right, and can follow the next stamp
	g.call(func() {
		must(g.db.log.Receive(bayou.NewPeer(), []*bayou.Write{{Name: bayou.Name{Stream: 98, Seq: 1}, Stamp: 1<<62 + 1.5e9<<bayou.StampCounterBits, ID: "later", Body: cancelBody}}))
	})
	g.submit(new(Session), Submission{ID: "second", Body: cancelBody})
	if g.read(*s, Tentative) == nil {
		if _, ok := g.db.view.Tentative().Lookup("first"); !ok {
			t.Error("the session is served from a view without its write")
		}
	}
}

func TestABatchPaysForTheWritesThatAreRedoneAfterIt(t *testing.T) {
	g, subs := laptopBehindStamps(t, 2000, 1<<63), make([]Submission, 1000)
	for i := range subs {
		subs[i] = Submission{ID: fmt.Sprint("a:", i), Body: cancelBody}
	}
	before := g.db.view.Counters().Executions
	if g.submit(new(Session), subs...); g.db.view.Counters().Executions-before > 100_000 {
		t.Errorf("one call ran the rules %d times", g.db.view.Counters().Executions-before)
	}
}
