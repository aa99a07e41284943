package booking

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"emberline/internal/changes"
	"emberline/internal/schema"
	"emberline/internal/state"
	"emberline/internal/state/idfilter"
	"emberline/internal/state/paging"
	"emberline/internal/state/spill"
)

// forgetful archives the time before a minute, and returns the tables of a replica that starts from that base.
func (s telling) forgetful(before schema.Minute) *state.Tables {
	s.write(s, "archive:1", Request{Op: Archive, By: schema.Author{Name: "root", Rights: schema.Admin}, Before: before})
	var rows []string
	for _, row := range s.Detach().Condense() {
		rows = append(rows, string(row))
	}
	tables, err := state.LoadBase(slices.Values(rows), spill.Policy{})
	equal(s.T, "error", err, nil)
	return tables
}

// irrevocable is ana without a token. No revocation can list her edits again, so a base keeps nothing for those.
var irrevocable = schema.Author{Name: ana.Name, Rights: schema.Crew}

func TestARetryOfAForgottenWriteIsNotExecuted(t *testing.T) {
	s := newTelling(t)
	for i := range 20_000 { // which crowds the filter
		old := asking("", "C", "C")
		old.Needs[0].Window = schema.Window{Start: schema.Minute(1000 + i), End: schema.Minute(1001 + i)}
		old.Shown.Slots[0].Window = old.Needs[0].Window
		s.write(s, fmt.Sprint("old-", i), old)
	}
	open := func(booking, tender string) Request {
		r := asking(booking, tender, "")
		r.Needs[0].Window = schema.Window{Start: 50_000, End: 50_060}
		return r
	}
	recorded := func(r Request) Request {
		r.Shown = Shown{Known: true, Slots: []schema.Slot{{Resource: r.Needs[0].Resource, Window: r.Needs[0].Window}}}
		return r
	}
	for _, id := range []string{"gone", "gone:1"} {
		s.write(s, id, recorded(open("", "A")))
		s.write(s, "cancel-"+id, Request{Op: Cancel, By: irrevocable, Booking: id})
	}
	s.write(s, "live", recorded(open("", "A")))
	s.write(s, "earlier", recorded(open("live", "B")))
	s.write(s, "later", recorded(open("live", "C")))
	s.write(s, "put", putAt("A", 45, -121))
	s.write(s, "put-again", putAt("A", 46, -121))
	view := s.forgetful(40_000).Overlay()
	for id, r := range map[string]Request{"gone": open("", "A"), "gone:1": open("", "A"), "earlier": open("live", "B"), "put": putAt("A", 45, -121)} {
		takesEffect := func(e schema.Effect) bool { return isMain(e) }
		var res schema.Result
		result, _ := s.rules.Decide(view, s.accept(id, r))
		equal(t, id, []any{res.Decode(result), slices.ContainsFunc(res.Effects, takesEffect), MayRepeatArchived(view, id, res.Cause)}, []any{nil, false, true})
	}
	for _, id := range []string{"new", "gone:0", "gone:2"} {
		result, _ := s.rules.Decide(view, s.accept(id, open("", "A")))
		equal(t, id, schema.OutcomeOf(result), schema.Booked)
	}
}

func TestAChangeOfAForgottenBookingHasItsCrewAndItsTime(t *testing.T) {
	s := newTelling(t)
	gone := asking("", "B", "B")
	gone.Crew = "E41"
	s.write(s, "a:1", asking("", "A", "A"))
	s.write(s, "a:2", gone)
	s.write(s, "a:3", Request{Op: Cancel, By: ana, Booking: "a:2"})
	laptop := s.forgetful(1000)
	late := asking("a:2", "C", "C")
	late.Needs[0].Window = schema.Window{Start: 2000, End: 2060}
	late.Shown.Slots[0].Window = late.Needs[0].Window
	for id, r := range map[string]Request{"a:4": cancelling(schema.Applied), "a:5": late} {
		w := s.accept(id, r)
		result, _ := s.rules.Decide(s.Tables, w)
		s.commits++
		entry{w, result}.applyTo(s, s.Tables, s.commits)
		entry{w, result}.applyTo(s, laptop, s.commits)
	}
	list := listOf(laptop, state.Filter{Window: schema.Window{Start: 1000, End: schema.MinuteMax}}, 0)
	equal(t, "changes in open time", len(list), 1)
	equal(t, "crew", list[0].Crew, "E41")
}

func TestARetryOfAForgottenCancelIsTold(t *testing.T) {
	s := newTelling(t)
	s.write(s, "a:1", asking("", "A", "A"))
	s.write(s, "a:2", asking("a:1", "B", "B"))
	s.write(s, "a:3", cancelling(schema.Rejected))
	view, w := s.forgetful(10).Overlay(), s.accept("a:3", cancelling(schema.Applied))
	result, _ := s.rules.Decide(view, w)
	view.Apply(uint64(w.Stream), w.Seq, w.ID, result)
	if changes := anasChanges(view); len(changes) != 1 || changes[0].Kind != schema.Archived || len(changes[0].Mark.Slots) != 1 {
		t.Errorf("ana takes a:1 to be gone, the view has it booked, and the changes are %+v", changes)
	}
}

