package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"emberline/client"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
)

// Most judges treat each step of a plan as a write of its own. They call those its parts, and any other write is its own only part.

// partsAsSent returns the parts of a client's write.
func partsAsSent(w *client.Write) (parts []*client.Write) {
	if w.Plan == nil {
		return []*client.Write{w}
	}
	for _, s := range w.Steps() {
		parts = append(parts, new(s.Write()))
	}
	return parts
}

// partsAsAccepted returns those of a copy.
func partsAsAccepted(w *bayou.Write) []booking.Step {
	r := requestOf(w)
	if r.Op == booking.Plan {
		return r.Steps
	}
	return []booking.Step{{ID: w.ID, Request: *r}}
}

// partsOfResult returns those of a result.
func partsOfResult(id, result string) []schema.StepResult {
	if steps := schema.StepsOf(result); steps != nil {
		return steps
	}
	return []schema.StepResult{{ID: id, Result: result}}
}

// targetsOf returns the bookings that a write makes or edits.
func targetsOf(w *client.Write) (ids []string) {
	for _, part := range partsAsSent(w) {
		if id := targetOf(part); id != "" && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// of returns the entry as it is for one of its ids. That of a step has the plan's write.
func (e *entry) of(id string) *entry {
	for _, s := range schema.StepsOf(e.result) {
		if s.ID == id {
			var r schema.Result
			step := must(*e, r.Decode(s.Result))
			step.id, step.result, step.outcome, step.cause, step.slots = id, s.Result, r.Outcome, r.Cause, r.Slots()
			return &step
		}
	}
	return e
}

// entryOf returns the entry that has got an id.
func (l *ledger) entryOf(id string) *entry { return l.at(l.first[id]).of(id) }

// enterSteps notes the ids that the steps of a commit have taken, or lost and left free.
func (l *ledger) enterSteps(e *entry) {
	for _, s := range schema.StepsOf(e.result) {
		if l.first[s.ID] == 0 && schema.OutcomeOf(s.Result).Repeats() {
			l.foreign[s.ID] = append(l.foreign[s.ID], e.commit)
		} else if l.first[s.ID] == 0 {
			l.first[s.ID] = e.commit
		} else if schema.OutcomeOf(s.Result) == schema.Conflict {
			l.lostSteps[s.ID] = true
		}
	}
}

// checkSteps holds the results of all a plan's steps to the model's. That has seen only those which took effect.
func (l *ledger) checkSteps(e *entry, result *schema.Result) error {
	got, want := result.Steps(), l.model.Steps()
	if len(got) != len(want) {
		return fmt.Errorf("gives %s results for %d of its %d steps", e.ID, len(got), len(want))
	}
	for i, s := range want {
		step := e.of(got[i].ID)
		if r := s.Result; step.id != r.ID || step.outcome.String() != string(r.Outcome) || r.Outcome == client.Rejected && step.cause.String() != string(r.Cause) {
			return fmt.Errorf("gives step %s of %s the result %s, but the model gives %+v%s", step.id, e.ID, visible(step.result), r, l.storyOf(step.id))
		}
	}
	if r := requestOf(e.Write); r.Op == booking.Plan {
		shown, wasShown := r.ShownAlternative(func(s *booking.Step) *booking.Shown { return &s.Shown })
		l.tally[fmt.Sprint("plans ", e.outcome)]++
		l.tally["plans that took another alternative than was shown"] += count(wasShown && e.outcome == schema.Applied && shown != int(result.Need))
		l.tally["plans that were shown and then lost"] += count(wasShown && e.outcome == schema.Rejected)
		l.tally["plans with no condition met"] += count(e.cause == schema.CauseUnmet)
		l.tally["plans that lacked the id of a step"] += count(e.cause == schema.CauseIDTaken)
		l.tally["plans retried with a ticket"] += count(r.Ticketed)
	}
	return nil
}

// costlyPlans takes a new write, and returns the waiting plans if together they may have the work at which sites take turns.
func (l *ledger) costlyPlans(w *accepted) []*accepted {
	if booking.OpOf(w.Body) != booking.Plan {
		return nil
	}
	r := requestOf(w.Write)
	w.work = time.Duration(40*len(r.Steps)+110*len(r.Conditions)+10*len(strings.Join(r.Conditions, ""))) * time.Microsecond
	l.plans = append(slices.DeleteFunc(l.plans, func(a *accepted) bool { return l.committed[a.Stream] >= a.Seq }), w)
	var all time.Duration
	for _, a := range l.plans {
		all += a.work
	}
	if all < 200*ms {
		return nil
	}
	l.tally["plans in a costly backlog"]++
	return l.plans
}
