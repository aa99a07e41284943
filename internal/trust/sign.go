package trust

import (
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"

	"emberline/internal/schema"
)

// SignatureSize is the length of what Sign and SignFile return.
const SignatureSize = ed25519.SignatureSize

// A KeyID says which key to try, and is what a revocation names.
type KeyID = schema.KeyID

// KeyIDOf names a public key.
func KeyIDOf(key ed25519.PublicKey) KeyID {
	sum := sha256.Sum256(key)
	return KeyID(sum[:len(KeyID{})])
}

// KeyID names this replica's key.
func (i *Identity) KeyID() KeyID { return i.credential.ID }

// signing is Ed25519ctx (RFC 8032). With the purpose and the cluster in its context, a
// signature can't pass for one of another kind, of another cluster, or of TLS.
func signing(cluster, purpose string) *ed25519.Options {
	return &ed25519.Options{Context: "emberline " + cluster + " " + purpose}
}

// Sign signs a message for one purpose, which is a short constant such as "commits".
func (i *Identity) Sign(purpose string, message []byte) [SignatureSize]byte {
	signature, err := i.key.Sign(nil, message, signing(i.Cluster, purpose))
	if err != nil {
		panic(fmt.Sprintf("sign for %q: %v", purpose, err)) // only a context that is too long
	}
	return [SignatureSize]byte(signature)
}

// Signed reports whether the holder signed this message for this purpose.
func (h Holder) Signed(purpose string, message []byte, signature [SignatureSize]byte) bool {
	return ed25519.VerifyWithOptions(h.key, message, signature[:], signing(h.cluster, purpose)) == nil
}

// fileSigning is Ed25519ph, which needs only a file's sum. Its context keeps the signature
// from passing for one of TLS, which the same key makes.
var fileSigning = &ed25519.Options{Hash: crypto.SHA512, Context: "emberline file"}

// SignFile signs the SHA-512 sum of a file.
func (i *Identity) SignFile(sum []byte) ([]byte, error) { return i.key.Sign(nil, sum, fileSigning) }

// SignedFile reports whether the holder signed the file with this sum.
func (h Holder) SignedFile(sum, signature []byte) bool {
	return ed25519.VerifyWithOptions(h.key, sum, signature, fileSigning) == nil
}
