package state

import (
	"encoding/binary"
	"strconv"
)

// Numbered is some consecutive commits with numbers in the place of the names that a log repeats. It is the form in which
// the tables apply them (follow.go), and in which a camp stores them and passes them on (numbered_rows.go).
// It spells out to exactly the texts from which a Numberer made it. journal/a-log-of-numbers.md has the figures.
//
// Nearly all results begin with the row of one booking or resource, and that and its order are taken apart.
// Whatever else a result has stays text.
type Numbered struct {
	glossary *Glossary
	commits  []numberedCommit
	slots    []numberedSlot
	lines    []Line
	texts    []byte

	seqs, counters []uint64 // scratch space: the last of each stream and of each client
}

type numberedCommit struct {
	shape
	repeatsClient          bool
	stream, author, client term
	shapeTerm              term
	given, crew, incident  term
	target                 term // its CLIENT, or the resource that is put

	at                          uint32
	firstSlot, firstLine        uint32
	seq, counter, targetCounter uint64

	// Its texts lie one after another. An id that is not counted is there as its spelling; see loose.go.
	id, booking, tail, rest, end uint32
}

type numberedSlot struct {
	Window
	resource term
	choice   uint8
}

// Glossary returns the glossary that the numbers refer to.
func (n *Numbered) Glossary() *Glossary { return n.glossary }

// Len returns the number of commits.
func (n *Numbered) Len() int { return len(n.commits) }

func (n *Numbered) reset(g *Glossary) {
	n.glossary, n.commits, n.slots, n.lines, n.texts = g, n.commits[:0], n.slots[:0], n.lines[:0], n.texts[:0]
}

func (n *Numbered) text(from, to uint32) string { return frozen(n.texts[from:to]) }

func (n *Numbered) slotsOf(c *numberedCommit) []numberedSlot { return n.slots[c.firstSlot:][:c.slots] }

func (n *Numbered) linesOf(c *numberedCommit) []Line { return n.lines[c.firstLine:][:c.lines] }

// Position returns the place of a commit's write in its stream.
func (n *Numbered) Position(i int) Position {
	return Position{n.glossary.stream(n.commits[i].stream), n.commits[i].seq}
}

// AppendID appends the id of a commit.
func (n *Numbered) AppendID(b []byte, i int) []byte { return n.appendID(b, &n.commits[i]) }

func (n *Numbered) appendID(b []byte, c *numberedCommit) []byte {
	if c.has(formCounted) {
		return n.appendCounted(b, c.client, c.counter)
	}
	return appendSpelled(b, n.text(c.id, c.booking))
}

// appendBooking appends the id of the booking whose row a commit has.
func (n *Numbered) appendBooking(b []byte, c *numberedCommit) []byte {
	if c.has(formCountedTarget) {
		return n.appendCounted(b, c.target, c.targetCounter)
	} else if c.has(formTarget) {
		return appendSpelled(b, n.text(c.booking, c.tail))
	}
	return n.appendID(b, c)
}

func (n *Numbered) appendCounted(b []byte, client term, counter uint64) []byte {
	return strconv.AppendUint(append(append(b, n.glossary.bytes(clientTerm, client)...), ':'), counter, 10)
}

// AppendResult appends the row of a commit's result.
func (n *Numbered) AppendResult(b []byte, i int) []byte {
	c, g := &n.commits[i], n.glossary
	if c.has(formWhole) {
		return append(b, n.texts[c.rest:c.end]...)
	}
	b = binary.AppendUvarint(AppendText(append(b, byte(c.outcome), byte(c.cause), c.flags), g.text(authorTerm, c.author)), uint64(c.at))
	if c.flags&resultGiven != 0 {
		b = append(b, g.bytes(givenTerm, c.given)...)
	}
	var start int
	if c.has(formPut) {
		b, start = BeginText(append(b, c.effects, byte(PutResource)))
		b = AppendText(b, g.text(resourceTerm, c.target))
	} else {
		b, start = BeginText(append(b, c.effects, byte(PutBooking)))
		b = n.appendRow(b, c)
	}
	if c.has(formTail) {
		b = EndText(append(b, n.texts[c.tail:c.rest]...), start)
	} else {
		b = EndText(append(b, noTail...), start)
	}
	if c.has(formOrder) {
		b, start = BeginText(append(b, byte(Order)))
		b = EndText(AppendLines(append(b, byte(c.parts)), n.linesOf(c)), start)
	}
	return append(b, n.texts[c.rest:c.end]...)
}

// noTail is the end of a row that has no note.
const noTail = "\x00"

// appendRow goes as far as the note.
func (n *Numbered) appendRow(b []byte, c *numberedCommit) []byte {
	g := n.glossary
	b, start := BeginText(append(b, c.row))
	if c.has(formTarget) {
		b = EndText(n.appendBooking(b, c), start)
	}
	b = append(b, c.slots)
	for _, s := range n.slotsOf(c) {
		b = binary.AppendUvarint(AppendText(b, g.text(resourceTerm, s.resource)), uint64(s.Start))
		b = append(binary.AppendUvarint(b, uint64(s.End-s.Start)), s.choice)
	}
	return AppendText(AppendText(b, g.text(crewTerm, c.crew)), g.text(incidentTerm, c.incident))
}
