package state

import (
	"slices"

	"emberline/internal/schema"
	"emberline/internal/state/fleet"
	"emberline/internal/state/ledger"
)

// A plan is one write whose steps have ids of their own. Its result has an ordinary result for each step, and
// those are carried out like any other, at the plan's commit and position. So no other code need know of plans.

// makeWay takes from each booking what a step gives up of it. The steps then fit in any order, even if two swap their units.
func (v *view) makeWay(steps []schema.StepResult) {
	var c change
	for _, s := range steps {
		if c.Decode(s.Result) != nil {
			continue
		}
		for i := range c.Effects {
			e := &c.Effects[i]
			if e.Kind != schema.PutBooking || !e.Changed || e.Booking == "" || v.findResources(&c, e) != nil {
				continue
			}
			if k, r := v.find(e.Booking); r.Is(ledger.Active) {
				if kept := fleet.Common(v.slotsOf(k, r), c.grants); !slices.Equal(kept, v.slotsOf(k, r)) {
					v.rebook(k, e.Booking, r, v.slotsOf(k, r), kept)
				}
			}
		}
	}
}

// standInForSteps is standInForForgotten for each step.
func (t *Tables) standInForSteps(steps []schema.StepResult) {
	var c change
	for _, s := range steps {
		if schema.OutcomeOf(s.Result).Repeats() && t.read(&c, s.ID, s.Result) == nil {
			t.findKeys(&c)
			t.standInForForgotten(&c)
		}
	}
}

// withSteps calls do for c, and then with c set to each of its steps, until that reports false. It leaves c its id and its row.
func (c *change) withSteps(do func(*change) bool) bool {
	id, row, steps := c.id, c.row, c.Steps()
	ok := do(c)
	for i := 0; i < len(steps) && ok; i++ {
		c.id, c.row = steps[i].ID, steps[i].Result
		ok = c.Decode(c.row) == nil && do(c)
	}
	c.id, c.row = id, row
	return ok
}
