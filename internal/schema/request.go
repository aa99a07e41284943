package schema

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"

	"emberline/internal/fold"
	"emberline/internal/mem"
	"emberline/internal/schema/geo"
)

// requestPrefix starts the name under which the tables file a request's number. No id has a slash.
const requestPrefix = "request/"

// AppendRequestName appends what all spellings of a request have in common.
func AppendRequestName(b []byte, incident, number string) []byte {
	return append(AppendText(append(b, requestPrefix...), fold.Key(incident)), NumberKey(number)...)
}

// NumberKey is the form in which a request's number is compared. One with a colon is taken for the id of a write, and so is exact.
func NumberKey(number string) string {
	if strings.Contains(number, ":") {
		return number
	}
	return fold.Key(number)
}

// A covered book whose request another booking has filled stands too, as a double. It gets a marked number, so that
// each number still has one booking.
const doubleSuffix = " (double "

// Doubled returns the number of a request's nth double.
func Doubled(number string, n int) string { return number + doubleSuffix + strconv.Itoa(n) + ")" }

// Undoubled returns a number without the mark of a double.
func Undoubled(number string) string {
	if i := strings.LastIndex(number, doubleSuffix); i > 0 {
		if n, _ := strconv.Atoi(strings.TrimSuffix(number[i+len(doubleSuffix):], ")")); number == Doubled(number[:i], n) {
			return Undoubled(number[:i])
		}
	}
	return number
}

// A Shortage is what a request lacks: the needs of a book that got nothing, or the slots that a divert has taken from a booking.
// Most replicas never see a write's body, so the result repeats them.
type Shortage struct {
	Booking string // empty for the one that the result is about
	Cause   Cause
	Urgent  bool
	// Asked has the first choice of each need, as in a Notice. If it is empty, nothing is needed.
	Asked    []Slot
	Searches string // the rest of those choices that are searches, and then the place of each other one; package booking reads them
}

// PresentPlaces returns the positions of the units that some first choices name.
func PresentPlaces(fleet interface {
	Resource(id string) (r Resource, tentative, ok bool)
}, asked []Slot) string {
	return string(AppendPlaces(nil, asked, func(id string) geo.Point {
		unit, _, _ := fleet.Resource(id)
		return unit.At
	}))
}

// AppendPlaces is PresentPlaces, given where each unit is.
func AppendPlaces(b []byte, asked []Slot, placeOf func(resource string) geo.Point) []byte {
	for _, s := range asked {
		if s.Choice == 0 {
			b = AppendPoint(b, placeOf(s.Resource))
		}
	}
	return b
}

// Append appends the row of w, which must end the row or the text that it is in.
func (w *Shortage) Append(b []byte) []byte {
	return append(AppendSlots(AppendFlag(append(AppendText(b, w.Booking), byte(w.Cause)), w.Urgent), w.Asked), w.Searches...)
}

// Shortage reads what Shortage.Append wrote, to the end of the reader.
func (in *RowReader) Shortage(w *Shortage) {
	w.Booking, w.Cause, w.Urgent, w.Asked = in.Text(), Cause(in.Byte()), in.Count(1) == 1, in.Slots(w.Asked)
	w.Searches, in.at = in.Rest(), len(in.row)
}

// A RequestRow is all that the state knows of one owner's request: what it needs, and the order of the writes that have said so.
// The owner, the incident and the number are its key. Its booking is the one that Rival finds, which is the same for all owners.
//
// If a request is listed under a book that has other labels, a row under that book's id and no labels says where it has moved to.
//
// A request that has never lacked a unit has no need, and mostly no row.
type RequestRow struct {
	Number string
	Labels
	Shortage // its Booking is the book under which it is listed
	// Others has the shortages of its other books, which end no later. Only results below rules level 4 leave any, and the next word drops them.
	Others []Shortage
	// MovedTo is set if the request has been given another incident or owner. It then has no need here.
	MovedTo *Labels

	Words  []KeptWord // oldest first, at most KeptWordsMax
	Setter string     // in an overlay, the write that has set the row
}

// A Word is a write that says what a request needs.
type Word struct {
	By, ID string
	Lines  []Line
	// Until is the minute of a release, which only cuts what earlier words say. It is zero for a word that replaces them.
	Until Minute
}

// A KeptWord is what a row remembers of the latest Word of one CLIENT, on one line.
type KeptWord struct {
	OrderEntry
	Until Minute
}

const (
	KeptWordsMax = 32
	othersMax    = 16
)

// IsOpen reports whether the request needs a unit after some minute.
func (q *RequestRow) IsOpen(after Minute) bool { return EndOf(q.Asked) > after }

// IsStored reports whether any write has spoken of the request.
func (q *RequestRow) IsStored() bool { return q.Booking != "" || q.MovedTo != nil || len(q.Words) > 0 }

