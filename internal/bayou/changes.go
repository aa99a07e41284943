package bayou

import (
	"cmp"
	"slices"
)

// A changeLog numbers the tentative results that readers could see, so that an event stream
// can ask what is new since it last looked.
type changeLog struct {
	// The numbers start at a random value, so that a cursor from another replica or from an
	// earlier start is seen for what it is.
	first, last uint64
	items       []change // by number; some are out of date
}

type change struct {
	number uint64
	*held
}

func newChangeLog(own Stream) changeLog {
	start := uint64(own>>1) + 1
	return changeLog{first: start, last: start}
}

// tell notes the result that a write has in the shown view.
func (c *changeLog) tell(h *held, result string) {
	if h.told == result {
		return
	}
	if c.last++; h.told != "" {
		h.revisedAt = c.last
	}
	h.told, h.toldAt = result, c.last
	c.items = append(c.items, change{c.last, h})
}

// changesSlack keeps a short list from being pruned at every commit.
const changesSlack = 256

// prune drops the items that are out of date, once they are most of the list.
func (c *changeLog) prune(tentative int, committed func(Name) bool) {
	if len(c.items) > 2*tentative+changesSlack {
		c.items = slices.Clone(slices.DeleteFunc(c.items, func(i change) bool { return i.number != i.toldAt || committed(i.Name) }))
	}
}

// A Change is a tentative write whose result is new since some cursor.
type Change struct {
	*Write
	Revised bool // it may have been shown with another result
}

// Changed returns the writes whose tentative results are new since an earlier call returned the
// cursor. For any other cursor it can't tell, and returns them all. Each is in the view, which
// the caller has just found fit with Look.
func (v *View) Changed(cursor uint64) (changes []Change, next uint64) {
	c := &v.changes
	foreign := cursor < c.first || cursor > c.last
	if foreign {
		cursor = c.first
	}
	from, _ := slices.BinarySearchFunc(c.items, cursor+1, func(i change, n uint64) int { return cmp.Compare(i.number, n) })
	next = c.last
	for _, i := range c.items[from:] {
		switch {
		case i.number != i.toldAt || v.IsCommitted(i.Name):
		case v.Has(i.Name):
			changes = append(changes, Change{i.Write, foreign || i.revisedAt > cursor})
		default: // it is rolled back just now, so the cursor must not pass it
			next = min(next, i.number-1)
		}
	}
	return changes, next
}

// Cursor returns the cursor after which Changed finds nothing yet.
func (v *View) Cursor() uint64 { return v.changes.last }
