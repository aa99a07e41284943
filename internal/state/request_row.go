package state

import (
	"cmp"
	"encoding/binary"
	"strings"

	"emberline/internal/mem"
	"emberline/internal/schema"
	"emberline/internal/state/ids"
	"emberline/internal/state/ledger"
	"emberline/internal/state/names"
)

// rowPrefix starts the name of the key that a request's row may have to itself. No id has a slash.
const rowPrefix = "need/"

func appendRowName(b []byte, number string, l schema.Labels) []byte {
	return schema.AppendRequestName(schema.AppendText(append(b, rowPrefix...), l.Owner), l.Incident, number)
}

// homeOf returns the key among whose extras a request's row is, or could be put, or else None. Most requests have the id of
// their only book for a number, and their row lies with that book's record, so that it goes to the spill file with it.
func (v *view) homeOf(number string, l schema.Labels) ids.Key {
	if k := v.namedHome(number, l); k != ids.None {
		return k
	}
	k, r := v.find(schema.NumberKey(number))
	if !r.HasRow() || v.rows.extra(ledger.Requests, k) != "" {
		return ids.None
	}
	if stored := v.rows.extra(ledger.Needs, k); stored != "" {
		r.Owner = names.Owner(new(schema.ReadRow(stored)).Uint32())
	}
	if !v.names.owners.Labels(r.Owner).SameRequester(l) {
		return ids.None
	}
	return k
}

// namedHome returns the key that a request's row has to itself, or None.
func (v *view) namedHome(number string, l schema.Labels) ids.Key {
	if v.names.numbered {
		if k := v.findNamed(mem.Frozen(appendRowName(make([]byte, 0, 128), number, l))); v.rows.extra(ledger.Needs, k) != "" {
			return k
		}
	}
	return ids.None
}

// Request implements Reader.
func (v *view) Request(number string, l schema.Labels) schema.RequestRow {
	q := schema.RequestRow{Number: number, Labels: l}
	v.readRequest(v.homeOf(number, l), &q)
	return q
}

// readRequest fills in a blank row from its home.
func (v *view) readRequest(home ids.Key, q *schema.RequestRow) {
	if stored := v.rows.extra(ledger.Needs, home); stored != "" {
		in := schema.ReadRow(strings.Clone(stored))
		q.Labels, q.Setter = v.names.owners.Labels(names.Owner(in.Uint32())), in.Text()
		booking := in.Uint32()
		if strings.HasPrefix(in.Rest(), packedWord) {
			v.readFirstShortage(&in, q)
		} else {
			in.RequestValue(q)
		}
		if booking != 0 {
			q.Booking = v.names.ids.ID(ids.Key(booking - 1))
		}
	}
}

// putRequest stores the row that a write has left in the place of another. The write may be nil unless the view is an overlay.
func (v *view) putRequest(c *change, was, q *schema.RequestRow) {
	v.putRequestAt(v.homeOf(q.Number, q.Labels), c, was, q)
}

// putRequestAt is given what homeOf returns for the row.
func (v *view) putRequestAt(k ids.Key, c *change, was, q *schema.RequestRow) {
	value := *q
	value.Setter, value.Booking = "", ""
	if o, overlaid := v.rows.(*Overlay); overlaid && !o.isLane {
		if c.commit != 0 && was.Setter != "" && o.follows(was.Setter, c) {
			return // this result has come ahead of the log, and a later write has set the row
		}
		if value.Setter = c.id; c.commit != 0 && q.IsOpen(0) {
			v.catchUpMove(c, q)
		}
	}
	if k == ids.None {
		k = v.addNamed(string(appendRowName(nil, q.Number, q.Labels)))
	}
	labels, booking := v.names.owners.Label(names.Labels{Labels: q.Labels}), uint64(0)
	if q.Booking != "" {
		booking = uint64(v.names.ids.Intern(q.Booking)) + 1
	}
	b := schema.AppendText(binary.AppendUvarint(v.row[:0], uint64(labels)), value.Setter)
	v.row = value.AppendValue(binary.AppendUvarint(b, booking))
	v.rows.setExtra(ledger.Needs, k, v.row)
	if q.IsOpen(0) {
		v.listShortage(q.Booking, labels, &value.Shortage)
		for _, other := range q.Others {
			v.listShortage(other.Booking, labels, &other)
		}
		if r := v.rows.record(ids.Key(booking - 1)); r.HasRow() && r.Owner != labels && !v.names.owners.Labels(r.Owner).SameRequester(q.Labels) {
			v.putRequest(c, new(v.Request(q.Booking, schema.Labels{})), &schema.RequestRow{Number: q.Booking, MovedTo: new(q.Labels)})
		}
	} else if was.IsOpen(0) {
		v.listShortage(was.Booking, labels, &schema.Shortage{})
	}
}

