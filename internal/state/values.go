package state

import (
	"math"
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

// A Window is half-open: one that ends at 18:00 doesn't clash with one that starts then.
type Window struct{ Start, End Minute }

// Overlaps reports whether the two windows share a minute.
func (w Window) Overlaps(o Window) bool { return w.Start < o.End && o.Start < w.End }

// Contains reports whether o lies wholly inside w.
func (w Window) Contains(o Window) bool { return w.Start <= o.Start && o.End <= w.End }

// Spanning returns the shortest window that contains both.
func (w Window) Spanning(o Window) Window { return Window{min(w.Start, o.Start), max(w.End, o.End)} }

// Shifted moves w, and reports whether the result is a valid window.
func (w Window) Shifted(minutes int32) (Window, bool) {
	start, end := int64(w.Start)+int64(minutes), int64(w.End)+int64(minutes)
	if start < 0 || start >= end || end > int64(MinuteMax) {
		return Window{}, false
	}
	return Window{Minute(start), Minute(end)}, true
}

// A Point is a place on Earth, in units of 1e-7 degrees: about a centimetre.
type Point struct{ Lat, Lon int32 }

// Degree is one degree in the units of a Point.
const Degree = 10_000_000

// PointAt rounds degrees to a Point. What is out of range stays so, for Validate to find.
func PointAt(lat, lon float64) Point { return Point{fromDegrees(lat), fromDegrees(lon)} }

func fromDegrees(d float64) int32 {
	units := math.Round(d * Degree)
	if math.IsNaN(units) || math.Abs(units) > math.MaxInt32 {
		return math.MaxInt32
	}
	return int32(units)
}

// Degrees is the inverse of PointAt.
func (p Point) Degrees() (lat, lon float64) {
	return float64(p.Lat) / Degree, float64(p.Lon) / Degree
}

// A Resource is a tender, an aircraft, or anything else that one booking holds at a time.
type Resource struct {
	ID, Kind  string
	At        Point
	Tags      []string
	InService bool

	Attributes Attributes // no part of its row
}
