package demo

import (
	"testing"
	"time"
)

func TestDispatchSwapsTwoCrewsUnits(t *testing.T) {
	r := newRig(t, oneCamp)
	r.write(engine, office, booking("Engine 41", "", "T-14", hour(0), hour(4)))
	r.write(hotshots, office, booking("Hotshots 7", "", "T-22", hour(1), hour(3)))
	dispatch := r.open(dispatcher, office)
	dispatch.press("Board")
	dispatch.pick("#board-form [name=day]", theDay.Format(time.DateOnly))
	dispatch.pressLike("Engine 41")
	dispatch.press("Swap")
	dispatch.enter("dialog [name=other]", "T-31")
	dispatch.press("Go on")
	dispatch.sees("dialog .problem", "No other booking has T-31")
	dispatch.enter("dialog [name=other]", "t-22")
	dispatch.press("Go on")
	dispatch.sees("dialog", "Engine 41 will have T-22[^]*Hotshots 7 will have T-14")
	dispatch.inspect("swap")
	dispatch.press("Swap them")
	dispatch.sees("#done", "Saved: swapping T-14 and T-22")
	r.open(engine, engineLaptop).sees("#change-list li", "changed by dispatch. You now have T-22")
	r.expectUnits(engine, "T-22")
	r.expectUnits(hotshots, "T-14")
}

func TestACrewThatLosesAReplacementKeepsItsBooking(t *testing.T) {
	r := newRig(t, oneCamp)
	r.write(engine, office, booking("Engine 41", "Cedar", "T-14", hour(14), hour(18)))
	crew := r.open(engine, engineLaptop)
	crew.sees("#mine .card.final", "T-14")
	replaceWith := func(unit string) {
		crew.press("Replace")
		crew.sees("#booking-title", "in place of T-14")
		crew.enter("#needs [name=resource]", unit)
		crew.inspect("replace")
		crew.press("Book this instead")
		crew.sees("#mine .card", "Cedar[^]*"+unit)
		crew.seesNo("#mine .card", "T-14")
	}
	r.ok(r.lab.Cut(cutCamp))
	replaceWith("AT-101")
	r.write(hotshots, office, booking("Hotshots 7", "", "AT-101", hour(14), hour(18)), booking("Hotshots 7", "", "AT-102", hour(14), hour(18)))
	r.ok(r.lab.Heal(cutCamp))
	crew.sees("#answers", "did not work: changing a booking to AT-101")
	crew.sees("#change-list li", "You had AT-101[^]*You now have T-14")
	crew.sees("#mine .card.final", "T-14")
	replaceWith("T-22")
	crew.sees("#mine .card.final", "T-22")
	r.expectUnits(engine, "T-22")
}

func TestANumberedBookingThatHasBegunCanBeReplaced(t *testing.T) {
	r, now := newRig(t, oneCamp), time.Now().Truncate(time.Hour)
	w := booking("Engine 41", "Cedar", "T-14", now.Add(-time.Hour), now.Add(4*time.Hour))
	w.Book.Request = "E-7"
	r.write(engine, office, w)
	crew := r.open(engine, engineLaptop)
	crew.sees("#mine .card.final", "T-14")
	crew.press("Replace")
	crew.sees("#booking-title", "in place of T-14")
	crew.enter("#needs [name=resource]", "T-22")
	crew.press("Book this instead")
	crew.sees("#mine .card.final", "T-22")
}
