package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"emberline/internal/antientropy"
	"emberline/internal/bayou"
	"emberline/internal/long"
	"emberline/internal/wire"
)

// intakeTurn is how long spec/threats.md lets one neighbour hold up another's backlog.
const intakeTurn = 5 * time.Second

func TestAServerThatReturnsToSixteenLaptopsIsSentTheirBacklogAboutOnce(t *testing.T) {
	long.Only(t)
	const laptops, streams, backlog = 16, 4, 24_000
	var writes wire.Writes
	for n := range uint64(backlog) {
		writes = append(writes, honestWrite(bayou.Stream(1+n%streams), 1+n/streams))
	}
	hub, whole := install(t, server).switchOn(), time.Duration(0)
	exchange, sent := neighboursOf(hub, laptops, func(int) wire.Writes { return writes })
	for hub.now < 6*intakeTurn {
		if exchange(); hub.db.log.Uncommitted() < backlog {
			whole = hub.now
		}
	}
	if whole > intakeTurn || *sent != backlog {
		t.Errorf("it had the backlog of %d writes after %v, and was sent %d", backlog, whole, *sent)
	}
}

// A thief offers the backlog first, so that it is awaited from him.
func TestNobodyKeepsANeighboursBacklogOutForMoreThanATurn(t *testing.T) {
	long.Only(t)
	const backlog, perMessage = 8192, 2048
	var writes wire.Writes
	for n := range uint64(backlog) {
		writes = append(writes, honestWrite(7, n+1))
	}
	offerAll := func(g *rig, l *Link) {
		for first := uint64(1); first < backlog; first += perMessage {
			g.say(l, wire.Offer{Range: first, Spans: []wire.Span{{Stream: 7, First: first, Count: perMessage}}})
		}
	}
	took := func(begins, goesOn func(*rig, *Link)) time.Duration {
		hub := install(t, server).switchOn()
		first := hub.greeted(thief)
		begins(hub, first)
		exchange, _ := neighboursOf(hub, 1, func(int) wire.Writes { return writes })
		for hub.db.log.Held(7) < backlog && hub.now < time.Minute {
			goesOn(hub, first)
			exchange()
		}
		return hub.now
	}
	idle := func(*rig, *Link) {}
	alone := took(idle, idle)
	turn := intakeTurn - (alone - (backlog/perMessage+1)*time.Second/2) // the round trip of an offer counts toward it
	for name, c := range map[string]struct {
		goesOn func(*rig, *Link)
		delay  time.Duration
	}{
		"he sends nothing": {offerAll, turn},
		"he dawdles": {func(g *rig, l *Link) {
			offerAll(g, g.say(l, writes[g.db.log.Held(7):][:1]))
		}, turn},
		"he sends it to wait for ever": {func(g *rig, l *Link) {
			for some := range slices.Chunk(writes, perMessage) {
				g.say(l, wire.After{Names: wire.Names{{Stream: 8, Seq: 1}}}, some)
			}
		}, turn},
		"he floods": {func(g *rig, l *Link) {
			var own wire.Writes
			for n := range uint64(perMessage) {
				own = append(own, honestWrite(8, g.db.log.Held(8)+n+1))
			}
			offerAll(g, g.say(l, own))
		}, turn},
		"he dies": {(*rig).drop, 0},
		"he dies once the neighbour has been told to wait": {func(g *rig, l *Link) {
			if g.now >= time.Second {
				g.drop(l)
			}
		}, time.Second},
	} {
		if got := took(offerAll, c.goesOn); (got > alone) != (c.delay > 0) || got > alone+c.delay {
			t.Errorf("%s: the backlog took %v, and would take %v without him", name, got, alone)
		}
	}
}

func TestOnlyABacklogWaitsForAnAnswer(t *testing.T) {
	for _, count := range []int{10, antientropy.BacklogMin} {
		g := newLaptop(t)
		var writes wire.Writes
		for n := range uint64(count) {
			writes = append(writes, honestWrite(7, n+1))
		}
		g.say(g.greeted(neighbour), writes)
		l := g.greeted(server)
		ids := idsIn(g.sent(l)...)
		if waits := count >= antientropy.BacklogMin; waits != (len(ids) == 0) {
			t.Errorf("of %d writes it sent %d", count, len(ids))
		}
		if ids = append(ids, g.offeredOn(l)...); !slices.Equal(ids, idsIn(writes)) {
			t.Errorf("of %d writes it sent %d in the end", count, len(ids))
		}
	}
}

