package state

import (
	"fmt"
	"testing"
)

func TestAPutWithAttributesIsAppliedWithoutATrial(t *testing.T) {
	s, gallons := New(), AttributesOf(map[string]string{"gallons": "3000"})
	commit(t, s, put("T"), Effect{Kind: PutAttributes, Of: "T", Note: string(gallons)})
	r, _, _ := s.Resource("T")
	equal(t, "attributes", r.Attributes, gallons)
	equal(t, "tried on an overlay", s.trial != nil, false)
	for _, wrong := range []Effect{{Kind: PutAttributes, Of: "V", Note: string(gallons)}, {Kind: PutAttributes, Of: "U", Note: "\x09"}} {
		_, err := apply(s, resultOf(put("U"), wrong))
		_, _, known := s.Resource("U")
		equal(t, "refused, and nothing changed", err != nil && !known, true)
	}
}

// A move doesn't state the attributes, which a missing commit may have changed.
func TestAResourceAheadOfTheLogIsFinalOnlyWithItsAttributes(t *testing.T) {
	o := withOneBooking(t)
	gallons := Effect{Kind: PutAttributes, Of: "T", Note: string(AttributesOf(map[string]string{"gallons": "3000"}))}
	expect := func(commit uint64, want bool, effects ...Effect) {
		t.Helper()
		equal(t, "applied", o.ApplyEarly(commit, commit, 1, fmt.Sprint("e:", commit), resultOf(effects...)), true)
		_, tentative, _ := o.Resource("T")
		equal(t, fmt.Sprint("tentative after commit ", commit), tentative, want)
	}
	expect(80, true, put("T"))
	expect(70, true, put("T"), gallons)
	expect(90, false, put("T"), gallons)
	expect(95, true, put("T"))
}
