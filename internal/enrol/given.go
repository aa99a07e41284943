package enrol

import (
	"crypto/sha256"
	"encoding/hex"
	"os"
	"path/filepath"
	"time"

	"emberline/internal/trust"
)

// givenDir has a file for each name that was given here, with its latest key. It lies beside the
// inviter's own key, so that an empty or restored data folder frees no name.
const givenDir = "enrolled"

func givenPath(dir, name string) string {
	sum := sha256.Sum256([]byte(name)) // some file systems ignore case
	return filepath.Join(dir, givenDir, hex.EncodeToString(sum[:16]))
}

// Given returns the latest key that was enrolled under a name by the identity in dir, or zero, and when that was.
func Given(dir, name string) (key trust.KeyID, at time.Time) {
	data, _ := os.ReadFile(givenPath(dir, name)) // most names have no file
	if info, err := os.Stat(givenPath(dir, name)); err == nil && len(data) == len(key) {
		return trust.KeyID(data), info.ModTime()
	}
	return key, at
}

func (in *Inviter) noteGiven(h trust.Holder) error {
	key := h.KeyID()
	return trust.WriteSecret(givenPath(in.Dir, h.Name), key[:])
}

// isTaken reports whether a replica that is not revoked has a name. Only the running replica can judge those given here.
func (in *Inviter) isTaken(name string) bool {
	key, _ := Given(in.Dir, name)
	return in.Live(name) || in.Revoked != nil && key != (trust.KeyID{}) && !in.Revoked(key)
}
