package booking

import (
	"cmp"
	"encoding/binary"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// A crew works what it was shown until it hears that it has lost that. Those hours are in no calendar, but the unit has
// worked them, so the warnings count them toward its duty limits. No rule does. journal/hours-under-a-lost-booking.md has the reasons.
//
// A unit's are kept in the table of requests, in a row that has no owner and needs nothing. Release 0.4.0 stores that unread.

const (
	lostHoursMax = 16 // for one unit; those that end first go
	lostUnitsMax = 4  // that one write or step records, so that its result fits
)

// A lostStretch is time that a unit has worked for a booking which lacks it.
type lostStretch struct {
	booking uint32 // the NameHash of its id
	schema.Window
}

func lostHoursRow(view state.Reader, unit string) schema.RequestRow {
	return view.Request("hours:"+unit, schema.Labels{})
}

func readLostHours(row string) (stretches []lostStretch) {
	for in := schema.ReadRow(row); in.Rest() != "" && len(stretches) < lostHoursMax; {
		stretches = append(stretches, lostStretch{in.Uint32(), schema.Window{Start: schema.Minute(in.Uint32()), End: schema.Minute(in.Uint32())}})
	}
	return stretches
}

// AppendLostHours appends the times that a unit has worked for bookings which have lost them. They may overlap its calendar.
func AppendLostHours(times []schema.Window, view state.Reader, unit string) []schema.Window {
	for _, s := range readLostHours(lostHoursRow(view, unit).Searches) {
		times = append(times, s.Window)
	}
	return times
}

// noteLostHours records what a write was shown of time that is over, and that its booking lacks. From an edit's moment on, that
// takes the place of what earlier writes have recorded, since the crew has gone by this answer.
func (rs *Rules) noteLostHours(r state.Reader, w *bayou.Write, req *Request, res *schema.Result) {
	if !req.final || !req.Op.IsStep() || !req.storesRequests() || len(r.Limits()) == 0 || !req.Shown.granted(req.Op) || r.Bars(&req.By) != schema.CauseNone {
		return
	}
	var from schema.Minute
	if req.Op != Book {
		from = req.changesFrom(0)
	}
	lost := without(inWindow(req.Shown.Slots, schema.Window{Start: from, End: req.moment}), res.Slots())
	if from >= req.moment || req.Op == Book && len(lost) == 0 {
		return
	}
	id := cmp.Or(req.Booking, w.ID)
	row, _ := rs.edited.Row(id)
	if req.Op != Book && !mayEdit(&row, req) {
		return
	}
	lost = without(lost, row.Slots)
	notice := r.Notice(id, row.Owner)
	var units []string
	for _, s := range slices.Concat(lost, without(notice.Was(row.Slots), row.Slots)) {
		if len(units) < lostUnitsMax && !slices.Contains(units, s.Resource) && len(r.LimitsOn(nil, s.Resource)) > 0 {
			units = append(units, s.Resource)
		}
	}
	for _, unit := range units {
		q := lostHoursRow(&rs.edited, unit)
		if hours := withLostHours(q.Searches, schema.NameHash(id), from, unit, lost); hours != q.Searches {
			q.Searches, rs.merge.mended = hours, true
			requestEdit{r: &rs.edited, res: res}.putRequest(q)
		}
	}
}

// withLostHours returns a unit's row with those of some slots that are its own, in the place of what it had for a booking from some minute on.
func withLostHours(row string, booking uint32, from schema.Minute, unit string, lost []schema.Slot) string {
	var stretches []lostStretch
	for _, s := range readLostHours(row) {
		if setIf(&s.End, min(s.End, from), s.booking == booking); s.Start < s.End {
			stretches = append(stretches, s)
		}
	}
	for _, s := range lost {
		if s.Resource == unit {
			stretches = append(stretches, lostStretch{booking, s.Window})
		}
	}
	slices.SortStableFunc(stretches, func(a, b lostStretch) int { return cmp.Compare(b.End, a.End) })
	var b []byte
	for _, s := range stretches[:min(len(stretches), lostHoursMax)] {
		b = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(b, uint64(s.booking)), uint64(s.Start)), uint64(s.End))
	}
	return string(b)
}
