package replica

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/internal/auth"
	"emberline/internal/bayou"
	"emberline/internal/booking"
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

// The mark has none of them once the replica has run on a stand-in folder.
func TestAStartMarksTheWaitingWritesThatItFinds(t *testing.T) {
	t.Parallel()
	n := founded(t, "a voter a\nserver camp ridge\n")
	m := n.machine("server")
	n.run(20 * time.Second)
	n.crash(n.machine("a"))
	m.submit(new(Session), Submission{ID: "e41:1", Body: byAdmin(booking.Request{Op: booking.Cancel, Booking: "e40:1"})})
	n.run(5 * time.Second)
	want := m.db.mark.Mark().Writes()
	n.crash(m)
	m.cfg.Mark = highwater.Mark{}
	n.start(m)
	if n.run(5 * time.Second); len(want) != 1 || !slices.Equal(m.db.mark.Mark().Writes(), want) {
		t.Errorf("the mark names %v, and named %v", m.db.mark.Mark().Writes(), want)
	}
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

// readVotersFile has a replica read a file with no more commits than it has.
func (g *rig) readVotersFile(hello wire.Hello) error {
	c := Courier{g.Replica}
	if hello.Self = office; hello.Commit == 0 {
		hello.Commit, hello.Digest = g.db.log.Head().Commit, g.db.log.Head().Digest
	}
	d, err := c.BeginDelivery(auth.Key{Name: office.Name, Role: office.Role}, hello)
	if err == nil {
		_, err = c.EndDelivery(d)
	}
	g.pass(time.Second, nil)
	return err
}

func TestOnlyANewFileFromAVoterThatServesEndsTheWait(t *testing.T) {
	for name, age := range map[string]func(g *rig){
		"restored":        func(g *rig) { g.reclaim() },
		"without a write": func(g *rig) { g.cfg.Mark.Write = bayou.Name{Stream: 0xabcdef, Seq: 1} },
	} {
		g, first := newLaptop(t), someLog.blocks[0]
		g.commit(someLog.span(0, 1))
		g.pass(time.Minute, nil)
		g.cfg.Mark = g.db.mark.Mark()
		before := g.Wall().Add(-time.Second).UnixMilli()
		age(g)
		g.switchOn().pass(time.Minute, nil)
		since := g.Wall().UnixMilli()
		g.pass(time.Minute, nil)
		g.switchOn().pass(time.Minute, nil) // while the stick is on its way
		for file, hello := range map[string]wire.Hello{
			"that is older":      {Written: before},
			"of an unsure voter": {Written: since, Unsure: true},
			"with fewer commits": {Written: since, Commit: first.Last(), Digest: first.Digest},
		} {
			if g.must(g.readVotersFile(hello)); g.start.ready {
				t.Fatalf("%s, it serves reads after a file %s", name, file)
			}
		}
		if g.must(g.readVotersFile(wire.Hello{Written: since})); !g.start.ready {
			t.Errorf("%s, it still says: %v", name, g.start.check())
		}
	}
}

func TestAFileSaysWhetherItsWriterWasSureOfItsLog(t *testing.T) {
	lone, cutOff := newVoterAmong(t), newVoterAmong(t, "second", "third")
	for g, want := range map[*rig]bool{lone: false, cutOff: true} {
		if g.pass(time.Minute, nil); must(Courier{g.Replica}.Ship("", nil)).hello.Unsure != want {
			t.Errorf("with the status %+v, whether it is unsure is %t", g.report().Status(), !want)
		}
	}
}

func TestTheNewestFileDecidesWhetherThereAreTwoLogs(t *testing.T) {
	g := newLaptop(t)
	g.commit(someLog.blocks[0])
	g.pass(time.Minute, nil)
	expect := func(after string, disputed bool, hello wire.Hello) {
		t.Helper()
		err := g.readVotersFile(hello)
		if g.switchOn().pass(time.Minute, nil); (g.report().Disputed() != "") != disputed || errors.Is(err, bayou.ErrFork) != (hello.Commit != 0) {
			t.Fatalf("after %s it says %q: %v", after, g.report().Disputed(), err)
		}
	}
	otherLog := func(written int64) wire.Hello {
		return wire.Hello{Written: written, Commit: g.db.head(), Digest: bayou.Digest{1}}
	}
	then := g.Wall().UnixMilli()
	expect("a file of its own log", false, wire.Hello{Written: then})
	expect("an older file of another", false, otherLog(then-1))
	expect("a newer one", true, otherLog(then+1))
	expect("the first again", true, wire.Hello{Written: then})
	expect("a new one of an unsure voter", true, wire.Hello{Written: g.Wall().UnixMilli(), Unsure: true})
	expect("a new one of its own log", false, wire.Hello{Written: g.Wall().UnixMilli()})
}

// The last write may be an express copy, or another camp's, and commit without those before it.
func TestAWipedReplicaMissesTheWritesOfEveryStream(t *testing.T) {
	g, lost, found := newLaptop(t), honestWrite(70, 1), honestWrite(80, 1)
	g.commit(someLog.blocks[0])
	g.pass(time.Minute, nil)
	tail := g.tailDisk.Clone()
	g.say(g.greeted(server), wire.Writes{lost, found})
	g.pass(time.Minute, nil)
	g.cfg.Mark = g.db.mark.Mark()
	copyOnto(&g.tailDisk, tail)
	g.switchOn().say(g.hear(server, wire.Status{Commit: g.db.head(), Ready: true}), wire.Writes{found})
	if g.pass(2*aloneAfter, nil); !slices.Equal(g.report().LostWrites(), []bayou.Name{lost.Name}) {
		t.Errorf("it misses %v", g.report().LostWrites())
	}
}
