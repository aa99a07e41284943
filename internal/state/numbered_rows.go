package state

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"strings"

	"emberline/internal/mem"
	"emberline/internal/schema"
)

// Numbered commits are stored as rows of varints, beside their texts. A row has those of these fields that its shape calls for:
//
//	0 and the time, if that is not the last row's
//	1 + the shape; the stream
//	the seq, in a stream's first row only
//	the client, and the counter less that client's last; or else the length of the id
//	the author; the credentials
//	the resource that is put; or else
//	    the target: 0 for the write's own client or else 1 + another, and its counter less that client's last; or else its length
//	    for each slot its resource, its start less the last, and its length above two bits of its choice, of which 3 says that it follows
//	    the crew and the incident
//	for each line its LineNumber and its epoch
//	the lengths of the tail and of the rest

const choiceFollows = 3

// counterMax is the highest counter with CounterDigitsMax.
const counterMax = 1e11 - 1

var errNumbered = errors.New("state: malformed rows of numbers")

// Texts returns what has not been numbered. The caller must not change it.
func (n *Numbered) Texts() []byte { return n.texts }

// RepeatsClient reports whether the rows have shown that an earlier commit's id has the same CLIENT.
func (n *Numbered) RepeatsClient(i int) bool { return n.commits[i].repeatsClient }

func (n *Numbered) forgetLast() {
	n.seqs, n.counters = mem.Resize(n.seqs, len(n.glossary.terms[streamTerm])), mem.Resize(n.counters, len(n.glossary.terms[clientTerm]))
	clear(n.seqs)
	clear(n.counters)
}

// AppendRows appends the rows of the commits. It reports false if they leave a gap in a stream, as no log does.
func (n *Numbered) AppendRows(b []byte) (_ []byte, ok bool) {
	n.forgetLast()
	var at uint32
	var start schema.Minute
	put := func(v uint64) { b = binary.AppendUvarint(b, v) }
	for i := range n.commits {
		c := &n.commits[i]
		if c.at != at && !c.has(formWhole) {
			at, b = c.at, binary.AppendVarint(append(b, 0), int64(int32(c.at-at)))
		}
		put(1 + uint64(c.shapeTerm))
		put(uint64(c.stream))
		if last := n.seqs[c.stream]; last == 0 {
			put(c.seq)
		} else if c.seq != last+1 {
			return b, false
		}
		if n.seqs[c.stream] = c.seq; c.has(formCounted) {
			put(uint64(c.client))
			c.repeatsClient = n.counters[c.client] != 0
			b, n.counters[c.client] = binary.AppendVarint(b, int64(c.counter-n.counters[c.client])), c.counter
		} else {
			put(uint64(c.booking - c.id))
		}
		if !c.has(formWhole) {
			put(uint64(c.author))
		}
		if c.flags&schema.ResultGiven != 0 {
			put(uint64(c.given))
		}
		switch {
		case c.has(formPut):
			put(uint64(c.target))
		case c.has(formCountedTarget):
			if c.target == c.client {
				put(0)
			} else {
				put(1 + uint64(c.target))
			}
			b = binary.AppendVarint(b, int64(c.targetCounter-n.counters[c.target]))
		case c.has(formTarget):
			put(uint64(c.tail - c.booking))
		}
		for _, s := range n.slotsOf(c) {
			put(uint64(s.resource))
			start, b = s.Start, binary.AppendVarint(b, int64(int32(s.Start-start)))
			if put(uint64(s.End-s.Start)<<2 | uint64(min(s.choice, choiceFollows))); s.choice >= choiceFollows {
				put(uint64(s.choice))
			}
		}
		if !c.has(formPut | formWhole) {
			put(uint64(c.crew))
			put(uint64(c.incident))
		}
		for _, l := range n.linesOf(c) {
			put(schema.LineNumber(n.glossary.stream(c.stream), l.ID))
			put(l.Epoch)
		}
		if c.has(formTail) {
			put(uint64(c.rest - c.tail))
		}
		if c.has(formRest) {
			put(uint64(c.end - c.rest))
		}
	}
	return b, true
}

// readVarints has no branch for their lengths, which the processor could not foresee. It reports false if the last is cut short,
// or if they are padded so as to fill a disk. One that is too long for 64 bits has some other value, which the digest will judge.
func readVarints(numbers []uint64, rows []byte) (_ []uint64, ok bool) {
	numbers = mem.Resize(numbers, len(rows))
	var v, shift, count uint64
	for _, b := range rows {
		more := uint64(int64(int8(b)) >> 7)
		v |= uint64(b&0x7f) << (shift & 63)
		numbers[count] = v
		v, shift, count = v&more, (shift+7)&more, count+1+more
	}
	return numbers[:count], shift == 0 && uint64(len(rows)) <= count*binary.MaxVarintLen64
}

// A numberReader reads zeros beyond the end of its numbers.
type numberReader struct {
	numbers []uint64
	at      int
	over    uint64 // has its top bit set once a number has been over its limit
}

func (in *numberReader) next() (v uint64) {
	if uint(in.at) < uint(len(in.numbers)) {
		v = in.numbers[in.at]
	}
	in.at++
	return v
}

// below returns a number that must be less than a limit.
func (in *numberReader) below(limit int) uint64 { return in.checked(in.next(), uint64(limit)) }

func (in *numberReader) checked(v, limit uint64) uint64 {
	in.over |= v | (limit - 1 - v)
	return v
}

