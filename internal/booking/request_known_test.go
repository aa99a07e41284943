package booking

import (
	"testing"

	"emberline/internal/state"
	"emberline/internal/state/paging"
)

// Nothing tells a book that was made before a request moved from a new request under its old number.
func TestALateRefusalNamesTheBookingThatHasItsNumber(t *testing.T) {
	f := newFire(t)
	camp := f.leave("camp")
	camp.send("a:1", wants("X60-120").numbered("E-7"), "rejected unknown_resource")
	f.do("hq:1", wants("A60-120").numbered("E-7").byDispatchFor(ana), "booked A60-120")
	f.do("hq:2", correcting("hq:1", "Pine"), "booked A60-120")
	camp.returns("rejected unknown_resource")
	listed, _ := f.Unfilled(state.UnfilledFilter{}, f.now, paging.Cursor{}, 9)
	equal(t, "the requests", len(listed), 1)
	equal(t, "what may have filled it", f.Doubles("", f.now).MayFill(&listed[0]), []string{"hq:1"})
}
