package state

import (
	"emberline/internal/mem"
	"emberline/internal/schema"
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
	lines    []schema.Line
	texts    []byte

	// Scratch space: the last of each stream and of each client, and the numbers in some rows.
	seqs, counters, numbers []uint64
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
	schema.Window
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

func (n *Numbered) text(from, to uint32) string { return mem.Frozen(n.texts[from:to]) }

func (n *Numbered) slotsOf(c *numberedCommit) []numberedSlot { return n.slots[c.firstSlot:][:c.slots] }

func (n *Numbered) linesOf(c *numberedCommit) []schema.Line { return n.lines[c.firstLine:][:c.lines] }

// Position returns the place of a commit's write in its stream.
func (n *Numbered) Position(i int) schema.Position {
	return schema.Position{Stream: n.glossary.stream(n.commits[i].stream), Seq: n.commits[i].seq}
}

// IsWhole reports whether a commit's result has been left as a text, as that of a plan always is.
func (n *Numbered) IsWhole(i int) bool { return n.commits[i].has(formWhole) }
