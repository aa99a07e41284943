package numbered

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
func (n *Commits) Texts() []byte { return n.texts }

// RepeatsClient reports whether the rows have shown that an earlier commit's id has the same CLIENT.
func (n *Commits) RepeatsClient(i int) bool { return n.commits[i].repeatsClient }

func (n *Commits) forgetLast() {
	n.seqs, n.counters = mem.Resize(n.seqs, len(n.dictionary.terms[StreamTerm])), mem.Resize(n.counters, len(n.dictionary.terms[ClientTerm]))
	clear(n.seqs)
	clear(n.counters)
}

// AppendRows appends the rows of the commits. It reports false if they leave a gap in a stream, as no log does.
func (n *Commits) AppendRows(b []byte) (_ []byte, ok bool) {
	n.forgetLast()
	var at uint32
	var start schema.Minute
	put := func(v uint64) { b = binary.AppendUvarint(b, v) }
	for i := range n.commits {
		c := &n.commits[i]
		if c.At != at && !c.Has(FormWhole) {
			at, b = c.At, binary.AppendVarint(append(b, 0), int64(int32(c.At-at)))
		}
		put(1 + uint64(c.shapeTerm))
		put(uint64(c.Stream))
		if last := n.seqs[c.Stream]; last == 0 {
			put(c.Seq)
		} else if c.Seq != last+1 {
			return b, false
		}
		if n.seqs[c.Stream] = c.Seq; c.Has(FormCounted) {
			put(uint64(c.Client))
			c.repeatsClient = n.counters[c.Client] != 0
			b, n.counters[c.Client] = binary.AppendVarint(b, int64(c.Counter-n.counters[c.Client])), c.Counter
		} else {
			put(uint64(c.booking - c.id))
		}
		if !c.Has(FormWhole) {
			put(uint64(c.Author))
		}
		if c.Flags&schema.ResultGiven != 0 {
			put(uint64(c.Given))
		}
		switch {
		case c.Has(FormPut):
			put(uint64(c.Target))
		case c.Has(FormCountedTarget):
			if c.Target == c.Client {
				put(0)
			} else {
				put(1 + uint64(c.Target))
			}
			b = binary.AppendVarint(b, int64(c.TargetCounter-n.counters[c.Target]))
		case c.Has(FormTarget):
			put(uint64(c.tail - c.booking))
		}
		for _, s := range n.SlotsOf(c) {
			put(uint64(s.Resource))
			start, b = s.Start, binary.AppendVarint(b, int64(int32(s.Start-start)))
			if put(uint64(s.End-s.Start)<<2 | uint64(min(s.Choice, choiceFollows))); s.Choice >= choiceFollows {
				put(uint64(s.Choice))
			}
		}
		if !c.Has(FormPut | FormWhole) {
			put(uint64(c.Crew))
			put(uint64(c.Incident))
		}
		for _, l := range n.LinesOf(c) {
			put(schema.LineNumber(n.dictionary.Stream(c.Stream), l.ID))
			put(l.Epoch)
		}
		if c.Has(FormTail) {
			put(uint64(c.rest - c.tail))
		}
		if c.Has(FormRest) {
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
func (n *Commits) ReadRows(g *Dictionary, count int, rows, texts []byte) error {
	n.reset(g)
	n.forgetLast()
	n.commits, n.texts = mem.Resize(n.commits, count), texts
	var ok bool
	if n.numbers, ok = readVarints(n.numbers, rows); !ok {
		return errNumbered
	}
	r := rowsReader{Commits: n, in: numberReader{numbers: n.numbers}}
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
	*Commits
	in       numberReader
	limits   [TermKinds]uint64
	at, used uint32 // the last time, and how much of the texts has been handed out
	start    schema.Minute
}

// skipText returns where the next text ends.
func (r *rowsReader) skipText() uint32 {
	r.used += uint32(r.in.below(len(r.texts) - min(int(r.used), len(r.texts)) + 1))
	return r.used
}

func (r *rowsReader) skipSpelling(c *Commit) bool {
	from := r.used
	to := r.skipText()
	return !r.in.failed() && c.maySpell(r.text(from, to))
}

// maySpell takes the text of any id if the result is whole, and otherwise only that of one without a counter.
func (s *Shape) maySpell(text string) bool {
	return schema.IsPackedID(text) || s.Has(FormWhole) && strings.HasPrefix(text, schema.PackedText)
}

func (r *rowsReader) term(kind TermKind) Term { return Term(r.in.checked(r.in.next(), r.limits[kind])) }

func (r *rowsReader) commit(c *Commit) bool {
	in, g := &r.in, r.dictionary
	first := in.next()
	if first == 0 {
		r.at += uint32(in.difference())
		first = in.next()
	}
	*c = Commit{}
	if c.shapeTerm, c.Stream = Term(in.checked(first-1, uint64(len(g.shapes)))), r.term(StreamTerm); in.failed() {
		return false
	}
	c.Shape = g.shapes[c.shapeTerm]
	c.At, c.FirstSlot, c.firstLine, c.id = r.at, uint32(len(r.slots)), uint32(len(r.lines)), r.used
	if c.Seq = r.seqs[c.Stream] + 1; c.Seq == 1 {
		c.Seq = in.next()
	}
	if r.seqs[c.Stream] = c.Seq; c.Has(FormCounted) {
		if c.Client = r.term(ClientTerm); in.failed() {
			return false
		}
		c.Counter = in.checked(r.counters[c.Client]+in.difference(), counterMax+1)
		c.repeatsClient, r.counters[c.Client] = r.counters[c.Client] != 0, c.Counter
	} else if !r.skipSpelling(c) {
		return false
	}
	if c.booking = r.used; !c.Has(FormWhole) {
		c.Author = r.term(AuthorTerm)
	}
	if c.Flags&schema.ResultGiven != 0 {
		c.Given = r.term(GivenTerm)
	}
	if c.Has(FormPut) {
		c.Target = r.term(ResourceTerm)
	} else if !c.Has(FormWhole) && !r.row(c) {
		return false
	}
	for range c.lines {
		r.lines = append(r.lines, schema.Line{ID: schema.LineID(g.Stream(c.Stream), in.next()), Epoch: in.next()})
	}
	if c.tail = r.used; c.Has(FormTail) {
		r.skipText()
	}
	if c.rest = r.used; c.Has(FormRest) {
		r.skipText()
	}
	c.end = r.used
	return !in.failed() && (c.end-c.id <= partedTextsMax || c.Has(FormWhole))
}

func (r *rowsReader) row(c *Commit) bool {
	in := &r.in
	if c.Has(FormCountedTarget) {
		if c.Target = Term(in.below(len(r.counters)+1)) - 1; c.Target == math.MaxUint16 {
			c.Target = c.Client
		}
		if int(c.Target) >= len(r.counters) {
			return false
		}
		c.TargetCounter = in.checked(r.counters[c.Target]+in.difference(), counterMax+1)
	} else if c.Has(FormTarget) && (!r.skipSpelling(c) || r.text(c.booking, r.used) == schema.PackedText) {
		return false
	}
	r.slots = slices.Grow(r.slots, int(c.Slots))[:len(r.slots)+int(c.Slots)]
	slots := r.slots[c.FirstSlot:]
	for i := range slots {
		s := &slots[i]
		s.Resource = r.term(ResourceTerm)
		r.start += schema.Minute(in.difference())
		length := in.next()
		if s.Choice = uint8(length & 3); s.Choice == choiceFollows {
			s.Choice = uint8(in.below(schema.ChoiceMax + 1))
		}
		in.checked(length>>2-1, math.MaxUint32)
		s.Window = schema.Window{Start: r.start, End: schema.Minute(in.checked(uint64(r.start)+length>>2, uint64(schema.MinuteMax)+1))}
	}
	c.Crew = r.term(CrewTerm)
	c.Incident = r.term(IncidentTerm)
	return true
}
