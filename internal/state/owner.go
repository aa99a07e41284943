package state

import (
	"slices"
	"strings"

	"emberline/internal/schema"
	"emberline/internal/state/ledger"
	"emberline/internal/state/names"
)

// nameSeparator joins the names of one owner. No name has a control character.
const nameSeparator = "\n"

// ownerBit stands for a name in a small filter, which it shares with one name in 64.
func ownerBit(name string) uint64 { return 1 << (schema.NameHash(name) % 64) }

// cancellers returns for whom an id that no write has yet is cancelled, after one more cancel.
func cancellers(t *names.Owners, r ledger.Record, name string, ifOwn bool) names.Owner {
	switch {
	case !ifOwn:
		return names.Anybody
	case !r.Is(ledger.Cancelled):
		return t.Intern(name)
	case r.Owner == names.Anybody || slices.Contains(strings.Split(t.Name(r.Owner), nameSeparator), name):
		return r.Owner
	}
	return t.Intern(t.Name(r.Owner) + nameSeparator + name)
}
