package state

import "testing"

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
