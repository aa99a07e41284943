package state

import (
	"encoding/binary"
	"hash/maphash"
	"strings"
	"unsafe"

	"emberline/internal/mem"
	"emberline/internal/schema"
	"emberline/internal/state/fleet"
	"emberline/internal/state/ids"
	"emberline/internal/state/ledger"
)

// Only a later edit of the same row reads its order, and most replicas never see one before it has committed. An edit has an entry for
// each of its lines, and with many those fill the row and its trees. So the tables keep such an edit as one short item, and
// make its entries when somebody asks for the order of that row. The row and its trees are then just as if they had not waited.
//
// An item is the edit's parts, a packed edit, and then the weight: the most entries that the row can have after it. A resource's items are in
// Tables.deferred. Those of any other row take its place among the extras, after deferredPrefix and the settled entries as a text.

const (
	deferredPrefix = "\x80" // no entry starts with it, since ByPlan is no part
	dropsOrder     = 0x80   // in the place of an item's parts, with no edit

	// These bound the pause for settling one row at about a millisecond, and what a further edit has to copy.
	deferredWeightMax, deferredRowBytesMax = 600, 768

	packedEditRoom = 32
)

// A lineSets keeps the hashed lines of edits that have several. A session's edits mostly repeat the same ones.
type lineSets struct {
	lines  []byte // they never change
	recent *[4096]recentLines
}

// linesSeed is secret, so that nobody can choose lines that collide.
var linesSeed = maphash.MakeSeed()

type recentLines struct {
	sum       uint64 // of the author and the lines, with a secret seed
	at, count uint32
}

// appendHashedLines leaves out the epoch zero, which nothing precedes.
func appendHashedLines(b []byte, by string, lines []schema.Line) (_ []byte, count uint32) {
	for _, l := range lines {
		if l.Epoch > 0 {
			b, count = binary.LittleEndian.AppendUint32(binary.AppendUvarint(b, l.Epoch), schema.HashLine(by, l.ID)), count+1
		}
	}
	return b, count
}

// appendEdit packs an edit: the hash of its CLIENT, its counter, a count of lines, and then the one line or the place of several.
// It also returns the most entries that the edit has.
func (s *lineSets) appendEdit(b []byte, client uint32, counter uint64, by string, lines []schema.Line) (_ []byte, entries int) {
	b = append(binary.AppendUvarint(binary.LittleEndian.AppendUint32(b, client), counter), 0)
	countAt, count := len(b)-1, uint32(0)
	if len(lines) <= 1 {
		b, count = appendHashedLines(b, by, lines)
		b[countAt] = byte(count)
		return b, 1
	} else if s.recent == nil {
		s.recent = new([4096]recentLines)
	}
	sum := mix(maphash.String(linesSeed, by), maphash.String(linesSeed, unsafe.String((*byte)(unsafe.Pointer(&lines[0])), len(lines)*int(unsafe.Sizeof(schema.Line{})))))
	r := &s.recent[sum%uint64(len(s.recent))]
	if r.sum != sum || sum == 0 {
		r.sum, r.at = sum, uint32(len(s.lines))
		s.lines, r.count = appendHashedLines(s.lines, by, lines)
	}
	b[countAt] = byte(r.count) | inLineSet
	return binary.AppendUvarint(b, uint64(r.at)), max(int(r.count), 1)
}

// inLineSet is added to the count of a packed edit that has the place of its lines.
const inLineSet = 0x80

// readEdit appends the entries of a packed edit for its lines from some epoch on, or else one for its CLIENT.
func (s *lineSets) readEdit(entries []schema.OrderEntry, in *schema.RowReader, parts schema.Parts, from uint64) []schema.OrderEntry {
	edit, count, lines := schema.OrderEntry{Parts: parts, Client: in.Fixed32(), Counter: in.Uint64()}, in.Byte(), in
	if count&inLineSet != 0 {
		lines = new(schema.ReadRow(mem.Frozen(s.lines[in.Uint32():])))
	}
	for range count &^ inLineSet {
		if epoch, line := lines.Uint64(), lines.Fixed32(); epoch >= from {
			edit.Epoch, edit.Line = epoch, line
			entries = append(entries, edit)
		}
	}
	if edit.Epoch == 0 && edit.Client != 0 {
		entries = append(entries, edit)
	}
	return entries
}

func isDeferred(row string) bool { return row != "" && row[0] == deferredPrefix[0] }

func weightOf[T string | []byte](items T) int {
	if n := len(items); n > 0 {
		return int(items[n-2]) | int(items[n-1])<<8
	}
	return 0
}

// appendItem is given the weight after it.
func appendItem(items []byte, parts schema.Parts, edit []byte, weight int) []byte {
	return binary.LittleEndian.AppendUint16(append(append(items, byte(parts)), edit...), uint16(weight))
}

