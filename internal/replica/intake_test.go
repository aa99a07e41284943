package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"emberline/internal/antientropy"
	"emberline/internal/bayou"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

// Each link carries a message every half second, so the backlog takes more than one turn.
func TestAServerThatReturnsToSixteenLaptopsIsSentTheirBacklogAboutOnce(t *testing.T) {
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
	if whole <= intakeTurn || whole > 3*intakeTurn || *sent > backlog*5/4 {
		t.Errorf("it had the backlog of %d writes after %v, and was sent %d", backlog, whole, *sent)
	}
}

// Somebody says first that he has a backlog. An honest neighbour then must wait, but only for one turn at a time.
func TestNobodyKeepsANeighboursBacklogOutForMoreThanATurn(t *testing.T) {
	for name, c := range map[string]struct {
		perTick int // new writes
		dies    bool
		turns   int // that he gets
	}{"he sends nothing": {0, false, 1}, "he dawdles": {1, false, 1}, "he dies": {0, true, 1}, "he floods": {50, false, 2}} {
		g, cutOff := install(t, server).switchOn(), wire.Status{Hops: topology.NoRoute}
		bring := func(m wire.Member, stream bayou.Stream) *Link {
			return g.opened(wire.Hello{Self: m, Tips: []bayou.Name{{Stream: stream, Seq: endless}}}, cutOff, wire.Have{})
		}
		send := func(l *Link, stream bayou.Stream, count int) {
			var writes wire.Writes
			for n := range uint64(count) {
				writes = append(writes, honestWrite(stream, g.db.log.Held(stream)+n+1))
			}
			if count > 0 && !l.closed {
				g.say(l, writes)
			}
		}
		first, honest := bring(thief, 7), bring(neighbour, 8)
		if c.dies {
			g.drop(first)
		}
		var deferred bool
		var waited, longest, inAll time.Duration
		g.pass(3*intakeTurn, func() {
			for _, s := range only[wire.Status](g.sent(honest)) {
				deferred = s.Defer
			}
			if send(first, 7, c.perTick); deferred {
				waited, inAll = waited+planEvery, inAll+planEvery
			} else {
				send(honest, 8, 50)
				waited = 0
			}
			longest = max(longest, waited)
		})
		if longest > intakeTurn || inAll > time.Duration(c.turns)*intakeTurn || (longest == 0) != c.dies {
			t.Errorf("%s: the neighbour waited for %v at once, and %v in all", name, longest, inAll)
		}
	}
}

func TestOnlyABacklogWaitsForItsTurn(t *testing.T) {
	for _, count := range []int{10, antientropy.BacklogMin} {
		g := newLaptop(t)
		var writes wire.Writes
		for n := range uint64(count) {
			writes = append(writes, honestWrite(7, n+1))
		}
		g.say(g.greeted(neighbour), writes)
		l := g.hear(server, wire.Status{Hops: topology.NoRoute, Defer: true})
		ids := g.offeredOn(l)
		if waits := count >= antientropy.BacklogMin; waits != (len(ids) == 0) {
			t.Errorf("of %d writes it sent %d", count, len(ids))
		}
		g.say(l, wire.Status{Hops: topology.NoRoute})
		if ids = append(ids, g.offeredOn(l)...); !slices.Equal(ids, idsIn(writes)) {
			t.Errorf("of %d writes it sent %d in the end", count, len(ids))
		}
	}
}

// A thief has signed two versions of his stream. The server has one and its laptops the other, so
// a write that each of their Hellos names will never be taken.
func TestAWriteThatCannotBeTakenDoesNotCostEveryNeighbourATurn(t *testing.T) {
	const laptops, forked = 16, bayou.Stream(9)
	signed := func(seq uint64, stamp bayou.Stamp) *bayou.Write {
		w := honestWrite(forked, seq)
		w.Stamp, w.Proof = stamp, &bayou.Proof{Signature: bayou.Signature{1}, Papers: bayou.NewPapers(forked, "his")}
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
