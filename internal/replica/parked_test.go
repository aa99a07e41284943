package replica

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

// setAsideWithin is how long a gap lasts in touch, as spec/threats.md promises.
const setAsideWithin = 30 * time.Second

// inTouch returns a link to a voter that says that no commit is missing.
func (g *rig) inTouch() *Link { return g.hear(office, wire.Status{Hops: 1, Primary: office.Name}) }

func honestWrite(stream bayou.Stream, seq uint64) *bayou.Write {
	return &bayou.Write{Name: bayou.Name{Stream: stream, Seq: seq}, Stamp: bayou.Stamp(seq), ID: fmt.Sprint("honest:", stream, "-", seq), Body: cancelVia("honest")}
}

// A later write may depend on a parked one, and must not commit before it. The simulation
// seldom gets there.
func TestNoWriteGoesAheadOfAParkedOne(t *testing.T) {
	for name, pause := range map[string]time.Duration{"at once": 0, "after the laptop's own pause": time.Hour} {
		g, parked := newLaptop(t), honestWrite(7, 2)
		g.say(g.greeted(server), wire.Writes{parked})
		g.submit(new(Session), Submission{ID: "later:1", Body: cancelBody})
		voter := g.inTouch()
		for range 3 {
			g.now += pause
			g.passWithBeacons(time.Second, voter, 0)
		}
		for _, l := range []*Link{voter, g.greeted(neighbour)} {
			if ids, want := g.offeredOn(l), []string{parked.ID, "later:1"}; !slices.Equal(ids, want) {
				t.Errorf("%s: %s is offered %v, want %v", name, l.Key.Name, ids, want)
			}
		}
	}
}

func TestThiefsParkedWritesDelayNoReturn(t *testing.T) {
	g := newLaptop(t)
	for stream := range bayou.Stream(3) {
		if stream == 2 {
			g.restart()
		}
		g.say(g.greeted(thief), wire.Writes{{Name: bayou.Name{Stream: 100 + stream, Seq: 9}, ID: "parked:1", Body: cancelVia(thief.Name)}})
		own := fmt.Sprint("own:", stream)
		g.submit(new(Session), Submission{ID: own, Body: cancelBody})
		voter := g.inTouch()
		if ids := idsIn(g.sent(voter)...); !slices.Contains(ids, own) {
			t.Errorf("return %d begins with only %v", stream, ids)
		}
		g.drop(voter)
	}
	if g.passWithBeacons(setAsideWithin, g.inTouch(), 0); !g.report().Bogus(bayou.Name{Stream: 100, Seq: 9}) {
		t.Error("after a restart, retire would wait for the first")
	}
}

func TestLaptopsWordMakesNoParkedWriteBogus(t *testing.T) {
	g, w := newLaptop(t), honestWrite(7, 9)
	if g.passWithBeacons(3*setAsideWithin, g.say(g.hear(thief, allIsWell), wire.Writes{w}), 0); g.report().Bogus(w.Name) {
		t.Error("retire would not wait for it")
	}
}

func TestNoWriteIsSetAsideWithoutProofThatNoCommitIsMissing(t *testing.T) {
	for name, wait := range map[string]func(g *rig){
		"cut off":                func(g *rig) { g.pass(3*setAsideWithin, nil) },
		"on a parent's own word": func(g *rig) { g.inTouch(); g.pass(3*setAsideWithin, nil) },
		"behind the beacons":     func(g *rig) { g.passWithBeacons(3*setAsideWithin, g.inTouch(), 1) },
		"on one beacon": func(g *rig) {
			g.passWithBeacons(time.Second, g.inTouch(), 0)
			g.pass(3*setAsideWithin, nil)
		},
	} {
		g, w := newLaptop(t), honestWrite(7, 2)
		g.say(g.greeted(neighbour), wire.Writes{w})
		if wait(g); g.db.log.SetAside(w.Name) != nil {
			t.Errorf("%s, it was set aside", name)
		}
	}
}

// withGapSetAside returns a laptop to which a thief has passed an honest write without the one before.
func withGapSetAside(t *testing.T) (g *rig, voter *Link) {
	g = newLaptop(t)
	g.say(g.greeted(thief), wire.Writes{honestWrite(7, 2)})
	voter = g.inTouch()
	if g.passWithBeacons(setAsideWithin, voter, 0); !g.report().Bogus(honestWrite(7, 2).Name) || g.report().Status().Tentative > 0 {
		t.Fatal("the write is not set aside")
	}
	return g, voter
}

func TestOriginWhoseWriteWasWithheldLosesNothing(t *testing.T) {
	g, voter := withGapSetAside(t)
	writes := wire.Writes{honestWrite(7, 1), honestWrite(7, 2), honestWrite(8, 3), honestWrite(7, 4)}
	g.say(g.greeted(server), wire.Writes{writes[0]}, writes[2:])
	if ids := g.offeredOn(voter); !slices.Equal(ids, idsIn(writes)) {
		t.Errorf("once the gap is filled, and two more of its writes are parked, the voter is offered %v", ids)
	}
}