// Limit returns the minute at which the author's later words end what an earlier one asks for. That is zero if one of them
// replaces it, and MinuteMax if there are none. Words are ordered as edits are; see order.go.
func (q *RequestRow) Limit(w Word) Minute {
	limit := MinuteMax
	client, counter := HashClient(w.By, w.ID)
	for _, later := range q.Words {
		follows := later.Counter > counter
		if later.Client != client || client == 0 {
			follows = slices.ContainsFunc(w.Lines, func(l Line) bool { return HashLine(w.By, l.ID) == later.Line && l.Epoch < later.Epoch })
		}
		if follows {
			limit = min(limit, later.Until)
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
	next := KeptWord{Until: w.Until}
	next.Client, next.Counter = HashClient(w.By, w.ID)
	for _, l := range w.Lines {
		if l.FollowsAnother() {
			next.Line, next.Epoch = HashLine(w.By, l.ID), l.Epoch
			q.Remember(next)
		}
	}
	if next.Epoch == 0 && next.Client != 0 {
		q.Remember(next)
	}
}

// TakeWords adds the words of a request that has moved here.
func (q *RequestRow) TakeWords(from *RequestRow) {
	q.ownWords()
	for _, w := range from.Words {
		q.Remember(w)
	}
}

// ownWords comes before remember, since copies of a row share its words.
func (q *RequestRow) ownWords() {
	if len(q.Words) > 0 {
		q.Words = slices.Clone(q.Words)
	}
}

// Remember adds a word unless another implies it, and drops those that it implies. It changes Words in place.
func (q *RequestRow) Remember(next KeptWord) {
	implies := func(a, b *KeptWord) bool {
		return a.Line == b.Line && a.Client == b.Client && a.Counter >= b.Counter && a.Epoch >= b.Epoch && a.Until <= b.Until
	}
	replaces := false
	for i := range q.Words {
		if implies(&q.Words[i], &next) {
			return
		}
		replaces = replaces || implies(&next, &q.Words[i])
	}
	if replaces {
		q.Words = slices.DeleteFunc(q.Words, func(w KeptWord) bool { return implies(&next, &w) })
	}
	if len(q.Words) == KeptWordsMax {
		q.Words = slices.Delete(q.Words, 0, 1)
	}
	q.Words = append(q.Words, next)
}

// Equal reports whether two rows of one request say the same.
func (q *RequestRow) Equal(o *RequestRow) bool {
	return string(q.append(make([]byte, 0, 256))) == string(o.append(make([]byte, 0, 256)))
}

func (q *RequestRow) append(b []byte) []byte {
	return q.AppendValue(appendLabels(AppendText(b, q.Number), q.Labels))
}

// AppendKeptWords appends a count and that many words.
func AppendKeptWords(b []byte, words []KeptWord) []byte {
	b = append(b, byte(len(words)))
	for _, w := range words {
		b = binary.AppendUvarint(w.Append(b), uint64(w.Until))
	}
	return b
}

// KeptWords reads what AppendKeptWords wrote, into the memory of words.
func (in *RowReader) KeptWords(words []KeptWord) []KeptWord {
	words = mem.Resize(words, in.Count(KeptWordsMax))
	for i := range words {
		words[i] = KeptWord{in.OrderEntry(), Minute(in.Uint32())}
	}
	return words
}

func (in *RowReader) requestRow() *RequestRow {
	q := &RequestRow{Number: in.Text(), Labels: in.labels()}
	in.RequestValue(q)
	return q
}

func appendLabels(b []byte, l Labels) []byte {
	return AppendText(AppendText(AppendText(b, l.Owner), l.Crew), l.Incident)
}

func (in *RowReader) labels() Labels { return Labels{in.Text(), in.Text(), in.Text()} }

// AppendValue appends what an effect and the tables both have of a row besides its key.
func (q *RequestRow) AppendValue(b []byte) []byte {
	if b = AppendFlag(b, q.MovedTo != nil); q.MovedTo != nil {
		b = appendLabels(b, *q.MovedTo)
	}
	b = append(AppendKeptWords(b, q.Words), byte(len(q.Others)))
	for i := range q.Others {
		b = AppendText(b, string(q.Others[i].Append(nil)))
	}
	return q.Shortage.Append(b)
}

// RequestValue reads what RequestRow.AppendValue wrote.
func (in *RowReader) RequestValue(q *RequestRow) {
	if in.Count(1) == 1 {
		q.MovedTo = new(in.labels())
	}
	q.Words = in.KeptWords(q.Words)
	for range in.Count(othersMax) {
		var other Shortage
		fields := ReadRow(in.Text())
		fields.Shortage(&other)
		in.Require(fields.Done())
		q.Others = append(q.Others, other)
	}
	in.Shortage(&q.Shortage)
}

// Hear changes the row as a PutShortage does, given the booking that it is about. Up to rules level 3 each book of a
// request has a shortage of its own. The one that lasts longest is the row's need.
func (q *RequestRow) Hear(w Shortage, about *Row, word Word) {
	w.Booking = about.ID
	ends := func(o Shortage) bool { return len(w.Asked) == 0 || len(o.Asked) == 0 || o.Booking == w.Booking }
	if len(q.Others) == 0 && ends(q.Shortage) {
		q.Shortage = w
	} else {
		all := append(slices.DeleteFunc(append(slices.Clone(q.Others), q.Shortage), ends), w)
		slices.SortStableFunc(all, func(a, b Shortage) int { return cmp.Compare(EndOf(a.Asked), EndOf(b.Asked)) })
		last := len(all) - 1
		q.Shortage, q.Others = all[last], all[max(last-othersMax, 0):last]
	}
	if q.MovedTo = nil; q.Booking == about.ID {
		q.Labels = about.Labels
	}
	if w.Cause != CauseDiverted {
		q.Record(word)
	}
}
