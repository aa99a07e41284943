package booking

import (
	"fmt"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/state"
	"emberline/internal/state/paging"
)

// commitNext commits the desk's first waiting write, and returns its receipt.
func (d *desk) commitNext() bayou.Receipt {
	w := d.waiting[0]
	d.waiting = d.waiting[1:]
	result := d.pass(w).Encode()
	return bayou.Receipt{Commit: bayou.CSN(d.commits), Entry: bayou.Entry{Name: w.Name, ID: w.ID, Result: result}}
}

func (d *desk) takes(r bayou.Receipt) bool {
	return d.view.ApplyEarly(uint64(r.Commit), uint64(r.Stream), r.Seq, r.ID, r.Result)
}

// hears has the desk execute a neighbour's write.
func (d *desk) hears(w *bayou.Write) {
	var rules Rules
	result := rules.Repeat(d.view, w, true, nil)
	if _, taken := d.view.Lookup(w.ID); !taken {
		result, _ = rules.Decide(d.view, w)
	}
	d.view.Apply(uint64(w.Stream), w.Seq, w.ID, result)
}

// pends has the desk accept a write without a result.
func (d *desk) pends(id string, r Request) *bayou.Write {
	r.Pend(d.view)
	w := &bayou.Write{Name: next(d.view, d.stream), ID: id, Body: r.Encode()}
	d.waiting = append(d.waiting, w)
	d.hears(w)
	return w
}

func (d *desk) lists(who schema.Author, want ...string) {
	d.Helper()
	var got []string
	for _, c := range changesOf(d.view, who) {
		got = append(got, fmt.Sprintf("%s %v %s>%s", c.Booking, c.Kind, spell(c.Was), spell(c.Now)))
	}
	equal(d.T, "the changes of "+who.Name, got, want)
}

func acknowledging(c listed) Request { return Request{Op: Seen, By: ana, Marks: []aMark{c.Mark}} }

func TestNoAnswerIsLostBetweenAReceiptAndTheView(t *testing.T) {
	fireStories(t, map[string]func(f *fire){
		"the receipt of an old mark, under a tentative cancel": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			f.do("d:1", wants("B60-120").of("a:1").from(dispatcher), "booked B60-120")
			camp, laptop := f.leave("camp"), f.leave("camp")
			camp.send("a:2", Request{Op: Cancel, By: ana, Booking: "a:1"}, "applied")
			laptop.send("a:3", acknowledging(changesOf(laptop.view, ana)[0]), "applied")
			camp.lists(ana)
			camp.takes(laptop.commitNext())
			camp.lists(ana, "a:1 cancelled B60-120>")
		},
		"a pending book whose rejected row has come first": func(f *fire) {
			f.do("b:1", wants("A60-120").from(ben), "booked A60-120")
			camp, far, laptop := f.leave("camp"), f.leave("far"), f.leave("camp")
			book := far.pends("a:1", wants("A60-120"))
			far.commitNext()
			laptop.hears(book)
			laptop.answer("b:2", wants("B60-120").of("a:1").from(ben))
			camp.takes(laptop.commitNext())
			camp.hears(book)
			camp.lists(ana, "a:1 lost >")
		},
		"a book whose row has come first with other slots": func(f *fire) {
			camp, far := f.leave("camp"), f.leave("far")
			far.send("a:1", wants("AB60-120"), "booked A60-120")
			f.do("b:1", wants("A60-120").from(ben), "booked A60-120")
			book := far.waiting[0]
			far.commitNext()
			laptop := f.leave("camp")
			laptop.answer("b:2", wants("C60-120").of("a:1").from(ben))
			camp.takes(laptop.commitNext())
			camp.hears(book)
			camp.lists(ana, "a:1 pending A60-120>B60-120")
		},
		"a book for another whose row has come first": func(f *fire) {
			camp, far := f.leave("camp"), f.leave("far")
			far.send("d:1", wants("A60-120").from(dispatcher).with(func(r *Request) { r.For = ana.Name }), "booked A60-120")
			book := far.waiting[0]
			far.commitNext()
			laptop := f.leave("camp")
			laptop.answer("b:1", wants("C60-120").of("d:1").from(ben))
			camp.takes(laptop.commitNext())
			camp.lists(ana, "d:1 pending >A60-120")
			camp.hears(book)
			camp.lists(ana, "d:1 gained >A60-120")
		},
		"the receipt of a mark, under a pending copy of the book": func(f *fire) {
			f.do("b:1", wants("A60-120").from(ben), "booked A60-120")
			camp := f.leave("camp")
			camp.pends("a:1", wants("A60-120"))
			camp.send("a:2", acknowledging(changesOf(camp.view, ana)[0]), "applied")
			camp.takes(camp.commitNext())
			camp.lists(ana)
			camp.hears(f.leave("far").pends("a:1", wants("A60-120")))
			camp.takes(camp.commitNext())
			camp.lists(ana, "a:1 lost >")
		},
		"the receipt of a pending cancel, over another name's book": func(f *fire) {
			camp, laptop := f.leave("camp"), f.leave("camp")
			camp.send("b:1", wants("A60-120").from(ben), "booked A60-120")
			laptop.pends("a:1", Request{Op: Cancel, By: ana, Booking: "b:1"})
			camp.takes(laptop.commitNext())
			camp.lists(ana, "b:1 lost >")
		},
		"the receipt of a cancel, whose retry has replaced a pending amend": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			camp, laptop, cancel := f.leave("camp"), f.leave("camp"), Request{Op: Cancel, By: ana, Booking: "a:1"}
			laptop.send("a:2", cancel, "applied")
			camp.pends("a:3", wants("B60-120").of("a:1"))
			camp.send("a:2", cancel, "applied")
			camp.lists(ana)
			camp.takes(laptop.commitNext())
			camp.lists(ana, "a:1 cancelled >")
		},
		"the receipt of a book, whose retry was answered with other slots": func(f *fire) {
			camp, laptop := f.leave("camp"), f.leave("camp")
			laptop.send("a:1", wants("AB60-120"), "booked A60-120")
			camp.send("b:1", wants("A60-120").from(ben), "booked A60-120")
			camp.send("a:1", wants("AB60-120"), "booked B60-120")
			camp.takes(laptop.commitNext())
			camp.lists(ana, "a:1 pending B60-120>A60-120")
		},
		"the receipt of a pending copy, where no copy has come": func(f *fire) {
			camp, laptop := f.leave("camp"), f.leave("camp")
			f.do("a:1", wants("A60-120"), "booked A60-120")
			laptop.pends("a:1", wants("A60-120"))
			equal(f.T, "the result is shown", camp.takes(laptop.commitNext()), false)
			camp.view.ShowCopy()
			camp.lists(ana, "a:1 amended A60-120>A60-120")
		},
	})
}

