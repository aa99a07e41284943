package trust

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"emberline/internal/release"
	"emberline/internal/schema"
)

// An Identity is one replica's proof of membership, and its means to check
// everybody else's. It is safe for concurrent use.
type Identity struct {
	Cluster, Name, Role string

	key          ed25519.PrivateKey
	chain        []*x509.Certificate // its own certificate, then that of the deputy who signed it, if one did
	credential   schema.Credential
	authority    *x509.Certificate
	authorityKey ed25519.PublicKey
	tokens       *lru.Cache[string, *shownToken] // only genuine ones
}

// NewIdentity joins a key to the certificates that Certify gave for it.
func NewIdentity(key ed25519.PrivateKey, chain [][]byte) (*Identity, error) {
	certs := make([]*x509.Certificate, len(chain))
	for n, der := range chain {
		var err error
		if certs[n], err = x509.ParseCertificate(der); err != nil {
			return nil, fmt.Errorf("certificate %d: %w", n+1, err)
		}
	}
	return newIdentity(key, certs)
}

func newIdentity(key ed25519.PrivateKey, certs []*x509.Certificate) (*Identity, error) {
	if len(certs) < 2 || !key.Public().(ed25519.PublicKey).Equal(certs[0].PublicKey) {
		return nil, errors.New("the certificates are not those of this key and its issuers")
	}
	authority := certs[len(certs)-1]
	authorityKey, ok := authority.PublicKey.(ed25519.PublicKey)
	if !ok {
		return nil, errors.New("the authority's key is not ed25519")
	}
	tokens, err := lru.New[string, *shownToken](tokensCachedMax)
	if err != nil {
		return nil, err
	}
	self := subjectOf(certs[0])
	id := &Identity{
		Cluster: clusterOf(authorityKey), Name: self.Name, Role: self.Role,
		key:          key,
		chain:        slices.Clip(certs[:len(certs)-1]),
		authority:    authority,
		authorityKey: authorityKey,
		tokens:       tokens,
	}
	if err := id.checkMember(id.chain); err != nil {
		return nil, err
	}
	id.credential = credentialOf(id.chain)
	return id, nil
}

// Authority returns what this replica may sign with: the cluster's authority if that is
// kept in dir, and otherwise its own key as a deputy.
func (i *Identity) Authority(dir string) (*Authority, error) {
	switch a, err := LoadAuthority(dir); {
	case err == nil && a.Cluster != i.Cluster:
		return nil, fmt.Errorf("the authority in %s is that of cluster %s, not %s", dir, a.Cluster, i.Cluster)
	case !errors.Is(err, fs.ErrNotExist):
		return a, err
	}
	if err := i.checkDeputy(i.chain[0]); err != nil {
		return nil, err
	}
	return &Authority{Cluster: i.Cluster, key: i.key, root: i.authority, deputy: i.chain[0]}, nil
}

// FirstLevel returns the rules level at which the cluster began. Its root certificate says so,
// which every replica has before it has any commit.
func (i *Identity) FirstLevel() release.Level {
	level := release.Level(1)
	for _, uri := range i.authority.URIs {
		_, _ = fmt.Sscanf(uri.Opaque, levelFormat, &level) // any other leaves it as it is
	}
	return level
}

// PublicKey returns the key that this replica proves to hold in a handshake.
func (i *Identity) PublicKey() ed25519.PublicKey { return i.key.Public().(ed25519.PublicKey) }

// Save writes the identity, with its secret key, into dir.
func (i *Identity) Save(dir string) error {
	return writeBundle(filepath.Join(dir, identityFile), i.key, append(i.chain, i.authority)...)
}

// LoadIdentity reads what Save wrote.
func LoadIdentity(dir string) (*Identity, error) {
	path := filepath.Join(dir, identityFile)
	key, certs, err := readBundle(path, 2)
	if err != nil {
		return nil, fmt.Errorf("load identity: %w", err)
	}
	id, err := newIdentity(key, certs)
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
		NextProtos:   release.Protocols(),
		Certificates: []tls.Certificate{{Certificate: rawOf(i.chain), PrivateKey: i.key, Leaf: i.chain[0]}},
		VerifyConnection: func(state tls.ConnectionState) error {
			return i.checkMember(state.PeerCertificates)
		},
	}
}
