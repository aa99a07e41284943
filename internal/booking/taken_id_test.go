package booking

import "testing"

// A view runs any write whose id is taken as a duplicate, though it may be a different one.
func TestAViewTellsOfAWriteThatHasLostItsID(t *testing.T) {
	fireStories(t, map[string]func(f *fire){
		"a mark of other slots": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			camp, far := f.leave("camp"), f.leave("far")
			far.send("d:1", wants("B60-120").of("a:1").from(dispatcher), "booked B60-120")
			laptop := f.leave("camp")
			laptop.send("a:2", acknowledging(changesOf(far.view, ana)[0]), "applied")
			camp.send("a:2", wants("C60-120").from(ben), "booked C60-120")
			camp.hears(laptop.waiting[0])
			camp.lists(ana, "a:1 moved B60-120>A60-120")
		},
		"a second copy of a mark": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			f.do("d:1", wants("B60-120").of("a:1").from(dispatcher), "booked B60-120")
			camp, laptop := f.leave("camp"), f.leave("camp")
			seen := acknowledging(changesOf(camp.view, ana)[0])
			camp.send("a:2", seen, "applied")
			laptop.send("a:2", seen, "applied")
			camp.hears(laptop.waiting[0])
			camp.lists(ana)
		},
		"a book for another": func(f *fire) {
			camp, laptop := f.leave("camp"), f.leave("camp")
			laptop.send("d:1", wants("A60-120").from(dispatcher).with(func(r *Request) { r.For = ana.Name }), "booked A60-120")
			camp.send("d:1", wants("A60-120").from(ben), "booked A60-120")
			camp.hears(laptop.waiting[0])
			camp.lists(ana, "d:1 lost A60-120>")
		},
	})
}

func TestASecondConflictDoesNotReopenTheAnswerThatItShares(t *testing.T) {
	s := newTelling(t)
	s.write(s, "a:1", asking("", "A", "A"))
	s.write(s, "a:2", Request{Op: Cancel, By: ben, Booking: "b:1"})
	lose := func(r Request) entry {
		w := s.accept("a:2", r)
		s.commits++
		e := entry{w, s.rules.Repeat(s.Tables, w, false, nil)}
		e.applyTo(s, s.Tables, s.commits)
		return e
	}
	amend := asking("a:1", "B", "B")
	amend.AnswerOf = positionOf(lose(amend).Name)
	equal(t, "changes after the first copy", len(anasChanges(s.Tables)), 1)
	s.write(s, "a:3", asking("a:1", "C", "C"))
	equal(t, "changes after a later amend", len(anasChanges(s.Tables)), 0)
	lose(amend)
	equal(t, "changes after the second copy", len(anasChanges(s.Tables)), 0)
}
