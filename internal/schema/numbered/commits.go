package numbered

import (
	"emberline/internal/mem"
	"emberline/internal/schema"
)

// Commits are some consecutive commits in numbered form.
type Commits struct {
	dictionary *Dictionary
	commits    []Commit
	slots      []Slot
	lines      []schema.Line
	texts      []byte

	// Scratch space: the last of each stream and of each client, and the numbers in some rows.
	seqs, counters, numbers []uint64
}

// A Commit is one of them. Only the fields that its Shape calls for mean anything, and callers must not change it.
type Commit struct {
	Shape
	repeatsClient          bool
	Stream, Author, Client Term
	shapeTerm              Term
	Given, Crew, Incident  Term
	Target                 Term // its CLIENT, or the resource that is put

	At                          uint32
	FirstSlot, firstLine        uint32
	Seq, Counter, TargetCounter uint64

	// Its texts lie one after another. An id that is not counted is packed.
	id, booking, tail, rest, end uint32
}

// A Slot is a schema.Slot whose resource is a term.
type Slot struct {
	schema.Window
	Resource Term
	Choice   uint8
}

// Dictionary returns the dictionary that the numbers refer to.
func (n *Commits) Dictionary() *Dictionary { return n.dictionary }

// Len returns the number of commits.
func (n *Commits) Len() int { return len(n.commits) }

func (n *Commits) reset(g *Dictionary) {
	n.dictionary, n.commits, n.slots, n.lines, n.texts = g, n.commits[:0], n.slots[:0], n.lines[:0], n.texts[:0]
}

func (n *Commits) text(from, to uint32) string { return mem.Frozen(n.texts[from:to]) }

// All returns the commits. The caller must not change them.
func (n *Commits) All() []Commit { return n.commits }

// Slots returns those of all the commits, which FirstSlot counts.
func (n *Commits) Slots() []Slot { return n.slots }

// PackedID returns the id of a commit's write as schema.AppendPackedID has it. It is empty if that id is counted.
func (n *Commits) PackedID(c *Commit) string { return n.text(c.id, c.booking) }

// PackedBooking does the same for the booking whose row the commit has, if that is another id's.
func (n *Commits) PackedBooking(c *Commit) string { return n.text(c.booking, c.tail) }

// Tail returns the end of a commit's first effect, which is not numbered.
func (n *Commits) Tail(c *Commit) string { return n.text(c.tail, c.rest) }

// Rest returns what follows the numbered effects of a commit.
func (n *Commits) Rest(c *Commit) string { return n.text(c.rest, c.end) }

// RestAndBeyond is Rest followed by the texts of later commits, for a reader that is quicker if it can take whole words to the end.
func (n *Commits) RestAndBeyond(c *Commit) string { return mem.Frozen(n.texts[c.rest:]) }

// SlotsOf returns the slots of a commit's booking.
func (n *Commits) SlotsOf(c *Commit) []Slot { return n.slots[c.FirstSlot:][:c.Slots] }

// LinesOf returns the lines of a commit's order.
func (n *Commits) LinesOf(c *Commit) []schema.Line { return n.lines[c.firstLine:][:c.lines] }

// Position returns the place of a commit's write in its stream.
func (n *Commits) Position(i int) schema.Position {
	return schema.Position{Stream: n.dictionary.Stream(n.commits[i].Stream), Seq: n.commits[i].Seq}
}

// IsWhole reports whether a commit's result has been left as a text, as that of a plan always is.
func (n *Commits) IsWhole(i int) bool { return n.commits[i].Has(FormWhole) }
