package state

import (
	"encoding/binary"
	"slices"

	"emberline/internal/schema"
	"emberline/internal/state/ids"
	"emberline/internal/state/ledger"
)

// A booking's record has only the commit of its book. For its history, the tables list the booking and the commit
// of every other write that is about it.

func (t *Tables) noteEdit(booking ids.Key, commit uint64) {
	t.writes.Key(booking)
	t.edits.Append(binary.LittleEndian.AppendUint64(make([]byte, 0, 8), commit<<32|uint64(booking)), t.ledger.Policy)
}

// noteEdits is noteEdit for all the bookings that a result names.
func (v *view) noteEdits(c *change) {
	t, committed := v.rows.(*Tables)
	if !committed {
		return
	}
	note := func(id string) {
		if id != "" {
			t.noteEdit(t.names.ids.Intern(id), c.commit)
		}
	}
	last := c.Booking()
	for i := range c.Effects {
		if e := &c.Effects[i]; e.Kind == schema.PutBooking && e.Booking != last {
			note(e.Booking)
		}
	}
	note(last)
}

// An editIndex has a Bloom filter of the bookings in each batch. Like a shortageIndex, it grows only when it is asked.
type editIndex struct {
	batches []uint64
	filters [][128]uint64 // a booking's bits are in one word
}

func editProbe(k ids.Key) (word, bits uint64) {
	h := mix(uint64(k), 0)
	return h >> 57, 1<<(h&63) | 1<<(h>>6&63) | 1<<(h>>12&63) | 1<<(h>>18&63) | 1<<(h>>24&63)
}

// History implements Reader.
func (o *Overlay) History(id string) []uint64 { return o.base.History(id) }

// History implements Reader.
func (t *Tables) History(id string) (commits []uint64) {
	k, r := t.find(id)
	if r.Is(ledger.Known) {
		commits = append(commits, uint64(r.Order))
	}
	search := func(batch string) {
		for in := schema.ReadRow(batch); in.Rest() != ""; {
			if booking, commit := ids.Key(in.Fixed32()), in.Fixed32(); booking == k {
				commits = append(commits, uint64(commit))
			}
		}
	}
	x, spillFile := t.editIndex(len(t.edits.Places())), t.ledger.File
	word, bits := editProbe(k)
	for n, place := range t.edits.Places() {
		if x.filters[n][word]&bits == bits {
			search(spillFile.Get(place))
		}
	}
	search(t.edits.Latest())
	slices.Sort(commits)
	return slices.Compact(commits)
}

// IndexEdits implements Reader.
func (o *Overlay) IndexEdits() bool { return o.base.IndexEdits() }

// IndexEdits implements Reader.
func (t *Tables) IndexEdits() bool {
	const batchesAtOnce = 128
	return len(t.editIndex(batchesAtOnce).batches) >= len(t.edits.Places())
}

// editIndex returns the index, with up to so many more batches in it.
func (t *Tables) editIndex(more int) *editIndex {
	x := &t.names.edits
	if !t.edits.Agrees(x.batches) {
		*x = editIndex{}
	}
	for ; len(x.batches) < len(t.edits.Places()) && more > 0; more-- {
		n := len(x.batches)
		x.batches, x.filters = append(x.batches, t.edits.Places()[n]), append(x.filters, [128]uint64{})
		for in := schema.ReadRow(t.ledger.File.Get(x.batches[n])); in.Rest() != ""; in.Fixed32() {
			word, bits := editProbe(ids.Key(in.Fixed32()))
			x.filters[n][word] |= bits
		}
		t.spend(workPerBatch / 32)
	}
	return x
}