func TestAReceiptDoesNotUndoADispatchersCancelOfALostBook(t *testing.T) {
	f := newFire(t)
	camp, far := f.leave("camp"), f.leave("far")
	far.send("a:1", wants("A60-120"), "booked A60-120")
	camp.send("b:1", wants("A60-120").from(ben), "booked A60-120")
	camp.hears(far.waiting[0])
	camp.send("d:1", Request{Op: Cancel, By: dispatcher, Booking: "a:1"}, "applied")
	camp.takes(camp.commitNext())
	camp.takes(far.commitNext())
	camp.send("a:2", wants("B60-120").of("a:1"), "rejected unknown_booking")
}

// The office has moved a booking, and the camp knows only that a receipt has taken its slot.
func TestWritesAboutADisplacedBookingAreNotFaulty(t *testing.T) {
	f := newFire(t)
	f.do("a:1", wants("A60-120"), "booked A60-120")
	camp := f.leave("camp")
	f.do("d:1", wants("B60-120").of("a:1").from(dispatcher), "booked B60-120")
	laptop := f.leave("camp")
	laptop.send("b:1", wants("A60-120").from(ben), "booked A60-120")
	camp.takes(laptop.commitNext())
	camp.lists(ana, "a:1 pending A60-120>")

	camp.send("a:2", acknowledging(changesOf(camp.view, ana)[0]), "applied")
	camp.lists(ana, "a:1 pending A60-120>") // or else she would never hear the outcome
	camp.send("a:3", Request{Op: Amend, By: ana, Booking: "a:1", Keep: true, Sets: CrewPart, Crew: "H7"}, "pending")
	camp.send("a:4", Request{Op: Release, By: ana, Booking: "a:1", At: 90}, "pending")
	camp.returns("applied", "booked B60-120", "applied B60-90")
}

