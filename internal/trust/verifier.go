package trust

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/binary"
	"sync"
	"sync/atomic"

	"filippo.io/edwards25519"
	lru "github.com/hashicorp/golang-lru/v2"
)

// A replica verifies the same few keys all day: its neighbours' and the primary's. Most of that work is doubling
// points, which a table of a key's multiples spares. The equation is that of crypto/ed25519, and so is every verdict.

const (
	// A key gets its table, of 130 KB, at this use. To make one takes as long as a few verifications.
	usesBeforeTable = 32
	verifiersMax    = 32

	keyDigitBits, baseDigitBits = 5, 7
	scalarBits                  = 254 // with room for a carry
)

// A verifier checks Ed25519ctx signatures under one key.
type verifier struct {
	key      ed25519.PublicKey
	uses     atomic.Uint64
	negative atomic.Pointer[multiples] // of the key's point
}

var verifiers, _ = lru.New[[ed25519.PublicKeySize]byte, *verifier](verifiersMax) // only a size below one fails

var baseMultiples = sync.OnceValue(func() *multiples { return multiplesOf(edwards25519.NewGeneratorPoint(), baseDigitBits) })

func verifierOf(key ed25519.PublicKey) *verifier {
	v, ok := verifiers.Get([ed25519.PublicKeySize]byte(key))
	if !ok {
		v = &verifier{key: key}
		verifiers.Add([ed25519.PublicKeySize]byte(key), v)
	}
	return v
}

func (v *verifier) verify(context string, message []byte, signature [SignatureSize]byte) bool {
	if v.uses.Add(1) == usesBeforeTable {
		if a, err := new(edwards25519.Point).SetBytes(v.key); err == nil {
			v.negative.Store(multiplesOf(a.Negate(a), keyDigitBits))
		}
	}
	negative := v.negative.Load()
	if negative == nil || context == "" || len(context) > 255 {
		return ed25519.VerifyWithOptions(v.key, message, signature[:], &ed25519.Options{Context: context}) == nil
	}
	s, err := new(edwards25519.Scalar).SetCanonicalBytes(signature[32:])
	if err != nil {
		return false
	}
	r := edwards25519.NewIdentityPoint()
	baseMultiples().addTo(r, s)
	negative.addTo(r, challenge(context, signature[:32], v.key, message))
	return bytes.Equal(r.Bytes(), signature[:32])
}

// challenge is the k of RFC 8032, section 5.1.7.
func challenge(context string, r, key, message []byte) *edwards25519.Scalar {
	b := append(make([]byte, 0, 512), "SigEd25519 no Ed25519 collisions\x00"...)
	b = append(append(b, byte(len(context))), context...)
	sum := sha512.Sum512(append(append(append(b, r...), key...), message...))
	k, _ := new(edwards25519.Scalar).SetUniformBytes(sum[:]) // only another length fails
	return k
}

// multiples has a row for each signed digit of a scalar, with a point's multiples for that digit's positive values.
type multiples struct {
	digitBits int
	rows      [][]edwards25519.Point
}

// multiplesOf uses p up.
func multiplesOf(p *edwards25519.Point, digitBits int) *multiples {
	m := &multiples{digitBits: digitBits}
	for bit := 0; bit < scalarBits; bit += digitBits {
		row := make([]edwards25519.Point, 1<<(digitBits-1))
		row[0].Set(p)
		for i := 1; i < len(row); i++ {
			row[i].Add(&row[i-1], p)
		}
		p.Add(&row[len(row)-1], &row[len(row)-1])
		m.rows = append(m.rows, row)
	}
	return m
}

// addTo adds s times the point to a sum. Its time depends on s, which must be no secret.
func (m *multiples) addTo(sum *edwards25519.Point, s *edwards25519.Scalar) {
	// The terms are copied first, so that they wait for memory together.
	var terms [(scalarBits + keyDigitBits - 1) / keyDigitBits]edwards25519.Point
	var digits [len(terms)]int
	var bits [33]byte
	copy(bits[:], s.Bytes())
	carry := 0
	for i, row := range m.rows {
		at := i * m.digitBits
		digit := int(binary.LittleEndian.Uint16(bits[at/8:]))>>(at%8)%(2*len(row)) + carry
		if carry = 0; digit > len(row) {
			digit, carry = digit-2*len(row), 1
		}
		if digits[i] = digit; digit != 0 {
			terms[i].Set(&row[max(digit, -digit)-1])
		}
	}
	for i, digit := range digits {
		if digit > 0 {
			sum.Add(sum, &terms[i])
		} else if digit < 0 {
			sum.Subtract(sum, &terms[i])
		}
	}
}
