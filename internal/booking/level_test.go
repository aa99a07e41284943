package booking

import (
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/release"
	"emberline/internal/state"
)

func TestWhatIsAboveTheLevelIsRejected(t *testing.T) {
	admin := state.Author{Name: "root", Rights: state.Admin}
	cancel := func(attributes string) Request {
		return Request{Op: Cancel, Booking: "a:1", By: admin, Attributes: attributes}
	}
	for name, c := range map[string]struct {
		request Request
		cause   state.Cause
	}{
		"a later operation": {Request{Op: 99, By: admin}, state.CauseAboveLevel},
		"a later field":     {cancel(attribute(99)), state.CauseAboveLevel},
		"a later hint":      {cancel(attribute(200)), state.CauseNone},
		"a later level":     {Request{Op: Upgrade, Level: release.LevelMax + 1, By: admin}, state.CauseAboveLevel},
		"the same level":    {Request{Op: Upgrade, Level: release.LevelMax, By: admin}, state.CauseNone},
		"a crew's upgrade":  {Request{Op: Upgrade, Level: 1, By: state.Author{Name: "ana", Rights: state.Crew}}, state.CauseNoRights},
	} {
		row, _ := new(Rules).Decide(state.New(), &bayou.Write{ID: "w:1", Body: c.request.Encode()})
		var result state.Result
		must(t, result.Decode(row))
		equal(t, name, []any{result.Cause, result.By}, []any{c.cause, c.request.By.Name})
	}
}
