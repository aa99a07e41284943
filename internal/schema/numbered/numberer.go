package numbered

import (
	"encoding/binary"
	"hash/maphash"

	"emberline/internal/mem"
	"emberline/internal/mem/prefetch"
	"emberline/internal/schema"
)

// A Numberer turns commits into numbers, and keeps the dictionary for them. It keeps none of their texts. Its zero value is ready for use.
type Numberer struct {
	dictionary Dictionary
	latest     *Dictionary // a copy, which others may keep
	numbers    [TermKinds]termIndex
	shapes     [256]knownShape // by a hash
	crowded    bool            // the dictionary has room only for commits that are left whole
	scratch    []byte
}

type knownShape struct {
	Shape
	term Term
}

// CommitsMax is the most commits that are numbered at a time.
const CommitsMax = 4096

// Number fills n with some commits.
func (nr *Numberer) Number(n *Commits, count int, entry func(i int) (at schema.Position, id, result string)) {
	nr.Begin(n)
	nr.fetchFor(count)
	for i := range count {
		at, id, result := entry(i)
		nr.addText(n, at, id, result)
	}
	nr.End(n)
}

// Begin empties n, so that up to CommitsMax commits can be added.
func (nr *Numberer) Begin(n *Commits) {
	if nr.dictionary.edition == nil || nr.crowded {
		*nr = Numberer{dictionary: Dictionary{edition: new(Edition)}}
	}
	n.reset(nil)
}

// End makes n ready for use.
func (nr *Numberer) End(n *Commits) {
	if nr.latest == nil || len(nr.latest.Definitions()) < len(nr.dictionary.definitions) {
		nr.latest = new(nr.dictionary)
	}
	n.dictionary = nr.latest
}

// addText adds a commit whose result is a row.
func (nr *Numberer) addText(n *Commits, at schema.Position, id, result string) {
	in := schema.ReadRow(result)
	c := nr.open(&in, n, at, id)
	nr.takeApart(n, c, &in)
	if c.rest = uint32(len(n.texts)); in.Rest() != "" {
		n.texts = append(n.texts, in.Rest()...)
	}
	if !nr.close(&in, n, c) {
		nr.addWhole(n, at, id, result)
	}
}

// fetchFor brings all the terms into the cache, if that takes less time than so many commits would wait for theirs.
func (nr *Numberer) fetchFor(count int) {
	const bytesEach = 256 // of definitions, whose index takes about three times as much
	if len(nr.dictionary.definitions) > bytesEach*count {
		return
	}
	var q prefetch.Batch
	for _, index := range &nr.numbers {
		prefetch.SendList(&q, index)
	}
	prefetch.SendList(&q, nr.dictionary.definitions)
}

// term makes the reader fail if the text can't be one.
func (nr *Numberer) term(in *schema.RowReader, kind TermKind, text string) Term {
	const wholeBytes = 16 // more than a stream's definition, which is all that most commits need if they are left whole
	g, index := &nr.dictionary, &nr.numbers[kind]
	if len(*index) < 2*len(g.terms[kind])+2 {
		index.grow(g, kind)
	}
	place, check := index.find(g, text)
	if *place == 0 {
		needed := kind == StreamTerm || kind == ShapeTerm && text[len(text)-1]&FormWhole != 0
		if in.Require(!in.Failed() && (needed || !nr.crowded) && g.define(kind, text)); in.Failed() {
			return 0
		}
		n := len(g.terms[kind]) - 1
		*place = check | uint64(g.terms[kind][n])<<16 | uint64(n)
		nr.crowded = nr.crowded || n >= termsMax-CommitsMax-1 || len(g.definitions) > DictionaryBytesMax-CommitsMax*wholeBytes
	}
	return Term(*place)
}

// termSeed is secret, so that nobody can choose texts that collide.
var termSeed = maphash.MakeSeed()

// A termIndex finds the terms of one kind by their texts, with open addressing. From the top, a word has 16 bits of a hash, a span and a term.
type termIndex []uint64

// find returns where a text is or would be, and the top of its word.
func (x termIndex) find(g *Dictionary, text string) (place *uint64, check uint64) {
	hash := maphash.String(termSeed, text)
	for i := hash; ; i++ {
		place = &x[i&uint64(len(x)-1)]
		if word := *place; (word^hash)>>48 == 0 && string(g.within(Span(word>>16))) == text || word == 0 {
			return place, hash >> 48 << 48
		}
	}
}

func (x *termIndex) grow(g *Dictionary, kind TermKind) {
	*x = make(termIndex, max(2*len(*x), 8))
	for n, span := range g.terms[kind] {
		place, check := x.find(g, mem.Frozen(g.within(span)))
		*place = check | uint64(span)<<16 | uint64(n)
	}
}

// open begins a commit with its id and its stream.
func (nr *Numberer) open(in *schema.RowReader, n *Commits, at schema.Position, id string) *Commit {
	n.commits = append(n.commits, Commit{})
	c := &n.commits[len(n.commits)-1]
	c.Seq, c.FirstSlot, c.firstLine, c.id = at.Seq, uint32(len(n.slots)), uint32(len(n.lines)), uint32(len(n.texts))
	if client, counter, counted := schema.SplitID(id); counted {
		c.Counter, c.Form, c.Client = counter, FormCounted, nr.term(in, ClientTerm, client)
	} else {
		n.texts = schema.AppendPackedID(n.texts, id)
	}
	c.Stream = nr.stream(at.Stream)
	c.booking, c.tail, c.rest = uint32(len(n.texts)), uint32(len(n.texts)), uint32(len(n.texts))
	return c
}

