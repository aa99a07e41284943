package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
)

// What a lab keeps in its folder.
const (
	manifestFile  = "lab.json"
	lockFile      = "lab.lock"
	dataDir       = "data"       // one folder per replica
	identitiesDir = "identities" // likewise; apart from the data, so that they survive a wipe
	AuthorityDir  = "authority"
	logsDir       = "logs"
)

// A manifest is the content of lab.json. Only the lab's owner writes it.
type manifest struct {
	Token    string    `json:"token"`
	Replicas []Replica `json:"replicas"`
	Dir      string    `json:"dir"`
	Control  string    `json:"control"` // the owner's URL
	PID      int       `json:"pid"`     // the owner's
}

func readManifest(dir string) (m manifest, err error) {
	if err := readJSON(filepath.Join(dir, manifestFile), &m); err != nil {
		return m, fmt.Errorf("no lab in %s (start one with `emberlab up`): %w", dir, err)
	}
	return m, nil
}

// ReadListing reads a file in the format of lab.json, for a cluster that somebody else runs.
func ReadListing(path string) (token string, replicas []Replica, err error) {
	var listed struct {
		Token    string    `json:"token"`
		Replicas []Replica `json:"replicas"`
	}
	err = readJSON(path, &listed)
	return listed.Token, listed.Replicas, err
}

func (m manifest) write() error { return writeJSON(filepath.Join(m.Dir, manifestFile), m) }

func readJSON(path string, into any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, into); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// writeJSON replaces a file atomically, since scripts read it at any time.
func writeJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", append(data, '\n'), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// claimFolder locks dir for a new lab and clears away a stopped one.
func claimFolder(dir string) (*flock.Flock, error) {
	if err := os.MkdirAll(filepath.Join(dir, logsDir), 0o755); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(dir, lockFile))
	locked, err := lock.TryLock()
	if err != nil {
		return nil, err
	}
	if !locked {
		return nil, fmt.Errorf("a lab is running in %s; stop it with `emberlab down`, or choose another folder", dir)
	}
	if err := clearFolder(dir); err != nil {
		return nil, errors.Join(err, lock.Unlock())
	}
	return lock, nil
}

// clearFolder deletes only what a manifest shows to be a lab's.
func clearFolder(dir string) error {
	old, err := readManifest(dir)
	wasLab := err == nil
	if wasLab && old.Dir == dir { // else it is a copy, and the processes are the original's
		if err := sweep(old); err != nil {
			return err
		}
	}
	for _, name := range []string{dataDir, identitiesDir, AuthorityDir} {
		path := filepath.Join(dir, name)
		if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if !wasLab {
			return fmt.Errorf("%s exists and is not part of a lab; choose another folder", path)
		}
		if err := os.RemoveAll(path); err != nil {
			return err
		}
	}
	return nil
}
