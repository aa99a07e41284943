package booking

import (
	"cmp"
	"slices"

	"emberline/internal/state"
)

// workPerCheck is the cost of checking one resource against its calendar.
const workPerCheck = 2

// A merge looks for slots for one request's needs. It changes nothing in the state.
type merge struct {
	reader state.Reader
	self   string // the booking being amended, whose slots count as free
	slots  []state.Slot
	work   int // really done

	budget     budget
	conditions conditions
}

// fill takes the needs in order, all or none. It sets the outcome and the cause of res, and
// the slots of e.
func (m *merge) fill(r state.Reader, req *Request, res *state.Result, e *state.Effect) (work int) {
	m.reader, m.self, m.slots, m.work = r, req.Booking, e.Slots, 0
	m.budget = budgetFor(req.Needs)
	m.conditions.startWrite()
	res.Outcome = state.Booked
	for i := range req.Needs {
		cause, ok := m.fillNeed(&req.Needs[i])
		if !ok {
			res.Outcome, res.Cause, res.Need = state.Rejected, cause, uint8(i)
			break
		}
		// The first cause is reported, but a search that ran out of work must not go unsaid.
		if cause != res.Cause && (res.Cause == state.CauseNone || cause == state.CauseTooCostly) {
			res.Cause, res.Need = cause, uint8(i)
		}
	}
	e.Slots, m.reader = m.slots, nil
	return m.work
}

// fillNeed grants the first choice that passes the check. The cause is why the very first
// failed, unless a search ran out of work.
func (m *merge) fillNeed(n *Need) (cause state.Cause, ok bool) {
	if n.Resource != "" {
		cause = m.tryNamed(state.Slot{Resource: n.Resource, Window: n.Window})
		ok = cause == state.CauseNone
	}
	for i := range n.Else {
		f := &n.Else[i]
		if f.searches() {
			m.budget.searches--
		}
		if ok {
			continue
		}
		switch failure := m.tryFallback(n, f, i+1); failure {
		case state.CauseNone:
			ok = true
		case state.CauseTooCostly:
			cause = failure
		default:
			cause = cmp.Or(cause, state.CauseNoneNearby)
		}
	}
	return cause, ok
}

func (m *merge) tryFallback(n *Need, f *Fallback, choice int) state.Cause {
	w, ok := n.Shifted(f.Shift)
	if !ok {
		return state.CauseNoneNearby
	}
	slot := state.Slot{Resource: cmp.Or(f.Resource, n.Resource), Window: w, Choice: choice}
	if f.searches() {
		return m.search(f, slot)
	}
	return m.tryNamed(slot)
}

// tryNamed runs the dependency check, and grants the slot if it passes.
func (m *merge) tryNamed(slot state.Slot) state.Cause {
	m.work += workPerCheck
	if cause := m.reader.Obstacle(slot.Resource, slot.Window, m.self); cause != state.CauseNone {
		return cause
	}
	if m.hasTaken(slot.Resource, slot.Window) {
		return state.CauseOwnNeed
	}
	m.slots = append(m.slots, slot)
	return state.CauseNone
}

// hasTaken reports whether an earlier need of the request has part of a slot.
func (m *merge) hasTaken(resource string, w state.Window) bool {
	return slices.ContainsFunc(m.slots, func(s state.Slot) bool { return s.Overlaps(w) && s.Resource == resource })
}
