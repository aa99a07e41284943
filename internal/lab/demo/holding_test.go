package demo

// These tests are about fallbacks that would give up a unit which a booking holds.

import (
	"slices"
	"testing"
	"time"

	"emberline/client"
)

// workingT14 returns a rig in which the crew works T-14 for three more hours.
func workingT14(t *testing.T) (r rig, end time.Time) {
	r, now := newRig(t, oneOffice), time.Now().UTC().Truncate(time.Hour)
	r.write(engine, office, booking("Engine 41", "", "T-14", now.Add(-2*time.Hour), now.Add(3*time.Hour)))
	return r, now.Add(3 * time.Hour)
}

func (b tab) extendWithAFallback(end time.Time) {
	b.press("Change")
	b.sees("#needs select", "any tender")
	b.press("Add a fallback")
	b.pick("#needs [name=end]", end.Format("2006-01-02T15:04"))
	b.sees("#banner", "Connected|Cut off")
}

func TestPageAsksBeforeAnOutageOrAHoldTakesAWorkingUnit(t *testing.T) {
	t.Parallel()
	for name, obstacle := range map[string]func(start, end time.Time) client.Write{
		"outage": func(start, end time.Time) client.Write {
			return client.Write{OutOfService: &client.Downtime{Resource: "T-14", Start: start, End: end}}
		},
		"hold": func(start, end time.Time) client.Write {
			return client.Write{PutHold: &client.PutHold{ID: "ridge", Site: "camp-9", Resources: []string{"T-14"}, Start: start, End: end, When: "always"}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, end := workingT14(t)
			r.write(dispatcher, office, obstacle(end.Add(time.Hour), end.Add(5*time.Hour)))
			crew := r.open(engine, office)
			crew.extendWithAFallback(end.Add(2 * time.Hour))
			crew.send()
			crew.sees("dialog", "Give up a unit that is working")
			crew.press("Give it up")
			crew.sees("#mine .card.final", "T-22")
		})
	}
}

func TestAnExtensionThatCouldNotBeCheckedKeepsTheWorkingUnit(t *testing.T) {
	r, end := workingT14(t)
	r.write(hotshots, office, booking("Hotshots 7", "", "T-14", end.Add(time.Hour), end.Add(5*time.Hour)))
	f := r.newFront(engine, office)
	crew := openTab(t, r.browser, f.link)
	crew.extendWithAFallback(end.Add(2 * time.Hour))
	f.meddle(meddling{"/v1/timeline": broken})
	crew.send()
	crew.sees("#answers", "T-14")
	r.expectUnits(engine, "T-14")
}

// In a cut-off camp, any fallback would be preferred for a unit of its hold.
func TestReplaceGivesTheUntouchedUnitNoFallback(t *testing.T) {
	r, now := newRig(t, oneOffice), time.Now().UTC().Truncate(time.Hour)
	w := booking("Engine 41", "", "T-14", now.Add(-2*time.Hour), now.Add(6*time.Hour))
	w.Book.Needs = append(w.Book.Needs, client.Need{Resource: "T-41", Start: now.Add(-2 * time.Hour), End: now.Add(6 * time.Hour)})
	id := r.write(engine, office, w)[0].ID
	crew := r.open(engine, office)
	crew.sees("#mine .card.final", "T-41")
	crew.startReplacing("T-22")
	crew.send()
	crew.sees("#mine .card.final", "T-22")
	for _, need := range must(client.Collect(r.at[office].History(t.Context(), id)))[1].Write.Amend.Needs {
		if (len(need.Else) > 0) != (need.Resource == "T-22") {
			t.Errorf("the amend has the need %+v", need)
		}
	}
}

func TestTheNextChangeHasTheFallbackThatWasWithheld(t *testing.T) {
	r, end := workingT14(t)
	crew := r.open(engine, office)
	crew.extendWithAFallback(end.Add(2 * time.Hour))
	crew.send()
	crew.sees("#done", "^Saved")
	crew.press("Change")
	crew.sees("#needs .fallbacks select", "any tender within")
}

// darkWithT14 returns a crew that works T-14 for good until the end, in a camp that is cut off. The office has taken it from an hour after that.
func darkWithT14(t *testing.T) (r rig, crew tab, id string, end time.Time) {
	r, end = newRig(t, oneCamp), time.Now().UTC().Truncate(time.Hour).Add(3*time.Hour)
	id = r.write(engine, office, booking("Engine 41", "", "T-14", end.Add(-5*time.Hour), end))[0].ID
	crew = r.open(engine, engineLaptop)
	crew.sees("#mine .card.final", "T-14")
	r.ok(r.lab.Cut(cutCamp))
	r.write(hotshots, office, booking("Hotshots 7", "", "T-14", end.Add(time.Hour), end.Add(2*time.Hour)))
	return r, crew, id, end
}

func (r rig) expectAfterTheReturn(crew tab, units map[time.Time]string) {
	r.t.Helper()
	crew.sees("#done", "^Saved")
	r.ok(r.lab.Heal(cutCamp))
	crew.seesNo("#mine .card.tentative", "")
	crew.sees("#banner", "Connected. Nothing is waiting")
	b := r.bookingsOf(engine)[0]
	for at, want := range units {
		if got := unitsAt(b, at); !slices.Equal(got, []string{want}) {
			r.t.Errorf("at %v the crew has %v, want %s", at, got, want)
		}
	}
}

func TestAWaitingNoteLetsNoFallbackTakeAFinalUnit(t *testing.T) {
	r, crew, id, end := darkWithT14(t)
	r.write(engine, engineLaptop, client.Write{Amend: &client.Amend{Booking: id, Note: new("gate 4411")}})
	crew.sees("#mine .card.tentative", "T-14")
	crew.extendWithAFallback(end.Add(3 * time.Hour))
	crew.send()
	r.expectAfterTheReturn(crew, map[time.Time]string{end.Add(-time.Minute): "T-14"})
}

func TestReplaceKeepsTheFinalHoursOfAUnitWhoseExtensionIsLost(t *testing.T) {
	r, crew, id, end := darkWithT14(t)
	r.write(engine, engineLaptop, client.Write{Amend: &client.Amend{Booking: id, Needs: []client.Need{{Resource: "T-14", Start: end.Add(-5 * time.Hour), End: end.Add(6 * time.Hour)}}}})
	crew.sees("#mine .card.tentative", "T-14")
	crew.startReplacing("T-22")
	crew.pickWindow("#needs", end.Add(3*time.Hour), end.Add(6*time.Hour))
	crew.send()
	r.expectAfterTheReturn(crew, map[time.Time]string{end.Add(-time.Minute): "T-14", end.Add(3 * time.Hour): "T-22"})
}
