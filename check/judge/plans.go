package judge

import (
	"fmt"
	"slices"

	"check/record"
)

// This file has spec/plans.md. Each step is made a request with entries of its own, so that all other rules hold it as they do any write.

// gatherSteps gives each step of a plan its part of every answer.
func (j *judge) gatherSteps(plan *request) {
	for n, alternative := range plan.Plan {
		for _, w := range alternative.Do {
			step := j.newRequest(w, plan.sends[0].Call)
			step.plan, step.alternative = plan, n
			for _, s := range plan.sends {
				if s.result != nil {
					s.result = new(stepResult(*s.result, w.ID))
				}
				step.sends = append(step.sends, s)
			}
			plan.steps = append(plan.steps, step)
		}
	}
}

func stepResult(plan record.Result, id string) record.Result {
	if i := slices.IndexFunc(plan.Steps, func(r record.Result) bool { return r.ID == id }); i >= 0 {
		return plan.Steps[i]
	}
	result := record.Result{ID: id, State: plan.State, Commit: plan.Commit, Outcome: plan.Outcome}
	if plan.Outcome == "applied" || plan.Outcome == "rejected" {
		result.Outcome, result.Cause = "rejected", "not_chosen"
	}
	return result
}

// identifySteps also leaves the plan's Shown with only the steps that an answer has.
func (j *judge) identifySteps(e *entry) {
	var shown []record.Result
	for n, r := range e.request.steps {
		step := &entry{Entry: e.Entry, request: r}
		step.Result = stepResult(e.Result, r.ID)
		if e.Write != nil {
			step.Write = &r.Write
		}
		if e.Shown != nil && n < len(e.Shown.Steps) {
			if step.Shown = &e.Shown.Steps[n]; e.Shown.Outcome == "applied" && e.Shown.Alternative == r.alternative {
				shown = append(shown, *step.Shown)
			}
		}
		if j.owners[r.ID] == nil {
			j.owners[r.ID] = step
		}
		e.steps, r.entries = append(e.steps, step), append(r.entries, step)
	}
	for _, step := range e.steps {
		for _, other := range e.steps {
			if s := other.Shown; other.request.Booking() == step.request.Booking() && s != nil && (s.Outcome == "booked" || s.Outcome == "applied") {
				step.instead = s
			}
		}
	}
	if e.steps != nil && e.Shown != nil {
		e.Shown = new(*e.Shown)
		e.Shown.Steps = shown
	}
}

// entryOf gives the commit that a result names, or the step of that commit with the result's id.
func (j *judge) entryOf(result record.Result) *entry {
	e := j.at(result.Commit)
	for i := 0; e != nil && i < len(e.steps); i++ {
		if e.steps[i].Result.ID == result.ID {
			return e.steps[i]
		}
	}
	return e
}

func (e *entry) withSteps() []*entry { return append(slices.Clip(e.steps), e) }

func (e *entry) stepsOf(alternative int) []*entry {
	return slices.DeleteFunc(slices.Clone(e.steps), func(step *entry) bool { return step.request.alternative != alternative })
}

// replayPlan judges the first copy of a plan on the state before it, and applies its steps.
func (j *judge) replayPlan(e *entry) {
	for _, step := range e.steps {
		for _, other := range e.stepsOf(step.request.alternative) {
			step.delayed = max(step.delayed, j.world.delay(other))
		}
		d := j.ruling(step)
		step.leaves = d.remains()
		if b, lost := d.bookings[step.request.Booking()], d.earlier(step.request.Booking()); step.Result.Cause == "not_chosen" &&
			(b != nil && d.changed(b.now().by) || b == nil && lost != nil && lost.request.Book != nil && d.changed(lost)) {
			step.Result.Cause = "changed"
		}
	}
	if e.Write != nil {
		j.judgeRefusal(j.ruling(e))
		j.judgeChoice(e)
	}
	done := slices.DeleteFunc(slices.Clone(e.steps), func(step *entry) bool { return !step.tookEffect() })
	for _, step := range done {
		d := j.ruling(step)
		j.judgeLastWord(d)
		if slices.ContainsFunc(step.Result.Slots, func(s record.Slot) bool { return len(d.blockers(s)) > 0 }) {
			j.met["steps that took what another gave up"]++
			e.swaps = true
		}
	}
	for _, step := range done {
		j.world.apply(step)
	}
	for _, step := range done {
		for _, slot := range step.Result.Slots {
			j.expect(noDouble, len(j.world.inTheWay(slot)) <= 1, "commit %d gives %s the slot %v, which another holds", e.Commit, step.Result.ID, slot)
		}
	}
	j.met["plans "+e.Result.Outcome]++
	if e.Shown != nil && !e.Shown.Pending() && !sameOutcome(*e.Shown, e.Result) {
		j.met["plans that came out otherwise than shown"]++
	}
}