func TestAReceiptThatTakesBackAnEditKeepsTheTentativeEditBelowIt(t *testing.T) {
	f := newFire(t)
	f.do("a:1", wants("A60-120"), "booked A60-120")
	camp, laptop := f.leave("camp"), f.leave("camp")
	f.do("b:1", wants("C60-120").from(ben), "booked C60-120")
	camp.send("a:2", wants("B60-120").of("a:1"), "booked B60-120")
	laptop.send("a:3", wants("C60-120").of("a:1"), "booked C60-120")
	camp.hears(laptop.waiting[0])
	equal(t, "the rejection is shown without a new replay", camp.takes(laptop.commitNext()), false)
}

func TestAReceiptDropsNoTentativeEditFromUnderItsOwnRow(t *testing.T) {
	fireStories(t, map[string]func(f *fire){
		"an amend that has passed a new label": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			camp, laptop := f.leave("camp"), f.leave("camp")
			camp.answer("a:2", Request{Op: Amend, By: ana, Booking: "a:1", Sets: CrewPart, Crew: "Engine 9"})
			laptop.send("a:3", wants("C60-120").of("a:1"), "booked C60-120")
			camp.hears(laptop.waiting[0])
			equal(f.T, "it is shown without a new replay", camp.takes(laptop.commitNext()), false)
		},
		"the second of two rejected amends": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			camp, laptop := f.leave("camp"), f.leave("camp")
			f.do("b:1", wants("C60-240").from(ben), "booked C60-240")
			camp.send("a:2", wants("B60-120").of("a:1"), "booked B60-120")
			laptop.send("a:3", wants("C60-120").of("a:1"), "booked C60-120")
			laptop.send("a:4", wants("C180-240").of("a:1"), "booked C180-240")
			camp.hears(laptop.waiting[0])
			camp.hears(laptop.waiting[1])
			equal(f.T, "the first is shown", camp.takes(laptop.commitNext()), true)
			equal(f.T, "the second is shown without a new replay", camp.takes(laptop.commitNext()), false)
		},
	})
}

func TestNoLaterReceiptDropsATentativeEditFromUnderACommittedWrite(t *testing.T) {
	fireStories(t, map[string]func(f *fire){
		"a divert that has found nothing to take": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			camp, laptop := f.leave("camp"), f.leave("camp")
			camp.send("a:2", wants("B60-120").of("a:1"), "booked B60-120")
			laptop.send("d:1", wants("B60-120").from(dispatcher).with(func(r *Request) { r.Divert = []string{"a:1"} }), "booked B60-120")
			camp.hears(laptop.waiting[0])
			equal(f.T, "it is shown without a new replay", camp.takes(laptop.commitNext()), false)
		},
		"a second copy that has been executed": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			camp, laptop := f.leave("camp"), f.leave("camp")
			camp.answer("a:2", Request{Op: Amend, By: ana, Booking: "a:1", Sets: CrewPart, Crew: "Engine 9"})
			f.do("phone:1", wants("C60-120").of("a:1"), "booked C60-120")
			laptop.send("phone:1", wants("C60-120").of("a:1"), "booked C60-120")
			laptop.send("b:1", wants("B60-120").of("a:1").from(ben), "rejected not_owner")
			camp.hears(laptop.waiting[0])
			second := laptop.commitNext()
			equal(f.T, "the copy is shown", camp.takes(second), false)
			camp.view.MarkUnshown(second.ID, uint64(second.Commit))
			equal(f.T, "the row is shown without a new replay", camp.takes(laptop.commitNext()), false)
		},
	})
}

func TestARetryWhoseFirstAnswerHasComeInAReceiptIsNeverPast(t *testing.T) {
	f := newFire(t)
	f.do("a:1", wants("A60-180"), "booked A60-180")
	camp, laptop, shorter := f.leave("camp"), f.leave("camp"), wants("A60-120").of("a:1")
	f.do("a:2", shorter, "booked A60-120")
	laptop.pends("phone:1", Request{Op: Release, By: ana, Booking: "a:1", At: 90, IfVersion: "a:1"})
	camp.takes(laptop.commitNext())
	camp.pends("a:2", shorter)
	list := listOf(camp.view, state.Filter{Window: schema.Window{End: schema.MinuteMax}}, 150)
	equal(t, "a change that is not past", len(list) == 1 && !list[0].Past, true)
}

