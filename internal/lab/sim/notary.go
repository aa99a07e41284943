package sim

import (
	"crypto/sha256"
	"crypto/sha512"
	"fmt"
	"strings"

	"emberline/internal/trust"
	"emberline/internal/wire"
)

// A notary stands in for a machine's key, at a hundredth of the cost. Anybody could forge
// its signatures, but they do show whether a seal and its certificate reach whoever needs them.
type notary string // the certificate: a role, a name, and what tells one key of that name from the next

// newNotary seals under a new key at each start, as a replacement would. The roster knows
// the machine by m.key, which stays.
func newNotary(m *machine) notary {
	return notary(fmt.Sprint(m.role, " ", m.name, " ", int64(m.world.now)))
}

func (n notary) Certificates() []byte { return []byte(n) }

func (n notary) Sign(statement []byte) [trust.SignatureSize]byte {
	return sha512.Sum512(append([]byte(n), statement...))
}

func (n notary) keyID() trust.KeyID {
	id := sha256.Sum256([]byte(n))
	return trust.KeyID(id[:])
}

func (notary) Voter(certificate []byte) (trust.VoterKey, error) {
	name, ok := strings.CutPrefix(string(certificate), wire.Voter.String()+" ")
	if !ok {
		return trust.VoterKey{}, fmt.Errorf("%q is no voter", certificate)
	}
	signer := notary(certificate)
	return trust.VoterKey{Name: name, ID: signer.keyID(), Signed: func(statement []byte, signature [trust.SignatureSize]byte) bool {
		return signer.Sign(statement) == signature
	}}, nil
}

// A claimant signs a machine's claims to the key that the roster knows it by.
type claimant trust.KeyID

func (c claimant) Certificates() []byte { return c[:] }

func (c claimant) Sign(statement []byte) [trust.SignatureSize]byte {
	return notary(c[:]).Sign(statement)
}

func (claimant) Voter(certificate []byte) (trust.VoterKey, error) {
	c := claimant(certificate)
	return trust.VoterKey{ID: trust.KeyID(c), Signed: func(statement []byte, signature [trust.SignatureSize]byte) bool {
		return c.Sign(statement) == signature
	}}, nil
}
