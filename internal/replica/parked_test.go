package replica

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/internal/antientropy"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

// longGap is many sweeps and beacons long.
const longGap = 30 * time.Second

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
}

// expectOwed fails unless a replica keeps a write, counts it, tells the voters of it, sends it, and would not retire.
func (g *rig) expectOwed(when string, w *bayou.Write) {
	g.t.Helper()
	waiting, _ := antientropy.Backlog(g.db.log)
	s, left, sent := g.report().Status(), g.report().Unsettled([]bayou.Name{w.Name}), g.offeredOn(g.greeted(neighbour))
	if g.db.log.Lacks(w.Name) || s.Tentative != 1 || s.OldestTentative == 0 || waiting != 1 || left != 1 || !slices.Equal(sent, []string{w.ID}) {
		g.t.Errorf("%s, it counts %d since %v, reports %d, would have retire wait for %d, and sends %v", when, s.Tentative, s.OldestTentative, waiting, left, sent)
	}
}

func TestAParkedWriteIsOwedUntilItsIDHasAResult(t *testing.T) {
	for name, wait := range map[string]func(g *rig){
		"cut off":            func(g *rig) { g.pass(3*longGap, nil) },
		"on a laptop's word": func(g *rig) { g.passWithBeacons(3*longGap, g.hear(thief, allIsWell), 0) },
		"in touch":           func(g *rig) { g.passWithBeacons(3*longGap, g.inTouch(), 0) },
		"behind the beacons": func(g *rig) { g.passWithBeacons(3*longGap, g.inTouch(), 1) },
	} {
		g, w := newLaptop(t), honestWrite(7, 2)
		g.say(g.greeted(server), wire.Writes{w})
		wait(g)
		g.restart()
		wait(g)
		g.expectOwed(name, w)
	}
}

// resultsFor returns the commits that a primary makes of some writes.
func resultsFor(writes ...*bayou.Write) (commits []wire.Message, last bayou.CSN) {
	log := newTestPrimary()
	log.Park(writes)
	for _, b := range log.commitAll() {
		commits, last = append(commits, wire.Commits{Block: b}), b.Last()
	}
	return commits, last
}

func TestAParkedWriteGoesOnceItsIDHasAResult(t *testing.T) {
	g, answered, owed := newLaptop(t), honestWrite(7, 2), honestWrite(7, 3)
	commits, last := resultsFor(answered)
	g.say(g.greeted(server), wire.Writes{answered, owed})
	g.passWithBeacons(longGap, g.say(g.inTouch(), commits...), last)
	if g.restart(); g.db.isOld() {
		t.Error("the folder seems old without it")
	}
	g.passWithBeacons(longGap, g.inTouch(), last)
	g.expectOwed("with a result for the first of two", owed)
}

// The write may be a retry whose gap is a commit. Its sender would not send it again on that link.
func TestAParkedRetryStaysWhileCommitsAreOnTheirWay(t *testing.T) {
	g, retry := newLaptop(t), honestWrite(7, 2)
	commits, last := resultsFor(retry)
	voter := g.say(g.inTouch(), commits...)
	g.say(voter, wire.Status{Commit: last + 1, Hops: 1, Primary: office.Name})
	g.say(g.greeted(server), wire.Writes{retry})
	if g.pass(5*sweepEvery, nil); !g.start.ready || g.db.log.Lacks(retry.Name) {
		t.Errorf("it has dropped the write, or serves no reads (%t)", !g.start.ready)
	}
}

// parkBehindACommit gives a laptop a retry that has its result, an express copy and a later write. Each follows a write that it lacks.
func parkBehindACommit(t *testing.T) (g *rig, voter *Link, last bayou.CSN, parked wire.Writes) {
	g, log, first := newLaptop(t), newTestPrimary(), honestWrite(6, 1)
	log.Accept(first.ID, first.Body, time.Unix(1e9, 0))
	voter = g.inTouch()
	for _, b := range log.commitAll() {
		g.say(voter, wire.Commits{Block: b})
	}
	last = g.db.head()
	g.passWithBeacons(longGap, voter, last)
	retry, express := honestWrite(20, 2), honestWrite(21, 3)
	retry.ID = first.ID
	request := booking.Request{Op: booking.Cancel, Booking: "e41:1", Urgent: true}
	if express.Body = request.Encode(); !booking.IsUrgent(express) {
		t.Fatal("the write is no express copy")
	}
	parked = wire.Writes{retry, express, honestWrite(20, 4)}
	g.drop(g.say(g.greeted(server), parked))
	return g, voter, last, parked
}

// Without the retry its stream would have a gap at the primary, and later writes would pass the express copy.
func TestAReplicaThatMayLackCommitsDropsNoParkedWrite(t *testing.T) {
	for name, wait := range map[string]func(g *rig, voter *Link, last bayou.CSN){
		"cut off":                func(g *rig, voter *Link, _ bayou.CSN) { g.drop(voter); g.pass(longGap, nil) },
		"with a link that hangs": func(g *rig, _ *Link, _ bayou.CSN) { g.pass(5*sweepEvery, nil) },
		"behind the beacons":     func(g *rig, voter *Link, last bayou.CSN) { g.passWithBeacons(longGap, voter, last+1) },
		"with a neighbour's old beacons": func(g *rig, voter *Link, last bayou.CSN) {
			g.drop(voter)
			g.passWithBeacons(longGap, g.hear(thief, wire.Status{Hops: topology.NoRoute}), last)
		},
	} {
		g, voter, last, parked := parkBehindACommit(t)
		wait(g, voter, last)
		if ids := g.offeredOn(g.greeted(neighbour)); !slices.Equal(ids, idsIn(parked)) {
			t.Errorf("%s, it passes on only %v", name, ids)
		}
	}
}

