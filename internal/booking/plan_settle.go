package booking

import (
	"cmp"
	"slices"
	"sync"

	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/state"
	"emberline/internal/state/idfilter"
)

// settle adds to the result of a plan those of all its steps, whatever has become of the plan. A step that has not taken
// effect is rejected like any write, or has lost its id like any, and so its owner is told by the same rules. First is as in Repeat.
func (rs *Rules) settle(r state.Reader, w *bayou.Write, req *Request, res *schema.Result, first func() string) (work int) {
	if res.Outcome == schema.Rejected && MayRepeatArchived(r, w.ID, res.Cause) {
		res.Cause = schema.CauseArchived
	}
	results := rs.outcomesOfSteps(r, w, req, res)
	contested := rs.contestedBySteps(r, w, req, res, &work)
	firsts := sync.OnceValue(func() []schema.StepResult { return schema.StepsOf(first()) })
	speakers := req.speakers(func(i int) bool {
		// A pending retry is compared with no result, so it needn't know what a replica with a base may have forgotten.
		return tookEffect(r, req.Steps[i].ID, &results[i]) && !(results[i].Outcome.Repeats() && req.Steps[i].Answer().Pending)
	})
	wanted, siblings := req.wantedAlternative(res), sync.OnceValue(req.stepHashes)
	for i := range req.Steps {
		s, step := &req.Steps[i], &results[i]
		if !step.Outcome.Repeats() {
			work += rs.conclude(r, stepWrite(w, s), &s.Request, speakers[i], step)
			loses := s.Op == Amend && step.Outcome == schema.Rejected && len(s.Shown.Slots) > 0 && s.storesRequests()
			if s.Alternative == wanted && (s.Op == Book || loses) {
				s.misjudged = req.misjudged
				rs.editRequests(r, stepWrite(w, s), &s.Request, step, res.Cause)
				rs.merge.revised = rs.merge.revised || loses
			} else if loses && res.Outcome == schema.Applied {
				chosen, _ := req.alternative(int(res.Need))
				rs.cutShort(stepWrite(w, s), &s.Request, step, chosen)
			}
			if slots := contested[s.ID]; len(slots) > 0 && !schema.SameSlots(slots, step.Slots()) {
				step.Add(schema.Contest).Slots = slots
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

	if res.Outcome == schema.Rejected && res.Cause != schema.CauseUnmet {
		res.SetFailedStep(req.failed)
	}
	addSteps(req, res, results)
	if res.Outcome != schema.Applied && len(res.Encode()) > schema.PlanResultMax { // one that has taken effect is rejected for its size
		for i := range results {
			abridge(r, &results[i])
		}
		addSteps(req, res, results)
	}
	return work + workPerStep*len(req.Steps)
}

func addSteps(req *Request, res *schema.Result, results []schema.Result) {
	res.Effects = res.Effects[:0]
	for i := range results {
		res.AddStep(req.Steps[i].ID, results[i].Encode())
	}
}

func resultOfStep(steps []schema.StepResult, id string) string {
	if i := slices.IndexFunc(steps, func(s schema.StepResult) bool { return s.ID == id }); i >= 0 {
		return steps[i].Result
	}
	return ""
}

// outcomesOfSteps returns a result for each step. Only those of the chosen ones have any effects yet.
func (rs *Rules) outcomesOfSteps(r state.Reader, w *bayou.Write, req *Request, res *schema.Result) []schema.Result {
	cause := schema.CauseNotChosen
	if c := res.Cause; c == schema.CauseTokenRevoked || c == schema.CauseReplicaRevoked || c == schema.CauseNoRights || c == schema.CauseForgotten {
		cause = c
	}
	plan, _ := r.Lookup(w.ID)
	again := res.Outcome == schema.Duplicate || MayRepeatArchived(r, w.ID, res.Cause)
	results := make([]schema.Result, len(req.Steps))
	for i := range results {
		step, id := &results[i], req.Steps[i].ID
		*step = schema.Result{Outcome: schema.Conflict, By: res.By, At: res.At}
		switch known, taken := r.Lookup(id); {
		case taken && again && r.Forgot(w.ID) != idfilter.No && known.Commit <= r.Base(): // or else another write has taken the id
			step.Outcome, step.Cause = schema.Duplicate, schema.CauseForgotten
		case taken && again && known.Place() == plan.Place():
			step.Outcome = schema.Duplicate
		case taken:
		default:
			if step.Cause = rs.withholdsID(r, id, w.Body); step.Cause == schema.CauseNone {
				step.Outcome, step.Cause = schema.Rejected, cause
			}
			if s := &req.Steps[i].Request; step.Cause == schema.CauseNotChosen && s.keepsPast && s.IfVersion != "" {
				row, known := r.Row(s.Booking)
				if known && r.Standing(row.ID).Unfilled { // a lost part has its booking in the place of a version
					row.Version, rs.merge.revised = row.ID, true
				}
				setIf(&step.Cause, schema.CauseChanged, known && rs.changed(r, &row, s)) // or else an edit that names this step would pass its guard
				setIf(&step.Cause, schema.CauseForgotten, turnsOnForgotten(r, s))
			}
		}
	}
	if res.Outcome == schema.Applied {
		_, from := req.alternative(int(res.Need))
		copy(results[from:], rs.chosen)
	}
	return results
}

func (r *Request) stepHashes() (hashes []uint32) {
	for i := range r.Steps {
		hashes = append(hashes, schema.NameHash(r.Steps[i].ID))
	}
	return hashes
}

// tookEffect reports whether a step has, in this copy of its plan or in the first. The state keeps the author of a rejected edit alone.
func tookEffect(r state.Reader, id string, res *schema.Result) bool {
	return res.Outcome == schema.Booked || res.Outcome == schema.Applied || res.Outcome == schema.Duplicate && r.Standing(id).Owner == ""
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
func (rs *Rules) contestedBySteps(r state.Reader, w *bayou.Write, req *Request, res *schema.Result, work *int) (slots map[string][]schema.Slot) {
	m := &rs.merge
	if m.presumes && !m.offer.choosing {
		otherwise, unchanged := schema.Result{By: res.By}, *req
		m.doubting, slots = true, map[string][]schema.Slot{}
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
func abridge(r state.Reader, res *schema.Result) {
	res.Effects = slices.DeleteFunc(res.Effects, func(e schema.Effect) bool { return e.Kind != schema.PutNotice && !e.Changed })
	for i := range res.Effects {
		if n := &res.Effects[i].Notice; res.Effects[i].Kind == schema.PutNotice {
			if n.Kind == schema.Unchanged {
				n.Kind, n.Cause = schema.Amended, schema.CauseTooLarge
			}
			n.Answers, n.Awaited, n.Asked = []schema.Answer{{Says: schema.SaysUnknown, Until: schema.MinuteMax, Own: true}}, nil, nil
		}
	}
	if res.Given = (schema.Credentials{}); r.IsTentative() && r.HoldCount() > 0 {
		res.Add(schema.Doubt)
	}
}
