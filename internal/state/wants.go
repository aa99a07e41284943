package state

import (
	"encoding/binary"
	"iter"
	"strings"
)

// PutWant says what the request of a booking needs, or that it is withdrawn; see RequestRow.Hear. It uses Want.
// From rules level 4 it is the short form of a PutRequest, for the usual cases.
const PutWant EffectKind = 25

// A Want has the needs of a book that got nothing, or the slots that a divert has taken from a booking.
// Most replicas never see a write's body, so the result repeats them.
type Want struct {
	Booking string // empty for the one that the result is about
	Cause   Cause
	Urgent  bool
	// Asked has the first choice of each need, as in a Notice. If it is empty, nothing is needed.
	Asked    []Slot
	Searches string // the rest of those choices that are searches, and then the place of each other one; package booking reads them
}

// A PutWant has no places, which would cost every camp's link their bytes. Mostly they are where its units are at that commit, and
// otherwise its result has them as an attribute.

// SetPlaces records those of the result's PutWant.
func (r *Result) SetPlaces(places string) {
	r.Attributes = WithAttribute(r.Attributes, tagPlaces, places)
}

// PresentPlaces returns the positions of the units that some first choices name.
func PresentPlaces(fleet interface {
	Resource(id string) (r Resource, tentative, ok bool)
}, asked []Slot) string {
	return string(appendPlaces(nil, asked, func(id string) Point {
		unit, _, _ := fleet.Resource(id)
		return unit.At
	}))
}

func appendPlaces(b []byte, asked []Slot, placeOf func(resource string) Point) []byte {
	for _, s := range asked {
		if s.Choice == 0 {
			b = AppendPoint(b, placeOf(s.Resource))
		}
	}
	return b
}

// placeOf returns the zero Point for a resource that is not in the fleet.
func (v *view) placeOf(resource string) (at Point) {
	if n, ok := v.fleet.numbers.find(resource); ok {
		v.reads.place(n)
		at = v.fleet.members[n].At
	}
	return at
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

// A wantRow notes that a request has been given a need, or has lost it, so that the list can find its row.
type wantRow struct {
	booking key
	owner   owner
	fields  string // of the Want
}

// spoolWant adds one. Unless the want names its booking, it replaces the owner's last; see RequestRow.Others.
func (v *view) spoolWant(booking string, labels owner, want *Want) {
	switch rows := v.rows.(type) {
	case *Tables:
		rows.spoolWantOf(v.names.ids.intern(booking), labels, want)
	case *Overlay:
		w := wantRow{v.names.ids.intern(booking), labels, string(want.append(make([]byte, 0, 128)))}
		before := len(rows.wants)
		// Its request is named now, since a receipt may give the booking the row of a different book.
		rows.wants = append(rows.wants, looseWant{w, wantSummary{request: v.requestOf(&w)}})
		rows.onUndo(func() { rows.wants = rows.wants[:before] })
	}
}

func (t *Tables) spoolWantOf(booking key, labels owner, want *Want) {
	b, start := BeginText(binary.AppendUvarint(binary.AppendUvarint(t.wants.open, uint64(booking)), uint64(labels)))
	t.wants.open = EndText(want.append(b), start)
	t.wants.endRow(t.ledger.Shelving)
}

// wantRows yields the rows of a batch.
func wantRows(batch string) iter.Seq[wantRow] {
	return func(yield func(wantRow) bool) {
		for in := ReadRow(batch); in.Rest() != "" && yield(in.wantRow()); {
		}
	}
}

func (in *RowReader) wantRow() wantRow {
	return wantRow{key(in.Uint32()), owner(in.Uint32()), in.Text()}
}

// A looseWant is one that no index has, since it is an overlay's or is not in a batch yet.
type looseWant struct {
	wantRow
	wantSummary
}

// appendWant appends a want for a base. It begins with the commit of its book, which only earlier releases read.
func (t *Tables) appendWant(b []byte, w *wantRow) []byte {
	b = AppendText(binary.AppendUvarint(b, uint64(t.record(w.booking).order)), t.names.ids.id(w.booking))
	return AppendText(AppendText(b, t.names.owners.spelling(w.owner)), w.fields)
}

// restoreWant is the inverse of appendWant.
func (t *Tables) restoreWant(in RowReader) bool {
	var w Want
	in.Uint64()
	about := Row{ID: in.Text(), Labels: t.names.owners.labels(t.names.owners.spelled(in.Text()))}
	fields := ReadRow(in.Text())
	fields.want(&w)
	was := t.Request(strings.Clone(t.numberOf(t.names.ids.intern(about.ID))), about.Labels)
	q := was
	q.Hear(w, &about, Word{})
	t.putRequest(nil, &was, &q)
	t.noteLostPart(t.keyOf(about.ID)) // only a booking's last can be open
	return in.Done() && fields.Done()
}
