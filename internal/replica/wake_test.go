package replica

import (
	"fmt"
	"testing"

	"emberline/internal/wire"
)

// idleSites links a lone voter to so many sites, which have been sent all that is due. It counts those that each step wakes.
func idleSites(t *testing.T, n int, follow bool) (g *rig, sites []*Link, woken *[]int) {
	g, woken = newVoterAmong(t), new([]int)
	g.run()
	for i := range n {
		name := fmt.Sprint("truck-", i)
		sites = append(sites, g.hear(wire.Member{Name: name, Site: name, Addr: name, Role: wire.Laptop}, wire.Status{Follow: follow, Hops: 2}))
	}
	g.run()
	for _, l := range sites {
		g.sent(l)
	}
	g.observe = func(out Output) {
		if len(out.Wake) > 0 {
			*woken = append(*woken, len(out.Wake))
		}
	}
	return g, sites, woken
}

func TestAVoterLooksAtItsSitesInTurnAndMissesNone(t *testing.T) {
	g, sites, woken := idleSites(t, 100, false)
	if g.step(Low); len(*woken) > 0 { // which every site is to be told
		t.Errorf("one step has looked at %v sites", *woken)
	}
	for range ticksPerRound {
		g.now += voterTickEvery
		g.step(Tick{})
	}
	if fmt.Sprint(*woken) != "[21 21 21 21 16]" {
		t.Errorf("the ticks have woken %v of %d sites", *woken, len(sites))
	}
}

func TestASiteIsWokenAtOnceForAMessageOrForTheCommitThatItAwaits(t *testing.T) {
	g, sites, woken := idleSites(t, 100, true)
	g.call(func() { sites[70].session.Send(wire.Optional{}) })
	g.sent(sites[70])
	g.now += proposeGap
	g.submit(new(Session), Submission{ID: "desk:1", Body: cancelBody})
	if g.work(); fmt.Sprint(*woken) != "[1 100]" {
		t.Errorf("the steps have woken %v sites", *woken)
	}
}
