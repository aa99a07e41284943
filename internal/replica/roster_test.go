package replica

import (
	"testing"

	"emberline/internal/commit"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

func TestRosterIsBelievedOnlyFromVotersNotRemoved(t *testing.T) {
	for _, voters := range [][]string{nil, {"self", "kept", "ousted"}} {
		g, err := newRig(t, voters, nil)
		g.must(err)
		tell := func(from string, role wire.Role, epoch uint64) error {
			roster := commit.Roster{Epoch: epoch, Voters: []commit.Voter{{Name: "kept", Key: keyOf("kept")}}, Removed: []trust.KeyID{keyOf("ousted")}}
			return g.Receive(g.greeted(wire.Member{Name: from, Site: "here", Role: role}), wire.Roster(roster.Encode()))
		}
		g.must(tell("kept", wire.Voter, 2))
		g.must(tell("ousted", wire.Voter, 3))
		if tell("server", wire.Camp, 4) == nil || tell("laptop", wire.Laptop, 5) == nil {
			t.Error("a replica that is no voter may tell of rosters")
		}
		if got := g.Roster().Epoch; got != 2 {
			t.Errorf("among the voters %q, it believes roster %d", voters, got)
		}
	}
}
