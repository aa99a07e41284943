package demo

// These tests hold an edit on the page to what the booking will have when the edit commits, though the page can't see that yet.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/knownbug"
)

func tenderAndHelicopter(fallbacks ...client.Fallback) client.Write {
	w := booking("Engine 41", "", "T-31", hour(6), hour(18), fallbacks...)
	w.Book.Needs = append(w.Book.Needs, client.Need{Resource: "H-4", Start: hour(6), End: hour(18)})
	return w
}

// rowOf returns the selector of the form's row that names a unit.
func (b tab) rowOf(unit string) string {
	b.t.Helper()
	b.sees("#needs select", "any tender")
	return b.page.MustEval(`(unit) => '#needs > :nth-child(' + (1 + [...document.querySelector('#needs').children].findIndex((row) => row.elements.resource.value === unit)) + ')'`, unit).Str()
}

func TestASecondEditOutOfReachKeepsTheFirstReplacement(t *testing.T) {
	t.Parallel()
	unsent := meddling{"/v1/writes": broken}
	unlisted := meddling{"/v1/bookings": broken}
	for name, c := range map[string]struct {
		cut            meddling
		relief, second string
	}{
		"a fallback chooses":       {unsent, "T-31", "Replace"},
		"the named unit is taken":  {unsent, "T-32", "Replace"},
		"a change after a search":  {unsent, "T-31", "Change"},
		"a change after a name":    {unsent, "T-32", "Change"},
		"answered, but not listed": {unlisted, "T-31", "Replace"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, oneCamp)
			r.write(engine, office, tenderAndHelicopter())
			r.write(hotshots, office, booking("Hotshots 7", "", "T-32", hour(6), hour(18)))
			f := r.newFront(engine, engineLaptop)
			crew := openTab(t, r.browser, f.link)
			crew.sees("#mine .card.final", "T-31")
			must(r.client(engine, engineLaptop).Resource(t.Context(), "T-32"))
			r.ok(r.lab.Cut(cutCamp))
			crew.startReplacing(c.relief)
			crew.pickWindow("#needs > :first-child", hour(12), hour(18))
			f.meddle(c.cut)
			crew.send()
			crew.sees("#done", "^Not saved yet|^Saved")
			crew.press(c.second)
			crew.enter(crew.rowOf("H-4")+" [name=resource]", "H-5")
			crew.send()
			crew.sees("#done, #answers", "H-5")
			f.meddle(nil)
			r.ok(r.lab.Heal(cutCamp))
			crew.sees("#mine .card.final", "H-5")
			r.expectHours(theDay, "H-5 6-18", "T-31 6-12", "T-33 12-18")
		})
	}
}

func TestReplacingATentativeUnitCostsTheBookingNoOther(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fallbacks []client.Fallback
		taken     []string // for an hour of the morning, at the office
		want      []string
	}{
		"the book takes a fallback": {[]client.Fallback{{Resource: "T-32"}}, []string{"T-31"}, []string{"H-4 6-18", "T-32 6-12", "T-34 12-18"}},
		"no substitute is near":     {[]client.Fallback{{Resource: "AT-101"}}, []string{"T-14", "T-22", "T-31", "T-32", "T-33", "T-34", "T-41"}, []string{"AT-101 6-18", "H-4 6-18"}},
		"the book is lost":          {nil, []string{"T-31"}, []string{"H-4 6-18", "T-34 12-18"}},
		"the kept unit is lost":     {nil, []string{"H-4"}, []string{"T-34 12-18"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, oneCamp)
			crew := r.open(engine, engineLaptop)
			must(r.client(engine, engineLaptop).Resource(t.Context(), "H-4"))
			r.ok(r.lab.Cut(cutCamp))
			r.write(engine, engineLaptop, tenderAndHelicopter(c.fallbacks...))
			for _, unit := range c.taken {
				r.write(hotshots, office, booking("Hotshots 7", "", unit, hour(7), hour(8)))
			}
			crew.startReplacing("T-34")
			crew.pickWindow("#needs > :first-child", hour(12), hour(18))
			crew.sees("#needs > :last-child [name=remove]", "Keep this one").MustClick()
			crew.send()
			crew.sees("#mine .card.tentative", "T-34")
			r.ok(r.lab.Heal(cutCamp))
			crew.sees("#mine .card.final", "")
			r.expectHours(theDay, c.want...)
		})
	}
}

