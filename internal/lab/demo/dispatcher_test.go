package demo

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/go-rod/rod/lib/proto"

	"emberline/client"
	"emberline/internal/schema"
)

// openBoard gives two incidents a day's bookings, and shows the dispatcher that day.
func openBoard(r rig) tab {
	r.write(engine, office,
		booking("Engine 41", "Cedar Ridge", "T-14", hour(6), hour(12)), booking("Engine 41", "Cedar Ridge", "T-22", hour(13), hour(17)),
		booking("Engine 9", "Cedar Ridge", "T-41", hour(8), hour(20)), booking("Engine 41", "Cedar Ridge", "H-3", hour(10), hour(14)))
	r.write(hotshots, office,
		booking("Hotshots 7", "Pole Creek", "T-14", hour(14), hour(19)), booking("Hotshots 7", "Pole Creek", "AT-101", hour(9), hour(12)))
	dispatch := r.open(dispatcher, office)
	dispatch.pick("#board-form [name=day]", theDay.Format(time.DateOnly))
	dispatch.sees(".bar.final", "Hotshots 7[^]*09:00–12:00 · Pole Creek")
	return dispatch
}

func TestDispatcherWorksFromTheBoard(t *testing.T) {
	r := newRig(t, oneCamp)
	dispatch := openBoard(r)
	dispatch.enter("#board-form [name=incident]", "cedar ridge")
	dispatch.sees("#row-count", "^1–4 of 4$")
	dispatch.sees(".bar.other", "Hotshots 7")
	dispatch.enter("#board-form [name=crew]", "Engine 41")
	dispatch.sees("#row-count", "^1–3 of 3$")
	dispatch.sees("#board-form [name=kind]", "").MustSelect("tender")
	dispatch.enter("#board-form [name=place]", "T-22")
	dispatch.sees("#rows", `T-22\s+under 1 km[^]*T-14\s+10 km`)
	dispatch.sees("#row-count", "^1–2 of 2$")

	dispatch.pressLike(`^T-14\s`)
	dispatch.inspect("unit")
	dispatch.press("Move")
	dispatch.enter("dialog [name=place]", "T-31")
	dispatch.press("Move it")
	dispatch.sees("#rows", `T-14\s+19 km`)
	dispatch.enter("#board-form [name=km]", "15")
	dispatch.sees("#row-count", "^1–1 of 1$")

	// An afternoon out of service: the crew is listed until it has looked, and it rebooks in one step.
	dispatch.pressLike(`^T-22\s`)
	dispatch.press("Take out of service")
	dispatch.pickWindow("dialog", hour(12), hour(18))
	dispatch.enter("dialog [name=note]", "brakes")
	dispatch.inspect("out-of-service")
	dispatch.press("Take it out")
	dispatch.sees(".outage", "Out of service: brakes")
	dispatch.press("Not seen")
	dispatch.sees("#unseen-list", `1 crew has yet to see 1 change\.[^]*Engine 41: 1 out of service`)
	dispatch.pressLike("^Engine 41: ")
	dispatch.sees("#unseen-list details li", `T-22 \(.*13:00–17:00\), out of service`)
	dispatch.inspect("not-seen")
	crew := r.open(engine, engineLaptop)
	crew.sees("#changes", "T-22 is out of service[^]*Nothing as capable is free")
	crew.seesNo("nav a", "Holds|Not seen|Sheet")
	crew.press("Got it")
	dispatch.sees("#unseen-list", "Every crew has seen its changes")

	dispatch.press("Board")
	dispatch.press("Out of service: brakes")
	dispatch.press("Put it back in service")
	dispatch.seesNo(".outage", "")
	crew.seesNo("#mine .problem", "out of service")
}

