package state

import (
	"fmt"
	"iter"
	"slices"
)

// A claim is the slot that a booking has in the calendar of one resource.
type claim struct {
	Window
	booking key
}

// The columns of a calendar.
const (
	claimEnd = iota
	claimLength
	claimBooking
	claimColumns
)

func (h claim) values() [claimColumns]uint32 {
	return [...]uint32{claimEnd: uint32(h.End), claimLength: uint32(h.End - h.Start), claimBooking: uint32(h.booking)}
}

// A calendar lists the claims of one resource in order of time. They never overlap.
type calendar struct {
	// rows has room at both ends, so that a change moves only the claims on its shorter side.
	rows       []byte
	first, len int32  // the rows in use
	span       Window // from the first claim to the last
	columns    [claimColumns]column
	rowBytes   uint8
	owned      bool // otherwise a fork may see rows
}

// from returns the rows from that of claim i on.
func (c *calendar) from(i int) []byte { return c.rows[c.bytes(int(c.first)+i):] }

func (c *calendar) bytes(rows int) int { return rows * int(c.rowBytes) }

func (c *calendar) count() int { return int(c.len) }

func (c *calendar) at(i int) claim {
	row := c.from(i)
	end := Minute(c.columns[claimEnd].get(row))
	return claim{Window{end - Minute(c.columns[claimLength].get(row)), end}, key(c.columns[claimBooking].get(row))}
}

func (c *calendar) set(i int, h claim) {
	row := c.from(i)
	for j, v := range h.values() {
		c.columns[j].set(row, v)
	}
}

func (c *calendar) fits(h claim) bool {
	for j, v := range h.values() {
		if !c.columns[j].fits(v) {
			return false
		}
	}
	return true
}

// after returns the index of the first claim that ends after m. Most of a write's time is
// spent waiting for memory here, so it starts where m would be if the claims were evenly
// spread, and takes doubling steps from there: at worst twice those of a binary search.
func (c *calendar) after(m Minute) int {
	if m >= c.span.End {
		return c.count()
	}
	if m < c.span.Start {
		return 0
	}
	rows, rowBytes, column := c.from(0), c.bytes(1), c.columns[claimEnd]
	end := func(i int) Minute { return Minute(column.get(rows[i*rowBytes:])) }
	guess := c.guess(m)
	from, to := guess, guess
	for step := 4; end(to) <= m; step *= 2 {
		from, to = to+1, min(to+step, c.count()-1)
	}
	for step := 4; from > 0 && end(from-1) > m; step *= 2 {
		from, to = max(from-step, 0), from-1
	}
	for from < to {
		if middle := int(uint(from+to) / 2); end(middle) > m {
			to = middle
		} else {
			from = middle + 1
		}
	}
	return from
}

// guess returns where m would be if the claims were evenly spread.
func (c *calendar) guess(m Minute) int {
	into := min(max(m, c.span.Start), c.span.End) - c.span.Start
	return int(uint64(into) * uint64(c.len) / uint64(max(c.span.End-c.span.Start, 1)))
}

// during yields the claims that overlap w, in order.
func (c *calendar) during(w Window) iter.Seq[claim] {
	return func(yield func(claim) bool) {
		for i := c.after(w.Start); i < c.count(); i++ {
			if h := c.at(i); h.Start >= w.End || !yield(h) {
				return
			}
		}
	}
}

// appendDuring appends the first limit claims that overlap w.
func (c *calendar) appendDuring(claims []claim, w Window, limit int) []claim {
	for h := range c.during(w) {
		if limit--; limit < 0 {
			break
		}
		claims = append(claims, h)
	}
	return claims
}

// claimant returns the first booking other than self that has part of w, or noKey.
func (c *calendar) claimant(w Window, self key) key {
	for h := range c.during(w) {
		if h.booking != self {
			return h.booking
		}
	}
	return noKey
}

// find returns a claim that must exist, and its index.
func (c *calendar) find(start Minute) (claim, int) {
	if i := c.after(start); i < c.count() {
		if h := c.at(i); h.Start == start {
			return h, i
		}
	}
	panic(fmt.Sprintf("state: no claim starts at minute %d", start))
}

// add takes a claim whose window is free.
func (c *calendar) add(h claim) {
	i, n := c.after(h.Start), c.count()
	if i < n && c.at(i).Start < h.End {
		panic(fmt.Sprintf("state: claim %v overlaps %v", h, c.at(i)))
	}
	if !c.fits(h) {
		c.layOutFor(h)
	} else if !c.owned || !c.hasRoom(1) {
		c.reallocate()
	}
	if fullAtEnd := len(c.from(n)) < c.bytes(1); fullAtEnd || c.first > 0 && i < n/2 {
		c.first--
		copy(c.from(0), c.from(1)[:c.bytes(i)])
	} else {
		copy(c.from(i+1), c.from(i)[:c.bytes(n-i)])
	}
	c.len++
	c.set(i, h)
	c.respan(i)
}

func (c *calendar) remove(start Minute) {
	_, i := c.find(start)
	if !c.owned {
		c.reallocate()
	}
	if c.len--; i < c.count()/2 {
		copy(c.from(1), c.from(0)[:c.bytes(i)])
		c.first++
	} else {
		copy(c.from(i), c.from(i + 1)[:c.bytes(c.count()-i)])
	}
	c.respan(i)
}

// respan updates the span after a change at index i.
func (c *calendar) respan(i int) {
	if last := c.count() - 1; last < 0 {
		c.span = Window{}
	} else if i == 0 || i >= last {
		c.span = Window{c.at(0).Start, c.at(last).End}
	}
}

func (c *calendar) hasRoom(claims int) bool { return c.bytes(c.count()+claims) <= len(c.rows) }

// newRows leaves less room to grow than append would, as calendars are much of the heap.
func (c *calendar) newRows() []byte {
	rows := slices.Grow([]byte(nil), c.bytes(c.count()+c.count()/16+4))
	return rows[:cap(rows)]
}

func (c *calendar) reallocate() { c.moveTo(c.newRows()) }

// moveTo copies the claims to the middle of rows that nobody else has.
func (c *calendar) moveTo(rows []byte) {
	old := c.from(0)[:c.bytes(c.count())]
	c.use(rows)
	copy(c.from(0), old)
}

func (c *calendar) use(rows []byte) {
	c.rows, c.first, c.owned = rows, int32((len(rows)/c.bytes(1)-c.count())/2), true
}

// layOutFor moves the claims to rows that can also take h.
func (c *calendar) layOutFor(h claim) {
	var extents [claimColumns]extent
	take := func(h claim) {
		for j, v := range h.values() {
			extents[j].take(v)
		}
	}
	take(h)
	extents[claimBooking].take(uint32(min(4*uint64(h.booking), uint64(noKey)))) // keys only grow
	for i := range c.count() {
		take(c.at(i))
	}
	old := *c
	c.rowBytes = layOut(c.columns[:], extents[:])
	c.use(c.newRows())
	for i := range c.count() {
		c.set(i, old.at(i))
	}
}
