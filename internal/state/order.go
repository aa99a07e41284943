package state

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// One author's edits of a row can commit in another order than they were made in. So each row remembers
// the latest that have taken effect, and the rules reject what one of those follows.
//
// Of two edits with one CLIENT, the one with the lower counter precedes the other. With different CLIENTs
// an edit precedes another if they share a line, and it has the lower epoch there. Both belong to the request
// and not to a copy of it, so a retry can't change the order.

// A Line is a session's place in a run of edits that may still be waiting. The epoch rises whenever the CLIENT changes.
type Line struct{ ID, Epoch uint64 }

// LinesMax is the most lines of one edit. It has several only after sessions were joined.
const LinesMax = 64

// AppendLines appends a count and that many lines.
func AppendLines(b []byte, lines []Line) []byte {
	b = binary.AppendUvarint(b, uint64(len(lines)))
	for _, l := range lines {
		b = binary.AppendUvarint(binary.AppendUvarint(b, l.ID), l.Epoch)
	}
	return b
}

// Lines reads what AppendLines wrote, into the memory of lines.
func (in *RowReader) Lines(lines []Line) []Line {
	lines = resize(lines, in.Count(LinesMax))
	for i := range lines {
		lines[i] = Line{in.Uint64(), in.Uint64()}
	}
	return lines
}

// ClientOf returns the CLIENT of an id. One without a counter is its own.
func ClientOf(id string) string {
	if client, _, ok := splitID(id); ok {
		return client
	}
	return id
}

// IsCounted reports whether an id is a CLIENT:COUNTER.
func IsCounted(id string) bool {
	_, _, ok := splitID(id)
	return ok
}

// CountedBefore reports whether two ids are of one client, and the first has the lower counter.
func CountedBefore(first, second string) bool {
	client, counter, ok := splitID(first)
	otherClient, otherCounter, otherOK := splitID(second)
	return ok && otherOK && client == otherClient && counter < otherCounter
}

// Parts is a set of the parts of a row, which are superseded one by one. Only the rules know what they stand for.
type Parts uint8

// ByPlan is no part. In an Order it says that the write is a step, and has the CLIENT and the counter of its id up to the last dot.
const ByPlan Parts = 1 << 7

// A Target names a row: a booking, a resource, a hold, an incident or a limit.
type Target struct {
	Table Table
	ID    string
}

// A Table is a kind of row that can be edited. The numbers are stored.
type Table uint8

const (
	BookingTable Table = iota
	ResourceTable
	HoldTable
	IncidentTable // by IncidentKey
	LimitTable
)

// spelling returns the id under which a row's order is kept. No write can have that of a resource or a hold.
func (t Target) spelling() string { return orderPrefixes[t.Table] + t.ID }

var orderPrefixes = [...]string{BookingTable: "", ResourceTable: "resource/", HoldTable: "hold/", IncidentTable: "incident/", LimitTable: "limit/"}

// Order records that the write has set some parts of the row of its first effect. It uses Parts and Lines.
// One without parts only gives its lines to a PutWant.
const Order EffectKind = 24

// orderTarget returns the row that an Order in c is about.
func (c *change) orderTarget() (Target, bool) {
	switch e := &c.Effects[0]; e.Kind {
	case PutBooking:
		return Target{BookingTable, e.Booking}, e.Booking != ""
	case PutResource:
		return Target{ResourceTable, e.Resource.ID}, true
	case PutHold:
		return Target{HoldTable, e.Hold.ID}, true
	case PutIncident:
		return Target{IncidentTable, e.entryKey()}, true
	case PutLimit:
		return Target{LimitTable, e.Of}, true
	}
	return Target{}, false
}

// A latest has the highest numbers of one author's edits of some parts of a row, for one CLIENT and one line.
// Those are hashed with the author's name, and are zero for an id without a counter and for no line.
type latest struct {
	parts          Parts
	client, line   uint32
	counter, epoch uint64
}

func (l *latest) append(b []byte) []byte {
	b = binary.AppendUvarint(binary.LittleEndian.AppendUint32(append(b, byte(l.parts)), l.client), l.counter)
	if b = binary.AppendUvarint(b, l.epoch); l.epoch != 0 {
		b = binary.LittleEndian.AppendUint32(b, l.line)
	}
	return b
}

func (in *RowReader) latest() latest {
	l := latest{parts: Parts(in.Byte()), client: in.word(), counter: in.Uint64(), epoch: in.Uint64()}
	if l.epoch != 0 {
		l.line = in.word()
	}
	return l
}

func hashClient(by, id string) (client uint32, counter uint64) {
	name, counter, counted := splitID(id)
	if !counted {
		return 0, 0
	}
	return max(uint32(xxhash.Sum64(append(AppendText(make([]byte, 0, 128), by), name...))), 1), counter
}

func hashLine(by string, line uint64) uint32 {
	return uint32(xxhash.Sum64(binary.LittleEndian.AppendUint64(AppendText(make([]byte, 0, 128), by), line)))
}