func TestTheReceiptOfALostBookUndoesNoWaitingHandover(t *testing.T) {
	f := newFire(t)
	far := f.leave("camp")
	far.send("d:1", wants("A60-120").from(dispatcher), "booked A60-120")
	far.send("d:2", Request{Op: Amend, By: dispatcher, Booking: "d:1", For: ana.Name}, "booked A60-120")
	f.do("b:1", wants("A60-120").from(ben), "booked A60-120")
	camp := f.leave("camp")
	camp.hears(far.waiting[0])
	camp.hears(far.waiting[1])
	equal(t, "it is shown without a new replay", camp.takes(far.commitNext()), false)
	row, _ := camp.view.Row("d:1")
	equal(t, "the owner", row.Owner, ana.Name)
}

func TestTheReceiptOfARejectedCorrectionListsNoRequestTwice(t *testing.T) {
	f := newFire(t)
	f.do("b:1", wants("A60-120").from(ben), "booked A60-120")
	f.do("a:1", wants("A60-120").numbered("E-7").in("Cedar"), "rejected held")
	f.do("a:2", wants("B60-120").numbered("E-7").in("Cedar"), "booked B60-120")
	camp := f.leave("camp")
	camp.send("d:1", correcting("a:2", "Pine"), "booked B60-120")
	f.do("hq:1", takingFrom("a:2", "B60-120"), "booked B60-120")
	equal(t, "it is shown without a new replay", camp.takes(camp.commitNext()), false)
}

func TestADuplicateThatWasExecutedHoldsUpNoReceiptOfALostBook(t *testing.T) {
	f := newFire(t)
	far, relabel := f.leave("camp"), Request{Op: Amend, By: ana, Booking: "a:1", Sets: CrewPart, Crew: "Engine 9"}
	far.send("a:1", wants("A60-120"), "booked A60-120")
	far.send("a:2", relabel, "booked A60-120")
	far.send("a:3", wants("B60-120").of("a:1").with(func(r *Request) { r.Keep = false }), "booked B60-120")
	f.do("b:1", wants("A60-120").from(ben), "booked A60-120")
	camp := f.leave("camp")
	f.do("a:2", relabel, "rejected not_arrived")
	equal(t, "the book is shown", camp.takes(far.commitNext()), true)
	copied := far.waiting[0]
	second := far.commitNext()
	equal(t, "the copy is shown", camp.takes(second), false)
	camp.hears(copied)
	camp.view.MarkUnshown(second.ID, uint64(second.Commit))
	row, _ := camp.view.Row("a:1")
	equal(t, "the crew that the copy leaves", row.Crew, "Engine 9")
	equal(t, "the next receipt is shown", camp.takes(far.commitNext()), true)
	row, _ = camp.view.Row("a:1")
	equal(t, "the crew", row.Crew, "")
}

func TestAReceiptFromAfterAMissingMoveListsNoRequestTwice(t *testing.T) {
	f := newFire(t)
	far := f.leave("camp")
	far.send("a:1", wants("A60-120").in("Cedar"), "booked A60-120")
	far.send("a:2", wants("B60-120").of("a:1"), "booked B60-120")
	f.do("b:1", wants("A60-120").from(ben), "booked A60-120")
	camp := f.leave("camp")
	camp.takes(far.commitNext())
	f.do("d:1", wants("B60-120").from(dispatcher).numbered("a:1").in("Pine").with(func(r *Request) { r.For = ana.Name }), "booked B60-120")
	equal(t, "the amend is shown", camp.takes(far.commitNext()), true)
	list, _ := camp.view.Unfilled(state.UnfilledFilter{}, 0, paging.Cursor{}, 9)
	if len(list) != 1 || list[0].Incident != "Pine" {
		t.Errorf("the view lists %+v", list)
	}
}

func TestAnOwnersEditLeavesTheNewsOfLabelsThatARevivalHasSet(t *testing.T) {
	f := newFire(t)
	camp := f.leave("camp")
	camp.send("a:1", wants("A60-120"), "booked A60-120")
	camp.send("d:1", wants("B60-120").from(dispatcher).with(func(r *Request) {
		r.Op, r.Booking, r.Keep, r.Sets, r.Crew = Amend, "a:1", true, CrewPart, "Engine 9"
	}), "booked B60-120")
	camp.send("a:2", wants("B60-180").with(func(r *Request) { r.Op, r.Booking = Amend, "a:1" }), "booked B60-180")
	f.do("b:1", wants("A60-120").from(ben), "booked A60-120")
	camp.returns("rejected held", "booked B60-120", "booked B60-180")
	equal(t, "the crew's changes", len(changesOf(f, ana)), 1)
}
