package replica

import (
	"fmt"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

func TestTimeSpentLoadingIsNoSearchForPeers(t *testing.T) {
	g := newLaptop(t)
	g.start.setInStepAtZero(true)
	must(g.Tail.Flush())
	g.must(g.boot())
	g.now += time.Minute
	g.load()
	if g.pass(aloneAfter*3/4, nil); g.start.ready {
		t.Error("it serves what may be an old disk, before any peer could answer")
	}
	if g.pass(aloneAfter/2, nil); !g.start.ready {
		t.Error("it is alone, and serves nothing")
	}
}

func TestStartWaitsForAHandshakeButNotForEver(t *testing.T) {
	for _, handshake := range []time.Duration{6 * time.Second, time.Hour} {
		g := install(t, self)
		g.cfg.ShakesHands = func() bool { return g.now < handshake }
		g.switchOn().commit(someLog.blocks[0])
		if g.pass(6*time.Second+planEvery, nil); g.start.ready {
			t.Errorf("it serves what it had, while a handshake of %v has yet to become a link", handshake)
		}
		if g.pass(min(handshake, hearOutMax)-4*time.Second, nil); !g.start.ready {
			t.Errorf("it still serves nothing, though a handshake of %v has come to nothing", handshake)
		}
	}
}

func TestNoRefusalStandsOnAStateThatIsNotServed(t *testing.T) {
	need := func(start schema.Minute) []booking.Need {
		return []booking.Need{{Resource: "T-14", Window: schema.Window{Start: start, End: start + 60}}}
	}
	g := laptopAfter(t, booking.Request{Op: booking.Book, Needs: need(0)})
	book := func(id string, start schema.Minute) Result {
		return g.send(new(Session), Submission{ID: id, Body: byAdmin(booking.Request{Op: booking.Book, Keep: true, Needs: need(start)})})
	}
	must(g.Tail.Flush())
	g.must(g.boot())
	g.load().pass(planEvery, nil)
	if r := book("early", 0); !r.Pending {
		t.Errorf("before its reads begin, it answers %+v", r)
	}
	if r := book("free", 60); r.Outcome != schema.Booked || g.start.ready {
		t.Errorf("a free slot is answered %+v, and ready is %v", r, g.start.ready)
	}
	if g.pass(2*aloneAfter, nil); !g.start.ready {
		t.Fatal("it is alone, and serves nothing")
	}
	if r := book("late", 0); r.Outcome != schema.Rejected {
		t.Errorf("afterwards, it answers %+v", r)
	}
}

// startedWithBacklog returns a laptop that has one block and a long tail, and has begun to replay it.
func startedWithBacklog(t *testing.T, writes int) *rig {
	g := newLaptop(t)
	g.commit(someLog.blocks[0])
	for i := range writes {
		g.db.log.Accept(fmt.Sprint("own:", i), cancelBody, g.cfg.Wall())
	}
	g.held[Replaying] = true
	g.call(func() { g.db.view.Work() })
	return g
}

func (g *rig) finishReplay() {
	g.held[Replaying] = false
	g.pass(planEvery, nil)
}

func TestStartDuringAReturnServesNoReadsThoughItsNeighboursDo(t *testing.T) {
	g := startedWithBacklog(t, 5*bayou.BlockEntriesMax)
	g.hear(server, wire.Status{Commit: g.db.head(), RebasedAt: g.db.head(), Hops: 2, Primary: office.Name, Ready: true})
	g.hear(office, wire.Status{Commit: endless, Hops: 4, Ready: true})
	if g.finishReplay(); g.start.ready {
		t.Error("it has not caught up with a voter that it can reach")
	}
}

func TestStartWaitsForWhatANeighbourLearnsMeanwhile(t *testing.T) {
	at, next := someLog.blocks[0].Last(), someLog.blocks[1].Last()
	for name, said := range map[string][]wire.Status{
		"on finding the primary":   {{Hops: topology.NoRoute, Ready: true}, {Hops: 2, Horizon: next, Ready: true}},
		"from another parent":      {{Hops: 4, Ready: true}, {Hops: 2, Horizon: endless, Ready: true}},
		"after a start of its own": {{Hops: topology.NoRoute}, {Hops: 3}, {Hops: 3, Horizon: endless, Ready: true}},
	} {
		g := newServerAt(t, someLog.blocks[0])
		said[0].Commit = at
		l := g.hear(neighbour, said[0])
		for _, s := range said[1:] {
			s.Commit = at
			g.say(l, s)
		}
		if g.pass(time.Second, nil); g.start.ready {
			t.Errorf("%s: it serves reads, and knows that it is behind", name)
		}
		g.commit(someLog.blocks[1])
		if g.pass(planEvery, nil); g.start.ready != (l.Peer.Status().Horizon == next) {
			t.Errorf("%s: with commit %d of %d, ready is %v", name, next, l.Peer.Status().Horizon, g.start.ready)
		}
	}
}

func TestARestartedLaptopServesWhatItsServerServes(t *testing.T) {
	next := someLog.blocks[1].Last()
	for name, c := range map[string]struct {
		peer               wire.Member
		serves, old, ready bool
	}{
		"its server serves":    {peer: server, serves: true, ready: true},
		"its server waits too": {peer: server},
		"its folder is old":    {peer: server, serves: true, old: true},
		"its peer is far away": {peer: office, serves: true},
	} {
		g := install(t, self)
		if c.old {
			g.cfg.Mark.Commit = next
		}
		g.switchOn().commit(someLog.blocks[0])
		g.hear(c.peer, wire.Status{Commit: next, Horizon: endless, Hops: 2, Primary: office.Name, Ready: c.serves})
		if g.pass(time.Second, nil); g.start.ready {
			t.Errorf("%s: it serves less than its peer has", name)
		}
		g.commit(someLog.blocks[1])
		if g.pass(time.Second, nil); g.start.ready != c.ready {
			t.Errorf("%s: with all that its peer has, ready is %v", name, g.start.ready)
		}
	}
}

// backlogAt links a peer of a dark camp that has so many waiting writes, and has sent none yet.
func (g *rig) backlogAt(m wire.Member, writes int) *sendingCamp {
	c, hello := &sendingCamp{g: g, last: bayou.Name{Stream: bayou.Stream(keyOf(m.Name)[0]) + 1}, body: cancelBody}, g.helloAt(m, g.db.head())
	hello.Tips = []bayou.Name{{Stream: c.last.Stream, Seq: uint64(writes)}}
	c.link = g.opened(hello, wire.Status{Commit: g.db.head(), Hops: topology.NoRoute, Ready: true}, wire.Have{})
	return c
}

func TestStartWaitsForABacklogWhileItComes(t *testing.T) {
	const parts = 30
	for name, c := range map[string]struct {
		from            wire.Member
		beside          bool // a server that serves
		sent, readyFrom int
	}{
		"from its server":               {from: server, sent: parts, readyFrom: parts},
		"from a laptop":                 {from: neighbour, sent: parts, readyFrom: parts},
		"from a server that stops":      {from: server, sent: 15, readyFrom: 25},
		"from a laptop beside a server": {from: thief, beside: true, sent: parts, readyFrom: 10},
	} {
		g := newLaptop(t)
		g.commit(someLog.blocks[0])
		g.db.committedAt = -time.Hour
		if c.beside {
			g.backlogAt(server, 0)
		}
		peer, second := g.backlogAt(c.from, 10*parts), 0
		for ; !g.start.ready && second < 2*parts; second++ {
			if g.pass(time.Second, nil); second < c.sent {
				peer.offer(10)
			}
		}
		if second < c.readyFrom || second > c.readyFrom+1 {
			t.Errorf("%s: it serves reads after %d s, want %d", name, second, c.readyFrom)
		}
	}
}

func TestReadsBeginOnAViewThatHasTheBacklog(t *testing.T) {
	const writes = 2000
	for name, ownIsLater := range map[string]bool{"in order": false, "far behind the laptop's own writes": true} {
		g := newLaptop(t)
		g.commit(someLog.blocks[0])
		g.db.view.SetStepCost(100 * time.Microsecond)
		peer := g.backlogAt(server, writes)
		if ownIsLater {
			for i := range writes {
				g.db.log.Accept(fmt.Sprint("own:", i), cancelBody, g.cfg.Wall())
			}
		}
		peer.offer(10)
		g.call(func() { g.db.view.Look() })
		g.pass(2*aloneAfter, nil)
		g.held[Replaying] = true
		peer.offer(writes - 10)
		for i := 0; !g.start.ready && i < 1000; i++ {
			g.pass(planEvery, func() { g.doOne(Replaying) })
		}
		if !g.start.ready || !g.db.view.Has(peer.last) {
			t.Errorf("%s: ready is %v, with %d writes in the view", name, g.start.ready, g.db.view.Len())
		}
	}
}

func TestStartWaitsForAPeerThatHasJustReachedIt(t *testing.T) {
	g := newServerAt(t, someLog.blocks[0])
	g.opened(wire.Hello{Self: server, Commit: endless})
	g.hear(neighbour, wire.Status{Commit: g.db.head(), Hops: 2, Ready: true})
	if g.pass(time.Second, nil); g.start.ready {
		t.Error("it serves reads before that peer has answered")
	}
}

func TestACutOffLaptopDoesNotEndAServersSearch(t *testing.T) {
	g := newServerAt(t, someLog.blocks[0])
	l := g.dial(neighbour)
	hello := wire.Hello{Self: neighbour, Commit: g.db.head(), Digest: g.db.log.Head().Digest}
	for _, m := range []wire.Message{hello, wire.Status{Commit: g.db.head(), Hops: topology.NoRoute, Ready: true}, wire.Have{}} {
		g.say(l, m)
	}
	if g.pass(time.Second, nil); g.start.ready {
		t.Fatal("it serves reads before a satellite handshake could have ended")
	}
	if g.pass(aloneAfter, nil); !g.start.ready {
		t.Error("it can reach nobody else, and serves nothing")
	}
}

func TestStartWaitsForAVoterThatItHasJustReached(t *testing.T) {
	g := newServerAt(t, someLog.blocks[0])
	uplink := g.dial(office)
	g.hear(neighbour, wire.Status{Commit: g.db.head(), Hops: 2, Primary: office.Name, Ready: true})
	if g.pass(time.Second, nil); g.start.ready {
		t.Fatal("it serves reads before the voter has spoken")
	}
	g.drop(uplink)
	if g.pass(planEvery, nil); !g.start.ready {
		t.Error("the voter is gone, and it serves nothing")
	}
}

// A thief's rumours can keep a replica dialing addresses at which it finds another site.
func TestLinksThatComeAndGoWithoutAnAnswerDoNotHoldReadsForEver(t *testing.T) {
	g := newServerAt(t, someLog.blocks[0])
	strangers, last := []wire.Member{server, office}, g.dial(office)
	for second := range int(hearOutMax/time.Second) + 1 {
		if g.start.ready && second < int(hearOutMax/time.Second) {
			t.Fatalf("it serves reads after %d s, though a peer is about to answer", second)
		}
		next := g.dial(strangers[second%2])
		g.drop(last)
		last = next
		g.pass(time.Second, nil)
	}
	if !g.start.ready {
		t.Error("it still serves nothing")
	}
}

func TestAHubThatNeverSaysThatItServesDoesNotHoldAnOldFolderForEver(t *testing.T) {
	for hops, want := range map[uint8]bool{2: true, topology.NoRoute: false} {
		g := install(t, self)
		g.cfg.Mark.Write = bayou.Name{Stream: 0x1057, Seq: 1} // in no commit
		g.switchOn().commit(someLog.blocks[0])
		hub := g.hear(neighbour, wire.Status{Commit: g.db.head(), Hops: hops, Primary: office.Name})
		if g.passWithBeacons(laptopHolds/2, hub, g.db.head()); g.start.ready {
			t.Errorf("with a hub at %d hops, it serves reads before that has had time to start", hops)
		}
		if g.passWithBeacons(time.Minute, hub, g.db.head()); g.start.ready != want {
			t.Errorf("with a hub at %d hops, ready is %v", hops, g.start.ready)
		}
	}
}

// newServerAt returns a camp server that has just started, with one block.
func newServerAt(t *testing.T, b bayou.Block) *rig {
	g := newLaptop(t)
	g.cfg.Self.Role = wire.Camp
	g.restart()
	g.commit(b)
	return g
}

func TestCallsDuringTheFirstReplayDoNoneOfIt(t *testing.T) {
	g := startedWithBacklog(t, 5*bayou.BlockEntriesMax)
	g.hear(server, wire.Status{Commit: g.db.head(), Hops: 2, Primary: office.Name, Ready: true})
	before := g.db.view.Counters().Executions
	if g.pass(time.Second, nil); g.db.view.Counters().Executions != before {
		t.Error("every call holds the lock for a slice of replay")
	}
	if g.finishReplay(); !g.start.ready {
		t.Error("the replay is over, and it serves nothing")
	}
}

func TestAcknowledgementAwaitsTheFirstReplayOfAShortBacklogOnly(t *testing.T) {
	for writes, want := range map[int]bool{firstReplayAwaitedMax - 1: true, firstReplayAwaitedMax: false} {
		g := startedWithBacklog(t, writes)
		var s Session
		results, soon, err := g.service.results(&s, g.submit(&s, Submission{ID: "fresh", Body: cancelBody}))
		if g.must(err); !results[0].Pending || soon != want {
			t.Errorf("behind %d writes: the result is %+v, and soon is %v", writes, results[0], soon)
		}
	}
}

// With a long tail such a view would stay behind the rest of the history, and be served as if it were current.
func TestNoClientHasAViewBuiltWhileTheHistoryIsRead(t *testing.T) {
	g, cancel := newLaptop(t), cancelOfOld
	g.write("waiting")
	must(g.Tail.Flush())
	g.must(g.boot())
	cancel.By = schema.Author{Name: "e41", Rights: schema.Crew}
	g.call(func() {
		must(g.service.Advance(callOf(new(Session), Submission{ID: "e41:1", Body: cancel.Encode()}), 0))
		_, _, err := g.service.Changes(new(Session), new(g.service.Cursor()), "")
		g.must(err)
	})
	if n := g.db.view.Len(); n > 0 {
		t.Errorf("it has executed %d writes", n)
	}
}
