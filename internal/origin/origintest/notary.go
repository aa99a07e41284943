// Package origintest stands in for cryptography where that would cost too much.
package origintest

import (
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"encoding/json"
	"errors"

	"emberline/internal/bayou"
	"emberline/internal/origin"
	"emberline/internal/schema"
	"emberline/internal/trust"
)

// A Notary makes signatures of the real size, which notice any change, but which anybody could
// make. It warrants any author.
type Notary struct {
	Name  string
	Voter bool
}

type credentials struct {
	Notary
	Nonce   uint64
	Author  schema.Author
	Sources []schema.KeyID `json:",omitempty"`
}

func (p credentials) about(s bayou.Stream) *bayou.Credentials {
	text, _ := json.Marshal(p) // strings and numbers always encode
	return bayou.NewCredentials(s, string(text))
}

func (n Notary) Stream(nonce uint64) bayou.Stream {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64([]byte(n.Name), nonce))
	return bayou.Stream(binary.BigEndian.Uint64(sum[:]))
}

func (n Notary) Warrant(own origin.Own, bearer schema.Author, _ string) (*bayou.Credentials, error) {
	n.Voter = false
	return credentials{Notary: n, Nonce: own.Nonce, Author: bearer}.about(own.Stream), nil
}

func (n Notary) Transfer(own origin.Own, from *bayou.Credentials) *bayou.Credentials {
	m, _ := n.Examine(from) // they are sound
	p, _ := n.Warrant(own, m.Author, "")
	return p
}

func (n Notary) Vouch(s bayou.Stream, sources ...schema.KeyID) *bayou.Credentials {
	return credentials{Notary: n, Sources: sources}.about(s)
}

func (n Notary) Sign(chain bayou.Digest) bayou.Signature {
	return sha512.Sum512(append(chain[:], n.Name...))
}

func (Notary) Vouchers(shown *bayou.Credentials) []schema.KeyID {
	var p credentials
	if json.Unmarshal([]byte(shown.Text), &p) != nil || !p.Voter {
		return nil
	}
	return append([]schema.KeyID{trust.KeyIDOf([]byte(p.Name))}, p.Sources...)
}

func (Notary) Examine(shown *bayou.Credentials) (origin.Mandate, error) {
	var p credentials
	if err := json.Unmarshal([]byte(shown.Text), &p); err != nil {
		return origin.Mandate{}, err
	}
	if !p.Voter && p.Stream(p.Nonce) != shown.ID.Stream {
		return origin.Mandate{}, errors.New("the credentials are those of another stream")
	}
	signed := func(chain bayou.Digest, signature bayou.Signature) bool { return p.Sign(chain) == signature }
	return origin.Mandate{Key: trust.KeyIDOf([]byte(p.Name)), Voter: p.Voter, Author: p.Author, Sources: p.Sources, Signed: signed}, nil
}
