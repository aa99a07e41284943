package state

import (
	"fmt"
	"testing"

	"emberline/internal/expect"
	"emberline/internal/schema"
)

func TestAPutWithAttributesIsAppliedWithoutATrial(t *testing.T) {
	s, gallons := New(), schema.AttributesOf(map[string]string{"gallons": "3000"})
	commit(t, s, put("T"), schema.Effect{Kind: schema.PutAttributes, Of: "T", Note: string(gallons)})
	r, _, _ := s.Resource("T")
	expect.Equal(t, "attributes", r.Attributes, gallons)
	expect.Equal(t, "tried on an overlay", s.trial != nil, false)
	for _, wrong := range []schema.Effect{{Kind: schema.PutAttributes, Of: "V", Note: string(gallons)}, {Kind: schema.PutAttributes, Of: "U", Note: "\x09"}} {
		_, err := apply(s, resultOf(put("U"), wrong))
		_, _, known := s.Resource("U")
		expect.Equal(t, "refused, and nothing changed", err != nil && !known, true)
	}
}

// A move doesn't state the attributes, which a missing commit may have changed.
func TestAResourceAheadOfTheLogIsFinalOnlyWithItsAttributes(t *testing.T) {
	o := withOneBooking(t)
	gallons := schema.Effect{Kind: schema.PutAttributes, Of: "T", Note: string(schema.AttributesOf(map[string]string{"gallons": "3000"}))}
	expect := func(commit uint64, want bool, effects ...schema.Effect) {
		t.Helper()
		expect.Equal(t, "applied", o.ApplyEarly(commit, commit, 1, fmt.Sprint("e:", commit), resultOf(effects...)), true)
		_, tentative, _ := o.Resource("T")
		expect.Equal(t, fmt.Sprint("tentative after commit ", commit), tentative, want)
	}
	expect(80, true, put("T"))
	expect(70, true, put("T"), gallons)
	expect(90, false, put("T"), gallons)
	expect(95, true, put("T"))
}
