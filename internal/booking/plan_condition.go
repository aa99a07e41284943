package booking

import (
	"slices"

	"emberline/internal/schema"
	"emberline/internal/state"
)

// workPerLook is in the units of WorkMax; see state.Reader.Units.
const workPerLook = 2

// test returns why an alternative's condition keeps it from being tried, if it does. An error counts as false.
func (m *merge) test(r state.Reader, text, site string) schema.Cause {
	if text == "" {
		return schema.CauseNone
	}
	switch met, ranOut := m.conditions.If(text, &facts{r, m, site}, m); {
	case ranOut:
		return schema.CauseTooCostly
	case !met:
		return schema.CauseUnmet
	}
	return schema.CauseNone
}

// facts implement condition.Facts. They see nothing in archived time, so a replica that has forgotten that gives the same answers as a voter.
type facts struct {
	reader state.Reader
	merge  *merge
	site   string
}

// slotsOf returns what an active booking holds in open time.
func (f *facts) slotsOf(booking string) []schema.Slot {
	row, _ := f.reader.Row(booking)
	f.merge.Charge(len(row.Slots), len(row.Slots))
	return slices.DeleteFunc(row.Slots, func(s schema.Slot) bool {
		return row.Status != schema.StatusActive || s.End <= f.reader.Season().Before
	})
}

func (f *facts) Stands(booking string) bool {
	return len(f.slotsOf(booking)) > 0
}

func (f *facts) Holds(booking, name string) bool {
	resource, _ := f.reader.Spelling(name)
	return slices.ContainsFunc(f.slotsOf(booking), func(s schema.Slot) bool { return s.Resource == resource })
}

// Free says what the list of free resources does at the plan's site.
func (f *facts) Free(name string, w schema.Window) bool {
	resource, _ := f.reader.Spelling(name)
	keptFrom := func(h *state.Hold) bool { return h.Site != f.site && f.merge.binds(h) }
	return w.Start >= f.reader.Season().Before && f.reader.Obstacle(resource, w, "") == schema.CauseNone &&
		!slices.ContainsFunc(f.reader.HoldsOn(resource, w), keptFrom)
}

func (f *facts) Units(incident, kind string, w schema.Window) int {
	if w.Start = max(w.Start, f.reader.Season().Before); w.End <= w.Start {
		return 0
	}
	units, looked := f.reader.Units(incident, kind, w, f.merge.budget.left/workPerLook)
	f.merge.Charge(workPerLook*looked, workPerLook*looked)
	return units
}
