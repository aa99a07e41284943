package trust

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"slices"
	"sync"

	"filippo.io/edwards25519"
)

// A camp's replicas check a signature for each write of the same few neighbours. Most of that work depends on
// the key alone, so it is done once for each busy key. The check accepts exactly what crypto/ed25519 does: if it
// accepted more, as checking in batches would, a thief could show a camp writes that no voter takes.

// multiples has 1 to 8 times a point, for each power of 16.
type multiples [64][8]edwards25519.Point

func multiplesOf(p *edwards25519.Point) *multiples {
	m, power := new(multiples), *p
	for i := range m {
		m[i][0] = power
		for j := 1; j < len(m[i]); j++ {
			m[i][j].Add(&m[i][j-1], &power)
		}
		power.Add(&m[i][7], &m[i][7])
	}
	return m
}

// addTo adds the point times s. Nothing in a check is secret, so its time may vary.
func (m *multiples) addTo(sum *edwards25519.Point, s *edwards25519.Scalar) {
	digits, carry := s.Bytes(), 0 // a scalar has 253 bits, so nothing is carried out
	for i := range m {
		digit := int(digits[i/2]>>(i%2*4)&15) + carry
		carry = (digit + 7) / 16
		if digit -= 16 * carry; digit > 0 {
			sum.Add(sum, &m[i][digit-1])
		} else if digit < 0 {
			sum.Subtract(sum, &m[i][-digit-1])
		}
	}
}

var ofGenerator = sync.OnceValue(func() *multiples { return multiplesOf(edwards25519.NewGeneratorPoint()) })

// ofKey returns the multiples of a key's negative, or nil if it is no point.
func ofKey(key ed25519.PublicKey) *multiples {
	p, err := new(edwards25519.Point).SetBytes(key)
	if err != nil {
		return nil
	}
	return multiplesOf(p.Negate(p))
}

// verify is Ed25519ctx as in section 5.1.7 of RFC 8032, without the cofactor.
func (m *multiples) verify(key ed25519.PublicKey, context string, message []byte, signature [SignatureSize]byte) bool {
	s, err := edwards25519.NewScalar().SetCanonicalBytes(signature[32:])
	if err != nil {
		return false
	}
	const domain = "SigEd25519 no Ed25519 collisions\x00"
	hash := sha512.Sum512(slices.Concat([]byte(domain), []byte{byte(len(context))}, []byte(context), signature[:32], key, message))
	k, _ := edwards25519.NewScalar().SetUniformBytes(hash[:]) // it fails only for another length
	r := edwards25519.NewIdentityPoint()
	ofGenerator().addTo(r, s)
	m.addTo(r, k)
	return bytes.Equal(r.Bytes(), signature[:32])
}

const (
	busyAfter   = 16 // checks; working the multiples out takes as long as three
	busyKeysMax = 24 // of 80 KiB each
	// All keys are forgotten after so many checks, to make room for those that are busy by then.
	forgetKeysAfter = 1 << 15
)

// busyKeys finds the keys whose multiples are worth keeping. Its zero value is ready for use.
type busyKeys struct {
	mu        sync.Mutex
	checks    int
	uses      map[[ed25519.PublicKeySize]byte]int
	multiples map[[ed25519.PublicKeySize]byte]*multiples
}

var busy busyKeys

// use counts a check, and returns the key's multiples or nil.
func (b *busyKeys) use(key ed25519.PublicKey) *multiples {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.checks%forgetKeysAfter == 0 {
		b.uses, b.multiples = map[[ed25519.PublicKeySize]byte]int{}, map[[ed25519.PublicKeySize]byte]*multiples{}
	}
	id := [ed25519.PublicKeySize]byte(key)
	b.checks++
	if b.uses[id]++; b.uses[id] == busyAfter && len(b.multiples) < busyKeysMax {
		b.multiples[id] = ofKey(key)
	}
	return b.multiples[id]
}
