package client

// Limits on a plan.
const (
	AlternativesMax = 8
	PlanStepsMax    = 256 // in all its alternatives
)

// An Alternative is one way in which a plan may take effect. The first whose condition is true,
// and all of whose steps succeed, does so whole. If there is none, the plan is rejected.
type Alternative struct {
	If string `json:"if,omitzero" doc:"A CEL condition on the state before the plan. It can call stands(booking), holds(booking, resource), free(resource, start, end) and units(incident, kind, start, end). Times are quoted RFC 3339 in whole minutes. True if absent."`
	Do []Step `json:"do" doc:"They take effect all or none, and what any of them gives up is free for all. No two may name the same booking, and none a booking that the plan makes."`
}

// A Step is an id and exactly one operation. Its id can be read like any write's.
type Step struct {
	ID      string   `json:"id,omitzero" doc:"As a write's. If absent, it is the plan's id, a dot, and the step's number in the whole plan, from 0."`
	Book    *Book    `json:"book,omitzero"`
	Amend   *Amend   `json:"amend,omitzero"`
	Cancel  *Cancel  `json:"cancel,omitzero"`
	Release *Release `json:"release,omitzero"`
}

// The causes of plans.
const (
	NotChosen Cause = "not_chosen" // a step whose alternative has not taken effect
	Unmet     Cause = "unmet"      // a plan none of whose conditions was true
	IDTaken   Cause = "id_taken"   // a plan with a step whose id a different write had taken
)

// Write returns the step as a write of its own.
func (s Step) Write() Write {
	return Write{ID: s.ID, Book: s.Book, Amend: s.Amend, Cancel: s.Cancel, Release: s.Release}
}

// Step returns a book, an amend, a cancel or a release as a step.
func (w Write) Step() Step {
	return Step{ID: w.ID, Book: w.Book, Amend: w.Amend, Cancel: w.Cancel, Release: w.Release}
}

// AllOrNone returns a plan whose steps take effect together or not at all.
func AllOrNone(steps ...Step) Write { return Write{Plan: []Alternative{{Do: steps}}} }

// Steps returns those of all a plan's alternatives, in order.
func (w Write) Steps() (steps []Step) {
	for _, a := range w.Plan {
		steps = append(steps, a.Do...)
	}
	return steps
}
