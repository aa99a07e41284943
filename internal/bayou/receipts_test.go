package bayou_test

import (
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/state"
)

// showReceipt has the primary commit a camp's write, and the camp's long tail show the receipt in haste.
func showReceipt(t *testing.T, primary, camp *site, w *bayou.Write) {
	t.Helper()
	primary.receive(t, bayou.NewPeer(), []*bayou.Write{w})
	b := mustPropose(t, primary)
	camp.TakeReceipts([]bayou.Receipt{{Commit: b.Last(), Entry: b.Entries[len(b.Entries)-1]}})
	if camp.view.Rebase(); !camp.view.Rebasing() {
		t.Fatal("the tail is short, so nothing is tested")
	}
	for camp.view.Rebasing() {
		camp.view.Work()
	}
}

func TestHasteRevivesNoCancelledBooking(t *testing.T) {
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
	amend := func(start state.Minute, after ...bayou.Name) booking.Request {
		need := booking.Need{Resource: "T-14", Window: state.Window{Start: start, End: start + 60}}
		return booking.Request{Op: booking.Amend, By: dispatcher, Booking: "a:1", Needs: []booking.Need{need}, After: after}
	}
	primary, camp, laptop := newSite(1, 1), newSite(2, 1), newSite(3, 1)
	primary.accept("put", putT14, noon)
	primary.accept("a:1", getT14, noon)
	camp.commit(t, mustPropose(t, primary))
	earlier := laptop.accept("earlier", amend(60), noon)
	camp.receive(t, bayou.NewPeer(), []*bayou.Write{earlier})
	primary.receive(t, bayou.NewPeer(), []*bayou.Write{earlier})
	mustPropose(t, primary)
	primary.receive(t, bayou.NewPeer(), []*bayou.Write{camp.accept("later", amend(120, earlier.Name), noon)})
	b := mustPropose(t, primary)
	camp.TakeReceipts([]bayou.Receipt{{Commit: b.Last(), Entry: b.Entries[0]}})
	camp.view.Rebase()
	camp.finishReplay()
	if got, _ := camp.view.Tentative().Booking("a:1"); got.Version != "later" {
		t.Errorf("the booking is shown as %+v", got)
	}
}
