package booking

import (
	"cmp"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// A plan is answered as a cancel is: applied, rejected or pending. Each step records its own answer besides, as if it were a write.

// withResults reports whether a result has one for each step of the request, and whether fits is true of all those.
func (r *Request) withResults(res *schema.Result, fits func(i int, step *schema.Result) bool) bool {
	if r.Op != Plan {
		return true
	}
	steps := res.Steps()
	ok := len(steps) == len(r.Steps)
	var step schema.Result
	for i := 0; i < len(steps) && ok; i++ {
		ok = steps[i].ID == r.Steps[i].ID && step.Decode(steps[i].Result) == nil && fits(i, &step)
	}
	return ok
}

// isAnsweredWith reports whether the answer that the copy records has the outcomes and the slots of a result.
func (r *Request) isAnsweredWith(res *schema.Result) bool {
	return r.Answer().is(r.Op, res) && r.withResults(res, func(i int, step *schema.Result) bool { return r.Steps[i].isAnsweredWith(step) })
}

// recordSteps is the rest of record for a plan. It reports false if the answers would make the copy or its ticket too large.
func (r *Request) recordSteps(view state.Reader, name bayou.Name, res *schema.Result, setting Setting) bool {
	recorded := r.withResults(res, func(i int, step *schema.Result) bool {
		s := &r.Steps[i]
		return !MayRepeatArchived(view, s.ID, step.Cause) && s.record(view, name, step, setting)
	})
	return recorded && len(r.appendOfSteps(nil, isShown)) <= planShownMax && len(r.Encode())+answerOfBytesMax*len(r.Steps) <= r.acceptedMax()
}

// answerOfBytesMax is what offerAgain may add to a step after that.
const answerOfBytesMax = 24

// sameAnswers is sameAnswer for each booking that a plan is about. It reports whether all have one.
func (r *Request) sameAnswers(view state.Reader, res *schema.Result, firstCopy *bayou.Write) (names map[string]schema.Position, all bool) {
	var copied Request
	if firstCopy != nil && (copied.Decode(firstCopy.Body) != nil || !copied.isAnsweredWith(res)) {
		firstCopy = nil
	}
	steps, plan := res.Steps(), *r
	plan.setAnswer(Shown{})
	speakers := plan.speakers(func(i int) bool { return i < len(steps) && schema.OutcomeOf(steps[i].Result) <= schema.Applied })
	names, all = map[string]schema.Position{}, true
	complete := plan.withResults(res, func(i int, step *schema.Result) bool {
		if s := &plan.Steps[i]; speakers[i] != nil {
			var first *bayou.Write
			if firstCopy != nil && i < len(copied.Steps) {
				first = &bayou.Write{Name: firstCopy.Name, Body: copied.Steps[i].Encode()}
			}
			name, same := s.sameAnswer(view, s.ID, step, first)
			names[cmp.Or(s.Booking, s.ID)], all = name, all && same
		}
		return true
	})
	return names, all && complete
}

// shownSlots returns the slots that a request was shown, in all its steps if it is a plan.
func (r *Request) shownSlots() []schema.Slot {
	slots := slices.Clip(r.Shown.Slots)
	for i := range r.Steps {
		slots = append(slots, r.Steps[i].Shown.Slots...)
	}
	return slots
}

// planRestsOnKeep is RestsOnKeep for a plan, which may keep its alternative as well.
func (r *Request) planRestsOnKeep(view state.Reader) bool {
	m := merge{reader: view, req: r}
	n, _ := r.ShownAlternative(func(s *Step) *Shown { return &s.Shown })
	rests := r.Keep && n > 0 || slices.ContainsFunc(r.Steps, func(s Step) bool { return s.RestsOnKeep(view) })
	return rests && !r.Ticketed && !slices.ContainsFunc(r.shownSlots(), m.meetsOwnHold)
}

// Outgrew reports whether a copy now has a result that it doesn't record, and so wouldn't keep for a retry that is answered with it.
func (r *Request) Outgrew(view state.Reader, result string) bool {
	var res schema.Result
	if res.Decode(result) != nil {
		return false
	}
	now, same := *r, true
	take := func(r *Request, res *schema.Result) bool {
		answer := shownOf(r.Op, res)
		same = same && schema.SameSlots(r.Shown.Slots, answer.Slots) && r.Shown.granted(r.Op) == answer.granted(r.Op)
		r.Shown, r.Ticketed = answer, false
		return true
	}
	now.Steps = slices.Clone(r.Steps)
	take(&now, &res)
	now.withResults(&res, func(i int, step *schema.Result) bool { return take(&now.Steps[i].Request, step) })
	return !same && now.RestsOnKeep(view)
}
