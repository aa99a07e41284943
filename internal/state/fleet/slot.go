package fleet

import (
	"slices"

	"emberline/internal/schema"
)

// A Slot is a schema.Slot in the numbers of one fleet.
type Slot struct {
	schema.Window
	Resource Number
	Choice   uint8
}

// EndOf returns when the last of some slots ends, or zero if there are none.
func EndOf(grants []Slot) (end schema.Minute) {
	for _, g := range grants {
		end = max(end, g.End)
	}
	return end
}

// SpanOf returns the shortest window that contains some slots. There must be at least one.
func SpanOf(slots []Slot) schema.Window {
	span := slots[0].Window
	for _, g := range slots {
		span = span.Spanning(g.Window)
	}
	return span
}

// IsWithin reports whether each of some slots lies inside one that a booking had.
func IsWithin(grants, had []Slot) bool {
	for _, g := range grants {
		if !slices.ContainsFunc(had, func(h Slot) bool { return h.Resource == g.Resource && h.Contains(g.Window) }) {
			return false
		}
	}
	return true
}

// Common returns the parts of some slots that others have too.
func Common(slots, others []Slot) (parts []Slot) {
	for _, s := range slots {
		for _, o := range others {
			if o.Resource == s.Resource && o.Overlaps(s.Window) {
				parts = append(parts, Slot{schema.Window{Start: max(s.Start, o.Start), End: min(s.End, o.End)}, s.Resource, s.Choice})
			}
		}
	}
	return parts
}
