package auth

import (
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/commit"
	"emberline/internal/schema"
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
		return b.Replica(Key{Name: name, Role: wire.Voter, Credential: schema.Credential{ID: keyOf(name)}})
	}
	revoke := func(name string) {
		r := schema.Revoked{ID: name}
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

func TestARevokedVotersFilesAreRefusedWhateverTheRoster(t *testing.T) {
	key := Key{Name: "a", Role: wire.Voter, Credential: schema.Credential{ID: keyOf("a")}}
	b := Barred{roster: commit.Roster{Epoch: 1, Voters: []commit.Voter{{Name: "a", Key: key.ID}}}}
	if b.final.Add(schema.Revoked{Revocation: schema.Revocation{Replica: key.ID}}); !b.File(key) {
		t.Error("its file is taken")
	}
}

func TestARevocationThatLosesItsClientLapses(t *testing.T) {
	victim := schema.Author{Token: schema.Credential{ID: keyOf("token")}}
	revoke := booking.Request{Op: booking.Revoke, By: schema.Author{Name: "chief", Rights: schema.Admin}, Revocation: schema.Revocation{Token: victim.Token.ID}}
	w, head := NewWatch(nil, keyOf("self"), Kept{}, commit.Roster{}), state.New()
	w.Resume([]*bayou.Write{{ID: "ops.script:2", Body: revoke.Encode()}}, true)
	lost := schema.Result{Outcome: schema.Conflict, Cause: schema.CauseForeignID, By: "chief", At: 1}
	if err := head.Apply(1, 1, 1, "ops.script:2", lost.Encode()); err != nil || !w.Barred().Token(victim) {
		t.Fatal("the revocation is not in force while it waits: ", err)
	}
	if w.Update(head, commit.Roster{}, true); w.Barred().Token(victim) {
		t.Error("it is still in force")
	}
}
