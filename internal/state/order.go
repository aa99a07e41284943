package state

import (
	"encoding/binary"
	"slices"
	"strings"

	"emberline/internal/mem"
	"emberline/internal/schema"
	"emberline/internal/state/ids"
	"emberline/internal/state/ledger"
	"emberline/internal/state/register"
)

// One author's edits of a row can commit in another order than they were made in. So each row remembers
// the latest that have taken effect, and the rules reject what one of those follows.
//
// Of two edits with one CLIENT, the one with the lower counter precedes the other. With different CLIENTs
// an edit precedes another if they share a line, and it has the lower epoch there. Both belong to the request
// and not to a copy of it, so a retry can't change the order.

// orderID returns the id under which a row's order is kept. No write can have that of a resource or a hold.
func orderID(t schema.Target) string { return orderPrefixes[t.Table] + t.ID }

var orderPrefixes = [...]string{schema.BookingTable: "", schema.ResourceTable: "resource/", schema.HoldTable: "hold/", schema.IncidentTable: "incident/", schema.LimitTable: "limit/"}

// orderTarget returns the row that an Order in c is about.
func (c *change) orderTarget() (schema.Target, bool) {
	switch e := &c.Effects[0]; e.Kind {
	case schema.PutBooking:
		return schema.Target{Table: schema.BookingTable, ID: e.Booking}, e.Booking != ""
	case schema.PutResource:
		return schema.Target{Table: schema.ResourceTable, ID: e.Resource.ID}, true
	case schema.PutHold:
		return schema.Target{Table: schema.HoldTable, ID: e.Hold.ID}, true
	case schema.PutIncident:
		return schema.Target{Table: schema.IncidentTable, ID: register.KeyOf(e)}, true
	case schema.PutLimit:
		return schema.Target{Table: schema.LimitTable, ID: e.Of}, true
	}
	return schema.Target{}, false
}

// recordOrder notes an edit that has taken effect.
func (v *view) recordOrder(t schema.Target, by, id string, parts schema.Parts, lines []schema.Line) {
	if parts&schema.ByPlan != 0 && !schema.IsCounted(id) && strings.Contains(id, ".") {
		id = id[:strings.LastIndexByte(id, '.')]
	}
	if tables, ok := v.rows.(*Tables); ok && tables.deferOrder(t, by, id, parts&^schema.ByPlan, lines) {
		return
	}
	edit := schema.OrderEntry{Parts: parts &^ schema.ByPlan}
	edit.Client, edit.Counter = schema.HashClient(by, id)
	v.settleOrder(t)
	v.addToOrder(t, v.inLines(edit, by, lines))
}

// inLines returns the entries for an edit, in scratch space. Nothing precedes the epoch zero of a line, so that needs none.
func (v *view) inLines(edit schema.OrderEntry, by string, lines []schema.Line) []schema.OrderEntry {
	v.latest = v.latest[:0]
	for _, l := range lines {
		if l.Epoch > 0 {
			edit.Line, edit.Epoch = schema.HashLine(by, l.ID), l.Epoch
			v.latest = append(v.latest, edit)
		}
	}
	if edit.Epoch == 0 && edit.Client != 0 {
		v.latest = append(v.latest, edit)
	}
	return v.latest
}

// addToOrder adds the entries of one edit to a row. The oldest go to its trees if it then has no room for them.
func (v *view) addToOrder(t schema.Target, edits []schema.OrderEntry) {
	k := v.names.ids.Intern(orderID(t))
	row := append(v.row[:0], v.rows.extra(ledger.Orders, k)...)
	for _, edit := range edits {
		row = raise(row, edit)
	}
	v.row, v.outranked = row, v.outranked[:0]
	for surplus := countEntries(mem.Frozen(row)) - nodeMax; surplus > 0; surplus-- {
		v.outranked, row = append(v.outranked, entryIn(row)), row[entryEnd(mem.Frozen(row), 0):]
	}
	v.rows.setExtra(ledger.Orders, k, row)
	v.fileOutranked(t, v.outranked)
}

// raise adds an edit to a row's entries, which are kept oldest first.
func raise(row []byte, edit schema.OrderEntry) []byte {
	for at, some := 0, edit.Line == 0 || mayHaveHash(mem.Frozen(row), edit.Line); some && at < len(row); {
		end := entryEnd(mem.Frozen(row), at)
		if end-at > 5 && binary.LittleEndian.Uint32(row[at+1:]) == edit.Client && (edit.Line == 0 || binary.LittleEndian.Uint32(row[end-4:]) == edit.Line) {
			if l := entryIn(row[at:end]); l.Parts == edit.Parts && l.Line == edit.Line {
				edit.Counter, edit.Epoch, row = max(edit.Counter, l.Counter), max(edit.Epoch, l.Epoch), append(row[:at], row[end:]...)
				continue
			}
		}
		at = end
	}
	return edit.Append(row)
}

// mayHaveHash reports false only if no entry of a row has the hash of a line or a CLIENT. It is much quicker than a walk over them.
func mayHaveHash(row string, hash uint32) bool {
	return strings.Contains(row, mem.Frozen(binary.LittleEndian.AppendUint32(make([]byte, 0, 4), hash)))
}

func countEntries(row string) (count int) {
	for at := 0; at < len(row); at = entryEnd(row, at) {
		count++
	}
	return count
}

// entryEnd passes over an entry. A busy resource has rows of 32, and an edit needs few of them.
func entryEnd(row string, at int) int {
	for at += 5; at < len(row) && row[at] >= 0x80; at++ {
	}
	if at++; at < len(row) && row[at] != 0 {
		for ; at < len(row) && row[at] >= 0x80; at++ {
		}
		at += 4
	}
	return min(at+1, len(row))
}

func entryIn(row []byte) schema.OrderEntry { return new(schema.ReadRow(mem.Frozen(row))).OrderEntry() }

// Superseded implements Reader.
func (v *view) Superseded(t schema.Target, by, id string, lines []schema.Line) (parts schema.Parts, looked int) {
	v.settleOrder(t)
	k := v.keyOf(orderID(t))
	if v.rows.extra(ledger.Orders, k) == "" {
		return 0, 0
	}
	client, counter := schema.HashClient(by, id)
	own := make([]schema.OrderEntry, 0, 4)
	for _, l := range lines {
		own = append(own, schema.OrderEntry{Line: schema.HashLine(by, l.ID), Epoch: l.Epoch})
	}
	look := func(k ids.Key, own []schema.OrderEntry) (full bool) {
		count := 0
		for in := schema.ReadRow(v.rows.extra(ledger.Orders, k)); in.Rest() != ""; count++ {
			l := in.OrderEntry()
			follows := l.Counter > counter
			if l.Client != client || client == 0 {
				follows = slices.ContainsFunc(own, func(o schema.OrderEntry) bool { return o.Line == l.Line && o.Epoch < l.Epoch })
			}
			if looked += 1 + len(own)/8; follows {
				parts |= l.Parts
			}
		}
		return count >= nodeMax
	}
	if !look(k, own) {
		return parts, looked
	}
	search := func(tree string, hash uint32, own []schema.OrderEntry) {
		for node := range nodes(make([]byte, 0, nodeIDRoom), tree, t, hash) {
			if !look(v.keyOf(node), own) {
				return
			}
		}
	}
	if client != 0 {
		search(otherEdits, client, nil)
	}
	for i, o := range own {
		if search(otherEdits, o.Line, own[i:i+1]); o.Epoch == 0 {
			search(firstEdits, o.Line, own[i:i+1])
		} else {
			looked += 4 * nodeMax // for the entry that it will push out of the row
		}
	}
	return parts, looked
}
