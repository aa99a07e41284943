package trust

import (
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"emberline/internal/booking"
)

const (
	tokenBytesMax = 2048
	// A deputy's token carries the deputy's certificate in this header, as in RFC 7515.
	signerHeader = "x5c"
	// A signature check costs more than the booking it guards, so a replica
	// remembers this many tokens and forgets the least recently used.
	grantsCachedMax = 4096
)

// Rights says what a caller may do. The booking rules judge most of that.
type Rights = booking.Rights

// The levels of rights, in rising order.
const (
	Crew       = booking.Crew
	Dispatcher = booking.Dispatcher
	Admin      = booking.Admin
)

// ParseRights is the inverse of Rights.String.
func ParseRights(word string) (Rights, error) {
	for r := Crew; r <= Admin; r++ {
		if r.String() == word {
			return r, nil
		}
	}
	return 0, fmt.Errorf("unknown rights %q: use crew, dispatcher or admin", word)
}

// A Caller is the bearer of a valid token.
type Caller struct {
	Name   string
	Rights Rights
	Token  booking.Credential
	Issued uint32 // in seconds since 1970, by the issuer's clock
}

// ErrExpired is returned for a genuine token that is past its time.
var ErrExpired = errors.New("the token has expired")

type claims struct {
	jwt.RegisteredClaims
	Rights string `json:"rights"`
}

// A grant is the content of a token whose signature has been checked.
type grant struct {
	caller  Caller
	expires time.Time // zero: never
}

// Token issues a JSON Web Token, signed with EdDSA, that every replica of the
// cluster honours. With a zero expires it lasts for ever.
func (a *Authority) Token(subject string, rights Rights, expires time.Time) (string, error) {
	if err := validateName(subject); err != nil {
		return "", err
	}
	if _, err := ParseRights(rights.String()); err != nil {
		return "", err
	}
	c := claims{Rights: rights.String()}
	c.Issuer, c.Subject, c.ID, c.IssuedAt = a.Cluster, subject, rand.Text(), jwt.NewNumericDate(time.Now())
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
	return token.SignedString(a.key)
}

// Verify tells who bears a token. It needs no link to anybody.
func (i *Identity) Verify(token string) (Caller, error) {
	g, ok := i.grants.Get(token)
	if !ok {
		var err error
		if g, err = i.parseToken(token); err != nil {
			return Caller{}, fmt.Errorf("not a token of cluster %s: %w", i.Cluster, err)
		}
		i.grants.Add(strings.Clone(token), g)
	}
	if !g.expires.IsZero() && time.Now().After(g.expires) {
		return Caller{}, ErrExpired
	}
	return g.caller, nil
}

func (i *Identity) parseToken(token string) (grant, error) {
	if len(token) > tokenBytesMax {
		return grant{}, fmt.Errorf("longer than %d bytes", tokenBytesMax)
	}
	var c claims
	var signer any
	_, err := jwt.ParseWithClaims(token, &c,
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
	rights, err := ParseRights(c.Rights)
	if err != nil {
		return grant{}, err
	}
	g := grant{caller: Caller{Name: c.Subject, Rights: rights}}
	// The id covers all that was signed, so that no issuer can give a token another's.
	g.caller.Token.ID = KeyIDOf([]byte(token[:strings.LastIndexByte(token, '.')]))
	if !i.authorityKey.Equal(signer) {
		g.caller.Token.Issuer = certifiedID(signer)
	}
	if c.IssuedAt != nil {
		g.caller.Issued = uint32(min(max(c.IssuedAt.Unix(), 0), math.MaxUint32-1))
	}
	if c.ExpiresAt != nil {
		g.expires = c.ExpiresAt.Time
	}
	return g, nil
}

// signerOf returns the key that must have signed a token with these claims.
func (i *Identity) signerOf(token *jwt.Token, c *claims) (any, error) {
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
	return deputy.PublicKey, subjectOf(deputy).mayGrant(c.Subject, c.Rights)
}
