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

// A PutShortage has no places, which would cost every camp's link their bytes. Mostly they are where its units are at that commit, and
// otherwise its result has them as an attribute.

// placeOf returns the zero Point for a resource that is not in the fleet.
func (v *view) placeOf(resource string) (at geo.Point) {
	if n, ok := v.fleet.Find(resource); ok {
		v.reads.Place(n)
		at = v.fleet.Member(n).At
	}
	return at
}

// routine is added to the start of a shortage that is not urgent, for its rank.
const routine = 1 << 32

// shortageRank puts urgent shortages first, and then the soonest.
func shortageRank(w *schema.Shortage) uint64 {
	start := schema.MinuteMax
	for _, s := range w.Asked {
		start = min(start, s.Start)
	}
	if w.Urgent {
		return uint64(start)
	}
	return routine + uint64(start)
}

// A shortageRow notes that a request has been given a need, or has lost it, so that the list can find its row.
type shortageRow struct {
	booking ids.Key
	owner   names.Owner
	fields  string // of the Want
}

// listShortage adds one. Unless the shortage names its booking, it replaces the owner's last; see RequestRow.Others.
func (v *view) listShortage(booking string, labels names.Owner, shortage *schema.Shortage) {
	switch rows := v.rows.(type) {
	case *Tables:
		rows.listShortageOf(v.names.ids.Intern(booking), labels, shortage)
	case *Overlay:
		w := shortageRow{v.names.ids.Intern(booking), labels, string(shortage.Append(make([]byte, 0, 128)))}
		before := len(rows.shortages)
		// Its request is named now, since a receipt may give the booking the row of a different book.
		rows.shortages = append(rows.shortages, looseShortage{w, shortageSummary{request: v.requestOf(&w)}})
		rows.onUndo(func() { rows.shortages = rows.shortages[:before] })
	}
}

func (t *Tables) listShortageOf(booking ids.Key, labels names.Owner, shortage *schema.Shortage) {
	b, start := schema.BeginText(binary.AppendUvarint(binary.AppendUvarint(make([]byte, 0, 128), uint64(booking)), uint64(labels)))
	t.shortages.Append(schema.EndText(shortage.Append(b), start), t.ledger.Policy)
}

// shortageRows yields the rows of a batch.
func shortageRows(batch string) iter.Seq[shortageRow] {
	return func(yield func(shortageRow) bool) {
		for in := schema.ReadRow(batch); in.Rest() != "" && yield(readShortageRow(&in)); {
		}
	}
}

func readShortageRow(in *schema.RowReader) shortageRow {
	return shortageRow{ids.Key(in.Uint32()), names.Owner(in.Uint32()), in.Text()}
}

// A looseShortage is one that no index has, since it is an overlay's or is not in a batch yet.
type looseShortage struct {
	shortageRow
	shortageSummary
}

// appendShortage appends a shortage for a base. It begins with the commit of its book, which only earlier releases read.
func (t *Tables) appendShortage(b []byte, w *shortageRow) []byte {
	b = schema.AppendText(binary.AppendUvarint(b, uint64(t.record(w.booking).Order)), t.names.ids.ID(w.booking))
	return schema.AppendText(schema.AppendText(b, t.names.owners.Portable(w.owner)), w.fields)
}

// restoreShortage is the inverse of appendShortage.
func (t *Tables) restoreShortage(in schema.RowReader) bool {
	var w schema.Shortage
	in.Uint64()
	about := schema.Row{ID: in.Text(), Labels: t.names.owners.Labels(t.names.owners.FromPortable(in.Text()))}
	fields := schema.ReadRow(in.Text())
	fields.Shortage(&w)
	was := t.Request(strings.Clone(t.numberOf(t.names.ids.Intern(about.ID))), about.Labels)
	q := was
	q.Hear(w, &about, schema.Word{})
	t.putRequest(nil, &was, &q)
	t.noteLostPart(t.keyOf(about.ID)) // only a booking's last can be open
	return in.Done() && fields.Done()
}
