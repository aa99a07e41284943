package demo

import "testing"

func TestTheFormPlansShiftsOfWhichAClashTakesOne(t *testing.T) {
	r := newRig(t, oneOffice)
	r.write(hotshots, office, booking("Hotshots 7", "", "T-14", hour(24+15), hour(24+16)))
	f := r.newFront(engine, office)
	crew := openTab(t, r.browser, f.link)
	crew.fillIn("T-14", "Engine 41")
	crew.enter("#repeating [name=days]", "3")
	crew.sees("#apart", "a booking of its own")
	crew.inspect("repeat")
	f.meddle(meddling{"/v1/writes/batch": broken})
	crew.send()
	crew.sees("#done", "Not saved yet.*3 shifts")
	f.meddle(meddling{})
	crew.sees("#answers", "You asked for T-14.*You got T-22")
	r.expectUnits(engine, "T-14", "T-14", "T-22")
}
