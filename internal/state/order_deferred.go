package state

import (
	"encoding/binary"
	"hash/maphash"
	"strings"
	"unsafe"
)

// Only a later edit of the same row reads its order, and most replicas never see one before it has committed. An edit has an entry for
// each of its lines, and with many those fill the row and its trees. So the tables keep such an edit as one short item, and
// make its entries when somebody asks for the order of that row. The row and its trees are then just as if they had not waited.
//
// An item is the edit's parts, a packed edit, and then the weight: the most entries that the row can have after it. A resource's items are in
// Tables.deferred. Those of any other row take its place among the extras, after deferredMark and the settled entries as a text.

const (
	deferredMark = "\x80" // no entry starts with it, since ByPlan is no part
	dropsOrder   = 0x80   // in the place of an item's parts, with no edit

	// These bound the pause for settling one row at about a millisecond, and what a further edit has to copy.
	deferredWeightMax, deferredRowBytesMax = 600, 768
)

// A lineSets keeps the hashed lines of edits that have several. A session's edits mostly repeat the same ones.
type lineSets struct {
	lines  []byte // they never change
	recent *[4096]recentLines
}

type recentLines struct {
	sum       uint64 // of the author and the lines, with a secret seed
	at, count uint32
}

// appendHashedLines leaves out the epoch zero, which nothing precedes.
func appendHashedLines(b []byte, by string, lines []Line) (_ []byte, count uint32) {
	for _, l := range lines {
		if l.Epoch > 0 {
			b, count = little.AppendUint32(binary.AppendUvarint(b, l.Epoch), hashLine(by, l.ID)), count+1
		}
	}
	return b, count
}

// appendEdit packs an edit: the hash of its CLIENT, its counter, a count of lines, and then the one line or the place of several.
// It also returns the most entries that the edit has.
func (s *lineSets) appendEdit(b []byte, client uint32, counter uint64, by string, lines []Line) (_ []byte, entries int) {
	b = append(binary.AppendUvarint(little.AppendUint32(b, client), counter), 0)
	countAt, count := len(b)-1, uint32(0)
	if len(lines) <= 1 {
		b, count = appendHashedLines(b, by, lines)
		b[countAt] = byte(count)
		return b, 1
	} else if s.recent == nil {
		s.recent = new([4096]recentLines)
	}
	sum := mix(maphash.String(textSeed, by), maphash.String(textSeed, unsafe.String((*byte)(unsafe.Pointer(&lines[0])), len(lines)*int(unsafe.Sizeof(Line{})))))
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
func (s *lineSets) readEdit(entries []latest, in *RowReader, parts Parts, from uint64) []latest {
	edit, count, lines := latest{parts: parts, client: in.word(), counter: in.Uint64()}, in.Byte(), in
	if count&inLineSet != 0 {
		lines = new(ReadRow(frozen(s.lines[in.Uint32():])))
	}
	for range count &^ inLineSet {
		if epoch, line := lines.Uint64(), lines.word(); epoch >= from {
			edit.epoch, edit.line = epoch, line
			entries = append(entries, edit)
		}
	}
	if edit.epoch == 0 && edit.client != 0 {
		entries = append(entries, edit)
	}
	return entries
}

func isDeferred(row string) bool { return row != "" && row[0] == deferredMark[0] }

func weightOf[T string | []byte](items T) int {
	if n := len(items); n > 0 {
		return int(items[n-2]) | int(items[n-1])<<8
	}
	return 0
}

// appendItem is given the weight so far, and returns the new one.
func (t *Tables) appendItem(items []byte, weight int, w *Word, parts Parts) ([]byte, int) {
	edit, entries := t.packEdit(w)
	return little.AppendUint16(append(append(items, byte(parts)), edit...), uint16(weight+entries)), weight + entries
}

// deferOrder reports false if an edit has to be added to its row at once.
func (t *Tables) deferOrder(target Target, w *Word, parts Parts) bool {
	var weight int
	if target.Table == ResourceTable {
		n, ok := t.findResource(target.ID)
		if !ok {
			return false
		}
		extend(&t.deferred, int(n)+1)
		if t.deferred[n] == nil {
			t.deferred[n] = make([]byte, 0, 32)
		}
		if t.deferred[n], weight = t.appendItem(t.deferred[n], weightOf(t.deferred[n]), w, parts); weight > deferredWeightMax {
			t.settle(n)
		}
		return true
	}
	// A lane can't settle a row. But one without parts is that of a cancel, which is seldom followed by anything.
	if t.names.hasLanes && parts != 0 || target.Table != BookingTable {
		return false
	}
	k := t.intern(target.ID)
	const shortBytes = 64
	switch row := t.extra(orders, k); {
	case isDeferred(row):
		t.row, weight = append(t.row[:0], row...), weightOf(row)
	case len(w.Lines) <= 1 && len(row) < shortBytes:
		return false // its entry is no larger than an item
	default:
		t.row, weight = AppendText(append(t.row[:0], deferredMark...), row), countEntries(row)
	}
	t.row, weight = t.appendItem(t.row, weight, w, parts)
	if t.setExtra(orders, k, t.row); weight > deferredWeightMax || len(t.row) > deferredRowBytesMax {
		t.settleBooking(k)
	}
	return true
}

// dropOrder is for a booking that takes no more edits. What has gone into its trees stays there.
func (v *view) dropOrder(k key) {
	row := v.rows.extra(orders, k)
	if _, committed := v.rows.(*Tables); committed && isDeferred(row) && weightOf(row) > nodeMax {
		v.row = little.AppendUint16(append(append(v.row[:0], row...), dropsOrder), uint16(weightOf(row)))
		v.rows.setExtra(orders, k, v.row)
	} else if row != "" {
		v.rows.setExtra(orders, k, nil)
	}
}

// settleOrder comes before the order of a row is read.
func (v *view) settleOrder(target Target) {
	t, ok := v.rows.(*Tables)
	if !ok {
		t = v.rows.(*Overlay).base
	}
	switch target.Table {
	case BookingTable:
		if k := v.keyOf(target.ID); isDeferred(t.extra(orders, k)) {
			t.names.mayChange()
			t.settleBooking(k)
		}
	case ResourceTable:
		if n, ok := t.fleet.numbers.find(target.ID); ok {
			if v.reads.place(n); int(n) < len(t.deferred) && len(t.deferred[n]) > 0 { // a put that is deferred touches no key
				t.names.mayChange()
				t.settle(n)
			}
		}
	}
}

func (t *Tables) settle(n resourceNumber) {
	t.addItems(Target{ResourceTable, t.fleet.members[n].ID}, ReadRow(frozen(t.deferred[n])))
	t.deferred[n] = nil
}

// settleBooking needs a row that is deferred.
func (t *Tables) settleBooking(k key) {
	in := ReadRow(strings.Clone(t.extra(orders, k)[len(deferredMark):])) // a copy, since the row is about to change
	t.setExtra(orders, k, []byte(in.Text()))
	t.addItems(Target{BookingTable, t.names.ids.id(k)}, in)
}

func (t *Tables) addItems(target Target, in RowReader) {
	for ; in.Rest() != ""; in.take(2) {
		if parts := in.Byte(); parts == dropsOrder {
			t.setExtra(orders, t.keyOf(target.ID), nil)
		} else {
			t.latest = t.names.lines.readEdit(t.latest[:0], &in, Parts(parts), 1)
			t.addToOrder(target, t.latest)
		}
	}
}
