package booking

import (
	"cmp"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/fold"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// What a plan costs, in the units of WorkMax. Unlike another write it is charged for every check, since it may have far more.
const (
	workPerStep  = 60 // to decode it, and to make and apply its result
	workPerClaim = 4
	// overdraftMax is left for the checks of all alternatives, once their searches have run out.
	overdraftMax = WorkMax / 8
	slotsPerWork = 32 // of those that a trial has granted
)

// decide leaves the results of the chosen steps in rs.chosen. Like any write, a plan has no effect unless it gets all its ids.
func (planOp) decide(rs *Rules, r state.Reader, w *bayou.Write, req *Request, res *schema.Result) (work int) {
	for i := range req.Steps {
		if id := req.Steps[i].ID; MayRepeatArchived(r, w.ID, schema.CauseNone) || MayRepeatArchived(r, id, schema.CauseNone) {
			res.Cause = schema.CauseArchived
			return 0
		} else if r.Standing(id).Taken || r.IsForeign(id, res.By) {
			res.Cause, req.failed = schema.CauseIDTaken, uint8(i)
			return 0
		}
	}
	rs.chosen, work = rs.choose(r, w, req, res)
	return work
}

// choose finds the first alternative that can take effect, and returns the results of its steps. If there is none,
// the cause is that of the first step that has failed. The alternatives share a write's budget as its searches do.
func (rs *Rules) choose(r state.Reader, w *bayou.Write, req *Request, res *schema.Result) (results []schema.Result, work int) {
	m, count := &rs.merge, len(req.Conditions)
	defer func() { m.trial = nil }()
	m.conditions.StartWrite()
	all := WorkMax - overdraftMax - workPerStep*len(req.Steps)
	left, reserve := all, all/2/count
	res.Cause = schema.CauseUnmet
	for tried, n := range req.inOrderOfTrial() {
		t := &trial{Reader: r, merge: m, overdraft: overdraftMax / count, slots: map[string][]trialSlot{}, rows: map[string]schema.Row{}}
		steps, from := req.alternative(n)
		for i := range steps {
			t.searches += budgetFor(steps[i].Needs).searches
		}
		share := left - (count-1-tried)*reserve
		m.trial, m.work, m.budget = t, 0, budget{left: share, reserve: share / 2 / max(t.searches, 1)}

		cause, failed := m.test(r, req.Conditions[n], req.Site), 0
		if t.work = m.work; cause == schema.CauseNone {
			results, cause = t.run(rs, w, steps)
			failed = len(results)
		}
		if work, left = work+t.work, left-share+max(m.budget.left, 0); cause == schema.CauseNone {
			res.Outcome, res.Cause, res.Need = schema.Applied, schema.CauseNone, uint8(n)
			return results, work
		} else if i := firstSuperseded(r, w, steps); i >= 0 {
			res.Cause, req.failed = schema.CauseSuperseded, uint8(from+i)
			break
		} else if cause == schema.CauseForgotten { // so the view can't tell whether a later alternative gets its turn
			res.Cause, req.failed = cause, uint8(from+failed)
			return nil, work
		} else if res.Cause == schema.CauseUnmet && cause != schema.CauseUnmet {
			res.Cause, req.failed = cause, uint8(from+failed)
		}
	}
	return nil, work
}

// firstSuperseded returns the first step whose booking its author has changed again, or -1. An alternative
// that fails with such a step rejects its plan, since the next one could undo that later change.
func firstSuperseded(r state.Reader, w *bayou.Write, steps []Step) int {
	for i := range steps {
		s := &steps[i]
		if !s.keepsPast || !s.Op.IsEdit() {
			continue
		}
		lostTo := s.amends() | Parts(flagIf(s.Op == Release, byte(slotsPart))|flagIf(len(s.Needs) > 0, byte(releasedPart)))
		row, _ := r.Row(s.Booking)
		if superseded(r, stepWrite(w, s), &s.Request)&lostTo != 0 || row.Status == schema.StatusCancelled && schema.CountedBefore(s.orderID, row.Version) {
			return i
		}
	}
	return -1
}

// inOrderOfTrial returns the numbers of the alternatives. With keep, the one that was shown comes first.
func (r *Request) inOrderOfTrial() (order []int) {
	shown, ok := r.ShownAlternative(func(s *Step) *Shown { return &s.Shown })
	if ok = ok && r.Keep; ok {
		order = append(order, shown)
	}
	for n := range r.Conditions {
		if !ok || n != shown {
			order = append(order, n)
		}
	}
	return order
}

// ShownAlternative returns the alternative that has taken effect by one of the answers which the steps record.
func (r *Request) ShownAlternative(answer func(*Step) *Shown) (n int, ok bool) {
	for i := range r.Steps {
		if s := &r.Steps[i]; answer(s).granted(s.Op) {
			return s.Alternative, true
		}
	}
	return 0, false
}

// A trial is the state as the steps of one alternative see it: without what any of them gives up, and with what the earlier ones have got.
type trial struct {
	state.Reader
	merge     *merge
	overdraft int
	searches  int // of the step at hand and the later ones
	work      int

	rows   map[string]schema.Row  // that steps have left
	hidden []string               // the bookings whose slots in the state don't count, in order
	slots  map[string][]trialSlot // by resource, what those and the new ones have
}

type trialSlot struct {
	booking string
	schema.Window
}

// run decides the steps in order, and returns the results of those before the first that fails.
func (t *trial) run(rs *Rules, w *bayou.Write, steps []Step) (results []schema.Result, cause schema.Cause) {
	var late schema.Minute
	for i := range steps {
		late = max(late, steps[i].late)
	}
	for i := range steps {
		setIf(&steps[i].late, late, steps[i].Op != Book && !steps[i].corrects())                                                   // its edits all take effect at one moment
		if row, _ := t.Row(steps[i].Booking); row.Status == schema.StatusActive || len(row.Slots) > 0 && len(steps[i].Needs) > 0 { // see amendEnded
			t.hide(row.ID)
			t.grant(row.ID, steps[i].retains(row.Slots, t.Season().Before))
		}
	}
	results = make([]schema.Result, len(steps))
	for i := range steps {
		s, res := &steps[i], &results[i]
		*res = schema.Result{Outcome: schema.Rejected, By: s.By.Name, At: rs.now}
		if t.isOverdrawn() {
			return results[:i], schema.CauseTooCostly
		}
		work := rs.decide(t, stepWrite(w, s), &s.Request, res)
		t.work += work
		t.charge(s.looked / latestPerWork)
		if s.looked = 0; res.Outcome == schema.Rejected {
			return results[:i], res.Cause
		} else if !t.take(s, res) {
			return results[:i], schema.CauseHeld
		}
		t.searches -= budgetFor(s.Needs).searches
	}
	if i := t.firstFilled(steps); i >= 0 {
		return results[:i], schema.CauseFilled
	} else if i = t.firstOverLimit(steps); i >= 0 {
		return results[:i], schema.CauseOverLimit
	}
	return results, schema.CauseNone
}

// Rival implements state.Reader. A later step may yet end the rival, so firstFilled looks for those once all have run.
func (*trial) Rival(*schema.Row, bool) (booking string, fills bool) { return "", false }

// firstFilled returns the first step that has given its booking a request which another fills, or -1.
func (t *trial) firstFilled(steps []Step) int {
	fillers := map[string]int{}
	for _, row := range t.rows {
		if row.Status == schema.StatusActive && !t.Season().Archives(row.Slots) {
			fillers[row.RequestKey()]++
		}
	}
	return slices.IndexFunc(steps, func(s Step) bool {
		row := t.rows[cmp.Or(s.Booking, s.ID)]
		if was, _ := t.Reader.Row(s.Booking); row.Status != schema.StatusActive || was.Status == schema.StatusActive && was.Incident == row.Incident {
			return false
		}
		isFilled := func(own int) bool {
			rival, fills := t.Reader.Rival(&row, s.storesRequests())
			_, changed := t.rows[rival]
			return fills && !changed || fillers[row.RequestKey()] > own
		}
		if filled := isFilled(1); filled || s.meant == nil || fold.Same(s.meant.Incident, row.Incident) {
			return filled
		}
		row.Incident = s.meant.Incident // where its request has been so far
		return isFilled(0)
	})
}

func stepWrite(plan *bayou.Write, s *Step) *bayou.Write {
	return &bayou.Write{Name: plan.Name, Stamp: plan.Stamp, ID: s.ID}
}

// retains returns what an edit does not give up of its booking's slots. That is its worked time, and what an amend asks for again.
func (r *Request) retains(held []schema.Slot, archived schema.Minute) []schema.Slot {
	if r.Op == Amend && len(r.Needs) == 0 {
		return held
	}
	kept := r.worked(held, r.changesFrom(archived))
	for _, h := range held {
		for i := range r.Needs {
			if n := &r.Needs[i]; n.Resource == h.Resource && n.Overlaps(h.Window) {
				kept = append(kept, schema.Slot{Resource: h.Resource, Window: schema.Window{Start: max(n.Start, h.Start), End: min(n.End, h.End)}})
			}
		}
	}
	return kept
}

// take adds the rows of a step's result. It reports false if one has a slot that an earlier step was given, since
// that was to be given up: the time that is over, or all that a superseded amend had.
func (t *trial) take(s *Step, res *schema.Result) bool {
	for i := range res.Effects {
		e := &res.Effects[i]
		if e.Kind != schema.PutBooking {
			continue
		}
		row := e.Row(s.ID, res.By)
		if slices.ContainsFunc(row.Slots, func(slot schema.Slot) bool { return t.hasGiven(slot.Resource, slot.Window, row.ID, nil) }) {
			return false
		}
		if had, _ := t.Row(row.ID); row.ID != s.ID {
			t.hide(row.ID)
			for _, slot := range had.Slots {
				t.charge(len(t.slots[slot.Resource]) / slotsPerWork)
				t.slots[slot.Resource] = slices.DeleteFunc(t.slots[slot.Resource], func(o trialSlot) bool { return o.booking == row.ID })
			}
		}
		t.rows[row.ID] = row
		t.grant(row.ID, row.Slots)
	}
	return true
}

func (t *trial) hide(booking string) {
	if at, found := slices.BinarySearch(t.hidden, booking); !found {
		t.hidden = slices.Insert(t.hidden, at, booking)
	}
}

func (t *trial) grant(booking string, slots []schema.Slot) {
	for _, s := range slots {
		t.slots[s.Resource] = append(t.slots[s.Resource], trialSlot{booking, s.Window})
	}
}

func (t *trial) charge(cost int) { t.merge.budget.left, t.work = t.merge.budget.left-cost, t.work+cost }

func (t *trial) isOverdrawn() bool { return t.merge.budget.left < -t.overdraft }

// hasGiven reports whether part of a slot is another booking's by the steps alone. It is false without a trial.
func (t *trial) hasGiven(resource string, w schema.Window, except string, also []string) bool {
	if t == nil {
		return false
	}
	t.charge(1 + len(t.slots[resource])/slotsPerWork)
	return slices.ContainsFunc(t.slots[resource], func(s trialSlot) bool {
		return s.Overlaps(w) && s.booking != except && !slices.Contains(also, s.booking)
	})
}

// Row implements state.Reader.
func (t *trial) Row(id string) (schema.Row, bool) {
	if row, ok := t.rows[id]; ok || id == "" {
		return row, ok
	}
	return t.Reader.Row(id)
}

// Obstacle implements state.Reader.
func (t *trial) Obstacle(resource string, w schema.Window, except string) schema.Cause {
	if t.merge.budget.left -= workPerCheck; t.isOverdrawn() {
		return schema.CauseTooCostly
	}
	cause := t.Reader.Obstacle(resource, w, except)
	if cause == schema.CauseHeld && len(t.hidden) > 0 && !t.stillClaimed(resource, w, except, nil) {
		cause = schema.CauseNone
	}
	if cause == schema.CauseNone && t.hasGiven(resource, w, except, nil) {
		cause = schema.CauseHeld
	}
	return cause
}

// Claimed implements state.Reader.
func (t *trial) Claimed(resource string, w schema.Window, except string, also []string) bool {
	return t.stillClaimed(resource, w, except, also) || t.hasGiven(resource, w, except, also)
}

// stillClaimed is Claimed for the bookings that no step is about.
func (t *trial) stillClaimed(resource string, w schema.Window, except string, also []string) bool {
	counts := func(c state.Claim) bool {
		_, hidden := slices.BinarySearch(t.hidden, c.Booking)
		return !hidden && c.Booking != except && !slices.Contains(also, c.Booking)
	}
	for limit := 2; ; limit *= 4 {
		claims := t.Claims(resource, w, limit)
		t.charge(workPerCheck + workPerClaim*len(claims))
		if other := slices.ContainsFunc(claims, counts); other || len(claims) < limit {
			return other
		}
	}
}

// extraPerPlace is what a search costs more, since it must look at who has each resource.
func (t *trial) extraPerPlace() int {
	if t == nil || len(t.hidden) == 0 {
		return 0
	}
	return workPerCheck + len(t.hidden)/(4*slotsPerWork)
}

// Search implements state.Reader, except that it may yield what hasGiven is true of.
func (t *trial) Search(q state.Query) *state.Search {
	t.charge(len(t.hidden))
	q.Also = slices.Concat(q.Also, t.hidden)
	return t.Reader.Search(q)
}
