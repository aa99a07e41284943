// Package trust decides who belongs to a cluster.
//
// A cluster is one Authority: an ed25519 key that signs a certificate for each
// replica and a token for each client. A replica holds only its own Identity
// and the authority's public certificate, which is enough to check peers and
// clients in a camp with no link.
//
// Voters and camp servers are also the authority's deputies, so that such a camp can
// take in new laptops. What a deputy signs is honoured only within narrow limits, which
// every replica checks for itself: see chain.go.
//
// An identity also signs: commits (notary.go), files (sign.go) and, for package origin,
// tentative writes and their warrants (warrant.go).
package trust

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"fmt"
	"net/url"
	"path/filepath"
	"time"

	"emberline/internal/release"
)

// Certificates are valid at all times, because a laptop whose clock has fallen
// back to 1970 must still be able to hand over its writes.
var (
	validFrom  = time.Unix(0, 0).UTC()
	validUntil = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC) // "no expiry" in RFC 5280
)

// An Authority enrols replicas and issues tokens. It is the cluster's own, or a deputy.
type Authority struct {
	// Cluster names the cluster. It is derived from the authority's key.
	Cluster string

	key    ed25519.PrivateKey
	root   *x509.Certificate
	deputy *x509.Certificate // nil if key is the root's
}

// levelFormat is how a root certificate names the rules level at which its cluster began.
const levelFormat = "level:%d"

// NewAuthority creates the authority of a new cluster, which starts at the highest rules level.
func NewAuthority() (*Authority, error) { return NewAuthorityAt(release.LevelMax) }

// NewAuthorityAt is for a cluster that begins with an earlier release, whose highest level this is.
func NewAuthorityAt(first release.Level) (*Authority, error) {
	public, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	cluster := clusterOf(public)
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "emberline " + cluster},
		URIs:                  []*url.URL{{Scheme: "emberline", Opaque: fmt.Sprintf(levelFormat, first)}},
		NotBefore:             validFrom,
		NotAfter:              validUntil,
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLen:            1,
	}
	cert, err := sign(template, template, public, key)
	if err != nil {
		return nil, err
	}
	return &Authority{Cluster: cluster, root: cert, key: key}, nil
}

// Save writes the authority, with its secret key, into dir.
func (a *Authority) Save(dir string) error {
	return writeBundle(filepath.Join(dir, authorityFile), a.key, a.root)
}

// LoadAuthority reads what Save wrote.
func LoadAuthority(dir string) (*Authority, error) {
	key, certs, err := readBundle(filepath.Join(dir, authorityFile), 1)
	if err != nil {
		return nil, fmt.Errorf("load authority: %w", err)
	}
	return &Authority{Cluster: clusterOf(key.Public().(ed25519.PublicKey)), root: certs[0], key: key}, nil
}

// Enrol makes the identity of a replica that has no site, and so is no deputy.
func (a *Authority) Enrol(name, role string) (*Identity, error) {
	return a.EnrolAt(Subject{Name: name, Role: role})
}

// EnrolAt makes a key here and certifies it.
func (a *Authority) EnrolAt(s Subject) (*Identity, error) {
	public, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	chain, err := a.Certify(s, public)
	if err != nil {
		return nil, err
	}
	return NewIdentity(key, chain)
}

// Certify enrols the holder of a key. It returns the new certificate and its issuers, in
// DER. Peers learn a replica's name and role from these, so a laptop can't pass for a voter.
func (a *Authority) Certify(s Subject, public ed25519.PublicKey) ([][]byte, error) {
	if err := a.MayEnrol(s); err != nil {
		return nil, err
	}
	issuers := []*x509.Certificate{a.root}
	if a.deputy != nil {
		issuers = []*x509.Certificate{a.deputy, a.root}
	}
	cert, err := sign(s.template(), issuers[0], public, a.key)
	if err != nil {
		return nil, err
	}
	return append([][]byte{cert.Raw}, rawOf(issuers)...), nil
}

// MayEnrol tells beforehand whether Certify would refuse.
func (a *Authority) MayEnrol(s Subject) error {
	if err := s.validate(); err != nil || a.deputy == nil {
		return err
	}
	return subjectOf(a.deputy).mayEnrol(s)
}

// Qualify adds a deputy's site to a name that has none. The cluster's authority needs no such limit.
func (a *Authority) Qualify(name string) string {
	if a.deputy == nil {
		return name
	}
	return NameAt(name, subjectOf(a.deputy).Site)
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
