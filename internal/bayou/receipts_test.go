package bayou_test

import (
	"reflect"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
	"emberline/internal/state"
	"emberline/internal/state/paging"
)

// showReceipt has the primary commit a camp's write, and the camp's long tail take the receipt without a rebase.
func showReceipt(t *testing.T, primary, camp *site, w *bayou.Write) {
	t.Helper()
	primary.receive(t, bayou.NewPeer(), []*bayou.Write{w})
	b := mustPropose(t, primary)
	camp.TakeReceipts([]bayou.Receipt{{Commit: b.Last(), Entry: b.Entries[len(b.Entries)-1]}})
	if !camp.view.Look() || camp.view.IsFinal(w.Name) == camp.view.LacksReceipts() || !camp.view.Stale() {
		t.Fatal("the receipt has neither gone on top of the view, nor been put off")
	}
}

func TestAReceiptRevivesNoCancelledBooking(t *testing.T) {
	const factor = 100_000
	cancel := booking.Request{Op: booking.Cancel, By: dispatcher, Booking: "a:1"}
	expectEnded := func(t *testing.T, camp *site) {
		if camp.view.Tentative().Standing("a:1").Active {
			t.Error("the cancelled booking is shown as active")
		}
	}
	t.Run("the cancel has committed ahead of it", func(t *testing.T) {
		primary, camp := newSite(1, 1), newSite(2, factor)
		primary.accept("put", putT14, noon)
		camp.commit(t, mustPropose(t, primary))
		first := camp.accept("first", putT14, noon)
		camp.accept("a:1", getT14, noon)
		camp.finishReplay()
		primary.accept("a:2", cancel, noon)
		camp.commit(t, mustPropose(t, primary))
		showReceipt(t, primary, camp, first)
		camp.finishReplay()
		expectEnded(t, camp)
	})
	t.Run("the cancel had found it rejected", func(t *testing.T) {
		primary, camp := newSite(1, 1), newSite(2, factor)
		book := camp.accept("a:1", getT14, noon)
		camp.accept("a:2", cancel, noon)
		camp.finishReplay()
		primary.accept("put", putT14, noon)
		showReceipt(t, primary, camp, book)
		expectEnded(t, camp)
		camp.finishReplay()
		expectEnded(t, camp)
	})
}

func TestTheReceiptOfASecondCancelEndsTheBooking(t *testing.T) {
	primary, camp := newSite(1, 1), newSite(2, 1)
	primary.accept("put", putT14, noon)
	primary.accept("a:1", getT14, noon)
	camp.commit(t, mustPropose(t, primary))
	cancel := booking.Request{Op: booking.Cancel, By: dispatcher, Booking: "a:1"}
	primary.accept("first", cancel, noon)
	mustPropose(t, primary)
	primary.receive(t, bayou.NewPeer(), []*bayou.Write{camp.accept("second", cancel, noon)})
	b := mustPropose(t, primary)
	camp.TakeReceipts([]bayou.Receipt{{Commit: b.Last(), Entry: b.Entries[0]}})
	camp.view.Rebase()
	if camp.finishReplay(); camp.view.Receipts() != 1 || camp.view.Tentative().Standing("a:1").Active {
		t.Error("the cancel is final, and its booking is shown as active")
	}
}

func TestAnEarlierAmendDoesNotUndoTheReceiptOfALaterOne(t *testing.T) {
	amend := func(start schema.Minute, epoch uint64) booking.Request {
		need := booking.Need{Resource: "T-14", Window: schema.Window{Start: start, End: start + 60}}
		return booking.Request{Op: booking.Amend, By: dispatcher, Booking: "a:1", Needs: []booking.Need{need}, Copy: booking.Copy{Accepted: 1, Lines: []schema.Line{{ID: 7, Epoch: epoch}}}}
	}
	primary, camp, laptop := newSite(1, 1), newSite(2, 1), newSite(3, 1)
	primary.accept("put", putT14, noon)
	primary.accept("a:1", getT14, noon)
	camp.commit(t, mustPropose(t, primary))
	earlier := laptop.accept("earlier", amend(60, 0), noon)
	camp.receive(t, bayou.NewPeer(), []*bayou.Write{earlier})
	primary.receive(t, bayou.NewPeer(), []*bayou.Write{earlier})
	mustPropose(t, primary)
	primary.receive(t, bayou.NewPeer(), []*bayou.Write{camp.accept("later", amend(120, 1), noon)})
	b := mustPropose(t, primary)
	camp.TakeReceipts([]bayou.Receipt{{Commit: b.Last(), Entry: b.Entries[0]}})
	camp.view.Rebase()
	camp.finishReplay()
	if got, _ := camp.view.Tentative().Booking("a:1"); got.Version != "later" {
		t.Errorf("the booking is shown as %+v", got)
	}
}