// The unit that is replaced was itself to come by a change, which fails.
func TestReplacingAUnitThatNeverCameKeepsTheFinalOne(t *testing.T) {
	r := newRig(t, oneCamp)
	r.write(engine, office, booking("Engine 41", "", "H-4", hour(6), hour(18)))
	crew := r.open(engine, engineLaptop)
	crew.sees("#mine .card.final", "H-4")
	r.ok(r.lab.Cut(cutCamp))
	r.write(hotshots, office, booking("Hotshots 7", "", "H-3", hour(7), hour(8)))
	crew.press("Change")
	crew.sees("#needs select", "any tender")
	crew.enter("#needs [name=resource]", "H-3")
	crew.send()
	crew.sees("#mine .card.tentative", "H-3")
	crew.startReplacing("H-5")
	crew.pickWindow("#needs", hour(12), hour(18))
	crew.send()
	crew.sees("#mine .card.tentative", "H-5")
	r.ok(r.lab.Heal(cutCamp))
	crew.sees("#mine .card.final", "")
	r.expectHours(theDay, "H-4 6-18")
}

func TestAReliefMadeOutOfReachOutlivesAnEditedBook(t *testing.T) {
	r := newRig(t, oneCamp)
	f := r.newFront(engine, engineLaptop)
	crew := openTab(t, r.browser, f.link)
	must(r.client(engine, engineLaptop).Resource(t.Context(), "H-4"))
	r.ok(r.lab.Cut(cutCamp))
	id := r.write(engine, engineLaptop, booking("Engine 41", "", "H-4", hour(6), hour(16)))[0].ID
	r.write(hotshots, office, booking("Hotshots 7", "", "H-4", hour(7), hour(8)))
	crew.changeTo(6, 18)
	crew.sees("#mine .card.tentative", "18:00")
	crew.startReplacing("H-5")
	crew.pickWindow("#needs", hour(12), hour(18))
	f.meddle(meddling{"/v1/bookings/" + id: broken, "/v1/writes": broken})
	crew.send()
	crew.sees("#done", "^Not saved yet")
	f.meddle(nil)
	crew.sees("#mine .card.tentative", "H-5")
	r.ok(r.lab.Heal(cutCamp))
	crew.sees("#mine .card.final", "H-5")
	r.expectHours(theDay, "H-5 12-18")
}

func TestTimeThatPassesAltersNoRowOfAReplacement(t *testing.T) {
	r, shift := newRig(t, oneOffice), time.Now().UTC().Truncate(time.Hour).Add(-2*time.Hour)
	both := tenderAndHelicopter()
	for i := range both.Book.Needs {
		both.Book.Needs[i].Start, both.Book.Needs[i].End = shift, shift.Add(12*time.Hour)
	}
	r.write(engine, office, both)
	crew := r.open(engine, office)
	crew.startReplacing("T-34")
	crew.page.MustEval(`() => { const now = Date.now; let reads = 0; Date.now = () => now() + ++reads / 1000; }`)
	crew.send()
	crew.sees("#mine .card.final", "T-34")
	if got := unitsAt(r.bookingsOf(engine)[0], shift.Add(6*time.Hour)); !slices.Equal(got, []string{"H-4", "T-34"}) {
		t.Errorf("the crew has %v", got)
	}
}

func TestReplaceKeepsAFallbackThatAnotherDeviceHasGiven(t *testing.T) {
	r := newRig(t, oneCamp)
	crew := r.open(engine, engineLaptop)
	r.ok(r.lab.Cut(cutCamp))
	r.write(engine, engineLaptop, booking("Engine 41", "", "H-4", hour(6), hour(18), client.Fallback{Resource: "H-1"}))
	r.write(hotshots, office, booking("Hotshots 7", "", "H-4", hour(7), hour(8)))
	crew.replaceInTheDark()
	r.ok(r.lab.Heal(cutCamp))
	crew.sees("#mine .card.final", "H-5")
	var symptom error
	if got := unitsAt(r.bookingsOf(engine)[0], hour(6)); !slices.Equal(got, []string{"H-1"}) {
		symptom = fmt.Errorf("the morning has %v, and not the book's fallback", got)
	}
	knownbug.Stands(t, "page-1", symptom)
}
