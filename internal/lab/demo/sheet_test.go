package demo

import (
	"io"
	"regexp"
	"testing"
	"time"

	"github.com/go-rod/rod/lib/proto"

	"emberline/client"
	"emberline/internal/lab/cluster"
)

// print fires the same events as a print dialog does, whether that is cancelled or not.
func (b tab) print() {
	b.t.Helper()
	must(io.ReadAll(must(b.page.PDF(&proto.PagePrintToPDF{}))))
	b.sees("#print-check", "Did the sheet of .* get printed")
}

func TestOnlyAPrintErasesTheSheetsMarks(t *testing.T) {
	r := newRig(t, oneOffice)
	first := r.write(engine, office, booking("Engine 41", "Cedar", "T-14", hour(8), hour(12)), booking("Engine 41", "Cedar", "T-41", hour(8), hour(12)))[0].ID
	dispatch := r.open(dispatcher, office)
	dispatch.showSheet("Cedar", hour(6), hour(18))
	dispatch.sees("#paper", "at voter-1.*has printed no sheet for this period[^]*after line 2")
	dispatch.print()
	dispatch.press("Yes, it was printed")
	dispatch.sees("#paper", `Last printed from this browser at \d\d:\d\d\.`)

	r.write(engine, office, client.Write{Cancel: &client.Cancel{Booking: first}}, booking("Engine 41", "Cedar", "T-22", hour(8), hour(12)))
	marked := func() {
		t.Helper()
		dispatch.sees("#paper", "T-22.*NEW OR CHANGED since[^]*T-14.*GONE since")
		dispatch.sees("#paper tr", "T-41.*FINAL$")
	}
	marked()
	dispatch.print()
	marked()
	dispatch.inspect("print-check")
	dispatch.press("No")
	dispatch.seesNo("#print-check button", "")
	marked()
	dispatch.pickWindow("#sheet-form", hour(7), hour(20))
	dispatch.sees("#paper", "Last printed .*, for .*06:00–18:00")
	marked()

	dispatch.print()
	dispatch.press("Yes, it was printed")
	dispatch.seesNo("#paper", "NEW OR CHANGED|GONE")
}

func TestSheetNamesItsMachineBeforeTheBannerDoes(t *testing.T) {
	r := newRig(t, oneOffice)
	f := r.newFront(dispatcher, office)
	f.meddle(meddling{"/v1/status": broken})
	dispatch := openTab(t, r.browser, f.link)
	dispatch.showSheet("Cedar", hour(6), hour(18))
	dispatch.sees("#paper", "it is broken")
	f.meddle(nil)
	dispatch.sees("#paper", "by dispatch at voter-1")
}

func TestDispatchIsWarnedOfADarkCamp(t *testing.T) {
	r := newRig(t, oneCamp)
	r.write(engine, office, booking("Engine 41", "Cedar", "T-14", hour(14), hour(18)))
	dispatch := r.open(dispatcher, office)
	dispatch.showSheet("Cedar", hour(6), hour(18))
	dispatch.sees("#paper", "T-14")
	dispatch.seesNo("#paper, #banner", "no word from")

	r.ok(r.lab.Cut(cutCamp))
	const dark = `There has been no word from camp-1 for \d+ \w+`
	dispatch.sees("#banner.warning", dark)
	dispatch.sees("#paper", dark+". What a crew has booked or changed while cut off is missing")
	dispatch.inspect("dark-sheet")
	dispatch.press("Board")
	dispatch.pick("#board-form [name=day]", theDay.Format(time.DateOnly))
	dispatch.pressLike("Engine 41")
	dispatch.press("Divert T-14")
	dispatch.enter("#words [name=crew]", "Hotshots 7")
	dispatch.send()
	dispatch.sees("dialog", "Loses T-14[^]*"+dark+".*by radio")
}

func TestSitesRemembersADarkCampAcrossARestart(t *testing.T) {
	r := newRig(t, oneCamp)
	dispatch := r.open(dispatcher, office)
	dispatch.press("Sites")
	dispatch.sees("#site-table tr", `^camp-1\s+In touch`)
	r.ok(r.lab.Cut(cutCamp))
	dispatch.sees("#site-table tr", `^camp-1\s+! \d+ seconds ago`)
	r.ok(r.lab.Kill(office))
	r.ok(r.lab.Start(t.Context(), office))
	dispatch.page.MustReload()
	// The first figure that it shows is at least what it showed before.
	if got := dispatch.sees("#site-table tr", `^camp-1\s`).MustText(); !regexp.MustCompile(`! (\d{2,} seconds|\d+ minutes) ago`).MatchString(got) {
		t.Errorf("after the restart the page says %q", got)
	}
}

func TestSitesSumsUpLoneReplicasAndFindsOne(t *testing.T) {
	r := newRig(t, cluster.Spec{Voters: 1, Trucks: 2, Link: "leo"})
	dispatch := r.open(dispatcher, office)
	dispatch.press("Sites")
	dispatch.sees("#site-table tr", `^2 lone replicas\s+2 in touch`)
	dispatch.sees("#site-table h3", `^3 machines, 1 to look after$`)
	dispatch.sees("#site-table tr", `^voter-1\s.*! it has no backup from the last two days`)
	dispatch.page.MustElement("#site-find").MustInput("CK-2")
	dispatch.sees("#site-table h3", `^1 machine$`)
	dispatch.sees("#site-table tr", `^truck-2\s+truck-2\s.*In touch`)
}

func TestSheetGivesBothDaysOfASlotThatBeganEarlier(t *testing.T) {
	r := newRig(t, oneOffice)
	r.write(engine, office, booking("Engine 41", "Cedar", "T-14", hour(-7), hour(17)))
	dispatch := r.open(dispatcher, office)
	dispatch.showSheet("Cedar", hour(6), hour(18))
	dispatch.sees("#paper tr", "T-14.*17:00 to "+theDay.Format("Mon")+".* 17:00")
}
