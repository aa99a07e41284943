package trust

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"emberline/internal/schema"
)

const (
	grantBytesMax = 2048
	seedMark      = "~"
	// A deputy's token carries the deputy's certificate in this header, as in RFC 7515.
	signerHeader = "x5c"
	// A signature check costs more than the booking it guards, so a replica
	// remembers this many tokens and forgets the least recently used.
	tokensCachedMax = 4096
)

var seedEncoding = base64.RawURLEncoding.Strict()

// Rights says what a caller may do. The booking rules judge most of that.
type Rights = schema.Rights

// The narrow rights, and the levels of rights in rising order.
const (
	Read       = schema.Read
	Backup     = schema.Backup
	Track      = schema.Track
	Crew       = schema.Crew
	Dispatcher = schema.Dispatcher
	Admin      = schema.Admin
)

// ParseRights is the inverse of Rights.String.
func ParseRights(word string) (Rights, error) {
	for r := Read; r <= Admin; r++ {
		if r != 0 && r.String() == word {
			return r, nil
		}
	}
	return 0, fmt.Errorf("unknown rights %q: use crew, dispatcher, admin, read, backup or track", word)
}

// A Caller is the bearer of a valid token.
type Caller struct {
	Name    string
	Rights  Rights
	Token   schema.Credential
	Issued  uint32    // in seconds since 1970, by the issuer's clock
	Expires time.Time // zero: never
}

// ErrExpired is returned for a genuine token that is past its time.
var ErrExpired = errors.New("the token has expired")

type claims struct {
	jwt.RegisteredClaims
	Rights string `json:"rights"`
	Key    []byte `json:"key"`
}

// A grant is the public part of a token, with its signature checked.
type grant struct {
	text   string
	caller Caller
	key    ed25519.PublicKey
}

// A shownToken is a grant together with the secret that makes it a token.
type shownToken struct {
	grant
	secret ed25519.PrivateKey
}

// Token issues a token that every replica of the cluster honours. With a zero expires it
// lasts for ever.
//
// It is a grant, which is a JSON Web Token that names a new key, and then that key's seed.
// Relays see only the grant: see warrant.go.
func (a *Authority) Token(subject string, rights Rights, expires time.Time) (string, error) {
	if err := validateName(subject); err != nil {
		return "", err
	}
	if _, err := ParseRights(rights.String()); err != nil {
		return "", err
	}
	public, secret, err := ed25519.GenerateKey(nil)
	if err != nil {
		return "", err
	}
	c := claims{Rights: rights.String(), Key: public}
	c.Issuer, c.Subject, c.IssuedAt = a.Cluster, subject, jwt.NewNumericDate(time.Now())
	if !expires.IsZero() {
		c.ExpiresAt = jwt.NewNumericDate(expires)
	}
	token := jwt.NewWithClaims(jwt.SigningMethodEdDSA, c)
	if a.deputy != nil {
		if err := subjectOf(a.deputy).mayGrant(subject, c.Rights); err != nil {
			return "", err
		}
		token.Header[signerHeader] = [][]byte{a.deputy.Raw}
	}
	text, err := token.SignedString(a.key)
	return joinToken(text, secret), err
}

func joinToken(grant string, secret ed25519.PrivateKey) string {
	return grant + seedMark + seedEncoding.EncodeToString(secret.Seed())
}

// Verify tells who bears a token. It needs no link to anybody.
func (i *Identity) Verify(token string) (Caller, error) { return i.VerifyBy(time.Now, token) }

// VerifyBy is Verify by another clock, which it reads only if the token can expire.
func (i *Identity) VerifyBy(clock func() time.Time, token string) (Caller, error) {
	t, err := i.shown(token)
	if err != nil {
		return Caller{}, err
	}
	if !t.caller.Expires.IsZero() && clock().After(t.caller.Expires) {
		return Caller{}, fmt.Errorf("%w, at %s", ErrExpired, t.caller.Expires.UTC().Format(time.RFC3339))
	}
	return t.caller, nil
}

