package sim

import (
	"fmt"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/changes"
	"emberline/internal/fold"
)

// storyOf lists the commits that concern a booking or a resource, for the report of a violation.
func (l *ledger) storyOf(id string) (story string) {
	for _, e := range l.entries {
		if told := l.describe(e.Write, id); told != "" {
			story += fmt.Sprintf("\n  %d: %s: %s %s %v", e.commit, told, e.outcome, e.cause, e.slots)
		}
	}
	return story
}

// tailOf does the same for the steps of a view.
func (p *process) tailOf(id string) (story string) {
	view := p.log().View()
	for i := range view.Len() {
		if w, result := view.Execution(i); w.Body != "" {
			if told := p.world.ledger.describe(w, id); told != "" {
				story += fmt.Sprintf("\n  step %d: %s: %s", i, told, visible(result))
			}
		}
	}
	return fmt.Sprintf("%s\n  the view is at commit %d, with %d receipts up to %d (mixed: %t); its base is %d, and open time begins at %d",
		story, view.Point().Commit, view.Receipts(), view.Early(), view.Mixed(), p.floor(), view.Tentative().Season().Before)
}

// describe is empty unless the write concerns the booking.
func (l *ledger) describe(w *bayou.Write, id string) string {
	r := requestOf(w)
	if id == "" {
		return ""
	}
	i := slices.IndexFunc(r.Marks, func(m changes.Mark) bool { return m.Booking == id })
	placed := (r.Op == booking.Put || r.Op == booking.Move) && fold.Same(l.requests.writes[submissionOf(w)].resource(), id)
	if w.ID != id && r.Booking != id && i < 0 && !placed && !slices.Contains(r.Divert, id) {
		return ""
	}
	told := fmt.Sprintf("%s %s %v by %s", r.Op, w.ID, w.Name, r.By.Name)
	if i >= 0 {
		return fmt.Sprintf("%s, of %+v", told, r.Marks[i])
	}
	a := l.writes[w.Name]
	if placed {
		told += fmt.Sprintf(" of %q", l.requests.writes[submissionOf(w)].resource())
	}
	for _, n := range r.Needs {
		told += fmt.Sprintf(" %v", n)
	}
	return fmt.Sprintf("%s for %q (keep: %t, if: %q, lines: %v), answered %+v as %v at tick %d and commit %d",
		told, r.For, r.Keep, r.IfVersion, r.Lines, *r.Answer(), r.AnswerOf, a.tick, a.saw.commit)
}
