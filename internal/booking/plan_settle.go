package booking

import (
	"cmp"
	"slices"
	"sync"

	"emberline/internal/bayou"
	"emberline/internal/state"
)

// settle adds to the result of a plan those of all its steps, whatever has become of the plan. A step that has not taken
// effect is rejected like any write, or has lost its id like any, and so its owner is told by the same rules. First is as in Repeat.
func (rs *Rules) settle(r state.Reader, w *bayou.Write, req *Request, res *state.Result, first func() string) (work int) {
	if res.Outcome == state.Rejected && MayRepeatArchived(r, w.ID, res.Cause) {
		res.Cause = state.CauseArchived
	}
	results := rs.outcomesOfSteps(r, w, req, res)
	contested := rs.contestedBySteps(r, w, req, res, &work)
	firsts := sync.OnceValue(func() []state.StepResult { return state.StepsOf(first()) })
	speakers := req.speakers(func(i int) bool {
		// A pending retry is compared with no result, so it needn't know what a replica with a base may have forgotten.
		return tookEffect(r, req.Steps[i].ID, &results[i]) && !(results[i].Outcome.Repeats() && req.Steps[i].Answer().Pending)
	})
	wanted, siblings := req.wantedAlternative(res), sync.OnceValue(req.stepHashes)
	for i := range req.Steps {
		s, step := &req.Steps[i], &results[i]
		if !step.Outcome.Repeats() {
			work += rs.conclude(r, stepWrite(w, s), &s.Request, speakers[i], step)
			loses := s.Op == Amend && step.Outcome == state.Rejected && len(s.Shown.Slots) > 0 && s.storesRequests()
			if s.Alternative == wanted && (s.Op == Book || loses) {
				s.misjudged = req.misjudged
				rs.editRequests(r, stepWrite(w, s), &s.Request, step, res.Cause)
				rs.merge.revised = rs.merge.revised || loses
			} else if loses && res.Outcome == state.Applied {
				chosen, _ := req.alternative(int(res.Need))
				rs.cutShort(stepWrite(w, s), &s.Request, step, chosen)
			}
			if slots := contested[s.ID]; len(slots) > 0 && !state.SameSlots(slots, step.Slots()) {
				step.Add(state.Contest).Slots = slots
			}
			continue
		}
		var firstOfStep func() string
		if first != nil {
			firstOfStep = func() string { return resultOfStep(firsts(), s.ID) }
		}
		if speakers[i] != nil && speakers[i].Answer().Pending && rs.Level(r) >= 4 {
			speakers[i] = new(*speakers[i])
			speakers[i].siblings = siblings()
		}
		concludeRepeat(r, stepWrite(w, s), &s.Request, speakers[i], step, firstOfStep)
	}

	if res.Outcome == state.Rejected && res.Cause != state.CauseUnmet {
		res.SetFailedStep(req.failed)
	}
	addSteps(req, res, results)
	if res.Outcome != state.Applied && len(res.Encode()) > state.PlanResultMax { // one that has taken effect is rejected for its size
		for i := range results {
			abridge(r, &results[i])
		}
		addSteps(req, res, results)
	}
	return work + workPerStep*len(req.Steps)
}

func addSteps(req *Request, res *state.Result, results []state.Result) {
	res.Effects = res.Effects[:0]
	for i := range results {
		res.AddStep(req.Steps[i].ID, results[i].Encode())
	}
}

func resultOfStep(steps []state.StepResult, id string) string {
	if i := slices.IndexFunc(steps, func(s state.StepResult) bool { return s.ID == id }); i >= 0 {
		return steps[i].Result
	}
	return ""
}

// outcomesOfSteps returns a result for each step. Only those of the chosen ones have any effects yet.
func (rs *Rules) outcomesOfSteps(r state.Reader, w *bayou.Write, req *Request, res *state.Result) []state.Result {
	cause := state.CauseNotChosen
	if c := res.Cause; c == state.CauseTokenRevoked || c == state.CauseReplicaRevoked || c == state.CauseNoRights || c == state.CauseForgotten {
		cause = c
	}
	plan, _ := r.Lookup(w.ID)
	again := res.Outcome == state.Duplicate || MayRepeatArchived(r, w.ID, res.Cause)
	results := make([]state.Result, len(req.Steps))
	for i := range results {
		step, id := &results[i], req.Steps[i].ID
		*step = state.Result{Outcome: state.Conflict, By: res.By, At: res.At}
		switch known, taken := r.Lookup(id); {
		case taken && again && r.Forgot(w.ID) != state.No && known.Commit <= r.Base(): // or else another write has taken the id
			step.Outcome, step.Cause = state.Duplicate, state.CauseForgotten
		case taken && again && known.Place() == plan.Place():
			step.Outcome = state.Duplicate
		case taken:
		default:
			if step.Cause = rs.withholdsID(r, id, w.Body); step.Cause == state.CauseNone {
				step.Outcome, step.Cause = state.Rejected, cause
			}
			if s := &req.Steps[i].Request; step.Cause == state.CauseNotChosen && s.keepsPast && s.IfVersion != "" {
				row, known := r.Row(s.Booking)
				if known && r.Standing(row.ID).Unfilled { // a lost part has its booking in the place of a version
					row.Version, rs.merge.revised = row.ID, true
				}
				setIf(&step.Cause, state.CauseChanged, known && rs.changed(r, &row, s)) // or else an edit that names this step would pass its guard
				setIf(&step.Cause, state.CauseForgotten, turnsOnForgotten(r, s))
			}
		}
	}
	if res.Outcome == state.Applied {
		_, from := req.alternative(int(res.Need))
		copy(results[from:], rs.chosen)
	}
	return results
}

