package state

import (
	"errors"
	"math"

	"emberline/internal/mem"
	"emberline/internal/schema"
)

// A Glossary has the terms that numbered commits refer to: the names that a log repeats, and the shapes of its results.
// Each kind of term is numbered in the order of its definitions.
//
// A glossary never changes. Extending it gives a longer one of the same Edition, in which the shorter one's numbers mean the same.
// Whoever numbers commits has editions of its own, so no two replicas have to agree on any number.
type Glossary struct {
	edition     *Edition
	definitions []byte // each is a kind, a length and that many bytes
	terms       [termKinds][]termSpan
	shapes      []shape
}

// An Edition is what a glossary has in common with its extensions. Only its address counts.
type Edition struct{ size int } // of the longest

// A term is a number in a glossary.
type term uint16

type termKind uint8

// The numbers are stored.
const (
	shapeTerm termKind = iota
	streamTerm
	authorTerm
	clientTerm
	givenTerm
	crewTerm
	incidentTerm
	resourceTerm
	termKinds
)

const (
	termBits, termsMax = 15, 1 << 15 // of each kind
	termBytesMax       = math.MaxUint8

	// GlossaryBytesMax bounds the definitions of a glossary. A cluster of 2,400 clients needs about a quarter.
	GlossaryBytesMax = 1 << 20
)

// A termSpan is where the text of a term begins in the definitions, above a byte for its length.
type termSpan uint32

// A shape is the outline of a result.
type shape struct {
	outcome schema.Outcome
	cause   schema.Cause
	flags   byte // of the result, with its need
	effects byte
	row     byte // the flags of its booking's row
	slots   byte
	parts   schema.Parts // of its order
	lines   byte
	form    byte
}

// These make up the form of a shape.
const (
	formWhole   = 1 << iota // the result has not been taken apart
	formPut                 // it begins with a resource, and not with a booking's row
	formOrder               // an Order follows that
	formCounted             // the write's id is a CLIENT:COUNTER
	formTarget              // the row is that of another id
	formCountedTarget
	formTail // the first effect ends in a text that is not numbered, such as a note
	formRest // so does the result
)

func (s *shape) has(form byte) bool { return s.form&form != 0 }

func (s *shape) bytes() [9]byte {
	return [...]byte{byte(s.outcome), byte(s.cause), s.flags, s.effects, s.row, s.slots, byte(s.parts), s.lines, s.form}
}

// isSound reports whether some result can have this shape.
func (s *shape) isSound() bool {
	switch {
	case s.has(formWhole):
		return *s == shape{form: s.form} && s.form&^formCounted == formWhole|formRest
	case s.outcome > schema.Duplicate || s.flags&schema.ResultTimed == 0 || s.flags%schema.ResultGiven >= schema.NeedsMax || s.effects >= 0x80 || s.effects < s.numberedEffects():
		return false
	case s.lines > schema.LinesMax || s.lines > 0 && !s.has(formOrder):
		return false
	case s.has(formPut):
		return s.row|s.slots == 0 && !s.has(formTarget|formCountedTarget)
	}
	return s.slots <= schema.SlotsMax && schema.RowFits(s.row, int(s.slots)) && (s.has(formTarget) || !s.has(formCountedTarget))
}

func (s *shape) numberedEffects() byte { return 1 + s.form/formOrder&1 }

var errGlossary = errors.New("state: malformed glossary")

// Edition returns nil for a nil glossary.
func (g *Glossary) Edition() *Edition {
	if g == nil {
		return nil
	}
	return g.edition
}

// Definitions returns the bytes from which Extend makes the same glossary again. The caller must not change them.
func (g *Glossary) Definitions() []byte {
	if g == nil {
		return nil
	}
	return g.definitions[:len(g.definitions):len(g.definitions)]
}

// Extend returns g with more definitions. It takes nil for a new edition, and otherwise only the longest of one.
// After an error that edition can't be extended any more.
func (g *Glossary) Extend(definitions string) (*Glossary, error) {
	longer := &Glossary{edition: new(Edition)}
	if g != nil {
		*longer = *g
	}
	if longer.edition.size != len(longer.definitions) {
		return nil, errGlossary
	}
	for in := schema.ReadRow(definitions); in.Rest() != ""; {
		if kind, text := termKind(in.Byte()), in.Take(uint64(in.Byte())); in.Failed() || !longer.define(kind, text) {
			return nil, errGlossary
		}
	}
	return longer, nil
}

// define reports false if the text is no term of that kind, or if there is no room for it.
func (g *Glossary) define(kind termKind, text string) bool {
	if kind >= termKinds || len(text) > termBytesMax || len(g.terms[kind]) == termsMax || len(g.definitions)+2+len(text) > GlossaryBytesMax {
		return false
	}
	switch in := schema.ReadRow(text); kind {
	case shapeTerm:
		s := shape{schema.Outcome(in.Byte()), schema.Cause(in.Byte()), in.Byte(), in.Byte(), in.Byte(), in.Byte(), schema.Parts(in.Byte()), in.Byte(), in.Byte()}
		if !in.Done() || !s.isSound() {
			return false
		}
		g.shapes = append(g.shapes, s)
	case streamTerm:
		if len(text) != 8 {
			return false
		}
	case givenTerm:
		if in.Credentials() == (schema.Credentials{}) || !in.Done() {
			return false
		}
	}
	g.definitions = append(append(g.definitions, byte(kind), byte(len(text))), text...)
	g.terms[kind], g.edition.size = append(g.terms[kind], termSpan((len(g.definitions)-len(text))<<8|len(text))), len(g.definitions)
	return true
}

func (g *Glossary) within(span termSpan) []byte { return g.definitions[span>>8 : span>>8+span&0xff] }

func (g *Glossary) bytes(kind termKind, n term) []byte { return g.within(g.terms[kind][n]) }

func (g *Glossary) text(kind termKind, n term) string { return g.textAt(g.terms[kind][n]) }

// textAt needs one of the glossary's own spans.
func (g *Glossary) textAt(span termSpan) string {
	return mem.Frozen(g.definitions)[span>>8:][:span&0xff]
}

func (g *Glossary) stream(n term) uint64 { return little.Uint64(g.bytes(streamTerm, n)) }
