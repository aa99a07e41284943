package replica

import (
	"fmt"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

func TestWhoeverWaitsOnAdmitsIsWokenWhenARebaseFinishesTheApplying(t *testing.T) {
	g := newLaptop(t)
	l := g.greeted(server)
	g.ready = true
	for i := range 5 * bayou.RangeSize {
		g.log.Accept(fmt.Sprint("own:", i), cancelBody, g.cfg.Wall())
	}
	for g.Effects().Work {
		g.Work()
	}
	g.must(g.Receive(l, wire.Commits{Block: oneRange.span(0, 3, bayou.Full)}))
	g.Effects()
	if g.Admits(l, wire.Commits{}) {
		t.Fatal("setup: not applying")
	}
	g.rebase.wanted = true
	if moved := g.Effects().Moved; !moved || !g.Admits(l, wire.Commits{}) {
		t.Fatalf("after a rebase, moved is %v and admits is %v", moved, g.Admits(l, wire.Commits{}))
	}
}

func TestWaitingReaderIsWokenWhenAnotherReaderFinishesTheReplay(t *testing.T) {
	g := newLaptop(t)
	g.ready = true
	for i := range 5 * bayou.RangeSize {
		g.log.Accept(fmt.Sprint("own:", i), cancelBody, g.cfg.Wall())
	}
	for g.Effects().Work {
		g.Work()
	}
	var session Session
	for i := range 2 * bayou.RangeSize {
		session.wrote(g.log.Accept(fmt.Sprint("more:", i), cancelBody, g.cfg.Wall()).Name)
	}
	if _, err := g.Read(&session, Tentative); err == nil || !g.Effects().Work {
		t.Fatal("setup: the first reader need not wait")
	}

	moved := false
	for g.log.Busy() {
		_, err := g.Read(new(Session), Tentative)
		g.must(err)
		moved = moved || g.Effects().Moved
	}
	g.Work() // asked for long ago, it gets its turn only now
	if !moved && !g.Effects().Moved {
		t.Fatal("the view has the first reader's writes, and nothing wakes it")
	}
}
