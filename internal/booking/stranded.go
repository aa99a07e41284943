package booking

import (
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/state"
)

// Resendable returns those of a stream's writes that can go on without the earlier ones, which are missing. It leaves out
// a write whose id is taken, and one that names a booking or a version which has yet to come: that would be rejected for good,
// though its origin may only be asleep. It also leaves out express copies, and what a replica has written without a token.
func Resendable(committed state.Reader, writes []*bayou.Write) (kept []*bayou.Write) {
	made := map[string]bool{}
	missing := func(id string) bool { return id != "" && !made[id] && !committed.Standing(id).Taken }
	for _, w := range writes {
		var r Request
		if r.Decode(w.Body) != nil || IsUrgent(w) || r.By.Token == (state.Credential{}) && r.By.Rights == state.Admin || !missing(w.ID) {
			continue
		}
		ids, named := []string{w.ID}, append(r.named(), r.IfVersion)
		for _, step := range r.WithStepIDs(w.ID).Steps {
			ids, named = append(ids, step.ID), append(named, step.IfVersion)
		}
		if !slices.ContainsFunc(named, func(id string) bool { return missing(id) && !slices.Contains(ids, id) }) {
			kept = append(kept, w)
			for _, id := range ids {
				made[id] = true
			}
		}
	}
	return kept
}