func (nr *Numberer) stream(stream uint64) Term {
	var in schema.RowReader
	nr.scratch = binary.LittleEndian.AppendUint64(nr.scratch[:0], stream)
	n := nr.term(&in, StreamTerm, mem.Frozen(nr.scratch))
	if in.Failed() {
		panic("state: more than NumberedMax commits are numbered at a time")
	}
	return n
}

// close ends a commit. If the reader has failed it takes the commit back, and reports false.
func (nr *Numberer) close(in *schema.RowReader, n *Commits, c *Commit) bool {
	if c.end = uint32(len(n.texts)); c.end > c.rest {
		c.Form |= FormRest
	}
	in.Require(c.Has(FormWhole) || c.end-c.id <= partedTextsMax)
	bytes := c.Shape.bytes()
	known := &nr.shapes[(binary.LittleEndian.Uint64(bytes[:])+uint64(c.Form)<<12)*0x9e3779b97f4a7c15>>56]
	if c.shapeTerm = known.term; known.Shape != c.Shape { // no sound one is zero
		nr.scratch = append(nr.scratch[:0], bytes[:]...)
		if c.shapeTerm = nr.term(in, ShapeTerm, mem.Frozen(nr.scratch)); !in.Failed() {
			*known = knownShape{c.Shape, c.shapeTerm}
		}
	}
	if in.Failed() {
		n.commits, n.slots, n.lines, n.texts = n.commits[:len(n.commits)-1], n.slots[:c.FirstSlot], n.lines[:c.firstLine], n.texts[:c.id]
	}
	return !in.Failed()
}

// addWhole adds a commit that can't be taken apart. It needs hardly any terms.
func (nr *Numberer) addWhole(n *Commits, at schema.Position, id, result string) {
	var in schema.RowReader
	c := nr.open(&in, n, at, id)
	if in.Failed() { // its CLIENT is no term
		in, c.Counter, c.Form, n.texts = schema.RowReader{}, 0, 0, schema.AppendPackedID(n.texts, id)
		c.booking, c.tail, c.rest = uint32(len(n.texts)), uint32(len(n.texts)), uint32(len(n.texts))
	}
	c.Form, n.texts = c.Form|FormWhole|FormRest, append(n.texts, result...)
	nr.close(&in, n, c)
}

// partedTextsMax bounds the texts of a result that is taken apart, so that it is within ResultMax whatever its numbers are.
const partedTextsMax = 4 << 10

// takeApart reads a result up to the end of its first effect, or of its order.
func (nr *Numberer) takeApart(n *Commits, c *Commit, in *schema.RowReader) {
	c.Outcome, c.Cause, c.Flags = schema.Outcome(in.Byte()), schema.Cause(in.Byte()), in.Byte()
	in.Require(c.Flags&schema.ResultTimed != 0)
	if c.Author, c.At = nr.term(in, AuthorTerm, in.Text()), in.Uint32(); c.Flags&schema.ResultGiven != 0 {
		from := in.Offset()
		_, _ = in.Text(), in.Text()
		c.Given = nr.term(in, GivenTerm, in.Span(from, in.Offset()))
	}
	c.Effects = in.Byte()
	kind, fields := schema.EffectKind(in.Byte()), schema.ReadRow(in.Text())
	switch kind {
	case schema.PutBooking:
		nr.takeRowApart(n, c, &fields)
	case schema.PutResource:
		c.Form, c.Target = c.Form|FormPut, nr.term(&fields, ResourceTerm, fields.Text())
	default:
		fields.Require(false)
	}
	if in.Require(!fields.Failed()); fields.Rest() != NoTail {
		c.Form, n.texts = c.Form|FormTail, append(n.texts, fields.Rest()...)
	}
	if rest := in.Rest(); c.Effects > 1 && rest != "" && schema.EffectKind(rest[0]) == schema.Order {
		in.Byte()
		order := schema.ReadRow(in.Text())
		c.Form, c.Parts, c.lines = c.Form|FormOrder, schema.Parts(order.Byte()), byte(order.Count(schema.LinesMax))
		for range c.lines {
			n.lines = append(n.lines, schema.Line{ID: order.Uint64(), Epoch: order.Uint64()})
		}
		in.Require(order.Done())
	}
}

func (nr *Numberer) takeRowApart(n *Commits, c *Commit, in *schema.RowReader) {
	c.Row = in.Byte()
	nr.takeTarget(n, c, in, in.Text())
	c.Slots = byte(in.Count(schema.SlotsMax))
	for range c.Slots {
		s := Slot{Resource: nr.term(in, ResourceTerm, in.Text())}
		s.Start = schema.Minute(in.Uint32())
		s.End, s.Choice = s.Start+schema.Minute(in.Uint32()), uint8(in.Count(schema.ChoiceMax))
		in.Require(s.Start < s.End && s.End <= schema.MinuteMax)
		n.slots = append(n.slots, s)
	}
	c.Crew = nr.term(in, CrewTerm, in.Text())
	c.Incident = nr.term(in, IncidentTerm, in.Text())
}

func (nr *Numberer) takeTarget(n *Commits, c *Commit, in *schema.RowReader, booking string) {
	if booking == "" {
		return
	} else if client, counter, counted := schema.SplitID(booking); counted {
		c.Form, c.Target, c.TargetCounter = c.Form|FormTarget|FormCountedTarget, nr.term(in, ClientTerm, client), counter
	} else {
		c.Form, n.texts = c.Form|FormTarget, schema.AppendPackedID(n.texts, booking)
		c.tail = uint32(len(n.texts))
	}
}
