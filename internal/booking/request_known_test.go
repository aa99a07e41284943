package booking

import (
	"testing"

	"emberline/internal/bayou"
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
	id := "desk.by=" + dispatcher.Name + ":1"
	again := wants("B200-300").numbered(id)
	plan := planning("s:", anyway(again))
	for book, write := range map[string]Request{"a:2": again, plan.Steps[0].ID: plan} {
		f := newFire(t)
		camp := f.leave("camp")
		camp.send(id, wants("A60-120").byDispatchFor(ana), "booked A60-120")
		f.do("a:1", cancelOf(id), "applied")
		f.do("a:2", write, "rejected no_rights")
		e := f.log[bayou.CSN(f.commits)]
		equal(t, "a retry contradicts the result", Contradicts(e.Body, e.result), false)
		row, _ := f.Row(book)
		equal(t, "its number, without which release 0.4.0 takes it for another write's", row.Request, book)
		camp.returns("rejected cancelled")
		f.unfilled(book + " ana B200-300 no_rights")
	}

	f := newFire(t)
	f.rules.FirstLevel = AgencyLevel
	f.do("a:2", again, "rejected no_rights")
	f.unfilled()
}