// deferOrder reports false if an edit has to be added to its row at once.
func (t *Tables) deferOrder(target schema.Target, by, id string, parts schema.Parts, lines []schema.Line) bool {
	client, counter := schema.HashClient(by, id)
	edit, entries := t.names.lines.appendEdit(make([]byte, 0, packedEditRoom), client, counter, by, lines)
	if target.Table == schema.ResourceTable {
		n, ok := t.fleet.Find(target.ID)
		if ok {
			t.deferPut(n, parts, edit, entries)
		}
		return ok
	} else if target.Table != schema.BookingTable {
		return false
	}
	k := t.names.ids.Intern(target.ID)
	row, ok := t.orderWith(t.row[:0], t.extra(ledger.Orders, k), parts, edit, entries)
	if ok {
		t.row = row
		t.setExtra(ledger.Orders, k, row)
	}
	return ok
}

func (t *Tables) deferPut(n fleet.Number, parts schema.Parts, edit []byte, entries int) {
	if mem.Extend(&t.deferred, int(n)+1); t.deferred[n] == nil {
		t.deferred[n] = make([]byte, 0, 2*packedEditRoom)
	}
	weight := weightOf(t.deferred[n]) + entries
	if t.deferred[n] = appendItem(t.deferred[n], parts, edit, weight); weight > deferredWeightMax {
		t.settle(n)
	}
}

// orderWith appends a booking's order as it is after a packed edit. It reports false if the order has to be settled first.
func (t *Tables) orderWith(b []byte, row string, parts schema.Parts, edit []byte, entries int) ([]byte, bool) {
	const shortBytes = 64 // so few entries leave room for another
	weight := entries
	switch {
	case !isDeferred(row) && entries == 1 && len(row) < shortBytes: // its entry is no larger than an item
		in, b := schema.ReadRow(mem.Frozen(edit)), append(b, row...)
		for _, l := range t.names.lines.readEdit(make([]schema.OrderEntry, 0, 1), &in, parts, 1) {
			b = raise(b, l)
		}
		return b, true
	case t.names.hasLanes && parts != 0: // A lane can't settle a row. But one without parts is a cancel's, which is seldom followed by anything.
		return nil, false
	case isDeferred(row):
		b, weight = append(b, row...), weight+weightOf(row)
	default:
		b, weight = schema.AppendText(append(b, deferredPrefix...), row), weight+countEntries(row)
	}
	return appendItem(b, parts, edit, weight), weight <= deferredWeightMax && len(b) <= deferredRowBytesMax
}

// dropOrder is for a booking that takes no more edits.
func (v *view) dropOrder(k ids.Key) {
	if row := v.rows.extra(ledger.Orders, k); row != "" {
		if v.row = v.row[:0]; v.isTables() {
			v.row = appendDropped(v.row, row)
		}
		v.rows.setExtra(ledger.Orders, k, v.row)
	}
}

func (v *view) isTables() bool {
	_, ok := v.rows.(*Tables)
	return ok
}

// appendDropped appends what is left of such an order: the edits that have yet to put anything into its trees, where that will stay.
func appendDropped(b []byte, row string) []byte {
	if isDeferred(row) && weightOf(row) > nodeMax {
		b = appendItem(append(b, row...), dropsOrder, nil, weightOf(row))
	}
	return b
}

// settleOrder comes before the order of a row is read.
func (v *view) settleOrder(target schema.Target) {
	t, ok := v.rows.(*Tables)
	if !ok {
		t = v.rows.(*Overlay).base
	}
	switch target.Table {
	case schema.BookingTable:
		if k := v.keyOf(target.ID); isDeferred(t.extra(ledger.Orders, k)) {
			t.names.mayChange()
			t.settleBooking(k)
		}
	case schema.ResourceTable:
		if n, ok := t.fleet.Find(target.ID); ok {
			if v.reads.Place(n); int(n) < len(t.deferred) && len(t.deferred[n]) > 0 { // a put that is deferred touches no key
				t.names.mayChange()
				t.settle(n)
			}
		}
	}
}

func (t *Tables) settle(n fleet.Number) {
	t.addItems(schema.Target{Table: schema.ResourceTable, ID: t.fleet.Member(n).ID}, schema.ReadRow(mem.Frozen(t.deferred[n])))
	t.deferred[n] = nil
}

// settleBooking needs a row that is deferred.
func (t *Tables) settleBooking(k ids.Key) {
	in := schema.ReadRow(strings.Clone(t.extra(ledger.Orders, k)[len(deferredPrefix):])) // a copy, since the row is about to change
	t.setExtra(ledger.Orders, k, []byte(in.Text()))
	t.addItems(schema.Target{Table: schema.BookingTable, ID: t.names.ids.ID(k)}, in)
}

func (t *Tables) addItems(target schema.Target, in schema.RowReader) {
	for ; in.Rest() != ""; in.Take(2) {
		if parts := in.Byte(); parts == dropsOrder {
			t.setExtra(ledger.Orders, t.keyOf(target.ID), nil)
		} else {
			t.latest = t.names.lines.readEdit(t.latest[:0], &in, schema.Parts(parts), 1)
			t.addToOrder(target, t.latest)
		}
	}
}
