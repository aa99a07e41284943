package state

import (
	"slices"

	"emberline/internal/schema"
)

// Keeper returns the one that stands for a replica, or nil.
func (h *Hold) Keeper(name string, key schema.Credential) *schema.Keeper {
	for i := range h.Keepers {
		if k := &h.Keepers[i]; k.Is(name, key) {
			return k
		}
	}
	return nil
}

// setKeepers carries out a KeepHold on a copy of a hold.
func (h *Hold) setKeepers(e *schema.Effect, here uint64) {
	in := schema.ReadRow(e.Note)
	h.Keepers = slices.Clone(h.Keepers)
	for _, k := range in.Keepers(schema.KeepersMax) {
		k.Since = here
		switch old := h.Keeper(k.Name, k.Key); {
		case old == nil:
			h.Keepers = append(h.Keepers, k)
		case k.Duty == schema.HasAnswered, k.Duty == schema.HasLeft, k.Back:
			old.Duty, old.Back = k.Duty, k.Back
		default:
			*old = k
		}
	}
	h.Keepers = slices.DeleteFunc(h.Keepers, func(k schema.Keeper) bool { return k.Duty == schema.HasLeft })
}

// switchKeepers leaves a copy of a hold that has just been switched with its unrevoked servers, which must answer if it is in force.
func (h *Hold) switchKeepers(here uint64, bars func(*schema.Author) schema.Cause) {
	var servers []schema.Keeper
	for _, k := range h.Keepers {
		if !k.Server || k.IsRevoked(bars) {
			continue
		}
		k.Duty, k.Back, k.Since = schema.Keeps, false, here
		if h.InForce {
			k.Duty = schema.MustAnswer
		}
		servers = append(servers, k)
	}
	h.Keepers = servers
}
