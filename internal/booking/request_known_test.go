package booking

import (
	"errors"
	"testing"

	"emberline/internal/knownbug"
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

// To the primary, the id of a book that lies in a dark camp looks like one that a crew has guessed in order to take it.
func TestARequestIsListedThoughTheOfficeLacksTheBookThatItNames(t *testing.T) {
	f, id := newFire(t), "desk.by="+dispatcher.Name+":1"
	camp := f.leave("camp")
	camp.send(id, wants("A60-120").byDispatchFor(ana), "booked A60-120")
	f.do("a:1", cancelOf(id), "applied")
	f.do("a:2", wants("B200-300").numbered(id), "rejected no_rights")
	camp.returns("rejected cancelled")
	var symptom error
	if listed, _ := f.Unfilled(state.UnfilledFilter{}, f.now, paging.Cursor{}, 9); len(listed) == 0 {
		symptom = errors.New("the crew has no unit, and its request is not listed")
	}
	knownbug.Stands(t, "unfilled-5", symptom)
}
