package fill

import (
	"slices"
	"sort"

	"emberline/internal/schema"
)

// A calendar has the times at which a unit can't be had, in order. No two overlap.
type calendar []schema.Window

// overlapping returns the bounds of the entries that overlap w.
func (c calendar) overlapping(w schema.Window) (from, to int) {
	from = c.firstAfter(w.Start)
	for to = from; to < len(c) && c[to].Start < w.End; {
		to++
	}
	return from, to
}

func (c calendar) firstAfter(m schema.Minute) int {
	return sort.Search(len(c), func(i int) bool { return c[i].End > m })
}

// clash returns an entry that overlaps w.
func (c calendar) clash(w schema.Window) (schema.Window, bool) {
	if i := c.firstAfter(w.Start); i < len(c) && c[i].Start < w.End {
		return c[i], true
	}
	return schema.Window{}, false
}

// within returns the stretches of w that are taken.
func (c calendar) within(w schema.Window) (taken []schema.Window) {
	from, to := c.overlapping(w)
	for _, busy := range c[from:to] {
		if last := len(taken) - 1; last >= 0 && taken[last].End == busy.Start {
			taken[last].End = min(busy.End, w.End)
		} else {
			taken = append(taken, schema.Window{Start: max(busy.Start, w.Start), End: min(busy.End, w.End)})
		}
	}
	return taken
}

func (c *calendar) add(w schema.Window) {
	from, to := c.overlapping(w)
	if from < to {
		w = w.Spanning((*c)[from]).Spanning((*c)[to-1])
	}
	*c = slices.Replace(*c, from, to, w)
}

// without returns the calendar less a window.
func (c calendar) without(w schema.Window) (rest calendar) {
	for _, busy := range c {
		for _, part := range [...]schema.Window{{Start: busy.Start, End: min(busy.End, w.Start)}, {Start: max(busy.Start, w.End), End: busy.End}} {
			if part.Start < part.End {
				rest = append(rest, part)
			}
		}
	}
	return rest
}

// remove undoes the add of a window that was free.
func (c *calendar) remove(w schema.Window) {
	from, to := c.overlapping(w)
	*c = slices.Delete(*c, from, to)
}
