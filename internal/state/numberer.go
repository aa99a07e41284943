package state

import "encoding/binary"

// A Numberer turns commits into numbers, and keeps the glossary for them. Its zero value is ready for use.
type Numberer struct {
	glossary Glossary
	latest   *Glossary // a copy, which others may keep
	numbers  [termKinds]dictionary[uint32]
	senders  []term // by client, 1 + the last that it was part of
	full     bool   // a term has not fitted
}

// NumberedMax is the most commits that are numbered at a time.
const NumberedMax = 4096

// Number fills n with some commits. It keeps none of their texts. It reports false if they have more streams than a glossary has room for.
func (nr *Numberer) Number(n *Numbered, count int, entry func(i int) (at Position, id, result string)) bool {
	if nr.latest == nil || nr.full {
		*nr = Numberer{glossary: Glossary{edition: new(Edition)}}
	}
	fresh := nr.latest == nil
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

// term makes the reader fail if the text can't be one.
func (nr *Numberer) term(in *RowReader, kind termKind, text string) term {
	hash := hashText(text)
	if n, ok := nr.numbers[kind].findHashed(text, hash); ok || in.failed {
		return term(n)
	} else if !nr.glossary.define(kind, text) {
		nr.full = nr.full || len(nr.glossary.terms[kind]) == termsMax || len(nr.glossary.definitions) > GlossaryBytesMax-2*termBytesMax
		in.Require(false)
		return 0
	}
	return term(nr.numbers[kind].internHashed(text, hash))
}

// number reports false, and leaves n as it was, if a commit can't be taken apart. One that is left whole needs hardly any terms.
func (nr *Numberer) number(n *Numbered, c *numberedCommit, at Position, id, result string, whole bool) bool {
	*c = numberedCommit{seq: at.Seq, firstSlot: uint32(len(n.slots)), firstLine: uint32(len(n.lines)), id: uint32(len(n.texts))}
	in, author := ReadRow(result), ""
	client, counter, counted := splitID(id)
	if c.counter, c.form = counter, formCounted; !counted || whole && (nr.full || len(client) > termBytesMax) {
		client, c.counter, c.form, n.texts = "", 0, 0, appendSpelling(n.texts, id)
	}
	c.booking, c.tail = uint32(len(n.texts)), uint32(len(n.texts))
	if whole {
		c.form |= formWhole | formRest
	} else {
		author = nr.takeApart(n, c, &in)
	}
	if c.rest = uint32(len(n.texts)); in.Rest() != "" {
		c.form, n.texts = c.form|formRest, append(n.texts, in.Rest()...)
	}
	c.end = uint32(len(n.texts))
	in.Require(whole || c.end-c.id <= partedTextsMax)
	outline := c.shape.bytes()
	c.shapeTerm = nr.term(&in, shapeTerm, frozen(outline[:]))
	if nr.findSender(c, &in, at.Stream, author, client); in.failed {
		n.slots, n.lines, n.texts = n.slots[:c.firstSlot], n.lines[:c.firstLine], n.texts[:c.id]
	}
	return !in.failed
}

// partedTextsMax bounds the texts of a result that is taken apart, so that it is within ResultMax whatever its numbers are.
const partedTextsMax = 4 << 10

func (nr *Numberer) findSender(c *numberedCommit, in *RowReader, stream uint64, author, client string) {
	g, n := &nr.glossary, nr.term(in, clientTerm, client)
	for int(n) >= len(nr.senders) {
		nr.senders = append(nr.senders, 0)
	}
	if last := nr.senders[n]; last != 0 {
		if c.senderTerm, c.sender = last-1, g.senders[last-1]; g.stream(c.stream) == stream && g.text(authorTerm, c.author) == author {
			return
		}
	}
	c.sender = sender{nr.term(in, streamTerm, frozen(little.AppendUint64(make([]byte, 0, 8), stream))), nr.term(in, authorTerm, author), n}
	text := make([]byte, 0, 3*binary.MaxVarintLen16)
	for _, n := range [...]term{c.stream, c.author, c.client} {
		text = binary.AppendUvarint(text, uint64(n))
	}
	if c.senderTerm = nr.term(in, senderTerm, frozen(text)); !in.failed {
		nr.senders[n] = c.senderTerm + 1
	}
}

// takeApart reads a result up to the end of its first effect, or of its order, and returns its author.
func (nr *Numberer) takeApart(n *Numbered, c *numberedCommit, in *RowReader) (author string) {
	c.outcome, c.cause, c.flags = Outcome(in.Byte()), Cause(in.Byte()), in.Byte()
	in.Require(c.flags&resultTimed != 0)
	if author, c.at = in.Text(), in.Uint32(); c.flags&resultGiven != 0 {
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
	return author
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