// recordOrder notes an edit that has taken effect.
func (v *view) recordOrder(t Target, by, id string, parts Parts, lines []Line) {
	if parts&ByPlan != 0 && !IsCounted(id) && strings.Contains(id, ".") {
		id = id[:strings.LastIndexByte(id, '.')]
	}
	if tables, ok := v.rows.(*Tables); ok && tables.deferOrder(t, by, id, parts&^ByPlan, lines) {
		return
	}
	edit := latest{parts: parts &^ ByPlan}
	edit.client, edit.counter = hashClient(by, id)
	v.settleOrder(t)
	v.addToOrder(t, v.inLines(edit, by, lines))
}

// inLines returns the entries for an edit, in scratch space. Nothing precedes the epoch zero of a line, so that needs none.
func (v *view) inLines(edit latest, by string, lines []Line) []latest {
	v.latest = v.latest[:0]
	for _, l := range lines {
		if l.Epoch > 0 {
			edit.line, edit.epoch = hashLine(by, l.ID), l.Epoch
			v.latest = append(v.latest, edit)
		}
	}
	if edit.epoch == 0 && edit.client != 0 {
		v.latest = append(v.latest, edit)
	}
	return v.latest
}

// addToOrder adds the entries of one edit to a row. The oldest go to its trees if it then has no room for them.
func (v *view) addToOrder(t Target, edits []latest) {
	k := v.names.ids.intern(t.spelling())
	row := append(v.row[:0], v.rows.extra(orders, k)...)
	for _, edit := range edits {
		row = raise(row, edit)
	}
	v.row, v.outranked = row, v.outranked[:0]
	for surplus := countEntries(frozen(row)) - nodeMax; surplus > 0; surplus-- {
		v.outranked, row = append(v.outranked, entryIn(row)), row[entryEnd(frozen(row), 0):]
	}
	v.rows.setExtra(orders, k, row)
	v.spill(t, v.outranked)
}

// raise adds an edit to a row's entries, which are kept oldest first.
func raise(row []byte, edit latest) []byte {
	for at, some := 0, edit.line == 0 || mayHaveHash(frozen(row), edit.line); some && at < len(row); {
		end := entryEnd(frozen(row), at)
		if end-at > 5 && binary.LittleEndian.Uint32(row[at+1:]) == edit.client && (edit.line == 0 || binary.LittleEndian.Uint32(row[end-4:]) == edit.line) {
			if l := entryIn(row[at:end]); l.parts == edit.parts && l.line == edit.line {
				edit.counter, edit.epoch, row = max(edit.counter, l.counter), max(edit.epoch, l.epoch), append(row[:at], row[end:]...)
				continue
			}
		}
		at = end
	}
	return edit.append(row)
}

// mayHaveHash reports false only if no entry of a row has the hash of a line or a CLIENT. It is much quicker than a walk over them.
func mayHaveHash(row string, hash uint32) bool {
	return strings.Contains(row, frozen(binary.LittleEndian.AppendUint32(make([]byte, 0, 4), hash)))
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

func entryIn(row []byte) latest { return new(ReadRow(frozen(row))).latest() }

// Superseded implements Reader.
func (v *view) Superseded(t Target, by, id string, lines []Line) (parts Parts, looked int) {
	v.settleOrder(t)
	k := v.keyOf(t.spelling())
	if v.rows.extra(orders, k) == "" {
		return 0, 0
	}
	client, counter := hashClient(by, id)
	own := make([]latest, 0, 4)
	for _, l := range lines {
		own = append(own, latest{line: hashLine(by, l.ID), epoch: l.Epoch})
	}
	look := func(k key, own []latest) (full bool) {
		count := 0
		for in := ReadRow(v.rows.extra(orders, k)); in.Rest() != ""; count++ {
			l := in.latest()
			follows := l.counter > counter
			if l.client != client || client == 0 {
				follows = slices.ContainsFunc(own, func(o latest) bool { return o.line == l.line && o.epoch < l.epoch })
			}
			if looked += 1 + len(own)/8; follows {
				parts |= l.parts
			}
		}
		return count >= nodeMax
	}
	if !look(k, own) {
		return parts, looked
	}
	search := func(tree string, hash uint32, own []latest) {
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
		if search(otherEdits, o.line, own[i:i+1]); o.epoch == 0 {
			search(firstEdits, o.line, own[i:i+1])
		} else {
			looked += 4 * nodeMax // for the entry that it will push out of the row
		}
	}
	return parts, looked
}

// LineID names the nth line that the replica with some stream has begun, counted from 1. A random name would
// do as well, but this one costs a far link next to nothing. Line 0 is the stream's own, which old writes have.
func LineID(stream, n uint64) uint64 { return stream ^ bits.Reverse64(n) }

// LineNumber is the inverse of LineID.
func LineNumber(stream, id uint64) uint64 { return bits.Reverse64(stream ^ id) }
