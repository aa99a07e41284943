package state

import (
	"hash/maphash"

	"emberline/internal/mem"
	"emberline/internal/mem/prefetch"
	"emberline/internal/schema"
)

// A Numberer turns commits into numbers, and keeps the glossary for them. It keeps none of their texts. Its zero value is ready for use.
type Numberer struct {
	glossary Glossary
	latest   *Glossary // a copy, which others may keep
	numbers  [termKinds]termIndex
	shapes   [256]knownShape // by a hash
	crowded  bool            // the glossary has room only for commits that are left whole
	scratch  []byte
}

type knownShape struct {
	shape
	term term
}

// NumberedMax is the most commits that are numbered at a time.
const NumberedMax = 4096

// Number fills n with some commits.
func (nr *Numberer) Number(n *Numbered, count int, entry func(i int) (at schema.Position, id, result string)) {
	nr.Begin(n)
	nr.fetchFor(count)
	for i := range count {
		at, id, result := entry(i)
		nr.addText(n, at, id, result)
	}
	nr.End(n)
}

// Begin empties n, so that up to NumberedMax commits can be added.
func (nr *Numberer) Begin(n *Numbered) {
	if nr.glossary.edition == nil || nr.crowded {
		*nr = Numberer{glossary: Glossary{edition: new(Edition)}}
	}
	n.reset(nil)
}

// End makes n ready for use.
func (nr *Numberer) End(n *Numbered) {
	if nr.latest == nil || len(nr.latest.Definitions()) < len(nr.glossary.definitions) {
		nr.latest = new(nr.glossary)
	}
	n.glossary = nr.latest
}

// addText adds a commit whose result is a row.
func (nr *Numberer) addText(n *Numbered, at schema.Position, id, result string) {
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
	if len(nr.glossary.definitions) > bytesEach*count {
		return
	}
	var q prefetch.Batch
	for _, index := range &nr.numbers {
		prefetch.SendList(&q, index)
	}
	prefetch.SendList(&q, nr.glossary.definitions)
}

// term makes the reader fail if the text can't be one.
func (nr *Numberer) term(in *schema.RowReader, kind termKind, text string) term {
	const wholeBytes = 16 // more than a stream's definition, which is all that most commits need if they are left whole
	g, index := &nr.glossary, &nr.numbers[kind]
	if len(*index) < 2*len(g.terms[kind])+2 {
		index.grow(g, kind)
	}
	place, check := index.find(g, text)
	if *place == 0 {
		needed := kind == streamTerm || kind == shapeTerm && text[len(text)-1]&formWhole != 0
		if in.Require(!in.Failed() && (needed || !nr.crowded) && g.define(kind, text)); in.Failed() {
			return 0
		}
		n := len(g.terms[kind]) - 1
		*place = check | uint64(g.terms[kind][n])<<16 | uint64(n)
		nr.crowded = nr.crowded || n >= termsMax-NumberedMax-1 || len(g.definitions) > GlossaryBytesMax-NumberedMax*wholeBytes
	}
	return term(*place)
}

// termSeed is secret, so that nobody can choose texts that collide.
var termSeed = maphash.MakeSeed()

// A termIndex finds the terms of one kind by their texts, with open addressing. From the top, a word has 16 bits of a hash, a span and a term.
type termIndex []uint64

// find returns where a text is or would be, and the top of its word.
func (x termIndex) find(g *Glossary, text string) (place *uint64, check uint64) {
	hash := maphash.String(termSeed, text)
	for i := hash; ; i++ {
		place = &x[i&uint64(len(x)-1)]
		if word := *place; (word^hash)>>48 == 0 && string(g.within(termSpan(word>>16))) == text || word == 0 {
			return place, hash >> 48 << 48
		}
	}
}

func (x *termIndex) grow(g *Glossary, kind termKind) {
	*x = make(termIndex, max(2*len(*x), 8))
	for n, span := range g.terms[kind] {
		place, check := x.find(g, mem.Frozen(g.within(span)))
		*place = check | uint64(span)<<16 | uint64(n)
	}
}

// open begins a commit with its id and its stream.
func (nr *Numberer) open(in *schema.RowReader, n *Numbered, at schema.Position, id string) *numberedCommit {
	n.commits = append(n.commits, numberedCommit{})
	c := &n.commits[len(n.commits)-1]
	c.seq, c.firstSlot, c.firstLine, c.id = at.Seq, uint32(len(n.slots)), uint32(len(n.lines)), uint32(len(n.texts))
	if client, counter, counted := schema.SplitID(id); counted {
		c.counter, c.form, c.client = counter, formCounted, nr.term(in, clientTerm, client)
	} else {
		n.texts = appendSpelling(n.texts, id)
	}
	c.stream = nr.stream(at.Stream)
	c.booking, c.tail, c.rest = uint32(len(n.texts)), uint32(len(n.texts)), uint32(len(n.texts))
	return c
}

func (nr *Numberer) stream(stream uint64) term {
	var in schema.RowReader
	nr.scratch = little.AppendUint64(nr.scratch[:0], stream)
	n := nr.term(&in, streamTerm, mem.Frozen(nr.scratch))
	if in.Failed() {
		panic("state: more than NumberedMax commits are numbered at a time")
	}
	return n
}