// Only its id shows that a copy whose answer was lost came before a later change.
func TestMovesAreCountedAcrossTabs(t *testing.T) {
	r := newRig(t, oneCamp)
	openBoard(r)
	for _, place := range []string{"T-31", "T-22"} {
		dispatch := openTab(t, r.browser, r.url(office))
		dispatch.pick("#board-form [name=day]", theDay.Format(time.DateOnly))
		dispatch.sees(".bar.final", "Hotshots 7")
		dispatch.pressLike(`^T-14\s`)
		dispatch.press("Move")
		dispatch.enter("dialog [name=place]", place)
		dispatch.press("Move it")
		dispatch.sees("#done", "Saved: moving T-14")
	}
	r.write(engine, office, booking("Engine 41", "", "T-31", hour(1), hour(2))) // it commits after both
	var ids []string
	for entry, err := range r.client(dispatcher, office).Log(t.Context(), 0) {
		if r.ok(err); entry.Write.Move != nil {
			ids = append(ids, entry.Write.ID)
		}
	}
	if len(ids) != 2 || !schema.CountedBefore(ids[0], ids[1]) {
		t.Errorf("the moves have the ids %q", ids)
	}
}

func TestHoldAndDivert(t *testing.T) {
	r := newRig(t, oneCamp)
	dispatch := openBoard(r).on(phoneScreen)
	dispatch.pressLike(`^H-3\s`)
	dispatch.press("Hold for a camp")
	dispatch.enter("dialog [name=hold]", "ridge")
	dispatch.enter("dialog [name=site]", "camp-I")
	dispatch.enter("dialog [name=resources]", "H-3 h-4")
	dispatch.pickWindow("dialog", hour(4), hour(22))
	dispatch.sees("dialog [name=when]", "").MustSelect("all the time")
	dispatch.inspect("hold")
	dispatch.press("Set the hold")
	dispatch.sees("dialog", "has not heard of “camp-I”")
	dispatch.press("Go back")
	dispatch.seesNo("dialog", "has not heard")
	dispatch.enter("dialog [name=site]", cutCamp)
	dispatch.press("Set the hold")
	dispatch.sees(".hold", "^Hold for camp-1$")

	// What the camp books inside the hold while it is cut off is held for it, and stands.
	r.ok(r.settle(t.Context(), len(fleet())+7))
	r.ok(r.lab.Cut(cutCamp))
	crew := r.open(engine, engineLaptop)
	crew.book("H-4", "Engine 41")
	crew.sees("#mine .card.held", "Held for this camp[^]*H-4")
	crew.book("T-31", "Engine 41")
	crew.sees("#mine .card.tentative", "T-31")
	crew.inspect("held")
	r.write(dispatcher, engineLaptop, client.Write{OutOfService: &client.Downtime{Resource: "H-5", Start: hour(12), End: hour(18)}, Note: "rotor"})
	crew.press("Board")
	crew.pick("#board-form [name=day]", theDay.Format(time.DateOnly))
	crew.sees(".bar.held", "Engine 41")
	crew.sees(".outage", "rotor")
	crew.inspect("board")
	crew.press("Bookings")

	dispatch.pressLike(`Engine 41\s+10:00–14:00`)
	dispatch.press("Divert H-3")
	dispatch.enter("#words [name=crew]", "Structure group")
	dispatch.send()
	dispatch.sees("dialog", "Engine 41 · Cedar Ridge[^]*Loses H-3 for .*10:00–14:00[^]*The hold “ridge” for camp-1[^]*Tell them by radio")
	dispatch.inspect("divert")
	dispatch.press("Go back")
	dispatch.seesNo("dialog", "")
	if got := r.bookingsOf(dispatcher); len(got) > 0 {
		t.Fatalf("going back has diverted all the same: %v", got)
	}
	dispatch.send()
	dispatch.press("Divert")
	dispatch.sees(".bar.final", "Structure group")
	dispatch.press("Not seen")
	dispatch.sees("#unseen-list", "Engine 41: 1 lost")

	r.ok(r.lab.Heal(cutCamp))
	crew.sees("#mine .card.final", "H-4")
	crew.sees("#changes", "You had H-3. It was diverted by dispatch.[^]*Rebook with H-4")

	dispatch.press("More")
	dispatch.press("Holds")
	dispatch.sees("#hold-list", "ridge, for camp-1[^]*In force[^]*H-3, H-4")
	dispatch.inspect("holds")
	dispatch.press("End the hold")
	dispatch.press("End it")
	dispatch.sees("#hold-list", "There are no holds")
}

