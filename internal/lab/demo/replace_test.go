package demo

// These tests hold the page to one unit for one request, however often that is replaced, lost or filled.

import (
	"slices"
	"testing"
	"time"

	"emberline/client"
)

func (b tab) startReplacing(unit string) {
	b.t.Helper()
	b.press("Replace")
	b.sees("#needs select", "any tender")
	b.enter("#needs [name=resource]", unit)
}

func noted(w client.Write) client.Write {
	w.Book.Request, w.Book.Note = "E-7", "gate 4411"
	return w
}

// onlyBooking returns the crew's booking, which must be its only one, and have the labels that noted gives.
func (r rig) onlyBooking() client.Booking {
	r.t.Helper()
	all := r.bookingsOf(engine)
	if len(all) != 1 {
		r.t.Fatalf("the crew has %+v", all)
	}
	b := must(r.at[office].Booking(r.t.Context(), all[0].ID))
	if b.Request != "E-7" || b.Note != "gate 4411" {
		r.t.Errorf("the booking has lost its request or its note: %+v", b)
	}
	return b
}

func unitsAt(b client.Booking, at time.Time) (units []string) {
	for _, s := range b.Slots {
		if !at.Before(s.Start) && at.Before(s.End) {
			units = append(units, s.Resource)
		}
	}
	slices.Sort(units)
	return units
}

func TestReplacingTwiceLeavesOneUnitAndACancelFreesIt(t *testing.T) {
	r := newRig(t, oneOffice)
	r.write(engine, office, noted(booking("Engine 41", "", "T-14", hour(14), hour(18))))
	f := r.newFront(engine, office)
	crew := openTab(t, r.browser, f.link)
	replaceUnsent := func(unit string) {
		f.meddle(meddling{"/v1/writes": broken})
		crew.startReplacing(unit)
		crew.send()
		crew.sees("#waiting", unit)
	}
	replaceUnsent("T-22")
	replaceUnsent("T-31")
	f.meddle(nil)
	crew.sees("#mine .card.final", "T-31")
	r.onlyBooking()

	replaceUnsent("T-41")
	crew.press("Cancel booking")
	crew.press("Yes, cancel it")
	crew.sees("#waiting", "Cancelling")
	f.meddle(nil)
	crew.awaitEmptyOutbox()
	r.expectUnits(engine)
}

func TestReplaceKeepsAWorkingUnitUntilItsReliefStarts(t *testing.T) {
	r, now := newRig(t, oneOffice), time.Now().UTC().Truncate(time.Hour)
	r.write(engine, office, noted(booking("Engine 41", "", "T-14", now.Add(-2*time.Hour), now.Add(6*time.Hour))))
	crew := r.open(engine, office)
	crew.startReplacing("T-22")
	crew.pickWindow("#needs", now.Add(3*time.Hour), now.Add(6*time.Hour))
	crew.send()
	crew.sees("#mine .card.final", "T-22")
	b := r.onlyBooking()
	for hours, want := range map[time.Duration]string{-2: "T-14", 2: "T-14", 3: "T-22"} {
		if got := unitsAt(b, now.Add(hours*time.Hour)); !slices.Equal(got, []string{want}) {
			t.Errorf("in %d hours the crew has %v, want %s", hours, got, want)
		}
	}
}

func TestReplaceLeavesTheOtherUnitOfARunningBooking(t *testing.T) {
	r, now := newRig(t, oneOffice), time.Now().UTC().Truncate(time.Hour)
	w := noted(booking("Engine 41", "", "T-14", now.Add(-2*time.Hour), now.Add(6*time.Hour)))
	w.Book.Needs = append(w.Book.Needs, client.Need{Resource: "VH-2", Start: now.Add(-2 * time.Hour), End: now.Add(6 * time.Hour)})
	r.write(dispatcher, office, unit("VH-1", "helicopter"), unit("VH-2", "helicopter"))
	r.write(engine, office, w)
	crew := r.open(engine, office)
	crew.startReplacing("T-22")
	opened := time.Now().UTC().Add(-2 * time.Minute) // as if the form had been open since
	crew.pickWindow("#needs > :first-child", opened, now.Add(6*time.Hour))
	crew.pickWindow("#needs > :last-child", opened, now.Add(6*time.Hour))
	crew.send()
	crew.sees("#mine .card.final", "T-22")
	if got := unitsAt(r.onlyBooking(), now.Add(3*time.Hour)); !slices.Equal(got, []string{"T-22", "VH-2"}) {
		t.Errorf("the crew has %v", got)
	}
}

// loseNoted has the crew book T-14 in a dark camp, and lose it.
func (r rig) loseNoted() {
	r.t.Helper()
	must(r.client(engine, engineLaptop).Resource(r.t.Context(), "T-14"))
	r.ok(r.lab.Cut(cutCamp))
	r.write(engine, engineLaptop, noted(booking("Engine 41", "", "T-14", hour(14), hour(18))))
	r.write(hotshots, office, booking("Hotshots 7", "", "T-14", hour(14), hour(18)))
	r.ok(r.lab.Heal(cutCamp))
}

func TestARebookThatHasWaitedUndoesNoLaterChange(t *testing.T) {
	r := newRig(t, oneCamp)
	r.loseNoted()
	f := r.newFront(engine, office)
	f.meddle(meddling{"/v1/writes": broken})
	late := openTab(t, r.browser, f.link)
	late.pressLike("^Rebook with")
	late.sees("#done", "^Not saved yet")
	crew := r.open(engine, office)
	crew.pressLike("^Rebook with")
	crew.sees("#mine .card.final", "T-")
	r.write(engine, office, client.Write{Amend: &client.Amend{Booking: r.onlyBooking().ID, Needs: []client.Need{{Resource: "T-41", Start: hour(14), End: hour(20)}}}})
	f.meddle(nil)
	late.sees("#answers", "already gives you a unit")
	r.expectUnits(engine, "T-41")
}

