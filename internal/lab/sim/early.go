package sim

import (
	"fmt"
	"maps"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/state"
)

// A view with receipts has skipped commits, so it is no state that the log ever had. But whatever it
// shows as final must be as a replica with the whole log would have shown it, at one of those commits.

// Views that reach further than this are too costly to check.
const earlyReceiptsMax, earlyCommitsMax = 200, 3000

// checkFinalRows holds every kind of read of a view with receipts to that.
func (p *process) checkFinalRows(view *bayou.View) {
	l, shown := p.world.ledger, view.Tentative()
	if view.Receipts() > earlyReceiptsMax || view.Early()-p.viewed > earlyCommitsMax {
		return
	}
	p.checkListed(shown)
	p.checkDescribed(shown)
	var named []string // the bookings of the receipts; any other is as the log has it, or tentative
	ahead := map[bayou.CSN]bool{}
	for i := range view.Receipts() {
		w, _ := view.Execution(view.ReceiptStep(i))
		e := l.at(l.writes[w.Name].commit)
		ahead[e.commit] = true
		for _, row := range e.rows() {
			named = append(named, row.ID)
		}
	}

	unmatched := finalRows(shown, named, nil)
	match := func(whole state.Reader) {
		sought := map[string]bool{}
		for _, id := range unmatched {
			sought[id] = true
		}
		for row := range finalRows(whole, slices.Collect(maps.Keys(sought)), sought) {
			delete(unmatched, row)
		}
	}
	follow := func(whole *state.Tables, from bayou.CSN) {
		for c := from + 1; c <= view.Early() && len(unmatched) > 0; c++ {
			if must(whole, l.at(c).applyTo(whole)); ahead[c] {
				match(whole)
			}
		}
	}
	match(p.reference)
	p.world.tally["final rows ahead of the log"] += len(unmatched)
	if follow(p.reference.Fork(), p.viewed); len(unmatched) > 0 && p.floor() != 0 { // a receipt may state a booking that is forgotten
		follow(l.seasons[p.floor()].whole.Fork(), p.floor())
	}
	if len(unmatched) > 0 {
		row := slices.Min(slices.Collect(maps.Keys(unmatched)))
		p.violate("P4", "shows as committed what no commit from %d to %d left so: %s%s%s", p.viewed, view.Early(), row, l.storyOf(unmatched[row]), p.tailOf(unmatched[row]))
	}
}

// checkDescribed checks that each change has a cause, and a kind that fits its slots.
func (p *process) checkDescribed(shown state.Reader) {
	for _, c := range shown.Changes(state.Filter{Window: allTime}, noTimeHasPassed, state.Cursor{}, 1<<20).Changes {
		empty := c.Kind == state.Lost || c.Kind == state.Cancelled
		if c.Cause == state.CauseNone || c.Kind != state.Archived && c.Kind != state.Diverted && empty != (len(c.Now) == 0) {
			p.violate("P9", "lists %+v, which lacks a cause or has a kind that doesn't fit its slots%s%s", c, p.world.ledger.storyOf(c.Booking), p.tailOf(c.Booking))
		} else if c.Cause == state.CauseCatchingUp {
			p.world.tally["changes ahead of their causes"]++
		}
	}
}

// checkListed checks that the list of bookings has each one in the calendars just once.
func (p *process) checkListed(shown state.Reader) {
	var listed []string
	page, more := shown.Bookings(state.Filter{Window: allTime}, state.Cursor{}, holdsCheckedMax)
	for _, b := range page {
		listed = append(listed, b.ID)
	}
	if slices.Sort(listed); more != nil {
		return
	}
	var claimed []string
	for _, c := range calendarsOf(shown) {
		claimed = append(claimed, c.booking)
	}
	if slices.Sort(claimed); !slices.Equal(listed, slices.Compact(claimed)) {
		p.violate("view", "lists the bookings %v, but its calendars have %v", listed, slices.Compact(claimed))
	}
}

// finalRows spells out what r has as final: the named bookings, each with its id, and all rows of the other kinds.
// The changes may be narrowed to those of some bookings.
func finalRows(r state.Reader, bookings []string, changesOf map[string]bool) map[string]string {
	rows := map[string]string{}
	add := func(booking string, row ...any) { rows[fmt.Sprintf("%+v", row)] = booking }
	for _, id := range bookings {
		if b, ok := r.Booking(id); ok && !b.Tentative {
			add(id, "booking", id, b.Owner, b.By, b.Crew, b.Incident, b.Version, b.Cancelled, b.Diverted, b.Slots)
		}
	}
	for n := range fleetSize {
		if resource, tentative, ok := r.Resource(resourceID(n)); ok && !tentative {
			add("", "resource", resource)
		}
		for _, w := range r.ServiceWindows(resourceID(n)) {
			if !w.Tentative {
				add("", "service window", *w)
			}
		}
	}
	for _, h := range r.Holds() {
		if !h.Tentative {
			add("", "hold", h.HoldTerms, h.InForce, h.Version, h.By, h.Note)
		}
	}
	for _, revoked := range r.Revoked() {
		if made, _ := r.Lookup(revoked.ID); made.Commit != 0 {
			add("", "revocation", revoked)
		}
	}
	for _, c := range r.Changes(state.Filter{Window: allTime}, noTimeHasPassed, state.Cursor{}, 1<<20).Changes {
		if !c.Tentative && (changesOf == nil || changesOf[c.Booking]) {
			add(c.Booking, "change", c.Booking, c.Labels, c.Kind, c.Cause, c.Was, c.Now)
		}
	}
	return rows
}
