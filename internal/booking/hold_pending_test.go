package booking

import (
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/schema"
)

// pend has the camp accept a write without an answer.
func (a *absence) pend(id string, r Request) {
	r.Site, r.Accepted = "camp", 1
	r.Pend(a.Tables)
	w := &bayou.Write{Name: next(a.view, 7), ID: id, Body: r.Encode()}
	result, _ := a.rules.Decide(a.view, w)
	a.view.Apply(7, w.Seq, id, result)
	a.backlog = append(a.backlog, w)
}

func TestAPendingWriteUsesItsSitesHoldAndTakesNoCoveredSlot(t *testing.T) {
	a := newAbsence(t)
	searching := wanting("C", 300)
	searching.Needs[0].Else = []Fallback{{Kind: "tender", WithinM: 1000}}
	a.pend("plain", wanting("A", 100))
	a.pend("fallback", wanting("C", 200, "B"))
	a.pend("search", searching)
	a.blind("beside", wanting("A", 200), "booked A, covered")
	a.blind("behind", wanting("B", 200), "booked B")
	a.blind("sought", wanting("A", 300), "booked A")
	a.engage(true)
	a.atOffice("hq:1", wanting("C", 200), "booked C")
	a.atOffice("hq:2", wanting("C", 300), "booked C")
	a.returns("booked A", "booked B", "booked A", "booked A", "rejected", "rejected")
}

func TestARefusalNamesTheUnitThatIsTaken(t *testing.T) {
	a := newAbsence(t)
	a.engage(true)
	a.atOffice("hq:1", wanting("C", 100), "booked C")
	a.view = a.Fork().Overlay()
	both := wanting("A", 100)
	both.Needs = append(both.Needs, wanting("C", 100).Needs...)
	a.blind("both", both, "rejected")
	e, _ := a.commit(t, a.backlog[0])
	res := decoded(t, e.result)
	equal(t, "the cause and the need", []any{res.Cause, res.Need}, []any{schema.CauseHeld, uint8(1)})
}

func TestAnUrgentWriteDoesNotPassACoverOfTheSlotThatItsTicketShows(t *testing.T) {
	a := newAbsence(t)
	a.blind("covered", wanting("A", 100), "booked A, covered")
	for start, queues := range map[schema.Minute]bool{100: true, 200: false} {
		r := wanting("A", start)
		r.Site, r.Accepted, r.Ticketed = "camp", 1, true
		r.Shown = Shown{Known: true, Slots: []schema.Slot{{Resource: "A", Window: r.Needs[0].Window}}}
		b := Backlog{Committed: a.Tables, Tentative: a.view, Whole: true, Writes: newPlainBacklog(), Index: new(BacklogIndex)}
		if _, why := a.rules.AsUrgent(&b, "h7:1", &r); (why != "") != queues {
			t.Errorf("for minute %d it queues because %q", start, why)
		}
	}
}

func TestAnUrgentWriteDoesNotPassACoverOfTimeThatWasGivenBackSince(t *testing.T) {
	a := newAbsence(t)
	long, short := wanting("A", 100, "C"), wanting("A", 100)
	long.Needs[0].End, short.Op, short.Booking = 300, Amend, "covered"
	a.blind("covered", long, "booked A, covered")
	a.blind("shortened", short, "booked A")
	waiting := newPlainBacklog()
	for _, w := range a.backlog {
		waiting.add(w.Stream, w.ID, w.Body)
	}
	index := new(BacklogIndex)
	queues := func(id, unit string, start schema.Minute) bool {
		r := wanting(unit, start)
		r.Site, r.Accepted = "camp", 1
		r.Shown = Shown{Known: true, Slots: []schema.Slot{{Resource: unit, Window: r.Needs[0].Window}}}
		b := Backlog{Committed: a.Tables, Tentative: a.view, Whole: true, Writes: waiting, Index: index}
		_, why := a.rules.AsUrgent(&b, id, &r)
		return why != ""
	}
	equal(t, "whether it queues for that time", queues("h7:1", "A", 200), true)
	equal(t, "for a later time", queues("h7:1", "A", 300), false)
	equal(t, "for another unit", queues("h7:1", "B", 200), false)
	equal(t, "as a copy of the covered write", queues("covered", "A", 200), false)
	waiting.final[7] = 1
	equal(t, "once the covered write is final", queues("h7:1", "A", 200), false)
}

func TestAnUrgentEditDoesNotPassAPlanThatTestsTheBooking(t *testing.T) {
	f := newFire(t)
	f.do("a:1", wants("A60-120"), "booked A60-120")
	f.do("a:2", wants("C60-120"), "booked C60-120")
	camp, waiting := f.leave("camp"), newPlainBacklog()
	camp.answer("p", planning("s:", when("stands('a:1')", wants("B60-120"))))
	waiting.add(camp.stream, "p", camp.waiting[0].Body)
	for _, c := range []struct {
		cancel Request
		queues bool
	}{{ending("a:1", ana), true}, {ending("a:2", ana), false}, {ending("a:1", dispatcher), true}} {
		b := Backlog{Committed: f.Tables, Tentative: camp.view, Whole: true, Writes: waiting, Index: new(BacklogIndex), Waiting: func(string) bool { return false }}
		if _, why := f.rules.AsUrgent(&b, "u:1", &c.cancel); (why != "") != c.queues {
			t.Errorf("the cancel of %s by %s queues because %q", c.cancel.Booking, c.cancel.By.Name, why)
		}
	}
}
