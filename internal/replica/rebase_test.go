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
