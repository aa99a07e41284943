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
		g.now += time.Second
		g.Effects()
		for _, m := range g.Outbox(l).Messages {
			writes, _ := m.(wire.Writes)
			parked, _ := m.(wire.Parked)
			for _, w := range slices.Concat([]*bayou.Write(parked), writes) {
				ids = append(ids, w.ID)
			}
		}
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
		g.now += wait
		g.Tick()
		if ids := g.offeredOn(voter); !slices.Contains(ids, fmt.Sprint("own:", id)) {
			t.Fatalf("offered %v after %v", ids, wait)
		}
		g.Close(voter)
		g.Effects()
	}
}
