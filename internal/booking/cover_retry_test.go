package booking

import (
	"testing"

	"emberline/internal/state"
)

func TestACoverThatIsLostToItsOwnRetrySaysSoAfterAnEdit(t *testing.T) {
	edits := map[string][]Request{"nothing": nil, "a cancel": {cancelling(state.Applied)}, "an amend": {asking("a:1", "B", "B")}}
	for name, since := range edits {
		for shown, want := range map[string]state.Cause{"A": state.CauseNone, "B": state.CauseRetried} {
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