func TestSheetForTheNextShift(t *testing.T) {
	r := newRig(t, oneCamp)
	openBoard(r).page.MustClose()
	hold := client.PutHold{ID: "ridge", Site: cutCamp, Resources: []string{"H-1"}, Start: hour(0), End: hour(24), When: client.Always}
	r.write(dispatcher, office, client.Write{PutHold: &hold})
	r.ok(r.settle(t.Context(), len(fleet())+7))
	booked := r.bookingsOf(engine) // T-14, T-41, H-3 and T-22
	r.ok(r.lab.Cut(cutCamp))
	r.write(engine, engineLaptop, booking("Engine 9", "Cedar Ridge", "H-1", hour(15), hour(17)))
	r.write(dispatcher, engineLaptop,
		client.Write{Amend: &client.Amend{Booking: booked[0].ID, Needs: []client.Need{{Resource: "T-31", Start: hour(6), End: hour(12)}}}},
		client.Write{Cancel: &client.Cancel{Booking: booked[1].ID}})

	dispatch := r.open(dispatcher, engineLaptop)
	dispatch.press("Sheet")
	dispatch.enter("#sheet-form [name=incident]", "Cedar Ridge")
	dispatch.pickWindow("#sheet-form", hour(6), hour(18))
	dispatch.sees("#paper", `CUT OFF since[^]*ICS-220[^]*`+
		`1\s+Engine 41\s+H-3 helicopter · type1, tank\s+10:00 to 14:00\s+FINAL\s+`+
		`2\s+Engine 9\s+H-1 .*15:00 to 17:00\s+HELD[^]*ICS-204[^]*`+
		`3\s+Engine 41\s+T-31 .*TENTATIVE\s+CHANGED, was T-14, 06:00 to 12:00\. Crew has not seen this\.\s+`+
		`4\s+Engine 41\s+T-22 .*FINAL\s+No longer assigned[^]*`+
		`5\s+Engine 9\s+T-41, 08:00 to 20:00\s+CANCELLED[^]*after line 5`)
	dispatch.inspect("sheet")

	// What changes after printing is marked on the next sheet, although its crew knows of it.
	paper := must(io.ReadAll(must(dispatch.page.PDF(&proto.PagePrintToPDF{}))))
	r.write(engine, engineLaptop, booking("Engine 41", "Cedar Ridge", "T-51", hour(9), hour(11)), client.Write{Cancel: &client.Cancel{Booking: booked[3].ID}})
	dispatch.sees("#paper tr", "T-51.*NEW OR CHANGED since the sheet of")
	dispatch.sees("#paper tr", "T-22.*GONE since the sheet of")

	// The board is printed with its times, and without the controls.
	dispatch.press("Board")
	dispatch.pick("#board-form [name=day]", theDay.Format(time.DateOnly))
	dispatch.sees(".bar", "Engine 41")
	check(proto.EmulationSetEmulatedMedia{Media: "print"}.Call(dispatch.page))
	dispatch.sees(".bar span", "10:00–14:00")
	dispatch.sees(".track > span", "^12:00$")
	dispatch.seesNo("header, form, #banner", "")
	if *screenshots != "" {
		r.ok(os.WriteFile(filepath.Join(*screenshots, "sheet.pdf"), paper, 0o600))
		dispatch.page.MustPDF(filepath.Join(*screenshots, "board.pdf"))
	}
}
