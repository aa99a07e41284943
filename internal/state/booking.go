package state

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"emberline/internal/schema"
	"emberline/internal/state/fleet"
	"emberline/internal/state/ids"
	"emberline/internal/state/names"
)

// or is cmp.Or for two texts, in a quarter of the time.
func or(text, usual string) string {
	if text == "" {
		return usual
	}
	return text
}

// checkRow returns an error if a changed row can't be true of this state.
func (v *view) checkRow(c *change, e *schema.Effect) error {
	if c.booking != c.key && !v.rows.record(c.booking).hasRow() && v.Forgot(e.Booking) == No {
		return fmt.Errorf("state: there is no booking %q", e.Booking)
	}
	return v.checkFree(c, e)
}

func (v *view) checkFree(c *change, e *schema.Effect) error {
	if i := v.firstTaken(c.booking, c.grants); i >= 0 {
		return fmt.Errorf("state: resource %q is already held within minutes %d to %d", e.Slots[i].Resource, c.grants[i].Start, c.grants[i].End)
	}
	return nil
}

// firstTaken returns the first of a booking's new slots that overlaps another booking's or an earlier one of its own, or -1.
func (v *view) firstTaken(k ids.Key, grants []fleet.Slot) int {
	for i, g := range grants {
		clashes := func(o fleet.Slot) bool { return o.Resource == g.Resource && o.Overlaps(g.Window) }
		if v.rows.claimant(g.Resource, g.Window, k) != ids.None || slices.ContainsFunc(grants[:i], clashes) {
			return i
		}
	}
	return -1
}

// putBooking carries out a PutBooking. A row that has not changed matters only to a replica that has
// forgotten it, and only if a notice rests on it.
func (v *view) putBooking(c *change, e *schema.Effect) {
	if !e.Changed && e.Made == 0 {
		return // and its record may be in the spill file
	}
	r := v.rows.record(c.booking)
	lacked := !r.hasRow() && e.Made != 0
	if lacked {
		r.order, r.bits = e.Made, r.bits&contested|known
	}
	if e.Changed {
		had := v.slotsOf(c.booking, r)
		// If an edit leaves a booking only time that it had, the version in the edit's own record names the write which took that time.
		if r.status == schema.StatusActive && e.Status == schema.StatusActive && !c.Old && fleet.IsWithin(c.grants, had) {
			edit := v.rows.record(c.key)
			edit.setVersion(v.taker(c.booking, r))
			v.rows.setRecord(c.key, edit)
		}
		v.replaceRow(c, e, r, had)
	} else if lacked && len(c.Effects) > 1 && v.checkFree(c, e) == nil {
		sum := v.sum // it has always counted the slots
		v.setRow(c, e, r)
		v.sum = sum
	}
}

// taker returns the last write that gave an active booking time which it did not have.
func (v *view) taker(k ids.Key, r record) ids.Key {
	if r.version == 0 {
		return k
	} else if edit := v.rows.record(ids.Key(r.version - 1)); edit.version != 0 {
		return ids.Key(edit.version - 1)
	}
	return ids.Key(r.version - 1)
}

// TakenBy implements Reader.
func (v *view) TakenBy(booking string) string {
	if k, r := v.find(booking); r.status == schema.StatusActive {
		return v.names.ids.ID(v.taker(k, r))
	}
	return booking
}

// setRow gives a record the row of an effect.
func (v *view) setRow(c *change, e *schema.Effect, r record) {
	v.replaceRow(c, e, r, v.slotsOf(c.booking, r))
}

// replaceRow is setRow, given the slots that the booking has.
func (v *view) replaceRow(c *change, e *schema.Effect, r record, had []fleet.Slot) {
	labels := v.names.owners.Label(names.Labels{Labels: schema.Labels{Owner: or(e.Owner, c.By), Crew: e.Crew, Incident: e.Incident}, Maker: e.Maker, Noted: e.Noted})
	if r.setRow(labels, e.Status, c.booking, v.keyIn(c, e.Version)); r.is(cancelled) {
		v.dropOrder(c.booking)
	}
	if e.Known {
		r.source, r.seq = v.names.sources.Intern(names.Source{Stream: c.Stream, Credentials: c.Given}), uint32(c.Seq)
		v.dropNotice(c.booking, or(e.Owner, c.By))
	}
	v.rebook(c.booking, or(e.Booking, c.id), r, had, c.grants)
	if v.setRequest(c, e); r.isLostPart() {
		v.noteLostPart(c.booking)
	}
}

// setRow gives the record of k the labels, the status and the version of a row, and no open answer.
func (r *record) setRow(labels names.Owner, status schema.Status, k, version ids.Key) {
	r.owner, r.status, r.version, r.source, r.seq = labels, status, 0, 0, 0
	if r.bits &^= cancelled; status.HasEnded() {
		r.bits |= cancelled
	}
	if version != k {
		r.setVersion(version)
	}
}

// Row implements Reader.
func (v *view) Row(id string) (schema.Row, bool) {
	k, r := v.find(id)
	if !r.hasRow() {
		return schema.Row{}, false
	}
	return v.rowOf(id, k, r), true
}

func (v *view) rowOf(id string, k ids.Key, r record) schema.Row {
	l := v.names.owners.Unpack(r.owner)
	row := schema.Row{ID: id, Labels: l.Labels, By: cmp.Or(l.Maker, l.Owner), Noted: cmp.Or(l.Noted, id), Status: r.status, Version: id, Slots: v.export(v.slotsOf(k, r)), Made: 0, Request: strings.Clone(v.rows.extra(requests, k))}
	if !r.is(tentative) && uint64(r.order) <= v.season.Commit {
		row.Made = r.order
	}
	if r.version != 0 {
		row.Version = v.names.ids.ID(ids.Key(r.version - 1))
	}
	return row
}
