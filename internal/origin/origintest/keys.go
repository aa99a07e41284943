// Package origintest stands in for cryptography where that would cost too much.
package origintest

import (
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"encoding/json"
	"errors"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/origin"
)

// Keys make signatures of the real size, which notice any change, but which anybody could
// make. They warrant any author.
type Keys struct {
	Name  string
	Voter bool
}

type papers struct {
	Keys
	Nonce  uint64
	Author booking.Author
}

func (p papers) about(s bayou.Stream) *bayou.Papers {
	text, _ := json.Marshal(p) // strings and numbers always encode
	return bayou.NewPapers(s, string(text))
}

func (k Keys) Stream(nonce uint64) bayou.Stream {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64([]byte(k.Name), nonce))
	return bayou.Stream(binary.BigEndian.Uint64(sum[:]))
}

func (k Keys) Warrant(own origin.Own, bearer booking.Author, _ string) (*bayou.Papers, error) {
	return papers{Keys: k, Nonce: own.Nonce, Author: bearer}.about(own.Stream), nil
}

func (k Keys) Vouch(s bayou.Stream) *bayou.Papers { return papers{Keys: k}.about(s) }

func (k Keys) Sign(chain bayou.Digest) bayou.Signature {
	return sha512.Sum512(append(chain[:], k.Name...))
}

func (Keys) Examine(shown *bayou.Papers) (origin.Standing, error) {
	var p papers
	if err := json.Unmarshal([]byte(shown.Text), &p); err != nil {
		return origin.Standing{}, err
	}
	if !p.Voter && p.Stream(p.Nonce) != shown.ID.Stream {
		return origin.Standing{}, errors.New("the papers are those of another stream")
	}
	signed := func(chain bayou.Digest, signature bayou.Signature) bool { return p.Sign(chain) == signature }
	return origin.Standing{Voter: p.Voter, Author: p.Author, Signed: signed}, nil
}