func TestTheReceiptOfASecondCancelShowsHowTheBookingEnded(t *testing.T) {
	cancel, divert := booking.Request{Op: booking.Cancel, By: dispatcher, Booking: "a:1"}, getT14
	divert.By, divert.Divert = dispatcher, []string{"a:1"}
	for _, ending := range []booking.Request{cancel, divert} {
		primary, camp := newSite(1, 1), newSite(2, 1)
		primary.accept("put", putT14, noon)
		primary.accept("a:1", getT14, noon)
		camp.commit(t, mustPropose(t, primary))
		primary.accept("first", ending, noon)
		mustPropose(t, primary)
		primary.receive(t, bayou.NewPeer(), []*bayou.Write{camp.accept("second", cancel, noon)})
		b := mustPropose(t, primary)
		camp.TakeReceipts([]bayou.Receipt{{Commit: b.Last(), Entry: b.Entries[0]}})
		camp.view.Rebase()
		camp.finishReplay()
		want, _ := primary.Tables().Booking("a:1")
		if got, _ := camp.view.Tentative().Booking("a:1"); !reflect.DeepEqual(got, want) {
			t.Errorf("the camp shows %+v, and the log has %+v", got, want)
		}
	}
}

// A crew books at the office, and amends that in its cut-off camp, where the booking has not arrived. A dispatcher cancels it meanwhile.
func TestAReceiptHidesNoChange(t *testing.T) {
	crew := schema.Author{Name: "e41", Rights: schema.Crew}
	primary, camp := newSite(1, 1), newSite(2, 100_000)
	primary.accept("put", putT14, noon)
	camp.commit(t, mustPropose(t, primary))
	book := getT14
	book.By, book.Shown = crew, booking.Shown{Known: true, Slots: []schema.Slot{{Resource: "T-14", Window: book.Needs[0].Window}}}
	primary.accept("e41:1", book, noon)
	primary.accept("desk:1", booking.Request{Op: booking.Cancel, By: dispatcher, Booking: "e41:1"}, noon)

	first := camp.accept("first", putT14, noon)
	later := []booking.Need{{Resource: "T-14", Window: schema.Window{Start: 700, End: 760}}}
	camp.accept("e41:2", booking.Request{Op: booking.Amend, By: crew, Booking: "e41:1", Needs: later, Copy: booking.Copy{Shown: booking.Shown{Pending: true}}}, noon)
	camp.finishReplay()
	camp.commit(t, mustPropose(t, primary))
	showReceipt(t, primary, camp, first)
	camp.finishReplay()
	got := camp.view.Tentative().Changes(state.Filter{Window: schema.Window{End: schema.MinuteMax}}, 0, paging.Cursor{}, 10).Changes
	if len(got) != 1 || got[0].Kind != schema.Cancelled {
		t.Errorf("the changes are %+v", got)
	}
}

// An archive frees a request without a change to the booking that had filled it.
func TestNoReceiptGoesOnAViewThatLacksAnArchive(t *testing.T) {
	primary, camp := newSite(1, 1), newSite(2, 100_000)
	book := func(hour schema.Minute) booking.Request {
		need := booking.Need{Resource: "T-14", Window: schema.Window{Start: firstHour + 60*hour, End: firstHour + 60*hour + 60}}
		return booking.Request{Op: booking.Book, By: dispatcher, Number: "E-5", Needs: []booking.Need{need}}
	}
	primary.accept("put", putT14, noon)
	primary.accept("old", book(0), noon)
	camp.commit(t, mustPropose(t, primary))
	again := camp.accept("new", book(5), noon)
	camp.finishReplay()
	primary.accept("archive", booking.Request{Op: booking.Archive, Before: firstHour + 120, By: schema.Author{Name: "ops", Rights: schema.Admin}}, noon)
	camp.commit(t, mustPropose(t, primary))
	showReceipt(t, primary, camp, again)
	if old, _ := camp.view.Tentative().Booking("old"); len(old.Slots) != 1 {
		t.Errorf("the archived booking is shown as %+v", old)
	}
	camp.view.Rebase()
	if camp.finishReplay(); !camp.view.IsFinal(again.Name) || !camp.view.Tentative().Standing("new").Active {
		t.Error("the new booking is not shown after a rebase")
	}
}
