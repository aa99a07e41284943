package demo

import (
	"slices"
	"testing"
	"time"

	"emberline/client"
)

func TestWhatDispatchBooksForACrewReachesIt(t *testing.T) {
	r := newRig(t, oneCamp)
	r.write(engine, office, booking("Engine 41", "", "H-1", hour(0), hour(1)))
	crew, dispatch := r.open(engine, engineLaptop), r.open(dispatcher, office)
	dispatch.fillIn("T-14", "engine  41")
	dispatch.sees("#reaches.problem", `will reach no crew.*Do you mean e41\?`)
	dispatch.inspect("for")
	dispatch.enter("#booking [name=for]", "E41")
	dispatch.sees("#reaches.problem", `no booking made by “E41”.*Do you mean e41\?`)
	dispatch.enter("#booking [name=for]", engine)
	dispatch.sees("#reaches.quiet", "e41 will have it")
	dispatch.send()
	crew.sees("#change-list li", "^GAINED[^]*booked for you by dispatch. You now have T-14")
	crew.sees("#mine .card", "booked by dispatch[^]*T-14")
	crew.inspect("assigned")
	crew.press("Got it")
	crew.seesNo("#changes", "")

	// The owner may edit it from the board too.
	crew.press("Board")
	crew.pick("#board-form [name=day]", theDay.Format(time.DateOnly))
	crew.pressLike("14:00–18:00")
	crew.press("Change")
	crew.enter("#words [name=incident]", "Cedar")
	crew.press("Save the change")
	crew.sees("#mine .card.final", "Cedar[^]*T-14")

	dispatch.press("Board")
	dispatch.pick("#board-form [name=day]", theDay.Format(time.DateOnly))
	dispatch.pressLike("14:00–18:00 · Cedar")
	dispatch.sees("dialog", "for e41 · booked by dispatch")
	dispatch.press("Change")
	dispatch.enter("#words [name=note]", "use the north gate")
	dispatch.press("Save the change")
	crew.sees("#change-list li", "^TO CHECK[^]*changed by dispatch")
	crew.inspect("relabelled")
	crew.press("Bookings")
	crew.press("Got it")
	crew.seesNo("#changes", "")

	dispatch.pressLike("14:00–18:00 · Cedar")
	dispatch.press("Change")
	dispatch.enter("#booking [name=for]", hotshots)
	dispatch.enter("#words [name=crew]", "Hotshots 7")
	dispatch.press("Save the change")
	crew.sees("#change-list li", "^LOST[^]*given to another crew by dispatch")
	crew.seesNo("#change-list button", "Rebook")
	dispatch.showSheet("Cedar", hour(6), hour(18))
	dispatch.sees("#paper", `Hotshots 7\s+T-14.*NEW\. Crew has not seen[^]*No longer assigned[^]*T-14.*GIVEN TO ANOTHER CREW`)
	r.expectUnits(engine, "H-1")
	r.expectUnits(hotshots, "T-14")
}

// bookUnderWay books a unit from two hours ago until three hours on.
func (r rig) bookUnderWay(unit string) (id string, start, end time.Time) {
	start = time.Now().UTC().Truncate(time.Minute).Add(-2 * time.Hour)
	end = start.Add(5 * time.Hour)
	return r.write(engine, office, booking("Engine 41", "", unit, start, end))[0].ID, start, end
}

// expectWorked checks that a booking's earliest slot is the time from its start until a moment during the test.
func (r rig) expectWorked(id, unit string, start time.Time) client.Booking {
	r.t.Helper()
	got := must(r.client(dispatcher, office).Booking(r.t.Context(), id))
	slices.SortFunc(got.Slots, func(a, b client.Slot) int { return a.Start.Compare(b.Start) })
	if s := got.Slots; len(s) == 0 || s[0].Resource != unit || !s[0].Start.Equal(start) || s[0].End.Before(start.Add(2*time.Hour)) || s[0].End.After(time.Now()) {
		r.t.Fatalf("the booking has %+v, want %s from %v until now", s, unit, start)
	}
	return got
}

func TestABookingThatHasBegunIsReleased(t *testing.T) {
	r := newRig(t, oneOffice)
	id, start, _ := r.bookUnderWay("T-14")
	crew := r.open(engine, office)
	crew.press("Release")
	crew.seesNo("button", "Cancel booking")
	crew.press("Yes, release it")
	crew.sees("#mine-note", "You have no bookings ahead")
	crew.awaitEmptyOutbox()
	r.expectWorked(id, "T-14", start)
}

