package model

import (
	"cmp"
	"reflect"
	"slices"

	"emberline/client"
)

// fileSteps takes the copy of a plan that has just committed. It gives one answer about each booking, which is compared with what the plan did to that.
func (t *Telling) fileSteps(plan *client.Entry) {
	sight, noted := t.sights[plan.Position]
	for i := range t.steps {
		t.noteResult(t.steps[i].Result)
	}
	for i, s := range t.steps {
		// find returns the first step about the same booking that passes a test, or else the fallback.
		find := func(fallback int, test func(*client.Entry) bool) int {
			if at := slices.IndexFunc(t.steps, func(o client.Entry) bool { return targetOf(o.Write) == targetOf(s.Write) && test(&o) }); at >= 0 {
				return at
			}
			return fallback
		}
		if find(i, func(*client.Entry) bool { return true }) != i {
			continue
		}
		wasShown := func(e *client.Entry) bool { return succeeds(cmp.Or(e.Answered, e.Shown, &client.Shown{}).Outcome) }
		done := find(find(i, wasShown), func(e *client.Entry) bool {
			return !lostID(e.Result) && succeeds(t.results[e.Write.ID].outcome)
		})
		shown := find(done, wasShown)

		said := t.steps[shown]
		said.Write, said.Result = new(*said.Write), t.steps[done].Result
		if said.Write.ID = said.Result.ID; noted && shown < len(sight.Steps) {
			of := sight.Steps[shown]
			sight.Lost, sight.Anothers, said.AnswerOf, t.steps[done].AnswerOf = of.Lost, of.Anothers, of.AnswerOf, of.AnswerOf
			t.sights[plan.Position] = sight
		}
		t.fileCopy(&said, t.record(targetOf(s.Write)), !reflect.DeepEqual(labelsIn(said.Write), labelsIn(t.steps[done].Write)))
		t.tellOthers(&t.steps[done])
	}
}

func succeeds(o client.Outcome) bool { return o == client.Booked || o == client.Applied }

func labelsIn(w *client.Write) (labels client.Amend) {
	if op := w.Amend; op != nil {
		labels = client.Amend{For: op.For, Crew: op.Crew, Incident: op.Incident, Note: op.Note}
	}
	return labels
}
