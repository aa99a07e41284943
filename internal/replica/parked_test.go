package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

// offeredOn returns the IDs of the writes, parked or not, that a link is sent next.
func (g *rig) offeredOn(l *Link) (ids []string) {
	for range 4 {
		g.pass(time.Second, nil)
		for _, m := range g.Outbox(l).Messages {
			ids = append(ids, idsIn(m)...)
		}
	}
	return ids
}

func idsIn(m wire.Message) (ids []string) {
	writes, _ := m.(wire.Writes)
	parked, _ := m.(wire.Parked)
	for _, w := range slices.Concat([]*bayou.Write(parked), writes) {
		ids = append(ids, w.ID)
	}
	return ids
}

// A later write may depend on a parked one, and must not commit before it. The simulation
// seldom gets there.
func TestNothingGoesToAVoterWhileAWriteIsParked(t *testing.T) {
	g, err := newRig(t, nil, []byte("[]"))
	if err != nil {
		t.Fatal(err)
	}
	neighbour := g.greeted(wire.Member{Name: "neighbour", Site: "here", Role: wire.Laptop})
	write := func(id string, seq uint64) *bayou.Write {
		return &bayou.Write{Name: bayou.Name{Stream: 7, Seq: seq}, Stamp: bayou.Stamp(seq), ID: id, Body: cancelBody}
	}
	g.must(g.Receive(neighbour, wire.Parked{write("parked:1", 2)}))
	_, err = g.Submit(new(Session), []Submission{{ID: "later:1", Body: cancelBody}})
	g.must(err)

	voter := g.greeted(wire.Member{Name: "voter", Site: "office", Role: wire.Voter})
	g.must(g.Receive(voter, wire.Status{Primary: "voter"}))
	if ids := g.offeredOn(voter); len(ids) > 0 {
		t.Fatalf("offered %v to a voter while a write is parked", ids)
	}
	other := g.greeted(wire.Member{Name: "other", Site: "here", Role: wire.Laptop})
	if ids, want := g.offeredOn(other), []string{"parked:1", "later:1"}; !slices.Equal(ids, want) {
		t.Fatalf("offered %v in the camp, want %v", ids, want)
	}

	g.must(g.Receive(voter, wire.Writes{write("missing:1", 1)}))
	if ids, want := g.offeredOn(voter), []string{"parked:1", "later:1"}; !slices.Equal(ids, want) {
		t.Fatalf("offered %v once nothing was parked, want %v", ids, want)
	}
}

func TestWriteParkedInVainDelaysOnlyOneReturn(t *testing.T) {
	g, err := newRig(t, nil, []byte("[]"))
	if err != nil {
		t.Fatal(err)
	}
	thief := g.greeted(wire.Member{Name: "thief", Site: "here", Role: wire.Laptop})
	g.must(g.Receive(thief, wire.Parked{{Name: bayou.Name{Stream: 7, Seq: 9}, ID: "parked:1", Body: cancelBody}}))
	for id, wait := range []time.Duration{parkedPatience, 0} {
		_, err = g.Submit(new(Session), []Submission{{ID: fmt.Sprint("own:", id), Body: cancelBody}})
		g.must(err)
		voter := g.greeted(wire.Member{Name: "voter", Site: "office", Role: wire.Voter})
		g.must(g.Receive(voter, wire.Status{Primary: "voter"}))
		g.Effects()
		g.pass(wait, nil)
		if ids := g.offeredOn(voter); !slices.Contains(ids, fmt.Sprint("own:", id)) {
			t.Fatalf("offered %v after %v", ids, wait)
		}
		g.Close(voter)
		g.Effects()
	}
}

func TestThiefsParkedWritesCostOneWaitInAll(t *testing.T) {
	g := newLaptop(t)
	park := func(origin string, stream bayou.Stream) {
		w := &bayou.Write{Name: bayou.Name{Stream: stream, Seq: 9}, ID: "parked:1", Body: cancelVia(origin)}
		g.must(g.Receive(g.greeted(thief), wire.Parked{w}))
	}
	// returnAfterParking returns how long a new write waits once the camp is in touch again.
	returnAfterParking := func(origin string, stream bayou.Stream) time.Duration {
		park(origin, stream)
		own, began := fmt.Sprint("own:", stream), g.now
		must(g.Submit(new(Session), []Submission{{ID: own, Body: cancelBody}}))
		voter := g.greeted(office)
		defer g.Effects()
		defer g.Close(voter)
		g.must(g.Receive(voter, wire.Status{Primary: office.Name}))
		for {
			waited := g.now - began
			ids := g.offeredOn(voter)
			if slices.Contains(ids, "parked:1") {
				t.Fatal("a voter is sent a parked write, and will hang up")
			}
			if slices.Contains(ids, own) {
				return waited
			}
		}
	}
	if waited := returnAfterParking(thief.Name, 100); waited < parkedPatience*3/4 {
		t.Errorf("the first was waited for for only %v", waited)
	}
	if waited := returnAfterParking(thief.Name, 101); waited > 0 {
		t.Errorf("a second cost %v", waited)
	}

	g.restart()
	if waited := returnAfterParking(thief.Name, 102); waited > 0 {
		t.Errorf("after a restart they cost %v", waited)
	}
	voter := g.inTouch()
	if !g.Bogus(bayou.Name{Stream: 100, Seq: 9}) {
		t.Error("after a restart, retire would wait for the first")
	}
	g.Close(voter)
	g.Effects()
	if waited := returnAfterParking("honest", 103); waited < parkedPatience*3/4 {
		t.Errorf("another origin's was waited for for only %v", waited)
	}
}

