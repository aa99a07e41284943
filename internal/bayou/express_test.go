package bayou_test

import (
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
)

// A hurried is a camp with a cancel and then an urgent book, which has not heard what the office has put in that book's slot.
type hurried struct {
	primary, camp             *site
	cancel, ordinary, express *bayou.Write
}

func newHurried(t *testing.T, inWay string) hurried {
	h, book := hurried{primary: newSite(1, 1), camp: newSite(2, 1)}, getT14
	book.By, book.Accepted = dispatcher, 1
	h.primary.accept("put", putT14, noon)
	h.camp.commit(t, mustPropose(t, h.primary))
	h.primary.accept(inWay, book, noon)
	mustPropose(t, h.primary)

	h.camp.OpenUrgent(3)
	h.cancel = h.camp.accept("cancel", booking.Request{Op: booking.Cancel, By: dispatcher, Booking: "old"}, noon)
	h.camp.finishReplay()
	backlog := booking.Backlog{Committed: h.camp.Tables(), Tentative: h.camp.view.Tentative(), Whole: true, Writes: h.camp.Log, Index: new(booking.BacklogIndex)}
	passed, queues := new(booking.Rules).AsUrgent(&backlog, "new", &book)
	if queues != "" {
		t.Fatal("setup: it queues, since " + queues)
	}
	h.ordinary = h.camp.accept("new", book, noon)
	h.express = h.camp.AcceptUrgent("new", book.Express(h.ordinary.Name, passed).Encode(), noon)
	h.camp.finishReplay()
	return h
}

// deliver has the primary commit some writes, and returns the last one's receipt.
func (h hurried) deliver(t *testing.T, writes ...*bayou.Write) bayou.Receipt {
	h.primary.receive(t, bayou.NewPeer(), writes)
	b := mustPropose(t, h.primary)
	return bayou.Receipt{Commit: b.Last(), Entry: b.Entries[len(b.Entries)-1]}
}

func TestADeclinedCopyLeavesItsIDToTheOrdinaryOne(t *testing.T) {
	h := newHurried(t, "old")
	declined := h.deliver(t, h.express)
	if declined.ID != "" || schema.OutcomeOf(declined.Result) != schema.Declined || h.primary.Uncommitted() > 0 {
		t.Fatalf("the express copy commits as %+v", declined)
	}
	h.camp.TakeReceipts([]bayou.Receipt{declined})
	if found, _ := h.camp.view.Unshown(0, "", 9); len(found) > 0 {
		t.Error("its receipt is news")
	}
	neighbour := newSite(4, 1) // which gets the express copy first
	neighbour.commit(t, h.primary.blocks[0])
	neighbour.receive(t, bayou.NewPeer(), []*bayou.Write{h.express, h.cancel, h.ordinary})
	for _, s := range []*site{h.camp, neighbour} {
		s.view.Look()
		h.primary.send(t, s, 9)
		s.finishReplay()
		if w := s.FindTentative("new"); w == nil || w.Name != h.ordinary.Name || !s.SentAhead("new") {
			t.Errorf("once that has committed, a retry finds %+v", w)
		}
	}
	if r := h.deliver(t, h.cancel, h.ordinary); r.ID != "new" || schema.OutcomeOf(r.Result) != schema.Booked {
		t.Errorf("the ordinary copy commits as %+v", r)
	}
}

func TestTheReceiptOfAnExpressCopyIsItsWritesResult(t *testing.T) {
	h := newHurried(t, "rival:1") // which no waiting write can free
	first := h.deliver(t, h.express)
	h.camp.TakeReceipts([]bayou.Receipt{first, h.deliver(t, h.cancel), h.deliver(t, h.ordinary)})
	if r, _ := h.camp.ReceiptOf("new"); r == nil || *r != first || schema.OutcomeOf(r.Result) != schema.Rejected {
		t.Errorf("a waiting client is given %+v", r)
	}
	h.camp.view.Look()
	if known, _ := h.camp.view.Tentative().Lookup("new"); known.Commit != uint64(first.Commit) || h.camp.view.Tentative().Standing("new").Active {
		t.Errorf("the view has it at commit %d, or still has its booking", known.Commit)
	}
}

// It has no ordinary copy, so to decline it would lose the write.
func TestAnUrgentWriteOfAnEarlierReleaseIsNeverDeclined(t *testing.T) {
	h := newHurried(t, "old")
	var old booking.Request
	if err := old.Decode(h.express.Body); err != nil {
		t.Fatal(err)
	}
	old.Accepted, old.AnswerOf = 0, schema.Position{}
	if r := h.deliver(t, &bayou.Write{Name: h.express.Name, Stamp: h.express.Stamp, ID: "new", Body: old.Encode()}); r.ID != "new" {
		t.Errorf("it commits as %+v", r)
	}
}

func TestAnExpressCopyStandsForNoOtherWriteUnderItsID(t *testing.T) {
	h := newHurried(t, "old")
	other := newSite(4, 1).accept("new", putT14, noon)
	for _, writes := range [][]*bayou.Write{{h.express, other}, {other, h.express}} {
		s := newSite(5, 1)
		for _, w := range writes {
			s.receive(t, bayou.NewPeer(), []*bayou.Write{w})
		}
		if s.FindTentative("new").Name != other.Name || s.SentAhead("new") {
			t.Errorf("with %v first, an urgent retry of the other write would get no express copy", writes[0].Name)
		}
	}
}
