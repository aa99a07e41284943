package demo

// These tests hold the page to the hours that a crew has, has lost and is told of.

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-rod/rod/lib/input"

	"emberline/client"
)

// expectHours compares all of the crew's slots with some such as "T-14 8-12", in hours from a time.
func (r rig) expectHours(from time.Time, want ...string) {
	r.t.Helper()
	var got []string
	for _, b := range r.bookingsOf(engine) {
		for _, s := range b.Slots {
			got = append(got, fmt.Sprintf("%s %v-%v", s.Resource, s.Start.Sub(from).Hours(), s.End.Sub(from).Hours()))
		}
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		r.t.Errorf("the crew has %q, want %q", got, want)
	}
}

func outage(unit string, start, end time.Time) client.Write {
	return client.Write{OutOfService: &client.Downtime{Resource: unit, Start: start, End: end}}
}

func TestReplaceGivesAnotherUnitForJustItsHours(t *testing.T) {
	t.Parallel()
	thisHour := time.Now().UTC().Truncate(time.Hour)
	// The crew has T-31 for hours 0 to 12. T-32 is taken, and T-33 and T-34 are free beside it.
	for name, c := range map[string]struct {
		shift       time.Time
		out         []int // when T-31 is out of service
		unit        string
		from, until int
		want        []string
	}{
		"a working unit that breaks":   {thisHour.Add(-3 * time.Hour), []int{6, 12}, "T-31", 6, 12, []string{"T-31 0-6", "T-33 6-12"}},
		"a coming unit that breaks":    {hour(6), []int{6, 12}, "T-31", 6, 12, []string{"T-31 0-6", "T-33 6-12"}},
		"a sound unit by its own name": {hour(6), nil, "T-31", 0, 12, []string{"T-33 0-12"}},
		"the end of a coming shift":    {hour(6), nil, "T-34", 6, 12, []string{"T-31 0-6", "T-34 6-12"}},
		"the middle of a shift":        {thisHour.Add(-3 * time.Hour), []int{6, 8}, "T-34", 6, 8, []string{"T-31 0-6", "T-31 8-12", "T-34 6-8"}},
		"by a unit that is taken":      {hour(6), nil, "T-32", 0, 12, []string{"T-33 0-12"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, oneOffice)
			at := func(hours int) time.Time { return c.shift.Add(time.Duration(hours) * time.Hour) }
			r.write(engine, office, booking("Engine 41", "", "T-31", at(0), at(12)))
			r.write(hotshots, office, booking("Hotshots 7", "", "T-32", at(0), at(12)))
			if c.out != nil {
				r.write(dispatcher, office, outage("T-31", at(c.out[0]), at(c.out[1])))
			}
			crew := r.open(engine, office)
			crew.startReplacing(c.unit)
			crew.pickWindow("#needs", at(c.from), at(c.until))
			crew.send()
			crew.sees("#done, #answers", "^Saved|You got")
			crew.sees("#mine .card.final", "T-3[34]")
			r.expectHours(c.shift, c.want...)
		})
	}
}

func TestReplaceNeverFallsBackOnTheBookingsOwnUnits(t *testing.T) {
	r := newRig(t, oneOffice)
	both := booking("Engine 41", "", "AT-101", hour(6), hour(18))
	both.Book.Needs = append(both.Book.Needs, client.Need{Resource: "AT-102", Start: hour(6), End: hour(18)})
	r.write(engine, office, both)
	crew := r.open(engine, office)
	crew.startReplacing("AT-101")
	crew.inspect("replace-two")
	crew.send()
	crew.sees("#booking-problem", "Say which unit is to be replaced")
	crew.sees("#needs > :last-child [name=remove]", "Keep this one").MustClick()
	crew.send()
	crew.sees("#answers", "did not work.*Nothing suitable is free")
	r.expectHours(theDay, "AT-101 6-18", "AT-102 6-18")

	crew.press("✕")
	crew.send()
	crew.sees("#booking-problem", "Name the unit that is to replace AT-101")
	crew.enter("#needs [name=resource]", "AT-801")
	crew.send()
	crew.sees("#mine .card.final", "AT-801")
	r.expectHours(theDay, "AT-102 6-18", "AT-801 6-18")
}

// loseChange has a crew change its final H-4 from 8 to 12 in a dark camp, and lose that to a booking of one hour.
func (r rig) loseChange(start, end, taken int) tab {
	r.write(engine, office, booking("Engine 41", "", "H-4", hour(8), hour(12)))
	crew := r.open(engine, engineLaptop).on(phoneScreen)
	crew.sees("#mine .card.final", "H-4")
	r.ok(r.lab.Cut(cutCamp))
	crew.changeTo(start, end)
	crew.sees("#mine .card.tentative", "H-4")
	r.write(hotshots, office, booking("Hotshots 7", "", "H-4", hour(taken), hour(taken+1)))
	r.ok(r.lab.Heal(cutCamp))
	return crew
}

