package replica

import (
	"math"
	"slices"
	"testing"

	"emberline/internal/wire"
)

// Nothing outbids the highest date, so the voters would never find each other again.
func TestCampServerCannotHideOneVoterFromAnother(t *testing.T) {
	g := must(newRig(t, []string{"self", office.Name}, []byte("[]")))
	g.learn(office)
	moved, lie := server, office
	moved.Addr, moved.Since = "a new address", 1
	lie.Addr, lie.Since = "nowhere", math.MaxInt64
	g.opened(wire.Hello{Self: server}, wire.Members{List: []wire.Member{moved, lie}})
	if known := g.acquaintances(); !slices.Contains(known, office) || !slices.Contains(known, moved) || slices.Contains(known, lie) {
		t.Errorf("the voter knows %v", known)
	}
}