func TestARangeWaitsForAllThatItHasPassedAndOutlastsItsLink(t *testing.T) {
	g := install(t, server).switchOn()
	passed := wire.Names{{Stream: 7, Seq: 1}, {Stream: 8, Seq: 1}}
	g.drop(g.say(g.greeted(neighbour), wire.After{Names: passed}, wire.Writes{honestWrite(9, 1)}))
	g.pass(time.Minute, nil)
	l := g.greeted(neighbour)
	g.say(l, wire.Offer{Range: 1, Spans: []wire.Span{{Stream: 7, First: 1, Count: 1}, {Stream: 9, First: 1, Count: 2}}})
	if wants := only[wire.RangeRequest](g.sent(l)); len(wants) != 1 || !slices.Equal(wants[0].Skip, []uint64{0, 1}) {
		t.Errorf("a new link is answered %+v", wants)
	}
	if g.say(l, wire.Writes{honestWrite(7, 1)}); g.db.log.Held(9) != 0 {
		t.Error("a write has overtaken one that its origin had seen")
	}
	if g.say(l, wire.Writes{honestWrite(8, 1)}); g.db.log.Held(9) != 1 {
		t.Error("the range still waits")
	}
}

// A thief has signed two versions of his stream. The server has one and its laptops the other, so
// a write that each of their Hellos names will never be taken.
func TestAWriteThatCannotBeTakenDoesNotCostEveryNeighbourATurn(t *testing.T) {
	const laptops, forked = 16, bayou.Stream(9)
	signed := func(seq uint64, stamp bayou.Stamp) *bayou.Write {
		w := honestWrite(forked, seq)
		w.Stamp, w.Proof = stamp, &bayou.Proof{Signature: bayou.Signature{1}, Credentials: bayou.NewCredentials(forked, "his")}
		return w
	}
	backlog := wire.Writes{signed(1, 1), signed(2, 2)}
	for n := range uint64(antientropy.BacklogMin) {
		backlog = append(backlog, honestWrite(7, n+1))
	}
	hub := install(t, server).switchOn()
	hub.drop(hub.say(hub.greeted(thief), wire.Writes{signed(1, 100)}))
	exchange, sent := neighboursOf(hub, laptops, func(n int) wire.Writes {
		return append(slices.Clone(backlog), honestWrite(bayou.Stream(100+n), 1))
	})
	for hub.db.log.Held(100+laptops-1) == 0 && hub.now < 2*laptops*intakeTurn {
		exchange()
	}
	if hub.db.log.Held(forked) != 1 {
		t.Fatal("the versions fit together")
	}
	if hub.now > 4*intakeTurn || *sent > 2*len(backlog) {
		t.Errorf("the last laptop's own write came after %v, and %d were sent for a backlog of %d", hub.now, *sent, len(backlog))
	}
}

// neighboursOf links laptops with these tails to a hub. In each exchange, which takes half a second,
// every link carries one message of writes.
func neighboursOf(hub *rig, laptops int, tailOf func(n int) wire.Writes) (exchange func(), sent *int) {
	type pair struct {
		*rig
		up, down *Link
	}
	var pairs []pair
	for n := range laptops {
		m := wire.Member{Name: fmt.Sprint("laptop-", n), Site: "here", Role: wire.Laptop}
		g := install(hub.t, m).switchOn()
		g.drop(g.say(g.greeted(neighbour), tailOf(n)))
		pairs = append(pairs, pair{g, g.dial(server), hub.connect(m, nil)})
	}
	sent = new(int)
	return func() {
		for _, p := range pairs {
			p.say(p.up, hub.sent(p.down)...)
			messages := p.step(Writable{Link: p.up}).Send.Messages
			*sent += len(idsIn(messages...))
			hub.say(p.down, messages...)
			p.pass(time.Second/2, nil)
		}
		hub.pass(time.Second/2, nil)
	}, sent
}
