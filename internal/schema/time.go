package schema

import (
	"math"
	"strconv"
	"time"
)

// A Minute counts from the start of 1970, UTC.
type Minute uint32

// MinuteMax is the last minute of the year 9999, the last that RFC 3339 can write.
const MinuteMax Minute = 4223371679

// MinuteOf returns the minute that t lies in. Times before 1970 give zero, and times
// after MinuteMax give a minute that no valid window contains.
func MinuteOf(t time.Time) Minute {
	return Minute(min(max(t.Unix()/60, 0), math.MaxUint32))
}

// Time returns the start of the minute, in UTC.
func (m Minute) Time() time.Time { return time.Unix(int64(m)*60, 0).UTC() }

// Hours spells a length of time in hours, to two decimal places.
func (m Minute) Hours() string {
	return strconv.FormatFloat(math.Round(float64(m)*100/60)/100, 'f', -1, 64)
}

// A Window is half-open: one that ends at 18:00 doesn't clash with one that starts then.
type Window struct{ Start, End Minute }

// Overlaps reports whether the two windows share a minute.
func (w Window) Overlaps(o Window) bool { return w.Start < o.End && o.Start < w.End }

// Contains reports whether o lies wholly inside w.
func (w Window) Contains(o Window) bool { return w.Start <= o.Start && o.End <= w.End }

// Spanning returns the shortest window that contains both.
func (w Window) Spanning(o Window) Window { return Window{min(w.Start, o.Start), max(w.End, o.End)} }

// Joined is Spanning for windows that may be zero.
func (w Window) Joined(o Window) Window {
	if w.End == 0 {
		return o
	} else if o.End == 0 {
		return w
	}
	return w.Spanning(o)
}

// Shifted moves w, and reports whether the result is a valid window.
func (w Window) Shifted(minutes int32) (Window, bool) {
	start, end := int64(w.Start)+int64(minutes), int64(w.End)+int64(minutes)
	if start < 0 || start >= end || end > int64(MinuteMax) {
		return Window{}, false
	}
	return Window{Minute(start), Minute(end)}, true
}
