package state

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"emberline/internal/fold"
)

// A RequestRow is all that the state knows of one owner's request: what it needs, and the order of the writes that have said so.
// The owner, the incident and the number are its key. Its booking is the one that Rival finds, which is the same for all owners.
//
// If a request is listed under a book that has other labels, a row under that book's id and no labels says where it has moved to.
//
// A request that has never lacked a unit has no need, and mostly no row.
type RequestRow struct {
	Number string
	Labels
	Want // its Booking is the book under which it is listed
	// Others has the wants of its other books, which end no later. Only results below rules level 4 leave any, and the next word drops them.
	Others []Want
	// MovedTo is set if the request has been given another incident or owner. It then has no need here.
	MovedTo *Labels

	words  []lastWord // oldest first, at most wordsMax
	setter string     // in an overlay, the write that has set the row
}

// A Word is a write that says what a request needs.
type Word struct {
	By, ID string
	Lines  []Line
	// Until is the minute of a release, which only cuts what earlier words say. It is zero for a word that replaces them.
	Until Minute
}

// A lastWord is what a row remembers of the latest Word of one CLIENT, on one line.
type lastWord struct {
	latest
	until Minute
}

const (
	wordsMax  = 32
	othersMax = 16
	// packedWord stands in the place of the count of words before a packed edit; see appendFirstWant.
	packedWord = 0xff
)

// SameRequester reports whether a number names one row under both labels.
func (l Labels) SameRequester(o Labels) bool {
	return l.Owner == o.Owner && fold.Same(l.Incident, o.Incident)
}

// IsOpen reports whether the request needs a unit after some minute.
func (q *RequestRow) IsOpen(after Minute) bool { return EndOf(q.Asked) > after }

// IsStored reports whether any write has spoken of the request.
func (q *RequestRow) IsStored() bool { return q.Booking != "" || q.MovedTo != nil || len(q.words) > 0 }

// Limit returns the minute at which the author's later words end what an earlier one asks for. That is zero if one of them
// replaces it, and MinuteMax if there are none. Words are ordered as edits are; see order.go.
func (q *RequestRow) Limit(w Word) Minute {
	limit := MinuteMax
	client, counter := hashClient(w.By, w.ID)
	for _, later := range q.words {
		follows := later.counter > counter
		if later.client != client || client == 0 {
			follows = slices.ContainsFunc(w.Lines, func(l Line) bool { return hashLine(w.By, l.ID) == later.line && l.Epoch < later.epoch })
		}
		if follows {
			limit = min(limit, later.until)
		}
	}
	return limit
}

// Record lets a word limit those that precede it. The book whose id is the request's number has none before it.
func (q *RequestRow) Record(w Word) {
	if w.ID == q.Number {
		return
	}
	q.ownWords()
	next := lastWord{until: w.Until}
	next.client, next.counter = hashClient(w.By, w.ID)
	for _, l := range w.Lines {
		if l.FollowsAnother() {
			next.line, next.epoch = hashLine(w.By, l.ID), l.Epoch
			q.remember(next)
		}
	}
	if next.epoch == 0 && next.client != 0 {
		q.remember(next)
	}
}

// TakeWords adds the words of a request that has moved here.
func (q *RequestRow) TakeWords(from *RequestRow) {
	q.ownWords()
	for _, w := range from.words {
		q.remember(w)
	}
}

// FollowsAnother reports whether the line has had an earlier write under another CLIENT.
func (l Line) FollowsAnother() bool { return l.Epoch > 1 }

// ownWords comes before remember, since copies of a row share its words.
func (q *RequestRow) ownWords() {
	if len(q.words) > 0 {
		q.words = slices.Clone(q.words)
	}
}

func (q *RequestRow) remember(next lastWord) {
	implies := func(a, b *lastWord) bool {
		return a.line == b.line && a.client == b.client && a.counter >= b.counter && a.epoch >= b.epoch && a.until <= b.until
	}
	replaces := false
	for i := range q.words {
		if implies(&q.words[i], &next) {
			return
		}
		replaces = replaces || implies(&next, &q.words[i])
	}
	if replaces {
		q.words = slices.DeleteFunc(q.words, func(w lastWord) bool { return implies(&next, &w) })
	}
	if len(q.words) == wordsMax {
		q.words = slices.Delete(q.words, 0, 1)
	}
	q.words = append(q.words, next)
}

// PutRequest states a RequestRow whole. It uses RequestRow, and belongs to rules level 4.
const PutRequest EffectKind = 30

// Equal reports whether two rows of one request say the same.
func (q *RequestRow) Equal(o *RequestRow) bool {
	return string(q.append(make([]byte, 0, 256))) == string(o.append(make([]byte, 0, 256)))
}

func (q *RequestRow) append(b []byte) []byte {
	return q.appendValue(appendLabels(AppendText(b, q.Number), q.Labels))
}

