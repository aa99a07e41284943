package main

import (
	"testing"

	"emberline/client"
)

func TestAHandoverNamesOverridesAndErasures(t *testing.T) {
	for _, c := range []struct {
		happening client.Happening
		what, why string
	}{
		{client.Happening{What: "cancelled", Reason: "rain"}, "cancelled", "rain"},
		{client.Happening{What: "cancelled", Rewrite: true}, "erased", ""},
		{client.Happening{What: "amended", Rewrite: true, Override: "no relief"}, "corrected", "(overrides the duty limits: no relief)"},
		{client.Happening{What: "booked", Cause: "held", Now: []client.Slot{{Resource: "T-12"}}}, "booked", "first choice: held"},
		{client.Happening{What: "refused", Cause: "held"}, "refused", "held"},
	} {
		if what, why := happeningWords(&c.happening); what != c.what || why != c.why {
			t.Errorf("%+v is %q, %q; want %q, %q", c.happening, what, why, c.what, c.why)
		}
	}
}
