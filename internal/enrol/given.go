package enrol

import (
	"crypto/sha256"
	"encoding/hex"
	"os"
	"path/filepath"

	"emberline/internal/trust"
)

// givenDir has a file for each laptop's name that was given here, with its latest key. It lies beside the
// inviter's own key, so that an empty or restored data folder frees no name.
const givenDir = "enrolled"

func (in *Inviter) givenPath(name string) string {
	sum := sha256.Sum256([]byte(name)) // some file systems ignore case
	return filepath.Join(in.Dir, givenDir, hex.EncodeToString(sum[:16]))
}

func (in *Inviter) noteGiven(h trust.Holder) error {
	if h.Role != trust.Laptop {
		return nil // every replica hears of the servers again
	}
	key := h.KeyID()
	return trust.WriteSecret(in.givenPath(h.Name), key[:])
}

// isTaken reports whether a replica that is not revoked has a name. Only the running replica can judge those given here.
func (in *Inviter) isTaken(name string) bool {
	key, _ := os.ReadFile(in.givenPath(name)) // most names have no file
	return in.Live(name) || in.Revoked != nil && len(key) == len(trust.KeyID{}) && !in.Revoked(trust.KeyID(key))
}
