package state

import (
	"cmp"
	"encoding/binary"
	"iter"
)

// PutWant says what a request still needs, or that its owner has withdrawn it. It uses Want.
const PutWant EffectKind = 25

// A Want has the needs of a book that got nothing, or the slots that a divert has taken from a booking.
// Most replicas never see a write's body, so the result repeats them. No rule reads a want.
type Want struct {
	Booking string // empty for the one that the result is about
	Cause   Cause
	Urgent  bool
	// Asked has the first choice of each need, as in a Notice. If it is empty, the booking's owner
	// has withdrawn all its earlier wants for that request.
	Asked    []Slot
	Searches string // the rest of those choices that are searches, which only package booking can read
}

func (w *Want) append(b []byte) []byte {
	return append(appendSlots(appendFlag(append(AppendText(b, w.Booking), byte(w.Cause)), w.Urgent), w.Asked), w.Searches...)
}

func (in *RowReader) want(w *Want) {
	w.Booking, w.Cause, w.Urgent, w.Asked = in.Text(), Cause(in.Byte()), in.Count(1) == 1, in.anySlots(w.Asked)
	w.Searches, in.at = in.Rest(), len(in.row)
}

// routine is added to the start of a want that is not urgent, for its rank.
const routine = 1 << 32

// rank puts urgent wants first, and then the soonest.
func (w *Want) rank() uint64 {
	start := MinuteMax
	for _, s := range w.Asked {
		start = min(start, s.Start)
	}
	if w.Urgent {
		return uint64(start)
	}
	return routine + uint64(start)
}

// A wantRow is a PutWant that has been carried out.
type wantRow struct {
	place   uint64 // of its write; see Known.Place
	booking key
	owner   owner
	fields  string // of the effect
}

func (t *Tables) addWant(w wantRow) {
	b := binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(t.wants.open, w.place), uint64(w.booking)), uint64(w.owner))
	t.wants.open = AppendText(b, w.fields)
	t.wants.endRow(t.ledger.Shelving)
}

// wantRows yields the rows of a batch, each with its offset.
func wantRows(batch string) iter.Seq2[int, wantRow] {
	return func(yield func(int, wantRow) bool) {
		for in := ReadRow(batch); in.Rest() != ""; {
			if at := in.at; !yield(at, in.wantRow()) {
				return
			}
		}
	}
}

func (in *RowReader) wantRow() wantRow {
	return wantRow{in.Uint64(), key(in.Uint32()), owner(in.Uint32()), in.Text()}
}

// A looseWant is one that no index has, since it is an overlay's or is not in a batch yet.
type looseWant struct {
	wantRow
	write key // in an overlay, the one whose result had it
	wantSummary
}

// putWant carries out a PutWant. The booking has its row by now.
func (v *view) putWant(c *change, e *Effect) {
	k := v.keyIn(c, cmp.Or(e.Want.Booking, c.Booking()))
	w := wantRow{c.commit, k, v.rows.record(k).owner, string(e.Want.append(make([]byte, 0, 128)))}
	switch rows := v.rows.(type) {
	case *Tables:
		rows.addWant(w)
	case *Overlay:
		w.place = Known{Commit: c.commit, Depth: rows.undo.len() - 1}.Place()
		before := len(rows.wants)
		// Its request is named now, since a receipt may give the booking the row of a different book.
		rows.wants = append(rows.wants, looseWant{w, c.key, wantSummary{request: v.requestOf(&w)}})
		rows.onUndo(func() { rows.wants = rows.wants[:before] })
	}
}

// appendWant appends a want for a base.
func (t *Tables) appendWant(b []byte, w *wantRow) []byte {
	b = AppendText(binary.AppendUvarint(b, w.place), t.names.ids.id(w.booking))
	return AppendText(AppendText(b, t.names.owners.spelling(w.owner)), w.fields)
}

// restoreWant is the inverse of appendWant.
func (t *Tables) restoreWant(in RowReader) bool {
	t.addWant(wantRow{in.Uint64(), t.names.ids.intern(in.Text()), t.names.owners.spelled(in.Text()), in.Text()})
	return in.Done()
}
