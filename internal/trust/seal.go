package trust

import (
	"crypto"
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"

	"emberline/internal/booking"
)

// SealSize is the length of what Seal returns.
const SealSize = ed25519.SignatureSize

// sealing is Ed25519ph. Its context keeps a seal from passing for a TLS signature, which
// the same key makes.
var sealing = &ed25519.Options{Hash: crypto.SHA512, Context: "emberline file"}

// Certificates returns the replica's chain in DER, for others to pass to Signer.
func (i *Identity) Certificates() []byte { return slices.Concat(rawOf(i.chain)...) }

// Seal signs the SHA-512 sum of a file.
func (i *Identity) Seal(sum []byte) ([]byte, error) { return i.key.Sign(nil, sum, sealing) }

// A Signer is a replica of this cluster, as its certificate shows it.
type Signer struct {
	Name, Role string
	Credential booking.Credential
	cluster    string
	key        ed25519.PublicKey
}

// Signer checks that certificates are those of a replica of this cluster.
func (i *Identity) Signer(certificates []byte) (Signer, error) {
	chain, err := x509.ParseCertificates(certificates)
	if err != nil {
		return Signer{}, fmt.Errorf("unreadable certificate: %w", err)
	}
	if err := i.checkMember(chain); err != nil {
		return Signer{}, err
	}
	key, ok := chain[0].PublicKey.(ed25519.PublicKey)
	if !ok {
		return Signer{}, errors.New("the certificate's key is not ed25519")
	}
	subject := subjectOf(chain[0])
	return Signer{Name: subject.Name, Role: subject.Role, Credential: credentialOf(chain), cluster: i.Cluster, key: key}, nil
}

// Sealed reports whether the signer made this seal for this sum.
func (s Signer) Sealed(sum, seal []byte) bool {
	return ed25519.VerifyWithOptions(s.key, sum, seal, sealing) == nil
}
