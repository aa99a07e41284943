package bayou

import (
	"slices"
	"strings"

	"emberline/internal/schema"
)

// A write may take further ids than its own, one for each of its steps. They are found as its own is.

// ResultOf returns the result that an entry gives an id, or "".
func (e *Entry) ResultOf(id string) string {
	if e.ID == id {
		return e.Result
	}
	for _, s := range schema.StepsOf(e.Result) {
		if s.ID == id {
			return s.Result
		}
	}
	return ""
}

// workOfRepeat returns the cost of a write whose id is taken, given its result. Each step is settled all the same.
func workOfRepeat(result string) int {
	const workPerStep = 60
	return workPerRepeat + workPerStep*len(schema.StepsOf(result))
}

// HasPrefix reports whether one of an entry's ids has a prefix. A declined copy has none.
func (e *Entry) HasPrefix(prefix string) bool {
	return e.ID != "" && strings.HasPrefix(e.ID, prefix) ||
		slices.ContainsFunc(schema.StepsOf(e.Result), func(s schema.StepResult) bool { return strings.HasPrefix(s.ID, prefix) })
}

func (t *tail) hasPrefix(w *Write, prefix string) bool {
	has := func(id string) bool { return strings.HasPrefix(id, prefix) }
	return has(w.ID) || slices.ContainsFunc(t.rules.StepIDs(w.Body), has)
}

func (t *tail) indexSteps(h *held) {
	for _, id := range t.rules.StepIDs(h.write().Body) {
		t.byStep[strings.Clone(id)] = append(t.byStep[id], h)
	}
}

// withStep returns the first write to come that has a step with an id, or nil.
func (t *tail) withStep(id string) *held {
	if plans := t.byStep[id]; len(plans) > 0 {
		return plans[0]
	}
	return nil
}

func (t *tail) forgetSteps(committed Vector) {
	for id, plans := range t.byStep {
		if left := slices.DeleteFunc(plans, func(h *held) bool { return h.Seq <= committed[h.Stream] }); len(left) == 0 {
			delete(t.byStep, id)
		} else if len(left) < len(plans) {
			t.byStep[id] = left
		}
	}
}
