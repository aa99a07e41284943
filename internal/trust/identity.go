package trust

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"

	lru "github.com/hashicorp/golang-lru/v2"
)

// An Identity is one replica's proof of membership, and its means to check
// everybody else's. It is safe for concurrent use.
type Identity struct {
	Cluster, Name, Role string

	key          ed25519.PrivateKey
	cert         *x509.Certificate
	authority    *x509.Certificate
	authorityKey ed25519.PublicKey
	grants       *lru.Cache[string, grant] // by token; only those with a good signature
}

func newIdentity(key ed25519.PrivateKey, cert, authority *x509.Certificate) (*Identity, error) {
	authorityKey, ok := authority.PublicKey.(ed25519.PublicKey)
	if !ok {
		return nil, errors.New("the authority's key is not ed25519")
	}
	grants, err := lru.New[string, grant](grantsCachedMax)
	if err != nil {
		return nil, err
	}
	id := &Identity{
		Cluster:      clusterOf(authorityKey),
		key:          key,
		cert:         cert,
		authority:    authority,
		authorityKey: authorityKey,
		grants:       grants,
	}
	id.Name, id.Role = subjectOf(cert)
	if err := id.checkMember(cert); err != nil {
		return nil, err
	}
	return id, nil
}

// Save writes the identity, with its secret key, into dir.
func (i *Identity) Save(dir string) error {
	return writeBundle(filepath.Join(dir, identityFile), i.key, i.cert, i.authority)
}

// LoadIdentity reads what Save wrote.
func LoadIdentity(dir string) (*Identity, error) {
	path := filepath.Join(dir, identityFile)
	key, certs, err := readBundle(path, 2)
	if err != nil {
		return nil, fmt.Errorf("load identity: %w", err)
	}
	id, err := newIdentity(key, certs[0], certs[1])
	if err != nil {
		return nil, fmt.Errorf("load identity: %s: %w", path, err)
	}
	return id, nil
}

// ServerTLS returns the settings for accepting peers: TLS 1.3, members only.
func (i *Identity) ServerTLS() *tls.Config {
	config := i.mutualTLS()
	config.ClientAuth = tls.RequireAnyClientCert
	config.SessionTicketsDisabled = true // resuming saves no round trip
	return config
}

// ClientTLS returns the settings for dialling peers: TLS 1.3, members only.
func (i *Identity) ClientTLS() *tls.Config {
	config := i.mutualTLS()
	// Laptops change address, so the stock check of host names is replaced by
	// VerifyConnection. PeerOf tells the caller who answered.
	config.InsecureSkipVerify = true
	return config
}

func (i *Identity) mutualTLS() *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{{Certificate: [][]byte{i.cert.Raw}, PrivateKey: i.key, Leaf: i.cert}},
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 {
				return errors.New("the peer showed no certificate")
			}
			return i.checkMember(state.PeerCertificates[0])
		},
	}
}

// checkMember reads no clock: see validFrom.
func (i *Identity) checkMember(cert *x509.Certificate) error {
	name, role := subjectOf(cert)
	if err := cert.CheckSignatureFrom(i.authority); err != nil {
		return fmt.Errorf("%q is not enrolled in cluster %s: %w", name, i.Cluster, err)
	}
	if name == "" || role == "" {
		return fmt.Errorf("the certificate of %q is not that of a replica", name)
	}
	return nil
}

// PeerOf returns the enrolled name and role of the other end of a connection
// whose handshake, under ServerTLS or ClientTLS, has succeeded.
func PeerOf(state tls.ConnectionState) (name, role string) {
	if len(state.PeerCertificates) == 0 {
		return "", ""
	}
	return subjectOf(state.PeerCertificates[0])
}

func subjectOf(cert *x509.Certificate) (name, role string) {
	if units := cert.Subject.OrganizationalUnit; len(units) == 1 {
		role = units[0]
	}
	return cert.Subject.CommonName, role
}
