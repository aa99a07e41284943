package numbered

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"strconv"

	"emberline/internal/mem"
	"emberline/internal/mem/prefetch"
	"emberline/internal/schema"
)

// The log's digest is over texts, so every replica spells out every commit. Its pieces are a few bytes each, and
// of lengths that the processor can't foresee. So they are written in whole words, and the next overwrites the excess.

// AppendID appends the id of a commit.
func (n *Commits) AppendID(b []byte, i int) []byte { return n.AppendIDOf(b, &n.commits[i]) }

// AppendIDOf is AppendID, given the commit.
func (n *Commits) AppendIDOf(b []byte, c *Commit) []byte {
	if c.Has(FormCounted) {
		return n.dictionary.AppendCounted(b, c.Client, c.Counter)
	}
	return schema.AppendUnpackedID(b, n.text(c.id, c.booking))
}

// AppendBookingOf appends the id of the booking whose row a commit has.
func (n *Commits) AppendBookingOf(b []byte, c *Commit) []byte {
	if c.Has(FormCountedTarget) {
		return n.dictionary.AppendCounted(b, c.Target, c.TargetCounter)
	} else if c.Has(FormTarget) {
		return schema.AppendUnpackedID(b, n.text(c.booking, c.tail))
	}
	return n.AppendIDOf(b, c)
}

// AppendCounted appends a CLIENT:COUNTER.
func (g *Dictionary) AppendCounted(b []byte, client Term, counter uint64) []byte {
	span := g.terms[ClientTerm][client]
	if b = append(appendPiece(b, g.definitions[span>>8:], int(span&0xff)), ':'); counter >= 1e8 {
		return strconv.AppendUint(b, counter, 10)
	}
	// Each step halves the groups of digits within one word, with the first digit lowest.
	fours := counter/1e4 | counter%1e4<<32
	high := fours * 10486 >> 20 & 0x7f_0000007f
	twos := high | (fours-100*high)<<16
	high = twos * 103 >> 10 & 0xf_000f_000f_000f
	digits := high | (twos-10*high)<<8
	zeros := bits.TrailingZeros64(digits|1<<56) / 8
	return binary.LittleEndian.AppendUint64(b, (digits|0x3030303030303030)>>(8*zeros))[:len(b)+8-zeros]
}

// appendPiece appends the first bytes of from.
func appendPiece(b, from []byte, size int) []byte {
	if size > 32 || len(from) < 32 || cap(b)-len(b) < 32 {
		return append(b, from[:size]...)
	}
	to := (*[32]byte)(b[len(b):cap(b)])
	*(*[16]byte)(to[:]) = [16]byte(from)
	*(*[16]byte)(to[16:]) = [16]byte(from[16:])
	return b[:len(b)+size]
}

// appendText is AppendText for a term. A definition has the same byte for a short length as a text does.
func (g *Dictionary) appendText(b []byte, kind TermKind, n Term) []byte {
	span := g.terms[kind][n]
	if span&0x80 != 0 {
		return schema.AppendText(b, mem.Frozen(g.within(span)))
	}
	return appendPiece(b, g.definitions[span>>8-1:], 1+int(span&0xff))
}

// FetchTerms comes before all the commits are spelled out. A fleet has too many names for those to stay in the cache.
func (n *Commits) FetchTerms() {
	var q prefetch.Batch
	spans := n.dictionary.terms[ResourceTerm]
	for some := range slices.Chunk(n.slots, 128) {
		for _, s := range some {
			prefetch.Start(&q, &n.dictionary.definitions[spans[s.Resource]>>8-1])
		}
		q.Send()
	}
}

// AppendResult appends the row of a commit's result.
func (n *Commits) AppendResult(b []byte, i int) []byte {
	c, g := &n.commits[i], n.dictionary
	if c.Has(FormWhole) {
		return append(b, n.texts[c.rest:c.end]...)
	}
	const usualBytes = 256
	b = append(slices.Grow(b, usualBytes), byte(c.Outcome), byte(c.Cause), c.Flags)
	if b = schema.AppendUint32(g.appendText(b, AuthorTerm, c.Author), c.At); c.Flags&schema.ResultGiven != 0 {
		b = append(b, g.bytes(GivenTerm, c.Given)...)
	}
	var start int
	if c.Has(FormPut) {
		b, start = schema.BeginText(append(b, c.Effects, byte(schema.PutResource)))
		b = g.appendText(b, ResourceTerm, c.Target)
	} else {
		b, start = schema.BeginText(append(b, c.Effects, byte(schema.PutBooking)))
		b = n.appendRow(b, c)
	}
	if c.Has(FormTail) {
		b = append(b, n.texts[c.tail:c.rest]...)
	} else {
		b = append(b, NoTail[0])
	}
	if b = schema.EndText(b, start); c.Has(FormOrder) {
		b, start = schema.BeginText(append(b, byte(schema.Order)))
		b = schema.EndText(schema.AppendLines(append(b, byte(c.Parts)), n.LinesOf(c)), start)
	}
	if c.Has(FormRest) {
		b = append(b, n.texts[c.rest:c.end]...)
	}
	return b
}

// NoTail is the end of a row that has no note.
const NoTail = "\x00"

// appendRow goes as far as the note.
func (n *Commits) appendRow(b []byte, c *Commit) []byte {
	g := n.dictionary
	b, start := schema.BeginText(append(b, c.Row))
	if c.Has(FormTarget) {
		b = schema.EndText(n.AppendBookingOf(b, c), start)
	}
	b = append(b, c.Slots)
	for _, s := range n.SlotsOf(c) {
		b = schema.AppendUint32(g.appendText(b, ResourceTerm, s.Resource), uint32(s.Start))
		b = append(schema.AppendUint32(b, uint32(s.End-s.Start)), s.Choice)
	}
	return g.appendText(g.appendText(b, CrewTerm, c.Crew), IncidentTerm, c.Incident)
}