func (r *Request) stepHashes() (hashes []uint32) {
	for i := range r.Steps {
		hashes = append(hashes, state.NameHash(r.Steps[i].ID))
	}
	return hashes
}

// tookEffect reports whether a step has, in this copy of its plan or in the first. The state keeps the author of a rejected edit alone.
func tookEffect(r state.Reader, id string, res *state.Result) bool {
	return res.Outcome == state.Booked || res.Outcome == state.Applied || res.Outcome == state.Duplicate && r.Standing(id).Owner == ""
}

// speakers returns the request whose answer each step's result is to record, or nil.
//
// A copy gives one answer about a booking, however many of its alternatives edit that. It is the answer of the step that was
// shown, and is compared with the result of the step that has taken effect. So a booking that either would cancel is no change.
func (r *Request) speakers(tookEffect func(i int) bool) []*Request {
	type pair struct{ shown, done int } // one more than the index of each
	pairs, speakers := map[string]pair{}, make([]*Request, len(r.Steps))
	for i := range r.Steps {
		s := &r.Steps[i]
		p := pairs[cmp.Or(s.Booking, s.ID)]
		setIf(&p.shown, i+1, s.Answer().granted(s.Op))
		setIf(&p.done, i+1, tookEffect(i))
		pairs[cmp.Or(s.Booking, s.ID)] = p
	}
	for i := range r.Steps {
		booking := cmp.Or(r.Steps[i].Booking, r.Steps[i].ID)
		p, ok := pairs[booking]
		if !ok {
			continue
		}
		delete(pairs, booking)
		shown, done := cmp.Or(p.shown, p.done, i+1)-1, cmp.Or(p.done, p.shown, i+1)-1
		if speakers[done] = &r.Steps[shown].Request; shown != done {
			speakers[done] = new(r.Steps[shown].Request)
			speakers[done].instead = &r.Steps[done].Request
		}
	}
	return speakers
}

// labelsDiffer reports whether the step that has taken effect in the place of this one gives other labels. No answer shows those.
func (r *Request) labelsDiffer() bool {
	o := r.instead
	return o != nil && (o.For != r.For || o.Sets != r.Sets || o.Crew != r.Crew || o.Incident != r.Incident || o.Note != r.Note)
}

// contestedBySteps is merge.contest for a plan. It returns the slots by the ids of their steps.
func (rs *Rules) contestedBySteps(r state.Reader, w *bayou.Write, req *Request, res *state.Result, work *int) (slots map[string][]state.Slot) {
	m := &rs.merge
	if m.presumes && !m.offer.choosing {
		otherwise, unchanged := state.Result{By: res.By}, *req
		m.doubting, slots = true, map[string][]state.Slot{}
		results, more := rs.choose(r, w, &unchanged, &otherwise)
		steps, _ := req.alternative(int(otherwise.Need))
		for i := range results {
			slots[steps[i].ID] = results[i].Slots()
		}
		*work += more
	}
	m.doubting, m.presumes = false, false
	return slots
}

// abridge cuts down the result of a step that has changed no booking, so that those of any plan fit together. It restates
// no row, and each notice has the one answer "unknown", which lists its booking whatever the others were.
func abridge(r state.Reader, res *state.Result) {
	res.Effects = slices.DeleteFunc(res.Effects, func(e state.Effect) bool { return e.Kind != state.PutNotice && !e.Changed })
	for i := range res.Effects {
		if n := &res.Effects[i].Notice; res.Effects[i].Kind == state.PutNotice {
			if n.Kind == state.Unchanged {
				n.Kind, n.Cause = state.Amended, state.CauseTooLarge
			}
			n.Answers, n.Awaited, n.Asked = []state.Answer{{Says: state.SaysUnknown, Until: state.MinuteMax, Own: true}}, nil, nil
		}
	}
	if res.Given = (state.Credentials{}); r.IsTentative() && r.HoldCount() > 0 {
		res.Add(state.Doubt)
	}
}
