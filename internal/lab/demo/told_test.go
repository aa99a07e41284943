package demo

import (
	"strconv"
	"testing"
	"time"

	"emberline/client"
)

func TestPageTellsOfOthersAndOffersStaleAnswers(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster and a browser")
	}
	browser := startBrowser(t)
	s, board := startDemo(t)
	day := time.Now().AddDate(0, 0, 2).Format(time.DateOnly)
	engine := openTab(t, browser, board.pages[0].URL)
	submit := func(replica string, w client.Write, opts ...client.Option) client.Result {
		t.Helper()
		r, err := s.at[replica].Submit(t.Context(), w, opts...)
		if err != nil {
			t.Fatal(err)
		}
		return r
	}

	engine.book("T-14", "Engine 41", day)
	engine.sees("#mine .card.final", "T-14")
	id := engine.page.MustEval(`() => Object.keys(localStorage).find((key) => key.startsWith('booking/')).split('/').pop()`).Str()
	engine.press("Cut camp-1")
	engine.sees("button", "Heal camp-1")
	submit(engineNeighbour, client.Write{PutResource: &client.Resource{ID: "T-14", Kind: "tender", Lat: 44.06, Lon: -121.31}})
	engine.sees("#inbox", "T-14 went out of service[^]*Tentative")
	engine.press("Got it")
	submit(engineNeighbour, client.Write{Cancel: &client.Cancel{Booking: id}})
	engine.sees("#inbox", "has been cancelled[^]*not final yet")
	engine.press("Got it")

	// The browser has seen a commit that the camp lacks, as if the same address had led to an office.
	seen := submit(office, client.Write{Cancel: &client.Cancel{Booking: "nothing"}}, client.WaitCommitted(patience)).Commit
	engine.page.MustEval(`id => localStorage.setItem('session', JSON.stringify([id]))`, strconv.FormatUint(seen, 10))
	engine.book("T-22", "Engine 41", day)
	engine.sees("#mine", "no answer yet")
	engine.sees("#stale", "This machine is behind you. It lacks commits")
	engine.fits("behind")
	engine.press("Show what it has")
	engine.sees("#stale", "Everything here is stale")
	engine.sees("#mine .card.tentative", `may still change \(stale\)[^]*T-22`)
	engine.fits("stale")
	engine.press("Cut camp-2") // requests that heed no session must not end the choice
	engine.sees("button", "Heal camp-2")
	if !engine.page.MustEval(`() => 'staleOK' in localStorage`).Bool() {
		t.Error("the page has forgotten that stale answers are allowed")
	}

	engine.press("Heal camp-1")
	engine.sees("#mine .card.final", `Final\s+T-22`)
	engine.sees("#mine .card.over", `Cancelled\s+Engine`)
	engine.sees("#stale", "^$")
}
