package booking

import (
	"testing"

	"emberline/internal/knownbug"
	"emberline/internal/state"
)

// Nothing tells a book that was made before a request moved from a new request under its old number.
func TestALateRefusalNamesTheBookingThatHasItsNumber(t *testing.T) {
	f := newFire(t)
	camp := f.leave("camp")
	camp.send("a:1", wants("X60-120").numbered("E-7"), "rejected unknown_resource")
	f.do("hq:1", wants("A60-120").numbered("E-7").byDispatchFor(ana), "booked A60-120")
	f.do("hq:2", correcting("hq:1", "Pine"), "booked A60-120")
	camp.returns("rejected unknown_resource")
	listed, _ := f.Unfilled(state.UnfilledFilter{}, f.now, state.Cursor{}, 9)
	equal(t, "the requests", len(listed), 1)
	equal(t, "what may have filled it", f.Doubles("", f.now).MayFill(&listed[0]), []string{"hq:1"})
}

// To keep those hours in a cancelled booking would shut out a later amend, which can still revive a lost one.
func TestAReleaseForLaterKeepsALostBooksWorkedHours(t *testing.T) {
	f := newFire(t)
	camp := f.leave("camp")
	camp.send("a:1", wants("A60-400"), "booked A60-400")
	f.do("b:1", wants("A200-300").from(ben), "booked A200-300")
	f.now = 150
	camp.send("a:2", releaseOf("a:1", 250), "applied A60-250")
	f.rules.Tick(f.now.Time())
	for _, w := range camp.waiting {
		f.pass(w)
	}
	b, _ := f.Booking("a:1")
	knownbug.Stands(t, "WORKED-8", symptomIf(len(b.Slots) == 0, "the hours that were worked are in no booking"))
}
