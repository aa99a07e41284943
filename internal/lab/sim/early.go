package sim

import (
	"fmt"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/state"
	"emberline/internal/state/paging"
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
	changes := allChanges(shown, state.Filter{Window: allTime})
	p.checkDescribed(changes)
	var named []string // the bookings of the receipts; any other is as the log has it, or tentative
	ahead := map[bayou.CSN]bool{}
	for _, step := range view.ReceiptSteps() {
		w, _ := view.Execution(step)
		e := l.at(l.writes[w.Name].commit)
		ahead[e.commit] = true
		for _, row := range e.rows() {
			named = append(named, row.ID)
		}
	}

	unmatched := finalRows(shown, named, changes)
	match := func(whole state.Reader, c bayou.CSN, tries func(finalRow) bool) {
		in := rowFinder{Reader: whole}
		unmatched = slices.DeleteFunc(unmatched, func(row finalRow) bool {
			found := tries(row) && in.has(row)
			if found {
				p.matchedAt[row.text] = c
			}
			return found
		})
	}
	follow := func(whole *state.Tables, from bayou.CSN, thorough bool) {
		for c := from + 1; c <= view.Early() && len(unmatched) > 0; c++ {
			if must(whole, l.at(c).applyTo(whole)); ahead[c] {
				stated := l.at(c).rows()
				match(whole, c, func(row finalRow) bool {
					return thorough || len(stated) == 0 && row.ofFleet || slices.ContainsFunc(stated, func(r schema.Row) bool { return r.ID == row.booking })
				})
			}
		}
	}
	if p.matchedAt == nil {
		p.matchedAt = map[string]bayou.CSN{}
	}
	unmatched = slices.DeleteFunc(unmatched, func(row finalRow) bool {
		c, matched := p.matchedAt[row.text]
		return matched && (c == p.viewed || ahead[c])
	})
	if match(p.reference, p.viewed, func(finalRow) bool { return true }); len(unmatched) == 0 {
		return
	}
	p.world.tally["final rows ahead of the log"] += len(unmatched)
	if follow(p.reference.Fork(), p.viewed, false); len(unmatched) > 0 { // most rows are found at a commit that states them
		follow(p.reference.Fork(), p.viewed, true)
	}
	if len(unmatched) > 0 && p.floor() != 0 { // a receipt may state a booking that is forgotten
		follow(l.seasons[p.floor()].whole.Fork(), p.floor(), true)
	}
	if len(unmatched) > 0 {
		row := unmatched[0]
		p.violate("P4", "shows as committed what no commit from %d to %d left so: %s%s%s", p.viewed, view.Early(), row.text, l.storyOf(row.booking), p.tailOf(row.booking))
	}
}

// checkDescribed checks that each change has a cause, and a kind that fits its slots.
func (p *process) checkDescribed(changes []state.Change) {
	for _, c := range changes {
		empty := c.Kind == schema.Lost
		if c.Cause == schema.CauseNone || c.Kind != schema.Archived && c.Kind != schema.Pending && c.Kind != schema.Diverted && c.Kind != schema.Cancelled && empty != (len(c.Now) == 0) {
			p.violate("P9", "lists %+v, which lacks a cause or has a kind that doesn't fit its slots%s%s", c, p.world.ledger.storyOf(c.Booking), p.tailOf(c.Booking))
		} else if ended := c.Kind == schema.Cancelled || c.Kind == schema.Diverted; ended && schema.EndOf(c.Now) > p.world.overBy() {
			p.violate("P9", "lists %+v, which has ended, with time after %d%s%s", c, p.world.overBy(), p.world.ledger.storyOf(c.Booking), p.tailOf(c.Booking))
		} else if c.Cause == schema.CauseCatchingUp {
			p.world.tally["changes ahead of their causes"]++
		}
	}
}

// overBy returns the latest minute before which any replica may take time to be over, or to be archived.
func (w *world) overBy() schema.Minute {
	if len(w.skewed) > 0 || w.thief != nil {
		return schema.MinuteMax
	}
	return max(schema.MinuteOf(w.trueTime())+1, w.ledger.tables.Season().Before)
}

