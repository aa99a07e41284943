package state

import (
	"emberline/internal/fold"
	"emberline/internal/schema"
	"emberline/internal/state/calendar"
	"emberline/internal/state/names"
)

// Units implements Reader. It goes by the calendars, so its cost does not grow with the bookings of other times.
func (v *view) Units(incident, kind string, w schema.Window, limit int) (units, looked int) {
	v.reads.All()
	incident, kind = names.LabelKey(incident), fold.Key(kind)
	matches := map[names.Owner]bool{}
	var claims []calendar.Claim
	looked = v.fleet.Len() / membersPerLook
	for _, n := range v.fleet.ByID() { // their numbers may differ between views
		if v.fleet.Member(n).KindKey != kind {
			continue
		}
		claims = v.rows.appendClaims(claims[:0], n, w, max(limit-looked, 0))
		if looked += 1 + len(claims); looked > limit {
			return units, looked
		}
		for _, c := range claims {
			o := v.rows.record(c.Booking).Owner
			match, known := matches[o]
			if !known {
				match = v.names.owners.Key(o, names.ByIncident) == incident
				matches[o] = match
			}
			if match {
				units++
				break
			}
		}
	}
	return units, looked
}

// membersPerLook is how many resources of other kinds can be passed over in the time of one look at a calendar.
const membersPerLook = 16
