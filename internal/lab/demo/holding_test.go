package demo

// These tests are about fallbacks that would give up a unit which a booking holds.

import (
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
	b.sees("#banner", "Connected")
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
