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
	own         Stream
}

type change struct {
	number uint64
	*held
}

func newChangeLog(own Stream) changeLog {
	start := uint64(own>>1) + 1
	return changeLog{first: start, last: start, own: own}
}

// tell notes the result that a write has in the shown view.
func (c *changeLog) tell(h *held, result string) {
	if sum := sumOf(result); h.told != sum || h.owed {
		c.add(h)
		h.told = sum
	}
}

func (c *changeLog) add(h *held) {
	c.last++
	c.items = append(c.items, change{c.last, h})
	h.news, h.toldAt, h.owed = h.told != 0 || h.owed || h.Stream != c.own, uint32(c.last), false
}

func (i change) isOutdated() bool { return uint32(i.number) != i.toldAt }

// changesSlack keeps a short list from being pruned at every commit.
const changesSlack = 256

// prune drops the items that are out of date, once they are most of the list.
func (c *changeLog) prune(tentative int, committed func(Name) bool) {
	if len(c.items) > 2*tentative+changesSlack {
		c.items = slices.Clone(slices.DeleteFunc(c.items, func(i change) bool { return i.isOutdated() || committed(i.Name) }))
	}
}

// A Cursor is how far one reader has followed the changes. The zero Cursor, like one from
// another start, knows of none, so every tentative result is news to it.
type Cursor struct {
	after    uint64
	repeatTo uint64 // up to this number, the reader can't be assumed to know any result
}

// Cursor returns the cursor after which Changed finds nothing yet.
func (v *View) Cursor() Cursor { return Cursor{after: v.changes.last} }

// One call of Changed holds up the whole replica, so it passes over only so many. But a busy
// replica makes each call queue, so a reader who wants few of them must not need many calls.
const changesPassedMax = 1 << 16

// Changed returns up to limit writes whose tentative results are news since the cursor, and whose ID has the
// prefix. It reports whether more may follow at once. Each is in the view, which the caller has just
// found fit with Look.
func (v *View) Changed(cursor Cursor, prefix string, limit int) (writes []*Write, next Cursor, more bool) {
	c := &v.changes
	if cursor.after < c.first || cursor.after > c.last {
		cursor = Cursor{after: c.first, repeatTo: c.last}
	}
	from, _ := slices.BinarySearchFunc(c.items, cursor.after+1, func(i change, n uint64) int { return cmp.Compare(i.number, n) })
	for n, i := range c.items[from:] {
		switch {
		case len(writes) == limit || n == changesPassedMax:
			return writes, Cursor{i.number - 1, cursor.repeatTo}, true
		case i.isOutdated() || !i.news && i.number > cursor.repeatTo:
		case v.IsCommitted(i.Name) || !v.log.tail.hasPrefix(i.write(), prefix):
		case v.Has(i.Name):
			writes = append(writes, i.write())
		default:
			i.owed = true // it is rolled back just now
		}
	}
	return writes, v.Cursor(), false
}

// OweIfChanged is Owe for a write that is being acknowledged with the result that it had at a
// cursor. A reader may have been told of a later one already.
func (v *View) OweIfChanged(n Name, since Cursor) (changed bool) {
	h := v.log.tail.find(n)
	if changed = h != nil && (h.told != 0 && v.changes.last-uint64(uint32(v.changes.last)-h.toldAt) > since.after || h.displaced); changed {
		v.Owe(n)
	}
	return changed
}

// Owe makes the named write's result news, now or once it has one, though it may not have changed.
// It is for a write that was acknowledged without a result.
func (v *View) Owe(n Name) {
	if h := v.log.tail.find(n); h != nil {
		if h.owed = true; h.told != 0 && v.Has(n) {
			v.changes.add(h)
		}
	}
}
