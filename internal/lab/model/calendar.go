package model

import (
	"slices"
	"sort"
	"time"
)

// A Claim is the slot that a booking has on a resource.
type Claim struct {
	Booking    string
	Start, End time.Time
}

type minute int64 // since 1970

func minuteOf(t time.Time) minute { return minute(t.Unix() / 60) }

func (m minute) time() time.Time { return time.Unix(int64(m)*60, 0).UTC() }

// A window is half-open.
type window struct{ start, end minute }

func windowOf(start, end time.Time) window { return window{minuteOf(start), minuteOf(end)} }

func (w window) overlaps(other window) bool { return w.start < other.end && other.start < w.end }

type entry struct {
	window
	booking int // in calendar.bookings; without a pointer, entries are quick to shift
}

// A calendar's entries never overlap, so they are sorted by start and by end.
type calendar struct {
	entries  []entry
	bookings []string // all that were ever added
}

// after returns the index of the first entry that ends after m.
func (c *calendar) after(m minute) int {
	return sort.Search(len(c.entries), func(i int) bool { return c.entries[i].end > m })
}

// free treats a nil calendar as empty.
func (c *calendar) free(w window) bool {
	if c == nil {
		return true
	}
	i := c.after(w.start)
	return i == len(c.entries) || !c.entries[i].overlaps(w)
}

// during returns the bookings that have part of w.
func (c *calendar) during(w window) (bookings []string) {
	if c.free(w) {
		return nil
	}
	for i := c.after(w.start); i < len(c.entries) && c.entries[i].overlaps(w); i++ {
		bookings = append(bookings, c.bookings[c.entries[i].booking])
	}
	return bookings
}

func (c *calendar) add(booking string, w window) {
	c.entries = slices.Insert(c.entries, c.after(w.start), entry{w, len(c.bookings)})
	c.bookings = append(c.bookings, booking)
}

func (c *calendar) remove(w window) {
	i := c.after(w.start)
	c.entries = slices.Delete(c.entries, i, i+1)
}
