// Package profile keeps what the command line remembers between calls: the session token,
// and the result that the user was last told for each recent write.
//
// One file holds a profile for each bearer token, so that trying the demo or another
// cluster costs the real session nothing. Calls may overlap: each change is made under a
// lock, to the file as it then is.
package profile

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/gofrs/flock"
	"github.com/natefinch/atomic"

	"emberline/client"
)

// Beyond these, the one that was added or used longest ago is forgotten.
const (
	profilesMax = 16
	writesMax   = 500
)

// A Profile is one user's dealings with one cluster.
type Profile struct {
	Key     string   `json:"key"` // a hash of the bearer token
	Session []string `json:"session"`
	Writes  []Write  `json:"writes"` // oldest first
}

// A Write is one that was made from this profile.
type Write struct {
	Books bool          `json:"books"`
	Told  client.Result `json:"told"`
}

// Advance replaces the session that a call began with by the one that it ended with.
// Tokens that other calls saved meanwhile stay, and the next replica will merge them.
func (p *Profile) Advance(began []string, ended string) {
	p.Session = slices.DeleteFunc(p.Session, func(token string) bool { return slices.Contains(began, token) })
	for token := range strings.SplitSeq(ended, ",") {
		if token != "" && !slices.Contains(p.Session, token) {
			p.Session = append(p.Session, token)
		}
	}
}

// Add remembers a write.
func (p *Profile) Add(w Write) {
	if known := p.Find(w.Told.ID); known != nil {
		*known = w
		return
	}
	p.Writes = append(p.Writes[max(0, len(p.Writes)+1-writesMax):], w)
}

// Find returns the remembered write with this id, or nil.
func (p *Profile) Find(id string) *Write {
	if i := slices.IndexFunc(p.Writes, func(w Write) bool { return w.Told.ID == id }); i >= 0 {
		return &p.Writes[i]
	}
	return nil
}

// A File is where the profile of a bearer token is kept.
type File struct{ Path, Bearer string }

// Load returns the profile, which is empty at first.
func (f File) Load() (Profile, error) {
	own, _, err := f.read()
	return own, err
}

// Update changes the profile and saves it.
func (f File) Update(change func(*Profile)) error {
	if err := os.MkdirAll(filepath.Dir(f.Path), 0o700); err != nil {
		return err
	}
	lock := flock.New(f.Path + ".lock")
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Unlock()

	own, others, err := f.read()
	if err != nil {
		return err
	}
	change(&own)
	data, err := json.Marshal(append(others[max(0, len(others)+1-profilesMax):], own))
	if err != nil {
		return err
	}
	return atomic.WriteFile(f.Path, bytes.NewReader(data))
}

func (f File) read() (own Profile, others []Profile, err error) {
	own.Key = fmt.Sprintf("%.8x", sha256.Sum256([]byte(f.Bearer)))
	data, err := os.ReadFile(f.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return own, nil, nil
	} else if err != nil {
		return own, nil, err
	}
	if err := json.Unmarshal(data, &others); err != nil {
		return own, nil, fmt.Errorf("%s is damaged; delete it to start a new session: %w", f.Path, err)
	}
	if i := slices.IndexFunc(others, func(p Profile) bool { return p.Key == own.Key }); i >= 0 {
		own = others[i]
		others = slices.Delete(others, i, i+1)
	}
	return own, others, nil
}
