package auth

import (
	"emberline/internal/schema"
	"emberline/internal/wire"
)

// A Key is a replica as its certificate shows it.
type Key struct {
	Name string
	Role wire.Role
	schema.Credential
}

// Keys are those that a replica has seen for itself, in a handshake or an enrolment, in the order
// that it met them. To revoke a laptop that is gone, somebody must remember its key. No peer's
// word is taken for one, or a thief could have another's key revoked in place of his own.
type Keys []Key

// KeysMax is how many are kept. Beyond that, the first to be met are forgotten.
const KeysMax = wire.MembersMax
