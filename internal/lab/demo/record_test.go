package demo

import (
	"flag"
	"io"
	"os"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/go-rod/rod/lib/proto"

	"emberline/client"
	"emberline/internal/lab/cluster"
)

var record = flag.Bool("record", false, "record what the page keeps in the browser, into testdata")

func keepBrowser(t *testing.T, name string, b tab, voter *client.Client) {
	kept := keptBrowser{Cluster: must(voter.Status(t.Context())).Cluster, Storage: map[string]jsontext.Value{}}
	for _, e := range must(client.Collect(voter.Log(t.Context(), 0))) {
		if w := e.Write; w.Book != nil || w.Amend != nil || w.Cancel != nil && w.Cancel.Booking != "nothing" {
			kept.Log = append(kept.Log, keptWrite{e.By.Name, *w})
		}
	}
	for key, value := range b.page.MustEval(`() => ({...localStorage})`).Map() {
		if key != "token" {
			kept.Storage[key] = jsontext.Value(value.Str())
		}
	}
	check(os.WriteFile("testdata/"+name+".json", append(must(json.Marshal(kept, json.Deterministic(true), jsontext.Multiline(true))), '\n'), 0o644))
}

func (b tab) bookFarAhead(unit string) {
	b.fillIn(unit, "Engine 41")
	b.pickWindow("#needs", keptHour(14), keptHour(18))
	b.send()
	b.press("The dates are right")
}

func TestRecordTheBrowser(t *testing.T) {
	if !*record {
		t.Skip("give -record")
	}
	t.Run("level 2", func(t *testing.T) {
		r := newRig(t, cluster.Spec{Voters: 1, Camps: 1, Laptops: 1, Link: "lan"})
		r.write(dispatcher, office, booking("Engine 41", "Cedar Ridge", "T-14", keptHour(8), keptHour(12)), booking("Engine 41", "Cedar Ridge", "H-1", keptHour(13), keptHour(17)))
		r.write(hotshots, office, booking("Hotshots 7", "", "AT-101", keptHour(0), keptHour(24)), booking("Hotshots 7", "", "AT-102", keptHour(0), keptHour(24)))
		b := r.open(dispatcher, engineLaptop)
		b.enter("#board-form [name=incident]", "Cedar Ridge")
		b.press("Sheet")
		b.enter("#sheet-form [name=incident]", "Cedar Ridge")
		b.pickWindow("#sheet-form", keptHour(6), keptHour(18))
		b.sees("#paper", "T-14[^]*after line 2")
		must(io.ReadAll(must(b.page.PDF(&proto.PagePrintToPDF{}))))
		b.bookFarAhead("AT-101")
		b.sees("#answers", "That did not work")
		b.press("Bookings")
		time.Sleep(2 * time.Second)
		r.ok(r.lab.Cut(cutCamp))
		b.bookFarAhead("T-41")
		b.sees("#mine .card.tentative", "T-41")
		b.patient().MustWait(`() => Boolean(navigator.serviceWorker.controller)`)
		r.ok(r.lab.Kill(engineLaptop))
		b.sees(`#mine li:first-child [data-key$=change]`, "").MustClick()
		b.enter("#needs [name=resource]", "T-22")
		b.press("Save the change")
		b.press("The dates are right")
		b.sees("#waiting li", "T-22")
		b.sees(`#mine li:nth-child(2) [data-key$=cancel]`, "").MustClick()
		b.press("Yes, cancel it")
		b.sees("#waiting li", "ancelling H-1")
		b.bookFarAhead("T-31")
		b.sees("#waiting li", "T-31")
		b.page.MustNavigate(r.url(engineLaptop) + "/page/icon.svg").MustWaitLoad()
		r.ok(r.lab.Start(t.Context(), engineLaptop))
		r.ok(r.lab.Heal(cutCamp))
		r.write(dispatcher, engineLaptop, client.Write{Cancel: &client.Cancel{Booking: "nothing"}})
		for len(r.bookingsOf(dispatcher)) < 3 {
			time.Sleep(time.Second)
		}
		keepBrowser(t, "browser-172bb3d7", b, r.at[office])
	})
	t.Run("level 1", func(t *testing.T) {
		p := newOldCluster(t, binary)
		other := p.open(hotshots)
		other.sees("#mine-note", "no bookings")
		other.press("Book")
		other.sees("#needs select", "any tender")
		other.patient().MustWait(`() => Boolean(navigator.serviceWorker.controller)`)
		p.laptop.stop()
		other.bookFarAhead("T-51")
		other.sees("#waiting li", "T-51")
		other.press(hotshots)
		other.press("Sign out")
		other.press("Sign out now")
		other.sees("#sign-in", "")
		other.page.MustClose()
		p.laptop.start(binary)
		b := p.open(engine)
		for _, unit := range []string{"H-1", "H-3"} {
			b.bookFarAhead(unit)
			b.sees("#mine .card.final", unit)
		}
		time.Sleep(3 * time.Second)
		p.laptop.stop()
		b.bookFarAhead("T-31")
		b.sees("#waiting li", "T-31")
		p.hq.commit(client.Write{Cancel: &client.Cancel{Booking: must(client.Collect(p.hq.client().Claims(t.Context(), "H-1", keptHour(0), keptHour(24))))[0].ID}})
		keepBrowser(t, "browser-172bb3d7-level-1", b, p.hq.client())
	})
	t.Run("0.1.0", func(t *testing.T) {
		p := newOldCluster(t, released)
		b := p.open(engine)
		book := func(unit string) {
			b.sees("#needs select", "any tender")
			b.enter("#needs [name=resource]", unit)
			b.pickWindow("#needs", keptHour(14), keptHour(18))
			b.enter("#words [name=crew]", "Engine 41")
			b.sees("#send:enabled", "").MustClick()
		}
		for _, unit := range []string{"H-1", "H-3"} {
			book(unit)
			b.sees("#mine .card", "Final[^]*"+unit)
		}
		p.laptop.stop()
		book("T-31")
		b.sees("#mine .card", "not saved yet[^]*T-31")
		p.hq.commit(client.Write{Cancel: &client.Cancel{Booking: must(client.Collect(p.hq.client().Claims(t.Context(), "H-1", keptHour(0), keptHour(24))))[0].ID}})
		keepBrowser(t, "browser-dd8a116", b, p.hq.client())
	})
}
