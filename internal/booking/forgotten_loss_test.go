package booking

import (
	"testing"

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
	equal(t, "the amend at a camp", outcomeIn(camp), state.Booked)
}