func TestBeaconsShowThatAGapIsNoCommit(t *testing.T) {
	g, voter, last, parked := parkBehindACommit(t)
	g.passWithBeacons(longGap, voter, last)
	g.expectOwed("having caught up", parked[2])
}

// A camp that gets its commits in files hears no beacon.
func TestACopyShowsThatAGapIsNoCommit(t *testing.T) {
	g, w := newLaptop(t), honestWrite(7, 2)
	commits, _ := resultsFor(w)
	g.say(g.greeted(server), wire.Writes{w})
	g.drop(g.say(g.inTouch(), commits...))
	if g.pass(longGap, nil); !g.db.log.Lacks(w.Name) {
		t.Error("the write is still here")
	}
}

func TestOriginWhoseWriteWasWithheldLosesNothing(t *testing.T) {
	g := newLaptop(t)
	g.say(g.greeted(thief), wire.Writes{honestWrite(7, 2)})
	g.passWithBeacons(longGap, g.inTouch(), 0)
	writes := wire.Writes{honestWrite(7, 1), honestWrite(7, 2), honestWrite(8, 3), honestWrite(7, 4)}
	g.say(g.greeted(server), wire.Writes{writes[0]}, writes[2:])
	if ids := g.offeredOn(g.greeted(neighbour)); !slices.Equal(ids, idsIn(writes)) {
		t.Errorf("once the gap is filled, and two more of its writes are parked, a peer is offered %v", ids)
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

func TestAVoterKeepsNothingOfWritesThatFollowNothing(t *testing.T) {
	g, w := newVoterAmong(t), honestWrite(7, 2)
	g.run()
	g.say(g.greeted(thief), wire.Writes{w})
	if g.pass(longGap, nil); g.report().CommitOf(w.ID) == 0 || !g.db.log.Lacks(w.Name) || g.report().Unsettled([]bayou.Name{w.Name}) > 0 {
		t.Error("the write has no result, or is still in memory, or retire would wait for it")
	}
	if g.restart(); !g.db.log.Lacks(w.Name) || g.db.isOld() {
		t.Error("the write is still on disk, or the folder seems old without it")
	}
}

// Such writes leave their ids free.
func TestARevokedThiefsParkedWritesAreDropped(t *testing.T) {
	log, g := newTestPrimary(), newLaptop(t)
	revoke := booking.Request{Op: booking.Revoke, By: schema.Author{Name: "ada", Rights: schema.Admin}, Revocation: schema.Revocation{Replica: keyOf(thief.Name)}}
	log.Accept("ada:1", revoke.Encode(), time.Unix(1e9, 0))
	blocks := log.commitAll()
	link, honest := g.greeted(thief), honestWrite(7, 2)
	g.say(link, wire.Writes{honest})
	var last bayou.Name
	for seq := range uint64(40) { // more pieces than are deleted one by one, up to the end of the numbers
		last = bayou.Name{Stream: 100, Seq: math.MaxUint64 - 78 + 2*seq}
		w := &bayou.Write{Name: last, ID: fmt.Sprint("parked:", seq), Body: cancelVia(thief.Name)}
		g.say(link, wire.Writes{w})
		log.Park([]*bayou.Write{w})
		must(g.Tail.Flush())
	}
	voter := g.inTouch()
	for _, b := range append(blocks, log.commitAll()...) {
		g.say(voter, wire.Commits{Block: b})
	}
	if _, taken := g.db.log.Tables().Lookup("parked:39"); taken || g.db.head() != 41 {
		t.Fatalf("of %d commits, the last has taken its id: %t", g.db.head(), taken)
	}
	if g.passWithBeacons(longGap, voter, g.db.head()); g.report().Unsettled([]bayou.Name{last}) > 0 {
		t.Error("retire would wait for them")
	}
	if g.restart(); !g.db.log.Lacks(last) || g.db.isOld() {
		t.Error("they are still here after a restart, or the folder seems old without them")
	}
	if g.db.log.Lacks(honest.Name) {
		t.Error("another replica's write has gone with them")
	}
}

func TestAFloodBehindGapsEndsLikeAnyOther(t *testing.T) {
	g := newLaptop(t)
	large := booking.Request{Op: booking.Cancel, Booking: "e41:1", WriteNote: strings.Repeat("x", 4000)}
	flood, body := make(wire.Writes, 5000), large.Encode()
	for i := range flood {
		flood[i] = &bayou.Write{Name: bayou.Name{Stream: bayou.Stream(100 + i%10), Seq: uint64(9 + i)}, ID: fmt.Sprint("parked:", i%4000), Body: body}
	}
	g.say(g.greeted(thief), flood)
	if g.passWithBeacons(2*longGap, g.inTouch(), 0); g.report().Status().Tentative != len(flood) {
		t.Fatal("it has given some up without a result")
	}
	commits, last := resultsFor(flood...)
	g.passWithBeacons(longGap, g.say(g.inTouch(), commits...), last)
	if g.restart(); g.db.log.ParkedCount() > 0 || g.db.isOld() {
		t.Error("20 MB of them are still here after a restart, or the folder seems old without them")
	}
}
