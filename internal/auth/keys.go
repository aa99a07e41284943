package auth

import (
	"slices"

	"emberline/internal/state"
	"emberline/internal/wire"
)

// A Key is a replica as its certificate shows it.
type Key struct {
	Name string
	Role wire.Role
	state.Credential
}

// Keys are those that a replica has seen for itself, in a handshake or an enrolment, in the order
// that it met them. To revoke a laptop that is gone, somebody must remember its key. No peer's
// word is taken for one, or a thief could have another's key revoked in place of his own.
type Keys []Key

const keysMax = wire.MembersMax // beyond that, the first to be met are forgotten

// Meet remembers a key, and reports whether it was new.
func (ks *Keys) Meet(k Key) bool {
	if slices.Contains(*ks, k) {
		return false
	}
	*ks = append((*ks)[max(len(*ks)+1-keysMax, 0):], k)
	return true
}