func TestAnAmendOfAForgottenBookingIsTold(t *testing.T) {
	s := newTelling(t)
	s.write(s, "a:1", asking("", "A", "A"))
	s.write(s, "retried:1", asking("", "C", "C"))
	laptop, retry := s.forgetful(1000), s.accept("retried:1", asking("", "C", "C"))
	entry{retry, s.rules.Repeat(s.Tables, retry, true, nil)}.applyTo(s, laptop, s.commits+1) // the id is taken there, but by nobody
	for booking, want := range map[string][]schema.ChangeKind{"a:1": {schema.Archived}, "retried:1": {schema.Archived}, "to-come:1": nil} {
		late := asking(booking, "B", "B")
		late.Needs[0].Window = schema.Window{Start: 2000, End: 2060}
		late.Shown.Slots[0].Window = late.Needs[0].Window
		view, w := laptop.Overlay(), s.accept("a:2", late)
		result, _ := s.rules.Decide(view, w)
		view.Apply(uint64(w.Stream), w.Seq, w.ID, result)
		var kinds []schema.ChangeKind
		for _, c := range listOf(view, state.Filter{Window: late.Needs[0].Window}, 0) {
			kinds = append(kinds, c.Kind)
		}
		equal(t, booking, kinds, want)
	}
}

// tentatively executes a write in a view, and returns its result.
func (s telling) tentatively(view *state.Overlay, id string, r Request) *schema.Result {
	w := s.accept(id, r)
	result, _ := s.rules.Decide(view, w)
	view.Apply(uint64(w.Stream), w.Seq, w.ID, result)
	var res schema.Result
	must(s.T, res.Decode(result))
	return &res
}

func TestABaseKeepsACancelThatCameAhead(t *testing.T) {
	s := newTelling(t)
	s.write(s, "a:2", Request{Op: Cancel, By: ana, Booking: "a:1"})
	s.write(s, "d:1", Request{Op: Cancel, By: dispatcher, Booking: "a:3"})
	s.write(s, "b:1", Request{Op: Cancel, By: crewNumber(2), Booking: "a:4"})
	view := s.forgetful(10).Overlay()
	for id, want := range map[string]schema.Cause{"a:1": schema.CauseCancelled, "a:3": schema.CauseCancelled, "a:4": schema.CauseNone} {
		equal(t, id, s.tentatively(view, id, asking("", "A", "A")).Cause, want)
		view.Reset()
	}
}

func TestABaseKeepsThatAnAmendCameAhead(t *testing.T) {
	s := newTelling(t)
	s.write(s, "a:2", asking("a:1", "B", "pending"))
	view := s.forgetful(10).Overlay()
	s.tentatively(view, "a:1", asking("", "A", "A"))
	equal(t, "changes", len(anasChanges(view)), 1)
}

// follow commits a write at the primary, as a retry if its id is taken, and applies the result at a laptop.
func (s telling) follow(laptop *state.Tables, id string, r Request) {
	w := s.accept(id, r)
	result := s.rules.Repeat(s.Tables, w, true, nil)
	if !s.Standing(id).Taken {
		result, _ = s.rules.Decide(s.Tables, w)
	}
	s.commits++
	entry{w, result}.applyTo(s, s.Tables, s.commits)
	entry{w, result}.applyTo(s, laptop, s.commits)
}

func ofEngine41(r Request) Request { r.Crew, r.Incident = "E41", "Cedar"; return r }

func TestTheChangeOfAForgottenBookingIsAsAtAVoter(t *testing.T) {
	pasts := map[string]func(s telling){
		"booked": func(s telling) { s.write(s, "a:1", ofEngine41(asking("", "A", "A"))) },
		"amended by another": func(s telling) {
			s.write(s, "a:1", ofEngine41(asking("", "A", "A")))
			s.dispatch("d:1", "a:1", "B")
		},
		"cancelled by another": func(s telling) {
			s.write(s, "a:1", ofEngine41(asking("", "A", "A")))
			s.write(s, "d:1", Request{Op: Cancel, By: dispatcher, Booking: "a:1"})
		},
		"diverted": func(s telling) {
			s.write(s, "a:1", ofEngine41(asking("", "A", "A")))
			divert := asking("", "A", "A")
			divert.By, divert.Divert = dispatcher, []string{"a:1"}
			s.write(s, "d:1", divert)
		},
		"lost": func(s telling) {
			s.dispatch("d:1", "", "A")
			s.write(s, "a:1", ofEngine41(asking("", "A", "A")))
		},
	}
	shifted := ofEngine41(during(nextWeek, asking("", "A", "A")))
	shifted.Needs[0].Window, shifted.Needs[0].Else = theHour, []Fallback{{Shift: int32(nextWeek.Start - theHour.Start)}}
	shifted.Shown.Slots[0].Choice = 1
	mark := aMark{Booking: "a:1", Owner: schema.NameHash(ana.Name), Slots: shifted.Shown.Slots}
	for name, past := range pasts {
		for id, late := range map[string]Request{
			"amend": during(nextWeek, asking("a:1", "C", "C")), "pending": during(nextWeek, asking("a:1", "C", "pending")),
			"a:1": shifted, "seen": {Op: Seen, By: ana, Marks: []aMark{mark}}, "cancel": {Op: Cancel, By: ana, Booking: "a:1"},
		} {
			s := newTelling(t)
			past(s)
			laptop := s.forgetful(1000)
			s.follow(laptop, id, late)
			cedar := state.Filter{Labels: schema.Labels{Crew: "E41", Incident: "Cedar"}, Window: schema.Window{End: schema.MinuteMax}}
			want := listOf(s, cedar, 0)
			for _, r := range []state.Reader{laptop, throughCheckpoint(t, laptop)} {
				got := listOf(r, cedar, 0)
				if name == "lost" && len(got) == 1 && len(want) == 1 {
					got[0].By = want[0].By // it is who has a slot in closed time
				}
				equal(t, name+", then "+id, got, want)
				b, recalled := r.Booking("a:1")
				if whole, _ := s.Booking("a:1"); recalled {
					equal(t, name+", then "+id+": the booking", b, whole)
				}
			}
			equal(t, name+", then "+id+": the sum", laptop.Sum(), s.Sum())
			if id != "cancel" && id != "a:1" || name == "booked" {
				equal(t, name+", then "+id+": changes", len(want), 1)
			}
		}
	}
}

