package booking

import (
	"testing"

	"emberline/internal/knownbug"
	"emberline/internal/state"
)

// The cancel doesn't record that its replica had the fill as active, so it reads like the withdrawal of a listed request.
func TestACancelOfALostFillLeavesTheCrewsNeed(t *testing.T) {
	f := newFire(t)
	f.do("a:1", wants("X60-120").numbered("E-7"), "rejected unknown_resource")
	camp := f.leave("camp")
	camp.send("hq:1", wants("A60-120").numbered("E-7").byDispatchFor(ana), "booked A60-120")
	camp.send("hq:2", ending("hq:1", dispatcher), "applied")
	equal(t, "the camp's list", unfilledIn(camp.view, state.UnfilledFilter{}, 0, 9), []string{"E-7 ana X60-120 unknown_resource"})
	f.do("b:1", wants("A60-120").from(ben), "booked A60-120")
	camp.returns("rejected held", "applied")
	knownbug.Stands(t, "request-1", symptomIf(unfilledIn(f.Tables, state.UnfilledFilter{}, 0, 9) == nil, "the crew's request is withdrawn"))
}
