package enrol

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"emberline/internal/trust"
)

// answersDir has the answer that each newcomer was sent, since a link may lose it. The same code with the same key gets
// that very answer again, so a repeat gives nothing that a revocation has missed.
const answersDir = "answers"

type answer struct {
	Offer         // with the name that was given
	Sealed []byte // the welcome, whose token only the code opens
}

func isAnswer(path string) bool { return filepath.Base(filepath.Dir(path)) == answersDir }

// answerFor returns where the answer to a request lies, and what seals it.
func (in *Inviter) answerFor(s secret, key ed25519.PublicKey) (string, cipher.AEAD, error) {
	sealer := sha256.Sum256(slices.Concat(s[:], key))
	name := sha256.Sum256(sealer[:])
	block, err := aes.NewCipher(sealer[:])
	if err != nil {
		return "", nil, err
	}
	seal, err := cipher.NewGCMWithRandomNonce(block)
	return filepath.Join(in.Dir, answersDir, hex.EncodeToString(name[:])), seal, err
}

func (in *Inviter) saveAnswer(s secret, key ed25519.PublicKey, to trust.Subject, w welcome) error {
	path, seal, err := in.answerFor(s, key)
	text, errText := json.Marshal(w)
	if err := errors.Join(err, errText); err != nil {
		return err
	}
	data, err := json.Marshal(answer{Offer{Subject: to}, seal.Seal(nil, nil, text, nil)})
	if err != nil {
		return err
	}
	return trust.WriteSecret(path, data)
}

// loadAnswer fails with fs.ErrNotExist for a request that has had none.
func (in *Inviter) loadAnswer(s secret, key ed25519.PublicKey) (w welcome, err error) {
	path, seal, err := in.answerFor(s, key)
	if err != nil {
		return w, err
	}
	var a answer
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &a)
	}
	if err == nil {
		data, err = seal.Open(nil, nil, a.Sealed, nil)
	}
	if err == nil {
		err = json.Unmarshal(data, &w)
	}
	return w, err
}
