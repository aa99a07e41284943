package enrol

import (
	"crypto/sha256"
	"encoding/hex"
	"os"
	"path/filepath"

	"emberline/internal/trust"
)

// givenDir has a file for each name that was given here, with its latest key. It lies beside the
// inviter's own key, so that an empty or restored data folder frees no name.
const givenDir = "enrolled"

// againSuffix marks an empty file beside that one, if an earlier machine has had the name.
const againSuffix = ".again"

func givenPath(dir, name string) string {
	sum := sha256.Sum256([]byte(name)) // some file systems ignore case
	return filepath.Join(dir, givenDir, hex.EncodeToString(sum[:16]))
}

// Given returns the latest key that was enrolled under a name by the identity in dir, or zero.
// It also reports whether that machine may have taken the name over from an earlier one.
func Given(dir, name string) (key trust.KeyID, again bool) {
	if data, _ := os.ReadFile(givenPath(dir, name)); len(data) == len(key) { // most names have no file
		key = trust.KeyID(data)
	}
	_, err := os.Stat(givenPath(dir, name) + againSuffix)
	_, first := os.Stat(filepath.Join(dir, givenDir, againSuffix))
	return key, err == nil || first == nil
}

// NoteSuccessor records that the identity in dir follows another, which may have given out any name.
func NoteSuccessor(dir string) error {
	return trust.WriteSecret(filepath.Join(dir, givenDir, againSuffix), nil)
}

// follows reports whether a newcomer may have a predecessor: an earlier machine of its name, or an earlier server of its camp.
func (in *Inviter) follows(h trust.Holder, site string) (bool, error) {
	earlier, _ := Given(in.Dir, h.Name)
	if h.Role != trust.Camp {
		return earlier != trust.KeyID{}, nil
	}
	server, _ := Given(in.Dir, "@"+site)
	key := h.KeyID()
	return earlier != trust.KeyID{} || server != trust.KeyID{}, trust.WriteSecret(givenPath(in.Dir, "@"+site), key[:])
}

func (in *Inviter) noteGiven(h trust.Holder, replaces bool) error {
	path, key := givenPath(in.Dir, h.Name), h.KeyID()
	if earlier, _ := Given(in.Dir, h.Name); replaces || earlier != (trust.KeyID{}) {
		if err := trust.WriteSecret(path+againSuffix, nil); err != nil {
			return err
		}
	}
	return trust.WriteSecret(path, key[:])
}

// isTaken reports whether a replica that is not revoked has a name. Only the running replica can judge those given here.
func (in *Inviter) isTaken(name string) bool {
	key, _ := Given(in.Dir, name)
	return in.Live(name) || in.Revoked != nil && key != (trust.KeyID{}) && !in.Revoked(key)
}