func TestASeenOfManyForgottenBookingsFitsInAResult(t *testing.T) {
	s, seen := newTelling(t), Request{Op: Seen, By: ana}
	for i := schema.Minute(0); len(seen.Marks) == 0 || seen.Validate() == nil; i++ {
		id, book := fmt.Sprint("a:", i), during(schema.Window{Start: i, End: i + 1}, asking("", "A", "A"))
		book.Crew = strings.Repeat("c", LabelMax)
		s.write(s, id, book)
		seen.Marks = append(seen.Marks, aMark{Booking: id, Owner: schema.NameHash(ana.Name), Slots: []schema.Slot{{Resource: "B", Window: nextWeek}}})
	}
	seen.Marks = seen.Marks[:len(seen.Marks)-1]
	laptop := s.forgetful(1000)
	s.follow(laptop, "seen", seen)
	crew := state.Filter{Labels: schema.Labels{Crew: strings.Repeat("c", LabelMax)}, Window: nextWeek}
	got, want := listOf(laptop, crew, 0), listOf(s, crew, 0)
	equal(t, "changes", []int{len(got), len(want)}, []int{len(seen.Marks), len(seen.Marks)})
	unrecalled := 0
	for _, w := range want {
		c := got[slices.IndexFunc(got, func(c listed) bool { return c.Mark.Booking == w.Mark.Booking })]
		if c.Kind == schema.Archived {
			w, unrecalled = asArchived(w), unrecalled+1
		}
		equal(t, "change", c, w)
	}
	equal(t, "some are recalled, and some not", 0 < unrecalled && unrecalled < len(want), true)
	equal(t, "counted", throughCheckpoint(t, laptop).Changes(crew, 0, paging.Cursor{}, 0).Counts[schema.Archived], unrecalled)
}

// asArchived takes from a voter's change all that rests on its booking, which was never amended.
func asArchived(c listed) listed {
	c.Kind, c.Cause, c.By, c.Crew, c.Incident = schema.Archived, schema.CauseArchived, "", "", ""
	c.Now, c.Mark.Slots, c.Mark.Forgotten = nil, nil, true
	return c
}

// In each case ana was answered with a slot next week, in a copy that waits at a camp with a base.
func TestACampTellsOfALostSlotUnderAForgottenID(t *testing.T) {
	book, amend := ofEngine41(during(nextWeek, asking("", "C", "C"))), during(nextWeek, asking("a:1", "C", "C"))
	for _, c := range []struct {
		id, booking string
		Request
	}{{"a:2", "a:1", amend}, {"a:3", "a:3", book}, {"a:4", "a:1", amend}} {
		s := newTelling(t)
		s.write(s, "a:1", ofEngine41(asking("", "A", "A")))
		other := during(nextWeek, asking("", "C", "C"))
		other.By = dispatcher
		s.write(s, "d:1", other)
		s.write(s, "a:2", during(nextWeek, asking("a:1", "C", "rejected")))
		s.write(s, "a:3", ofEngine41(during(nextWeek, asking("", "C", "rejected"))))
		s.write(s, "b:2", ending("a:3", ana)) // or a base would keep it, as an unfilled request
		view := s.forgetful(1000).Overlay()
		s.tentatively(view, "a:0", cancelling(schema.Applied)) // which takes the id for one that is yet to come
		s.tentatively(view, c.id, c.Request)
		for _, labels := range []schema.Labels{{Owner: ana.Name}, {Crew: "E41"}, {Incident: "Cedar"}} {
			changes := listOf(view, state.Filter{Labels: labels, Window: nextWeek}, 0)
			if !slices.ContainsFunc(changes, func(l listed) bool { return l.Booking == c.booking && l.Kind == schema.Archived }) {
				t.Errorf("after %s, the changes of %+v are %+v", c.id, labels, changes)
			}
		}
	}
}

func TestADispatcherLosesOnlyItsOwnForgottenBooking(t *testing.T) {
	for booking, want := range map[string]int{"a:1": 0, "d:1": 1} {
		for _, shown := range []string{"C", "pending"} {
			s := newTelling(t)
			s.write(s, "a:1", asking("", "A", "A"))
			s.dispatch("d:1", "", "B")
			amend := during(nextWeek, asking(booking, "C", ""))
			amend.By = dispatcher
			amend.Shown = during(nextWeek, asking(booking, "C", shown)).Shown
			view := s.forgetful(1000).Overlay()
			s.tentatively(view, "d:2", amend)
			equal(t, "changes of "+booking, len(listOf(view, state.Filter{Window: nextWeek}, 0)), want)
		}
	}
}

// Only the commit brings a forgotten booking back. Until then nothing at the camp says how it stands.
func TestTheTentativeChangeOfAForgottenBookingSaysThatItIsArchived(t *testing.T) {
	s := newTelling(t)
	s.write(s, "a:1", ofEngine41(asking("", "A", "A")))
	laptop, amend := s.forgetful(1000), during(nextWeek, asking("a:1", "C", "C"))
	camp, voter := laptop.Overlay(), s.Overlay()
	for _, view := range []*state.Overlay{camp, voter} {
		s.tentatively(view, "a:2", amend)
	}
	for _, w := range []schema.Window{nextWeek, {Start: 1000, End: 1001}} {
		f := state.Filter{Labels: schema.Labels{Crew: "E41"}, Window: w}
		got := camp.Changes(f, 0, paging.Cursor{}, 10)
		equal(t, "changes", listOf(camp, f, 0), []listed{asArchived(listOf(voter, f, 0)[0])})
		equal(t, "counts", got.Counts, [schema.ChangeKinds]int{schema.Archived: 1})
	}
	s.follow(laptop, "a:2", amend)
	equal(t, "changes once it has committed", changesFrom(laptop, 0), changesFrom(s.Tables, 0))
}

