package booking

import (
	"cmp"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// Resendable returns those of a stream's writes that can go on without the earlier ones, which are missing. It leaves out
// a write whose id is taken, and one that names a booking or a version which has yet to come: that would be rejected for good,
// though its origin may only be asleep. The same goes for one that was shown a slot which its own owner's booking still has,
// since a missing write must have freed that. It also leaves out express copies, and what a replica has written without a token.
func Resendable(committed state.Reader, writes []*bayou.Write) (kept []*bayou.Write) {
	made, edited := map[string]bool{}, map[string]bool{}
	missing := func(id string) bool { return id != "" && !made[id] && !committed.Standing(id).Taken }
	for _, w := range writes {
		var r Request
		if r.Decode(w.Body) != nil || IsUrgent(w) || r.By.Token == (schema.Credential{}) && r.By.Rights == schema.Admin || !missing(w.ID) {
			continue
		}
		ids, named := []string{w.ID}, append(r.named(), r.IfVersion)
		for _, step := range r.WithStepIDs(w.ID).Steps {
			ids, named = append(ids, step.ID), append(named, step.IfVersion)
		}
		unfreed := func(c state.Claim) bool {
			row, _ := committed.Row(c.Booking)
			return row.Owner == cmp.Or(r.For, r.By.Name) && !edited[c.Booking] && !slices.Contains(named, c.Booking)
		}
		if slices.ContainsFunc(named, func(id string) bool { return missing(id) && !slices.Contains(ids, id) }) || slices.ContainsFunc(r.claimsOnShown(committed), unfreed) {
			continue
		}
		kept = append(kept, w)
		for _, id := range ids {
			made[id] = true
		}
		for _, id := range named {
			edited[id] = true
		}
	}
	return kept
}

// claimsOnShown returns the claims that are in the way of what the request or its steps were shown.
func (r *Request) claimsOnShown(view state.Reader) (claims []state.Claim) {
	for _, s := range r.Shown.Slots {
		claims = append(claims, view.Claims(s.Resource, s.Window, schema.SlotsMax)...)
	}
	for i := range r.Steps {
		claims = append(claims, r.Steps[i].claimsOnShown(view)...)
	}
	return claims
}
