// Package enrol takes a new machine into a cluster, with one code and no link to anybody
// but the inviter.
//
// An invitation is a file on the inviter's disk, named by the hash of a secret. The code
// holds that secret, the inviter's address and a pin of its key. The newcomer makes a key,
// dials the inviter's peer port, checks the pin, and only then sends the secret and its
// public key, signed. The inviter counts the use, deletes the file at the last, and answers with certificates, settings
// and a token. It keeps that answer for a repeat (answers.go), and a name has one code at a time (withdraw.go).
// spec/threats.md says what this does and doesn't protect.
package enrol

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"net"
	"slices"
	"strings"
)

const (
	codePrefix = "ember1-"
	// CodeBytesMax has room for the longest host name.
	CodeBytesMax = 1024

	secretBytes = 16
	pinBytes    = 16 // to pass for the inviter takes a second preimage, not a collision
	checkBytes  = 2  // tells a slip of the hand from an impostor
)

// Base 32 survives being read over a radio.
var codeEncoding = base32.StdEncoding.WithPadding(base32.NoPadding)

type (
	secret [secretBytes]byte
	pin    [pinBytes]byte
)

// A Code is all that a newcomer needs to know.
type Code struct {
	addr   string
	pin    pin
	secret secret
}

func pinOf(key ed25519.PublicKey) pin {
	sum := sha256.Sum256(key)
	return pin(sum[:pinBytes])
}

func checkOf(content []byte) []byte {
	sum := sha256.Sum256(content)
	return sum[:checkBytes]
}

// Text returns the code as people pass it on. It is a secret until it has been used.
func (c Code) Text() string {
	content := slices.Concat(c.pin[:], c.secret[:], []byte(c.addr))
	return codePrefix + strings.ToLower(codeEncoding.EncodeToString(slices.Concat(checkOf(content), content)))
}

var errGarbled = errors.New("this is not an invitation code, or not all of one; copy it again")

// ParseCode is the inverse of Text. It forgives upper case and white space.
func ParseCode(text string) (Code, error) {
	if len(text) > CodeBytesMax {
		return Code{}, errGarbled
	}
	text, ours := strings.CutPrefix(strings.ToLower(strings.Join(strings.Fields(text), "")), codePrefix)
	raw, err := codeEncoding.DecodeString(strings.ToUpper(text))
	if !ours || err != nil || len(raw) < checkBytes+pinBytes+secretBytes {
		return Code{}, errGarbled
	}
	check, content := raw[:checkBytes], raw[checkBytes:]
	c := Code{pin: pin(content), secret: secret(content[pinBytes:]), addr: string(content[pinBytes+secretBytes:])}
	if _, _, err := net.SplitHostPort(c.addr); err != nil || !slices.Equal(check, checkOf(content)) {
		return Code{}, errGarbled
	}
	return c, nil
}
