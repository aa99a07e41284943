package booking

import (
	"cmp"
	"slices"

	"emberline/internal/fold"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// An amend's needs are filled only from its moment on. This file cuts them to that, and puts what
// they get together with the time that the booking has worked.

// refill is fill for an amend at PastLevel. The booking's slots are one for each need, and then the rest of its worked time.
// A need that is over has a slot only if it restates what was worked.
func (m *merge) refill(r state.Reader, req *Request, res *schema.Result) {
	row, _ := r.Row(req.Booking)
	cut := req.changesFrom(r.Season().Before)
	held := m.regain(r, req, &row, cut)

	open := &m.open
	needs, shown := open.Needs[:0], open.Shown.Slots[:0]
	*open = *req
	open.Needs = slices.DeleteFunc(append(needs, req.Needs...), func(n Need) bool { return n.End <= cut })
	open.Shown.Slots = req.shownFrom(shown, cut)
	setIf(&open.Shown.Cause, schema.CauseNone, open.Shown.Cause == schema.CausePast)
	if m.kept = nil; len(r.Limits()) > 0 {
		m.kept, open.begun = req.retains(held, r.Season().Before), req.hasBegun(row.Slots)
	}
	m.fillNeeds(r, open, res, held, cut)
	for i := 0; i <= int(res.Need) && len(open.Needs) > 0; i++ {
		if req.Needs[i].End <= cut {
			res.Need++
		}
	}
	if res.Outcome != schema.Booked {
		return
	}

	worked := req.worked(held, cut)
	if req.Rewrite && slices.ContainsFunc(m.slots, func(s schema.Slot) bool { return s.Choice != 0 }) {
		worked = without(before(held, max(cut, req.countsFrom())), m.slots) // a fallback corrects nothing
	}
	slots, differs := req.withWorked(m.slots, worked, cut)
	if m.slots = slots; differs >= 0 && res.Cause == schema.CauseNone {
		res.Cause, res.Need = schema.CausePast, uint8(differs)
	}
	if differs >= 0 && len(open.Needs) == 0 { // it would only end the booking, which is not what it asks for
		res.Outcome = schema.Rejected
	}
}

// withWorked puts the slots that the needs were granted from a minute on together with the worked time. A unit that goes on has one slot for both.
// It also returns the first need that asks for earlier time which was not worked, or -1.
func (r *Request) withWorked(granted, worked []schema.Slot, cut schema.Minute) (slots []schema.Slot, differs int) {
	differs = slices.IndexFunc(r.Needs, func(n Need) bool {
		return n.Start < cut && !liesWithin(schema.Slot{Resource: n.Resource, Window: schema.Window{Start: n.Start, End: min(n.End, cut)}}, worked)
	})
	if len(worked) == 0 {
		return granted, differs
	}
	rest := without(worked, granted)
	for _, n := range r.Needs {
		if restated := (schema.Slot{Resource: n.Resource, Window: n.Window}); n.End > cut {
			slots, granted = append(slots, granted[0]), granted[1:]
		} else if liesWithin(restated, rest) {
			slots, rest = append(slots, restated), without(rest, []schema.Slot{restated})
		}
	}
	for i := range slots {
		s := &slots[i]
		for s.End > cut {
			j := slices.IndexFunc(rest, func(w schema.Slot) bool { return w.Resource == s.Resource && w.End == s.Start })
			if j < 0 {
				break
			}
			s.Start = rest[j].Start
			rest = slices.Delete(rest, j, j+1)
		}
	}
	return append(slots, rest...), differs
}

// shownFrom appends the slot that was shown for each need which is not over at a minute, as it would be from then on.
// It appends nothing unless all have one.
func (r *Request) shownFrom(slots []schema.Slot, cut schema.Minute) []schema.Slot {
	shown, made := r.Shown.Slots, r.firstMade()
	for i := range r.Needs {
		n := &r.Needs[i]
		var slot schema.Slot
		var ok bool
		if len(shown) > 0 && (n.End > made || shown[0].End <= made || r.Rewrite) {
			slot, ok = n.whole(shown[0])
		}
		if ok {
			if slot.Choice != 0 { // it has no time that was over when it was chosen
				slot.Start = max(slot.Start, r.believed(shown[0].Start))
			}
			slot, ok = from(slot, cut)
			shown = shown[1:]
		}
		if n.End > cut && !ok {
			return slots[:0]
		} else if n.End > cut {
			slots = append(slots, slot)
		}
	}
	return slots
}

// whole returns the choice of the need that a slot stands for, whatever the slot's start.
func (n *Need) whole(s schema.Slot) (schema.Slot, bool) {
	s.Start = s.End - 1
	p, ok := n.Pick(s)
	choice, _ := n.Slot(p)
	s.Start = choice.Start
	return s, ok
}

// couldRefill reports whether refill could give the request some slots, in some state and at some moment.
func (r *Request) couldRefill(slots []schema.Slot) bool {
	last := slices.MaxFunc(r.Needs, func(a, b Need) int { return cmp.Compare(a.End, b.End) }) // the others may be over
	return slices.ContainsFunc(slots[:min(len(slots), len(r.Needs))], func(s schema.Slot) bool {
		_, ok := last.whole(s)
		return ok || len(r.Needs) > 1 && s.Overlaps(last.Window) && fold.Same(s.Resource, last.Resource) // two needs may restate the same time
	})
}
