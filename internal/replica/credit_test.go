package replica

import (
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/partner"
	"emberline/internal/wire"
)

const endless = 1 << 60

// hear links a peer that says s.
func (g *rig) hear(m wire.Member, s wire.Status) *Link {
	l := g.opened(wire.Hello{Self: m, Commit: s.Commit}, s, wire.Have{})
	g.Effects()
	return l
}

// pass lets time go by in ticks, and calls each after every one.
func (g *rig) pass(d time.Duration, each func()) {
	for end := g.now + d; g.now < end; {
		g.now += planEvery
		g.Tick()
		g.TailFlushed(must(g.tail.Flush()))
		if g.Effects(); each != nil {
			each()
		}
	}
}

func TestASourceThatDoesNotDeliverIsLeft(t *testing.T) {
	neighbour := wire.Member{Name: "neighbour", Site: "here", Role: wire.Laptop}
	for name, reconnects := range map[string]bool{"on one link": false, "on link after link": true} {
		g, boast := newLaptop(t), wire.Status{Commit: endless, Hops: partner.NoRoute}
		liar := g.hear(thief, boast)
		honest := g.hear(neighbour, wire.Status{Commit: 1, Hops: partner.NoRoute})
		g.must(g.Receive(honest, wire.Commits{Block: someLog.span(0, 0)}))
		for range 2 * sourceCredit / time.Second {
			if g.pass(time.Second, nil); reconnects {
				g.Close(liar)
				liar = g.hear(thief, boast)
			}
		}
		g.must(g.Receive(honest, wire.Status{Commit: g.head() + 1, Hops: partner.NoRoute}))
		if g.Effects(); g.route.source != honest || g.horizon() != g.head()+1 {
			t.Errorf("%s: the source is %s, and the horizon %d", name, g.route.source.Peer(), g.horizon())
		}
	}
}

func TestALaptopThatDeliversKeepsItsCredit(t *testing.T) {
	g := newLaptop(t)
	hub := g.hear(thief, wire.Status{Hops: 2, Primary: "primary"})
	for _, b := range someLog.blocks {
		g.must(g.Receive(hub, wire.Status{Commit: b.Last(), Hops: 2, Primary: "primary"}))
		g.pass(sourceCredit/2, nil)
		g.must(g.Receive(hub, wire.Commits{Block: b}))
	}
	if g.pass(2*parentCredit, nil); hub.discredited || g.route.source != hub || g.route.parent != hub {
		t.Errorf("discredited: %v, with the route %+v", hub.discredited, g.route)
	}
}

func TestNoLaptopOutbidsTheServer(t *testing.T) {
	g := newLaptop(t)
	liar := g.hear(thief, wire.Status{Commit: endless, Primary: "thief"})
	honest := g.hear(server, wire.Status{Commit: 1, Hops: 2, Primary: "primary"})
	g.pass(time.Second, func() {
		g.must(g.Receive(liar, wire.Status{Commit: endless, Primary: g.now.String()}))
		if g.route.parent != honest || g.route.source != honest {
			t.Fatalf("the parent is %s and the source %s", g.route.parent.Peer(), g.route.source.Peer())
		}
	})
}

func TestALaptopLooksPastAHubThatSwallowsWrites(t *testing.T) {
	g, hub := newLaptop(t), wire.Member{Name: "a-thief", Site: "here", Role: wire.Laptop, Addr: "thief"}
	g.learn(wire.Member{Name: "office", Site: "afar", Role: wire.Voter, Addr: "office"})
	claim := wire.Status{Hops: 2, Ready: true, Primary: "office"}
	liar := g.hear(hub, claim)
	dialsOffice := func(d time.Duration) (dialed bool) {
		for end := g.now + d; g.now < end; g.now += planEvery {
			g.must(g.Receive(liar, claim))
			g.Tick()
			dialed = dialed || len(g.Effects().Dial) > 0
		}
		return dialed
	}
	if dialsOffice(2 * parentCredit) {
		t.Fatal("an idle laptop left its hub")
	}
	g.write("own:1")
	if !dialsOffice(2 * parentCredit) {
		t.Fatal("the laptop never tried the office")
	}
	if voter := g.hear(office, wire.Status{Hops: 1, Primary: "office"}); g.route.parent != voter {
		t.Errorf("the parent is %s", g.route.parent.Peer())
	}
}

