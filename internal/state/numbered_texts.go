package state

import (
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
func (n *Numbered) AppendID(b []byte, i int) []byte { return n.appendID(b, &n.commits[i]) }

func (n *Numbered) appendID(b []byte, c *numberedCommit) []byte {
	if c.has(formCounted) {
		return n.glossary.appendCounted(b, c.client, c.counter)
	}
	return appendSpelled(b, n.text(c.id, c.booking))
}

// appendBooking appends the id of the booking whose row a commit has.
func (n *Numbered) appendBooking(b []byte, c *numberedCommit) []byte {
	if c.has(formCountedTarget) {
		return n.glossary.appendCounted(b, c.target, c.targetCounter)
	} else if c.has(formTarget) {
		return appendSpelled(b, n.text(c.booking, c.tail))
	}
	return n.appendID(b, c)
}

func (g *Glossary) appendCounted(b []byte, client term, counter uint64) []byte {
	span := g.terms[clientTerm][client]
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
	return little.AppendUint64(b, (digits|0x3030303030303030)>>(8*zeros))[:len(b)+8-zeros]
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
func (g *Glossary) appendText(b []byte, kind termKind, n term) []byte {
	span := g.terms[kind][n]
	if span&0x80 != 0 {
		return schema.AppendText(b, mem.Frozen(g.within(span)))
	}
	return appendPiece(b, g.definitions[span>>8-1:], 1+int(span&0xff))
}

// FetchTerms comes before all the commits are spelled out. A fleet has too many names for those to stay in the cache.
func (n *Numbered) FetchTerms() {
	var q prefetch.Batch
	spans := n.glossary.terms[resourceTerm]
	for some := range slices.Chunk(n.slots, 128) {
		for _, s := range some {
			prefetch.Start(&q, &n.glossary.definitions[spans[s.resource]>>8-1])
		}
		q.Send()
	}
}

// AppendResult appends the row of a commit's result.
func (n *Numbered) AppendResult(b []byte, i int) []byte {
	c, g := &n.commits[i], n.glossary
	if c.has(formWhole) {
		return append(b, n.texts[c.rest:c.end]...)
	}
	const usualBytes = 256
	b = append(slices.Grow(b, usualBytes), byte(c.outcome), byte(c.cause), c.flags)
	if b = schema.AppendUint32(g.appendText(b, authorTerm, c.author), c.at); c.flags&schema.ResultGiven != 0 {
		b = append(b, g.bytes(givenTerm, c.given)...)
	}
	var start int
	if c.has(formPut) {
		b, start = schema.BeginText(append(b, c.effects, byte(schema.PutResource)))
		b = g.appendText(b, resourceTerm, c.target)
	} else {
		b, start = schema.BeginText(append(b, c.effects, byte(schema.PutBooking)))
		b = n.appendRow(b, c)
	}
	if c.has(formTail) {
		b = append(b, n.texts[c.tail:c.rest]...)
	} else {
		b = append(b, noTail[0])
	}
	if b = schema.EndText(b, start); c.has(formOrder) {
		b, start = schema.BeginText(append(b, byte(schema.Order)))
		b = schema.EndText(schema.AppendLines(append(b, byte(c.parts)), n.linesOf(c)), start)
	}
	if c.has(formRest) {
		b = append(b, n.texts[c.rest:c.end]...)
	}
	return b
}

// noTail is the end of a row that has no note.
const noTail = "\x00"

// appendRow goes as far as the note.
func (n *Numbered) appendRow(b []byte, c *numberedCommit) []byte {
	g := n.glossary
	b, start := schema.BeginText(append(b, c.row))
	if c.has(formTarget) {
		b = schema.EndText(n.appendBooking(b, c), start)
	}
	b = append(b, c.slots)
	for _, s := range n.slotsOf(c) {
		b = schema.AppendUint32(g.appendText(b, resourceTerm, s.resource), uint32(s.Start))
		b = append(schema.AppendUint32(b, uint32(s.End-s.Start)), s.choice)
	}
	return g.appendText(g.appendText(b, crewTerm, c.crew), incidentTerm, c.incident)
}
