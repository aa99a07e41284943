package demo

import (
	"net/http"
	"strings"
	"testing"

	"emberline/client"
	"emberline/internal/lab/cluster"
)

func startDemo(t *testing.T) (r rig, pages []page) {
	r = newEmptyRig(t, cluster.Spec{Voters: 4, Offices: 2, Camps: 2, Laptops: 2, Link: "geo"})
	board, err := openSwitchboard(r.lab, r.tokens)
	r.ok(err)
	t.Cleanup(board.close)
	return r, board.pages
}

func TestDemoEndsAtTheSummary(t *testing.T) {
	r, pages := startDemo(t)
	var told strings.Builder
	r.Out = &told
	r.ok(r.tell(t.Context()))
	if !strings.Contains(told.String(), "T-14 for 14:00-18:00 UTC") || !strings.Contains(told.String(), "booked T-14 14:00-18:00 UTC") {
		t.Errorf("the story's times have no zone:\n%s", &told)
	}
	crew := openTab(t, r.browser, pages[0].URL)
	crew.sees("#summary", `Your bookings have changed: 1 lost, 1 moved\.`)
	crew.sees("#change-list li:first-child", `You had AT-101\. It was booked first by h7\. You have nothing[^]*Rebook with AT-102`)
	crew.sees("#mine .card.final", "H-1")
	crew.inspect("demo")

	crew.press("Stop the primary’s office")
	crew.sees("button", "Start office-. again")
	crew.pressLike("^Rebook with AT-102")
	crew.sees("#mine .card.final", "AT-102")
	crew.sees("#summary", `changed: 1 moved\.`)

	for path, want := range map[string]int{"/": http.StatusOK, "/demo/switches.js": http.StatusNotFound} {
		response, err := http.Get(r.url(engineLaptop) + path)
		r.ok(err)
		response.Body.Close()
		if response.StatusCode != want {
			t.Errorf("a replica answers %s with %d, want %d", path, response.StatusCode, want)
		}
	}
}

func TestClashInBrowser(t *testing.T) {
	r, pages := startDemo(t)
	r.ok(r.enterFleet(t.Context()))
	crew, rivals, dispatch := openTab(t, r.browser, pages[0].URL), openTab(t, r.browser, pages[1].URL), openTab(t, r.browser, pages[2].URL)

	crew.sees("#banner", "Connected")
	crew.press("Cut camp-1")
	crew.sees("button", "Heal camp-1")
	crew.book("t-14", "Engine 41")
	crew.sees("#mine .card.tentative", "Tentative[^]*T-14")
	rivals.book("T-14", "Hotshots 7")
	rivals.sees("#mine .card.final", "Final[^]*T-14")
	crew.sees("#banner", "Cut off since .* 1 update is waiting. Another machine has a copy")
	crew.inspect("cut-off")

	crew.press("Board")
	crew.pick("#board-form [name=day]", theDay.Format("2006-01-02"))
	crew.sees(".bar.tentative", "Engine 41[^]*14:00–18:00")
	crew.sees("#board-form [name=view]", "").MustSelect("final only")
	crew.seesNo(".bar", "")

	dispatch.press("Sites")
	dispatch.sees("#site-table tr", `^camp-1\s.* ago`)
	dispatch.sees("#site-table tr", `^camp-2\s.*In touch`)
	dispatch.sees("#site-table tr", "voter-.*The primary")
	dispatch.sees("#site-table h3", "^10 machines")
	dispatch.sees("#site-table tr", `camp-2-laptop-1\s+camp-2\s+\S+\s+In touch\s+\d+ commits?\s+\d+ updates?`)
	dispatch.inspect("sites")

	// The clash settles while Engine 41's page is closed, and is still there after a reload.
	crew.page.MustClose()
	dispatch.press("Heal camp-1")
	r.ok(r.settle(t.Context(), len(fleet())+2))
	crew = openTab(t, r.browser, pages[0].URL)
	const news = `You had T-14\. It was booked first by h7\. You now have T-22 \(10 km from T-14\)\.`
	crew.sees("#changes", news)
	crew.page.MustReload()
	crew.sees("#changes", news)
	crew.sees("#mine .card.final", "T-22")
	crew.press("Got it")
	crew.seesNo("#changes, #summary", "")

	r.write(dispatcher, office, client.Write{PutResource: &client.Resource{ID: "T-22", Kind: "tender", Lat: 44.150, Lon: -121.331}})
	crew.sees("#changes", "T-22 is out of service")
	crew.press("Got it")
	crew.seesNo("#changes", "")
	crew.press("Change")
	crew.enter("#needs [name=resource]", "T-31")
	crew.press("Add another unit")
	crew.sees("#needs .need:last-child [name=kind]", "").MustSelect("any helicopter")
	crew.enter("#needs .need:last-child [name=place]", "44.06, -121.31")
	crew.inspect("amend")
	crew.press("Save the change")
	crew.sees("#mine .card.final", "T-31[^]*H-1")

	// Nothing is left within 20 km of T-14, and a crew's name is not markup.
	rivals.book("T-14", "<img src=x>")
	rivals.press("Book another as well")
	rivals.sees("#answers", "That did not work: booking T-14.*already booked")
	rivals.press("OK")
	rivals.enter("#needs [name=resource]", "T-32")
	rivals.send()
	rivals.press("Yes, in its place")
	rivals.sees("#mine .card", "<img src=x>[^]*T-32")
	rivals.press("Nearby")
	rivals.sees("#free tr", "T-31")
	rivals.inspect("nearby")

	crew.press("Cancel booking")
	crew.press("Yes, cancel it")
	crew.sees("#mine-note", "You have no bookings ahead")
	crew.seesNo("#waiting li, #changes", "")

	// With the rest of the camp gone, nobody can confirm a copy.
	r.ok(r.lab.Kill("camp-1-server"))
	r.ok(r.lab.Kill(engineNeighbour))
	crew.press("Cut camp-1")
	crew.sees("button", "Heal camp-1")
	crew.book("T-41", "Engine 41")
	crew.sees("#banner", "1 update is waiting. No other machine has confirmed a copy")
}
