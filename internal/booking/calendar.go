package booking

import (
	"fmt"
	"slices"
)

// A hold is a booking's claim on a window of one resource.
type hold struct {
	Window
	booking key
}

// A calendar lists the holds of one resource in order of time. They never overlap.
type calendar struct {
	holds []hold
	owned bool // otherwise a fork may see holds
}

// after returns the index of the first hold that ends after m.
func (c *calendar) after(m Minute) int {
	from, to := 0, len(c.holds)
	for from < to {
		if middle := int(uint(from+to) / 2); c.holds[middle].End > m {
			to = middle
		} else {
			from = middle + 1
		}
	}
	return from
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
	i := c.after(h.Start)
	if i < len(c.holds) && c.holds[i].Start < h.End {
		panic(fmt.Sprintf("booking: hold %v overlaps %v", h, c.holds[i]))
	}
	if !c.owned || len(c.holds) == cap(c.holds) {
		c.reallocate()
	}
	c.holds = slices.Insert(c.holds, i, h)
}

func (c *calendar) remove(start Minute) Window {
	i := c.index(start)
	if !c.owned {
		c.reallocate()
	}
	w := c.holds[i].Window
	c.holds = slices.Delete(c.holds, i, i+1)
	return w
}

// reallocate leaves less room to grow than append would, as calendars are much of the heap.
func (c *calendar) reallocate() {
	room := len(c.holds)/16 + 4
	c.holds = append(slices.Grow([]hold(nil), len(c.holds)+room), c.holds...)
	c.owned = true
}
