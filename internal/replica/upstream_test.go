package replica

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"emberline/internal/auth"
	"emberline/internal/bayou"
	"emberline/internal/long"
	"emberline/internal/replica/local"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

const endless = 1 << 60

// These are the times that spec/threats.md promises.
const (
	falseCommitsLast = 5 * time.Second
	falseRouteLasts  = 20 * time.Second
	holdDownLasts    = 3 * time.Second
	asksAVoterEvery  = 3 * time.Hour
)

var (
	// firstThief outranks every other laptop, so they take it for their hub.
	firstThief = wire.Member{Name: "a-thief", Site: "here", Role: wire.Laptop, Addr: "thief"}
	allIsWell  = wire.Status{Hops: 2, Ready: true, Primary: office.Name}
)

func TestASourceThatDoesNotDeliverIsLeft(t *testing.T) {
	for name, reconnects := range map[string]bool{"on one link": false, "on link after link": true} {
		g, boast := newLaptop(t), wire.Status{Commit: endless, Hops: topology.NoRoute}
		liar := g.hear(thief, boast)
		honest := g.hear(neighbour, wire.Status{Commit: 1, Hops: topology.NoRoute})
		g.say(honest, wire.Commits{Block: someLog.span(0, 0)})
		for range 2 * falseCommitsLast / time.Second {
			if g.pass(time.Second, nil); reconnects {
				g.drop(liar)
				liar = g.hear(thief, boast)
			}
		}
		g.say(honest, wire.Status{Commit: g.db.head() + 1, Hops: topology.NoRoute})
		if g.router.Source() != honest.Peer || g.horizon() != g.db.head()+1 {
			t.Errorf("%s: the source is %s, and the horizon %d", name, nameOf(g.router.Source()), g.horizon())
		}
	}
}

func TestALaptopThatDeliversIsKept(t *testing.T) {
	g := newLaptop(t)
	hub := g.hear(thief, allIsWell)
	for _, b := range someLog.blocks {
		g.say(hub, wire.Status{Commit: b.Last(), Hops: 2, Primary: office.Name, Beacon: g.beacon(b.Last())})
		g.pass(falseCommitsLast/2, nil)
		g.say(hub, wire.Commits{Block: b})
	}
	g.passWithBeacons(2*falseRouteLasts, hub, g.db.head())
	if hub.Peer.BackedOff() || g.router.Source() != hub.Peer || g.router.Parent() != hub.Peer {
		t.Errorf("backed off is %v, and it %s", hub.Peer.BackedOff(), describeUpstream(g.router.Parent(), g.router.Source()))
	}
}

func TestNoLaptopOutbidsTheServer(t *testing.T) {
	g := newLaptop(t)
	liar := g.hear(thief, wire.Status{Commit: endless, Primary: "thief"})
	honest := g.hear(server, wire.Status{Commit: 1, Hops: 2, Primary: "primary"})
	g.pass(time.Second, func() {
		g.say(liar, wire.Status{Commit: endless, Primary: g.now.String()})
		if g.router.Parent() != honest.Peer || g.router.Source() != honest.Peer {
			t.Fatal("it", describeUpstream(g.router.Parent(), g.router.Source()))
		}
	})
}

// under returns a laptop that knows of the office, and whose only link is to its hub.
func under(t *testing.T, hub wire.Member, says wire.Status) (*rig, *Link) {
	g := newLaptop(t)
	g.members.learn(office)
	return g, g.reach(hub, says)
}

// withOffice has the office answer every dial and keep its link alive. It commits nothing and brings no beacon.
func (g *rig) withOffice() {
	g.members.learn(office)
	g.beside = func() {
		way, dialed := wire.Status{Hops: 1, Primary: office.Name}, slices.Contains(g.dialed(), office.Addr)
		if l := g.links.named(office.Name, g.members.roster); l != nil && g.now-l.Peer.HeardAt() >= 3*time.Second {
			g.say(l, way)
		} else if l == nil && dialed {
			g.reach(office, way)
		}
	}
}

func TestALaptopLooksPastAHubThatSwallowsWrites(t *testing.T) {
	g, liar := under(t, firstThief, allIsWell)
	if g.passWithBeacons(2*falseRouteLasts, liar, 0); len(g.dialed()) > 0 {
		t.Fatal("an idle laptop left its hub")
	}
	g.submit(new(Session), Submission{ID: "own:1", Body: cancelBody})
	g.withOffice()
	if g.passWithBeacons(falseRouteLasts+time.Second, liar, 0); nameOf(g.router.Parent()) != office.Name {
		t.Errorf("the parent is %s", nameOf(g.router.Parent()))
	}
}

