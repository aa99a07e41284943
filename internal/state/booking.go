package state

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"emberline/internal/schema"
	"emberline/internal/state/fleet"
	"emberline/internal/state/idfilter"
	"emberline/internal/state/ids"
	"emberline/internal/state/ledger"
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
	if c.booking != c.key && !v.rows.record(c.booking).HasRow() && v.Forgot(e.Booking) == idfilter.No {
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
	lacked := !r.HasRow() && e.Made != 0
	if lacked {
		r.Order, r.Bits = e.Made, r.Bits&ledger.Contested|ledger.Known
	}
	if e.Changed {
		had := v.slotsOf(c.booking, r)
		// If an edit leaves a booking only time that it had, the version in the edit's own record names the write which took that time.
		if r.Status == schema.StatusActive && e.Status == schema.StatusActive && !c.Old && fleet.IsWithin(c.grants, had) {
			edit := v.rows.record(c.key)
			edit.SetVersion(v.taker(c.booking, r))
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
func (v *view) taker(k ids.Key, r ledger.Record) ids.Key {
	if r.Version == 0 {
		return k
	} else if edit := v.rows.record(ids.Key(r.Version - 1)); edit.Version != 0 {
		return ids.Key(edit.Version - 1)
	}
	return ids.Key(r.Version - 1)
}

// TakenBy implements Reader.
func (v *view) TakenBy(booking string) string {
	if k, r := v.find(booking); r.Status == schema.StatusActive {
		return v.names.ids.ID(v.taker(k, r))
	}
	return booking
}

// setRow gives a record the row of an effect.
func (v *view) setRow(c *change, e *schema.Effect, r ledger.Record) {
	v.replaceRow(c, e, r, v.slotsOf(c.booking, r))
}

// replaceRow is setRow, given the slots that the booking has.
func (v *view) replaceRow(c *change, e *schema.Effect, r ledger.Record, had []fleet.Slot) {
	labels := v.names.owners.Label(names.Labels{Labels: schema.Labels{Owner: or(e.Owner, c.By), Crew: e.Crew, Incident: e.Incident}, Maker: e.Maker, Noted: e.Noted})
	if r.SetRow(labels, e.Status, c.booking, v.keyIn(c, e.Version)); r.Is(ledger.Cancelled) {
		v.dropOrder(c.booking)
	}
	if e.Known {
		r.Source, r.Seq = v.names.sources.Intern(names.Source{Stream: c.Stream, Credentials: c.Given}), uint32(c.Seq)
		v.dropNotice(c.booking, or(e.Owner, c.By))
	}
	v.rebook(c.booking, or(e.Booking, c.id), r, had, c.grants)
	if v.setRequest(c, e); r.IsLostPart() {
		v.noteLostPart(c.booking)
	}
}

// Row implements Reader.
func (v *view) Row(id string) (schema.Row, bool) {
	k, r := v.find(id)
	if !r.HasRow() {
		return schema.Row{}, false
	}
	v.spend(workPerRow)
	return v.rowOf(id, k, r), true
}

func (v *view) rowOf(id string, k ids.Key, r ledger.Record) schema.Row {
	l := v.names.owners.Unpack(r.Owner)
	row := schema.Row{ID: id, Labels: l.Labels, By: cmp.Or(l.Maker, l.Owner), Noted: cmp.Or(l.Noted, id), Status: r.Status, Version: id, Slots: v.export(v.slotsOf(k, r)), Made: 0, Request: strings.Clone(v.rows.extra(ledger.Requests, k))}
	if !r.Is(ledger.Tentative) && uint64(r.Order) <= v.season.Commit {
		row.Made = r.Order
	}
	if r.Version != 0 {
		row.Version = v.names.ids.ID(ids.Key(r.Version - 1))
	}
	return row
}

// nameSeparator joins the names of one owner. No name has a control character.
const nameSeparator = "\n"

// cancellers returns for whom an id that no write has yet is cancelled, after one more cancel.
func cancellers(t *names.Owners, r ledger.Record, name string, ifOwn bool) names.Owner {
	switch {
	case !ifOwn:
		return names.Anybody
	case !r.Is(ledger.Cancelled):
		return t.Intern(name)
	case r.Owner == names.Anybody || slices.Contains(strings.Split(t.Name(r.Owner), nameSeparator), name):
		return r.Owner
	}
	return t.Intern(t.Name(r.Owner) + nameSeparator + name)
}