// The base has kept the notice of a book that was turned away, and so knows that it had no crew.
func TestACampListsNoCommittedChangeUnderAnotherCrew(t *testing.T) {
	s := ownedByAnother(t)
	s.write(s, "a.x:2", during(nextWeek, asking("", "A", "A")))
	laptop, crew := s.forgetful(1000), state.Filter{Labels: schema.Labels{Crew: "E41"}, Window: nextWeek}
	equal(t, "changes, and those of the crew", []int{len(changesFrom(laptop, 0)), len(listOf(laptop, crew, 0))}, []int{1, 0})
}

func TestAnothersCopyUnderAForgottenIDHidesNoChange(t *testing.T) {
	s := newTelling(t)
	s.write(s, "a:1", asking("", "A", "A"))
	view, other := s.forgetful(1000).Overlay(), asking("", "B", "pending")
	other.By = dispatcher
	s.tentatively(view, "a:1", other)
	s.tentatively(view, "a:2", during(nextWeek, asking("a:1", "C", "C")))
	equal(t, "changes", len(changesFrom(view, nextWeek.Start)), 1)
}

func TestARetryIsLaterThanAForgottenWriteThatWasAcknowledged(t *testing.T) {
	s := newTelling(t)
	s.write(s, "a:1", asking("", "A", "A"))
	s.dispatch("d:1", "a:1", "B")
	mark, laptop := anasChanges(s.Tables)[0].Mark, s.forgetful(1000)
	s.follow(laptop, "a:2", Request{Op: Seen, By: ana, Marks: []aMark{mark}})
	s.follow(laptop, "a:3", during(nextWeek, asking("a:1", "C", "rejected")))
	view, w := laptop.Overlay(), s.accept("a:3", during(nextWeek, asking("a:1", "C", "C")))
	view.Apply(uint64(w.Stream), w.Seq, w.ID, s.rules.Repeat(view, w, true, nil))
	equal(t, "changes", len(changesFrom(view, nextWeek.Start)), 1)
}

func TestABaseKeepsEveryAmendThatCameAhead(t *testing.T) {
	s := newTelling(t)
	s.write(s, "a:2", asking("a:1", "B", "pending"))
	for i := range 5000 {
		s.write(s, fmt.Sprint("b:", i+1), asking(fmt.Sprint("mistyped-", i), "B", "pending"))
	}
	view := s.forgetful(10).Overlay()
	s.tentatively(view, "a:1", asking("", "A", "A"))
	equal(t, "changes", len(anasChanges(view)), 1)
}

func TestABaseKeepsThatAWriteWasTurnedAway(t *testing.T) {
	s := ownedByAnother(t)
	s.write(s, "a.x:2", ofEngine41(asking("", "A", "A")))
	commit := uint64(s.commits)
	view := s.forgetful(1000).Overlay()
	equal(t, "its commit", view.TurnedAway("a.x:2", ana.Name), commit)
	s.tentatively(view, "a.y:1", during(nextWeek, asking("a.x:2", "B", "B")))
	crew := state.Filter{Labels: schema.Labels{Crew: "E41"}, Window: nextWeek}
	equal(t, "the crew's changes after its amend", len(listOf(view, crew, 0)), 1)
}

// Where the filter is crowded, only its closed time shows that a book may have been forgotten.
func TestARevocationDoesNotMakeAForgottenWriteARejectedOne(t *testing.T) {
	s := newTelling(t)
	book := func(i schema.Minute) Request {
		return during(schema.Window{Start: i, End: i + 1}, asking("", "A", "A"))
	}
	for i := range schema.Minute(9000) {
		s.write(s, fmt.Sprint("uuid-", i), book(i))
	}
	s.write(s, "root:1", Request{Op: Revoke, By: schema.Author{Name: "root", Rights: schema.Admin}, Revocation: schema.Revocation{Name: ana.Name, Before: 1 << 31}})
	view := s.forgetful(9000).Overlay()
	equal(t, "the sketch, and the bar", []any{view.Forgot("uuid-7"), view.Bars(&ana)}, []any{idfilter.Maybe, schema.CauseTokenRevoked})
	equal(t, "taken for a retry", MayRepeatArchived(view, "uuid-7", s.tentatively(view, "uuid-7", book(7)).Cause), true)
}

// The crowded filter matches a booking that the camp has kept. A result from after the next archive recalls it as it is by then.
func TestAReceiptRecallsNoChangeOntoAnOlderBooking(t *testing.T) {
	s := newTelling(t)
	for i := range schema.Minute(60_000) {
		s.write(s, fmt.Sprint("uuid-", i), during(schema.Window{Start: i, End: i + 1}, asking("", "C", "C")))
	}
	open := schema.Window{Start: 70_000, End: 70_060}
	divert := during(open, asking("", "A", "A"))
	divert.By, divert.Divert = dispatcher, []string{"a:1"}
	s.write(s, "a:1", during(open, asking("", "A", "A")))
	s.write(s, "diverting", divert)
	s.see(changesFrom(s.Tables, open.Start)[0].Mark)
	view := s.forgetful(60_000).Overlay()
	equal(t, "the sketch", view.Forgot("diverting"), idfilter.Maybe)

	amend := during(open, asking("diverting", "B", "pending"))
	amend.By = dispatcher
	s.write(s, "d:1", amend)
	s.write(s, "archive:2", Request{Op: Archive, By: schema.Author{Name: "root", Rights: schema.Admin}, Before: 80_000})
	e, _ := s.commit(s, s.accept("a:2", during(open, asking("a:1", "B", "B"))))
	equal(t, "shown", view.ApplyEarly(uint64(s.commits), uint64(e.Stream), e.Seq, e.ID, e.result), true)
	theirs := state.Filter{Labels: schema.Labels{Owner: dispatcher.Name}, Window: open}
	equal(t, "changes of the diverting booking", listOf(view, theirs, 0), []listed(nil))
}

