package booking

import (
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/release"
	"emberline/internal/schema"
	"emberline/internal/state"
)

func TestWhatIsAboveTheLevelIsRejected(t *testing.T) {
	admin := schema.Author{Name: "root", Rights: schema.Admin}
	cancel := func(attributes string) Request {
		return Request{Op: Cancel, Booking: "a:1", By: admin, Attributes: attributes}
	}
	for name, c := range map[string]struct {
		request Request
		cause   schema.Cause
	}{
		"a later operation": {Request{Op: 99, By: admin}, schema.CauseAboveLevel},
		"a later field":     {cancel(attribute(99)), schema.CauseAboveLevel},
		"a later hint":      {cancel(attribute(200)), schema.CauseNone},
		"a later level":     {Request{Op: Upgrade, Level: release.LevelMax + 1, By: admin}, schema.CauseAboveLevel},
		"the same level":    {Request{Op: Upgrade, Level: release.LevelMax, By: admin}, schema.CauseNone},
		"a crew's upgrade":  {Request{Op: Upgrade, Level: 1, By: schema.Author{Name: "ana", Rights: schema.Crew}}, schema.CauseNoRights},
	} {
		row, _ := new(Rules).Decide(state.New(), &bayou.Write{ID: "w:1", Body: c.request.Encode()})
		var result schema.Result
		must(t, result.Decode(row))
		equal(t, name, []any{result.Cause, result.By}, []any{c.cause, c.request.By.Name})
	}
}
