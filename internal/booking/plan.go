package booking

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"

	"emberline/internal/release"
	"emberline/internal/schema"
)

// A plan is a write with its own dependency check and merge procedure: alternatives in order, each with a condition and
// some steps. A step is an ordinary request under an id of its own. It records its own answer, and gets an ordinary result.
//
// This file has the form of a plan and its row. plan_choose.go finds the alternative that takes effect,
// plan_settle.go gives every step its result, and plan_offer.go records the answers.

// Limits on a plan.
const (
	AlternativesMax = 8
	PlanStepsMax    = 256      // in all its alternatives
	PlanBodyMax     = 64 << 10 // takes the place of BodyMax, of which a plan may have that much for each step

	// These are to PlanBodyMax what AcceptedBodyMax is to BodyMax. An answer that would not fit is "pending".
	acceptedPlanMax = 2 * PlanBodyMax
	planShownMax    = PlanBodyMax / 2
)

// A Step is a book, an amend, a cancel or a release in a plan. Its author, site, time and lines are the plan's.
type Step struct {
	ID          string
	Alternative int
	Request
}

// alternative returns the steps of one alternative, and the index of the first.
func (r *Request) alternative(n int) (steps []Step, from int) {
	starts := func(n int) int {
		i, _ := slices.BinarySearchFunc(r.Steps, n, func(s Step, n int) int { return s.Alternative - n })
		return i
	}
	return r.Steps[starts(n):starts(n+1)], starts(n)
}

// shownStep returns the edit of a booking that has taken effect by the plan's first answer, or nil.
func (r *Request) shownStep(booking string) *Request {
	for i := 0; i < len(r.Steps) && booking != ""; i++ {
		if s := &r.Steps[i]; s.Booking == booking && s.Shown.granted(s.Op) {
			return &s.Request
		}
	}
	return nil
}

// StepField returns the JSON path of a plan's ith step.
func (r *Request) StepField(i int) string {
	_, from := r.alternative(r.Steps[i].Alternative)
	return fmt.Sprintf("plan[%d].do[%d]", r.Steps[i].Alternative, i-from)
}

// editSteps calls edit for each step. Copies of a Request share their steps, so r first gets its own.
func (r *Request) editSteps(edit func(*Step)) {
	r.Steps = slices.Clone(r.Steps)
	for i := range r.Steps {
		s := &r.Steps[i]
		r.share(s)
		edit(s)
	}
}

func (r *Request) share(s *Step) {
	s.By, s.Site, s.Accepted, s.Made, s.Lines = r.By, r.Site, r.Accepted, r.Made, r.Lines
	s.keepsPast = r.keepsPast
}

// WithStepIDs returns a request in which every step has an id. One that had none gets the plan's, a dot and its index.
func (r *Request) WithStepIDs(id string) *Request {
	if !slices.ContainsFunc(r.Steps, func(s Step) bool { return s.ID == "" }) {
		return r
	}
	named := *r
	named.Steps = slices.Clone(r.Steps)
	for i := range named.Steps {
		setIf(&named.Steps[i].ID, id+"."+strconv.Itoa(i), named.Steps[i].ID == "")
	}
	return &named
}

// OrderID returns the id by which a write takes its place on its session's lines. A plan's edits share
// one place. Unless they share a CLIENT too, that is a place which no other edit has.
func (r *Request) OrderID(id string) string {
	found := ""
	for i := range r.Steps {
		if s := &r.Steps[i]; !s.HasLines(PastLevel) {
			continue
		} else if found != "" && schema.ClientOf(found) != schema.ClientOf(s.ID) {
			return id + "/"
		}
		found = r.Steps[i].ID
	}
	setIf(&id, found, found != "")
	return id
}

