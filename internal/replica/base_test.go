package replica

import (
	"slices"
	"testing"

	"emberline/internal/topology"
	"emberline/internal/wire"
)

var someBase = wire.Base{BaseID: wire.BaseID{Commit: 9, Sum: 1}, Level: 2, Parts: 1}

// Nobody is ahead in a cut-off camp, so there is no source to ask.
func TestACutOffLaptopAsksOneNeighbourForItsBase(t *testing.T) {
	g := newLaptop(t)
	offer := wire.Status{Base: someBase.BaseID, Hops: topology.NoRoute}
	links := []*Link{g.hear(server, offer), g.hear(neighbour, offer)}
	g.pass(planEvery, nil)
	asked := 0
	for _, l := range links {
		if slices.ContainsFunc(only[wire.Status](g.sent(l)), func(s wire.Status) bool { return s.Wish.Base == someBase.BaseID }) {
			asked++
		}
	}
	if source := g.router.Source(); asked != 1 || source != nil {
		t.Errorf("it asks %d neighbours, and its source is %s", asked, nameOf(source))
	}
}

func TestANewSeasonWaitsForWritesThatAreBeingSaved(t *testing.T) {
	g := newLaptop(t)
	g.submit(new(Session), Submission{ID: "e41:1", Body: cancelBody})
	g.call(func() { g.archivist.keep(wire.Part{PartHeader: wire.PartHeader{Base: someBase}}) })
	g.doOne(SavingHistory)
	if g.step(Tick{}).StartAgain {
		t.Error("it starts again with a write that is only in memory")
	}
	if g.work(); !g.step(Tick{}).StartAgain {
		t.Error("it doesn't start again once that is saved")
	}
}