// The gap may be a commit after all, and this may be the write's last copy.
func TestNoWriteIsBogusWhileCommitsMayBeMissing(t *testing.T) {
	g, voter := withGapSetAside(t)
	if g.say(voter, wire.Status{Commit: 1, Hops: 1, Primary: office.Name}); g.report().Bogus(honestWrite(7, 2).Name) {
		t.Error("retire would not wait for it")
	}
}

// The receiver may have the missing commits, and passes each message on before it reads the next.
func TestParkedWritesTravelInTheirTurn(t *testing.T) {
	write := func(stream bayou.Stream, seq uint64, stamp bayou.Stamp) *bayou.Write {
		return &bayou.Write{Name: bayou.Name{Stream: stream, Seq: seq}, Stamp: stamp, ID: fmt.Sprint(stamp), Body: cancelBody}
	}
	g := newLaptop(t)
	from := g.say(g.greeted(server),
		wire.Writes{write(7, 1, 10), write(7, 2, 40), write(7, 3, 60)},
		wire.Writes{write(8, 5, 30), write(8, 7, 50), write(9, 5, 20)})
	want := []string{"10", "20", "30", "40", "50", "60"}

	to := g.greeted(neighbour)
	if ids := g.offeredOn(to); !slices.Equal(ids, want) {
		t.Errorf("a link is offered %v", ids)
	}
	var carried []string
	for m, err := range must(Courier{g.Replica}.Ship("", nil)).Messages() {
		g.must(err)
		carried = append(carried, idsIn(m)...)
	}
	if !slices.Equal(carried, want) {
		t.Errorf("a file holds %v", carried)
	}
	g.say(from, wire.Writes{write(8, 6, 45)})
	if ids := g.offeredOn(to); !slices.Contains(ids, "45") {
		t.Errorf("after a gap among the parked writes was filled, a link is offered %v", ids)
	}
}

// Parked writes never commit, so not even a revocation would clear them out.
func TestAVoterKeepsNothingOfWritesThatFollowNothing(t *testing.T) {
	g, w := newVoterAmong(t), honestWrite(7, 2)
	g.run()
	g.say(g.greeted(thief), wire.Writes{w})
	if g.pass(time.Second, nil); g.db.log.Lacks(w.Name) || g.report().Bogus(w.Name) {
		t.Fatal("it gave the gap no time")
	}
	if g.pass(setAsideWithin+topology.BeaconEvery, nil); !g.db.log.Lacks(w.Name) || !g.report().Bogus(w.Name) {
		t.Error("the write is still in memory, or retire would wait for it")
	}
	if g.restart(); !g.db.log.Lacks(w.Name) || g.db.isOld() {
		t.Error("the write is still on disk, or the folder seems old without it")
	}
}

func TestARevokedThiefsParkedWritesAreDropped(t *testing.T) {
	log, g := newTestPrimary(), newLaptop(t)
	revoke := booking.Request{Op: booking.Revoke, By: schema.Author{Name: "ada", Rights: schema.Admin}, Revocation: schema.Revocation{Replica: keyOf(thief.Name)}}
	log.Accept("ada:1", revoke.Encode(), time.Unix(1e9, 0))
	link, honest := g.greeted(thief), honestWrite(7, 2)
	g.say(link, wire.Writes{honest})
	var last bayou.Name
	for seq := range uint64(40) { // more pieces than are deleted one by one, up to the end of the numbers
		last = bayou.Name{Stream: 100, Seq: math.MaxUint64 - 78 + 2*seq}
		g.say(link, wire.Writes{{Name: last, ID: "parked:1", Body: cancelVia(thief.Name)}})
		must(g.Tail.Flush())
	}
	voter := g.say(g.inTouch(), wire.Commits{Block: log.commitAll()[0]})
	if g.passWithBeacons(2*setAsideWithin, voter, 1); !g.report().Bogus(last) {
		t.Error("retire would wait for them")
	}
	if g.restart(); !g.db.log.Lacks(last) || g.db.isOld() {
		t.Error("they are still here after a restart, or the folder seems old without them")
	}
	if g.db.log.Lacks(honest.Name) {
		t.Error("another replica's write has gone with them")
	}
}

func TestWritesThatAreSetAsideHaveACeiling(t *testing.T) {
	g := newLaptop(t)
	large := booking.Request{Op: booking.Cancel, Booking: "e41:1", WriteNote: strings.Repeat("x", 4000)}
	flood, body := make(wire.Writes, 5000), large.Encode()
	for i := range flood {
		flood[i] = &bayou.Write{Name: bayou.Name{Stream: bayou.Stream(100 + i%10), Seq: uint64(9 + i)}, ID: "parked:1", Body: body}
	}
	g.say(g.greeted(thief), flood)
	g.passWithBeacons(setAsideWithin, g.inTouch(), 0)
	if g.restart(); !g.db.log.Lacks(flood[0].Name) || g.db.isOld() {
		t.Error("20 MB of them are still here after a restart, or the folder seems old without them")
	}
}