// The thief has his own writes committed, which the laptop had too, and holds the laptop's back.
func TestOnlyAFloodOfCommitsExcusesAHubAndNotForEver(t *testing.T) {
	long.Only(t)
	for perSecond, excused := range map[int]time.Duration{1: falseRouteLasts, 100: falseRouteLasts, 1000: 10 * time.Minute} {
		g, liar := under(t, firstThief, allIsWell)
		g.submit(new(Session), Submission{ID: "own:1", Body: cancelBody})
		g.withOffice()
		var bypassed time.Duration
		for primary := newTestPrimary(); !liar.Peer.BackedOff() && g.now < 2*excused; {
			for range perSecond {
				primary.Accept(fmt.Sprint("thief:", primary.Own().Seq), cancelBody, time.Unix(1e9, 0))
			}
			g.say(liar, wire.Writes(primary.AcceptedAfter(uint64(g.db.head()))[:1]))
			for _, b := range primary.commitAll() {
				g.say(liar, wire.Commits{Block: b})
			}
			g.passWithBeacons(time.Second, liar, g.db.head())
			if l := g.links.named(office.Name, g.members.roster); l != nil && slices.Contains(idsIn(g.sent(l)...), "own:1") && bypassed == 0 {
				bypassed = g.now
			}
		}
		// What he has brought is set against the time for which the rival has shown the link to be up.
		if bypassed == 0 || bypassed > excused || g.now < excused || g.now > excused+5*time.Second {
			t.Errorf("%d commits a second kept the write in for %v and the laptop for %v, want %v", perSecond, bypassed, g.now, excused)
		}
	}
}

func TestAHubThatHidesCommitsIsFoundOut(t *testing.T) {
	for name, c := range map[string]struct {
		goesOn   func(g *rig, hub *Link)
		foundOut bool
	}{
		"there are none": {func(g *rig, hub *Link) { g.passWithBeacons(time.Second, hub, 0) }, false},
		"another laptop boasts": {func(g *rig, hub *Link) {
			g.drop(g.hear(neighbour, wire.Status{Commit: endless, Hops: topology.NoRoute}))
			g.passWithBeacons(time.Second, hub, 0)
		}, false},
		"a server boasts": {func(g *rig, hub *Link) {
			g.drop(g.hear(wire.Member{Name: "visitor", Site: "afar", Role: wire.Camp}, wire.Status{Commit: endless}))
			g.passWithBeacons(time.Second, hub, 0)
		}, false},
		"its disk is full": {func(g *rig, hub *Link) {
			g.pass(time.Second, func() { g.say(hub, wire.Status{Hops: 2, Primary: office.Name, Full: true}) })
		}, false},
		"it hides the beacons too": {func(g *rig, hub *Link) { g.pass(time.Second, func() { g.say(hub, allIsWell) }) }, true},
		"it passes beacons on":     {func(g *rig, hub *Link) { g.passWithBeacons(time.Second, hub, 1) }, true},
		"it repeats one beacon": {func(g *rig, hub *Link) {
			g.beacons = 0
			g.passWithBeacons(time.Second, hub, 0)
		}, true},
	} {
		g, hub := under(t, firstThief, allIsWell)
		g.withOffice()
		for g.now < falseRouteLasts+time.Second || !c.foundOut && g.now < 5*falseRouteLasts {
			c.goesOn(g, hub)
		}
		if hub.Peer.BackedOff() != c.foundOut {
			t.Errorf("%s: backed off is %v after %v", name, hub.Peer.BackedOff(), g.now)
		}
	}
}