// checkListed checks that the list of bookings has each one in the calendars just once.
func (p *process) checkListed(shown state.Reader) {
	var listed []string
	page, more := shown.Bookings(state.Filter{Window: allTime}, paging.Cursor{}, holdsCheckedMax)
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

// A finalRow is something that a state shows as committed.
type finalRow struct {
	text, booking string
	isChange      bool
	ofFleet       bool                        // it is no booking, or a change that an outage has made
	read          func(state.Reader) []string // the narrowest read that gives it
}

// A rowFinder looks for rows in a state. Each read of a change scans all notices, so after a few it lists them all.
type rowFinder struct {
	state.Reader
	scans   int
	changes map[string][]state.Change // by booking
}

func (f *rowFinder) has(row finalRow) bool {
	const scansMax = 8
	if f.scans += count(row.isChange); !row.isChange || f.scans <= scansMax {
		return slices.Contains(row.read(f.Reader), row.text)
	}
	if f.changes == nil {
		f.changes = map[string][]state.Change{}
		for _, c := range allChanges(f.Reader, state.Filter{Window: allTime}) {
			f.changes[c.Booking] = append(f.changes[c.Booking], c)
		}
	}
	return slices.ContainsFunc(f.changes[row.booking], func(c state.Change) bool { return !c.Tentative && spellChange(&c) == row.text })
}

// finalRows lists what r has as final: the named bookings, and all rows of the other kinds.
func finalRows(r state.Reader, bookings []string, changes []state.Change) (rows []finalRow) {
	add := func(booking string, read func(state.Reader) []string) {
		for _, text := range read(r) {
			rows = append(rows, finalRow{text: text, booking: booking, ofFleet: booking == "", read: read})
		}
	}
	slices.Sort(bookings)
	for _, id := range slices.Compact(bookings) {
		add(id, func(r state.Reader) []string { return finalBooking(r, id) })
	}
	for n := range fleetSize {
		add("", func(r state.Reader) []string { return finalResource(r, storedID(r, resourceID(n))) })
	}
	add("", finalHolds)
	add("", finalRevocations)
	for i := range changes {
		if c := &changes[i]; !c.Tentative {
			rows = append(rows, finalRow{
				text: spellChange(c), booking: c.Booking, isChange: true, ofFleet: c.Kind == schema.OutOfService,
				read: func(r state.Reader) []string { return finalChange(r, c) },
			})
		}
	}
	return rows
}

func spellRow(fields ...any) string { return fmt.Sprintf("%+v", fields) }

func spellChange(c *state.Change) string {
	return spellRow("change", c.Booking, c.Labels, c.Kind, c.Cause, c.Was, c.Now)
}

func finalBooking(r state.Reader, id string) []string {
	if b, ok := r.Booking(id); ok && !b.Tentative {
		return []string{spellRow("booking", id, b.Owner, b.By, b.Crew, b.Incident, b.Version, b.Cancelled, b.Diverted, b.Slots)}
	}
	return nil
}

func finalResource(r state.Reader, id string) (rows []string) {
	if resource, tentative, ok := r.Resource(id); ok && !tentative {
		rows = append(rows, spellRow("resource", resource))
	}
	for _, w := range r.ServiceWindows(id) {
		if !w.Tentative {
			rows = append(rows, spellRow("service window", *w))
		}
	}
	return rows
}

func finalHolds(r state.Reader) (rows []string) {
	for _, h := range r.Holds() {
		if !h.Tentative {
			rows = append(rows, spellRow("hold", h.HoldTerms, h.InForce, h.Version, h.By, h.Note))
		}
	}
	return rows
}

func finalRevocations(r state.Reader) (rows []string) {
	for _, revoked := range r.Revoked() {
		if made, _ := r.Lookup(revoked.ID); made.Commit != 0 {
			rows = append(rows, spellRow("revocation", revoked))
		}
	}
	return rows
}

// finalChange looks for a change like the given one, among those of its owner and its time.
func finalChange(r state.Reader, like *state.Change) (rows []string) {
	f := state.Filter{Labels: schema.Labels{Owner: like.Owner}, Window: allTime}
	if slots := slices.Concat(like.Was, like.Now); len(slots) > 0 {
		f.Window = schema.Window{Start: slots[0].Start, End: schema.EndOf(slots)}
		for _, s := range slots {
			f.Start = min(f.Start, s.Start)
		}
	}
	for _, c := range allChanges(r, f) {
		if !c.Tentative && c.Booking == like.Booking {
			rows = append(rows, spellChange(&c))
		}
	}
	return rows
}
