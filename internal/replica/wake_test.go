package replica

import (
	"fmt"
	"testing"
	"time"

	"emberline/internal/replica/flush"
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
	if g.step(SpaceLeft(flush.Low)); len(*woken) > 0 { // which every site is to be told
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
	g.call(func() { sites[70].Session.Send(wire.Optional{}) })
	g.sent(sites[70])
	g.now += proposeGap
	g.submit(new(Session), Submission{ID: "desk:1", Body: cancelBody})
	if g.work(); fmt.Sprint(*woken) != "[1 100]" {
		t.Errorf("the steps have woken %v sites", *woken)
	}
}

// A link without its peer and session makes any step panic that looks at it.
func TestAVotersUsualStepsLookAtNoMoreSitesWhenItHasMore(t *testing.T) {
	const inReach = ticksPerRound*sitesPerTick + 2
	for _, n := range []int{250, 1000} {
		g, sites, _ := idleSites(t, n, false)
		g.now = time.Hour // at which all rounds begin
		g.step(Tick{})    // with the reviews that do look at all, once a second or less often
		g.links.turn, g.links.wakeLists.turn = 0, 0
		for _, l := range sites[inReach:] {
			l.Peer, l.Session = nil, nil
		}

		head := g.db.head()
		g.submit(new(Session), Submission{ID: "desk:1", Body: cancelBody})
		for range ticksPerRound {
			g.now += voterTickEvery
			g.step(Tick{})
			g.work()
		}
		truck := sites[0].Peer.Member
		g.say(sites[1], wire.Status{Follow: true, Hops: 2})
		g.sent(sites[1])
		g.drop(sites[1])
		if again := g.greeted(truck); !sites[0].closed || len(g.sent(again)) == 0 || g.db.head() == head {
			t.Errorf("among %d sites, the steps have not done their work", n)
		}
	}
}
