package booking

import (
	"testing"

	"emberline/internal/schema"
)

func TestACoverThatIsLostToItsOwnRetrySaysSoAfterAnEdit(t *testing.T) {
	edits := map[string][]Request{"nothing": nil, "a cancel": {cancelling(schema.Applied)}, "an amend": {asking("a:1", "B", "B")}}
	for name, since := range edits {
		for shown, want := range map[string]schema.Cause{"A": schema.CauseNone, "B": schema.CauseRetried} {
			s, covered := newTelling(t), asking("", "AB", shown)
			covered.Shown.Cover = Cover{"ridge", 1}
			first, _ := s.commit(t, s.accept("a:1", asking("", "AB", "A")))
			for _, r := range since {
				s.write(s, "a:2", r)
			}
			result := s.rules.Repeat(s.Tables, s.accept("a:1", covered), true, func() string { return first.result })
			equal(t, "after "+name+", the breach of a copy that was shown "+shown+" where the first got A", decoded(t, result).Breach(), want)
		}
	}
}

func TestACoveredAmendThatSetsOnlyItsNoteBlamesNoReplica(t *testing.T) {
	for name, later := range map[string]Request{"an amend": wants("C60-120").of("a:1"), "a release": {Op: Release, By: ana, Booking: "a:1", At: 90}} {
		f, covered := newFire(t), wants("B60-120").of("a:1")
		covered.Sets, covered.Note = NotePart, "north gate"
		covered.Shown = Shown{Known: true, Slots: []schema.Slot{{Resource: "B", Window: covered.Needs[0].Window}}, Cover: Cover{"ridge", 1}}
		f.do("a:1", wants("A60-120"), "booked A60-120")
		f.at(office, "a:3", later)
		res := f.at(laptop, "a:2", covered)
		equal(t, "the outcome and the breach after "+name, []any{res.Outcome, res.Breach()}, []any{schema.Booked, schema.CauseEdited})
	}
}