// The first copy took ana's slot of next week, but its answer was lost. The other waits at a camp that has forgotten both.
func TestACampTellsOfTheRefusedRetryOfAForgottenEdit(t *testing.T) {
	for name, copies := range map[string][2]Request{
		"amend":         {asking("a:1", "B", "B"), asking("a:1", "B", "rejected")},
		"pending amend": {asking("a:1", "B", "B"), asking("a:1", "B", "pending")},
		"cancel":        {cancelling(schema.Applied), cancelling(schema.Rejected)},
	} {
		for _, by := range []schema.Author{irrevocable, dispatcher} {
			s := newTelling(t)
			s.write(s, "a:1", during(nextWeek, asking("", "A", "A")))
			copies[0].By, copies[1].By = by, by
			retry, shown := copies[1], copies[1].Shown
			retry.Shown = Shown{}
			retry.Shown = shown
			if s.write(s, "e:2", copies[0]); by == dispatcher {
				s.write(s, "a:3", Request{Op: Seen, By: irrevocable, Marks: []aMark{changesFrom(s.Tables, 0)[0].Mark}})
			}
			camp, voter, w := s.forgetful(1000).Overlay(), s.Overlay(), s.accept("e:2", retry)
			voter.Apply(uint64(w.Stream), w.Seq, w.ID, s.rules.Repeat(voter, w, true, nil))
			s.tentatively(camp, "e:2", retry)
			count := func(r state.Reader) int {
				return len(listOf(r, state.Filter{Window: nextWeek}, 0))
			}
			if want := count(voter); count(camp) != want || (want == 1) != (by == irrevocable) {
				t.Errorf("after the %s of %s, the camp has %d changes next week, and a voter %d", name, by.Name, count(camp), want)
			}
		}
	}
}

func TestACampTellsOfAnAmendOfAForgottenBookingThatWasPendingTwice(t *testing.T) {
	s := newTelling(t)
	s.write(s, "a:1", asking("", "A", "A"))
	laptop, amend := s.forgetful(1000), asking("a:1", "B", "pending")
	s.follow(laptop, "a:1", asking("", "A", "A")) // the id is taken there, but by nobody
	for _, view := range []*state.Overlay{s.Overlay(), laptop.Overlay()} {
		s.tentatively(view, "a:2", amend)
		w := s.accept("a:2", amend)
		view.Apply(uint64(w.Stream), w.Seq, w.ID, s.rules.Repeat(view, w, true, nil))
		equal(t, fmt.Sprint("changes with the base ", view.Base()), len(changesFrom(view, nextWeek.Start)), 1)
	}
}

// The camp can't tell a retry from a different write under the same id, so it can't go by the labels of either.
func TestAnotherBookUnderAForgottenIDHidesNoChangeFromTheFirstOnesCrew(t *testing.T) {
	for _, standIn := range []bool{false, true} {
		s := newTelling(t)
		first, other := ofEngine41(asking("", "A", "A")), during(nextWeek, asking("", "B", "B"))
		other.Crew = "H7"
		s.write(s, "a:1", first)
		s.write(s, "d:1", Request{Op: Cancel, By: dispatcher, Booking: "a:1"})
		laptop := s.forgetful(1000)
		if standIn {
			first.By = dispatcher
			s.follow(laptop, "a:1", first)
		}
		for _, view := range []*state.Overlay{s.Overlay(), laptop.Overlay()} {
			if w := s.accept("a:1", other); view.Standing("a:1").Taken {
				view.Apply(uint64(w.Stream), w.Seq, w.ID, s.rules.Repeat(view, w, false, nil))
			} else {
				s.tentatively(view, "a:1", other)
			}
			crew := state.Filter{Labels: schema.Labels{Crew: "E41"}, Window: nextWeek}
			equal(t, fmt.Sprint("changes with the base ", view.Base()), len(listOf(view, crew, 0)), 1)
		}
	}
}

// In each story the book was for next week, and the change has no slot to say so.
func TestABaseKeepsAChangeWithoutSlots(t *testing.T) {
	for name, story := range map[string]func(s telling){
		"rejected": func(s telling) { s.write(s, "a:1", during(nextWeek, asking("", "X", "rejected"))) },
		"cancelled": func(s telling) {
			s.write(s, "a:1", during(nextWeek, asking("", "A", "A")))
			s.write(s, "a:2", cancelling(schema.Applied))
		},
	} {
		s := newTelling(t)
		story(s)
		s.write(s, "a:3", asking("a:1", "B", "pending"))
		want := changesFrom(s.Tables, 0)
		equal(t, name+": changes at a voter", len(want), 1)
		equal(t, name+": changes at a camp", changesFrom(s.forgetful(1000), 0), want)
	}
}

