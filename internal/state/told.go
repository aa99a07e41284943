package state

import (
	"encoding/binary"
	"slices"
	"strings"
)

// A dispatcher may record that it has told a crew of a change, as by radio. That ends no change, since only the owner
// can. But a list can leave the change out for as long as it is the very one that was told.

// PutTelling replaces the last Telling of one name about a booking. It uses Of for the booking, and Note for the Telling's row.
// Like a PutNotice it always fits the state.
const PutTelling EffectKind = 44

// A Telling is what a dispatcher has told an owner.
type Telling struct {
	By string
	At uint32 // when it was committed, in seconds since 1970; zero while it is tentative

	Owner   uint32 // NameHash of its name
	Slots   []Slot
	Through uint64     // the change had the answers that were recorded up to this commit
	Named   []Position // and these
	Outages []uint32
}

// String keeps a pointer out of the reports of failed checks.
func (t *Telling) String() string { return "told by " + t.By }

// Row leaves out By and At, which are the result's.
func (t *Telling) Row() string {
	b := binary.AppendUvarint(appendSlots(binary.AppendUvarint(nil, uint64(t.Owner)), t.Slots), t.Through)
	return string(AppendOutages(AppendPositions(b, t.Named), t.Outages))
}

// tellingsOf yields the NameHash of each owner that has been told of a booking, and the whole row that is kept for it.
func (v *view) tellingsOf(k key) func(yield func(uint32, string) bool) {
	return func(yield func(uint32, string) bool) {
		for rows := ReadRow(v.rows.extra(reports, k)); rows.Rest() != ""; {
			row := rows.Text()
			in := ReadRow(row)
			if _, _ = in.Text(), in.Uint32(); !yield(in.Uint32(), row) {
				return
			}
		}
	}
}

func (v *view) putTelling(c *change, e *Effect) {
	k, owner := v.names.ids.intern(e.Of), new(ReadRow(e.Note)).Uint32()
	var rows []byte
	for other, row := range v.tellingsOf(k) {
		if other != owner {
			rows = AppendText(rows, row)
		}
	}
	v.rows.setExtra(reports, k, AppendText(rows, string(binary.AppendUvarint(AppendText(nil, c.By), uint64(c.At)))+e.Note))
}

// telling returns the one that covers a change as it stands, or nil.
func (v *view) telling(c finding) *Telling {
	for owner, row := range v.tellingsOf(c.key) {
		name := v.names.owners.name(c.owner)
		if owner != NameHash(name) {
			continue
		}
		in := ReadRow(strings.Clone(row))
		t := &Telling{in.Text(), in.Uint32(), in.Uint32(), in.anySlots(nil), in.Uint64(), in.Positions(nil, AnswersMax), in.Outages()}
		if !v.covers(t, c.key, name) || c.refill != nil && slices.ContainsFunc(c.refill.joined, func(other finding) bool { return v.telling(other) == nil }) {
			return nil
		}
		return t
	}
	return nil
}

func (v *view) covers(t *Telling, k key, name string) bool {
	status, now := v.standingFor(k, name)
	if status != 0 {
		news, _ := v.outagesOf(k, name, v.slotsOf(k, v.rows.record(k)))
		if slices.ContainsFunc(news, func(outage uint32) bool { return !slices.Contains(t.Outages, outage) }) {
			return false
		}
	}
	isNews := func(a Answer) bool {
		return a.Differs(status, now) && (a.Commit == 0 || a.Commit > t.Through) && !slices.Contains(t.Named, a.Position)
	}
	return SameSlots(t.Slots, now) && !slices.ContainsFunc(v.notice(k, name).Answers, isNews)
}

// Addressee implements Reader.
func (v *view) Addressee(booking string, hash uint32) string {
	k, r := v.find(booking)
	if r.hasRow() && NameHash(v.names.owners.name(r.owner)) == hash {
		return v.names.owners.name(r.owner)
	}
	for h := range heads(v.rows.notices(k)) {
		if name := v.names.owners.name(h.owner); NameHash(name) == hash {
			return name
		}
	}
	return ""
}