func (in *RowReader) requestRow() *RequestRow {
	q := &RequestRow{Number: in.Text(), Labels: in.labels()}
	in.requestValue(q, nil)
	return q
}

func appendLabels(b []byte, l Labels) []byte {
	return AppendText(AppendText(AppendText(b, l.Owner), l.Crew), l.Incident)
}

func (in *RowReader) labels() Labels { return Labels{in.Text(), in.Text(), in.Text()} }

// appendValue appends what an effect and the tables both have of a row besides its key.
func (q *RequestRow) appendValue(b []byte) []byte {
	if b = appendFlag(b, q.MovedTo != nil); q.MovedTo != nil {
		b = appendLabels(b, *q.MovedTo)
	}
	b = append(b, byte(len(q.words)))
	for _, w := range q.words {
		b = binary.AppendUvarint(w.append(b), uint64(w.until))
	}
	b = append(b, byte(len(q.Others)))
	for i := range q.Others {
		b = AppendText(b, string(q.Others[i].append(nil)))
	}
	return q.Want.append(b)
}

// requestValue needs the sets of lines for a row of the tables.
func (in *RowReader) requestValue(q *RequestRow, sets *lineSets) {
	if in.Count(1) == 1 {
		q.MovedTo = new(in.labels())
	}
	if sets != nil && strings.HasPrefix(in.Rest(), string([]byte{packedWord})) {
		in.Byte()
		for _, l := range sets.readEdit(make([]latest, 0, LinesMax), in, 0, 2) { // as in Record
			q.remember(lastWord{latest: l})
		}
	} else {
		q.words = resize(q.words, in.Count(wordsMax))
		for i := range q.words {
			q.words[i] = lastWord{in.latest(), Minute(in.Uint32())}
		}
	}
	for range in.Count(othersMax) {
		var other Want
		fields := ReadRow(in.Text())
		fields.want(&other)
		in.Require(fields.Done())
		q.Others = append(q.Others, other)
	}
	in.want(&q.Want)
}

// rowPrefix starts the name of the key that a request's row may have to itself. No id has a slash.
const rowPrefix = "need/"

func appendRowName(b []byte, number string, l Labels) []byte {
	return appendRequestName(AppendText(append(b, rowPrefix...), l.Owner), l.Incident, number)
}

// homeOf returns the key among whose extras a request's row is, or could be put, or else noKey. Most requests have the id of
// their only book for a number, and their row lies with that book's record, so that it goes to the shelf with it.
func (v *view) homeOf(number string, l Labels) key {
	if k := v.namedHome(number, l); k != noKey {
		return k
	}
	k, r := v.find(NumberKey(number))
	if !r.hasRow() || v.rows.extra(requests, k) != "" {
		return noKey
	}
	if stored := v.rows.extra(needs, k); stored != "" {
		r.owner = owner(new(ReadRow(stored)).Uint32())
	}
	if !v.names.owners.labels(r.owner).SameRequester(l) {
		return noKey
	}
	return k
}

// namedHome returns the key that a request's row has to itself, or noKey.
func (v *view) namedHome(number string, l Labels) key {
	if v.names.numbered {
		if k := v.findNamed(frozen(appendRowName(make([]byte, 0, 128), number, l))); v.rows.extra(needs, k) != "" {
			return k
		}
	}
	return noKey
}

// Request implements Reader.
func (v *view) Request(number string, l Labels) RequestRow {
	q := RequestRow{Number: number, Labels: l}
	v.readRequest(v.homeOf(number, l), &q)
	return q
}

// readRequest fills in a blank row from its home.
func (v *view) readRequest(home key, q *RequestRow) {
	if stored := v.rows.extra(needs, home); stored != "" {
		in := ReadRow(strings.Clone(stored))
		q.Labels, q.setter = v.names.owners.labels(owner(in.Uint32())), in.Text()
		booking := in.Uint32()
		if in.requestValue(q, &v.names.lines); booking != 0 {
			q.Booking = v.names.ids.id(key(booking - 1))
		}
	}
}

// putRequest stores the row that a write has left in the place of another. The write may be nil unless the view is an overlay.
func (v *view) putRequest(c *change, was, q *RequestRow) {
	v.putRequestAt(v.homeOf(q.Number, q.Labels), c, was, q)
}

