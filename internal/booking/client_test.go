package booking

import (
	"testing"

	"emberline/internal/state"
)

func TestNobodyTakesTheNextIDsOfAnothersClient(t *testing.T) {
	for _, c := range []struct {
		client string
		level  int
		owned  bool
	}{{"tablet.k3x9q2", 2, true}, {"auto.k3x.9q2", 2, true}, {"tablet.k3x9q2", 1, false}, {"tablet", 2, false}, {"auto.k3x9q2", 2, false}} {
		s, squat := newTelling(t), asking("", "C", "C")
		if squat.By = dispatcher; c.level == 1 {
			s.rules.FirstLevel = 1
		}
		s.write(s, c.client+":1", asking("", "A", "A"))
		s.Tables = throughCheckpoint(t, s.Tables).Fork()

		res := s.write(s, c.client+":2", squat)
		equal(t, c.client+": the other's write is turned down", res.Outcome == state.Conflict && res.Cause == state.CauseForeignID, c.owned)
		equal(t, c.client+": the owner's is booked", s.write(s, c.client+":2", asking("", "B", "B")).Outcome == state.Booked, c.owned)
		told := s.Changes(state.Filter{Labels: state.Labels{Owner: dispatcher.Name}, Window: theHour}, 0, state.Cursor{}, 10).Changes
		equal(t, c.client+": the other is told", len(told) == 1, c.owned)
	}
}
