package sim

import (
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
)

func TestOnlyALaterSightingMayUndoALaterMove(t *testing.T) {
	move := func(sighted, committed uint32) word {
		r := booking.Request{Op: booking.Move, By: schema.Author{Name: "ana"}, Resource: schema.Resource{ID: "T-1"}, Sighted: sighted}
		return word{accepted: &accepted{Write: &bayou.Write{Body: r.Encode()}}, at: committed}
	}
	for name, c := range map[string]struct {
		x, y word
		may  bool
	}{
		"a later time":                   {move(20, 99), move(10, 98), true},
		"the same time":                  {move(10, 99), move(10, 98), false},
		"no time":                        {move(0, 99), move(10, 98), false},
		"the later move has none":        {move(20, 99), move(0, 98), false},
		"no time is later than a commit": {move(500, 99), move(400, 99), false},
	} {
		if c.x.sightsLaterThan(c.y) != c.may {
			t.Errorf("%s: want %t", name, c.may)
		}
	}
}
