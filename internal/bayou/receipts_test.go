package bayou_test

import (
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/booking"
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
	primary.accept("up", booking.Request{Op: booking.Upgrade, By: dispatcher, Level: 2}, noon)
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