func TestABeaconThatNoVoterSignedEndsTheLink(t *testing.T) {
	for name, forge := range map[string]func(*wire.Beacon){
		"a laptop's signature": func(b *wire.Beacon) { b.Signature = anyLaptop.Sign(b.Statement()) },
		"an unknown key":       func(b *wire.Beacon) { b.Sealer = keyOf("thief") },
		"a later count":        func(b *wire.Beacon) { b.Count++ },
		"a later term":         func(b *wire.Beacon) { b.Term++ },
		"another time":         func(b *wire.Beacon) { b.Time-- },
		"an earlier commit":    func(b *wire.Beacon) { b.Commit-- },
	} {
		g, hub := under(t, firstThief, allIsWell)
		b := g.beacon(5)
		forge(b)
		if err := g.deliver(hub, wire.Status{Beacon: b}); !errors.Is(err, auth.ErrForged) || g.router.Beacon() != nil {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// amongLiars runs an idle laptop whose neighbours, when dialled, all say that nothing has happened.
// They prove it with beacons that they have hoarded. A voter answers with its head and a new beacon.
// It returns whom the laptop has backed off.
func (g *rig) amongLiars(d time.Duration, head bayou.CSN) (backedOff []string) {
	liars := map[string]wire.Member{}
	for _, name := range []string{"liar-1", "liar-2", "liar-3"} {
		liars[name] = wire.Member{Name: name, Site: "here", Role: wire.Laptop, Addr: name}
		g.members.learn(office, liars[name])
	}
	claim := allIsWell
	for end := g.now + d; g.now < end; g.now += local.TickGapMax {
		if g.now%(2*topology.BeaconEvery) == 0 {
			claim.Beacon = g.beacon(0)
		}
		for _, l := range slices.Clone(g.links.open) {
			if l.Peer.BackedOff() && !slices.Contains(backedOff, l.Key.Name) {
				backedOff = append(backedOff, l.Key.Name)
			}
			if !l.ToVoter() {
				g.say(l, claim)
			} else if g.router.Parent() == l.Peer {
				return append(backedOff, "and follows the office")
			} else {
				g.say(l, *l.Peer.Status())
			}
		}
		g.step(Tick{})
		for _, addr := range g.dialed() {
			if addr != office.Addr {
				g.reach(liars[addr], claim)
			} else {
				g.reach(office, wire.Status{Commit: head, Hops: 1, Primary: office.Name, Beacon: g.presentBeacon(head)})
			}
		}
	}
	return backedOff
}

// presentBeacon is later than any that a thief has hoarded, unless he has nothing to hide.
func (g *rig) presentBeacon(head bayou.CSN) *wire.Beacon {
	b := g.beacon(head)
	b.Term += uint64(head)
	b.Signature = somePrimary.Sign(b.Statement())
	return b
}

func TestHubsThatHideCommitsBehindOldBeaconsAreFoundOutOneAfterAnother(t *testing.T) {
	const soon = 90 * time.Second
	all := []string{"liar-1", "liar-2", "liar-3", "and follows the office"}
	for name, c := range map[string]struct {
		visitor bool
		head    bayou.CSN
		over    time.Duration
		want    []string
	}{
		"after a server's visit": {true, 1, soon, all},
		"with no visitor":        {false, 1, asksAVoterEvery + soon, all},
		"nothing to hide":        {false, 0, asksAVoterEvery + soon, nil},
	} {
		g := newLaptop(t)
		if c.visitor {
			g.drop(g.hear(wire.Member{Name: "visitor", Site: "afar", Role: wire.Camp}, wire.Status{Beacon: g.presentBeacon(c.head)}))
		}
		if got := g.amongLiars(c.over, c.head); !slices.Equal(got, c.want) {
			t.Errorf("%s: it has backed off %q, want %q", name, got, c.want)
		}
	}
}

// A server that has been stolen or revoked can say anything, but can bring no new beacon.
func TestLaptopTriesAVoterSoonEnoughAndSeldomEnough(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		hops              uint8
		beacons           bool
		over, first, last time.Duration // the first dial comes between those two
		gapMax            time.Duration
		countMax          int
	}{
		"cut off": {topology.NoRoute, false, time.Hour, 3 * s, 8 * s, 20 * s, 360},
		"lied to": {2, false, 2 * falseRouteLasts, 2 * topology.BeaconEvery, 2*topology.BeaconEvery + 2*s, 20 * s, 20},
		"idle":    {2, true, 7 * time.Hour, asksAVoterEvery, asksAVoterEvery + 2*s, asksAVoterEvery + 2*s, 2},
	} {
		status := wire.Status{Hops: c.hops, Ready: true, Primary: office.Name}
		g, l := under(t, server, status)
		var at []time.Duration
		for ; g.now < c.over; g.now += local.TickGapMax {
			if c.beacons && g.now%(2*topology.BeaconEvery) == 0 {
				status.Beacon = g.beacon(0)
			}
			g.say(l, status)
			if g.step(Tick{}); !slices.Contains(g.dialed(), office.Addr) {
				continue
			}
			if at = append(at, g.now); c.beacons {
				g.reach(office, wire.Status{Hops: 1, Primary: office.Name})
			}
		}
		if len(at) == 0 || len(at) > c.countMax || at[0] < c.first || at[0] > c.last {
			t.Fatalf("%s: it dialed %d times, at %v", name, len(at), at)
		}
		for i, next := range append(at[1:], c.over) {
			if next-at[i] > c.gapMax {
				t.Errorf("%s: no dial from %v to %v", name, at[i], next)
			}
		}
	}
}

// A server that was stolen long before its revocation can have beacons to spare.
func TestLaptopWhoseWritesDoNotCommitTriesAVoterThoughItsServerBringsBeacons(t *testing.T) {
	g, l := under(t, server, allIsWell)
	g.submit(new(Session), Submission{ID: "own:1", Body: cancelBody})
	var at []time.Duration
	for g.now < 11*time.Minute {
		if g.passWithBeacons(time.Second, l, 0); slices.Contains(g.dialed(), office.Addr) {
			at = append(at, g.now)
			g.reach(office, wire.Status{Hops: 1, Primary: office.Name})
		}
	}
	if len(at) != 3 || at[0] < falseRouteLasts || at[0] > falseRouteLasts+2*time.Second || l.Peer.BackedOff() {
		t.Errorf("it dialed at %v, and backed off is %v", at, l.Peer.BackedOff())
	}
}

func TestVotersThatAreOfNoUseDoNotKeepALaptopFromTheOthers(t *testing.T) {
	cutOff := wire.Status{Hops: topology.NoRoute, Ready: true}
	g, l := under(t, server, cutOff)
	for _, name := range []string{"second", "third"} {
		g.members.learn(wire.Member{Name: name, Site: "afar", Role: wire.Voter, Addr: name})
	}
	g.pass(10*time.Second, func() { g.say(l, cutOff) })
	if tried := slices.Compact(slices.Sorted(slices.Values(g.dialed()))); len(tried) != 3 {
		t.Fatalf("after %v it has tried only %q", g.now, tried)
	}
	if g.pass(time.Hour, func() { g.say(l, cutOff) }); len(g.dials) > 3*360 {
		t.Errorf("with nobody to answer, it made %d attempts in an hour", len(g.dials))
	}
}

func TestALaptopsWordDeposesNoServer(t *testing.T) {
	g, l := under(t, server, allIsWell)
	if err := g.deliver(g.greeted(thief), wire.Revoked{}); err == nil || l.closed || g.report().Status().Revoked {
		t.Errorf("it gives %v, the server's link is closed: %v, and the status is %+v", err, l.closed, g.report().Status())
	}
}

func TestAHubWithNoWayOutDoesNotKeepTheUplinkIdle(t *testing.T) {
	cutOff := wire.Status{Hops: topology.NoRoute}
	g, hub := under(t, firstThief, cutOff)
	voter := g.reach(office, wire.Status{Hops: 1, Primary: office.Name})
	if g.router.Parent() != nil {
		t.Error("it didn't wait at all")
	}
	if g.pass(holdDownLasts, func() { g.say(hub, cutOff) }); g.router.Parent() != voter.Peer {
		t.Error("it still waits")
	}
}

func TestADialWithinTheSiteMakesNoLinkToAVoterElsewhere(t *testing.T) {
	g := newLaptop(t)
	g.members.learn(office)
	if g.connect(office, &topology.Target{Addr: "another name for it", Local: true}) != nil {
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
		g.commit(someLog.blocks[0])
		l := link(g)
		if g.pass(falseCommitsLast/2, nil); g.start.ready {
			t.Errorf("%s: it didn't wait at all", name)
		}
		g.pass(flowGap, func() {
			g.drop(l)
			l = link(g)
		})
		if !g.start.ready {
			t.Errorf("%s: it still waits", name)
		}
	}
}

// A thief swallows a laptop's write, and reports outages so as to be excused. The voters answer at once, if they can be reached.
func TestOnlyAnOutageThatALaptopSeesForItselfExcusesItsHub(t *testing.T) {
	const s = time.Second
	for _, c := range []struct {
		claims, reports time.Duration // a way and an outage, in turn
		deadVoters      int           // of five
	}{
		{s, s / 5, 0}, {5 * s, s, 0}, {8 * s, s / 5, 0}, {8 * s, 3 * s, 0}, {19 * s, s, 0}, {8 * s, 12 * s, 0},
		{s, s / 5, 2}, {8 * s, s / 5, 2}, {8 * s, 5 * s, 2}, {8 * s, 12 * s, 2},
		{8 * s, 12 * s, 5}, {12 * s, time.Minute, 5},
	} {
		g := newLaptop(t)
		alive := map[string]wire.Member{}
		for n := range 5 {
			v := wire.Member{Name: fmt.Sprint("voter-", n), Site: "afar", Role: wire.Voter, Addr: fmt.Sprint("voter-", n)}
			if g.members.learn(v); n >= c.deadVoters {
				alive[v.Addr] = v
			}
		}
		hub, way := g.reach(firstThief, allIsWell), wire.Status{Hops: 1, Primary: office.Name}
		g.submit(new(Session), Submission{ID: "own:1", Body: cancelBody})
		var kept time.Duration
		for g.now < 10*time.Minute && !hub.Peer.BackedOff() {
			status := wire.Status{Hops: topology.NoRoute}
			if g.now%(c.claims+c.reports) < c.claims {
				status = allIsWell
				status.Beacon = g.beacon(0)
			}
			g.say(hub, status)
			for _, addr := range g.dialed() {
				if v, ok := alive[addr]; ok && g.links.named(v.Name, g.members.roster) == nil {
					if l := g.dial(v); l != nil {
						g.say(l, wire.Hello{Self: v}, way, wire.Have{})
					}
				}
			}
			for _, l := range slices.Clone(g.links.open) {
				if l.ToVoter() && g.now%(3*s) == 0 {
					g.say(l, way)
				}
			}
			if g.router.Parent() == hub.Peer {
				kept += planEvery
			}
			g.pass(planEvery, nil)
		}
		if cutOff := len(alive) == 0; hub.Peer.BackedOff() == cutOff || !cutOff && kept > falseRouteLasts+s {
			t.Errorf("%+v: the hub was the parent for %v, and backed off is %v", c, kept, hub.Peer.BackedOff())
		}
		if g.pass(time.Minute, nil); len(alive) > 0 && !hub.Peer.BackedOff() {
			t.Errorf("%+v: a later outage has ended the back-off", c)
		}
	}
}

// The hub has all the commits, and the laptop gets one short block a second.
func TestASlowLaptopDoesNotBlameItsSourceForItsOwnPace(t *testing.T) {
	blocks := newSealedLog(1, 12, 1).blocks
	for _, slow := range []string{"laptop", "source"} {
		g := newLaptop(t)
		hub := g.hear(neighbour, wire.Status{Commit: endless, Hops: topology.NoRoute})
		for _, b := range blocks {
			g.pass(planEvery, nil)
			hub.WaitingSince = g.now
			if g.pass(time.Second, nil); slow == "source" {
				hub.WaitingSince = g.now
			}
			g.say(hub, wire.Commits{Block: b})
		}
		if hub.Peer.BackedOff() != (slow == "source") {
			t.Errorf("with a slow %s, backed off is %v", slow, hub.Peer.BackedOff())
		}
	}
}

// The link really flaps, and a thief swallows a laptop's write in every spell. He may go on claiming a way into the outage.
func TestRealOutagesGiveAThiefNoMoreTime(t *testing.T) {
	const s = time.Second
	for _, c := range []struct{ spell, outage, overstay time.Duration }{
		{15 * s, 30 * s, 0}, {19 * s, 30 * s, 2 * s}, {8 * s, 20 * s, 0}, {8 * s, 20 * s, 8 * s}, {5900 * time.Millisecond, 12 * s, 0}, {12 * s, 2 * time.Minute, 9 * s},
		{s, 5 * s, 4500 * time.Millisecond}, // so lossy that every heartbeat is late
	} {
		g, hub := under(t, firstThief, allIsWell)
		way := wire.Status{Hops: 1, Primary: office.Name}
		g.submit(new(Session), Submission{ID: "own:1", Body: cancelBody})
		var kept time.Duration
		for g.now < 10*(c.spell+c.outage) {
			at, status := g.now%(c.spell+c.outage), wire.Status{Hops: topology.NoRoute}
			if at < c.spell+c.overstay {
				status = allIsWell
				status.Beacon = g.beacon(0)
			}
			g.say(hub, status)
			voter := g.links.named(office.Name, g.members.roster)
			switch dialed, up := slices.Contains(g.dialed(), office.Addr), at < c.spell; {
			case up && voter == nil && dialed:
				if l := g.dial(office); l != nil {
					g.say(l, wire.Hello{Self: office}, way, wire.Have{})
				}
			case up && voter != nil && g.now-voter.Peer.HeardAt() >= 3*s:
				g.say(voter, way)
			case voter != nil && g.now-voter.Peer.HeardAt() >= 8*s:
				g.drop(voter)
			}
			if at < c.spell && g.router.Parent() == hub.Peer && !hub.Peer.BackedOff() {
				kept += planEvery
			}
			g.pass(planEvery, nil)
		}
		if kept > falseRouteLasts+s || !hub.Peer.BackedOff() {
			t.Errorf("%+v: he was trusted for %v while the link was up, and backed off is %v", c, kept, hub.Peer.BackedOff())
		}
	}
}

// A thief has commits that a laptop lacks, and no way to the primary. He hands them out in place of beacons.
func TestCommitsFromALaptopOrAServerDoNotStandForBeacons(t *testing.T) {
	blocks := newSealedLog(1, 30, 1000).blocks
	for _, c := range []struct {
		hub  wire.Member
		slow bool // the laptop itself takes most of each second over them
	}{{firstThief, false}, {server, false}, {firstThief, true}, {server, true}} {
		g, hub := under(t, c.hub, allIsWell)
		g.withOffice()
		for _, b := range blocks[:falseRouteLasts/time.Second+2] {
			g.pass(planEvery, nil)
			hub.WaitingSince = g.now
			if g.pass(time.Second-planEvery, nil); !c.slow {
				hub.WaitingSince = g.now
			}
			g.say(hub, wire.Commits{Block: b})
		}
		if !hub.Peer.BackedOff() {
			t.Errorf("%+v: it has not been backed off", c)
		}
	}
}

// Or a thief could report outages so as to have the laptop fetch the beacons that he owes.
func TestABeaconThatALaptopFetchesOnAPleaIsNoCreditToItsHub(t *testing.T) {
	for _, honest := range []bool{false, true} {
		g, hub := under(t, firstThief, allIsWell)
		g.pass(2*topology.BeaconEvery, func() { g.say(hub, allIsWell) })
		g.say(hub, wire.Status{Hops: topology.NoRoute})
		g.pass(2*planEvery, nil)
		claim, beacon := allIsWell, g.beacon(0)
		g.say(hub, claim)
		g.pass(planEvery, nil)
		way := wire.Status{Hops: 1, Primary: office.Name, Beacon: beacon}
		voter := g.reach(office, way)
		if honest {
			claim.Beacon = beacon
		}
		g.withOffice()
		if g.pass(falseRouteLasts/4, func() { g.say(hub, claim); g.say(voter, way) }); hub.Peer.BackedOff() == honest {
			t.Errorf("honest is %v, and backed off is %v", honest, hub.Peer.BackedOff())
		}
	}
}

// A thief's short outages add up, so the laptop fetches a beacon by itself. That comes before a newer one is overdue.
func TestABeaconThatALaptopFetchesJustBeforeAPleaIsNoCreditToItsHub(t *testing.T) {
	const s = time.Second
	for _, honest := range []bool{false, true} {
		g, hub := under(t, firstThief, allIsWell)
		claim := allIsWell
		says := func(d time.Duration, status wire.Status) { g.pass(d, func() { g.say(hub, status) }) }
		g.passWithBeacons(s, hub, 0)
		says(s/2, wire.Status{Hops: topology.NoRoute})
		says(6*s, claim)
		way := wire.Status{Hops: 1, Primary: office.Name, Beacon: g.beacon(0)}
		voter := g.reach(office, way)
		if honest {
			claim.Beacon = way.Beacon
		}
		g.withOffice()
		if g.pass(falseRouteLasts-6*s, func() { g.say(hub, claim); g.say(voter, way) }); hub.Peer.BackedOff() == honest {
			t.Errorf("honest is %v, and backed off is %v", honest, hub.Peer.BackedOff())
		}
	}
}

// The only voter's beacons pass a backlog that the server is slow to apply.
func TestALaptopKeepsASlowServerThatHasOnlyOneVoter(t *testing.T) {
	hub := install(t, server).switchOn()
	voter := hub.reach(office, wire.Status{Commit: endless, Hops: 1, Primary: office.Name})
	down := hub.greeted(self)
	g, up := under(t, server, allIsWell)
	blocks := newSealedLog(1, 45, 1000).blocks
	for _, b := range blocks {
		if hub.now > 0 && hub.now%topology.BeaconEvery == 0 {
			beacon := hub.beacon(blocks[len(blocks)-1].Last())
			unknown := *beacon
			unknown.Sealer = keyOf("a voter whose certificate is still on its way")
			hub.step(Hastened{voter, &unknown})
			hub.step(Hastened{voter, beacon})
		}
		hub.say(voter, wire.Commits{Block: b})
		hub.pass(time.Second, nil)
		for _, s := range only[wire.Status](hub.sent(down)) {
			g.say(up, s)
		}
		g.say(up, wire.Commits{Block: b})
		g.pass(time.Second, nil)
	}
	if voter.Peer.BackedOff() {
		t.Error("the server has backed off from its voter")
	}
	if up.Peer.BackedOff() {
		t.Error("the laptop has backed off from its honest server, and will fetch the backlog itself")
	}
	if !hub.step(Writable{Link: down}).Send.Near || hub.step(Writable{Link: voter}).Send.Near {
		t.Error("the shell is not told which link is to have little under way")
	}
}

// A thief brings a little under a megabyte in 5 s. To apply that takes the laptop half the time.
func TestTheTimeThatALaptopSpendsOnHisCommitsDoesNotAddToASourcesFiveSeconds(t *testing.T) {
	g := newLaptop(t)
	liar := g.hear(thief, wire.Status{Commit: endless, Hops: topology.NoRoute})
	for _, b := range newSealedLog(1, int(falseCommitsLast/time.Second)+1, 1).blocks {
		g.pass(time.Second/2, nil)
		liar.WaitingSince = g.now
		g.pass(time.Second/2, nil)
		g.say(liar, wire.Commits{Block: b})
	}
	if !liar.Peer.BackedOff() {
		t.Errorf("he is still trusted after %v", g.now)
	}
}

// The laptop can't reach a voter, as if cut off. A thief swallows its write and reports outages, while
// another neighbour has an uplink. That one ranks above the laptop or below it, and doesn't dial it.
func TestALaptopThatReachesNoVoterLeavesAPleadingHubForANeighbourWithAWay(t *testing.T) {
	const s = time.Second
	for _, name := range []string{"b-neighbour", "z-neighbour"} {
		for _, c := range []struct{ claims, reports time.Duration }{{8 * s, s / 5}, {2 * s, 2 * s}, {15 * s, s}, {19 * s, s / 5}, {8 * s, 0}} {
			g, hub := under(t, firstThief, allIsWell)
			other := wire.Member{Name: name, Site: "here", Role: wire.Laptop, Addr: name}
			g.members.learn(other)
			g.submit(new(Session), Submission{ID: "own:1", Body: cancelBody})
			var kept, withheld time.Duration // while he claimed a way
			for offered := false; g.now < 2*time.Minute && !(offered && nameOf(g.router.Parent()) == name); g.pass(planEvery, nil) {
				way, status := allIsWell, wire.Status{Hops: topology.NoRoute}
				way.Beacon = g.beacon(0)
				claims := g.now%(c.claims+c.reports) < c.claims
				if c.reports == 0 { // he reports only one, and briefly
					claims = g.now < c.claims || g.now > c.claims+planEvery
				}
				if claims {
					status = way
				}
				g.say(hub, status)
				l := g.links.named(name, g.members.roster)
				if slices.Contains(g.dialed(), name) && l == nil {
					l = g.reach(other, way)
				}
				if l != nil {
					offered = len(idsIn(g.sent(g.say(l, way))...)) > 0 || offered
				}
				if claims && !offered {
					withheld += planEvery
				}
				if g.router.Parent() == hub.Peer && !hub.Peer.BackedOff() {
					kept += planEvery
				}
			}
			if gathering := 3 * s; kept > falseRouteLasts+s || withheld > falseRouteLasts+gathering+s {
				t.Errorf("%s, %+v: he was trusted for %v, and kept the write from the neighbour for %v", name, c, kept, withheld)
			}
		}
	}
}

// The link comes back for a moment, too briefly for a beacon, and the hub takes 8 s to notice each cut. Then it comes back for good.
func TestASpellThatBringsNoBeaconDoesNotUseUpAnHonestHubsTime(t *testing.T) {
	const s, noticing = time.Second, 8 * time.Second
	for sinceBeacon := time.Duration(0); sinceBeacon < topology.BeaconEvery; sinceBeacon += s / 2 {
		g, hub := under(t, firstThief, allIsWell)
		says := func(d time.Duration, status wire.Status) { g.pass(d, func() { g.say(hub, status) }) }
		g.passWithBeacons(s, hub, 0)
		for _, claims := range []time.Duration{sinceBeacon + noticing - s, noticing + s/5} {
			says(claims, allIsWell)
			says(10*s, wire.Status{Hops: topology.NoRoute})
		}
		if says(2*s, allIsWell); hub.Peer.BackedOff() {
			t.Errorf("with the first cut %v after a beacon, the hub has been backed off", sinceBeacon)
		}
	}
}

// getsPast reports whether a laptop under a thief gets its write to a voter, in twenty spells of a satellite link.
func getsPast(t *testing.T, spell time.Duration, claimsAWay bool) bool {
	const outage, trip = 12 * time.Second, 600 * time.Millisecond
	g, hub := under(t, firstThief, allIsWell)
	way := wire.Status{Hops: 1, Primary: office.Name}
	g.submit(new(Session), Submission{ID: "own:1", Body: cancelBody})
	var opens time.Duration // when the handshake that is under way ends
	for ; g.now < 20*(spell+outage); g.pass(planEvery, nil) {
		at, status := g.now%(spell+outage), wire.Status{Hops: topology.NoRoute}
		up := at < spell
		if up && claimsAWay {
			status = allIsWell
			status.Beacon = g.beacon(0)
		}
		g.say(hub, status)
		voter := g.links.named(office.Name, g.members.roster)
		switch dialed := slices.Contains(g.dialed(), office.Addr); {
		case !up:
			opens = 0
		case dialed && opens == 0:
			opens = g.now + 2*trip
		case voter == nil && opens != 0 && g.now >= opens:
			voter, opens = g.dial(office), 0
		}
		if voter == nil {
			continue
		}
		switch quiet := g.now - voter.Peer.HeardAt(); {
		case quiet >= 8*time.Second:
			g.drop(voter)
		case up && !voter.Peer.Greeted() && quiet >= trip:
			g.say(voter, wire.Hello{Self: office}, way, wire.Have{})
		case up && quiet >= 3*time.Second:
			g.say(voter, way)
		}
		if len(idsIn(g.sent(voter)...)) > 0 {
			if at+trip/2 < spell {
				return true
			}
			g.drop(voter)
		}
	}
	return false
}

func TestAWriteGetsPastAThiefThoughTheLinkIsUpOnlyForMoments(t *testing.T) {
	for spell := 3 * time.Second; spell <= 7*time.Second; spell += time.Second {
		if !getsPast(t, spell, true) {
			t.Errorf("in spells of %v he claims a way, and withholds the write for good", spell)
		}
		if spell > 3*time.Second && !getsPast(t, spell, false) { // a laptop then dials too seldom to hit the shortest
			t.Errorf("in spells of %v he reports no way, and withholds the write for good", spell)
		}
	}
}

// Another site's urgent write may wait at the primary for as long as that site is cut off.
func TestNobodyHereIsBlamedForAnotherSitesUrgentWrite(t *testing.T) {
	for _, c := range []struct {
		site         string
		urgent, owed bool
	}{{"far", true, false}, {"far", false, true}, {self.Site, true, true}} {
		r := bookingT14
		r.Urgent = c.urgent
		r.Site = c.site
		w := &bayou.Write{Name: bayou.Name{Stream: 77, Seq: 1}, Stamp: 1, ID: "e41:1", Body: byAdmin(r)}
		hold := func(g *rig) { g.call(func() { must(g.db.log.Receive(bayou.NewPeer(), []*bayou.Write{w})) }) }

		laptop := newLaptop(t)
		hub := laptop.reach(firstThief, allIsWell)
		laptop.withOffice()
		hold(laptop)
		if laptop.passWithBeacons(2*falseRouteLasts, hub, 0); hub.Peer.BackedOff() != c.owed {
			t.Errorf("%+v: backed off is %t", c, !c.owed)
		}
		camp := serverBelowKeepers(t)
		hold(camp)
		camp.pass(30*time.Second, nil)
		up := camp.inTouch()
		if camp.passWithBeacons(2*time.Second, up, camp.db.head()); (camp.absenceTold(up) == wire.Behind) != c.owed {
			t.Errorf("%+v: whether the server's holds stay in force for it is %t", c, !c.owed)
		}
	}
}
