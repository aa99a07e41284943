package replica

import (
	"strings"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
	"emberline/internal/state"
	"emberline/internal/state/idfilter"
)

// The id of a plan's step is read like any write's. The state has it at the plan's place, and this file takes the step's record from the plan's.

// steps returns the records of those of a plan's steps that are wanted. The reader lends names to their reasons.
func (r *Record) steps(reader state.Reader, wanted func(schema.StepResult) bool) (steps []Record) {
	if r.Pending && !r.forgotten {
		return nil
	}
	for i, s := range (&schema.Result{Effects: r.Effects}).Steps() {
		if !wanted(s) {
			continue
		}
		var request *booking.Request
		if r.Request != nil && i < len(r.Request.Steps) {
			request = &r.Request.Steps[i].Request
		}
		// Its result was decoded with the plan's. What it keeps of that shows any other write with its id to be a different one.
		step, _ := describeRequest(reader, r.Commit, bayou.Entry{Name: r.Name, ID: s.ID, Result: s.Result}, r.kept, request, new(schema.Result))
		step.result, step.forgotten = r.result, r.forgotten || r.Commit == 0 && booking.MayRepeatArchived(reader, s.ID, step.Cause)
		if step.Cause == schema.CauseForgotten {
			step.Result = Result{ID: s.ID, Pending: true, Booking: step.Booking, Reason: forgottenReason}
		}
		steps = append(steps, step)
	}
	return steps
}

// addChosen gives the result of a plan those of the steps that have taken effect.
func (r *Record) addChosen(reader state.Reader, alternative int) {
	r.Alternative = alternative
	for _, step := range r.steps(reader, func(s schema.StepResult) bool { return schema.OutcomeOf(s.Result) <= schema.Applied }) {
		r.Steps = append(r.Steps, step.Result)
	}
}

// of returns the record itself if it has the id, and otherwise that of its step.
func (r *Record) of(reader state.Reader, id string) Record {
	if r.ID == id || r.ID == "" {
		return *r
	}
	steps := r.steps(reader, func(s schema.StepResult) bool { return s.ID == id })
	if len(steps) == 0 || steps[0].forgotten {
		return Record{Result: Result{ID: id, Pending: true, Reason: r.Reason}, Name: r.Name, kept: r.kept, result: r.result, forgotten: len(steps) > 0}
	}
	return steps[0]
}

// withPrefix returns the records of the steps whose ids have a prefix, and then that of the write if its own has.
func (r *Record) withPrefix(reader state.Reader, prefix string) []Record {
	records := r.steps(reader, func(s schema.StepResult) bool { return strings.HasPrefix(s.ID, prefix) })
	if strings.HasPrefix(r.ID, prefix) {
		records = append(records, *r)
	}
	return records
}

// tentativeRecords returns what the view has for the ids of a waiting write, as far as they have a prefix.
func (sv *Service) tentativeRecords(w *bayou.Write, prefix string) (records []Record, err error) {
	view := sv.db.view.Tentative()
	var whole Record
	var at state.Known
	for _, id := range append(sv.db.rules.StepIDs(w.Body), w.ID) {
		// Without a record a thief has signed two writes under its name, and the other has a receipt.
		k, ok := view.Lookup(id)
		if !strings.HasPrefix(id, prefix) || sv.commitOf(id) != 0 { // the last for a later copy of a committed request
			continue
		} else if !ok {
			if rec, err := missingRecord(view, id); err == nil {
				records = append(records, rec)
			}
			continue
		}
		if whole.ID == "" || k.Place() != at.Place() {
			if whole, err = sv.wholeRecord(view, id, k); err == ErrArchived { // a receipt has recalled the first copy
				continue
			} else if at = k; err != nil {
				return nil, err
			}
		}
		if rec := whole.of(view, id); !rec.forgotten {
			records = append(records, rec)
		}
	}
	return records, nil
}

// missingRecord is for an id that a view lacks. The receipt of a plan may say that a commit which has yet to come has taken that of a step.
func missingRecord(reader state.Reader, id string) (Record, error) {
	if o, _ := reader.(*state.Overlay); o == nil || !o.IsUnshown(id) || o.Forgot(id) != idfilter.No {
		return Record{}, ErrUnknown
	}
	return Record{Result: Result{ID: id, Pending: true, Reason: "a write with this id has committed, and this replica has yet to catch up with that"}}, nil
}

// checkStepIDs returns a *ConflictError if the replica knows that a new plan can't have the id of one of its steps. It adds those to the ids of the batch.
func (sv *Service) checkStepIDs(index int, w *accepted, inBatch map[string]int) error {
	tables := sv.db.log.Tables()
	if len(w.request.Steps) == 0 || tables.Forgot(w.id) != idfilter.No {
		return nil
	}
	for i := range w.request.Steps {
		id := w.request.Steps[i].ID
		_, repeated := inBatch[id]
		taken := repeated || tables.Standing(id).Taken || sv.waitingUnder(id) != nil
		if inBatch[id] = index; taken || sv.isForeign(id, w.request) {
			return &ConflictError{Index: index, ID: id, Foreign: !taken, Step: w.request.StepField(i) + "."}
		}
	}
	return nil
}
