package state

import (
	"encoding/binary"
	"iter"
	"strings"

	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state/ids"
	"emberline/internal/state/names"
)

// A PutWant has no places, which would cost every camp's link their bytes. Mostly they are where its units are at that commit, and
// otherwise its result has them as an attribute.

// placeOf returns the zero Point for a resource that is not in the fleet.
func (v *view) placeOf(resource string) (at geo.Point) {
	if n, ok := v.fleet.Find(resource); ok {
		v.reads.Place(n)
		at = v.fleet.Member(n).At
	}
	return at
}

// routine is added to the start of a want that is not urgent, for its rank.
const routine = 1 << 32

// wantRank puts urgent wants first, and then the soonest.
func wantRank(w *schema.Want) uint64 {
	start := schema.MinuteMax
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
	booking ids.Key
	owner   names.Owner
	fields  string // of the Want
}

// listWant adds one. Unless the want names its booking, it replaces the owner's last; see RequestRow.Others.
func (v *view) listWant(booking string, labels names.Owner, want *schema.Want) {
	switch rows := v.rows.(type) {
	case *Tables:
		rows.listWantOf(v.names.ids.Intern(booking), labels, want)
	case *Overlay:
		w := wantRow{v.names.ids.Intern(booking), labels, string(want.Append(make([]byte, 0, 128)))}
		before := len(rows.wants)
		// Its request is named now, since a receipt may give the booking the row of a different book.
		rows.wants = append(rows.wants, looseWant{w, wantSummary{request: v.requestOf(&w)}})
		rows.onUndo(func() { rows.wants = rows.wants[:before] })
	}
}

func (t *Tables) listWantOf(booking ids.Key, labels names.Owner, want *schema.Want) {
	b, start := schema.BeginText(binary.AppendUvarint(binary.AppendUvarint(make([]byte, 0, 128), uint64(booking)), uint64(labels)))
	t.wants.Append(schema.EndText(want.Append(b), start), t.ledger.Policy)
}

// wantRows yields the rows of a batch.
func wantRows(batch string) iter.Seq[wantRow] {
	return func(yield func(wantRow) bool) {
		for in := schema.ReadRow(batch); in.Rest() != "" && yield(readWantRow(&in)); {
		}
	}
}

func readWantRow(in *schema.RowReader) wantRow {
	return wantRow{ids.Key(in.Uint32()), names.Owner(in.Uint32()), in.Text()}
}

// A looseWant is one that no index has, since it is an overlay's or is not in a batch yet.
type looseWant struct {
	wantRow
	wantSummary
}

// appendWant appends a want for a base. It begins with the commit of its book, which only earlier releases read.
func (t *Tables) appendWant(b []byte, w *wantRow) []byte {
	b = schema.AppendText(binary.AppendUvarint(b, uint64(t.record(w.booking).Order)), t.names.ids.ID(w.booking))
	return schema.AppendText(schema.AppendText(b, t.names.owners.Portable(w.owner)), w.fields)
}

// restoreWant is the inverse of appendWant.
func (t *Tables) restoreWant(in schema.RowReader) bool {
	var w schema.Want
	in.Uint64()
	about := schema.Row{ID: in.Text(), Labels: t.names.owners.Labels(t.names.owners.FromPortable(in.Text()))}
	fields := schema.ReadRow(in.Text())
	fields.Want(&w)
	was := t.Request(strings.Clone(t.numberOf(t.names.ids.Intern(about.ID))), about.Labels)
	q := was
	q.Hear(w, &about, schema.Word{})
	t.putRequest(nil, &was, &q)
	t.noteLostPart(t.keyOf(about.ID)) // only a booking's last can be open
	return in.Done() && fields.Done()
}
