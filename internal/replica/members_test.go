package replica

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"emberline/internal/replica/notes"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

// Nothing outbids the highest date, so the voters would never find each other again.
func TestCampServerCannotHideOneVoterFromAnother(t *testing.T) {
	g := newVoterAmong(t, office.Name)
	g.members.learn(office)
	moved, lie := server, office
	moved.Addr, moved.Since = "a new address", 1
	lie.Addr, lie.Since = "nowhere", math.MaxInt64
	g.opened(wire.Hello{Self: server}, wire.Config{Members: []wire.Member{moved, lie}})
	if known := g.members.dir.All(); !slices.Contains(known, office) || !slices.Contains(known, moved) || slices.Contains(known, lie) {
		t.Errorf("the voter knows %v", known)
	}
}

// notesOf returns the notes whose names begin with a list's.
func notesOf(g *rig, list string) map[string]string {
	notes := map[string]string{}
	for _, name := range g.Tail.NotesFrom(list) {
		notes[name] = string(g.Tail.Note(name))
	}
	return notes
}

func TestANewKeyCostsNoMoreSavingAmongMoreKeys(t *testing.T) {
	perKey := map[int]int{}
	for _, n := range []int{200, 800} {
		g, saved := newVoterAmong(t), 0
		for i := range n {
			before := notesOf(g, notes.Keys)
			g.step(Enrolled{Key: certified(wire.Member{Name: fmt.Sprint("truck-", 1000+i), Role: wire.Laptop})})
			for name, note := range notesOf(g, notes.Keys) {
				if note != before[name] && i >= notes.WholeListMax {
					saved += len(note)
				}
			}
		}
		perKey[n] = saved / (n - notes.WholeListMax)
		g.work()
		if g.restart(); len(g.members.keys) != n+1 {
			t.Errorf("after a restart it has %d of %d keys", len(g.members.keys), n+1)
		}
	}
	if perKey[800] > perKey[200]*3/2 {
		t.Errorf("bytes saved for each key, by their number: %v", perKey)
	}
}

func TestALinkOpensWithOtherCampsOnlyIfThePeerLacksAny(t *testing.T) {
	for _, n := range []int{3, 200} {
		g, truck := newVoterAmong(t), wire.Member{Name: "truck", Site: "truck", Role: wire.Laptop}
		for i := range n {
			g.greeted(wire.Member{Name: fmt.Sprint("server-", i), Site: fmt.Sprint("camp-", i), Role: wire.Camp})
			g.greeted(wire.Member{Name: fmt.Sprint("truck-", i), Site: fmt.Sprint("truck-", i), Role: wire.Laptop})
		}
		g.work()
		g.restart()
		dir := topology.NewDirectory(truck, nil)
		told := func() int {
			members := only[wire.Config](g.sent(g.opened(wire.Hello{Self: truck, Camps: dir.CampsSum()})))[0].Members
			dir.Learn(members)
			return len(members)
		}
		if first, again := told(), told(); first != n+1 || again != 1 {
			t.Errorf("among %d camps and as many trucks, a truck is told of %d members, and then of %d", n, first, again)
		}
		g.greeted(wire.Member{Name: "server-0", Site: "camp-0", Addr: "moved", Role: wire.Camp, Since: 1})
		if told(); dir.CampsSum() != g.members.dir.CampsSum() || !dir.KnowsAddr("moved") {
			t.Error("it is not told that a camp has moved")
		}
	}
}
