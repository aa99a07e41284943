package booking

import (
	"cmp"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// A hold sets resources aside for a site, by one rule: inside a hold that is in force, a slot goes
// only to a write of that site which was shown that very slot. The site's own fallbacks stay out
// too, so the order in which its writes commit can't matter. hold_pending.go has the one exception.
//
// This file has that rule and the operations on holds. cover.go has what a hold lets a replica promise.

// HoldsMax is the most holds that there can be whose time is not over, and HoldsKeptMax the most in all.
const HoldsMax, HoldsKeptMax = 1024, 4096

// A putHoldOp makes, replaces or ends a hold.
type putHoldOp struct{}

func (putHoldOp) append(b []byte, r *Request) []byte {
	return schema.AppendHoldTerms(b, r.Hold)
}

func (putHoldOp) read(in reader, r *Request) bool {
	r.Hold = in.HoldTerms()
	return in.Done()
}

func (putHoldOp) check(r *Request) *FieldError {
	return checkHold(r.Hold)
}

func (putHoldOp) couldGive(r *Request, e *schema.Effect) bool {
	return e.Kind == schema.PutHold && sameTerms(*e.Hold, *r.Hold)
}

func (putHoldOp) target(r *Request) schema.Target {
	return schema.Target{Table: schema.HoldTable, ID: r.Hold.ID}
}

func (putHoldOp) decide(rs *Rules, r state.Reader, w *bayou.Write, req *Request, res *schema.Result) (work int) {
	h, old := req.Hold, r.Hold(req.Hold.ID)
	if superseded(r, w, req) != 0 {
		res.Cause = schema.CauseSuperseded
	} else if len(h.Resources) > 0 && !rs.merge.hasRoomFor(r, h, req.moment) {
		res.Cause = schema.CauseTooMany
	} else if _, res.Cause = obstacleToHold(r, h); res.Cause == schema.CauseNone {
		e := res.Add(schema.PutHold)
		e.Hold, e.Note, e.InForce, e.Secret = h, req.WriteNote, h.Always, req.Secret
		if old != nil && old.Site == h.Site { // a site that is away keeps its protection when the terms change
			e.InForce, e.Secret = e.InForce || old.InForce, cmp.Or(old.Secret, e.Secret)
		}
		res.Outcome = schema.Applied
		inForce := e.InForce
		addOrder(w, req, res, wholeHold)
		if len(h.Resources) > 0 && !h.Always {
			nameKeepers(req, res, true, schema.Duty(flagIf(inForce, byte(schema.MustAnswer))))
		}
	}
	return 4 * workPerCheck * len(h.Resources)
}

// hasRoomFor reports whether a hold that is put at some moment stays within the limits.
func (m *merge) hasRoomFor(r state.Reader, h *schema.HoldTerms, moment schema.Minute) bool {
	others := r.HoldCount()
	if r.Hold(h.ID) != nil {
		others--
	}
	if others < HoldsMax {
		return true
	}
	m.revised = true
	toCome := 0
	for _, o := range r.Holds() {
		if o.ID != h.ID && o.End > moment {
			toCome++
		}
	}
	return toCome < HoldsMax && others < HoldsKeptMax
}

// obstacleToHold returns the first resource that a hold can't have, and why.
func obstacleToHold(r state.Reader, h *schema.HoldTerms) (resource string, cause schema.Cause) {
	for _, id := range h.Resources {
		if r.Obstacle(id, h.Window, "") == schema.CauseUnknownResource {
			return id, schema.CauseUnknownResource
		}
		if slices.ContainsFunc(r.HoldsOn(id, h.Window), func(o *state.Hold) bool { return o.Site != h.Site && o.ID != h.ID }) {
			return id, schema.CauseOnHold
		}
	}
	return "", schema.CauseNone
}

// A switchHoldOp is a voter's own write, or a keeper's (keepers.go). It names the version that it judged, since it
// may be long on its way.
type switchHoldOp struct{}

func (switchHoldOp) append(b []byte, r *Request) []byte {
	return append(schema.AppendText(schema.AppendText(b, r.Hold.ID), r.IfVersion), flagIf(r.InForce, 1))
}

func (switchHoldOp) read(in reader, r *Request) bool {
	r.Hold, r.IfVersion, r.InForce = &schema.HoldTerms{ID: in.Text()}, in.Text(), in.Count(1) == 1
	return in.Done()
}

func (switchHoldOp) check(r *Request) *FieldError {
	return first(checkID("id", r.Hold.ID), checkID("if_version", r.IfVersion))
}

func (switchHoldOp) couldGive(r *Request, e *schema.Effect) bool {
	return e.Of == r.Hold.ID && (e.Kind == schema.SwitchHold && e.InForce == r.InForce || e.Kind == schema.KeepHold)
}

func (switchHoldOp) decide(_ *Rules, r state.Reader, w *bayou.Write, req *Request, res *schema.Result) (work int) {
	h := r.Hold(req.Hold.ID)
	switch {
	case h == nil || h.Version != req.IfVersion || h.Always:
		res.Cause = schema.CauseChanged
	case req.Keeping == nil && attributeOf(w.Body, tagKeeping) != "": // it must not pass for a voter's
		res.Cause = schema.CauseNoRights
	case req.Keeping != nil && req.Keeping.Act != 0:
		decideAct(r, h, req, res)
	case h.InForce == req.InForce:
		res.Cause = schema.CauseChanged
	default:
		e := res.Add(schema.SwitchHold)
		if e.Of, e.InForce, res.Outcome = h.ID, req.InForce, schema.Applied; req.InForce {
			nameKeepers(req, res, false, schema.Keeps)
		}
	}
	return 0
}

// KeptFrom reports whether a hold that is in force keeps a slot from a site.
func KeptFrom(r state.Reader, site string, slot schema.Slot) bool {
	return slices.ContainsFunc(r.HoldsOn(slot.Resource, slot.Window), func(h *state.Hold) bool { return h.Binds() && h.Site != site })
}

// holdsObject returns why the holds on a slot keep the request from it, if they do.
func (m *merge) holdsObject(slot schema.Slot) schema.Cause {
	m.work += workPerCheck
	if m.doubting && m.reader.Contested(slot) {
		return schema.CauseHeld
	}
	inside := false
	for _, h := range m.reader.HoldsOn(slot.Resource, slot.Window) {
		own := h.Site == m.req.Site
		if m.binds(h) && !(own && m.isShown(slot)) && !slices.Contains(m.req.Divert, h.ID) {
			return schema.CauseOnHold
		}
		inside = inside || h.Contains(slot.Window) && m.offer.prefers(h, m.req)
	}
	if m.holdOnly && !inside && !m.goesOn(slot) {
		return schema.CauseOwnHold
	}
	return schema.CauseNone
}

// goesOn reports whether a slot is a first choice of a unit that the amended booking has in that time. To prefer the hold would take it from its crew.
func (m *merge) goesOn(slot schema.Slot) bool {
	return slot.Choice == 0 && slices.ContainsFunc(m.held, func(s schema.Slot) bool { return s.Resource == slot.Resource && s.Overlaps(slot.Window) })
}

func (m *merge) binds(h *state.Hold) bool {
	m.presumes = m.presumes || h.Presumed
	return h.InForce || h.Presumed && !m.doubting
}

// isShown is true of any slot while the answer is still being chosen, and if there was none.
func (m *merge) isShown(slot schema.Slot) bool {
	return m.offer.choosing || m.req.roams() || slices.ContainsFunc(m.req.Shown.Slots, func(s schema.Slot) bool {
		return s.Resource == slot.Resource && s.Window == slot.Window
	})
}

// meetsOwnHold reports whether a slot overlaps a hold of the request's site, in force or not.
func (m *merge) meetsOwnHold(slot schema.Slot) bool {
	return slices.ContainsFunc(m.reader.HoldsOn(slot.Resource, slot.Window), func(h *state.Hold) bool { return h.Site == m.req.Site })
}

// inOwnHold reports whether a slot lies wholly inside such a hold that is in force.
func (m *merge) inOwnHold(slot schema.Slot) bool {
	return slices.ContainsFunc(m.reader.HoldsOn(slot.Resource, slot.Window), func(h *state.Hold) bool {
		return h.Site == m.req.Site && m.binds(h) && h.Contains(slot.Window)
	})
}

func checkHold(h *schema.HoldTerms) *FieldError {
	if e := checkID("id", h.ID); e != nil || len(h.Resources) == 0 {
		return first(e, checkText("site", h.Site, NameMax))
	}
	if len(h.Resources) > schema.HoldResourcesMax {
		return tooMany("resources", len(h.Resources), schema.HoldResourcesMax)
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
