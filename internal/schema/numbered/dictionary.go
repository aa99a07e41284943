package numbered

import (
	"encoding/binary"
	"errors"
	"math"

	"emberline/internal/mem"
	"emberline/internal/schema"
)

// A Dictionary has the terms that numbered commits refer to: the names that a log repeats, and the shapes of its results.
// Each kind of term is numbered in the order of its definitions.
//
// A dictionary never changes. Extending it gives a longer one of the same Edition, in which the shorter one's numbers mean the same.
// Whoever numbers commits has editions of its own, so no two replicas have to agree on any number.
type Dictionary struct {
	edition     *Edition
	definitions []byte // each is a kind, a length and that many bytes
	terms       [TermKinds][]Span
	shapes      []Shape
}

// An Edition is what a dictionary has in common with its extensions. Only its address counts.
type Edition struct{ size int } // of the longest

// A Term is a number in a dictionary.
type Term uint16

// A TermKind says what sort of thing a term stands for.
type TermKind uint8

// The numbers are stored.
const (
	ShapeTerm  TermKind = iota
	StreamTerm          // eight bytes, the lowest first
	AuthorTerm
	ClientTerm
	GivenTerm // credentials, as a result has them
	CrewTerm
	IncidentTerm
	ResourceTerm
	TermKinds
)

const (
	TermBits, termsMax = 15, 1 << 15 // of each kind
	TermBytesMax       = math.MaxUint8

	// DictionaryBytesMax bounds the definitions of a dictionary. A cluster of 2,400 clients needs about a quarter.
	DictionaryBytesMax = 1 << 20
)

// A Span is where the text of a term begins in the definitions, above a byte for its length.
type Span uint32

// A Shape is the outline of a result.
type Shape struct {
	Outcome schema.Outcome
	Cause   schema.Cause
	Flags   byte // of the result, with its need
	Effects byte
	Row     byte // the flags of its booking's row
	Slots   byte
	Parts   schema.Parts // of its order
	lines   byte
	Form    byte
}

// These make up the form of a shape.
const (
	FormWhole   = 1 << iota // the result has not been taken apart
	FormPut                 // it begins with a resource, and not with a booking's row
	FormOrder               // an Order follows that
	FormCounted             // the write's id is a CLIENT:COUNTER
	FormTarget              // the row is that of another id
	FormCountedTarget
	FormTail // the first effect ends in a text that is not numbered, such as a note
	FormRest // so does the result
)

// Has reports whether the shape has any of some flags in its form.
func (s *Shape) Has(form byte) bool { return s.Form&form != 0 }

func (s *Shape) bytes() [9]byte {
	return [...]byte{byte(s.Outcome), byte(s.Cause), s.Flags, s.Effects, s.Row, s.Slots, byte(s.Parts), s.lines, s.Form}
}

// isSound reports whether some result can have this shape.
func (s *Shape) isSound() bool {
	switch {
	case s.Has(FormWhole):
		return *s == Shape{Form: s.Form} && s.Form&^FormCounted == FormWhole|FormRest
	case s.Outcome > schema.Duplicate || s.Flags&schema.ResultTimed == 0 || s.Flags%schema.ResultGiven >= schema.NeedsMax || s.Effects >= 0x80 || s.Effects < s.NumberedEffects():
		return false
	case s.lines > schema.LinesMax || s.lines > 0 && !s.Has(FormOrder):
		return false
	case s.Has(FormPut):
		return s.Row|s.Slots == 0 && !s.Has(FormTarget|FormCountedTarget)
	}
	return s.Slots <= schema.SlotsMax && schema.RowFits(s.Row, int(s.Slots)) && (s.Has(FormTarget) || !s.Has(FormCountedTarget))
}

// NumberedEffects counts the effects that have been taken apart. Any others are in the commit's Rest.
func (s *Shape) NumberedEffects() byte { return 1 + s.Form/FormOrder&1 }

var errDictionary = errors.New("state: malformed dictionary")

// Edition returns nil for a nil dictionary.
func (g *Dictionary) Edition() *Edition {
	if g == nil {
		return nil
	}
	return g.edition
}

// Definitions returns the bytes from which Extend makes the same dictionary again. The caller must not change them.
func (g *Dictionary) Definitions() []byte {
	if g == nil {
		return nil
	}
	return g.definitions[:len(g.definitions):len(g.definitions)]
}

// Extend returns g with more definitions. It takes nil for a new edition, and otherwise only the longest of one.
// After an error that edition can't be extended any more.
func (g *Dictionary) Extend(definitions string) (*Dictionary, error) {
	longer := &Dictionary{edition: new(Edition)}
	if g != nil {
		*longer = *g
	}
	if longer.edition.size != len(longer.definitions) {
		return nil, errDictionary
	}
	for in := schema.ReadRow(definitions); in.Rest() != ""; {
		if kind, text := TermKind(in.Byte()), in.Take(uint64(in.Byte())); in.Failed() || !longer.define(kind, text) {
			return nil, errDictionary
		}
	}
	return longer, nil
}

// define reports false if the text is no term of that kind, or if there is no room for it.
func (g *Dictionary) define(kind TermKind, text string) bool {
	if kind >= TermKinds || len(text) > TermBytesMax || len(g.terms[kind]) == termsMax || len(g.definitions)+2+len(text) > DictionaryBytesMax {
		return false
	}
	switch in := schema.ReadRow(text); kind {
	case ShapeTerm:
		s := Shape{schema.Outcome(in.Byte()), schema.Cause(in.Byte()), in.Byte(), in.Byte(), in.Byte(), in.Byte(), schema.Parts(in.Byte()), in.Byte(), in.Byte()}
		if !in.Done() || !s.isSound() {
			return false
		}
		g.shapes = append(g.shapes, s)
	case StreamTerm:
		if len(text) != 8 {
			return false
		}
	case GivenTerm:
		if in.Credentials() == (schema.Credentials{}) || !in.Done() {
			return false
		}
	}
	g.definitions = append(append(g.definitions, byte(kind), byte(len(text))), text...)
	g.terms[kind], g.edition.size = append(g.terms[kind], Span((len(g.definitions)-len(text))<<8|len(text))), len(g.definitions)
	return true
}

func (g *Dictionary) within(span Span) []byte { return g.definitions[span>>8 : span>>8+span&0xff] }

func (g *Dictionary) bytes(kind TermKind, n Term) []byte { return g.within(g.terms[kind][n]) }

// Len counts the terms of a kind.
func (g *Dictionary) Len(kind TermKind) int { return len(g.terms[kind]) }

// Span returns where a term is, so that TextAt can find it with one lookup less.
func (g *Dictionary) Span(kind TermKind, n Term) Span { return g.terms[kind][n] }

// Text returns what a term stands for.
func (g *Dictionary) Text(kind TermKind, n Term) string { return g.TextAt(g.terms[kind][n]) }

// TextAt needs one of the dictionary's own spans.
func (g *Dictionary) TextAt(span Span) string {
	return mem.Frozen(g.definitions)[span>>8:][:span&0xff]
}

// Stream returns what a StreamTerm stands for.
func (g *Dictionary) Stream(n Term) uint64 { return binary.LittleEndian.Uint64(g.bytes(StreamTerm, n)) }
