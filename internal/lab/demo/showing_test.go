package demo

// These tests hold the page to leaving nothing out, and to saying nothing untrue.

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
)

func bookingFor(owner string, w client.Write) client.Write {
	w.Book.For = owner
	return w
}

func unit(id, kind string, tags ...string) client.Write {
	return client.Write{PutResource: &client.Resource{ID: id, Kind: kind, Lat: 30, Lon: -100, Tags: tags, InService: true}}
}

func TestSheetMarksChangesSinceThePrintThatNoCrewHasSeen(t *testing.T) {
	r := newRig(t, oneOffice)
	made := r.write(dispatcher, office, unit("R-1", "repair truck"),
		bookingFor(engine, booking("Engine 41", "Cedar", "T-14", hour(6), hour(18))),
		bookingFor(engine, booking("Engine 41", "Cedar", "T-22", hour(6), hour(18))),
		bookingFor(engine, booking("Engine 41", "Cedar", "R-1", hour(6), hour(18))))
	dispatch := r.open(dispatcher, office)
	dispatch.showSheet("Cedar", hour(6), hour(18))
	dispatch.sees("#paper", "Ground assignments[^]*R-1 repair truck")
	dispatch.print()
	dispatch.press("Yes, it was printed")

	r.write(dispatcher, office,
		client.Write{Amend: &client.Amend{Booking: made[1].ID, Needs: []client.Need{{Resource: "T-14", Start: hour(10), End: hour(14)}}}},
		client.Write{Amend: &client.Amend{Booking: made[2].ID, For: hotshots, Crew: new("Hotshots 7")}})
	dispatch.sees("#paper tr", "T-14.*10:00 to 14:00.*CHANGED since the sheet.*which had Engine 41: T-14, 06:00 to 18:00")
	dispatch.sees("#paper tr", "Hotshots 7.*T-22.*CHANGED since the sheet.*which had Engine 41")
	dispatch.seesNo("#paper tr", "R-1.*since the sheet")
}

func TestPartOfANameSelectsEveryNameThatHasIt(t *testing.T) {
	r := newRig(t, oneOffice)
	var writes []client.Write
	for n := 50; n < 64; n++ {
		id := fmt.Sprint("W-", n)
		writes = append(writes, unit(id, "tender"), booking(fmt.Sprint("Engine ", n), "Juniper North", id, hour(8), hour(12)))
	}
	r.write(dispatcher, office, writes...)
	dispatch := r.open(dispatcher, office)
	dispatch.pick("#board-form [name=day]", theDay.Format(time.DateOnly))
	dispatch.enter("#board-form [name=crew]", "Engine")
	dispatch.enter("#board-form [name=incident]", "Juniper")
	dispatch.sees("#row-count", "^1–14 of 14$")
	south := bookingFor(engine, booking("Engine 41", "Juniper South", "H-3", hour(8), hour(12)))
	r.write(dispatcher, office, south, south)
	dispatch.sees("#row-count", "^1–15 of 15$")

	dispatch.press("Not seen")
	dispatch.pick("#unseen-form [name=incident]", "Aspen")
	dispatch.sees("#unseen-list", "Every crew has seen its changes in incidents with “Aspen”")
	dispatch.pick("#unseen-form [name=incident]", "sou")
	dispatch.sees("#unseen-list", "1 crew has yet to see")
	dispatch.press("Unfilled")
	dispatch.pick("#unfilled-form [name=incident]", "Aspen")
	dispatch.sees("#unfilled-list", "No request is waiting for a unit in incidents with “Aspen”")
	dispatch.pick("#unfilled-form [name=incident]", "sou")
	dispatch.sees("#unfilled-list", "1 request has no unit")
}

func TestOutageThatIsOverMarksNothingAndBlocksNoDivert(t *testing.T) {
	r := newRig(t, oneOffice)
	now := time.Now().UTC().Truncate(time.Hour)
	r.write(engine, office, booking("Engine 41", "Cedar", "T-14", now.Add(-4*time.Hour), now.Add(6*time.Hour)))
	outage := client.Write{OutOfService: &client.Downtime{Resource: "T-14", Start: now.Add(-3 * time.Hour), End: now.Add(-time.Hour)}}
	r.write(dispatcher, office, outage, outage)
	dispatch := r.open(dispatcher, office)
	dispatch.book("T-31", "Engine 9")
	dispatch.sees("#mine .card.final", "T-31")
	dispatch.press("Board")
	dispatch.pick("#board-form [name=day]", now.Add(-4*time.Hour).Format(time.DateOnly))
	dispatch.pick("#board-form [name=days]", "3")
	dispatch.sees(".under + .under .outage", "") // the two don't lie on each other
	dispatch.sees(".bar.final", "Engine 41")
	dispatch.pressLike("Engine 41")
	dispatch.press("Divert T-14")
	dispatch.expectValue("#words [name=crew]", "")
	dispatch.enter("#words [name=crew]", "Hotshots 7")
	dispatch.pickWindow("#needs", now.Add(-time.Hour), now.Add(6*time.Hour))
	dispatch.send()
	dispatch.press("Divert")
	dispatch.sees(".bar.final", "Hotshots 7")
	dispatch.seesNo("#answers", "You asked for")

	dispatch.press("Unfilled")
	dispatch.press("History")
	dispatch.sees("dialog", "This booking lost T-14 for .* to Hotshots 7")
}

