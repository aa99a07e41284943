package state

import "hash/maphash"

// A Numberer turns commits into numbers, and keeps the glossary for them. Its zero value is ready for use.
type Numberer struct {
	glossary Glossary
	latest   *Glossary // a copy, which others may keep
	numbers  [termKinds]termIndex
	full     bool    // a term has not fitted
	scratch  [9]byte // for a stream or a shape
}

// NumberedMax is the most commits that are numbered at a time.
const NumberedMax = 4096

// Number fills n with some commits. It keeps none of their texts. It reports false if they have more streams than a glossary has room for.
func (nr *Numberer) Number(n *Numbered, count int, entry func(i int) (at Position, id, result string)) bool {
	if nr.latest == nil || nr.full {
		*nr = Numberer{glossary: Glossary{edition: new(Edition)}}
	}
	fresh := nr.latest == nil
	nr.fetchFor(count)
	n.reset(nil)
	n.commits = resize(n.commits, count)
	for i := range n.commits {
		at, id, result := entry(i)
		if c := &n.commits[i]; !nr.number(n, c, at, id, result, false) && !nr.number(n, c, at, id, result, true) {
			return !fresh && nr.Number(n, count, entry)
		}
	}
	if len(nr.latest.Definitions()) < len(nr.glossary.definitions) {
		nr.latest = new(nr.glossary)
	}
	n.glossary = nr.latest
	return true
}

// fetchFor brings all the terms into the cache, if that takes less time than so many commits would wait for theirs.
func (nr *Numberer) fetchFor(count int) {
	const bytesEach = 256 // of definitions, whose index takes about three times as much
	if len(nr.glossary.definitions) > bytesEach*count {
		return
	}
	var q fetcher
	for _, index := range &nr.numbers {
		sendAll(&q, index)
	}
	sendAll(&q, nr.glossary.definitions)
}

// term makes the reader fail if the text can't be one.
func (nr *Numberer) term(in *RowReader, kind termKind, text string) term {
	g, index := &nr.glossary, &nr.numbers[kind]
	if len(*index) < 2*len(g.terms[kind])+2 {
		index.grow(g, kind)
	}
	place, check := index.find(g, text)
	if *place != 0 || in.failed {
		return term(*place)
	} else if !g.define(kind, text) {
		nr.full = nr.full || len(g.terms[kind]) == termsMax || len(g.definitions) > GlossaryBytesMax-2*termBytesMax
		in.Require(false)
		return 0
	}
	n := len(g.terms[kind]) - 1
	*place = check | uint64(g.terms[kind][n])<<16 | uint64(n)
	return term(n)
}

// A termIndex finds the terms of one kind by their texts, with open addressing. From the top, a word has 16 bits of a hash, a span and a term.
type termIndex []uint64

// find returns where a text is or would be, and the top of its word.
func (x termIndex) find(g *Glossary, text string) (place *uint64, check uint64) {
	hash := maphash.String(textSeed, text)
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
		place, check := x.find(g, frozen(g.within(span)))
		*place = check | uint64(span)<<16 | uint64(n)
	}
}

// number reports false, and leaves n as it was, if a commit can't be taken apart. One that is left whole needs hardly any terms.
func (nr *Numberer) number(n *Numbered, c *numberedCommit, at Position, id, result string, whole bool) bool {
	*c = numberedCommit{seq: at.Seq, firstSlot: uint32(len(n.slots)), firstLine: uint32(len(n.lines)), id: uint32(len(n.texts))}
	in := ReadRow(result)
	client, counter, counted := splitID(id)
	if c.counter, c.form = counter, formCounted; !counted || whole && (nr.full || len(client) > termBytesMax) {
		c.counter, c.form, n.texts = 0, 0, appendSpelling(n.texts, id)
	} else {
		c.client = nr.term(&in, clientTerm, client)
	}
	c.stream = nr.term(&in, streamTerm, frozen(little.AppendUint64(nr.scratch[:0], at.Stream)))
	c.booking, c.tail = uint32(len(n.texts)), uint32(len(n.texts))
	if whole {
		c.form |= formWhole | formRest
	} else {
		nr.takeApart(n, c, &in)
	}
	if c.rest = uint32(len(n.texts)); in.Rest() != "" {
		c.form, n.texts = c.form|formRest, append(n.texts, in.Rest()...)
	}
	c.end = uint32(len(n.texts))
	in.Require(whole || c.end-c.id <= partedTextsMax)
	nr.scratch = c.shape.bytes()
	if c.shapeTerm = nr.term(&in, shapeTerm, frozen(nr.scratch[:])); in.failed {
		n.slots, n.lines, n.texts = n.slots[:c.firstSlot], n.lines[:c.firstLine], n.texts[:c.id]
	}
	return !in.failed
}

// partedTextsMax bounds the texts of a result that is taken apart, so that it is within ResultMax whatever its numbers are.
const partedTextsMax = 4 << 10

// takeApart reads a result up to the end of its first effect, or of its order.
func (nr *Numberer) takeApart(n *Numbered, c *numberedCommit, in *RowReader) {
	c.outcome, c.cause, c.flags = Outcome(in.Byte()), Cause(in.Byte()), in.Byte()
	in.Require(c.flags&resultTimed != 0)
	if c.author, c.at = nr.term(in, authorTerm, in.Text()), in.Uint32(); c.flags&resultGiven != 0 {
		from := in.at
		_, _ = in.Text(), in.Text()
		c.given = nr.term(in, givenTerm, in.row[from:in.at])
	}
	c.effects = in.Byte()
	kind, fields := EffectKind(in.Byte()), ReadRow(in.Text())
	switch kind {
	case PutBooking:
		nr.takeRowApart(n, c, &fields)
	case PutResource:
		c.form, c.target = c.form|formPut, nr.term(&fields, resourceTerm, fields.Text())
	default:
		fields.Require(false)
	}
	if in.Require(!fields.failed); fields.Rest() != noTail {
		c.form, n.texts = c.form|formTail, append(n.texts, fields.Rest()...)
	}
	if rest := in.Rest(); c.effects > 1 && rest != "" && EffectKind(rest[0]) == Order {
		in.Byte()
		order := ReadRow(in.Text())
		c.form, c.parts, c.lines = c.form|formOrder, Parts(order.Byte()), byte(order.Count(LinesMax))
		for range c.lines {
			n.lines = append(n.lines, Line{order.Uint64(), order.Uint64()})
		}
		in.Require(order.Done())
	}
}

func (nr *Numberer) takeRowApart(n *Numbered, c *numberedCommit, in *RowReader) {
	c.row = in.Byte()
	if booking := in.Text(); booking != "" {
		if client, counter, counted := splitID(booking); counted {
			c.form, c.target, c.targetCounter = c.form|formTarget|formCountedTarget, nr.term(in, clientTerm, client), counter
		} else {
			c.form, n.texts = c.form|formTarget, appendSpelling(n.texts, booking)
			c.tail = uint32(len(n.texts))
		}
	}
	c.slots = byte(in.Count(SlotsMax))
	for range c.slots {
		s := numberedSlot{resource: nr.term(in, resourceTerm, in.Text())}
		s.Start = Minute(in.Uint32())
		s.End, s.choice = s.Start+Minute(in.Uint32()), uint8(in.Count(ChoiceMax))
		in.Require(s.Start < s.End && s.End <= MinuteMax)
		n.slots = append(n.slots, s)
	}
	c.crew = nr.term(in, crewTerm, in.Text())
	c.incident = nr.term(in, incidentTerm, in.Text())
}