// putRequestAt is given what homeOf returns for the row.
func (v *view) putRequestAt(k key, c *change, was, q *RequestRow) {
	value := *q
	value.setter, value.Booking = "", ""
	if o, overlaid := v.rows.(*Overlay); overlaid {
		if c.commit != 0 && was.setter != "" && o.follows(was.setter, c) {
			return // this result has come ahead of the log, and a later write has set the row
		}
		if value.setter = c.id; c.commit != 0 && q.IsOpen(0) {
			v.catchUpMove(c, q)
		}
	}
	if k == noKey {
		k = v.addNamed(string(appendRowName(nil, q.Number, q.Labels)))
	}
	labels, booking := v.names.owners.label(labelRow{Labels: q.Labels}), uint64(0)
	if q.Booking != "" {
		booking = uint64(v.names.ids.intern(q.Booking)) + 1
	}
	b := AppendText(binary.AppendUvarint(v.row[:0], uint64(labels)), value.setter)
	v.row = value.appendValue(binary.AppendUvarint(b, booking))
	v.rows.setExtra(needs, k, v.row)
	if q.IsOpen(0) {
		v.spoolWant(q.Booking, labels, &value.Want)
		for _, other := range q.Others {
			v.spoolWant(other.Booking, labels, &other)
		}
		if r := v.rows.record(key(booking - 1)); r.hasRow() && r.owner != labels && !v.names.owners.labels(r.owner).SameRequester(q.Labels) {
			v.putRequest(c, new(v.Request(q.Booking, Labels{})), &RequestRow{Number: q.Booking, MovedTo: new(q.Labels)})
		}
	} else if was.IsOpen(0) {
		v.spoolWant(was.Booking, labels, &Want{})
	}
}

// catchUpMove is for a need that has come ahead of the log. A missing commit may have moved it from the incident in which the view has it.
func (v *view) catchUpMove(c *change, q *RequestRow) {
	_, r := v.find(q.Booking)
	if !r.hasRow() {
		return
	}
	for _, at := range []*Labels{v.Request(q.Booking, Labels{}).MovedTo, new(v.names.owners.labels(r.owner))} {
		if at == nil || at.Owner != q.Owner || at.SameRequester(q.Labels) {
			continue
		} else if was := v.Request(q.Number, *at); was.Booking == q.Booking && was.IsOpen(0) {
			v.putRequest(c, &was, &RequestRow{Number: was.Number, Labels: was.Labels, MovedTo: new(q.Labels), words: was.words})
		}
	}
}

// Hear changes the row as a PutWant does, given the booking that it is about. Up to rules level 3 each book of a
// request has a want of its own. The one that lasts longest is the row's need.
func (q *RequestRow) Hear(w Want, about *Row, word Word) {
	w.Booking = about.ID
	ends := func(o Want) bool { return len(w.Asked) == 0 || len(o.Asked) == 0 || o.Booking == w.Booking }
	if len(q.Others) == 0 && ends(q.Want) {
		q.Want = w
	} else {
		wants := append(slices.DeleteFunc(append(slices.Clone(q.Others), q.Want), ends), w)
		slices.SortStableFunc(wants, func(a, b Want) int { return cmp.Compare(EndOf(a.Asked), EndOf(b.Asked)) })
		last := len(wants) - 1
		q.Want, q.Others = wants[last], wants[max(last-othersMax, 0):last]
	}
	if q.MovedTo = nil; q.Booking == about.ID {
		q.Labels = about.Labels
	}
	if w.Cause != CauseDiverted {
		q.Record(word)
	}
}

// hearWant carries out a PutWant about a booking, which has its row by now.
func (v *view) hearWant(c *change, booking string, w *Want, word Word) {
	k := v.names.ids.intern(booking)
	r := v.rows.record(k)
	if !r.hasRow() {
		return // it is forgotten, and so was its need
	}
	located := *w
	v.locate(&located, c.Attributes)
	about := Row{ID: booking, Labels: v.names.owners.labels(r.owner), Request: strings.Clone(v.rows.extra(requests, k))}
	was := RequestRow{Number: cmp.Or(about.Request, booking), Labels: about.Labels}
	home := v.homeOf(was.Number, was.Labels)
	v.readRequest(home, &was)
	q := was
	if len(q.words) == 0 {
		q.words = v.spare.words[:0]
	}
	q.Hear(located, &about, word)
	v.putRequestAt(home, c, &was, &q)
}

// locate adds the places to the want of a result with some attributes, in scratch space.
func (v *view) locate(w *Want, attributes string) {
	if len(w.Asked) > 0 {
		searches := append(append(v.spare.searches[:0], w.Searches...), attributeIn(attributes, tagPlaces)...)
		if len(searches) == len(w.Searches) {
			searches = appendPlaces(searches, w.Asked, v.placeOf)
		}
		v.spare.searches, w.Searches = searches, frozen(searches)
	}
}

// appendFirstWant appends what hearWant would store for a request that has no row yet, and the id of its booking for a number. Most cancels
// have such a one, and it is seldom read. So the row has any word as a packed edit, and not as an entry for each line.
func appendFirstWant(b []byte, booking key, labels owner, word []byte, w *Want) []byte {
	const noSetter, notMoved, noOthers = 0, 0, 0
	b = append(appendWord(append(appendWord(b, uint32(labels)), noSetter), uint32(booking)+1), notMoved, flagIf(len(word) > 0, packedWord))
	return w.append(append(append(b, word...), noOthers))
}