func TestWhatAChangeLosesCanBeRebooked(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ start, end, taken, lostFrom, lostUntil int }{
		"a later end":      {8, 16, 13, 12, 16},
		"an earlier start": {5, 12, 6, 5, 8},
		"another day":      {32, 36, 33, 32, 36},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, oneCamp)
			crew := r.loseChange(c.start, c.end, c.taken)
			crew.sees("#summary.alarm", "1 lost")
			crew.sees("#change-list li", fmt.Sprintf("^LOST.*\\s.*%02d:00–%02d:00[^]*Rebook with H-3", c.lostFrom%24, c.lostUntil%24))
			crew.inspect("lost-" + strings.Fields(name)[1])
			dispatch := r.open(dispatcher, office)
			dispatch.press("Unfilled")
			dispatch.sees("#unfilled-list", fmt.Sprintf("1 request has no unit[^]*Engine 41\\s+H-4 .*%02d:00–%02d:00", c.lostFrom%24, c.lostUntil%24))
			crew.pressLike("^Rebook with H-3")
			crew.sees("#mine .card.final", "H-3")
			crew.seesNo("#summary", "")
			r.expectHours(theDay, fmt.Sprintf("H-3 %d-%d", c.lostFrom, c.lostUntil), "H-4 8-12")
			dispatch.sees("#unfilled-list", "No request is waiting")
		})
	}
}

func TestDispatchFillsWhatAChangeHasLost(t *testing.T) {
	r := newRig(t, oneCamp)
	crew := r.loseChange(8, 16, 13)
	dispatch := r.open(dispatcher, office)
	dispatch.press("Unfilled")
	dispatch.press("Fill with H-3")
	crew.sees("#change-list li", "You had H-4[^]*In its place you have H-3")
	crew.seesNo("#change-list li", "LOST|Rebook")
	r.expectHours(theDay, "H-3 12-16", "H-4 8-12")
}

func TestACrewIsToldThatDispatchHasWithdrawnItsRequest(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		lose func(rig) tab
		left []string
	}{
		"refused": {lose: func(r rig) tab {
			r.write(hotshots, office, booking("Hotshots 7", "", "H-4", hour(14), hour(18)))
			r.write(engine, office, booking("Engine 41", "", "H-4", hour(14), hour(18)))
			return r.open(engine, engineLaptop)
		}},
		"diverted": {lose: func(r rig) tab {
			r.loseBooking("H-4")
			crew := r.open(engine, engineLaptop)
			crew.press("Got it")
			return crew
		}},
		"an extension": {func(r rig) tab {
			crew := r.loseChange(8, 16, 13)
			crew.press("Got it")
			return crew
		}, []string{"H-4 8-12"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, oneCamp)
			crew := c.lose(r)
			crew.seesNo("#summary", "")
			dispatch := r.open(dispatcher, office)
			dispatch.press("Unfilled")
			dispatch.press("Withdraw")
			dispatch.press("Yes, withdraw it")
			crew.sees("#change-list li", "Your request was withdrawn by dispatch")
			crew.sees("#change-list li", "H-4")
			crew.inspect("withdrawn-" + name)
			crew.seesNo("#change-list button", "Rebook")
			r.expectHours(theDay, c.left...)
		})
	}
}

func TestOffersAreNearWhereTheCrewAsked(t *testing.T) {
	r := newRig(t, oneCamp)
	r.loseNoted()
	r.open(engine, engineLaptop).sees("#summary", "1 lost")
	r.write(dispatcher, office, client.Write{Move: &client.Move{Resource: "T-14", Lat: 48, Lon: -117}},
		client.Write{PutResource: &client.Resource{ID: "T-99", Kind: "tender", Lat: 48, Lon: -117, Tags: []string{"type1"}, InService: true}})
	crew := r.open(engine, office)
	crew.sees("#change-list button", "^Rebook with T-22, 10 km")
	crew.press("Choose…")
	crew.expectValue("#needs [name=resource]", "T-22")
	crew.press("Unfilled")
	crew.sees("#unfilled-list button", "^Fill with T-22")
}