// The amend is accepted where that copy waits, and so must not record that the booking is another's.
func TestAnothersCopyUnderAForgottenIDDoesNotDisownAnAmend(t *testing.T) {
	s := newTelling(t)
	s.write(s, "a:1", asking("", "A", "A"))
	view, other := s.forgetful(1000).Overlay(), asking("", "B", "pending")
	other.By = dispatcher
	s.tentatively(view, "a:1", other)
	amend := during(nextWeek, asking("a:1", "C", ""))
	amend.Shown = Shown{Pending: true}
	s.tentatively(view, "a:2", amend)
	equal(t, "changes", len(changesFrom(view, nextWeek.Start)), 1)
}

// A voter rejects the cancel, and so takes the amend for one of ana's own that is lost. The camp can't tell.
func TestACampTellsOfAnAmendThatNamesACancelOfAForgottenBooking(t *testing.T) {
	s := newTelling(t)
	s.write(s, "a:1", asking("", "A", "A"))
	camp, voter := s.forgetful(1000).Overlay(), s.Overlay()
	for view, want := range map[*state.Overlay]schema.ChangeKind{camp: schema.Archived, voter: schema.Lost} {
		s.tentatively(view, "a:2", Request{Op: Cancel, By: ana, Booking: "a:1"})
		s.tentatively(view, "a:3", during(nextWeek, asking("a:2", "B", "pending")))
		equal(t, "changes", view.Changes(state.Filter{Window: nextWeek}, 0, paging.Cursor{}, 0).Counts[want], 1)
	}
}

// A camp that has forgotten whose an id is can give such a result to a dispatcher's amend, where a voter leaves no notice.
func TestAnothersWaitingNoticeLeavesAChangeCommitted(t *testing.T) {
	s := newTelling(t)
	s.dispatch("d:1", "", "A")
	s.write(s, "a:2", asking("", "A", "pending"))
	view := s.Overlay()
	view.Apply(77, 1, "d:2", (&schema.Result{Outcome: schema.Rejected, By: dispatcher.Name, Effects: []schema.Effect{
		{Kind: schema.PutNotice, Notice: schema.Notice{Booking: "a:2", Kind: schema.Lost, Cause: schema.CauseArchived}}}}).Encode())
	equal(t, "changes", anasChanges(view), anasChanges(s.Tables))
}

// In both stories a voter doubts what ana knows, by the order of writes that the camp has forgotten.
func TestACampDoubtsWhatAVoterDoes(t *testing.T) {
	compare := func(t *testing.T, camp, voter *state.Overlay) {
		if got, want := anasChanges(camp), anasChanges(voter); !reflect.DeepEqual(got, want) && (len(got) == 0 || got[0].Kind != schema.Archived) {
			t.Errorf("the camp lists %+v, and a voter %+v", got, want)
		}
	}
	t.Run("a retry leaves the change committed", func(t *testing.T) {
		s := newTelling(t)
		s.write(s, "a:1", asking("", "A", "A"))
		s.write(s, "a:3", asking("a:1", "X", "rejected"))
		s.write(s, "a:2", asking("a:1", "C", "pending"))
		laptop, w := s.forgetful(10), s.accept("a:3", asking("a:1", "X", "pending"))
		e := entry{w, s.rules.Repeat(s.Tables, w, true, nil)}
		s.commits++
		e.applyTo(s, s.Tables, s.commits)
		e.applyTo(s, laptop, s.commits)
		camp, voter, w := laptop.Overlay(), s.Overlay(), s.accept("a:2", asking("a:1", "C", "C"))
		for _, view := range []*state.Overlay{camp, voter} {
			view.Apply(uint64(w.Stream), w.Seq, w.ID, s.rules.Repeat(view, w, true, nil))
		}
		compare(t, camp, voter)
	})
	t.Run("a seen ends the change of a cancelled booking", func(t *testing.T) {
		s := newTelling(t)
		s.write(s, "a:1", asking("", "A", "A"))
		s.write(s, "d:1", Request{Op: Cancel, By: dispatcher, Booking: "a:1"})
		s.write(s, "a:4", Request{Op: Cancel, By: ana, Booking: "a:1"})
		laptop := s.forgetful(10)
		s.follow(laptop, "a:2", asking("a:1", "X", "rejected"))
		camp, voter, w := laptop.Overlay(), s.Overlay(), s.accept("a:2", asking("a:1", "X", "X"))
		mark := aMark{Booking: "a:1", Owner: schema.NameHash(ana.Name)}
		for _, view := range []*state.Overlay{camp, voter} {
			view.Apply(uint64(w.Stream), w.Seq, w.ID, s.rules.Repeat(view, w, true, nil))
			s.tentatively(view, "a:3", Request{Op: Seen, By: ana, Marks: []aMark{mark}})
		}
		compare(t, camp, voter)
	})
}

// Two books of different crews have lost one id to a forgotten write. The second still waits.
func TestAnArchivedChangeIsInTheListOfTheCrewThatAVoterGivesIt(t *testing.T) {
	s := newTelling(t)
	s.write(s, "a:1", asking("a:9", "B", "rejected"))
	laptop := s.forgetful(1000)
	first, second := ofEngine41(during(nextWeek, asking("", "A", "pending"))), during(nextWeek, asking("", "B", "pending"))
	second.Crew = "H7"
	w := s.accept("a:1", first)
	e := entry{w, s.rules.Repeat(s.Tables, w, false, nil)}
	s.commits++
	e.applyTo(s, s.Tables, s.commits)
	e.applyTo(s, laptop, s.commits)
	w = s.accept("a:1", second)
	for name, view := range map[string]*state.Overlay{"a voter": s.Overlay(), "the camp": laptop.Overlay()} {
		view.Apply(uint64(w.Stream), w.Seq, w.ID, s.rules.Repeat(view, w, true, nil))
		list := view.Changes(state.Filter{Labels: schema.Labels{Crew: second.Crew}, Window: nextWeek}, 0, paging.Cursor{}, 10)
		equal(t, "that crew's changes at "+name, len(list.Changes), 1)
	}
}