// judgeChoice sees that the first alternative which can take effect has done so.
func (j *judge) judgeChoice(e *entry) {
	r := e.request
	var order []int
	for n := range r.Plan {
		if r.Keep && e.Shown != nil && e.Shown.Outcome == "applied" && e.Shown.Alternative == n {
			order = slices.Insert(order, 0, n)
		} else if !e.stands() {
			order = append(order, n)
		}
	}
	wrong := func(why string) {
		e.fixedBy = []*promise{planRules}
		j.expect(planRules, why == "", "%s is %v, but %s. It was shown %v at %s, and is %v", r.ID, e.Result, why, e.Shown, e.Site, e.Write)
	}
	for _, n := range order {
		chosen, met := e.tookEffect() && e.Result.Alternative == n, r.Plan[n].Met(func(t record.Term) bool { return j.isTrue(t, e.Site) })
		if chosen && r.Plan[n].If != "" {
			j.expect(conditions, met, "%s is %v, though %s is false", r.ID, e.Result, r.Plan[n].If)
		}
		superseded := !chosen && slices.ContainsFunc(e.stepsOf(n), j.isSuperseded)
		if superseded && !met {
			j.judgeSuperseded(e)
			return
		} else if !chosen && !met {
			continue
		}
		switch failure, unsure := j.try(e.stepsOf(n), chosen); {
		case unsure:
			j.met["searches too close to call"]++
			e.failed = nil
			return
		case chosen:
			wrong(failure)
			return
		case failure == "":
			wrong(fmt.Sprint("alternative ", n, " could have taken effect"))
			return
		case superseded:
			j.judgeSuperseded(e)
			return
		case e.failed == nil:
			e.failed = e.stepsOf(n)
		}
	}
	if e.tookEffect() {
		wrong("it has no such alternative to try")
	} else if wrong(""); !e.stands() {
		j.expect(conditions, (e.Result.Cause == "unmet") == (e.failed == nil), "%s is %v; a condition was true: %v. It is %v", r.ID, e.Result, e.failed != nil, e.Write)
	}
}

// isSuperseded says whether a step's author has since changed some part of what it edits.
func (j *judge) isSuperseded(step *entry) bool {
	_, asked := step.request.edits()
	if b := j.world.bookings[step.request.Booking()]; b != nil && b.now().status != "active" {
		return asked != 0 && b.now().status == "cancelled" && countedBefore(step.request, b.now().by.request)
	}
	return j.world.notSuperseded(step) != asked
}

// judgeSuperseded takes a plan in which an alternative with such a step has failed.
func (j *judge) judgeSuperseded(e *entry) {
	e.failed, e.fixedBy = nil, []*promise{planRules}
	j.expect(planRules, !e.tookEffect() && e.Result.Cause == "superseded", "%s is %v, though a later edit supersedes a step. It is %v", e.request.ID, e.Result, e.Write)
}

// try says why an alternative may fail, or if it was chosen, why its steps can't have their results.
func (j *judge) try(steps []*entry, chosen bool) (failure string, unsure bool) {
	var rulings []*ruling
	left := map[string][]record.Slot{}
	for _, step := range steps {
		trial := *step
		if !chosen { // Where a mark may or may not have given a loss up, the rules go by this.
			trial.Result.Cause = "unknown_booking"
		}
		d := j.ruling(&trial)
		d.left, left[d.request.Booking()] = left, d.notGivenUp()
		rulings = append(rulings, d)
	}
	var taken []record.Slot
	for _, d := range rulings {
		allowed := d.allowed()
		if d.unsure {
			return "", true
		}
		if chosen && (!d.tookEffect() || !d.among(allowed)) || !chosen && slices.ContainsFunc(allowed, func(r record.Result) bool { return r.Outcome == "rejected" }) {
			return fmt.Sprintf("the rules give its step %s %v", d.request.ID, allowed), false
		}
		if !chosen {
			d.Result = allowed[0]
		}
		holds := d.Result.Slots
		if d.request.Cancel != nil {
			holds = d.notGivenUp()
		}
		if clash(holds, taken) {
			return "another step has taken what " + d.request.ID + " keeps", false
		}
		left[d.request.Booking()], taken = holds, append(taken, holds...)
	}
	filled := map[requestKey]bool{}
	for _, d := range rulings {
		if len(d.Result.Slots) == 0 {
			continue
		}
		key := d.fills()
		if filled[key] || slices.ContainsFunc(d.fillersOf(key), func(id string) bool { _, edited := left[id]; return !edited }) {
			return "another booking fills the request of " + d.request.ID, false
		}
		filled[key] = true
	}
	return "", false
}

