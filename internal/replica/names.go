package replica

import (
	"strings"

	"emberline/internal/auth"
	"emberline/internal/wire"
)

// Names returns those of all the replicas that this one has heard of. Each says whether one that is not revoked has it.
// A camp's new server has met none of the laptops that are off, but the voters name them to it.
func (r Reporter) Names() map[string]bool {
	names := map[string]bool{}
	for _, k := range r.Keys() {
		names[k.Name] = names[k.Name] || !k.Revoked
	}
	hear := func(laptop wire.Report) {
		// No revocation would free a name whose key is not known. A server, which may be stolen, can vouch only for laptops.
		if k := (auth.Key{Credential: laptop.Credential()}); strings.Contains(laptop.Name, "@") {
			names[laptop.Name] = names[laptop.Name] || k != auth.Key{} && !r.db.revocations.Barred().Revoked(k)
		}
	}
	for laptop := range r.census.All {
		hear(laptop)
	}
	for _, laptop := range r.holds.NamedLaptops() {
		hear(laptop)
	}
	return names
}
