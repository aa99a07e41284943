package timesheet

import (
	"math"
	"slices"
	"time"

	"emberline/client"
	"emberline/internal/fold"
)

// A minute is counted from the zero of time.Time.
type minute int64

const (
	dawn  minute = 0 // before everything, and also a time that the log doesn't give
	never minute = math.MaxInt64
)

var dawnUnix = time.Time{}.Unix()

func minuteOf(t time.Time) minute { return minute(t.Unix()-dawnUnix) / 60 }

func (m minute) time() time.Time { return time.Unix(int64(m)*60+dawnUnix, 0).UTC() }

// A slot is one unit from start until just before end.
type slot struct {
	unit       string
	start, end minute
}

func slotsOf(sent []client.Slot) (slots []slot) {
	for _, s := range sent {
		slots = append(slots, slot{s.Resource, minuteOf(s.Start), minuteOf(s.End)})
	}
	return slots
}

func (s slot) isEmpty() bool { return s.start >= s.end }

// divide returns the part of s that lies in the time of some slots, whatever their units, and the rest.
func (s slot) divide(by []slot) (inside, outside []slot) {
	outside = []slot{s}
	for _, o := range by {
		if o.end <= s.start || s.end <= o.start {
			continue
		}
		var rest []slot
		for _, s := range outside {
			inside = append(inside, slot{s.unit, max(s.start, o.start), min(s.end, o.end)})
			rest = append(rest, slot{s.unit, s.start, min(s.end, o.start)}, slot{s.unit, max(s.start, o.end), s.end})
		}
		outside = slices.DeleteFunc(rest, slot.isEmpty)
	}
	return slices.DeleteFunc(inside, slot.isEmpty), outside
}

// without returns some slots less a stretch of time.
func without(slots []slot, start, end minute) (rest []slot) {
	if start >= end {
		return slots
	}
	for _, s := range slots {
		_, outside := s.divide([]slot{{start: start, end: end}})
		rest = append(rest, outside...)
	}
	return rest
}

// overlap reports whether two lists of slots have a unit at the same time.
func overlap(a, b []slot) bool {
	return slices.ContainsFunc(a, func(s slot) bool {
		return slices.ContainsFunc(b, func(o slot) bool { return fold.Same(s.unit, o.unit) && s.start < o.end && o.start < s.end })
	})
}

// unitsAt returns the units that some slots have in a minute.
func unitsAt(slots []slot, m minute) (units []string) {
	for _, s := range slots {
		if s.start <= m && m < s.end {
			units = append(units, s.unit)
		}
	}
	return units
}

// firstDifference returns the first minute in which two lists of slots have different units, or never.
func firstDifference(a, b []slot) minute {
	first := never
	for _, s := range slices.Concat(a, b) {
		for _, m := range []minute{s.start, s.end} {
			if slices.Contains(unitsAt(a, m), s.unit) != slices.Contains(unitsAt(b, m), s.unit) {
				first = min(first, m)
			}
		}
	}
	return first
}

// An aspect is a part of a booking that changes by itself: one of its labels, or its slots.
type aspect uint8

const (
	owner aspect = iota
	crew
	incident
	theSlots
)

// aspects is a set of them.
type aspects uint8

func only(a aspect) aspects { return 1 << a }

func (set aspects) has(a aspect) bool { return set&only(a) != 0 }

// labels are a booking's owner, crew and incident.
type labels [theSlots]string

func (l labels) differences(other labels) (set aspects) {
	for a := range theSlots {
		if l[a] != other[a] {
			set |= only(a)
		}
	}
	return set
}
