package auth

import (
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/commit"
	"emberline/internal/origin"
	"emberline/internal/origin/origintest"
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

// A restored replica gets its own writes back, and may get them on a voter's word.
func TestARevocationThatHasComeBackWithoutItsWarrantGetsNoNotice(t *testing.T) {
	victim := schema.Author{Token: schema.Credential{ID: keyOf("token")}}
	by := schema.Author{Name: "ada", Rights: schema.Admin, Via: schema.Credential{ID: keyOf("self")}}
	revoke := booking.Request{Op: booking.Revoke, By: by, Revocation: schema.Revocation{Token: victim.Token.ID}}
	vouched := &bayou.Proof{Credentials: origintest.Notary{Name: "hq", Voter: true}.Vouch(7)}
	w := NewWatch(origintest.Notary{Name: "self"}, keyOf("self"), Kept{}, commit.Roster{})
	w.Resume([]*bayou.Write{{ID: "ada:1", Body: revoke.Encode(), Proof: vouched}}, true)
	if b := w.Barred(); !b.Token(victim) || len(b.Kept().Notices) != 0 {
		t.Errorf("it is in force: %t, with the notices %v", b.Token(victim), b.Kept().Notices)
	}
}