func TestTheLabelsOfBookingsThatACampHasDoNotMakeASeenTooLarge(t *testing.T) {
	s, seen := newTelling(t), Request{Op: Seen, By: ana}
	minute := func(m int) schema.Window { return schema.Window{Start: schema.Minute(m), End: schema.Minute(m + 1)} }
	for i := 0; len(seen.Marks) == 0 || seen.Validate() == nil; i++ {
		id, book := fmt.Sprint("a:", i), during(minute(100_000+i), asking("", "A", "pending"))
		book.Crew, book.Incident = "c", "i"
		s.write(s, id, book)
		seen.Marks = append(seen.Marks, aMark{Booking: id, Owner: schema.NameHash(ana.Name), Replaces: changes.Scope{Through: 1 << 20}})
	}
	seen.Marks = seen.Marks[:len(seen.Marks)-1]
	laptop := s.forgetful(800_000)
	for i, m := range seen.Marks {
		s.follow(laptop, fmt.Sprint("b:", i), during(minute(900_000+i), asking(m.Booking, "B", "B")))
	}
	var res schema.Result
	result, _ := s.rules.Decide(laptop.Overlay(), s.accept("seen", seen))
	equal(t, "error", res.Decode(result), nil)
	equal(t, "outcome", res.Outcome, schema.Applied)
}

// Ana's cancel came ahead of her book. A voter knows by its counter that the waiting amend is no later word.
func TestAWaitingAmendEndsNoDoubtAboutAForgottenBooking(t *testing.T) {
	s := newTelling(t)
	s.write(s, "a:3", Request{Op: Cancel, By: ana, Booking: "a:1"})
	s.write(s, "a:1", during(nextWeek, asking("", "A", "rejected")))
	camp, voter := s.forgetful(1000).Overlay(), s.Overlay()
	for view, want := range map[*state.Overlay]schema.ChangeKind{camp: schema.Archived, voter: schema.Lost} {
		v, book := sagaView{telling: s, view: view}, during(nextWeek, asking("", "A", "A"))
		v.push(sagaWrite{Write: s.accept("a:1", book)})
		v.push(sagaWrite{Write: s.accept("a:2", asking("a:1", "B", "B"))})
		equal(t, "changes that are "+want.String(), view.Changes(state.Filter{Window: nextWeek}, 0, paging.Cursor{}, 0).Counts[want], 1)
	}
}

// The result has brought back all that a voter goes by, so this needs no link.
func TestACampEndsACommittedChangeOfAForgottenBookingByItsMark(t *testing.T) {
	s := newTelling(t)
	s.write(s, "a:1", asking("", "A", "A"))
	laptop := s.forgetful(1000)
	s.follow(laptop, "a:2", during(nextWeek, asking("a:1", "B", "B")))
	view := laptop.Overlay()
	s.tentatively(view, "a:3", Request{Op: Seen, By: ana, Marks: []aMark{changesFrom(view, 0)[0].Mark}})
	equal(t, "changes", len(changesFrom(view, 0)), 0)
}

// Only a voter knows who has the archived slot that the rejected amend was shown.
func TestTheCauseOfAChangeDoesNotTurnOnAForgottenSlot(t *testing.T) {
	s := newTelling(t)
	s.dispatch("d:1", "", "B")
	s.write(s, "a:1", during(nextWeek, asking("", "A", "A")))
	s.write(s, "a:2", asking("a:1", "B", "B"))
	camp, voter := s.forgetful(1000).Overlay(), s.Overlay()
	for _, view := range []*state.Overlay{camp, voter} {
		s.tentatively(view, "a:3", during(nextWeek, asking("a:1", "C", "rejected")))
	}
	equal(t, "changes", changesFrom(camp, nextWeek.Start), changesFrom(voter, nextWeek.Start))
}

func TestARevocationAfterAnArchiveListsOpenTimeAtACampToo(t *testing.T) {
	thief := ana
	thief.Token = stolenToken
	for name, story := range map[string]struct {
		hide func(f *fire)
		open int
	}{
		"a cancel": {func(f *fire) {
			f.do("a:1", wants("A2000-2060"), "booked A2000-2060")
			f.do("thief:1", cancelOf("a:1").from(thief), "applied")
		}, 1},
		"a move into the time that is archived": {func(f *fire) {
			f.do("a:1", wants("A2000-2060"), "booked A2000-2060")
			f.do("thief:1", wants("A60-120").of("a:1").from(thief), "booked A60-120")
		}, 1},
		"both": {func(f *fire) {
			f.do("a:1", wants("A2000-2060"), "booked A2000-2060")
			f.do("thief:1", wants("A60-120").of("a:1").from(thief), "booked A60-120")
			f.do("thief:2", cancelOf("a:1").from(thief), "applied")
		}, 1},
		"the acknowledgement of a loss": {func(f *fire) {
			camp := f.leave("camp")
			camp.send("a:1", wants("A2000-2060"), "booked A2000-2060")
			f.do("b:1", wants("A2000-2060").from(ben), "booked A2000-2060")
			camp.returns("rejected held")
			f.acknowledges(thief)
		}, 1},
		"a cancel that has come ahead of the book": {func(f *fire) {
			camp := f.leave("camp")
			camp.send("a:1", wants("A2000-2060"), "booked A2000-2060")
			f.late("thief:1", cancelOf("a:1").from(thief).with(func(r *Request) { r.Replaces.Named = []schema.Position{positionOf(camp.waiting[0].Name)} }))
			camp.returns("rejected cancelled")
		}, 1},
		"a cancel of archived time": {func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			f.do("thief:1", cancelOf("a:1").from(thief), "applied")
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFire(t)
			story.hide(f)
			f.tells(ana)
			camp := f.forgetful(1000)
			w := f.accept("revoke:1", Request{Op: Revoke, By: schema.Author{Name: "root", Rights: schema.Admin}, Revocation: schema.Revocation{Token: stolenToken.ID}})
			result, _ := f.rules.Decide(f.Tables, w)
			open := state.Filter{Window: schema.Window{Start: 1000, End: schema.MinuteMax}}
			for _, s := range []*state.Tables{f.Tables, camp} {
				entry{w, result}.applyTo(t, s, f.commits+1)
				equal(t, "the changes in open time", len(listOf(s, open, 0)), story.open)
			}
			equal(t, "the camp's", listOf(camp, open, 0), listOf(f.Tables, open, 0))
			equal(t, "all of the voter's", len(anasChanges(f.Tables)), 1)
		})
	}
}

