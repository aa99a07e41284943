package replica

import (
	"cmp"
	"slices"

	"emberline/internal/state"
	"emberline/internal/wire"
)

// To revoke a laptop that is gone, somebody must remember its key. A replica remembers those
// that it has seen for itself, in a handshake or an enrolment. It takes no peer's word for
// one, or a thief could have another's key revoked in place of its own.

const keysMax = 4096 // beyond that, the first to be met are forgotten

// A Key is a replica as its certificate shows it.
type Key struct {
	Name string
	Role wire.Role
	state.Credential
}

// KeyStatus is a key and what this replica makes of it.
type KeyStatus struct {
	Key
	Linked, Revoked bool
}

// Meet remembers a key that has been proved or certified here.
func (r *Replica) Meet(k Key) {
	if slices.Contains(r.keys, k) {
		return
	}
	r.keys = append(r.keys[max(len(r.keys)+1-keysMax, 0):], k)
	r.saveNote(noteKeys, r.keys)
}

// Keys lists by name the keys that this replica has met, and with no key the members that
// it has only heard of.
func (r *Replica) Keys() (keys []KeyStatus) {
	met, linked := map[string]bool{}, map[state.KeyID]bool{}
	for _, l := range r.links {
		linked[l.key] = true
	}
	for _, k := range r.keys {
		met[k.Name] = true
		keys = append(keys, KeyStatus{k, linked[k.ID], r.Barred().Revoked(k)})
	}
	for _, m := range r.dir.All() {
		if !met[m.Name] {
			keys = append(keys, KeyStatus{Key: Key{Name: m.Name, Role: m.Role}})
		}
	}
	slices.SortStableFunc(keys, func(a, b KeyStatus) int { return cmp.Compare(a.Name, b.Name) })
	return keys
}