func TestAHubThatHidesCommitsIsFoundOutByAServersHello(t *testing.T) {
	g, claim := newLaptop(t), wire.Status{Hops: 2, Primary: "office"}
	first := wire.Member{Name: "a-thief", Site: "here", Role: wire.Laptop, Addr: "thief"} // in rank
	hub := g.Open(first.Name, first.Role, keyOf(first.Name), &partner.Target{Addr: first.Addr, Local: true})
	g.must(g.Receive(hub, wire.Hello{Self: first}))
	g.must(g.Receive(hub, claim))
	g.must(g.Receive(hub, wire.Have{}))
	g.Close(g.hear(wire.Member{Name: "neighbour", Site: "here", Role: wire.Laptop}, wire.Status{Commit: endless}))
	if g.pass(flowGap+2*parentCredit, nil); hub.discredited {
		t.Fatal("another laptop's word was enough")
	}
	g.Close(g.hear(office, wire.Status{Commit: 1}))
	g.must(g.Receive(hub, wire.Status{Hops: 2, Primary: "office", Full: true}))
	if g.pass(2*parentCredit, nil); hub.discredited {
		t.Fatal("a full disk was no excuse")
	}
	g.must(g.Receive(hub, claim))
	if g.pass(2*parentCredit, nil); !hub.discredited {
		t.Fatal("the hub is still believed")
	}
	if g.pass(discreditLasts+2*parentCredit, nil); hub.discredited {
		t.Error("one Hello has discredited it twice")
	}
}

func TestAFalseHaulDoesNotKeepTheUplinkIdle(t *testing.T) {
	g := newLaptop(t)
	g.hear(thief, wire.Status{Hops: partner.NoRoute, Hauling: true})
	voter := g.hear(office, wire.Status{Hops: 1, Primary: "office"})
	if g.route.parent != nil {
		t.Error("it didn't yield at all")
	}
	if g.pass(yieldLostMax, nil); g.route.parent != voter {
		t.Error("it still yields")
	}
}

func TestADialWithinTheSiteMakesNoLinkToAVoterElsewhere(t *testing.T) {
	g := newLaptop(t)
	g.learn(office)
	if g.Open(office.Name, office.Role, keyOf(office.Name), &partner.Target{Addr: "another name for it", Local: true}) != nil {
		t.Error("it would take the real link's place")
	}
}

func TestNoLaptopHoldsReadsBackForGood(t *testing.T) {
	for name, link := range map[string]func(g *rig) *Link{
		"commits that it has":     func(g *rig) *Link { return g.hear(thief, wire.Status{Commit: endless}) },
		"commits that it is owed": func(g *rig) *Link { return g.hear(thief, wire.Status{Horizon: endless}) },
		"writes that it has": func(g *rig) *Link {
			return g.opened(wire.Hello{Self: thief, Tips: []bayou.Name{{Stream: 7, Seq: endless}}}, wire.Have{})
		},
		"an answer that is coming": func(g *rig) *Link { return g.opened(wire.Hello{Self: thief}) },
	} {
		g := newLaptop(t)
		g.must(g.commit(someLog.blocks[0]))
		l := link(g)
		if g.pass(sourceCredit/2, nil); g.ready {
			t.Errorf("%s: it didn't wait at all", name)
		}
		g.pass(flowGap, func() {
			g.Close(l)
			l = link(g)
		})
		if !g.ready {
			t.Errorf("%s: it still waits", name)
		}
	}
}

func (g *rig) opened(hello wire.Hello, rest ...wire.Message) *Link {
	l := g.Open(hello.Self.Name, hello.Self.Role, keyOf(hello.Self.Name), nil)
	g.must(g.Receive(l, hello))
	for _, m := range rest {
		g.must(g.Receive(l, m))
	}
	return l
}