func TestARefusedRebookingIsInView(t *testing.T) {
	r := newRig(t, oneOffice)
	for _, unit := range []string{"T-14", "T-31", "H-1"} {
		r.loseBooking(unit)
	}
	f := r.newFront(engine, office)
	f.meddle(meddling{"/v1/writes": answering(403, `{"detail": "not allowed"}`)})
	crew := openTab(t, r.browser, f.link).on(phoneScreen)
	crew.pressLike("^Rebook with H-")
	crew.sees("#answers", "not allowed")
	crew.seesNo("[aria-disabled]", "")
	if !crew.page.MustEval(`() => { const { top } = document.querySelector('#answers').getBoundingClientRect(); return top >= 0 && top < innerHeight; }`).Bool() {
		t.Error("the refusal is out of view")
	}
}

func TestThePageConfirmsOnlyTheHoursThatItHasSaved(t *testing.T) {
	t.Parallel()
	for name, hours := range map[string][2]time.Duration{"an earlier end": {0, 5}, "a later start": {2, 12}} {
		t.Run(name, func(t *testing.T) {
			r, shift := newRig(t, oneOffice), time.Now().UTC().Truncate(time.Hour).Add(-7*time.Hour)
			r.write(engine, office, booking("Engine 41", "", "T-14", shift, shift.Add(12*time.Hour)))
			crew := r.open(engine, office)
			crew.press("Change")
			crew.sees("#needs select", "any tender")
			crew.pickWindow("#needs", shift.Add(hours[0]*time.Hour), shift.Add(hours[1]*time.Hour))
			if crew.send(); hours[1] == 5 {
				crew.press("The dates are right")
			}
			said := crew.sees("#done, #answers", ".").MustText()
			slots := r.bookingsOf(engine)[0].Slots
			end := slices.MaxFunc(slots, func(a, b client.Slot) int { return a.End.Compare(b.End) }).End.UTC()
			if strings.Contains(said, "Saved") || !strings.Contains(said, shift.Format("15:04")) || !strings.Contains(said, end.Format("15:04")+". To change that, tick “Correct the record”") {
				t.Errorf("the booking has %v, and the page says %q", slots, said)
			}
		})
	}
}

func TestADivertSaysWhatItsLoserLoses(t *testing.T) {
	r, shift := newRig(t, oneOffice), time.Now().UTC().Truncate(time.Hour).Add(-2*time.Hour)
	id := r.write(engine, office, booking("Engine 41", "", "H-1", shift, shift.Add(8*time.Hour)))[0].ID
	dispatch := r.open(dispatcher, office)
	dispatch.pick("#board-form [name=day]", shift.Format(time.DateOnly))
	dispatch.pressLike("Engine 41")
	dispatch.press("Divert H-1")
	dispatch.pickWindow("#needs", shift.Add(6*time.Hour), shift.Add(7*time.Hour))
	dispatch.enter("#words [name=crew]", "Hotshots 7")
	dispatch.send()
	end := shift.Add(8 * time.Hour).Format("15:04")
	dispatch.sees("dialog", "Loses H-1 for .*"+end+". It loses that from now on")
	dispatch.inspect("divert-working")
	dispatch.press("Divert")
	dispatch.sees("#done", "^Saved")
	dispatch.awaitEmptyOutbox()
	diverted := must(r.at[office].Booking(t.Context(), id)).Slots[0].End.UTC().Format("15:04")
	dispatch.pressLike("Engine 41")
	dispatch.press("History")
	dispatch.sees("dialog", "This booking lost H-1 for [^.]*"+diverted+"[^.]*"+end+" to Hotshots 7")
}

func TestSheetMarksAUnitThatIsBackInService(t *testing.T) {
	r := newRig(t, oneOffice)
	r.write(engine, office, booking("Engine 41", "Cedar", "T-14", hour(8), hour(12)), booking("Engine 41", "Cedar", "T-41", hour(8), hour(12)))
	out := r.write(dispatcher, office, outage("T-14", hour(0), hour(24)))[0].ID
	dispatch := r.open(dispatcher, office)
	dispatch.showSheet("Cedar", hour(6), hour(18))
	dispatch.sees("#paper tr", "T-14.*OUT OF SERVICE")
	dispatch.print()
	dispatch.press("Yes, it was printed")
	r.write(dispatcher, office, client.Write{Cancel: &client.Cancel{Booking: out}})
	dispatch.sees("#paper tr", `T-14.*FINAL\s+BACK IN SERVICE since the sheet of`)
	dispatch.sees("#paper tr", "T-41.*FINAL$")
	dispatch.print()
	dispatch.press("Yes, it was printed")
	dispatch.seesNo("#paper", "IN SERVICE")
}

