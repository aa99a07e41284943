package replica

import (
	"strings"
	"testing"
	"time"

	"emberline/internal/auth"
	"emberline/internal/bayou"
	"emberline/internal/replica/flush"
	"emberline/internal/replica/highwater"
	"emberline/internal/replica/notes"
	"emberline/internal/wire"
)

// halfRefilled returns a laptop that started empty, and has got the first of a peer's two blocks before their link dropped.
func halfRefilled(t *testing.T, from wire.Member) *rig {
	g := newLaptop(t)
	l := g.hear(from, wire.Status{Commit: someLog.blocks[1].Last(), Ready: true})
	g.drop(g.say(l, wire.Commits{Block: someLog.span(0, 0)}))
	for range 2 {
		if g.pass(time.Minute, nil); g.start.ready {
			t.Fatalf("it serves half of what %s has", from.Name)
		}
		g.cfg.Mark = g.db.mark.Mark()
		g.switchOn()
	}
	return g
}

func TestEmptyFolderServesNothingShortOfWhatItWasToldOf(t *testing.T) {
	for _, from := range []wire.Member{office, server, neighbour} {
		g := halfRefilled(t, from)
		g.commit(someLog.span(1, 1))
		if g.pass(aloneAfter+planEvery, nil); !g.start.ready || g.Tail.Note(notes.Refill) != nil {
			t.Errorf("it has all that %s had, and still waits", from.Name)
		}
	}
}

func TestRefillEndsWithoutCommitsThatWereGivenUp(t *testing.T) {
	for name, giveUp := range map[string]func(g *rig){
		"the primary has no more": func(g *rig) {
			g.passWithBeacons(time.Second, g.reach(office, wire.Status{Commit: g.db.head(), Hops: 1, Primary: office.Name, Ready: true}), g.db.head())
		},
		"the mark is deleted": func(g *rig) { g.cfg.Mark = highwater.Mark{}; g.switchOn() },
	} {
		g := halfRefilled(t, office)
		giveUp(g)
		if g.pass(aloneAfter+planEvery, nil); !g.start.ready {
			t.Errorf("%s, and it still waits", name)
		}
	}
}

func TestEmptyVoterRefillsFromOneThatHasTheBodies(t *testing.T) {
	g := newVoterAmong(t, "short", "whole")
	voter := func(name string) wire.Member { return wire.Member{Name: name, Site: name, Role: wire.Voter} }
	g.hear(voter("short"), wire.Status{Commit: 900, Dropped: 800, Hops: 1, Primary: "short"})
	if g.pass(time.Second, nil); g.router.Source() != nil {
		t.Error("it takes commits without bodies before it has heard the other voter")
	}
	whole := g.hear(voter("whole"), wire.Status{Commit: 900, Hops: 2, Primary: "short"})
	if g.pass(time.Second, nil); g.router.Source() != whole.Peer {
		t.Errorf("its source is %s", nameOf(g.router.Source()))
	}
	g.drop(whole)
	if g.pass(aloneAfter, nil); g.router.Source() == nil {
		t.Error("it does without commits rather than without their bodies")
	}
}

func TestRestoredFolderServesNothingBeforeItHasCaughtUp(t *testing.T) {
	g := newLaptop(t)
	g.commit(someLog.blocks[0])
	g.pass(aloneAfter+planEvery, nil)
	g.cfg.Mark = g.db.mark.Mark() // a copy that is as old as the backup
	g.reclaim()
	for range 2 {
		if g.switchOn().pass(time.Minute, nil); g.start.ready {
			t.Fatal("it serves the backup")
		}
	}
	g.hear(server, wire.Status{Commit: g.db.head(), Ready: true})
	if g.pass(time.Second, nil); !g.start.ready {
		t.Error("it has caught up, and still waits")
	}
}

func TestBackupAtAMachineThatHasNeverRunIsNotServed(t *testing.T) {
	g := newLaptop(t)
	g.commit(someLog.blocks[0])
	g.pass(aloneAfter+planEvery, nil)
	g.reclaim()
	g.cfg.Mark = highwater.Mark{}
	if g.switchOn().pass(time.Minute, nil); g.start.ready {
		t.Fatal("it serves the backup")
	}
	if g.switchOn().pass(time.Minute, nil); !g.start.ready {
		t.Error("the mark of that run is deleted, and it still waits")
	}
}

func TestEmptyReplicaThatIsLowOnDiskServesNothing(t *testing.T) {
	g := newLaptop(t)
	g.db.setSpace(flush.Low)
	g.passWithBeacons(5*time.Second, g.reach(server, wire.Status{Commit: 21, Hops: 1, Primary: office.Name, Ready: true}), 21)
	if err := g.start.check(); err == nil || !strings.Contains(err.Error(), "free some space") {
		t.Errorf("a read gets %v", err)
	}
}

func TestAVotersFileEndsTheSearchForALostWrite(t *testing.T) {
	g := newLaptop(t)
	g.commit(someLog.blocks[0])
	g.pass(aloneAfter+planEvery, nil)
	g.cfg.Mark = g.db.mark.Mark()
	g.cfg.Mark.Write = bayou.Name{Stream: 0xabcdef, Seq: 1}
	if g.switchOn().pass(time.Minute, nil); g.start.ready {
		t.Fatal("it serves an old folder")
	}
	head, c := g.db.log.Head(), Courier{g.Replica}
	d := must(c.BeginDelivery(auth.Key{Name: office.Name, Role: office.Role}, wire.Hello{Self: office, Commit: head.Commit, Digest: head.Digest}))
	must(c.EndDelivery(d))
	if g.pass(time.Second, nil); !g.start.ready {
		t.Errorf("it still says: %v", g.start.check())
	}
}
