package partner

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