// catchUpMove is for a need that has come ahead of the log. A missing commit may have moved it from the incident in which the view has it.
func (v *view) catchUpMove(c *change, q *schema.RequestRow) {
	_, r := v.find(q.Booking)
	if !r.HasRow() {
		return
	}
	for _, at := range []*schema.Labels{v.Request(q.Booking, schema.Labels{}).MovedTo, new(v.names.owners.Labels(r.Owner))} {
		if at == nil || at.Owner != q.Owner || at.SameRequester(q.Labels) {
			continue
		} else if was := v.Request(q.Number, *at); was.Booking == q.Booking && was.IsOpen(0) {
			v.putRequest(c, &was, &schema.RequestRow{Number: was.Number, Labels: was.Labels, MovedTo: new(q.Labels), Words: was.Words})
		}
	}
}

// hearShortage carries out a PutShortage about a booking, which has its row by now.
func (v *view) hearShortage(c *change, booking string, w *schema.Shortage, word schema.Word) {
	k := v.names.ids.Intern(booking)
	r := v.rows.record(k)
	if !r.HasRow() {
		return // it is forgotten, and so was its need
	}
	located := *w
	v.locate(&located, c.Attributes)
	about := schema.Row{ID: booking, Labels: v.names.owners.Labels(r.Owner), Request: strings.Clone(v.rows.extra(ledger.Requests, k))}
	was := schema.RequestRow{Number: cmp.Or(about.Request, booking), Labels: about.Labels}
	home := v.homeOf(was.Number, was.Labels)
	v.readRequest(home, &was)
	q := was
	if len(q.Words) == 0 {
		q.Words = v.spare.words[:0]
	}
	q.Hear(located, &about, word)
	v.putRequestAt(home, c, &was, &q)
}

// locate adds the places to the shortage of a result with some attributes, in scratch space.
func (v *view) locate(w *schema.Shortage, attributes string) {
	if len(w.Asked) > 0 {
		searches := append(append(v.spare.searches[:0], w.Searches...), schema.AttributeIn(attributes, schema.TagPlaces)...)
		if len(searches) == len(w.Searches) {
			searches = schema.AppendPlaces(searches, w.Asked, v.placeOf)
		}
		v.spare.searches, w.Searches = searches, mem.Frozen(searches)
	}
}

// appendFirstShortage appends what hearShortage would store for a request that has no row yet, and the id of its booking for a number. Most cancels
// have such a one, and it is seldom read. So the row has any word as a packed edit, and not as an entry for each line.
func appendFirstShortage(b []byte, booking ids.Key, labels names.Owner, word []byte, w *schema.Shortage) []byte {
	const noSetter, notMoved, noWords, noOthers = 0, 0, 0, 0
	if b = schema.AppendUint32(append(schema.AppendUint32(b, uint32(labels)), noSetter), uint32(booking)+1); len(word) > 0 {
		b = append(append(b, packedWord...), word...)
	} else {
		b = append(b, notMoved, noWords)
	}
	return w.Append(append(b, noOthers))
}

// packedWord comes before a packed edit. It reads as a row that has not moved, with a count of words that no row has.
const packedWord = "\x00\xff"

// readFirstShortage reads what appendFirstShortage wrote, from packedWord on.
func (v *view) readFirstShortage(in *schema.RowReader, q *schema.RequestRow) {
	in.Take(uint64(len(packedWord)))
	for _, l := range v.names.lines.readEdit(make([]schema.OrderEntry, 0, schema.LinesMax), in, 0, 2) { // as in RequestRow.Record
		q.Remember(schema.KeptWord{OrderEntry: l})
	}
	in.Byte() // it has no others
	in.Shortage(&q.Shortage)
}
