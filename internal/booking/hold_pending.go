package booking

import (
	"cmp"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// This file has the writes of a hold's own site that were shown none of its slots: those answered "pending", and refusals.

// roams reports whether a request may take any slot of its site's holds, since it was answered "pending".
// All that it could take is in doubt while it waits, so no cover that has seen it can be lost to it.
func (r *Request) roams() bool { return r.Shown.Pending && r.keepsPast }

// mayStray reports whether a request may take slots of a hold that it was not shown: it roams, or diverts a hold.
func (r *Request) mayStray(view state.Reader) bool {
	return r.roams() || slices.ContainsFunc(r.Divert, func(id string) bool { return view.Hold(id) != nil })
}

// mayTake returns the slots of its site's holds that a request could get at its commit, whatever a view gives it.
// For a search that is one slot with the choice state.AnyUnit.
func (r *Request) mayTake(view state.Reader) (slots []schema.Slot) {
	m := merge{reader: view, req: r}
	if !r.mayStray(view) {
		return slices.DeleteFunc(slices.Clone(r.Shown.Slots), func(s schema.Slot) bool { return !m.meetsOwnHold(s) })
	}
	for i := range r.Needs {
		n := &r.Needs[i]
		for choice := range len(n.Else) + 1 {
			f := n.Fallback(choice)
			s := schema.Slot{Resource: cmp.Or(f.Resource, n.Resource), Window: n.span(f)}
			if !f.Searches() {
				if m.meetsOwnHold(s) {
					slots = append(slots, s)
				}
			} else if holds := ownHolds(view, r.Site, s.Window); len(holds) > 0 {
				s.Resource, s.Choice = holds[0].Resources[0], schema.AnyUnit
				slots = append(slots, s)
			}
		}
	}
	return slots
}

// span returns a window that has all those which a fallback tries.
func (n *Need) span(f *Fallback) schema.Window {
	first, last := int64(f.Shift), int64(f.Shift)*int64(f.steps())
	shifted := func(m schema.Minute, by int64) schema.Minute {
		return schema.Minute(min(max(int64(m)+by, 0), int64(schema.MinuteMax)))
	}
	return schema.Window{Start: shifted(n.Start, min(first, last)), End: shifted(n.End, max(first, last))}
}

func ownHolds(r state.Reader, site string, w schema.Window) []*state.Hold {
	return slices.DeleteFunc(r.Holds(), func(h *state.Hold) bool { return h.Site != site || !h.Overlaps(w) })
}

// coveredInTheWay returns a waiting covered booking whose slot an express copy could take by passing it. Its ticket
// may have been shown that slot at another replica.
func coveredInTheWay(view state.Reader, id string, req *Request) string {
	return waitingInTheWay(view, req, func(b state.Booking) bool { return b.Version != id && view.Sure(b.Version) })
}

// outsiderInTheWay reports whether a refusal may rest on another site's waiting write, which the site's hold will reject.
// A camp that is cut off has that hold as dormant. If the refusal stood, the hold would reject both writes.
func (s Setting) outsiderInTheWay(view state.Reader, req *Request, res *schema.Result) bool {
	noUnit := res.Outcome == schema.Rejected && (res.Cause == schema.CauseHeld || res.Cause == schema.CauseNoneNearby || res.Cause == schema.CauseOutOfService)
	if !noUnit || s.Reach != CutOff && s.Reach != SeemsCutOff || s.SiteOf == nil || req.Ticketed {
		return false
	}
	pending := *req
	pending.Shown = Shown{Pending: true}
	return waitingInTheWay(view, &pending, func(b state.Booking) bool { return cmp.Or(s.SiteOf(view.TakenBy(b.ID)), req.Site) != req.Site }) != ""
}

// waitingInTheWay returns a tentative booking that matches, and has a slot which the request may take in its site's holds.
func waitingInTheWay(view state.Reader, req *Request, matches func(state.Booking) bool) string {
	for _, s := range req.mayTake(view) {
		units := []string{s.Resource}
		if s.Choice == schema.AnyUnit {
			for _, h := range ownHolds(view, req.Site, s.Window) {
				units = append(units, h.Resources...)
			}
		}
		for _, unit := range units {
			for _, c := range view.Claims(unit, s.Window, claimsJudgedMax) {
				if b, _ := view.Booking(c.Booking); b.Tentative && matches(b) {
					return c.Booking
				}
			}
		}
	}
	return ""
}

// coveredEarlier is the same for a slot that a later waiting edit has given back. The view has that free, but the covered write still asks for it.
func (b *Backlog) coveredEarlier(id string, req *Request) string {
	for _, s := range req.mayTake(b.Tentative) {
		for n, c := range b.shownSlots {
			if !c.covered || !c.Overlaps(s.Window) || c.unit.Value() != s.Resource && s.Choice != schema.AnyUnit {
				continue
			}
			var covered Request
			if w := b.Writes.Find(n); w.ID != id && covered.Decode(w.Body) == nil {
				return cmp.Or(covered.Booking, w.ID)
			}
		}
	}
	return ""
}

// decideRefused decides a write that was shown a refusal. It can't enter its site's hold, but that is not the cause
// to report if it would fail there too: its crew would give up the one unit that it can have.
func (rs *Rules) decideRefused(r state.Reader, w *bayou.Write, req *Request, res *schema.Result) (work int) {
	if work = rs.decide(r, w, req, res); res.Outcome != schema.Rejected || res.Cause != schema.CauseOnHold {
		return work
	}
	open, failed := schema.Result{Outcome: schema.Rejected, By: res.By, At: res.At}, req.failed
	rs.merge.offer.choosing = true
	work += rs.decide(r, w, req, &open)
	if rs.merge.offer.choosing = false; open.Outcome == schema.Rejected && mayStand(open.Cause) {
		res.Cause, res.Need = open.Cause, open.Need
	} else {
		req.failed = failed
	}
	return work
}

// hadNeedsRefused reports whether the request's first answer was a refusal of its needs.
func (r *Request) hadNeedsRefused() bool {
	return r.keepsPast && r.Shown.Known && len(r.Shown.Slots) == 0 && (r.Op.books() || r.Op == Plan)
}
