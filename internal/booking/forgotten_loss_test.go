package booking

import (
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/state"
	"emberline/internal/state/paging"
)

func TestACampLetsAnAmendOutliveALostBookOfAnArchivedSeason(t *testing.T) {
	s := newTelling(t)
	rival, amend := asking("", "A", "A"), during(nextWeek, asking("a:1", "B", "B"))
	rival.By, amend.Keep = dispatcher, true
	s.write(s, "d:1", rival)
	equal(t, "the book", s.write(s, "a:1", asking("", "A", "A")).Outcome, schema.Rejected)
	camp, waiting := s.forgetful(1000).Overlay(), s.accept("a:2", amend)
	outcomeIn := func(view state.Reader) schema.Outcome {
		result, _ := s.rules.Decide(view, waiting)
		return schema.OutcomeOf(result)
	}
	equal(t, "the amend at a voter", outcomeIn(s.Overlay()), schema.Booked)
	equal(t, "the amend at a camp", outcomeIn(camp), schema.Booked)
}

// A result brings a forgotten row back with its owner's notice, but not with that of an earlier owner.
func TestACampCannotDescribeTheChangeOfAFormerOwner(t *testing.T) {
	f := newFire(t)
	f.do("a:1", wants("A60-120").from(irrevocable).with(func(r *Request) { r.Crew = "Engine 41" }), "booked A60-120")
	f.do("d:1", Request{Op: Amend, By: dispatcher, Booking: "a:1", For: ben.Name}, "booked A60-120")
	camp := f.forgetful(1000)
	pending := func(id string, r Request) *bayou.Write {
		r.Pend(f.Overlay())
		return f.accept(id, r)
	}
	w := pending("b:1", cancelOf("a:1").from(ben))
	result := f.pass(w).Encode()
	must(t, camp.Apply(uint64(f.commits), uint64(w.Stream), w.Seq, w.ID, result))
	_, back := camp.Row("a:1")
	equal(t, "the row is back", back, true)

	w = pending("a:2", wants("B2000-2060").of("a:1"))
	ofCrew := state.Filter{Labels: schema.Labels{Owner: ana.Name, Crew: "Engine 41"}, Window: schema.Window{Start: 1000, End: schema.MinuteMax}}
	for want, view := range map[schema.ChangeKind]*state.Overlay{schema.Lost: f.Overlay(), schema.Archived: camp.Overlay()} {
		result, _ := f.rules.Decide(view, w)
		view.Apply(uint64(w.Stream), w.Seq, w.ID, result)
		equal(t, "the crew's changes of the kind "+want.String(), view.Changes(ofCrew, 0, paging.Cursor{}, 0).Counts[want], 1)
	}
}

// A voter rejects the cancel, and has a change that names no time.
func TestACampListsACancelOfAForgottenBookingAsLongAsAVoterDoes(t *testing.T) {
	f := newFire(t)
	f.do("d:1", wants("A60-120").from(dispatcher).with(func(r *Request) { r.For = ana.Name }), "booked A60-120")
	stale := changesOf(f.Tables, ana)[0].Mark
	f.do("a:1", cancelOf("d:1").from(irrevocable), "applied")
	camp := f.leave("camp")
	camp.view = f.forgetful(1000).Overlay()
	camp.send("a:2", Request{Op: Seen, By: irrevocable, Marks: []aMark{stale}}, "applied")
	camp.send("a:3", Request{Op: Seen, By: irrevocable, Marks: []aMark{changesOf(camp.view, ana)[0].Mark}}, "applied")
	camp.send("a:4", cancelOf("d:1").from(irrevocable).with(func(r *Request) { r.IfVersion = "d:1" }), "pending")
	atCamp := changesFrom(camp.view, 2000)
	camp.returns("applied", "applied", "rejected changed")
	equal(t, "the changes in open time at the camp and at a voter", []int{len(atCamp), len(changesFrom(f.Tables, 2000))}, []int{1, 1})
}

