package booking

import (
	"cmp"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/schema"
)

// A crew may be told that an amend has got more time, and lose that at the commit while its booking stands. The booking still fills
// its request, so the lost time becomes a request of its own, as if the amend were a refused book. journal/lost-parts.md has the reasons.

// editPart lets an edit of a booking change the part that this has lost, or leave a new one. The cause is none for a step that is cutShort.
func (e requestEdit) editPart(cause schema.Cause) (changed bool) {
	req, booking := e.req, &e.after
	lost := req.Op == Amend && (cause.AboutSlots() || cause == schema.CauseNone) && e.res.Outcome == schema.Rejected && booking.Status == schema.StatusActive &&
		len(req.Shown.Slots) > 0 && !booking.IsDisplaced()
	if !lost && (e.res.Outcome == schema.Rejected || req.Op == Amend && len(req.Needs) == 0) {
		return false
	}
	earlier, had := e.r.Row(e.r.LostPart(booking.ID))
	outdated := had && schema.CountedBefore(req.orderID, earlier.ID)
	if lost && outdated {
		return false
	}
	if had {
		q := requestOf(e.r, &earlier)
		if changed = q.Booking == earlier.ID && q.IsOpen(e.r.Season().Before); changed {
			needs := NeedsOf(&q.Shortage)
			switch own := req.By.Name == earlier.Owner || req.By.Name == earlier.By; {
			case req.Op == Release:
				needs = needsBefore(needs, req.changesFrom(e.r.Season().Before))
			case req.Op == Cancel, lost, own && !outdated:
				needs = nil
			default: // its author may not know of the part
				needs = unmet(needs, booking.Slots, nil)
			}
			setLocated(&q.Shortage, needs)
			e.putRequest(q)
		}
	}
	return lost && e.leavePart(cmp.Or(cause, schema.CauseNotChosen)) || changed
}

// cutShort is for a step that was not chosen. It counts as an amend that has lost, if the plan has only amended its booking to part of its time.
func (rs *Rules) cutShort(w *bayou.Write, step *Request, res *schema.Result, chosen []Step) {
	exceeds := func(n Need) bool {
		return !slices.ContainsFunc(step.Needs, func(o Need) bool { return o.Start <= n.Start && n.End <= o.End })
	}
	if c := &chosen[0]; len(chosen) == 1 && c.Booking == step.Booking && len(c.Needs) > 0 && !slices.ContainsFunc(c.Needs, exceeds) {
		e := requestEdit{rs: rs, r: &rs.edited, w: w, req: step, res: res}
		for i := range rs.chosen[0].Effects {
			if effect := &rs.chosen[0].Effects[i]; effect.Kind == schema.PutBooking && effect.Changed {
				e.after = effect.Row(c.ID, res.By)
			}
		}
		rs.merge.revised = e.editPart(schema.CauseNone) || rs.merge.revised
	}
}

// leavePart lists the time to come that an amend asks for, and for which its booking has no unit.
func (e requestEdit) leavePart(cause schema.Cause) bool {
	req, res, held := e.req, e.res, e.after.Slots
	over := []schema.Slot{{Window: schema.Window{End: max(req.moment, e.r.Season().Before)}}}
	needs := unmet(e.located(req.Needs), held, append(over, without(held, req.firstChoices(nil, 0))...))
	if len(needs) == 0 {
		return false
	}
	row := schema.Row{ID: e.w.ID, Labels: e.after.Labels, By: req.By.Name, Noted: e.after.Noted, Status: schema.StatusRefused, Version: e.after.ID}
	putRow(res, e.w, &row)
	last := len(res.Effects) - 1
	res.Effects = slices.Insert(res.Effects[:last], 0, res.Effects[last]) // a result's last row is the one that it is about

	q := schema.RequestRow{Number: row.ID, Labels: row.Labels, Shortage: schema.Shortage{Booking: row.ID, Cause: cause, Urgent: req.Pressing || req.Urgent}}
	setLocated(&q.Shortage, needs)
	e.putRequest(q)
	return true
}

// unmet returns the parts of some needs in which their own unit is not held, and for which no other slot stands in.
func unmet(needs []Need, held, standIns []schema.Slot) (rest []Need) {
	for _, n := range needs {
		met := slices.Clone(held)
		for _, s := range standIns {
			met = append(met, schema.Slot{Resource: n.Resource, Window: s.Window})
		}
		for _, s := range without([]schema.Slot{{Resource: n.Resource, Window: n.Window}}, met) {
			n.Window = s.Window
			rest = append(rest, n)
		}
	}
	return rest[:min(len(rest), NeedsMax)]
}

func (e requestEdit) putRequest(q schema.RequestRow) {
	e.res.Add(schema.PutRequest).RequestRow, e.r.requests = &q, append(e.r.requests, q)
}