func (i *Identity) shown(token string) (*shownToken, error) {
	if t, ok := i.tokens.Get(token); ok {
		return t, nil
	}
	token = strings.Clone(token)
	t, err := i.parseToken(token)
	if err != nil {
		return nil, fmt.Errorf("not a token of cluster %s: %w", i.Cluster, err)
	}
	i.tokens.Add(token, t)
	return t, nil
}

func (i *Identity) parseToken(token string) (*shownToken, error) {
	text, seedText, _ := strings.Cut(token, seedMark)
	g, err := i.parseGrant(text)
	if err != nil {
		return nil, err
	}
	if seed, err := seedEncoding.DecodeString(seedText); err == nil && len(seed) == ed25519.SeedSize {
		if secret := ed25519.NewKeyFromSeed(seed); g.key.Equal(secret.Public()) {
			return &shownToken{g, secret}, nil
		}
	}
	return nil, errors.New("its end is missing or wrong")
}

func (i *Identity) parseGrant(text string) (grant, error) {
	if len(text) > grantBytesMax {
		return grant{}, fmt.Errorf("longer than %d bytes", grantBytesMax)
	}
	var c claims
	var signer ed25519.PublicKey
	_, err := jwt.ParseWithClaims(text, &c,
		func(t *jwt.Token) (_ any, err error) {
			signer, err = i.signerOf(t, &c)
			return signer, err
		},
		jwt.WithValidMethods([]string{jwt.SigningMethodEdDSA.Alg()}),
		jwt.WithStrictDecoding(),
		jwt.WithoutClaimsValidation(), // Verify checks the expiry on every use
	)
	if err != nil {
		return grant{}, err
	}
	if _, err := ParseRights(c.Rights); err != nil {
		return grant{}, err
	}
	if len(c.Key) != ed25519.PublicKeySize {
		return grant{}, errors.New("it names no key")
	}
	g := grant{text: text, caller: c.caller(text), key: c.Key}
	if !i.authorityKey.Equal(signer) {
		g.caller.Token.Issuer = KeyIDOf(signer)
	}
	return g, nil
}

// caller returns the bearer of the grant that has these claims, without its issuer.
func (c *claims) caller(grant string) Caller {
	caller := Caller{Name: c.Subject}
	caller.Rights, _ = ParseRights(c.Rights) // unknown ones are none
	// The id covers all that was signed, so that no issuer can give a token another's.
	caller.Token.ID = KeyIDOf([]byte(grant[:strings.LastIndexByte(grant, '.')]))
	if c.IssuedAt != nil {
		caller.Issued = uint32(min(max(c.IssuedAt.Unix(), 0), math.MaxUint32-1))
	}
	if c.ExpiresAt != nil {
		caller.Expires = c.ExpiresAt.Time
	}
	return caller
}

// Claimed returns what a token says of its bearer, or nothing if it is none. It checks no signature, so it is only for one's own token.
func Claimed(token string) Caller {
	var c claims
	grant, _, _ := strings.Cut(token, seedMark)
	if _, _, err := jwt.NewParser().ParseUnverified(grant, &c); err != nil {
		return Caller{}
	}
	return c.caller(grant)
}

// signerOf returns the key that must have signed a token with these claims.
func (i *Identity) signerOf(token *jwt.Token, c *claims) (ed25519.PublicKey, error) {
	signers, _ := token.Header[signerHeader].([]any)
	if len(signers) == 0 {
		return i.authorityKey, nil
	}
	text, _ := signers[0].(string)
	der, err := base64.StdEncoding.DecodeString(text)
	if err != nil {
		return nil, err
	}
	deputy, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	if err := i.checkDeputy(deputy); err != nil {
		return nil, err
	}
	return keyOf(deputy), subjectOf(deputy).mayGrant(c.Subject, c.Rights)
}