func TestACutOffCrewIsToldToUseTheRadio(t *testing.T) {
	r := newRig(t, oneCamp)
	r.write(hotshots, office, booking("Hotshots 7", "", "T-14", hour(14), hour(18)))
	crew := r.open(engine, engineLaptop)
	crew.fillIn("T-14", "Engine 41")
	crew.press("✕")
	r.ok(r.lab.Cut(cutCamp))
	crew.sees("#banner", "Cut off")
	crew.send()
	const radio = "Dispatch can’t see .* use the radio"
	crew.sees("#answers", "did not work.*"+radio)
	crew.enter("#needs [name=resource]", "T-31")
	crew.send()
	crew.sees("dialog", radio)
	crew.press("No, I need both")
	crew.sees("#mine .card", "T-31")
	crew.press("Unfilled")
	crew.sees("#unfilled-list", radio+"[^]*T-14")
	crew.inspect("radio")
	r.ok(r.lab.Heal(cutCamp))
	crew.seesNo("#unfilled-list", radio)
}

func TestPuttingAUnitBackInServiceChangesNothingElse(t *testing.T) {
	r := newRig(t, oneCamp)
	dispatch := r.open(dispatcher, engineLaptop)
	dispatch.sees("#rows", inWorkshop)
	r.ok(r.lab.Cut(cutCamp))
	moved := client.Resource{ID: inWorkshop, Kind: "engine", Lat: 45, Lon: -120, Tags: []string{"foam"}}
	r.write(dispatcher, office, client.Write{PutResource: &moved})
	dispatch.pressLike("^" + inWorkshop)
	dispatch.press("Put it back in service")
	dispatch.sees("#done", "^Saved")
	r.ok(r.lab.Heal(cutCamp))
	dispatch.awaitEmptyOutbox()
	if got := must(r.at[office].Resource(t.Context(), inWorkshop)); !got.InService || got.Kind != moved.Kind || got.Lat != moved.Lat || got.Lon != moved.Lon || !slices.Equal(got.Tags, moved.Tags) {
		t.Errorf("the unit is %+v", got)
	}
}

func TestDispatchEndsTheSpareOfADouble(t *testing.T) {
	r := newRig(t, oneOffice)
	spare := r.write(engine, office, noted(booking("Engine 41", "Cedar", "T-14", hour(6), hour(18))))[0].ID
	r.write(dispatcher, office, bookingFor(engine, noted(booking("Engine 41", "Cedar Ridge", "T-31", hour(6), hour(18)))))
	r.write(engine, office, noted(booking("Engine 41", "Pine", "T-14", hour(6), hour(18))))
	dispatch := r.open(dispatcher, office)
	dispatch.press("Unfilled")
	dispatch.sees("#doubles", "1 request may have more than one unit[^]*Engine 41 · E-7(?=[^]*T-14)(?=[^]*T-31)")
	dispatch.sees("#unfilled-list", "It may be filled already: T-14")
	dispatch.inspect("doubles")
	dispatch.enter("#unfilled-form [name=incident]", "ridge")
	dispatch.pick("#unfilled-form [name=incident]", "ridge")
	dispatch.sees("#unfilled-list", "(?=[^]*T-14)(?=[^]*T-31)[^]*No request is waiting")
	dispatch.sees(`[data-key="`+spare+` spare"]`, "Cancel booking").MustType(input.Enter)
	dispatch.sees("dialog", "has T-14")
	dispatch.press("Yes, cancel it")
	dispatch.seesNo("#doubles", "")
	r.expectUnits(engine, "T-31")
}

// The booking is made and replaced in the dark, and then loses the old unit's hours.
func TestTheHoursBeforeAReliefCanBeRebooked(t *testing.T) {
	r := newRig(t, oneCamp)
	crew := r.open(engine, engineLaptop)
	must(r.client(engine, engineLaptop).Resource(t.Context(), "H-4"))
	r.ok(r.lab.Cut(cutCamp))
	r.write(engine, engineLaptop, booking("Engine 41", "", "H-4", hour(6), hour(18)))
	r.write(hotshots, office, booking("Hotshots 7", "", "H-4", hour(7), hour(8)))
	crew.startReplacing("H-5")
	crew.pickWindow("#needs", hour(12), hour(18))
	crew.send()
	crew.sees("#mine .card.tentative", "H-5")
	r.ok(r.lab.Heal(cutCamp))
	crew.sees("#mine .card.final", "H-5")
	crew.sees("#change-list li", "^LOST.*\\s.*06:00–12:00[^]*Rebook with H-3")
	if list := must(client.Collect(r.at[office].Unfilled(t.Context(), client.UnfilledFilter{}))); len(list) != 1 || !list[0].Needs[0].End.Equal(hour(12)) {
		t.Errorf("the unfilled requests are %+v", list)
	}
	crew.pressLike("^Rebook with H-3")
	crew.sees("#mine .card.final", "H-3")
	r.expectHours(theDay, "H-3 6-12", "H-5 12-18")
}
