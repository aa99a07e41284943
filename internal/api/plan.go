package api

import (
	"cmp"
	"errors"
	"fmt"

	"emberline/client"
	"emberline/internal/booking"
	"emberline/internal/schema"
)

// planOf is translate for a plan. Unless the write says, the plan keeps its alternative if any step keeps its slots.
func planOf(w *client.Write) (booking.Request, *client.Problem) {
	r := booking.Request{Op: booking.Plan, Keep: is(w.Keep, true)}
	for n, alternative := range w.Plan {
		r.Conditions = append(r.Conditions, alternative.If)
		for i, given := range alternative.Do {
			step, p := stepOf(given, w.Keep)
			if p != nil {
				return r, within(fmt.Sprintf("plan[%d].do[%d]", n, i), p)
			}
			r.Steps, r.Keep = append(r.Steps, booking.Step{ID: given.ID, Alternative: n, Request: *step}), r.Keep || step.Keep && w.Keep == nil
		}
	}
	return r, nil
}

func stepOf(given client.Step, keep *bool) (*booking.Request, *client.Problem) {
	r, p := translate(new(given.Write()), schema.Author{})
	switch {
	case p != nil && p.Field == "":
		return r, invalid("", "a step has exactly one of book, amend, cancel and release", "give each operation a step of its own")
	case given.Book != nil:
		r.Keep = is(cmp.Or(given.Book.Keep, keep), true)
	case given.Amend != nil:
		r.Keep = is(cmp.Or(given.Amend.Keep, keep), true)
	}
	return r, p
}

// planAsSent is the inverse of planOf.
func planAsSent(r *booking.Request) []client.Alternative {
	plan := make([]client.Alternative, len(r.Conditions))
	for i := range r.Steps {
		s := &r.Steps[i]
		plan[s.Alternative].If = r.Conditions[s.Alternative]
		step := writeOf(s.ID, &s.Request).Step()
		switch { // a step without keep would take the plan's
		case step.Book != nil && r.Keep:
			step.Book.Keep = new(s.Keep)
		case step.Amend != nil && r.Keep:
			step.Amend.Keep = new(s.Keep)
		}
		plan[s.Alternative].Do = append(plan[s.Alternative].Do, step)
	}
	return plan
}

// addStepsShown adds to one of a plan's answers those of its steps.
func addStepsShown(r *booking.Request, s *booking.Shown, shown *client.Shown) {
	answer := func(step *booking.Step) *booking.Shown {
		if s == &r.Shown {
			return &step.Shown
		}
		return step.Answer()
	}
	for i := range r.Steps {
		// Only a forged write is a plan of an earlier release, whose answers may be missing.
		shown.Steps = append(shown.Steps, *cmp.Or(ShownAsSent(&r.Steps[i].Request, answer(&r.Steps[i])), &client.Shown{Outcome: client.Applied}))
	}
	if n, ok := r.ShownAlternative(answer); ok {
		shown.Alternative = &n
	}
}

// takeStepsShown is the inverse of addStepsShown.
func takeStepsShown(r *booking.Request, shown *client.Shown) error {
	if len(shown.Steps) != len(r.Steps) {
		return errors.New("was shown other steps than it has")
	}
	for i := range r.Steps {
		s := &r.Steps[i]
		if s.Shown = shownOf(&shown.Steps[i]); len(s.Shown.Slots) > 0 && len(s.Needs) > 0 && !s.CouldFill(s.Shown.Slots) {
			return errors.New("has a step that was shown slots which its needs can't get")
		}
	}
	return nil
}
