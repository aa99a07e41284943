package booking

import (
	"fmt"
	"slices"
	"sort"
)

// A hold is a booking's claim on a window of one resource.
type hold struct {
	Window
	booking key
}

// A calendar lists the holds of one resource in order of time. They never overlap.
type calendar struct {
	// holds is a part of array, with room at both ends, so that a change moves only the
	// holds on its shorter side.
	holds, array []hold
	span         Window // from the first hold to the last
	owned        bool   // otherwise a fork may see holds
}

// after returns the index of the first hold that ends after m. Most of a write's time is
// spent waiting for memory here, so it starts where m would be if the holds were evenly
// spread, and takes doubling steps from there: at worst twice those of a binary search.
func (c *calendar) after(m Minute) int {
	if m >= c.span.End {
		return len(c.holds)
	}
	if m < c.span.Start {
		return 0
	}
	guess := c.guess(m)
	from, to := guess, guess
	for step := 4; c.holds[to].End <= m; step *= 2 {
		from, to = to+1, min(to+step, len(c.holds)-1)
	}
	for step := 4; from > 0 && c.holds[from-1].End > m; step *= 2 {
		from, to = max(from-step, 0), from-1
	}
	return from + sort.Search(to-from, func(i int) bool { return c.holds[from+i].End > m })
}

// guess returns where m would be if the holds were evenly spread.
func (c *calendar) guess(m Minute) int {
	into := min(max(m, c.span.Start), c.span.End) - c.span.Start
	return int(uint64(into) * uint64(len(c.holds)) / uint64(max(c.span.End-c.span.Start, 1)))
}

// holder returns the first booking other than self that holds part of w, or noKey.
func (c *calendar) holder(w Window, self key) key {
	for _, h := range c.holds[c.after(w.Start):] {
		if h.Start >= w.End {
			break
		}
		if h.booking != self {
			return h.booking
		}
	}
	return noKey
}

// index finds a hold that must exist.
func (c *calendar) index(start Minute) int {
	i := c.after(start)
	if i == len(c.holds) || c.holds[i].Start != start {
		panic(fmt.Sprintf("booking: no hold starts at minute %d", start))
	}
	return i
}

// add takes a hold whose window is free.
func (c *calendar) add(h hold) {
	if !c.addIfFree(h) {
		panic(fmt.Sprintf("booking: hold %v overlaps %v", h, c.holds[c.after(h.Start)]))
	}
}

func (c *calendar) addIfFree(h hold) bool {
	i := c.after(h.Start)
	if i < len(c.holds) && c.holds[i].Start < h.End {
		return false
	}
	n := len(c.holds)
	if !c.owned || n == len(c.array) {
		c.reallocate(0)
	}
	if room := c.roomBefore(); n == cap(c.holds) || room > 0 && i < n/2 {
		c.holds = c.array[room-1 : room+n]
		copy(c.holds, c.holds[1:i+1])
		c.holds[i] = h
	} else {
		c.holds = slices.Insert(c.holds, i, h)
	}
	c.respan(i)
	return true
}

func (c *calendar) remove(start Minute) Window {
	i := c.index(start)
	if !c.owned {
		c.reallocate(0)
	}
	w := c.holds[i].Window
	if i < len(c.holds)/2 {
		copy(c.holds[1:], c.holds[:i])
		c.holds = c.holds[1:]
	} else {
		c.holds = slices.Delete(c.holds, i, i+1)
	}
	c.respan(i)
	return w
}

func (c *calendar) roomBefore() int { return cap(c.array) - cap(c.holds) }

// respan updates the span after a change at index i.
func (c *calendar) respan(i int) {
	if last := len(c.holds) - 1; last < 0 {
		c.span = Window{}
	} else if i == 0 || i >= last {
		c.span = Window{c.holds[0].Start, c.holds[last].End}
	}
}

// reallocate leaves less room to grow than append would, as calendars are much of the heap.
func (c *calendar) reallocate(roomMin int) {
	room := max(len(c.holds)/16+4, roomMin)
	c.array = slices.Grow([]hold(nil), len(c.holds)+room)
	c.array = c.array[:cap(c.array)]
	before := (len(c.array) - len(c.holds)) / 2
	c.holds, c.owned = append(c.array[before:before], c.holds...), true
}
