package schema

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
	if in.Uint32(); result[2]&ResultGiven != 0 {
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

// SizeLimit returns the most bytes that an encoded result of this sort may have.
func SizeLimit(result string) int {
	if len(result) > ResultMax && hasSteps(result) {
		return PlanResultMax
	}
	return ResultMax
}
