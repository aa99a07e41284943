// Package pattern codes consecutive commits for links on which every byte counts, and for ends that have little time.
//
// It works on commits as numbers; see state.Numbered. Both ends keep a model in step, which turns each number into
// a small symbol: a rank among the terms so far, or a distance from a prediction. What a numbered commit leaves as text, such as a note
// or a notice, goes as a pattern. That is the text with holes for the fields that vary, and few patterns cover a whole log.
// So a decoder knows the layout of no effect, and an effect that the encoder doesn't know costs only bytes.
//
// Every field is described once, for both directions. A method such as
//
//	s.Resource = m.term(colResource, state.ResourceTerm, s.Resource)
//
// writes its argument when encoding, ignores it when decoding, and returns the value either way. The two ends can't learn differently,
// as long as a method decides and remembers only by what such calls have returned. They number their terms differently, so no term's number may
// travel or bear on a prediction.
//
// A model is flat, and holds next to no pointers. It takes up to 3 MB, and learns all it knows from the messages themselves.
// Any change to a prediction, a column or a limit is a new link version. journal/commits-as-patterns.md says what each part saves.
package pattern

import (
	"encoding/binary"
	"errors"
	"fmt"
	"unsafe"

	"emberline/internal/bayou"
	"emberline/internal/schema/numbered"
)

// A model is what one end has learned from the messages so far.
type model struct {
	sheet
	numberer numbered.Numberer
	learned  int // bytes of words and patterns

	terms     [numbered.TermKinds]ranking
	lastText  [numbered.TermKinds]string
	words     vocabulary // of notes
	stems     vocabulary // of names
	patterns  patterns
	shapes    []shape  // in the order of their first use
	shapeOf   []uint16 // an encoder's 1 + places in that, by term
	streams   []stream // by term, like the next three
	clients   []client
	incidents []ranking // of their crews
	units     []unit
	recent    []numbered.Term // streams, the latest first
	run       int             // commits of that one in a row
	circles   []circle
	areas     areas
	bookings  bookings
	answered  []answerPlace
	loose     looseIDs
	lines     []knownLine
	speakers  speakers
	at        uint32 // of the last commit
	usual     int64  // a slow average of the starts of bookings

	commit
	outliner outliner
}

// A model starts afresh when it has learned so many bytes, or so many words. One message may go on to twice that.
const learnedMax, learnedEach, wordsMax = 8 << 20, 64, 30_000

func (m *model) full() bool {
	return m.learned >= learnedMax || max(len(m.words.spans), len(m.stems.spans)) >= wordsMax || m.numberer.Crowded()
}

// An Encoder encodes the messages of one direction of one connection, or of one span. Its zero value is ready for use.
type Encoder struct {
	model    *model
	numbered numbered.Commits
}

// Append appends the encoding of a block's entries. It reports false if they must travel in some other way, and then starts afresh.
//
// A message is twice its count of commits, plus one if it starts a new model, and then its sheet.
func (e *Encoder) Append(b []byte, block bayou.Block) (_ []byte, ok bool) {
	count := len(block.Entries)
	if count > numbered.CommitsMax {
		return nil, false
	}
	header := uint64(count) << 1
	if e.model == nil || e.model.full() {
		e.model, header = &model{sheet: sheet{encoding: true}}, header|1
	}
	m := e.model
	err := attempt(func() {
		m.numberer.Number(&e.numbered, count, block.Entry)
		for i := range count {
			e.numbered.Fields(i, &m.Fields)
			m.code(uint64(block.First) + uint64(i))
		}
		require(!m.numberer.Crowded(), "too many terms") // the decoder might have had no room for the last
	})
	if err != nil {
		e.model = nil // it has learned what the decoder never will
		return nil, false
	}
	return m.pack(binary.AppendUvarint(b, header)), true
}

// A Decoder reads the messages of one Encoder, in order. Its zero value is ready for use.
type Decoder struct{ model *model }

// Decode is the inverse of Encoder.Append, given the block's first commit. It fills n, which shares no memory with the message.
func (d *Decoder) Decode(message []byte, first bayou.CSN, n *numbered.Commits) error {
	header, size := binary.Uvarint(message)
	if size <= 0 || header>>1 > numbered.CommitsMax {
		return errors.New("patterns: bad count")
	} else if header&1 != 0 {
		d.model = new(model)
	}
	m := d.model
	if m == nil || m.full() {
		return errors.New("patterns: out of step with the sender")
	}
	err := attempt(func() {
		m.unpack(message[size:])
		m.numberer.Begin(n)
		for i := range header >> 1 {
			m.code(uint64(first) + i)
			require(m.numberer.AddFields(n, &m.Fields) && len(n.Texts()) <= textsMax, "no such commit")
		}
		m.numberer.End(n)
		require(m.drained(), "more than the commits need")
	})
	if err != nil {
		d.model = nil
		return fmt.Errorf("patterns: %w", err)
	}
	return nil
}

// textsMax bounds the texts of one message. A spelling is a byte longer than its id.
const textsMax = bayou.BlockBytesMax + numbered.CommitsMax

// A failure ends a message at once. It travels as a panic, but never out of this package, so that no step has to look for an earlier one.
type failure string

func (f failure) Error() string { return string(f) }

func require(ok bool, problem failure) {
	if !ok {
		panic(problem)
	}
}

func attempt(code func()) (err error) {
	defer func() {
		switch p := recover().(type) {
		case nil:
		case failure:
			err = p
		default:
			panic(p)
		}
	}()
	code()
	return nil
}

func frozen(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

func oneIf(set bool) int {
	if set {
		return 1
	}
	return 0
}

// grown returns s with an element at i.
func grown[T any](s []T, i int) []T { return append(s, make([]T, max(i+1-len(s), 0))...) }
