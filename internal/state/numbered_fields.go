package state

import "emberline/internal/schema"

// This file lets the coder of far links read and make numbered commits field by field, so that it never meets a name that it has met before.

// A Term is a number in a glossary, among those of its TermKind.
type (
	Term     = term
	TermKind = termKind
)

// The kinds of terms.
const (
	ShapeTerm    = shapeTerm
	StreamTerm   = streamTerm // eight bytes, the lowest first
	AuthorTerm   = authorTerm
	ClientTerm   = clientTerm
	GivenTerm    = givenTerm // credentials, as a result has them
	CrewTerm     = crewTerm
	IncidentTerm = incidentTerm
	ResourceTerm = resourceTerm
	TermKinds    = termKinds
)

// TermBytesMax bounds the text of a term.
const TermBytesMax = termBytesMax

// Fields are those of one numbered commit. Only those that the Outline of its shape calls for mean anything.
type Fields struct {
	Shape, Stream, Author, Given Term
	Resource, Crew, Incident     Term // the first is the one that is put
	At                           uint32
	Seq                          uint64
	ID, Booking                  NumberedID
	Slots                        []NumberedSlot
	Lines                        []schema.Line
	Tail, Rest                   []byte
}

// A NumberedID is an id. Unless it is a CLIENT:COUNTER, it has a spelling: 'u' and the bytes of a UUID, or else 'o' and the id.
type NumberedID struct {
	Client   Term
	Counter  uint64
	Spelling string
}

// A NumberedSlot is a Slot whose resource is a term.
type NumberedSlot struct {
	schema.Window
	Resource Term
	Choice   uint8
}

// An Outline says which fields a shape calls for, and a little of what they mean.
type Outline struct {
	Whole, Put                bool // with neither, the result begins with a booking's row
	Counted, Given            bool
	Target, CountedTarget     bool
	Tail, Rest                bool
	Changed, Known, Repeats   bool
	Status                    schema.Status
	RowFlags                  byte
	Slots, Lines, RestEffects uint8 // the last leaves out those that are numbered
}

// Outline returns that of a shape.
func (nr *Numberer) Outline(shape Term) Outline {
	s := &nr.glossary.shapes[shape]
	return Outline{
		Whole: s.has(formWhole), Put: s.has(formPut), Counted: s.has(formCounted), Given: s.flags&schema.ResultGiven != 0,
		Target: s.has(formTarget), CountedTarget: s.has(formCountedTarget), Tail: s.has(formTail), Rest: s.has(formRest),
		Changed: s.row&schema.RowChanged != 0, Known: s.row&schema.RowKnown != 0, Repeats: s.outcome.Repeats(), Status: schema.Status(s.row % schema.RowChanged), RowFlags: s.row,
		Slots: s.slots, Lines: s.lines, RestEffects: s.effects - min(s.effects, s.numberedEffects()),
	}
}

// Crowded reports whether the glossary is nearly full, so that Begin will start another.
func (nr *Numberer) Crowded() bool { return nr.crowded }

// Term returns the number of a text, and defines it if it must. It reports false if the text can't be a term, or if there is no room.
func (nr *Numberer) Term(kind TermKind, text string) (Term, bool) {
	var in schema.RowReader
	if kind == shapeTerm && text == "" {
		return 0, false
	}
	n := nr.term(&in, kind, text)
	return n, !in.Failed()
}

// Text is the inverse of Term.
func (nr *Numberer) Text(kind TermKind, n Term) string { return nr.glossary.text(kind, n) }

// AppendText appends the text of a term after its length.
func (nr *Numberer) AppendText(b []byte, kind TermKind, n Term) []byte {
	return nr.glossary.appendText(b, kind, n)
}

