package auth

import (
	"testing"

	"emberline/internal/commit"
	"emberline/internal/state"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

func keyOf(name string) trust.KeyID { return trust.KeyIDOf([]byte(name)) }

func TestRelayedRosterLetsRevokedVotersInOnlyIfTheyAreAMajority(t *testing.T) {
	b := Barred{relayed: commit.Roster{Epoch: 2}}
	for _, name := range []string{"a", "b", "c"} {
		b.relayed.Voters = append(b.relayed.Voters, commit.Voter{Name: name, Key: keyOf(name)})
	}
	barred := func(name string) bool {
		return b.Replica(Key{Name: name, Role: wire.Voter, Credential: state.Credential{ID: keyOf(name)}})
	}
	revoke := func(name string) {
		r := state.Revoked{ID: name}
		r.Replica = keyOf(name)
		b.final.Add(r)
	}
	if revoke("a"); !barred("a") {
		t.Error("one revoked voter of three is let in, though it may have been removed since")
	}
	revoke("b")
	if revoke("ousted"); barred("a") || !barred("ousted") {
		t.Errorf("with two of three revoked, barred are a member: %t, an outsider: %t", barred("a"), barred("ousted"))
	}
	if b.roster.Epoch = 3; !barred("a") {
		t.Error("the server's word counts for more than a voter's later one")
	}
}
