package state

import (
	"cmp"
	"slices"
)

// A plan is one write whose steps have ids of their own. Its result has an ordinary result for each step, and
// those are carried out like any other, at the plan's commit and position. So no other code need know of plans.

// Step gives one step of a plan its result. It uses Of for the step's id, and Note for the encoded result.
// A result that has one has no effect of another kind.
const Step EffectKind = 27

// PlanResultMax takes the place of ResultMax for a result with steps.
const PlanResultMax = 256 << 10

// A StepResult is what has come of one step.
type StepResult struct{ ID, Result string }

// AddStep appends the result of a step.
func (r *Result) AddStep(id, result string) {
	e := r.Add(Step)
	e.Of, e.Note = id, result
}

// HasSteps reports whether the result is a plan's.
func (r *Result) HasSteps() bool { return len(r.Effects) > 0 && r.Effects[0].Kind == Step }

// Steps returns the results of all the steps of a plan, in order.
func (r *Result) Steps() (steps []StepResult) {
	if r.HasSteps() {
		for i := range r.Effects {
			steps = append(steps, StepResult{r.Effects[i].Of, r.Effects[i].Note})
		}
	}
	return steps
}

// StepsOf is Steps for an encoded result. It decodes only that of a plan.
func StepsOf(result string) []StepResult {
	if !hasSteps(result) {
		return nil
	}
	var r Result
	if r.Decode(result) != nil {
		return nil
	}
	return r.Steps()
}

func hasSteps(result string) bool {
	if IsOld(result) {
		return false
	}
	in := ReadRow(result[3:])
	in.Text()
	if in.Uint32(); result[2]&resultGiven != 0 {
		return false
	}
	return in.Uint64() > 0 && EffectKind(in.Byte()) == Step
}

// stepsAreSound reports whether all the effects are steps whose results are ordinary ones.
func (r *Result) stepsAreSound() bool {
	var step Result
	for i := range r.Effects {
		if e := &r.Effects[i]; e.Kind != Step || e.Of == "" || hasSteps(e.Note) || step.Decode(e.Note) != nil || step.Old || step.Outcome == Declined {
			return false
		}
	}
	return true
}

// makeWay takes from each booking what a step gives up of it. The steps then fit in any order, even if two swap their units.
func (v *view) makeWay(steps []StepResult) {
	var c change
	for _, s := range steps {
		if c.Decode(s.Result) != nil {
			continue
		}
		for i := range c.Effects {
			e := &c.Effects[i]
			if e.Kind != PutBooking || !e.Changed || e.Booking == "" || v.findResources(&c, e) != nil {
				continue
			}
			if k, r := v.find(e.Booking); r.is(active) {
				if kept := common(v.slotsOf(k, r), c.grants); !slices.Equal(kept, v.slotsOf(k, r)) {
					v.rebook(k, e.Booking, r, v.slotsOf(k, r), kept)
				}
			}
		}
	}
}

// common returns the parts of some slots that others have too.
func common(slots, others []grant) (parts []grant) {
	for _, s := range slots {
		for _, o := range others {
			if o.resource == s.resource && o.Overlaps(s.Window) {
				parts = append(parts, grant{Window{max(s.Start, o.Start), min(s.End, o.End)}, s.resource, s.choice})
			}
		}
	}
	return parts
}

// standInForSteps is standInForForgotten for each step.
func (t *Tables) standInForSteps(steps []StepResult) {
	var c change
	for _, s := range steps {
		if OutcomeOf(s.Result).Repeats() && t.read(&c, s.ID, s.Result) == nil {
			t.findKeys(&c)
			t.standInForForgotten(&c)
		}
	}
}

// withSteps calls do for c, and then with c set to each of its steps, until that reports false. It leaves c its id and its row.
func (c *change) withSteps(do func(*change) bool) bool {
	id, row, steps := c.id, c.row, c.Steps()
	ok := do(c)
	for i := 0; i < len(steps) && ok; i++ {
		c.id, c.row = steps[i].ID, steps[i].Result
		ok = c.Decode(c.row) == nil && do(c)
	}
	c.id, c.row = id, row
	return ok
}

// SizeLimit returns the most bytes that an encoded result of this sort may have.
func SizeLimit(result string) int {
	if len(result) > ResultMax && hasSteps(result) {
		return PlanResultMax
	}
	return ResultMax
}

// tagFailed is the attribute of a rejected plan whose cause is about another step than its first. No attribute has a higher tag.
const tagFailed = 16

// SetFailedStep records which of all its steps a plan's cause is about.
func (r *Result) SetFailedStep(index uint8) {
	if index != 0 {
		r.Attributes += string(AppendAttribute(nil, tagFailed, string([]byte{index})))
	}
}

// FailedStep returns what SetFailedStep has recorded.
func (r *Result) FailedStep() uint8 { return new(ReadRow(r.attribute(tagFailed))).Byte() }

// RequestKey is the same for all rows that are for one request.
func (r *Row) RequestKey() string {
	return string(appendRequestName(nil, r.Incident, cmp.Or(r.Request, r.ID)))
}
