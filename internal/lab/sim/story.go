package sim

import (
	"fmt"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/changes"
	"emberline/internal/fold"
)

// storyOf lists the commits that concern some bookings or resources, for the report of a violation.
func (l *ledger) storyOf(ids ...string) (story string) {
	for _, e := range l.entries {
		if told := l.describe(e.Write, ids); told != "" {
			story += fmt.Sprintf("\n  %d: %s: %s", e.commit, told, visible(e.result))
		}
	}
	return story
}

// tailOf does the same for the steps of a view.
func (p *process) tailOf(ids ...string) (story string) {
	view := p.log().View()
	for i := range view.Len() {
		if w, result := view.Execution(i); w.Body != "" {
			if told := p.world.ledger.describe(w, ids); told != "" {
				story += fmt.Sprintf("\n  step %d: %s: %s", i, told, visible(result))
			}
		}
	}
	return fmt.Sprintf("%s\n  the view is at commit %d, with %d receipts up to %d (mixed: %t); its base is %d, and open time begins at %d",
		story, view.Point().Commit, view.Receipts(), view.Early(), view.Mixed(), p.floor(), view.Tentative().Season().Before)
}

// describe is empty unless the write concerns one of them.
func (l *ledger) describe(w *bayou.Write, ids []string) string {
	r, parts, resource := requestOf(w), partsAsAccepted(w), ""
	if r.Op == booking.Put || r.Op == booking.Move {
		resource = l.requests.writes[submissionOf(w)].resource()
	}
	mark := slices.IndexFunc(r.Marks, func(m changes.AckToken) bool { return slices.Contains(ids, m.Booking) })
	concerns := func(id string) bool {
		return id != "" && (id == w.ID || fold.Same(resource, id) ||
			slices.ContainsFunc(parts, func(s booking.Step) bool {
				return s.ID == id || s.Booking == id || fold.Same(s.Number, id) || slices.Contains(s.Divert, id)
			}))
	}
	told := fmt.Sprintf("%s %s %v by %s", r.Op, w.ID, w.Name, r.By.Name)
	if mark >= 0 {
		return fmt.Sprintf("%s, of %+v", told, r.Marks[mark])
	} else if !slices.ContainsFunc(ids, concerns) {
		return ""
	}
	a := l.writes[w.Name]
	told += fmt.Sprintf(" at tick %d and commit %d (keep: %t, ticket: %t, lines: %v)", a.tick, a.saw.commit, r.Keep, r.Ticketed, r.Lines)
	for _, s := range parts {
		if r.Op == booking.Plan {
			told += fmt.Sprintf("\n      %d if %q: %s %s (keep: %t)", s.Alternative, r.Conditions[s.Alternative], s.Op, s.ID, s.Keep)
		}
		told += fmt.Sprintf(" of %q %v for %q if %q, answered %v as %v", s.Booking+resource, s.Needs, s.For, s.IfVersion, *s.Answer(), s.AnswerOf)
	}
	return told
}

func (p *process) storyOf(ids ...string) string {
	return p.world.ledger.storyOf(ids...) + p.tailOf(ids...)
}
