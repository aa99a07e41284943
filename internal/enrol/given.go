package enrol

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"emberline/internal/trust"
)

// givenDir has a file for each name that was given here, with its latest key. It lies beside the
// inviter's own key, so that an empty or restored data folder frees no name. The file is empty for a laptop that
// the site had before this server came.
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

// laptopsToldMax keeps a welcome within its size. A voter keeps track of fewer for each camp.
const laptopsToldMax = 500

// laptopsOf returns the names that a site's laptops have or have had, wherever they are now.
func (in *Inviter) laptopsOf(site string) []string {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(in.Names())), func(name string) bool { return !strings.HasSuffix(name, "@"+site) })
	return names[:min(len(names), laptopsToldMax)]
}

// noteLaptops keeps a new server from numbering others as these. The voters name only those that are at its site, and only over a link.
func noteLaptops(dir string, names []string) error {
	for _, name := range names {
		if !wasGiven(dir, name) {
			if err := trust.WriteSecret(givenPath(dir, name), nil); err != nil {
				return err
			}
		}
	}
	return nil
}

func wasGiven(dir, name string) bool {
	_, err := os.Stat(givenPath(dir, name))
	return err == nil
}

// lock begins an invitation or a redemption, which asks for the names at most once.
func (in *Inviter) lock() (unlock func()) {
	in.mu.Lock()
	in.live = sync.OnceValue(func() map[string]string {
		spellings := map[string]string{}
		for name, live := range in.Names() {
			if live {
				spellings[strings.ToLower(name)] = name
			}
		}
		return spellings
	})
	return in.mu.Unlock
}

// isTaken reports whether a replica that is not revoked has a name, in any case. Only the running replica can judge those given here.
func (in *Inviter) isTaken(name string) bool {
	key, _ := Given(in.Dir, name)
	return in.live()[strings.ToLower(name)] != "" || in.Revoked != nil && key != (trust.KeyID{}) && !in.Revoked(key)
}

// stateTimeout bounds the wait for a replica that is catching up, well within a newcomer's patience.
const stateTimeout = 5 * time.Second

// nextNumber leaves out every name that anybody has had, revoked or not. Its bookings would pass to a crew that nobody has chosen for them.
func (in *Inviter) nextNumber(inv invitation) (int, error) {
	ctx, cancel := context.WithTimeout(context.Background(), stateTimeout)
	defer cancel()
	bearers, err := trust.IssuedAt(in.Dir)
	if err != nil {
		return 0, err
	}
	names := in.Names()
	for n := inv.Number + 1; ; n++ {
		name := inv.numbered(n).Name
		if _, known := names[name]; known || in.isTaken(name) || wasGiven(in.Dir, name) || slices.ContainsFunc(bearers, func(b trust.Caller) bool { return b.Name == name }) {
			continue
		}
		if has, err := in.HasBookings(ctx, name); !has || err != nil {
			return n, err
		}
	}
}
