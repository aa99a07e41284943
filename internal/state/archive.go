package state

import (
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// An archive closes all time before some minute. The rules then let nothing change there, so a
// replica that has forgotten that time can still apply every later commit. The effect itself drops
// nothing: a replica forgets by starting from a base (base.go), and voters never do.

// Archive closes the time before a minute. It uses Before, and does nothing until it is committed.
const Archive EffectKind = 14

// A Season is the last archive: the minute at which open time begins, and the commit that said so.
type Season struct {
	Before Minute
	Commit uint64
	ID     string // of that write
}

// Season implements Reader.
func (v *view) Season() Season { return v.season }

func (v *view) archive(c *change, e *Effect) {
	if _, overlaid := v.rows.(*Overlay); !overlaid {
		v.season = Season{max(v.season.Before, e.Before), uint64(v.rows.record(c.key).order), strings.Clone(c.id)}
	}
}

// Archives reports whether a booking holds slots, and all of them ended before the season began.
func (s Season) Archives(slots []Slot) bool {
	for _, slot := range slots {
		if slot.End > s.Before {
			return false
		}
	}
	return len(slots) > 0
}

// Base returns the commit of the base that the tables started from, or zero if they have forgotten nothing.
func (t *Tables) Base() uint64 { return t.forgotten.commit }

// A Likelihood is an answer that is sure only if it is No.
type Likelihood uint8

const (
	No Likelihood = iota
	Maybe
	Likely
)

// Forgot implements Reader.
func (v *view) Forgot(id string) Likelihood { return v.forgotten.has(id) }

// standInForForgotten gives a record to an id that a duplicate or a conflict shows to be taken. Its
// commit is not known, so it gets that of the base, where the log has another id.
func (t *Tables) standInForForgotten(c *change) {
	if c.Outcome.Repeats() && !t.record(c.key).is(known) && t.Forgot(c.id) != No {
		t.setRecord(c.key, record{order: uint32(t.Base()), bits: known})
	}
}

// A sketch is all that is left of the ids that a base leaves out. It has a fixed size, so it is sure
// only when it says that an id is not one of them. It never changes once the base has been loaded.
//
// An id has a few cells, chosen by its client if it is a CLIENT:COUNTER, and each is above the
// counter. Other ids count as 0, so however many there are, they cast no doubt on a higher counter.
type sketch struct {
	commit uint64
	cells  []uint32 // nil if no id was left out
	// So few cells are above crowded that chance hardly ever puts all of an id's there.
	crowded uint32
}

const (
	sketchCells  = 1 << 18
	sketchProbes = 4
	sketchSparse = sketchCells / 10 // which errs for one client in 10,000
)

// cellsOf returns an id's cells, and how high it would raise them.
func cellsOf(id string) (cells [sketchProbes]uint32, height uint32) {
	height = 1
	if client, counter, ok := splitID(id); ok {
		id, height = client, uint32(min(counter+1, math.MaxUint32))
	}
	hash := xxhash.Sum64String(id)
	for i := range cells {
		cells[i] = (uint32(hash) + uint32(i)*(uint32(hash>>32)|1)) % sketchCells
	}
	return cells, height
}

func (s *sketch) add(id string) {
	if s.cells == nil {
		s.cells = make([]uint32, sketchCells)
	}
	cells, height := cellsOf(id)
	for _, i := range cells {
		s.cells[i] = max(s.cells[i], height)
	}
}

func (s *sketch) finish() {
	if s.cells != nil {
		s.crowded = slices.Sorted(slices.Values(s.cells))[sketchCells-sketchSparse]
	}
}

func (s *sketch) has(id string) Likelihood {
	if s.cells == nil {
		return No
	}
	cells, height := cellsOf(id)
	switch {
	case slices.ContainsFunc(cells[:], func(i uint32) bool { return s.cells[i] < height }):
		return No
	case height > s.crowded:
		return Likely
	}
	return Maybe
}

func (t *tape) season(s *Tables) {
	word(t, &s.season.Before)
	t.long(&s.season.Commit)
	t.text(&s.season.ID)
	t.long(&s.forgotten.commit)
	word(t, &s.forgotten.crowded)
	var cells []byte
	for _, height := range s.forgotten.cells {
		cells = binary.AppendUvarint(cells, uint64(height))
	}
	row := string(cells)
	if t.text(&row); !t.loading || row == "" {
		return
	}
	in := ReadRow(row)
	s.forgotten.cells = make([]uint32, sketchCells)
	for i := range s.forgotten.cells {
		s.forgotten.cells[i] = in.Uint32()
	}
	if !in.Done() {
		t.fail()
	}
}