func TestRebookGetsAUnitThoughAnotherDeviceHasAcknowledgedTheLoss(t *testing.T) {
	r := newRig(t, oneCamp)
	r.loseNoted()
	f := r.newFront(engine, office)
	f.meddle(meddling{"/v1/writes": broken})
	crew := openTab(t, r.browser, f.link)
	crew.pressLike("^Rebook with")
	crew.sees("#done", "^Not saved yet")
	other := r.client(engine, office)
	r.ok(other.Acknowledge(t.Context(), must(client.Collect(other.Changes(t.Context(), client.Filter{})))))
	f.meddle(nil)
	crew.sees("#mine .card.final", "T-")
	if got := r.bookingsOf(engine); len(got) != 1 || got[0].Request != "E-7" {
		t.Errorf("the crew has %+v", got)
	}
}

func TestLossIsNamedAndThenWhatDispatchHasFilledItWith(t *testing.T) {
	r := newRig(t, oneOffice)
	given := r.write(dispatcher, office, bookingFor(engine, noted(booking("Engine 41", "Cedar", "T-14", hour(14), hour(18)))))
	divert := booking("Hotshots 7", "", "T-14", hour(14), hour(18))
	divert.Book.Divert = []string{given[0].ID}
	r.write(dispatcher, office, divert)
	crew := r.open(engine, office)
	crew.sees("#change-list li", "^LOST[^]*14:00–18:00[^]*T-14[^]*nothing in its place")

	dispatch := openTab(t, r.browser, r.newFront(dispatcher, office).link)
	dispatch.press("Not seen")
	dispatch.pressLike("^Engine 41")
	dispatch.sees("#unseen-list", "diverted: .*T-14")
	dispatch.press("Unfilled")
	dispatch.pressLike("^Fill with T-")
	crew.sees("#change-list li", "In its place you have T-")
	crew.seesNo("#change-list li", "LOST|nothing in its place|Rebook|Choose")
	r.onlyBooking()
}

func TestChooseFillsTheRequestWithAWiderSearchAndItsCondition(t *testing.T) {
	r := newRig(t, oneOffice)
	r.write(dispatcher, office, unit("D-1", "dozer"), unit("D-2", "dozer", "winch"))
	at := must(r.at[office].Resource(t.Context(), "D-1"))
	search := client.Fallback{Kind: "dozer", Near: &client.Point{Lat: at.Lat + 0.2, Lon: at.Lon}, WithinKM: 5, Where: "size(tags) > 0"}
	r.write(engine, office, noted(booking("Engine 41", "", "", hour(14), hour(18), search)))
	dispatch := r.open(dispatcher, office)
	dispatch.sees("#rows", "T-14")
	dispatch.press("Unfilled")
	dispatch.press("Choose…")
	dispatch.sees("#words [name=incident]:read-only", "") // under another, it would be another request
	dispatch.send()
	dispatch.sees("#unfilled-list", "No request is waiting")
	r.expectUnits(engine, "D-2")
}

func TestBookingAfterARefusalIsARequestOfItsOwn(t *testing.T) {
	r := newRig(t, oneOffice)
	r.write(hotshots, office, booking("Hotshots 7", "", "T-14", hour(14), hour(18)))
	crew := r.open(engine, office)
	crew.fillIn("T-14", "Engine 41")
	crew.press("✕")
	crew.send()
	crew.sees("#answers", "did not work")
	crew.enter("#needs [name=resource]", "AT-101")
	crew.send()
	crew.sees("dialog", "T-14")
	crew.press("No, I need both")
	crew.sees("#mine .card.final", "AT-101")
	crew.press("Unfilled")
	crew.sees("#unfilled-list", "1 request has no unit[^]*T-14")
}

func TestAReliefIsNotLostWithTheUnitThatItReplaces(t *testing.T) {
	r, now := newRig(t, oneCamp), time.Now().UTC().Truncate(time.Hour)
	f := r.newFront(engine, engineLaptop)
	crew := openTab(t, r.browser, f.link)
	must(r.client(engine, engineLaptop).Resource(t.Context(), "T-14"))
	r.ok(r.lab.Cut(cutCamp))
	r.write(engine, engineLaptop, noted(booking("Engine 41", "", "T-14", now.Add(-2*time.Hour), now.Add(9*time.Hour))))
	r.write(hotshots, office, booking("Hotshots 7", "", "T-14", now.Add(2*time.Hour), now.Add(3*time.Hour)))
	crew.startReplacing("T-22")
	crew.pickWindow("#needs", now.Add(4*time.Hour), now.Add(9*time.Hour))
	f.meddle(meddling{"/v1/bookings": broken, "/v1/writes": broken}) // so it can't read what is final
	crew.send()
	crew.sees("#done", "^Not saved yet")
	f.meddle(nil)
	crew.sees("#mine .card.tentative", "T-22")
	crew.press("Change") // which restates the old unit
	crew.pickWindow("#needs > :last-child", now.Add(4*time.Hour), now.Add(11*time.Hour))
	crew.send()
	crew.sees("#done", "^Saved")
	r.ok(r.lab.Heal(cutCamp))
	crew.sees("#mine .card.final", "T-22")
	b := r.onlyBooking()
	for _, hours := range []time.Duration{4, 10} {
		if got := unitsAt(b, now.Add(hours*time.Hour)); !slices.Equal(got, []string{"T-22"}) {
			t.Errorf("in %d hours the crew has %v", hours, got)
		}
	}
	if len(unitsAt(b, now.Add(-2*time.Hour))) == 0 {
		t.Error("the hours that T-14 has worked are lost, though nobody else wants them")
	}
}