func TestABookForAnotherUnderAForgottenIDIsListedForTheBookingsCrew(t *testing.T) {
	f := newFire(t)
	forCrew := func(crew, need string) Request {
		return wants(need).from(dispatcher).with(func(r *Request) { r.For, r.Crew = ana.Name, crew })
	}
	f.do("d:1", forCrew("Engine 41", "A60-120"), "booked A60-120")
	camp := f.leave("camp")
	camp.view = f.forgetful(1000).Overlay()
	camp.send("d:1", forCrew("Hotshots 7", "A2000-2060"), "pending")
	ofCrew := state.Filter{Labels: schema.Labels{Crew: "Engine 41"}, Window: schema.Window{Start: 1000, End: schema.MinuteMax}}
	equal(t, "the crew's changes at the camp", len(listOf(camp.view, ofCrew, 0)), 1)
}

// A retry that waits is given the book's own result, and that has a slot in open time.
func TestAPendingRetryOfABookThatWasMovedIntoArchivedTimeIsListed(t *testing.T) {
	f := newFire(t)
	book := wants("A2000-2060")
	f.do("a:1", book, "booked A2000-2060")
	f.do("a:2", wants("A60-120").of("a:1"), "booked A60-120")
	f.forgetful(1000)
	book.Pend(f.Overlay())
	equal(t, "the retry", f.pass(f.accept("a:1", book)).Outcome, schema.Duplicate)
	equal(t, "the changes in open time", len(changesFrom(f.Tables, 2000)), 1)
}

func TestACampLeavesToThePrimaryWhatTurnsOnAForgottenWrite(t *testing.T) {
	forgetful := func(f *fire) *desk {
		base := f.forgetful(1000)
		camp := f.leave("camp")
		camp.committed, camp.view = base, base.Overlay()
		return camp
	}
	fireStories(t, map[string]func(f *fire){
		"a plan that cancels an archived booking": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			camp := forgetful(f)
			plan := Request{Op: Plan, By: ana, Keep: true, Conditions: []string{"", ""}, Steps: []Step{
				{ID: "a:3", Request: cancelOf("a:1")}, {ID: "a:4", Request: wants("A2000-2060")},
				{ID: "a:5", Alternative: 1, Request: wants("B2000-2060")},
			}}
			camp.send("a:2", plan, "pending")
			_, guessed := camp.view.Booking("a:4")
			equal(f.T, "whether the camp shows an alternative", guessed, false)
			camp.lists(ana, "a:1 archived >", "a:4 archived >", "a:5 archived >")
			camp.commitNext()
			f.holds("a:5", "B2000-2060")
		},
		"a version that was a failed amend of a lost book": func(f *fire) {
			far := f.leave("far")
			far.send("a:1", wants("A2000-2060"), "booked A2000-2060")
			far.send("a:2", wants("A2000-2030").of("a:1"), "booked A2000-2030")
			f.do("b:1", wants("A2000-2060").from(ben), "booked A2000-2060")
			far.commitNext()
			far.commitNext()
			forgetful(f).send("a:3", wants("C2000-2060").of("a:1").with(func(r *Request) { r.IfVersion = "a:2" }), "pending")
		},
		"the version in a step that is not chosen": func(f *fire) {
			f.do("a:1", wants("A2000-2060"), "booked A2000-2060")
			f.do("a:2", wants("X2000-2060").of("a:1"), "rejected unknown_resource")
			camp := forgetful(f)
			camp.pends("a:3", Request{Op: Plan, By: ana, Conditions: []string{"", ""}, Steps: []Step{
				{ID: "a:4", Request: wants("B2000-2060")},
				{ID: "a:5", Alternative: 1, Request: wants("C2000-2060").of("a:1").with(func(r *Request) { r.IfVersion = "a:2" })},
			}})
			equal(f.T, "the kind of the change of a:1", changesOf(camp.view, ana)[0].Kind, schema.Archived)
		},
		"a request that is a forgotten book's id": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			forgetful(f).send("a:2", wants("B2000-2060").with(func(r *Request) { r.Number = "a:1" }), "pending")
		},
		"a version that was a failed amend": func(f *fire) {
			f.do("a:1", wants("A2000-2060"), "booked A2000-2060")
			f.do("b:1", wants("B2000-2060").from(ben), "booked B2000-2060")
			f.do("a:2", wants("B2000-2060").of("a:1"), "rejected held")
			camp := forgetful(f)
			camp.send("a:3", wants("C2000-2060").of("a:1").with(func(r *Request) { r.IfVersion = "a:2" }), "pending")
			camp.returns("booked C2000-2060")
		},
	})
}
