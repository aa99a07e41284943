package state

import (
	"encoding/binary"
	"slices"
	"strings"

	"emberline/internal/schema"
	"emberline/internal/state/ids"
	"emberline/internal/state/ledger"
)

// A dispatcher may record that it has told a crew of a change, as by radio. That ends no change, since only the owner
// can. But a list can leave the change out for as long as it is the very one that was told.

// tellingsOf yields the NameHash of each owner that has been told of a booking, and the whole row that is kept for it.
func (v *view) tellingsOf(k ids.Key) func(yield func(uint32, string) bool) {
	return func(yield func(uint32, string) bool) {
		for rows := schema.ReadRow(v.rows.extra(ledger.Reports, k)); rows.Rest() != ""; {
			row := rows.Text()
			in := schema.ReadRow(row)
			if _, _ = in.Text(), in.Uint32(); !yield(in.Uint32(), row) {
				return
			}
		}
	}
}

func (v *view) putTelling(c *change, e *schema.Effect) {
	k, owner := v.names.ids.Intern(e.Of), new(schema.ReadRow(e.Note)).Uint32()
	var rows []byte
	for other, row := range v.tellingsOf(k) {
		if other != owner {
			rows = schema.AppendText(rows, row)
		}
	}
	v.rows.setExtra(ledger.Reports, k, schema.AppendText(rows, string(binary.AppendUvarint(schema.AppendText(nil, c.By), uint64(c.At)))+e.Note))
}

// telling returns the one that covers a change as it stands, or nil.
func (v *view) telling(c finding) *schema.Telling {
	for owner, row := range v.tellingsOf(c.key) {
		name := v.names.owners.Name(c.owner)
		if owner != schema.NameHash(name) {
			continue
		}
		in := schema.ReadRow(strings.Clone(row))
		t := &schema.Telling{By: in.Text(), At: in.Uint32(), Owner: in.Uint32(), Slots: in.Slots(nil), Through: in.Uint64(), Named: in.Positions(nil, schema.AnswersMax), Outages: in.Outages()}
		if !v.covers(t, c.key, name) || c.refill != nil && slices.ContainsFunc(c.refill.joined, func(other finding) bool { return v.telling(other) == nil }) {
			return nil
		}
		return t
	}
	return nil
}

func (v *view) covers(t *schema.Telling, k ids.Key, name string) bool {
	status, now := v.standingFor(k, name)
	if status != 0 {
		news, _ := v.outagesOf(k, name, v.slotsOf(k, v.rows.record(k)))
		if slices.ContainsFunc(news, func(outage uint32) bool { return !slices.Contains(t.Outages, outage) }) {
			return false
		}
	}
	isNews := func(a schema.Answer) bool {
		return a.Differs(status, now) && (a.Commit == 0 || a.Commit > t.Through) && !slices.Contains(t.Named, a.Position)
	}
	return schema.SameSlots(t.Slots, now) && !slices.ContainsFunc(v.notice(k, name).Answers, isNews)
}

// Addressee implements Reader.
func (v *view) Addressee(booking string, hash uint32) string {
	k, r := v.find(booking)
	if r.HasRow() && schema.NameHash(v.names.owners.Name(r.Owner)) == hash {
		return v.names.owners.Name(r.Owner)
	}
	p := v.rows.posting(k)
	if p.crowd != nil {
		p.notices = textOf(p.crowd.withHash(hash))
	}
	for h := range heads(p.notices) {
		if name := v.names.owners.Name(h.owner); schema.NameHash(name) == hash {
			return name
		}
	}
	return ""
}
