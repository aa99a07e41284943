package numbered

import "emberline/internal/schema"

// This file lets the coder of far links read and make numbered commits field by field, so that it never meets a name that it has met before.

// Fields are those of one numbered commit. Only those that the Outline of its shape calls for mean anything.
type Fields struct {
	Shape, Stream, Author, Given Term
	Resource, Crew, Incident     Term // the first is the one that is put
	At                           uint32
	Seq                          uint64
	ID, Booking                  ID
	Slots                        []Slot
	Lines                        []schema.Line
	Tail, Rest                   []byte
}

// An ID is the id of a write. Unless it is a CLIENT:COUNTER, it is Packed as schema.AppendPackedID does.
type ID struct {
	Client  Term
	Counter uint64
	Packed  string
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
	s := &nr.dictionary.shapes[shape]
	return Outline{
		Whole: s.Has(FormWhole), Put: s.Has(FormPut), Counted: s.Has(FormCounted), Given: s.Flags&schema.ResultGiven != 0,
		Target: s.Has(FormTarget), CountedTarget: s.Has(FormCountedTarget), Tail: s.Has(FormTail), Rest: s.Has(FormRest),
		Changed: s.Row&schema.RowChanged != 0, Known: s.Row&schema.RowKnown != 0, Repeats: s.Outcome.Repeats(), Status: schema.Status(s.Row % schema.RowChanged), RowFlags: s.Row,
		Slots: s.Slots, Lines: s.lines, RestEffects: s.Effects - min(s.Effects, s.NumberedEffects()),
	}
}

// Crowded reports whether the dictionary is nearly full, so that Begin will start another.
func (nr *Numberer) Crowded() bool { return nr.crowded }

// Term returns the number of a text, and defines it if it must. It reports false if the text can't be a term, or if there is no room.
func (nr *Numberer) Term(kind TermKind, text string) (Term, bool) {
	var in schema.RowReader
	if kind == ShapeTerm && text == "" {
		return 0, false
	}
	n := nr.term(&in, kind, text)
	return n, !in.Failed()
}

// Text is the inverse of Term.
func (nr *Numberer) Text(kind TermKind, n Term) string { return nr.dictionary.Text(kind, n) }

// AppendText appends the text of a term after its length.
func (nr *Numberer) AppendText(b []byte, kind TermKind, n Term) []byte {
	return nr.dictionary.appendText(b, kind, n)
}

// NumberID spells out any id whose CLIENT can't be a term.
func (nr *Numberer) NumberID(id string) ID {
	if client, counter, counted := schema.SplitID(id); counted {
		if n, ok := nr.Term(ClientTerm, client); ok {
			return ID{Client: n, Counter: counter}
		}
	}
	return ID{Packed: string(schema.AppendPackedID(make([]byte, 0, schema.PackedIDRoom), id))}
}

// AppendID is the inverse of NumberID.
func (nr *Numberer) AppendID(b []byte, id *ID) []byte {
	if id.Packed == "" {
		return nr.dictionary.AppendCounted(b, id.Client, id.Counter)
	}
	return schema.AppendUnpackedID(b, id.Packed)
}

// Fields sets f to those of a commit. Its texts and lines are n's own.
func (n *Commits) Fields(i int, f *Fields) {
	c := &n.commits[i]
	f.Shape, f.Stream, f.Author, f.Given, f.Resource, f.Crew, f.Incident = c.shapeTerm, c.Stream, c.Author, c.Given, c.Target, c.Crew, c.Incident
	f.ID, f.Booking = ID{c.Client, c.Counter, n.text(c.id, c.booking)}, ID{c.Target, c.TargetCounter, n.text(c.booking, c.tail)}
	f.At, f.Seq, f.Slots, f.Lines, f.Tail, f.Rest = c.At, c.Seq, append(f.Slots[:0], n.SlotsOf(c)...), n.LinesOf(c), n.texts[c.tail:c.rest], n.texts[c.rest:c.end]
}

// AddFields adds a commit whose terms are this Numberer's, and whose texts, slots and lines are those that its shape calls for.
// Like ReadRows, it reports false for anything that would spell out to another meaning than its numbers have.
func (nr *Numberer) AddFields(n *Commits, f *Fields) (ok bool) {
	n.commits = append(n.commits, Commit{})
	c := &n.commits[len(n.commits)-1]
	c.Shape, c.shapeTerm, c.Stream, c.Seq = nr.dictionary.shapes[f.Shape], f.Shape, f.Stream, f.Seq
	if c.Has(FormPut) {
		c.At, c.Author, c.Target = f.At, f.Author, f.Resource
	} else if !c.Has(FormWhole) {
		c.At, c.Author, c.Crew, c.Incident = f.At, f.Author, f.Crew, f.Incident
	}
	if c.Flags&schema.ResultGiven != 0 {
		c.Given = f.Given
	}
	c.FirstSlot, c.firstLine, c.id = uint32(len(n.slots)), uint32(len(n.lines)), uint32(len(n.texts))
	if c.Has(FormCounted) {
		c.Client, c.Counter, ok = f.ID.Client, f.ID.Counter, f.ID.Counter <= counterMax
	} else {
		n.texts, ok = append(n.texts, f.ID.Packed...), c.maySpell(f.ID.Packed)
	}
	if c.booking = uint32(len(n.texts)); c.Has(FormCountedTarget) {
		c.Target, c.TargetCounter, ok = f.Booking.Client, f.Booking.Counter, ok && f.Booking.Counter <= counterMax
	} else if c.Has(FormTarget) {
		n.texts, ok = append(n.texts, f.Booking.Packed...), ok && schema.IsPackedID(f.Booking.Packed) && f.Booking.Packed != schema.PackedText
	}
	for _, s := range f.Slots {
		n.slots, ok = append(n.slots, s), ok && s.Start < s.End && s.End <= schema.MinuteMax && s.Choice <= schema.ChoiceMax
	}
	n.lines = append(n.lines, f.Lines...)
	if c.tail = uint32(len(n.texts)); c.Has(FormTail) {
		n.texts = append(n.texts, f.Tail...)
	}
	if c.rest = uint32(len(n.texts)); c.Has(FormRest) {
		n.texts = append(n.texts, f.Rest...)
	}
	c.end = uint32(len(n.texts))
	return ok && (c.end-c.id <= partedTextsMax || c.Has(FormWhole))
}