func TestRebookingLeavesWorkedTimeAsItWas(t *testing.T) {
	t.Parallel()
	t.Run("after a breakdown", func(t *testing.T) {
		r := newRig(t, oneOffice)
		id, start, end := r.bookUnderWay("T-31")
		r.write(dispatcher, office, client.Write{PutResource: &client.Resource{ID: "T-31", Kind: "tender", Lat: 44.273, Lon: -121.174, Tags: []string{"type1"}}})
		crew := r.open(engine, office)
		crew.pressLike("^Rebook with T-32")
		crew.sees("#mine .card.final", "T-32")
		crew.seesNo("#changes", "")
		crew.seesNo("#mine", "[Oo]ut of service")
		if s := r.expectWorked(id, "T-31", start).Slots; len(s) != 2 || s[1].Resource != "T-32" || !s[1].Start.Equal(s[0].End) || !s[1].End.Equal(end) {
			t.Errorf("the booking has %+v", s)
		}
	})
	t.Run("by the form", func(t *testing.T) {
		r := newRig(t, oneOffice)
		id, start, end := r.bookUnderWay("T-31")
		crew := r.open(engine, office)
		crew.press("Change")
		crew.sees("#needs select", "any tender")
		crew.enter("#needs [name=resource]", "T-41")
		crew.press("Save the change")
		crew.sees("#mine .card.final", "T-41")
		if s := r.expectWorked(id, "T-31", start).Slots; len(s) != 2 || !s[1].Start.Equal(s[0].End) || !s[1].End.Equal(end) {
			t.Errorf("the booking has %+v", s)
		}
	})
	t.Run("by the form, from a later time", func(t *testing.T) {
		r := newRig(t, oneOffice)
		id, start, end := r.bookUnderWay("T-31")
		crew, from := r.open(engine, office), end.Add(-2*time.Hour)
		crew.press("Change")
		crew.sees("#needs select", "any tender")
		crew.enter("#needs [name=resource]", "T-41")
		crew.pickWindow("#needs", from, end)
		crew.press("Save the change")
		crew.sees("#mine .card.final", "T-41")
		if s := r.expectWorked(id, "T-31", start).Slots; len(s) != 2 || !s[1].Start.Equal(from) || !s[1].End.Equal(end) {
			t.Errorf("the booking has %+v", s)
		}
	})
	t.Run("by the form, to another day", func(t *testing.T) {
		r := newRig(t, oneOffice)
		id, start, _ := r.bookUnderWay("T-31")
		crew := r.open(engine, office)
		crew.press("Change")
		crew.sees("#needs select", "any tender")
		crew.enter("#needs [name=resource]", "T-41")
		crew.pickWindow("#needs", hour(8), hour(12))
		crew.press("Save the change")
		crew.sees("#mine .card.final", "T-41")
		if s := r.expectWorked(id, "T-31", start).Slots; len(s) != 2 || !s[1].Start.Equal(hour(8)) {
			t.Errorf("the booking has %+v", s)
		}
	})
	t.Run("by a fallback, on another device", func(t *testing.T) {
		r := newRig(t, oneOffice)
		id, start, end := r.bookUnderWay("T-31")
		r.write(dispatcher, office, client.Write{PutResource: &client.Resource{ID: "T-31", Kind: "tender", Lat: 44.273, Lon: -121.174}})
		needs := booking("", "", "T-31", start, end, client.Fallback{Resource: "T-32"}).Book.Needs
		r.write(engine, office, client.Write{Amend: &client.Amend{Booking: id, Needs: needs}})
		crew := r.open(engine, office)
		crew.sees("#change-list li", "^TO CHECK[^]*none of the time that you have left")
		crew.sees("#mine .card.final", "T-32")
		crew.seesNo("#mine", "[Oo]ut of service")
	})
	t.Run("after a divert", func(t *testing.T) {
		r := newRig(t, oneOffice)
		id, start, end := r.bookUnderWay("T-31")
		divert := booking("Hotshots 7", "", "T-31", start, end)
		divert.Book.Divert = []string{id}
		r.write(dispatcher, office, divert)
		crew := r.open(engine, office)
		crew.sees("#change-list li", "^LOST[^]*diverted by dispatch. You have nothing from now on")
		crew.inspect("diverted")
		crew.pressLike("^Rebook with T-32")
		crew.sees("#mine .card.final", "T-32")
		crew.seesNo("#changes", "")
		worked := r.expectWorked(id, "T-31", start).Slots[0]
		if got := r.bookingsOf(engine); len(got) != 2 || got[1].Slots[0].Start.Before(worked.End) || !got[1].Slots[0].End.Equal(end) {
			t.Errorf("the crew has %+v", got)
		}
	})
}

func TestNamesMatchHoweverTheyAreTyped(t *testing.T) {
	r := newRig(t, oneOffice)
	r.write(dispatcher, office, client.Write{PutResource: &client.Resource{ID: "T-99", Kind: "Tender", Lat: 43.67, Lon: -121.5, Tags: []string{"Type1", "4X4"}, InService: true}})
	r.write(engine, office, booking("Engine 41", "Cedar Ridge", "T-14", hour(8), hour(12)), booking("Engine 9", "CEDAR  ridge", "T-22", hour(8), hour(12)),
		booking("Engine 9", "", "T-51", hour(14), hour(18)), booking("Engine 9", "", "T-52", hour(14), hour(18)))
	dispatch := r.open(dispatcher, office)
	dispatch.pick("#board-form [name=day]", theDay.Format(time.DateOnly))
	dispatch.enter("#board-form [name=incident]", "cedar ridge")
	dispatch.showSheet("cedar ridge", hour(6), hour(18))
	dispatch.sees("#paper", "after line 2")
	dispatch.page.MustReload()
	dispatch.pickWindow("#sheet-form", hour(6), hour(18))
	dispatch.sees("#paper", "T-22[^]*T-14[^]*after line 2")
	dispatch.press("Board")
	dispatch.sees("#row-count", "^1–2 of 2$")
	dispatch.sees(".bar:not(.other)", "Engine 9")

	dispatch.book("t-51", "Engine 7")
	dispatch.sees("#answers", `You got T-99 \(under 1 km from T-51\)`)
}
