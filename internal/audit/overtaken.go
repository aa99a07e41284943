package audit

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"emberline/client"
	"emberline/internal/fold"
)

// fitOvertaken is fit for a book or an amend that has counted only until a later write; see spec/edits.md.
// Its result has all the booking's slots, so an amend is checked only if those before it are known.
func (c *checker) fitOvertaken(e client.Entry) error {
	var allowed []client.Slot
	if e.Shown != nil {
		allowed = slices.Clone(e.Shown.Slots)
	}
	switch w := e.Write; {
	case w.Book != nil:
		if len(allowed) == 0 {
			for _, n := range w.Book.Needs {
				allowed = append(allowed, client.Slot{Resource: n.Resource, Start: n.Start, End: n.End})
			}
		}
		over := e.CommittedAt.Add(time.Minute)
		if slices.ContainsFunc(e.Result.Slots, func(s client.Slot) bool { return s.End.After(over) }) {
			return fmt.Errorf("was cancelled before it came, but has time after %v", over)
		}
	case w.Amend != nil:
		held, known := c.held[w.Amend.Booking]
		if !known {
			return nil
		} else if allowed = append(allowed, held...); e.Shown != nil {
			allowed = append(allowed, e.Shown.Unsettled...)
		}
		for _, s := range e.Result.Slots {
			allowed = append(allowed, reachOf(w.Amend.Needs, s.Resource)...)
		}
	}
	for _, s := range e.Result.Slots {
		if !liesWithin(s, allowed) {
			return fmt.Errorf("has %v, which it didn't ask for and its booking didn't have", s)
		}
	}
	return nil
}

// mayOnlyRelabel reports whether an amend can have set labels and left its booking these slots, as when a later edit has superseded its needs.
func (c *checker) mayOnlyRelabel(op *client.Amend, slots []client.Slot) bool {
	held, known := c.held[op.Booking]
	relabels := op.For != "" || op.Crew != nil || op.Incident != nil || op.Note != nil
	return relabels && (!known || slices.EqualFunc(held, slots, sameSlot))
}

// reachOf returns the stretches within which some needs could get a resource.
func reachOf(needs []client.Need, resource string) (reach []client.Slot) {
	for _, n := range needs {
		for _, f := range append([]client.Fallback{{}}, n.Else...) {
			first, last := time.Duration(f.ShiftMinutes)*time.Minute, time.Duration(cmp.Or(f.UntilMinutes, f.ShiftMinutes))*time.Minute
			if f.Kind != "" || fold.Same(resource, cmp.Or(f.Resource, n.Resource)) {
				reach = append(reach, client.Slot{Resource: resource, Start: n.Start.Add(min(first, last)), End: n.End.Add(max(first, last))})
			}
		}
	}
	return reach
}

// liesWithin reports whether some slots together have every minute of s.
func liesWithin(s client.Slot, slots []client.Slot) bool {
	for s.Start.Before(s.End) {
		i := slices.IndexFunc(slots, func(o client.Slot) bool {
			return !o.Start.After(s.Start) && o.End.After(s.Start) && fold.Same(o.Resource, s.Resource)
		})
		if i < 0 {
			return false
		}
		s.Start = slots[i].End
	}
	return true
}