func (in *numberReader) difference() uint64 {
	zigzag := in.next()
	return zigzag>>1 ^ -(zigzag & 1)
}

func (in *numberReader) failed() bool { return in.over>>63 != 0 || in.at > len(in.numbers) }

// ReadRows is the inverse of AppendRows. It keeps the texts, and accepts nothing that spells out to another meaning than its numbers have.
func (n *Numbered) ReadRows(g *Glossary, count int, rows, texts []byte) error {
	n.reset(g)
	n.forgetLast()
	n.commits, n.texts = mem.Resize(n.commits, count), texts
	var ok bool
	if n.numbers, ok = readVarints(n.numbers, rows); !ok {
		return errNumbered
	}
	r := rowsReader{Numbered: n, in: numberReader{numbers: n.numbers}}
	for kind, terms := range &g.terms {
		r.limits[kind] = uint64(len(terms))
	}
	for i := range n.commits {
		if !r.commit(&n.commits[i]) {
			return errNumbered
		}
	}
	if r.in.at != len(n.numbers) || int(r.used) != len(texts) {
		return errNumbered
	}
	return nil
}

type rowsReader struct {
	*Numbered
	in       numberReader
	limits   [termKinds]uint64
	at, used uint32 // the last time, and how much of the texts has been handed out
	start    schema.Minute
}

// skipText returns where the next text ends.
func (r *rowsReader) skipText() uint32 {
	r.used += uint32(r.in.below(len(r.texts) - min(int(r.used), len(r.texts)) + 1))
	return r.used
}

func (r *rowsReader) skipSpelling(c *numberedCommit) bool {
	from := r.used
	to := r.skipText()
	return !r.in.failed() && c.maySpell(r.text(from, to))
}

// maySpell takes the text of any id if the result is whole, and otherwise only that of one without a counter.
func (s *shape) maySpell(text string) bool {
	return isSpelling(text) || s.has(formWhole) && strings.HasPrefix(text, otherMark)
}

func (r *rowsReader) term(kind termKind) term { return term(r.in.checked(r.in.next(), r.limits[kind])) }

func (r *rowsReader) commit(c *numberedCommit) bool {
	in, g := &r.in, r.glossary
	first := in.next()
	if first == 0 {
		r.at += uint32(in.difference())
		first = in.next()
	}
	*c = numberedCommit{}
	if c.shapeTerm, c.stream = term(in.checked(first-1, uint64(len(g.shapes)))), r.term(streamTerm); in.failed() {
		return false
	}
	c.shape = g.shapes[c.shapeTerm]
	c.at, c.firstSlot, c.firstLine, c.id = r.at, uint32(len(r.slots)), uint32(len(r.lines)), r.used
	if c.seq = r.seqs[c.stream] + 1; c.seq == 1 {
		c.seq = in.next()
	}
	if r.seqs[c.stream] = c.seq; c.has(formCounted) {
		if c.client = r.term(clientTerm); in.failed() {
			return false
		}
		c.counter = in.checked(r.counters[c.client]+in.difference(), counterMax+1)
		c.repeatsClient, r.counters[c.client] = r.counters[c.client] != 0, c.counter
	} else if !r.skipSpelling(c) {
		return false
	}
	if c.booking = r.used; !c.has(formWhole) {
		c.author = r.term(authorTerm)
	}
	if c.flags&schema.ResultGiven != 0 {
		c.given = r.term(givenTerm)
	}
	if c.has(formPut) {
		c.target = r.term(resourceTerm)
	} else if !c.has(formWhole) && !r.row(c) {
		return false
	}
	for range c.lines {
		r.lines = append(r.lines, schema.Line{ID: schema.LineID(g.stream(c.stream), in.next()), Epoch: in.next()})
	}
	if c.tail = r.used; c.has(formTail) {
		r.skipText()
	}
	if c.rest = r.used; c.has(formRest) {
		r.skipText()
	}
	c.end = r.used
	return !in.failed() && (c.end-c.id <= partedTextsMax || c.has(formWhole))
}

func (r *rowsReader) row(c *numberedCommit) bool {
	in := &r.in
	if c.has(formCountedTarget) {
		if c.target = term(in.below(len(r.counters)+1)) - 1; c.target == math.MaxUint16 {
			c.target = c.client
		}
		if int(c.target) >= len(r.counters) {
			return false
		}
		c.targetCounter = in.checked(r.counters[c.target]+in.difference(), counterMax+1)
	} else if c.has(formTarget) && (!r.skipSpelling(c) || r.text(c.booking, r.used) == otherMark) {
		return false
	}
	r.slots = slices.Grow(r.slots, int(c.slots))[:len(r.slots)+int(c.slots)]
	slots := r.slots[c.firstSlot:]
	for i := range slots {
		s := &slots[i]
		s.resource = r.term(resourceTerm)
		r.start += schema.Minute(in.difference())
		length := in.next()
		if s.choice = uint8(length & 3); s.choice == choiceFollows {
			s.choice = uint8(in.below(schema.ChoiceMax + 1))
		}
		in.checked(length>>2-1, math.MaxUint32)
		s.Window = schema.Window{Start: r.start, End: schema.Minute(in.checked(uint64(r.start)+length>>2, uint64(schema.MinuteMax)+1))}
	}
	c.crew = r.term(crewTerm)
	c.incident = r.term(incidentTerm)
	return true
}
