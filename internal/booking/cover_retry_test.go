package booking

import (
	"fmt"
	"testing"

	"emberline/internal/knownbug"
	"emberline/internal/state"
)

func TestACoverThatIsLostToItsOwnRetrySaysSoAfterAnEdit(t *testing.T) {
	for _, cancelled := range []bool{false, true} {
		s, covered := newTelling(t), asking("", "AB", "B")
		covered.Shown.Cover = Cover{"ridge", 1}
		s.write(s, "a:1", asking("", "AB", "A"))
		if cancelled {
			s.write(s, "a:2", cancelling(state.Applied))
		}
		breach := decoded(t, s.rules.Repeat(s.Tables, s.accept("a:1", covered), true)).Breach()
		if !cancelled {
			equal(t, "the breach while the booking is as it was made", breach, state.CauseRetried)
			continue
		}
		var symptom error
		if breach != state.CauseRetried {
			symptom = fmt.Errorf("the covered copy was shown B, the first got A, and the breach is %q", breach)
		}
		knownbug.Stands(t, "xarchive-9", symptom)
	}
}