func TestLaptopsWordMakesNoParkedWriteBogus(t *testing.T) {
	g, name := newLaptop(t), bayou.Name{Stream: 7, Seq: 9}
	l := g.greeted(thief)
	g.must(g.Receive(l, wire.Parked{{Name: name, ID: "parked:1", Body: cancelVia("honest")}}))
	g.must(g.Receive(l, wire.Status{Hops: 2, Primary: office.Name}))
	for g.now < 3*parkedPatience {
		g.run()
	}
	if g.Bogus(name) {
		t.Error("retire would not wait for it")
	}
}

// inTouch returns a link to a voter that says that no commit is missing.
func (g *rig) inTouch() *Link { return g.hear(office, wire.Status{Hops: 1, Primary: office.Name}) }

func honestWrite(stream bayou.Stream, seq uint64) *bayou.Write {
	return &bayou.Write{Name: bayou.Name{Stream: stream, Seq: seq}, Stamp: bayou.Stamp(seq), ID: fmt.Sprint("honest:", stream, "-", seq), Body: cancelVia("honest")}
}

func TestOwnPauseIsNoWaitForAParkedWrite(t *testing.T) {
	g := newLaptop(t)
	g.must(g.Receive(g.greeted(server), wire.Parked{honestWrite(7, 2)}))
	must(g.Submit(new(Session), []Submission{{ID: "later:1", Body: cancelBody}}))
	voter := g.inTouch()
	g.pass(time.Second, nil)

	g.now += time.Hour
	if ids := g.offeredOn(voter); len(ids) > 0 {
		t.Errorf("on waking it offered %v, ahead of a parked write", ids)
	}
	if g.pass(time.Second, nil); !g.log.HasParked() || len(g.parking.defaulters) > 0 {
		t.Errorf("it has given the write up, and the defaulters are %v", g.parking.defaulters)
	}
}

func TestOriginWhoseWriteWasWithheldIsAcquitted(t *testing.T) {
	g := newLaptop(t)
	relay, voter := g.greeted(thief), g.inTouch()
	g.must(g.Receive(relay, wire.Parked{honestWrite(7, 2)}))
	if g.pass(parkedPatience+acquitEvery, nil); len(g.parking.defaulters) != 1 {
		t.Fatalf("while the gap lasts the defaulters are %v", g.parking.defaulters)
	}

	g.must(g.Receive(voter, wire.Writes{honestWrite(7, 1)}))
	g.pass(acquitEvery, nil)
	for _, when := range []string{"before", "after"} {
		if g.must(g.Receive(g.greeted(server), wire.Parked{honestWrite(8, 2)})); !g.log.HasParked() {
			t.Errorf("%s a restart, its next parked write is given up at once", when)
		}
		g.restart()
	}
}

// A defaulter's write may be parked for good reason, and this may be its last copy.
func TestNoWriteIsBogusWhileCommitsMayBeMissing(t *testing.T) {
	g := newLaptop(t)
	relay, voter := g.greeted(thief), g.inTouch()
	g.must(g.Receive(relay, wire.Parked{honestWrite(7, 2)}))
	g.pass(parkedPatience+time.Second, nil)

	g.must(g.Receive(voter, wire.Status{Commit: 1, Hops: 1, Primary: office.Name}))
	w := honestWrite(8, 2)
	if g.must(g.Receive(relay, wire.Parked{w})); g.Bogus(w.Name) {
		t.Error("retire would not wait for it")
	}
}

func (g *rig) restart() {
	must(g.tail.Flush())
	g.Replica = must(New(g.cfg, g.tail, g.history))
	g.must(g.Loaded())
}

// The receiver may have the missing commits, and passes each message on before it reads the next.
func TestParkedWritesTravelInTheirTurn(t *testing.T) {
	write := func(stream bayou.Stream, seq uint64, stamp bayou.Stamp) *bayou.Write {
		return &bayou.Write{Name: bayou.Name{Stream: stream, Seq: seq}, Stamp: stamp, ID: fmt.Sprint(stamp), Body: cancelBody}
	}
	g := newLaptop(t)
	from := g.greeted(server)
	g.must(g.Receive(from, wire.Writes{write(7, 1, 10), write(7, 2, 40), write(7, 3, 60)}))
	g.must(g.Receive(from, wire.Parked{write(8, 5, 30), write(8, 7, 50), write(9, 5, 20)}))
	want := []string{"10", "20", "30", "40", "50", "60"}

	to := g.greeted(neighbour)
	if ids := slices.Concat(g.offeredOn(to), g.offeredOn(to)); !slices.Equal(ids, want) {
		t.Errorf("a link is offered %v", ids)
	}
	var carried []string
	for m, err := range must(g.Ship("", nil)).Messages() {
		g.must(err)
		carried = append(carried, idsIn(m)...)
	}
	if !slices.Equal(carried, want) {
		t.Errorf("a file holds %v", carried)
	}
	g.must(g.Receive(from, wire.Parked{write(8, 6, 45)}))
	if ids := g.offeredOn(to); !slices.Contains(ids, "45") {
		t.Errorf("after a gap among the parked writes was filled, a link is offered %v", ids)
	}
}
