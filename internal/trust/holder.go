package trust

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"

	"emberline/internal/schema"
)

// A Holder is a replica of this cluster, as its certificate shows it.
type Holder struct {
	Subject
	Credential schema.Credential // what a revocation would name it by

	cluster string
	key     ed25519.PublicKey
}

// KeyID names the holder's key.
func (h Holder) KeyID() KeyID { return h.Credential.ID }

// PublicKey returns the key in the holder's certificate.
func (h Holder) PublicKey() ed25519.PublicKey { return h.key }

// Certificates returns the replica's chain in DER, for others to pass to HolderOf.
func (i *Identity) Certificates() []byte { return slices.Concat(rawOf(i.chain)...) }

// HolderOf checks that certificates are those of a replica of this cluster.
func (i *Identity) HolderOf(certificates []byte) (Holder, error) {
	chain, err := x509.ParseCertificates(certificates)
	if err != nil {
		return Holder{}, fmt.Errorf("unreadable certificate: %w", err)
	}
	if err := i.checkMember(chain); err != nil {
		return Holder{}, err
	}
	return i.holderOf(chain), nil
}

// Self returns this replica as others see it.
func (i *Identity) Self() Holder { return i.holderOf(i.chain) }

// PeerOf returns the other end of a connection whose handshake, under ServerTLS or
// ClientTLS, has succeeded.
func (i *Identity) PeerOf(state tls.ConnectionState) Holder {
	if len(state.PeerCertificates) == 0 {
		return Holder{}
	}
	return i.holderOf(state.PeerCertificates)
}

// holderOf takes a chain that has passed checkMember.
func (i *Identity) holderOf(chain []*x509.Certificate) Holder {
	return Holder{Subject: subjectOf(chain[0]), Credential: credentialOf(chain), cluster: i.Cluster, key: keyOf(chain[0])}
}
