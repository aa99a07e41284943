package auth

import (
	"testing"

	"emberline/internal/commit"
	"emberline/internal/origin"
	"emberline/internal/schema"
	"emberline/internal/state"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// What a replica writes without a token has an administrator's rights, for the sake of holds.
func TestALaptopSignsNoRevocationInItsOwnName(t *testing.T) {
	authority, err := trust.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	id, err := authority.Enrol("thief", trust.Laptop)
	if err != nil {
		t.Fatal(err)
	}
	notary := origin.NotaryOf(id)
	own, err := notary.Warrant(origin.Own{Stream: notary.Stream(1), Nonce: 1}, origin.AuthorOf(id.Name, id.Self().Credential), "")
	if err != nil {
		t.Fatal(err)
	}
	m := wire.Revocations{Stream: own.ID.Stream, Credentials: []byte(own.Text)}
	m.Rows = wire.AppendRevoked(nil, schema.Revoked{ID: "thief:1", By: id.Name, Revocation: schema.Revocation{Token: keyOf("token")}})
	m.Signature = notary.Sign(m.Statement())
	if NewWatch(notary, keyOf("self"), Kept{}, commit.Roster{}).Hear(keyOf("peer"), m, state.New()) == nil {
		t.Error("it is taken")
	}
}