// close ends a commit. If the reader has failed it takes the commit back, and reports false.
func (nr *Numberer) close(in *schema.RowReader, n *Numbered, c *numberedCommit) bool {
	if c.end = uint32(len(n.texts)); c.end > c.rest {
		c.form |= formRest
	}
	in.Require(c.has(formWhole) || c.end-c.id <= partedTextsMax)
	bytes := c.shape.bytes()
	known := &nr.shapes[(little.Uint64(bytes[:])+uint64(c.form)<<12)*0x9e3779b97f4a7c15>>56]
	if c.shapeTerm = known.term; known.shape != c.shape { // no sound one is zero
		nr.scratch = append(nr.scratch[:0], bytes[:]...)
		if c.shapeTerm = nr.term(in, shapeTerm, mem.Frozen(nr.scratch)); !in.Failed() {
			*known = knownShape{c.shape, c.shapeTerm}
		}
	}
	if in.Failed() {
		n.commits, n.slots, n.lines, n.texts = n.commits[:len(n.commits)-1], n.slots[:c.firstSlot], n.lines[:c.firstLine], n.texts[:c.id]
	}
	return !in.Failed()
}

// addWhole adds a commit that can't be taken apart. It needs hardly any terms.
func (nr *Numberer) addWhole(n *Numbered, at schema.Position, id, result string) {
	var in schema.RowReader
	c := nr.open(&in, n, at, id)
	if in.Failed() { // its CLIENT is no term
		in, c.counter, c.form, n.texts = schema.RowReader{}, 0, 0, appendSpelling(n.texts, id)
		c.booking, c.tail, c.rest = uint32(len(n.texts)), uint32(len(n.texts)), uint32(len(n.texts))
	}
	c.form, n.texts = c.form|formWhole|formRest, append(n.texts, result...)
	nr.close(&in, n, c)
}

// partedTextsMax bounds the texts of a result that is taken apart, so that it is within ResultMax whatever its numbers are.
const partedTextsMax = 4 << 10

// takeApart reads a result up to the end of its first effect, or of its order.
func (nr *Numberer) takeApart(n *Numbered, c *numberedCommit, in *schema.RowReader) {
	c.outcome, c.cause, c.flags = schema.Outcome(in.Byte()), schema.Cause(in.Byte()), in.Byte()
	in.Require(c.flags&schema.ResultTimed != 0)
	if c.author, c.at = nr.term(in, authorTerm, in.Text()), in.Uint32(); c.flags&schema.ResultGiven != 0 {
		from := in.Offset()
		_, _ = in.Text(), in.Text()
		c.given = nr.term(in, givenTerm, in.Span(from, in.Offset()))
	}
	c.effects = in.Byte()
	kind, fields := schema.EffectKind(in.Byte()), schema.ReadRow(in.Text())
	switch kind {
	case schema.PutBooking:
		nr.takeRowApart(n, c, &fields)
	case schema.PutResource:
		c.form, c.target = c.form|formPut, nr.term(&fields, resourceTerm, fields.Text())
	default:
		fields.Require(false)
	}
	if in.Require(!fields.Failed()); fields.Rest() != noTail {
		c.form, n.texts = c.form|formTail, append(n.texts, fields.Rest()...)
	}
	if rest := in.Rest(); c.effects > 1 && rest != "" && schema.EffectKind(rest[0]) == schema.Order {
		in.Byte()
		order := schema.ReadRow(in.Text())
		c.form, c.parts, c.lines = c.form|formOrder, schema.Parts(order.Byte()), byte(order.Count(schema.LinesMax))
		for range c.lines {
			n.lines = append(n.lines, schema.Line{ID: order.Uint64(), Epoch: order.Uint64()})
		}
		in.Require(order.Done())
	}
}

func (nr *Numberer) takeRowApart(n *Numbered, c *numberedCommit, in *schema.RowReader) {
	c.row = in.Byte()
	nr.takeTarget(n, c, in, in.Text())
	c.slots = byte(in.Count(schema.SlotsMax))
	for range c.slots {
		s := numberedSlot{resource: nr.term(in, resourceTerm, in.Text())}
		s.Start = schema.Minute(in.Uint32())
		s.End, s.choice = s.Start+schema.Minute(in.Uint32()), uint8(in.Count(schema.ChoiceMax))
		in.Require(s.Start < s.End && s.End <= schema.MinuteMax)
		n.slots = append(n.slots, s)
	}
	c.crew = nr.term(in, crewTerm, in.Text())
	c.incident = nr.term(in, incidentTerm, in.Text())
}

func (nr *Numberer) takeTarget(n *Numbered, c *numberedCommit, in *schema.RowReader, booking string) {
	if booking == "" {
		return
	} else if client, counter, counted := schema.SplitID(booking); counted {
		c.form, c.target, c.targetCounter = c.form|formTarget|formCountedTarget, nr.term(in, clientTerm, client), counter
	} else {
		c.form, n.texts = c.form|formTarget, appendSpelling(n.texts, booking)
		c.tail = uint32(len(n.texts))
	}
}
