package demo

// These tests have a booking with a slot for each of 14 days.

import (
	"slices"
	"testing"
	"time"

	"emberline/client"
)

func dayWords(day int) string { return hour(24 * day).Format("Mon, Jan 2") }

func (r rig) bookFortnight() (id string, needs []client.Need) {
	for day := range 14 {
		needs = append(needs, client.Need{Resource: "T-14", Start: hour(24*day + 6), End: hour(24*day + 18)})
	}
	return r.write(engine, office, client.Write{Book: &client.Book{Crew: "Engine 41", Incident: "Cedar", Needs: needs}})[0].ID, needs
}

func (b tab) showSheet(incident string, start, end time.Time) {
	b.t.Helper()
	b.press("Sheet")
	b.pickWindow("#sheet-form", start, end)
	b.enter("#sheet-form [name=incident]", incident)
	b.press("Show")
}

func TestAChangeNamesTheShiftThatHasChanged(t *testing.T) {
	r := newRig(t, oneOffice)
	id, needs := r.bookFortnight()
	needs[8].Resource = "T-22"
	r.write(dispatcher, office, client.Write{Amend: &client.Amend{Booking: id, Needs: slices.Delete(needs, 2, 3)}})
	crew := r.openAt(engine, "UTC", hour(5).Format(time.RFC3339))
	crew.sees("#summary", `changed: 1 moved \(2 shifts\)\.$|changed: 1 moved \(2 shifts\)\.\s`)
	crew.sees("#change-list li", "^MOVED\\s+"+dayWords(2)+".*and 1 more shift[^]*You had T-14 for "+dayWords(2)+".* and T-14 for "+dayWords(8)+".*You now have T-22 .* for "+dayWords(8))
	crew.seesNo("#change-list li", dayWords(0)+",|Soon")
	crew.inspect("shifts")

	dispatch := openTab(t, r.browser.MustIncognito(), r.url(office)+"/#token="+r.tokens[dispatcher])
	dispatch.showSheet("Cedar", hour(6), hour(18))
	dispatch.sees("#paper tr", `T-14.*FINAL$`)
	dispatch.showSheet("Cedar", hour(48+6), hour(48+18))
	dispatch.sees("#paper", `No longer assigned[^]*T-14, 06:00 to 18:00\s[^]*after line 1`)
	dispatch.showSheet("Cedar", hour(192+6), hour(192+18))
	dispatch.sees("#paper tr", `T-22.*CHANGED, was T-14, 06:00 to 18:00\. Crew`)
}

func TestALostBookingCountsItsShifts(t *testing.T) {
	r := newRig(t, oneOffice)
	id, _ := r.bookFortnight()
	divert := booking("Hotshots 7", "", "T-14", hour(6), hour(18))
	divert.Book.Divert = []string{id}
	r.write(dispatcher, office, divert)
	crew := r.open(engine, office)
	crew.sees("#summary", `1 lost \(14 shifts\)`)
	crew.sees("#change-list li", "and 13 more shifts[^]*and 11 more, until "+dayWords(13))
}

func TestAnOutageIsShownUntilItIsMended(t *testing.T) {
	r := newRig(t, oneCamp)
	id, needs := r.bookFortnight()
	r.write(dispatcher, office, client.Write{OutOfService: &client.Downtime{Resource: "T-14", Start: hour(24*5 + 8), End: hour(24*5 + 9)}})
	crew := r.open(engine, engineLaptop)
	crew.sees("#change-list li", "^OUT OF SERVICE\\s+"+dayWords(5)+"[^]*T-14 for "+dayWords(5)+".* is out of service")
	crew.sees("#mine p", dayWords(5)+".*Out of service")
	crew.seesNo("#mine p", dayWords(4)+".*Out of service")
	crew.press("Got it")

	dispatch := r.open(dispatcher, office)
	dispatch.pick("#board-form [name=day]", hour(24*4).Format(time.DateOnly))
	dispatch.sees("#board-form [name=days]", "").MustSelect("3 days")
	dispatch.sees("#rows .track:has(.bar.final + .bar.broken + .bar.final) .broken", "Out of service")
	dispatch.inspect("broken")
	dispatch.showSheet("Cedar", hour(6), hour(18))
	dispatch.sees("#paper tr", `T-14.*FINAL$`)
	dispatch.showSheet("Cedar", hour(120+6), hour(120+18))
	dispatch.sees("#paper tr", `T-14.*OUT OF SERVICE`)

	dispatch.press("Not seen")
	dispatch.sees("#unseen-list", "Every crew has seen its changes")
	dispatch.sees("#still-broken li:only-child", "Engine 41 · Cedar: T-14 for "+dayWords(5))
	dispatch.inspect("still-broken")
	dispatch.press("Replace")
	dispatch.sees("#booking-title", "^Book in place of T-14")
	dispatch.press("Leave it as it is")
	needs[5].Resource = "T-22"
	r.write(engine, office, client.Write{Amend: &client.Amend{Booking: id, Needs: needs}})
	dispatch.seesNo("#still-broken", "")
}

func TestNotSeenKeepsALossWhoseTimeIsOver(t *testing.T) {
	r := newRig(t, oneOffice)
	id := r.write(engine, office, booking("Engine 41", "", "T-14", hour(-130), hour(-126)))[0].ID
	r.write(dispatcher, office, client.Write{Cancel: &client.Cancel{Booking: id, Rewrite: true}})
	dispatch := r.open(dispatcher, office)
	dispatch.press("Not seen")
	dispatch.sees("#unseen-list", "1 crew has yet to see 1 change[^]*Engine 41: 1 already over")
}

func TestAUnitThatIsPlannedTwiceWithAFallbackGetsTwoADay(t *testing.T) {
	r := newRig(t, oneOffice)
	crew := r.open(engine, office)
	crew.fillIn("T-31", "Engine 41")
	crew.page.MustEval(`() => document.querySelector('#add-need').click()`)
	crew.enter("#needs > :last-child [name=resource]", "T-31")
	crew.enter("#booking [name=days]", "2")
	crew.send()
	crew.sees("#done", "Of 4 shifts: 4 booked")
}
