package demo

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/go-rod/rod/lib/input"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/lab/cluster/clustertest"
)

func startDemo(t *testing.T) (*story, *switchboard) {
	binary, err := clustertest.Build(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	lab, err := cluster.Up(t.Context(), cluster.Spec{Dir: t.TempDir(), Binary: binary, Voters: 3, Camps: 2, Laptops: 2, Link: "geo"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { lab.Down() })
	s := newStory(Config{Out: io.Discard}, lab)
	if err := s.enterFleet(t.Context()); err != nil {
		t.Fatal(err)
	}
	board, err := openSwitchboard(lab)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(board.close)
	return s, board
}

func TestClashInBrowser(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster and a browser")
	}
	browser := startBrowser(t)
	s, board := startDemo(t)
	day := time.Now().AddDate(0, 0, 2).Format(time.DateOnly)
	engine, hotshots, dispatch := openTab(t, browser, board.pages[0].URL), openTab(t, browser, board.pages[1].URL), openTab(t, browser, board.pages[2].URL)

	engine.sees("#banner", "Connected")
	engine.press("Cut camp-1")
	engine.sees("button", "Heal camp-1")
	engine.book("t-14", "Engine 41", day)
	engine.sees("#mine .card.tentative", "Tentative[^]*T-14[^]*else any tender within 20 km")
	hotshots.book("T-14", "Hotshot 7", day)
	hotshots.sees("#mine .card.final", "Final[^]*T-14")
	engine.sees("#banner", "Cut off since .* 1 write is waiting. Another machine has a copy")
	engine.fits("cut-off")

	engine.press("Timeline")
	engine.page.MustEval(`day => { document.querySelector('[name=day]').value = day }`, day)
	engine.sees(".bar.tentative", "14:00–18:00").MustType(input.Enter)
	engine.sees("#held-by", "Engine 41")
	engine.fits("timeline")
	engine.sees("#timeline-form [name=view]", "").MustSelect("final only")
	engine.page.Timeout(patience).MustWait(`() => !document.querySelector('.bar')`)

	dispatch.press("Sites")
	dispatch.sees("#site-table tr", "camp-1.*seconds ago")
	dispatch.sees("#site-table tr", "camp-2.*In touch")
	dispatch.sees("#site-table tr", "voter-.*The primary")
	dispatch.fits("sites")

	// The clash settles while Engine 41's page is closed, and is still there after a reload.
	engine.page.MustClose()
	dispatch.press("Heal camp-1")
	if err := s.settle(t.Context(), len(fleet())+2); err != nil {
		t.Fatal(err)
	}
	engine = openTab(t, browser, board.pages[0].URL)
	const news = `You had T-14\. Hotshot 7’s booking was committed first\. You now have T-22, 10 km away\.`
	engine.sees("#inbox", news)
	engine.page.MustReload()
	engine.sees("#inbox", news)
	engine.sees("#mine .card.final", "T-22")
	engine.fits("clash")
	engine.press("Got it")
	engine.sees("#inbox", "^$")

	broken := client.Resource{ID: "T-22", Kind: "tender", Lat: 44.150, Lon: -121.331}
	if _, err := s.at[office].Submit(t.Context(), client.Write{PutResource: &broken}); err != nil {
		t.Fatal(err)
	}
	engine.sees("#inbox", "T-22 went out of service")
	engine.press("Got it")
	engine.press("Change")
	engine.enter("#needs [name=resource]", "T-31")
	engine.press("Add another unit")
	engine.sees("#needs fieldset:last-child [name=kind]", "").MustSelect("any helicopter")
	engine.enter("#needs fieldset:last-child [name=place]", "44.06, -121.31")
	engine.fits("amend")
	engine.press("Save the change")
	engine.sees("#mine .card.final", "T-31[^]*H-1")

	// Nothing is left within 20 km of T-14, and the crew's name is not markup.
	hotshots.book("T-14", "<img src=x>", day)
	hotshots.sees("#inbox", "You asked for T-14.*You have nothing[^]*<img src=x>")
	hotshots.press("Got it")
	hotshots.press("Map")
	hotshots.sees("#free tr", "T-31")
	hotshots.fits("map")

	dispatch.press("Stop the primary")
	dispatch.sees("button", "Start voter-. again")
	engine.page.MustEval(`() => { window.confirm = () => true }`)
	engine.press("Cancel booking")
	engine.sees("#mine .card.over", "Cancelled")
	engine.sees("#inbox", "^$")

	// With the rest of the camp gone, nobody can confirm a copy.
	for _, name := range []string{"camp-1-server", engineNeighbour} {
		if err := s.lab.Kill(name); err != nil {
			t.Fatal(err)
		}
	}
	engine.press("Cut camp-1")
	engine.sees("button", "Heal camp-1")
	engine.book("T-41", "Engine 41", day)
	engine.sees("#banner", "1 write is waiting. No other machine has confirmed a copy")

	replica, err := s.lab.Replica(engineLaptop)
	if err != nil {
		t.Fatal(err)
	}
	for path, want := range map[string]int{"/": http.StatusOK, "/demo/switches.js": http.StatusNotFound} {
		response, err := http.Get(replica.URL + path)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		if response.StatusCode != want {
			t.Errorf("a replica answers %s with %d, want %d", path, response.StatusCode, want)
		}
	}
}
