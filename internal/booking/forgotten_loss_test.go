package booking

import (
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/state"
)

func TestACampLetsAnAmendOutliveALostBookOfAnArchivedSeason(t *testing.T) {
	s := newTelling(t)
	rival, amend := asking("", "A", "A"), during(nextWeek, asking("a:1", "B", "B"))
	rival.By, amend.Keep = dispatcher, true
	s.write(s, "d:1", rival)
	equal(t, "the book", s.write(s, "a:1", asking("", "A", "A")).Outcome, state.Rejected)
	camp, waiting := s.forgetful(1000).Overlay(), s.accept("a:2", amend)
	outcomeIn := func(view state.Reader) state.Outcome {
		result, _ := s.rules.Decide(view, waiting)
		return state.OutcomeOf(result)
	}
	equal(t, "the amend at a voter", outcomeIn(s.Overlay()), state.Booked)
	equal(t, "the amend at a camp", outcomeIn(camp), state.Booked)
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
	ofCrew := state.Filter{Labels: state.Labels{Owner: ana.Name, Crew: "Engine 41"}, Window: state.Window{Start: 1000, End: state.MinuteMax}}
	for want, view := range map[state.ChangeKind]*state.Overlay{state.Lost: f.Overlay(), state.Archived: camp.Overlay()} {
		result, _ := f.rules.Decide(view, w)
		view.Apply(uint64(w.Stream), w.Seq, w.ID, result)
		equal(t, "the crew's changes of the kind "+want.String(), view.Changes(ofCrew, 0, state.Cursor{}, 0).Counts[want], 1)
	}
}