// notGivenUp gives what a step's booking holds against the steps before it.
func (d *ruling) notGivenUp() []record.Slot {
	switch r := d.request; {
	case r.Cancel != nil, r.Release != nil:
		return d.notTaken(d.held)
	case r.Needs() != nil:
		goes := without(from(d.held, d.floor), before(d.expected(), d.moment))
		return without(d.held, without(goes, firstChoices(r.Needs())))
	}
	return d.held
}

func firstChoices(needs []record.Need) (slots []record.Slot) {
	for _, need := range needs {
		slots = append(slots, record.Slot{Resource: need.Resource, Window: need.Window})
	}
	return slots
}

// isTrue evaluates one call of a condition on the present state, for a plan from a site.
func (j *judge) isTrue(t record.Term, site string) bool {
	w, closed := j.world, j.world.archived(forever)
	var window record.Window
	if n := len(t.Args); n > 2 {
		window.Start.UnmarshalText([]byte(t.Args[n-2]))
		window.End.UnmarshalText([]byte(t.Args[n-1]))
	}
	switch t.Function {
	case "free":
		slot := record.Slot{Resource: j.names.stored(t.Args[0]), Window: window}
		return window.Start >= closed && len(w.inTheWay(slot)) == 0 && !slices.ContainsFunc(w.outagesOf(slot), (*outage).live) &&
			!slices.ContainsFunc(w.holdsOn(slot), func(h *holdState) bool { return h.InForce && h.Site != site })
	case "units":
		units := 0
		window.Start = max(window.Start, closed)
		for id, states := range w.resources {
			if window.Start < window.End && sameName(last(states).Kind, t.Args[1]) && slices.ContainsFunc(w.inTheWay(record.Slot{Resource: id, Window: window}), func(l *line) bool {
				return sameName(w.bookings[l.booking].now().incident, t.Args[0])
			}) {
				units++
			}
		}
		return units < t.Below
	}
	return w.active(t.Args[0]) && slices.ContainsFunc(w.bookings[t.Args[0]].now().slots, func(s record.Slot) bool {
		return s.End > closed && (t.Function == "stands" || s.Resource == j.names.stored(t.Args[1]))
	})
}

// judgeWhole judges the form of any result of a plan, tentative or final.
func (j *judge) judgeWhole(plan *request, result record.Result, where any) {
	var due []record.Write
	if result.Outcome == "applied" && result.Alternative < len(plan.Plan) {
		due = plan.Plan[result.Alternative].Do
	}
	whole := (result.Outcome == "applied") == (due != nil) && slices.EqualFunc(result.Steps, due, func(step record.Result, w record.Write) bool {
		return step.ID == w.ID && step.State == result.State && step.Commit == result.Commit && (step.Outcome == "booked" || step.Outcome == "applied")
	})
	j.expect(allOrNone, whole, "%v gives the plan %s as %v", where, plan.ID, result)
}

// judgeConvoy sees that no view, not even a tentative one, shows a part of a plan.
func (j *judge) judgeConvoy(call *record.Call) {
	if len(call.Rows) == 2 && slices.Equal(call.Names, record.Convoy) && !call.Rows[0].More && !call.Rows[1].More {
		lead, tail := call.Rows[0].Bookings, call.Rows[1].Bookings
		for len(lead) > 0 && len(tail) > 0 && lead[0].Window == tail[0].Window && lead[0].State == tail[0].State {
			lead, tail = lead[1:], tail[1:]
		}
		j.expect(wholeViews, len(lead)+len(tail) == 0, "%v has %+v on one unit of the convoy, and %+v on the other", call, lead[:min(1, len(lead))], tail[:min(1, len(tail))])
	}
}

// doneTo gives what a result of a plan does to one booking.
func (r *request) doneTo(booking string, result record.Result) record.Result {
	for _, step := range r.steps {
		if done := stepResult(result, step.ID); step.Booking() == booking && done.Outcome != "rejected" {
			return done
		}
	}
	return rejected
}