// StepIDs implements bayou.Rules.
func (*Rules) StepIDs(body string) (ids []string) {
	if OpOf(body) != Plan {
		return nil
	}
	if r := new(Request); r.decode(body, nil) == nil {
		for i := range r.Steps {
			if id := r.Steps[i].ID; !schema.NamesAnother(id, r.By.Name) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// A planOp carries out the first of its alternatives that can be.
type planOp struct{}

// append gives each step as a row has what the client sent. Its hints go into two of the plan's.
func (planOp) append(b []byte, r *Request) []byte {
	b = binary.AppendUvarint(b, uint64(len(r.Conditions)))
	for n, condition := range r.Conditions {
		steps, _ := r.alternative(n)
		b = binary.AppendUvarint(schema.AppendText(b, condition), uint64(len(steps)))
		for i := range steps {
			row, start := schema.BeginText(append(schema.AppendText(b, steps[i].ID), byte(steps[i].Op)))
			b = schema.EndText(operations[steps[i].Op].append(row, &steps[i].Request), start)
			b = steps[i].appendSome(b, isSent)
		}
	}
	return b
}

func isSent(tag uint8) bool { return tag < ReplicaTagsFrom }

func isShown(tag uint8) bool { return slices.Contains(shownTags[:], tag) }

// isStepHint leaves out what a step shares with its plan.
func isStepHint(tag uint8) bool {
	return !isSent(tag) && !isShown(tag) && tag != tagAccepted && tag != tagLines && tag != tagMade && tag != tagRewrite && tag != tagPlaces
}

// appendSome appends some of a step's attributes as one text.
func (s *Step) appendSome(b []byte, wanted func(tag uint8) bool) []byte {
	b, start := schema.BeginText(b)
	for _, tag := range addedTags {
		if wanted(tag) {
			b = s.appendAttribute(b, tag)
		}
	}
	return schema.EndText(b, start)
}

func (s *Step) readSome(in *schema.RowReader, wanted func(tag uint8) bool) {
	text := schema.ReadRow(in.Text())
	fields := schema.ReadRow(text.Attributes())
	for in.Require(text.Done()); text.Done() && fields.Rest() != ""; {
		tag, value := fields.Byte(), fields.Text()
		in.Require(wanted(tag) && fieldLevels[tag] <= release.LevelMax && slices.Contains(addedTags[:], tag) && s.readField(tag, value))
	}
}

func (planOp) read(in reader, r *Request) bool {
	r.Conditions = make([]string, in.Count(AlternativesMax))
	for n := range r.Conditions {
		r.Conditions[n] = in.Text()
		count := in.Count(PlanStepsMax - len(r.Steps))
		for r.Steps = slices.Grow(r.Steps, count); count > 0; count-- {
			r.Steps = append(r.Steps, Step{ID: in.Text(), Alternative: n})
			s := &r.Steps[len(r.Steps)-1]
			if s.Op = Op(in.Byte()); !s.Op.IsStep() || !operations[s.Op].read(reader{RowReader: schema.ReadRow(in.Text())}, &s.Request) {
				return false
			}
			s.readSome(&in.RowReader, isSent)
		}
	}
	return in.Done()
}

// appendOfSteps appends some attributes of each step, or nothing if none has any.
func (r *Request) appendOfSteps(b []byte, wanted func(tag uint8) bool) []byte {
	row := b
	for i := range r.Steps {
		row = r.Steps[i].appendSome(row, wanted)
	}
	if len(row) == len(b)+len(r.Steps) {
		return row[:len(b)]
	}
	return row
}

func (r *Request) readOfSteps(in *schema.RowReader, wanted func(tag uint8) bool) bool {
	steps := slices.Clone(r.Steps)
	in.Require(len(in.Rest()) > len(steps))
	for i := range steps {
		steps[i].readSome(in, wanted)
		// Only the plan's code opens a hold, and no plan is covered or urgent.
		in.Require(steps[i].Shown.Code == "" && steps[i].Shown.Cover == Cover{} && !steps[i].Shown.Stands && !steps[i].Urgent)
	}
	return setIf(&r.Steps, steps, in.Done())
}

func (planOp) check(r *Request) *FieldError {
	switch {
	case len(r.Conditions) == 0:
		return &FieldError{"plan", "is empty", "give at least one alternative"}
	case len(r.Conditions) > AlternativesMax:
		return tooMany("plan", len(r.Conditions), AlternativesMax)
	case len(r.Steps) > PlanStepsMax:
		return &FieldError{"plan", fmt.Sprintf("has %d steps", len(r.Steps)), fmt.Sprintf("give at most %d in all its alternatives", PlanStepsMax)}
	}
	for n, condition := range r.Conditions {
		e := checkText("if", condition, WhereMax)
		if steps, _ := r.alternative(n); len(steps) == 0 {
			e = &FieldError{"do", "is empty", "give at least one step"}
		}
		if e != nil {
			return e.under("plan[%d]", n)
		}
	}
	for i := range r.Steps {
		if e := first(checkID("id", r.Steps[i].ID), r.Steps[i].checkForm()); e != nil {
			return e.under("%s", r.StepField(i))
		}
	}
	return checkStepsApart(r)
}

// checkStepsApart sees to it that the steps of an alternative are about different bookings. They then meet only in the calendars.
func checkStepsApart(r *Request) *FieldError {
	ids, editedIn := make(map[string]bool, len(r.Steps)), map[string]int{}
	for i := range r.Steps {
		s := &r.Steps[i]
		if ids[s.ID] {
			return &FieldError{r.StepField(i) + ".id", "is that of an earlier step", "give each step an id of its own"}
		} else if n, edited := editedIn[s.Booking]; edited && n == s.Alternative && s.Op != Book {
			return &FieldError{r.stepOpField(i, "booking"), "is named by an earlier step of this alternative", "make all its changes in one step"}
		}
		ids[s.ID], editedIn[s.Booking] = true, s.Alternative
	}
	for i := range r.Steps {
		if ids[r.Steps[i].Booking] {
			return &FieldError{r.stepOpField(i, "booking"), "is a step of this plan", "book it as it is to be, or change it in a later write"}
		}
		for j, name := range r.Steps[i].Divert {
			if _, edited := editedIn[name]; edited || ids[name] {
				return &FieldError{r.stepOpField(i, fmt.Sprintf("divert[%d]", j)), "is a booking that this plan makes or edits", "leave it out"}
			}
		}
	}
	return nil
}

func (r *Request) stepOpField(i int, field string) string {
	return r.StepField(i) + "." + r.Steps[i].Op.String() + "." + field
}

// ValidateUnder returns a *FieldError if a step of the request has or names the id of its write.
func (r *Request) ValidateUnder(id string) error {
	for i := range r.Steps {
		if s := &r.Steps[i]; s.ID == id {
			return &FieldError{r.StepField(i) + ".id", "is that of its plan", "give each step an id of its own"}
		} else if s.Booking == id {
			return &FieldError{r.stepOpField(i, "booking"), "is this plan", "name a booking"}
		}
	}
	return nil
}

// couldGive is never asked; see contradictsSteps.
func (planOp) couldGive(*Request, *schema.Effect) bool { return false }

// contradictsSteps is Contradicts for a plan, or for the result of one. A plan that could not be decided has no steps.
func (r *Request) contradictsSteps(res *schema.Result) bool {
	if !res.HasSteps() {
		return res.Outcome != schema.Rejected || len(res.Effects) > 0
	}
	return !slices.EqualFunc(r.Steps, res.Steps(), func(s Step, got schema.StepResult) bool {
		var result schema.Result
		return s.ID == got.ID && (result.Decode(got.Result) != nil || !s.contradicts(&result))
	})
}