// NumberID spells out any id whose CLIENT can't be a term.
func (nr *Numberer) NumberID(id string) NumberedID {
	if client, counter, counted := schema.SplitID(id); counted {
		if n, ok := nr.Term(clientTerm, client); ok {
			return NumberedID{Client: n, Counter: counter}
		}
	}
	return NumberedID{Spelling: string(appendSpelling(make([]byte, 0, spellingRoom), id))}
}

// AppendID is the inverse of NumberID.
func (nr *Numberer) AppendID(b []byte, id *NumberedID) []byte {
	if id.Spelling == "" {
		return nr.glossary.appendCounted(b, id.Client, id.Counter)
	}
	return appendSpelled(b, id.Spelling)
}

// Fields sets f to those of a commit. Its texts and lines are n's own.
func (n *Numbered) Fields(i int, f *Fields) {
	c := &n.commits[i]
	f.Shape, f.Stream, f.Author, f.Given, f.Resource, f.Crew, f.Incident = c.shapeTerm, c.stream, c.author, c.given, c.target, c.crew, c.incident
	f.ID, f.Booking = NumberedID{c.client, c.counter, n.text(c.id, c.booking)}, NumberedID{c.target, c.targetCounter, n.text(c.booking, c.tail)}
	f.At, f.Seq, f.Slots, f.Lines, f.Tail, f.Rest = c.at, c.seq, f.Slots[:0], n.linesOf(c), n.texts[c.tail:c.rest], n.texts[c.rest:c.end]
	for _, s := range n.slotsOf(c) {
		f.Slots = append(f.Slots, NumberedSlot{s.Window, s.resource, s.choice})
	}
}

// AddFields adds a commit whose terms are this Numberer's, and whose texts, slots and lines are those that its shape calls for.
// Like ReadRows, it reports false for anything that would spell out to another meaning than its numbers have.
func (nr *Numberer) AddFields(n *Numbered, f *Fields) (ok bool) {
	n.commits = append(n.commits, numberedCommit{})
	c := &n.commits[len(n.commits)-1]
	c.shape, c.shapeTerm, c.stream, c.seq = nr.glossary.shapes[f.Shape], f.Shape, f.Stream, f.Seq
	if c.has(formPut) {
		c.at, c.author, c.target = f.At, f.Author, f.Resource
	} else if !c.has(formWhole) {
		c.at, c.author, c.crew, c.incident = f.At, f.Author, f.Crew, f.Incident
	}
	if c.flags&schema.ResultGiven != 0 {
		c.given = f.Given
	}
	c.firstSlot, c.firstLine, c.id = uint32(len(n.slots)), uint32(len(n.lines)), uint32(len(n.texts))
	if c.has(formCounted) {
		c.client, c.counter, ok = f.ID.Client, f.ID.Counter, f.ID.Counter <= counterMax
	} else {
		n.texts, ok = append(n.texts, f.ID.Spelling...), c.maySpell(f.ID.Spelling)
	}
	if c.booking = uint32(len(n.texts)); c.has(formCountedTarget) {
		c.target, c.targetCounter, ok = f.Booking.Client, f.Booking.Counter, ok && f.Booking.Counter <= counterMax
	} else if c.has(formTarget) {
		n.texts, ok = append(n.texts, f.Booking.Spelling...), ok && isSpelling(f.Booking.Spelling) && f.Booking.Spelling != otherMark
	}
	for _, s := range f.Slots {
		n.slots, ok = append(n.slots, numberedSlot{s.Window, s.Resource, s.Choice}), ok && s.Start < s.End && s.End <= schema.MinuteMax && s.Choice <= schema.ChoiceMax
	}
	n.lines = append(n.lines, f.Lines...)
	if c.tail = uint32(len(n.texts)); c.has(formTail) {
		n.texts = append(n.texts, f.Tail...)
	}
	if c.rest = uint32(len(n.texts)); c.has(formRest) {
		n.texts = append(n.texts, f.Rest...)
	}
	c.end = uint32(len(n.texts))
	return ok && (c.end-c.id <= partedTextsMax || c.has(formWhole))
}
