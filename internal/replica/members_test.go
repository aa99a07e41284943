package replica

import (
	"math"
	"slices"
	"testing"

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
