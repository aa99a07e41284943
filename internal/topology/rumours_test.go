package topology

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"emberline/internal/wire"
)

func TestRumoursAddAddressesAndHideNone(t *testing.T) {
	d := NewDirectory(cast["a2"], everybody)
	lies := []wire.Member{{Name: "a2", Since: math.MaxInt64}, {Name: "v9", Role: wire.Voter, Addr: "a false voter"}}
	for _, name := range []string{"a-server", "v1"} {
		moved := cast[name]
		moved.Addr, moved.Since = "new "+name, math.MaxInt64
		lies = append(lies, moved)
	}
	lies = append(lies, wire.Member{Name: "a-better-server", Site: "a", Role: wire.Camp, Addr: "a false server"})
	d.Overhear(lies)

	dials, _ := run(NewPolicy(d, nil, rand.New(rand.NewPCG(1, 1)), 0), false, []Link{linkTo("a1", 2, true)})
	if want := []string{"a false server", "a-server", "new a-server"}; !slices.Equal(dials, want) {
		t.Errorf("dialed %q, want %q", dials, want)
	}
	if facts := NewDirectory(cast["a2"], everybody).All(); !slices.Equal(d.All(), facts) || slices.ContainsFunc(d.Rumours(), isVoter) {
		t.Errorf("the facts are now %v, and the rumours %v", d.All(), d.Rumours())
	}
}

func TestRumoursAreBounded(t *testing.T) {
	d := NewDirectory(cast["a2"], nil)
	for i := range 2 * rumoursMax {
		d.Overhear([]wire.Member{{Name: fmt.Sprint(i), Role: wire.Camp}})
	}
	if got := len(d.Rumours()); got != rumoursMax {
		t.Errorf("%d rumours are kept", got)
	}
}

// News is passed on, and peers hang up on a message that is too large.
func TestNewsHasOneRecordForEachName(t *testing.T) {
	self := cast["a2"]
	d := NewDirectory(self, nil)
	var flood []wire.Member
	for i := range int64(wire.ListMax / 2) {
		flood = append(flood, wire.Member{Name: self.Name, Since: 2*i + 1}, wire.Member{Name: "a9", Site: self.Site, Since: i})
	}
	news := d.Overhear(flood)
	if want := []wire.Member{d.Self(), flood[len(flood)-1]}; !slices.Equal(news, want) {
		t.Errorf("%d records are news, want only %v", len(news), want)
	}
}

func TestRumourCannotRaiseTheRankOfALinkedLaptop(t *testing.T) {
	link := Link{Peer: wire.Member{Name: "a-liar", Site: "a", Role: wire.Laptop}, Known: true, Hops: 2}
	for self, wanted := range map[string]string{"a-server": "v1", "a2": "a-server"} {
		d := NewDirectory(cast[self], everybody)
		d.Overhear([]wire.Member{{Name: "a-liar", Site: "a", Role: wire.Camp}})
		if dials, _ := run(NewPolicy(d, nil, rand.New(rand.NewPCG(1, 1)), 0), false, []Link{link}); !slices.Contains(dials, wanted) {
			t.Errorf("%s dialed only %q", self, dials)
		}
	}
}

func TestNoNeighbourIsSoughtAtAVotersAddress(t *testing.T) {
	d := NewDirectory(cast["a2"], everybody)
	d.Overhear([]wire.Member{{Name: "a-ghost", Site: "a", Role: wire.Camp, Addr: "v1"}})
	if dials, _ := run(NewPolicy(d, nil, rand.New(rand.NewPCG(1, 1)), 0), false, []Link{linkTo("a-server", 2, true)}); len(dials) > 0 {
		t.Errorf("dialed %q", dials)
	}
}

func TestThiefCannotClaimTheAddressThatANewLaptopJoins(t *testing.T) {
	thief := wire.Member{Name: "a1", Site: "a", Role: wire.Laptop, Addr: "a-server"}
	p := NewPolicy(NewDirectory(cast["a2"], []wire.Member{thief}), []string{"a-server"}, rand.New(rand.NewPCG(1, 1)), 0)
	if dials, _ := run(p, false, []Link{{Peer: thief, Known: true, Hops: 2}}); !slices.Contains(dials, "a-server") {
		t.Errorf("dialed only %q", dials)
	}
}

func TestLaptopTriesAVoterItselfWhenItsHubReportsNoWayOut(t *testing.T) {
	d := NewDirectory(cast["a2"], everybody)
	for i := range 1000 { // so that no visit is likely to find one
		d.Learn([]wire.Member{{Name: fmt.Sprint("a3-", i), Site: "a", Role: wire.Laptop, Addr: "a neighbour"}})
	}
	dials, _ := run(NewPolicy(d, nil, rand.New(rand.NewPCG(1, 1)), 0), true, []Link{linkTo("a1", NoRoute, false)})
	if !slices.ContainsFunc(dials, func(addr string) bool { return isVoter(cast[addr]) }) {
		t.Errorf("dialed only %q", dials)
	}
}