func TestACampListsAPendingEditWithoutATimeAsLongAsAVoterDoes(t *testing.T) {
	relabel := Request{Op: Amend, By: ana, Booking: "a:1", Sets: NotePart, Note: "east flank"}
	relabel.Shown.Pending = true
	edits := []Request{relabel, asking("a:1", "B", "pending"), asking("a:1", "B", "rejected"), asking("a:1", "B", "B"), cancelling(schema.Applied), {Op: Seen, By: ana}}
	listed := 0
	for story := range 2 * len(edits) * len(edits) * len(edits) {
		s := newTelling(t)
		s.write(s, "d:1", asking("", "A", "A").from(dispatcher))
		s.write(s, "a:1", asking("", "A", []string{"rejected", "A"}[story%2]).from(irrevocable))
		camp, voter := s.forgetful(1000).Overlay(), s.Overlay()
		for i, rest := 0, story/2; i < 3; i, rest = i+1, rest/len(edits) {
			edit := edits[rest%len(edits)]
			if changes := changesFrom(camp, 0); edit.Op == Seen && len(changes) == 0 {
				continue
			} else if edit.Op == Seen {
				edit.Marks = []aMark{changes[0].Mark}
			}
			edit.By = irrevocable
			edit.situate(camp, uint64(office))
			w := s.accept(fmt.Sprint("a:", 2+i), edit)
			w.Name = next(camp, w.Stream)
			for _, view := range []*state.Overlay{voter, camp} {
				result, _ := s.rules.Decide(view, w)
				view.Apply(uint64(w.Stream), w.Seq, w.ID, result)
			}
			want := len(changesFrom(voter, 2000))
			if listed += want; len(changesFrom(camp, 2000)) < want {
				t.Errorf("after edit %d of story %d, only the voter lists a change in open time", i, story)
			}
		}
	}
	equal(t, "the voter has listed some", listed > 0, true)
}

// A view takes any waiting write under a committed id for a duplicate, and a camp that has forgotten the id sees the conflict.
func TestAnEditUnderAnothersIDIsListedAlikeAsDuplicateAndConflict(t *testing.T) {
	id := "b" + schema.OwnerSeparator + ben.Name + ":1"
	s := newTelling(t)
	s.write(s, "a:1", asking("", "A", "A"))
	s.write(s, id, asking("", "C", "C").from(ben))
	w := s.accept(id, asking("a:1", "B", "B"))
	for _, same := range []bool{true, false} {
		view := s.Overlay()
		view.Apply(uint64(w.Stream), w.Seq, w.ID, s.rules.Repeat(view, w, same, nil))
		equal(t, "changes in all, and once its time is over", []int{len(changesFrom(view, 0)), len(changesFrom(view, 2000))}, []int{1, 0})
	}
}

func TestACancelUnderAnothersIDIsListedAlikeAsDuplicateAndConflict(t *testing.T) {
	id := "b" + schema.OwnerSeparator + ben.Name + ":1"
	s := newTelling(t)
	s.write(s, "a:1", asking("", "X", "rejected"))
	s.write(s, id, asking("", "C", "C").from(ben))
	w, listed := s.accept(id, cancelling(schema.Applied)), map[bool]int{}
	for _, same := range []bool{true, false} {
		view := s.Overlay()
		view.Apply(uint64(w.Stream), w.Seq, w.ID, s.rules.Repeat(view, w, same, nil))
		listed[same] = len(changesFrom(view, 0))
	}
	equal(t, "changes, by whether it is taken for a duplicate", listed, map[bool]int{true: 1, false: 1})
}

// A result with several rows is tried out before it is applied.
func TestACampAppliesAConflictOfSeveralRowsUnderAForgottenID(t *testing.T) {
	s := newTelling(t)
	s.write(s, "a:1", asking("", "A", "pending"))
	s.write(s, "a:2", asking("", "B", "pending"))
	s.write(s, "a:3", Request{Op: Cancel, By: irrevocable, Booking: "a:3"})
	seen := Request{Op: Seen, By: ana}
	for _, c := range anasChanges(s.Tables) {
		seen.Marks = append(seen.Marks, c.Mark)
	}
	laptop, w := s.forgetful(1000), s.accept("a:3", seen)
	e := entry{w, s.rules.Repeat(s.Tables, w, false, nil)}
	equal(t, "marks, and the outcome", []any{len(seen.Marks), schema.OutcomeOf(e.result)}, []any{2, schema.Conflict})
	e.applyTo(s, s.Tables, s.commits+1)
	e.applyTo(s, laptop, s.commits+1)
	equal(t, "sum", laptop.Sum(), s.Sum())
}
