package trust

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"math/rand/v2"
	"testing"

	"filippo.io/edwards25519"
)

const testContext = "emberline test"

// withTable returns a verifier that makes its table at the next use.
func withTable(key ed25519.PublicKey) *verifier {
	v := &verifier{key: key}
	v.uses.Store(usesBeforeTable - 1)
	return v
}

func verifyBothWays(t *testing.T, v *verifier, message []byte, signature [SignatureSize]byte) bool {
	t.Helper()
	want := ed25519.VerifyWithOptions(v.key, message, signature[:], &ed25519.Options{Context: testContext}) == nil
	if got := v.verify(testContext, message, signature); got != want {
		t.Fatalf("key %x, message %x, signature %x: the verdict is %t, and the library's %t", v.key, message, signature, got, want)
	}
	return want
}

// Replicas must agree even on a thief's key with a part of small order, under which one signature in eight holds.
func TestATableGivesTheVerdictsOfTheStandardLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	scalar := func() *edwards25519.Scalar {
		var wide [64]byte
		random.Read(wide[:])
		s, _ := new(edwards25519.Scalar).SetUniformBytes(wide[:])
		return s
	}
	encoded, _ := hex.DecodeString("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")
	ofOrderEight, err := new(edwards25519.Point).SetBytes(encoded)
	if err != nil {
		t.Fatal(err)
	}
	order, _ := hex.DecodeString("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010")
	for _, small := range []*edwards25519.Point{edwards25519.NewIdentityPoint(), ofOrderEight} {
		secret, point, held := scalar(), new(edwards25519.Point), 0
		v := withTable(point.Add(point.ScalarBaseMult(secret), small).Bytes())
		for bit := range 8 * SignatureSize {
			message, nonce := scalar().Bytes()[:bit%33], scalar()
			r := point.ScalarBaseMult(nonce).Bytes()
			signature := [SignatureSize]byte(append(r, nonce.MultiplyAdd(challenge(testContext, r, v.key, message), secret, nonce).Bytes()...))
			if verifyBothWays(t, v, message, signature) {
				held++
			}
			flipped, unreduced, carry := signature, signature, 0
			flipped[bit/8] ^= 1 << (bit % 8)
			for i, b := range order {
				carry += int(b) + int(signature[32+i])
				unreduced[32+i], carry = byte(carry), carry>>8
			}
			if verifyBothWays(t, v, message, flipped) || verifyBothWays(t, v, message, unreduced) || verifyBothWays(t, v, append(message, 0), signature) {
				t.Fatalf("a forgery of %x holds", signature)
			}
		}
		if all := held == 8*SignatureSize; held == 0 || all == (small == ofOrderEight) || v.negative.Load() == nil {
			t.Errorf("%d signatures hold under key %x, whose table is at %p", held, v.key, v.negative.Load())
		}
	}
}

func signedSample() (key ed25519.PublicKey, message, signature []byte) {
	private, message := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), make([]byte, 32)
	signature, _ = private.Sign(nil, message, &ed25519.Options{Context: testContext})
	return private.Public().(ed25519.PublicKey), message, signature
}

func FuzzVerifier(f *testing.F) {
	key, message, signature := signedSample()
	f.Add([]byte(key), message, signature)
	f.Add([]byte{1}, message, []byte{1})                                                             // the identity
	f.Add(append(append([]byte{0xee}, bytes.Repeat([]byte{0xff}, 30)...), 0x7f), message, []byte{1}) // the same, not reduced
	f.Add([]byte{2}, message, signature)                                                             // no point
	f.Fuzz(func(t *testing.T, key, message, signature []byte) {
		var k [ed25519.PublicKeySize]byte
		var s [SignatureSize]byte
		copy(k[:], key)
		copy(s[:], signature)
		verifyBothWays(t, withTable(k[:]), message, s)
	})
}

func BenchmarkVerifier(b *testing.B) {
	key, message, signature := signedSample()
	b.Run("first use", func(b *testing.B) {
		for b.Loop() {
			(&verifier{key: key}).verify(testContext, message, [SignatureSize]byte(signature))
		}
	})
	b.Run("table", func(b *testing.B) {
		for v := withTable(key); b.Loop(); {
			v.verify(testContext, message, [SignatureSize]byte(signature))
		}
	})
}
