package demo

import (
	"io"
	"net/url"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/lab/cluster/clustertest"
)

func TestChangeFormUndoesNobodysChange(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster and a browser")
	}
	t.Parallel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	browser := startBrowser(t)
	binary, err := clustertest.Build(t.TempDir())
	must(err)
	lab, err := cluster.Up(t.Context(), cluster.Spec{Dir: t.TempDir(), Binary: binary, Voters: 1, Camps: 1, Laptops: 1, Link: "leo"})
	must(err)
	t.Cleanup(func() { lab.Down() })
	s := newStory(Config{Out: io.Discard}, lab)
	must(s.enterFleet(t.Context()))
	laptop, err := lab.Replica(engineLaptop)
	must(err)

	engine := openTab(t, browser, laptop.URL+"/#token="+url.QueryEscape(lab.Token))
	engine.book("T-14", "Engine 41", time.Now().AddDate(0, 0, 2).Format(time.DateOnly))
	engine.sees("#mine .card.final", "T-14")
	log, err := client.Collect(s.at[office].Results(t.Context(), uint64(len(fleet()))))
	must(err)
	booked := log[0].Result
	dispatch := func(unit string) {
		needs := []client.Need{{Resource: unit, Start: booked.Slots[0].Start, End: booked.Slots[0].End}}
		_, err := s.at[office].Submit(t.Context(), client.Write{Amend: &client.Amend{Booking: booked.ID, Needs: needs}}, client.WaitCommitted(patience))
		must(err)
	}
	acknowledge := func(news string) {
		t.Helper()
		engine.sees("#inbox", news)
		engine.press("Got it")
		engine.sees("#inbox", "^$")
	}

	dispatch("T-22")
	acknowledge("You now have T-22")
	engine.press("Change")
	if unit := engine.sees("#needs [name=resource]", "").MustProperty("value").Str(); unit != "T-22" {
		t.Fatalf("the form starts from %s", unit)
	}

	// The dispatcher moves the booking while the form is open.
	dispatch("T-31")
	acknowledge("You now have T-31")
	engine.press("Save the change")
	engine.sees("#trouble", "The booking changed while this form was open")
	acknowledge("no longer as you saw it")
	engine.sees("#mine .card.final .unit", "T-31")

	// In a cut-off camp the change seems to work, and the crew is told later.
	must(lab.Cut("camp-1"))
	dispatch("T-22")
	engine.press("Change")
	engine.enter("#needs [name=resource]", "T-14")
	engine.press("Save the change")
	engine.sees("#mine .card.tentative .unit", "T-14")
	must(lab.Heal("camp-1"))
	engine.sees("#inbox", "You had T-14.*no longer as you saw it.*You now have T-22")
}
