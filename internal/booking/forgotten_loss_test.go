package booking

import (
	"fmt"
	"testing"

	"emberline/internal/knownbug"
	"emberline/internal/state"
)

func TestACampLetsAnAmendOutliveALostBookOfAnArchivedSeason(t *testing.T) {
	s := newTelling(t)
	rival, amend := asking("", "A", "A"), during(nextWeek, asking("a:1", "B", "B"))
	rival.By, amend.Keep = dispatcher, true
	s.write(s, "d:1", rival)
	equal(t, "the book", s.write(s, "a:1", asking("", "A", "A")).Outcome, state.Rejected)
	camp, waiting := s.forgetful(1000).Overlay(), s.accept("a:2", amend)
	outcomeIn := func(view state.Reader) state.Outcome {
		result, _ := s.rules.Decide(view, waiting)
		return state.OutcomeOf(result)
	}
	equal(t, "the amend at a voter", outcomeIn(s.Overlay()), state.Booked)
	var symptom error
	if got := outcomeIn(camp); got != state.Booked {
		symptom = fmt.Errorf("a camp shows the amend as %v", got)
	}
	knownbug.Stands(t, "base-1", symptom)
}
