package trust

import (
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

var testSigning = signing("cluster", "writes")

func agrees(t *testing.T, m *multiples, key ed25519.PublicKey, message, signature []byte) bool {
	want := ed25519.VerifyWithOptions(key, message, signature, testSigning) == nil
	if m.verify(key, testSigning.Context, message, [SignatureSize]byte(signature)) != want {
		t.Fatalf("key %x, message %x, signature %x: the standard library says %v", key, message, signature, want)
	}
	return want
}

func TestMultiplesRefuseEveryAlteredSignatureAndMessage(t *testing.T) {
	for range 4 {
		key, private, _ := ed25519.GenerateKey(nil)
		m, message := ofKey(key), slices.Clone(key[:4])
		signed := append(must(private.Sign(nil, message, testSigning)), message...)
		for bit := range 8 * len(signed) {
			altered := slices.Clone(signed)
			altered[bit/8] ^= 1 << (bit % 8)
			if agrees(t, m, key, altered[SignatureSize:], altered[:SignatureSize]) || !agrees(t, m, key, altered, must(private.Sign(nil, altered, testSigning))) {
				t.Fatalf("bit %d makes no difference, or a good signature is refused", bit)
			}
		}
	}
}

// Implementations of Ed25519 differ on keys and signatures with a part of small order, and on a scalar that is too large.
func TestMultiplesJudgeAThiefsSignaturesAsTheStandardLibraryDoes(t *testing.T) {
	eighth := must(new(edwards25519.Point).SetBytes(must(hex.DecodeString("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05"))))
	order := must(hex.DecodeString("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010"))
	noise, accepted := rand.NewChaCha8([32]byte{}), 0
	draw := func(eighths int) (*edwards25519.Scalar, []byte) {
		var wide [64]byte
		must(noise.Read(wide[:]))
		s := must(edwards25519.NewScalar().SetUniformBytes(wide[:]))
		p := new(edwards25519.Point).ScalarBaseMult(s)
		for range eighths {
			p.Add(p, eighth)
		}
		return s, p.Bytes()
	}
	const tries = 256
	for i := range tries {
		a, key := draw(i % 8)
		r, commitment := draw(i / 8 % 8)
		head := append([]byte("SigEd25519 no Ed25519 collisions\x00"), byte(len(testSigning.Context)))
		hash := sha512.Sum512(slices.Concat(head, []byte(testSigning.Context), commitment, key))
		s := r.MultiplyAdd(must(edwards25519.NewScalar().SetUniformBytes(hash[:])), a, r).Bytes()
		if agrees(t, ofKey(key), key, nil, slices.Concat(commitment, s)) {
			accepted++
		}
		for j, carry := 0, 0; j < len(s); j++ {
			carry += int(s[j]) + int(order[j])
			s[j], carry = byte(carry), carry>>8
		}
		agrees(t, ofKey(key), key, nil, slices.Concat(commitment, s))
	}
	if accepted < tries/16 || accepted > tries/2 {
		t.Errorf("%d of %d were accepted, so they are not the doubtful ones", accepted, tries)
	}
}

func TestOnlySomeBusyKeysKeepTheirMultiples(t *testing.T) {
	var keys busyKeys
	for i := range 2 * busyKeysMax {
		key, _, _ := ed25519.GenerateKey(nil)
		for n := 1; n <= busyAfter+1; n++ {
			if has := keys.use(key) != nil; has != (n >= busyAfter && i < busyKeysMax) {
				t.Fatalf("key %d at check %d: it has multiples: %v", i, n, has)
			}
		}
	}
}

func BenchmarkVerify(b *testing.B) {
	key, private, _ := ed25519.GenerateKey(nil)
	m, signature := ofKey(key), must(private.Sign(nil, key, testSigning))
	b.Run("standard", func(b *testing.B) {
		for b.Loop() {
			_ = ed25519.VerifyWithOptions(key, key, signature, testSigning)
		}
	})
	b.Run("multiples", func(b *testing.B) {
		for b.Loop() {
			m.verify(key, testSigning.Context, key, [SignatureSize]byte(signature))
		}
	})
}
