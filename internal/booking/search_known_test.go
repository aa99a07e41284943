package booking

import (
	"fmt"
	"slices"
	"testing"

	"emberline/internal/knownbug"
	"emberline/internal/schema"
)

// All 5,000 tenders are taken for 20 hours. A crew asks for the nearest that is free, in steps of a quarter of an hour.
func TestLongSeriesOfSearchesInAFullFleet(t *testing.T) {
	p := wideFleet(t, mixedTags)
	for n := range wideFleetSize {
		r := bookElse()
		r.Needs[0] = Need{Resource: fmt.Sprint("T-", n), Window: schema.Window{Start: 120, End: 120 + 20*60}}
		p.write(t, fmt.Sprint("held:", n), r)
	}
	r := bookElse(Fallback{Kind: "tender", WithinM: WithinMaxM, Shift: 15, Until: 24 * 60})
	r.Needs[0].Window = schema.Window{Start: 120, End: 180}
	equal(t, "the outcome for one tender", p.write(t, "a:1", r).Outcome, schema.Booked)

	r.Needs = slices.Repeat(r.Needs, 2)
	var symptom error
	if res := p.write(t, "a:2", r); res.Outcome != schema.Booked {
		symptom = fmt.Errorf("a book of two is rejected as %v, though 4,999 are free in the last steps", res.Cause)
	}
	knownbug.Stands(t, "search-1", symptom)
}
