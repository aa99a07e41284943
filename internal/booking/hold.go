package booking

import (
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/state"
)

// A hold sets resources aside for a site, by one rule: inside a hold that is in force, a slot goes
// only to a write of that site which was shown that very slot. The site's own fallbacks stay out
// too, so the order in which its writes commit can't matter.
//
// This file has that rule and the operations on holds. cover.go has what a hold lets a replica promise.

// HoldsMax is the most holds that there can be at one time.
const HoldsMax = 1024

func putHold(r state.Reader, w *bayou.Write, req *Request, res *state.Result) (work int) {
	h, old := req.Hold, r.Hold(req.Hold.ID)
	if superseded(r, w, req) {
		res.Cause = state.CauseSuperseded
	} else if old == nil && len(h.Resources) > 0 && r.HoldCount() >= HoldsMax {
		res.Cause = state.CauseTooMany
	} else if _, res.Cause = obstacleToHold(r, h); res.Cause == state.CauseNone {
		e := res.Add(state.PutHold)
		// A site that is away keeps its protection when the terms change.
		e.Hold, e.Note, e.InForce = h, req.WriteNote, h.Always || old != nil && old.InForce && old.Site == h.Site
		res.Outcome = state.Applied
	}
	return 4 * workPerCheck * len(h.Resources)
}

// obstacleToHold returns the first resource that a hold can't have, and why.
func obstacleToHold(r state.Reader, h *state.HoldTerms) (resource string, cause state.Cause) {
	for _, id := range h.Resources {
		if r.Obstacle(id, h.Window, "") == state.CauseUnknownResource {
			return id, state.CauseUnknownResource
		}
		if slices.ContainsFunc(r.HoldsOn(id, h.Window), func(o *state.Hold) bool { return o.Site != h.Site && o.ID != h.ID }) {
			return id, state.CauseOnHold
		}
	}
	return "", state.CauseNone
}

// switchHold is the primary's own write. It names the version that it judged, since it may be
// long on its way if that primary is deposed.
func switchHold(r state.Reader, req *Request, res *state.Result) {
	h := r.Hold(req.Hold.ID)
	if h == nil || h.Version != req.IfVersion || h.Always || h.InForce == req.InForce {
		res.Cause = state.CauseChanged
		return
	}
	e := res.Add(state.SwitchHold)
	e.Of, e.InForce, res.Outcome = h.ID, req.InForce, state.Applied
}

// KeptFrom reports whether a hold that is in force keeps a slot from a site.
func KeptFrom(r state.Reader, site string, slot state.Slot) bool {
	return slices.ContainsFunc(r.HoldsOn(slot.Resource, slot.Window), func(h *state.Hold) bool { return h.InForce && h.Site != site })
}

// holdsObject returns why the holds on a slot keep the request from it, if they do.
func (m *merge) holdsObject(slot state.Slot) state.Cause {
	m.work += workPerCheck
	inside := false
	for _, h := range m.reader.HoldsOn(slot.Resource, slot.Window) {
		own := h.Site == m.req.Site
		if h.InForce && !(own && m.isShown(slot)) && !slices.Contains(m.req.Divert, h.ID) {
			return state.CauseOnHold
		}
		inside = inside || h.Contains(slot.Window) && m.offer.reliesOn(h, m.req)
	}
	if m.holdOnly && !inside {
		return state.CauseOwnHold
	}
	return state.CauseNone
}

// isShown is true of any slot while the answer is still being chosen.
func (m *merge) isShown(slot state.Slot) bool {
	return m.offer.choosing || slices.ContainsFunc(m.req.Shown.Slots, func(s state.Slot) bool {
		return s.Resource == slot.Resource && s.Window == slot.Window
	})
}

// meetsOwnHold reports whether a slot overlaps a hold of the request's site, in force or not.
func (m *merge) meetsOwnHold(slot state.Slot) bool {
	return slices.ContainsFunc(m.reader.HoldsOn(slot.Resource, slot.Window), func(h *state.Hold) bool { return h.Site == m.req.Site })
}

// inOwnHold reports whether a slot lies wholly inside such a hold that is in force.
func (m *merge) inOwnHold(slot state.Slot) bool {
	return slices.ContainsFunc(m.reader.HoldsOn(slot.Resource, slot.Window), func(h *state.Hold) bool {
		return h.Site == m.req.Site && h.InForce && h.Contains(slot.Window)
	})
}

func checkHold(h *state.HoldTerms) *FieldError {
	if e := checkID("id", h.ID); e != nil || len(h.Resources) == 0 {
		return first(e, checkText("site", h.Site, NameMax))
	}
	if len(h.Resources) > state.HoldResourcesMax {
		return tooMany("resources", len(h.Resources), state.HoldResourcesMax)
	}
	named := make(map[string]bool, len(h.Resources))
	for i, id := range h.Resources {
		e := checkName("", id, NameMax)
		if e == nil && named[id] {
			e = &FieldError{"", "is in the list twice", "name each resource once"}
		}
		if named[id] = true; e != nil {
			return e.under("resources[%d]", i)
		}
	}
	return first(checkName("site", h.Site, NameMax), checkWindow(h.Window))
}
