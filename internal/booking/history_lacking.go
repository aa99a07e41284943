package booking

import (
	"slices"

	"emberline/internal/schema"
)

// A primary lacks the body of a commit that --keep-log has dropped, or that has come back from a camp after a restore. It
// still has the result, which says nearly all that the rules ask of an earlier edit. journal/edits-without-bodies.md has the rest.

// standIn returns the edit that a result shows, given the slots that its booking had before. It returns nil for a
// write that has neither edited the booking nor cancelled it ahead. The edit has no site, and so counts as another site's.
func (p *pastWrite) standIn(booking string, had []schema.Slot) *Request {
	req := &Request{Op: Cancel, Booking: booking, By: schema.Author{Name: p.res.By, Rights: schema.Dispatcher}, timing: p.timing}
	req.Made = req.moment
	left, _ := p.left(booking)
	if slices.ContainsFunc(p.res.Effects, func(e schema.Effect) bool { return e.Kind == schema.CancelBooking }) {
		setIf(&req.By.Rights, schema.Crew, p.res.Cause == schema.CauseIfOwn)
		return req
	} else if left.Version != p.id || p.id == booking || p.res.Booking() != booking {
		return nil
	}

	changes := slices.Concat(without(had, left.Slots), without(left.Slots, had))
	for _, s := range changes {
		req.Made = min(req.Made, s.Start)
	}
	parts := Parts(flagIf(len(changes) > 0, byte(slotsPart)))
	for _, e := range p.res.Effects {
		if e.Kind == schema.Order && left.Status == schema.StatusActive {
			req.Lines, parts = e.Lines, parts|e.Parts
		}
	}
	if p.res.Outcome == schema.Booked {
		req.Op, req.Sets = Amend, parts&labelParts
		setIf(&req.For, left.Owner, parts&ownerPart != 0)
		setIf(&req.Needs, make([]Need, 1), parts&slotsPart != 0)
	} else if len(p.res.Slots()) > 0 {
		req.Op, req.At = Release, max(req.Made, schema.EndOf(left.Slots))
	}
	return req
}
