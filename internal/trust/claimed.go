package trust

import (
	"crypto/ed25519"
	"crypto/x509"
	"errors"
)

// ClaimedHolder takes certificates at their word. It serves to tell a whole file from a damaged
// one where there is no identity to check them by, and proves nothing about who made the file.
func ClaimedHolder(certificates []byte) (Holder, error) {
	chain, err := x509.ParseCertificates(certificates)
	if err != nil || len(chain) == 0 {
		return Holder{}, errors.New("unreadable certificate")
	}
	key, ok := chain[0].PublicKey.(ed25519.PublicKey)
	if !ok {
		return Holder{}, errors.New("the certificate is no replica's")
	}
	return Holder{Subject: Subject{Name: chain[0].Subject.CommonName}, key: key}, nil
}
