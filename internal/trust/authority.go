// Package trust decides who belongs to a cluster.
//
// A cluster is one Authority: an ed25519 key that signs a certificate for each
// replica and a token for each client. A replica holds only its own Identity
// and the authority's public certificate, which is enough to check peers and
// clients in a camp with no link.
package trust

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"fmt"
	"path/filepath"
	"regexp"
	"time"
)

// Certificates are valid at all times, because a laptop whose clock has fallen
// back to 1970 must still be able to hand over its writes.
var (
	validFrom  = time.Unix(0, 0).UTC()
	validUntil = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC) // "no expiry" in RFC 5280
)

// Names end up in logs, paths and comma-separated flags.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// An Authority enrols replicas and issues tokens.
type Authority struct {
	// Cluster names the cluster. It is derived from the authority's key.
	Cluster string

	cert *x509.Certificate
	key  ed25519.PrivateKey
}

// NewAuthority creates the authority of a new cluster.
func NewAuthority() (*Authority, error) {
	public, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	cluster := clusterOf(public)
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "emberline " + cluster},
		NotBefore:             validFrom,
		NotAfter:              validUntil,
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}
	cert, err := sign(template, template, public, key)
	if err != nil {
		return nil, err
	}
	return &Authority{Cluster: cluster, cert: cert, key: key}, nil
}

// Save writes the authority, with its secret key, into dir.
func (a *Authority) Save(dir string) error {
	return writeBundle(filepath.Join(dir, authorityFile), a.key, a.cert)
}

// LoadAuthority reads what Save wrote.
func LoadAuthority(dir string) (*Authority, error) {
	key, certs, err := readBundle(filepath.Join(dir, authorityFile), 1)
	if err != nil {
		return nil, fmt.Errorf("load authority: %w", err)
	}
	return &Authority{Cluster: clusterOf(key.Public().(ed25519.PublicKey)), cert: certs[0], key: key}, nil
}

// Enrol makes the identity of a replica. Peers learn its name and role from
// the certificate, so a laptop can't pass for a voter.
func (a *Authority) Enrol(name, role string) (*Identity, error) {
	for _, word := range []string{name, role} {
		if !namePattern.MatchString(word) {
			return nil, fmt.Errorf("%q can't be a name or role: use 1 to 64 letters, digits, dots, dashes and underscores", word)
		}
	}
	public, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: name, OrganizationalUnit: []string{role}},
		NotBefore:   validFrom,
		NotAfter:    validUntil,
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	cert, err := sign(template, a.cert, public, a.key)
	if err != nil {
		return nil, err
	}
	return newIdentity(key, cert, a.cert)
}

func sign(template, issuer *x509.Certificate, public ed25519.PublicKey, key ed25519.PrivateKey) (*x509.Certificate, error) {
	der, err := x509.CreateCertificate(rand.Reader, template, issuer, public, key)
	if err != nil {
		return nil, fmt.Errorf("sign certificate: %w", err)
	}
	return x509.ParseCertificate(der)
}

func clusterOf(authority ed25519.PublicKey) string {
	sum := sha256.Sum256(authority)
	return hex.EncodeToString(sum[:8])
}
