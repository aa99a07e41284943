package demo

// These tests hold the page to the very hours in which a unit is out of service or is replaced.

import (
	"testing"
	"time"

	"emberline/client"
)

func need(unit string, start, end int) client.Need {
	return client.Need{Resource: unit, Start: hour(start), End: hour(end)}
}

func bookingOfAll(needs ...client.Need) client.Write {
	return client.Write{Book: &client.Book{Crew: "Engine 41", Incident: "Cedar", Needs: needs}}
}

func TestAnOutageOfPartOfAShiftIsToldAndMendedForItsHours(t *testing.T) {
	r := newRig(t, oneOffice)
	r.write(engine, office, bookingOfAll(need("T-31", 8, 14)))
	r.write(dispatcher, office, outage("T-31", hour(10), hour(11)))
	dispatch := r.open(dispatcher, office)
	dispatch.pick("#board-form [name=day]", theDay.Format(time.DateOnly))
	dispatch.enter("#board-form [name=search]", "T-31")
	dispatch.sees(".strip.outage[title*='10:00–11:00']", "")
	dispatch.pressLike("! Engine 41")
	dispatch.sees("dialog", "T-31 for .*08:00–14:00, out of service for .*10:00–11:00")
	dispatch.press("Close")
	dispatch.press("Not seen")
	dispatch.pressLike("^Engine 41: 1 out of service")
	dispatch.sees("#unseen-list details li", `^T-31 \(.*10:00–11:00\), out of service`)
	dispatch.sees("#still-broken", "08:00–14:00, out of service for .*10:00–11:00")
	dispatch.press("I have told them")
	dispatch.sees("#done", "^Recorded")
	dispatch.showSheet("Cedar", hour(6), hour(18))
	dispatch.sees("#paper tr", `08:00 to 14:00.*OUT OF SERVICE 10:00 to 11:00\. Crew has been told`)

	crew := openTab(t, r.browser, r.newFront(engine, office).link)
	crew.sees("#change-list li", `^OUT OF SERVICE\s.*10:00–11:00[^]*T-31 for .*10:00–11:00 is out of service`)
	crew.sees("#mine p", "08:00–14:00 Out of service for .*10:00–11:00")
	crew.inspect("partial-outage")
	crew.pressLike("^Rebook with T-32")
	crew.sees("#mine .card.final", "T-31.*08:00–10:00[^]*T-32[^]*T-31.*11:00–14:00")
	r.expectHours(theDay, "T-31 11-14", "T-31 8-10", "T-32 10-11")
}

func TestReplaceTakesOnlyTheBrokenHours(t *testing.T) {
	r := newRig(t, oneOffice)
	r.write(engine, office, bookingOfAll(need("T-31", 12, 18), need("T-22", 10, 12), need("T-31", 6, 10)))
	r.write(dispatcher, office, outage("T-31", hour(13), hour(14)), outage("T-31", hour(15), hour(16)))
	dispatch := r.open(dispatcher, office)
	dispatch.sees("#rows", "T-14")
	dispatch.press("Not seen")
	dispatch.press("Replace")
	dispatch.sees("#needs > :nth-child(3) legend", "^T-31 is out of service")
	dispatch.inspect("replace-broken")
	dispatch.send()
	dispatch.sees("#done", "^Saved")
	r.expectHours(theDay, "T-22 10-12", "T-31 12-13", "T-31 14-15", "T-31 16-18", "T-31 6-10", "T-32 13-14", "T-32 15-16")
}

func TestReplacingOneOfTwoOutagesReplacesBothOrSaysWhyNot(t *testing.T) {
	r := newRig(t, oneOffice)
	r.write(engine, office, bookingOfAll(need("T-31", 6, 18)))
	r.write(dispatcher, office, outage("T-31", hour(8), hour(10)), outage("T-31", hour(15), hour(16)))
	crew := r.open(engine, office)
	crew.startReplacing("T-34")
	crew.pickWindow("#needs", hour(8), hour(9))
	crew.send()
	crew.sees("#answers", `did not work.*\. T-31 is out of service\. A booking can’t be changed so that it keeps`)
	crew.pickWindow("#needs", hour(8), hour(10))
	crew.send()
	crew.sees("#mine .card.final", "T-34")
	r.expectHours(theDay, "T-31 10-15", "T-31 16-18", "T-31 6-8", "T-32 15-16", "T-34 8-10")
}

func TestAUnitThatIsAddedToAReplacementRelievesItsKind(t *testing.T) {
	r := newRig(t, oneOffice)
	r.write(engine, office, bookingOfAll(need("T-31", 6, 18)))
	crew := r.open(engine, office)
	crew.startReplacing("T-32")
	crew.pickWindow("#needs", hour(10), hour(12))
	for _, added := range []client.Need{need("T-33", 12, 14), need("H-1", 6, 18)} {
		crew.press("Add another unit")
		crew.enter("#needs > :last-child [name=resource]", added.Resource)
		crew.pickWindow("#needs > :last-child", added.Start, added.End)
	}
	crew.send()
	crew.sees("#mine .card.final", "T-33")
	r.expectHours(theDay, "H-1 6-18", "T-31 14-18", "T-31 6-10", "T-32 10-12", "T-33 12-14")
}

func TestWhatFromPassesThroughLeavesNoTraceInUntil(t *testing.T) {
	r := newRig(t, oneOffice)
	at := func(h int) string { return hour(h).Format("2006-01-02T15:04") }
	r.write(engine, office, bookingOfAll(need("T-31", 18, 30)))
	crew := r.open(engine, office)
	crew.startReplacing("T-32")
	for _, step := range []struct{ from, until int }{
		{-24*9 + 18, 30}, {42, 54}, // the keys for tomorrow pass through the first of the month
		{44, 54}, {34, 46}, {26, 30},
	} {
		crew.pick("#needs [name=start]", at(step.from))
		crew.expectValue("#needs [name=end]", at(step.until))
	}
	crew.send()
	crew.sees("#mine .card.final", "T-32")
	r.expectHours(theDay, "T-31 18-26", "T-32 26-30")
}

func TestABreakdownStartsNowAndAHoldOnTheBoardsDay(t *testing.T) {
	dispatch := newRig(t, oneOffice).openAt(dispatcher, "UTC", "2099-08-03T07:07:00Z")
	dispatch.pressLike("^AT-101")
	dispatch.press("Take out of service")
	dispatch.expectValue("dialog [name=start]", "2099-08-03T07:07")
	dispatch.press("Go back")
	dispatch.pick("#board-form [name=day]", "2099-08-20")
	dispatch.sees("#rows", "Aug 20")
	dispatch.press("Hold these for a camp")
	dispatch.expectValue("dialog [name=start]", "2099-08-20T00:00")
}

func TestAUnitThatHasRefilledALossCanBeReplacedFromItsCard(t *testing.T) {
	r := newRig(t, oneOffice)
	r.loseBooking("T-31")
	offer := must(r.at[office].Offers(t.Context(), client.OfferTerms{})).Offers[0]
	r.write(dispatcher, office, client.Write{Book: offer.Book}, outage("T-32", hour(15), hour(16)))
	crew := r.open(engine, office)
	crew.sees("#change-list li", "In its place you have T-32.*T-32 for .*15:00–16:00 is out of service")
	crew.press("Replace…")
	crew.sees("#needs select", "any tender")
	crew.send()
	crew.sees("#mine .card.final", "T-33")
	r.expectHours(theDay, "T-32 14-15", "T-32 16-18", "T-33 15-16")
}
