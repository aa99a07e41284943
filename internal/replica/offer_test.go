package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"emberline/internal/wire"
)

func TestWritesRideWithBlocksWhileThoseFlow(t *testing.T) {
	g, err := newRig(t, nil, []byte("[]"))
	if err != nil {
		t.Fatal(err)
	}
	neighbour := wire.Member{Name: "neighbour", Site: "here", Role: wire.Laptop}
	l := g.greeted(neighbour)
	g.must(g.Receive(l, wire.Status{Follow: true, Hops: hopsMax})) // so it is no parent
	primary, ids := newTestPrimary(), 0
	nextID := func() string { ids++; return fmt.Sprint("a:", ids) }

	block := func() {
		primary.Accept(nextID(), cancelBody, time.Unix(1e9, 0))
		g.must(g.commit(primary.commitAll()[0]))
	}
	write := func() {
		_, err := g.Submit(new(Session), []Submission{{ID: nextID(), Body: cancelBody}})
		g.must(err)
	}
	expect := func(after time.Duration, event func(), wantOffer bool, what string) {
		t.Helper()
		g.now += after
		event()
		g.Effects()
		offered := false
		for out := g.Outbox(l); out.Commits != nil || out.Messages != nil; out = g.Outbox(l) {
			if out.Commits != nil {
				g.Sent(l, g.head())
			}
			offered = offered || slices.ContainsFunc(out.Messages, func(m wire.Message) bool { _, ok := m.(wire.Writes); return ok })
		}
		if offered != wantOffer {
			t.Fatalf("%s: offered is %v", what, offered)
		}
	}

	const step = rideWait / 3
	expect(time.Second, block, false, "a lone block")
	expect(step, write, true, "a write after a lone block")
	expect(step, block, false, "a second block")
	expect(step, write, false, "a write between blocks")
	expect(step, block, true, "the next block")
	expect(step, write, false, "a write after the last block")
	expect(2*step, func() {}, true, "the end of the wait")
}