func TestDarkCampIsNamedWithoutAPrimary(t *testing.T) {
	r := newRig(t, cluster.Spec{Voters: 3, Camps: 1, Link: "lan"})
	r.write(engine, office, booking("Engine 41", "Cedar", "T-14", hour(14), hour(18)))
	dispatch := r.open(dispatcher, office)
	dispatch.press("Sites")
	dispatch.sees("#site-table tr", `^camp-1-server\s.*In touch`)
	dispatch.sees("#site-table tr", `^camp-1\s+In touch`)
	r.ok(r.lab.Cut(cutCamp))
	r.ok(r.lab.Kill("voter-2"))
	r.ok(r.lab.Kill("voter-3"))
	if text := dispatch.sees("#site-table", `No primary is in reach[^]*\ncamp-1\s+! `).MustText(); untrueOfADarkCamp.MatchString(text) {
		t.Errorf("Sites says %q", text)
	}
	dispatch.sees("#banner", "Nothing has become final since[^]*no word from.*camp-1")
	dispatch.showSheet("Cedar", hour(6), hour(18))
	dispatch.sees("#paper", "CUT OFF[^]*no word from.*camp-1")
	dispatch.fillIn("T-14", "Hotshots 7")
	dispatch.tick("#booking [name=divert]")
	dispatch.send()
	dispatch.sees("dialog", "No primary is in reach. There has been no word from.*camp-1")
}

var untrueOfADarkCamp = regexp.MustCompile(`camp-1-server\s.*In touch|\.\.`)

func TestUnfilledOffersOnlyUnitsThatSuit(t *testing.T) {
	r := newRig(t, oneOffice)
	r.write(dispatcher, office, unit("D-3", "dozer", "type3"))
	search := client.Fallback{Kind: "dozer", WithinKM: 30, Near: &client.Point{Lat: 30, Lon: -100}, Where: `("type1" in tags || "type2" in tags)`}
	r.write(engine, office, booking("Engine 41", "Cedar", "", hour(8), hour(12), search))
	dispatch := r.open(dispatcher, office)
	dispatch.sees("#rows", "D-3")
	dispatch.press("Unfilled")
	dispatch.sees("#unfilled-list", "Any dozer[^]*Nothing as capable is free")
	dispatch.press("Choose…")
	dispatch.expectValue("#needs [name=kind]", "dozer")
	dispatch.sees("#needs [value=type2]:checked", "")
	r.write(dispatcher, office, unit("D-4", "dozer", "type1"))
	dispatch.send()
	dispatch.sees("#unfilled-list", "No request is waiting")
	r.expectUnits(engine, "D-4")
}

func TestHistoryNamesASwapAndAWaitingChange(t *testing.T) {
	r := newRig(t, cluster.Spec{Voters: 3})
	made := r.write(engine, office, booking("Engine 41", "", "T-14", hour(8), hour(12)))[0].ID
	other := r.write(hotshots, office, booking("Hotshots 7", "", "T-22", hour(8), hour(12)))[0].ID
	move := func(id, to string) *client.Amend {
		return &client.Amend{Booking: id, Needs: []client.Need{{Resource: to, Start: hour(8), End: hour(12)}}}
	}
	r.write(dispatcher, office, client.AllOrNone(client.Step{Amend: move(made, "T-22")}, client.Step{Amend: move(other, "T-14")}))
	r.ok(r.lab.Kill("voter-2"))
	r.ok(r.lab.Kill("voter-3"))
	must(r.client(engine, office).Submit(t.Context(), client.Write{Amend: move(made, "T-31")}))
	crew := r.open(engine, office)
	crew.sees("#mine", "T-31")
	crew.press("Details")
	crew.press("History")
	crew.sees("dialog", "Change: T-22[^]*Together with another booking’s: Change: T-14[^]*latest change is not final yet")
}

func TestCrewIsToldExactlyWhatItGotAndLost(t *testing.T) {
	r := newRig(t, oneOffice)
	r.write(hotshots, office, booking("Hotshots 7", "", "T-14", hour(0), hour(24)), booking("Hotshots 7", "", "T-41", hour(0), hour(24)))
	f := r.newFront(engine, office)
	f.meddle(meddling{"/v1/writes": broken})
	crew := openTab(t, r.browser, f.link)
	crew.book("T-14", "Engine 41")
	crew.press("Change")
	crew.enter("#needs [name=resource]", "T-41")
	crew.press("✕")
	crew.send()
	crew.sees("#waiting", "Changing a booking to T-41")
	f.meddle(nil)
	crew.sees("#answers", "That did not work[^]*You asked for T-14[^]*You got T-22")

	r.write(dispatcher, office, client.Write{Release: &client.Release{Booking: r.bookingsOf(engine)[0].ID, At: hour(16)}})
	crew.sees("#change-list li > p", "^LOST[^]*16:00–18:00")

	const links = `[...document.querySelectorAll('nav a')].filter((a) => a.checkVisibility())`
	if !crew.on(phoneScreen).page.MustEval(`() => ` + links + `.every((a, _, all) => a.offsetHeight >= 44 && all.some((b) => b !== a && b.offsetTop === a.offsetTop))`).Bool() {
		t.Error("on a phone a link of the header is under 44 px high, or has a row to itself")
	}
}

func TestQueuedChangeIsExplainedWithoutAnID(t *testing.T) {
	r := newRig(t, oneCamp)
	crew := r.open(engine, engineLaptop)
	crew.fillIn("T-14", "Engine 41")
	r.ok(r.lab.Kill(office))
	crew.send()
	crew.sees("#mine .card", "T-14")
	crew.press("Change")
	crew.pickWindow("#needs", hour(14), hour(20))
	crew.tick("#booking [name=urgent]")
	crew.send()
	crew.sees("#answers", "it depends on a booking which has writes that are still waiting")
}
