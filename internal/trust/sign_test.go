package trust

import "testing"

func TestSignatureIsGoodOnlyForItsKeyPurposeAndMessage(t *testing.T) {
	a := must(NewAuthority())
	voter, laptop := must(a.Enrol("voter-1", Voter)), must(a.Enrol("h7", Laptop))
	signer := must(laptop.HolderOf(voter.Certificates()))
	message := []byte("commit 7")
	signature := voter.Sign("commits", message)
	if signer.KeyID() != voter.KeyID() || !signer.Signed("commits", message, signature) {
		t.Fatal("a genuine signature was refused")
	}
	for what, good := range map[string]bool{
		"another message": signer.Signed("commits", []byte("commit 8"), signature),
		"another purpose": signer.Signed("writes", message, signature),
		"another key":     signer.Signed("commits", message, laptop.Sign("commits", message)),
	} {
		if good {
			t.Errorf("the signature passed with %s", what)
		}
	}
}
