package booking

import (
	"fmt"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/state"
)

func TestOnlyWritesThatNameNothingMissingAreResendable(t *testing.T) {
	book := Request{Op: Book, Needs: []Need{{Resource: "T-14", Window: schema.Window{Start: 60, End: 120}}}}
	cancel := func(booking, version string) Request {
		return Request{Op: Cancel, Booking: booking, IfVersion: version}
	}
	var writes []*bayou.Write
	add := func(id string, r Request) {
		if r.By.Rights == 0 {
			r.By = schema.Author{Name: "e41", Rights: schema.Crew}
		}
		writes = append(writes, &bayou.Write{ID: id, Body: r.Encode()})
	}
	add("book", book)
	add("book", book)
	add("of-a-lost-book", cancel("lost", ""))
	add("of-a-lost-version", cancel("book", "lost"))
	add("of-the-book", cancel("book", "book"))
	add("plan", Request{Op: Plan, Conditions: []string{""}, Steps: []Step{{Request: book}}})
	add("of-its-step", cancel("plan.0", ""))
	add("plan-of-a-lost-book", Request{Op: Plan, Conditions: []string{""}, Steps: []Step{{Request: cancel("lost", "")}}})
	add("tokenless", Request{Op: Archive, Before: 1, By: schema.Author{Name: "server", Rights: schema.Admin}})

	var ids []string
	for _, w := range Resendable(state.New(), writes) {
		ids = append(ids, w.ID)
	}
	if got, want := fmt.Sprint(ids), "[book of-the-book plan of-its-step]"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestABookIsNotResentWithoutTheCancelThatFreedItsUnit(t *testing.T) {
	f := newFire(t)
	f.do("a:1", wants("A60-120"), "booked A60-120")
	camp := f.leave("camp")
	camp.send("a:2", ending("a:1", ana), "applied")
	camp.send("a:3", wants("A90-150"), "booked A90-150")
	camp.send("a:4", wants("B90-150"), "booked B90-150")
	f.do("b:1", wants("B60-120").from(ben), "booked B60-120") // a clash like any other
	resent := func(writes []*bayou.Write) (ids []string) {
		for _, w := range Resendable(f.Tables, writes) {
			ids = append(ids, w.ID)
		}
		return ids
	}
	equal(t, "without the cancel", resent(camp.waiting[1:]), []string{"a:4"})
	equal(t, "with it", resent(camp.waiting), []string{"a:2", "a:3", "a:4"})
}

func TestADispatchersBookIsResentThoughSheHasGivenItsUnitToAnotherCrew(t *testing.T) {
	f := newFire(t)
	camp := f.leave("camp")
	camp.send("hq:1", wants("A60-120").byDispatchFor(ana), "booked A60-120")
	f.do("desk:1", wants("A60-120").byDispatchFor(ben), "booked A60-120")
	equal(t, "the writes that go on", len(Resendable(f.Tables, camp.waiting)), 1)
}
