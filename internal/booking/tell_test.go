package booking

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/changes"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state"
	"emberline/internal/state/paging"
)

// A telling is a primary with tenders A, B and C, whose writes all want the same hour.
type telling struct {
	*testing.T
	*primary
}

var theHour = schema.Window{Start: 60, End: 120}

func newTelling(t *testing.T) telling {
	s := telling{t, newPrimary()}
	for _, id := range []string{"A", "B", "C"} {
		s.write(t, "put:"+id, putAt(id, 44, -121))
	}
	return s
}

// asking returns a request of ana's for the first of some tenders that is free. It was shown one of
// them, or "rejected", "pending", or "" as at level 1.
func asking(booking, tenders, shown string) Request {
	r := Request{Op: Book, By: ana, Needs: []Need{{Resource: tenders[:1], Window: theHour}}}
	if booking != "" {
		r.Op, r.Booking = Amend, booking
	}
	for _, other := range tenders[1:] {
		r.Needs[0].Else = append(r.Needs[0].Else, Fallback{Resource: string(other)})
	}
	if r.Shown = (Shown{Known: shown != "" && shown != "pending", Pending: shown == "pending"}); len(shown) == 1 {
		r.Shown.Slots = []schema.Slot{{Resource: shown, Window: theHour, Choice: strings.Index(tenders, shown)}}
	}
	return r
}

// cancelling returns ana's cancel of a:1 as it was booked.
func cancelling(shown schema.Outcome) Request {
	return Request{Op: Cancel, By: ana, Booking: "a:1", IfVersion: "a:1", Copy: Copy{Shown: Shown{Known: shown == schema.Rejected}}}
}

func (s telling) dispatch(id, booking, tender string) {
	r := asking(booking, tender, tender)
	r.By = dispatcher
	s.write(s, id, r)
}

// retry commits a copy of a write that the office has, and answers as the request says.
func (s telling) retry(id string, r Request) {
	answer := schema.Result{Outcome: schema.Rejected}
	if r.Shown.granted(r.Op) {
		answer.Outcome = schema.Applied
		answer.Add(schema.PutBooking).SetRow(&schema.Row{ID: cmp.Or(r.Booking, id), Slots: r.Shown.Slots, Version: id}, id, ana.Name)
	}
	if !r.Shown.Pending {
		r.AnswerOf, _ = r.sameAnswer(s.Tables, id, &answer, nil)
	}
	s.at(office, id, r)
}

// late commits the next write of a dark laptop, whose view has the book and nothing since.
func (s telling) late(id string, r Request) *schema.Result {
	book, _ := s.Lookup(r.Booking)
	r.Replaces.Through = book.Commit
	return s.at(laptop, id, r)
}

type aMark = changes.AckToken

// A listed is a change with its mark.
type listed struct {
	state.Change
	Mark aMark
}

func listOf(r state.Reader, f state.Filter, now schema.Minute) (all []listed) {
	for _, c := range r.Changes(f, now, paging.Cursor{}, MarksMax).Changes {
		mark := changes.AckTokenOf(&c, 0)
		c.Answers, c.Head = nil, 0
		all = append(all, listed{c, mark})
	}
	return all
}

func anasChanges(r state.Reader) []listed {
	return listOf(r, state.Filter{Labels: schema.Labels{Owner: ana.Name}, Window: theHour}, 0)
}

// markAfter returns ana's mark in a tentative view with the laptop's next write.
func (s telling) markAfter(id string, r Request) aMark {
	o, w := s.Overlay(), &bayou.Write{Name: next(s, laptop), ID: id, Body: asAccepted(r)}
	result, _ := s.rules.Decide(o, w)
	o.Apply(uint64(w.Stream), w.Seq, id, result)
	return anasChanges(o)[0].Mark
}

func (s telling) see(m aMark) {
	r := Request{Op: Seen, By: ana, Marks: []aMark{m}}
	r.situate(s.Tables, uint64(office))
	s.write(s, fmt.Sprint("seen:", s.commits), r)
}

func (s telling) expect(want string) {
	s.Helper()
	var got []string
	for _, c := range anasChanges(s.Tables) {
		line := c.Kind.String() + " "
		for _, slots := range [][]schema.Slot{c.Was, {{Resource: ">"}}, c.Mark.Slots} {
			for _, slot := range slots {
				line += slot.Resource
			}
		}
		got = append(got, line+" "+c.Cause.String())
	}
	equal(s.T, "changes", strings.Join(got, "; "), want)
}

func TestChanges(t *testing.T) {
	byDispatcher := func(r Request) Request { r.By = dispatcher; return r }
	for name, story := range map[string]func(s telling){
		"there and back is no change": func(s telling) {
			s.write(s, "a:1", asking("", "A", "A"))
			s.dispatch("d:1", "a:1", "B")
			s.dispatch("d:2", "a:1", "C")
			s.expect("amended A>C edited")
			late := anasChanges(s.Tables)[0].Mark
			s.dispatch("d:3", "a:1", "A")
			s.expect("")
			s.see(late)
			s.expect("moved C>A undone")
		},
		"others can't edit away a result that the owner may have waited for": func(s telling) {
			s.write(s, "a:1", asking("", "AB", "B"))
			s.dispatch("d:1", "a:1", "C")
			s.dispatch("d:2", "a:1", "B")
			s.expect("amended B>B edited")
		},
		"an own edit ends a change, and outdates its mark": func(s telling) {
			s.write(s, "a:1", asking("", "AB", "B"))
			s.expect("moved B>A better_choice")
			old := anasChanges(s.Tables)[0].Mark
			s.write(s, "a:2", asking("a:1", "C", "C"))
			old.ReadAt = uint64(office)
			s.see(old)
			s.expect("")
			old.ReadAt = uint64(laptop) // which may have shown it after that answer
			s.see(old)
			s.expect("moved A>C undone")
		},
		"a seen before the edit that it names": func(s telling) {
			s.write(s, "a:1", asking("", "A", "A"))
			s.see(s.markAfter("d:1", byDispatcher(asking("a:1", "B", "B"))))
			s.expect("moved B>A undone")
			s.dispatch("d:1", "a:1", "B")
			s.expect("")
		},
		"a seen before its booking": func(s telling) {
			s.dispatch("d:1", "", "A")
			s.see(s.markAfter("a:1", asking("", "AB", "A")))
			s.expect("")
			s.dispatch("d:2", "", "B")
			s.late("a:1", asking("", "AB", "A"))
			s.expect("lost B> held")
		},
		"an amend that is rejected after all": func(s telling) {
			s.write(s, "a:1", asking("", "A", "A"))
			s.dispatch("d:1", "", "B")
			s.write(s, "a:2", asking("a:1", "B", "rejected"))
			s.expect("")
			s.write(s, "a:3", asking("a:1", "B", "B"))
			s.expect("moved B>A held")
		},
		"an earlier amend commits after a later one that is rejected": func(s telling) {
			s.write(s, "a:1", asking("", "A", "A"))
			s.dispatch("d:1", "", "C")
			later := asking("a:1", "C", "C")
			later.After = []bayou.Name{{Stream: 2, Seq: 1}}
			s.write(s, "a:3", later)
			s.late("a:2", asking("a:1", "B", "B"))
			s.expect("moved C>B held")
		},
		"a mark of an amend that commits after a later one": func(s telling) {
			s.write(s, "a:1", asking("", "A", "A"))
			s.dispatch("d:1", "", "B")
			s.dispatch("d:2", "", "C")
			earlier, later := asking("a:1", "B", "pending"), asking("a:1", "C", "C")
			old := s.markAfter("a:2", earlier)
			later.After = []bayou.Name{{Stream: 2, Seq: 1}}
			s.write(s, "a:3", later)
			s.late("a:2", earlier)
			s.see(old)
			s.expect("moved C>A held")
		},
		"the same, if that amend is booked": func(s telling) {
			s.write(s, "a:1", asking("", "A", "A"))
			s.dispatch("d:1", "", "C")
			earlier, later := asking("a:1", "B", "pending"), asking("a:1", "C", "C")
			old := s.markAfter("first-run:1", earlier)
			later.After = []bayou.Name{{Stream: 2, Seq: 1}}
			s.write(s, "second-run:1", later)
			s.late("first-run:1", earlier)
			s.see(old)
			s.expect("moved C>B was_pending")
		},
		"a seen that passes an earlier one": func(s telling) {
			s.write(s, "a:1", asking("", "A", "A"))
			s.dispatch("d:1", "a:1", "B")
			first := Request{Op: Seen, By: ana, Marks: []aMark{anasChanges(s.Tables)[0].Mark}}
			s.dispatch("d:2", "a:1", "C")
			s.see(s.markAfter("a:2", first))
			s.late("a:2", first)
			s.expect("")
		},
		"a pending amend that was sent again without its session commits first": func(s telling) {
			s.late("a:3", asking("a:1", "C", "pending"))
			s.write(s, "a:1", asking("", "A", "A"))
			s.write(s, "a:2", asking("a:1", "B", "B"))
			s.expect("amended B>B concurrent")
			s.at(office, "a:4", asking("a:1", "C", "C"), upTo(laptop, 1))
			s.expect("")
		},
		"a pending retry of an amend that came before its booking": func(s telling) {
			s.write(s, "a:2", asking("a:1", "B", "rejected"))
			s.write(s, "a:1", asking("", "A", "A"))
			s.expect("")
			s.retry("a:2", asking("a:1", "B", "pending"))
			s.expect("amended A>A retried")
			s.see(anasChanges(s.Tables)[0].Mark)
			s.expect("")
		},
		"a rejection after pending": func(s telling) {
			s.dispatch("d:1", "", "A")
			s.write(s, "a:1", asking("", "A", "pending"))
			s.expect("lost > held")
			s.write(s, "a:2", Request{Op: Cancel, Booking: "a:1", By: ana})
			s.expect("")
		},
		"a retry that was shown something else": func(s telling) {
			s.write(s, "a:1", asking("", "AB", "A"))
			s.retry("a:1", asking("", "AB", "A"))
			s.expect("")
			s.retry("a:1", asking("", "AB", "B"))
			s.expect("moved B>A retried")
			s.see(anasChanges(s.Tables)[0].Mark)
			s.expect("")
			s.retry("a:1", asking("", "AB", "B"))
			s.expect("moved B>A retried")
		},
		"a cancel that came ahead": func(s telling) {
			s.at(office, "a:2", Request{Op: Cancel, Booking: "a:1", By: ana}, upTo(laptop, 1))
			s.late("a:1", asking("", "A", "A"))
			s.expect("")
			s.write(s, "d:1", Request{Op: Cancel, Booking: "a:3", By: dispatcher})
			s.write(s, "a:3", asking("", "A", "A"))
			s.expect("cancelled A> cancelled")
		},
		"an amend that was shown a slot, after a cancel elsewhere": func(s telling) {
			s.write(s, "a:1", asking("", "A", "A"))
			s.at(office, "a:3", cancelling(schema.Applied), upTo(laptop, 1))
			s.late("a:2", asking("a:1", "B", "B"))
			s.write(s, "tablet:1", asking("a:1", "B", "rejected"))
			s.expect("")
			s.write(s, "tablet:2", asking("a:1", "C", "C"))
			s.expect("cancelled C> cancelled")
			s.see(anasChanges(s.Tables)[0].Mark)
			s.expect("")
		},
		"the same, if the amend commits first": func(s telling) {
			s.write(s, "a:1", asking("", "A", "A"))
			s.write(s, "a:3", asking("a:1", "B", "B"))
			s.late("a:2", Request{Op: Cancel, Booking: "a:1", By: ana})
			s.expect("cancelled B> concurrent")
			s.see(anasChanges(s.Tables)[0].Mark)
			s.expect("")
		},
		"a write from level 1": func(s telling) {
			s.dispatch("d:1", "", "A")
			s.write(s, "a:1", asking("", "AB", ""))
			s.write(s, "a:2", asking("", "A", ""))
			s.write(s, "a:3", asking("", "C", ""))
			s.expect("gained >B held; lost > held; gained >C was_pending")
		},
		"a cancel that was shown a rejection, and is applied": func(s telling) {
			s.write(s, "a:1", asking("", "A", "A"))
			s.write(s, "a:2", cancelling(schema.Rejected))
			s.expect("cancelled A> undone")
			s.see(anasChanges(s.Tables)[0].Mark)
			s.expect("")
		},
		"the same, of a booking that was lost": func(s telling) {
			s.dispatch("d:1", "", "A")
			s.write(s, "a:1", asking("", "A", "A"))
			s.write(s, "a:2", cancelling(schema.Rejected))
			s.expect("lost A> held")
		},
		"the same, ahead of its booking": func(s telling) {
			s.write(s, "a:2", cancelling(schema.Rejected))
			s.write(s, "a:1", asking("", "A", "A"))
			s.expect("cancelled A> cancelled")
		},
		"a cancel that is rejected after all": func(s telling) {
			s.write(s, "a:1", asking("", "A", "A"))
			s.write(s, "a:2", asking("a:1", "B", "B"))
			s.write(s, "a:3", cancelling(schema.Rejected))
			s.expect("")
			s.write(s, "a:4", cancelling(schema.Applied))
			s.expect("gained >B changed")
			s.late("earlier", asking("a:1", "C", "C"))
			s.expect("gained >C changed")
			s.at(office, "a:5", asking("a:1", "A", "A"), upTo(laptop, 1))
			s.expect("")
		},
		"a cancel whose token is revoked": func(s telling) {
			s.write(s, "a:1", asking("", "A", "A"))
			s.write(s, "r:1", Request{Op: Revoke, By: schema.Author{Name: "root", Rights: schema.Admin}, Revocation: schema.Revocation{Name: ana.Name, Before: 1 << 31}})
			s.write(s, "a:2", cancelling(schema.Rejected))
			s.expect("")
			s.write(s, "a:3", cancelling(schema.Applied))
			s.expect("gained >A token_revoked")
		},
		"a retry of a cancel that was shown something else": func(s telling) {
			s.write(s, "a:1", asking("", "A", "A"))
			s.write(s, "a:2", cancelling(schema.Applied))
			s.retry("a:2", cancelling(schema.Applied))
			s.expect("")
			s.retry("a:2", cancelling(schema.Rejected))
			s.expect("cancelled > retried")
		},
		"a retry of a cancel outdates a mark, though the owner was shown no slots before": func(s telling) {
			s.write(s, "a:1", asking("", "A", "pending"))
			s.write(s, "a:2", asking("a:1", "B", "pending"))
			old := anasChanges(s.Tables)[0].Mark
			s.write(s, "a:3", cancelling(schema.Rejected))
			s.retry("a:3", cancelling(schema.Applied))
			s.see(old)
			s.expect("gained >B was_pending")
			s.see(anasChanges(s.Tables)[0].Mark)
			s.expect("")
		},
		"a revoked token hides nothing": func(s telling) {
			s.write(s, "a:1", asking("", "A", "A"))
			s.dispatch("d:1", "a:1", "B")
			s.write(s, "r:1", Request{Op: Revoke, By: schema.Author{Name: "root", Rights: schema.Admin}, Revocation: schema.Revocation{Name: ana.Name, Before: 1 << 31}})
			s.write(s, "a:2", asking("a:1", "B", "B"))
			s.write(s, "a:3", asking("", "C", "C"))
			s.expect("amended A>B edited; lost C> token_revoked")
		},
	} {
		t.Run(name, func(t *testing.T) { story(newTelling(t)) })
	}
}

// The book is another site's, so it has no receipt here, and is replayed after that of the seen.
func TestASeenThatComesAheadOfTheLogHidesNoChange(t *testing.T) {
	s, camp := newTelling(t), newTelling(t)
	book := asking("", "A", "pending")
	s.write(t, "a:1", book)
	seen := s.write(t, "a:2", Request{Op: Seen, By: ana, Marks: []aMark{anasChanges(s.Tables)[0].Mark}})
	s.expect("")

	camp.dispatch("d:1", "", "A") // a missing commit has cancelled it
	o := camp.Overlay()
	o.ApplyEarly(90, 2, 1, "a:2", seen.Encode())
	result, _ := camp.rules.Decide(o, camp.accept("a:1", book))
	o.Apply(3, 1, "a:1", result)
	if b, _ := o.Booking("a:1"); len(b.Slots) == 0 && len(anasChanges(o)) == 0 {
		t.Errorf("ana takes a:1 to hold A, and the view has %+v and no change", b)
	}
}

// The camp has the receipt of the owner's last word, and lacks the commit that had ended the booking.
func TestAReceiptOfAnOwnerWhoKnowsABookingGoneEndsItInTheView(t *testing.T) {
	gone := aMark{Booking: "a:1", Owner: schema.NameHash(ana.Name)}
	for name, word := range map[string]Request{"seen": {Op: Seen, By: ana, Marks: []aMark{gone}}, "cancel": cancelling(schema.Applied)} {
		s, camp := newTelling(t), newTelling(t)
		s.write(t, "a:1", asking("", "A", "pending"))
		camp.write(t, "a:1", asking("", "A", "pending"))
		s.write(t, "d:1", Request{Op: Cancel, Booking: "a:1", By: dispatcher})
		receipt, o := s.write(t, "a:2", word), camp.Overlay()
		equal(t, name+" is shown", o.ApplyEarly(90, 2, 1, "a:2", receipt.Encode()), true)
		if b, _ := o.Booking("a:1"); len(b.Slots) > 0 && len(anasChanges(o)) == 0 {
			t.Errorf("after her %s ana takes a:1 to be gone, and the view has %+v and no change", name, b)
		}
	}
}

func TestTheLargestRequestHasRoomForItsAnswer(t *testing.T) {
	s, r := newTelling(t), asking("", "A", "")
	r.Needs = append(r.Needs, slices.Repeat(bookElse(slices.Repeat([]Fallback{{Resource: strings.Repeat("x", 120)}}, FallbacksMax)...).Needs, 3)...)
	for len(r.Encode()) < BodyMax {
		r.WriteNote += "x"
	}
	must(t, r.Validate())
	r.Site, r.Accepted, r.Keep = strings.Repeat("s", NameMax), 1, true
	result, _ := s.rules.Offer(s.Tables, next(s, 1), "a:1", &r, Setting{})
	equal(t, "it is answered", result != "" && r.Shown.Known, true)
	must(t, Check(r.Encode()))
	equal(t, "its cause", s.write(t, "a:1", r).Cause, decoded(t, result).Cause)
}

// A primary that made a result which is too large would stop the cluster.
func TestTheLargestSeenFitsInAResult(t *testing.T) {
	for _, length := range []int{1, 8, IDMax} {
		s, r := newTelling(t), Request{Op: Seen, By: ana}
		r.By.Name = strings.Repeat("n", NameMax)
		for len(r.Marks) == 0 || r.Validate() == nil {
			id := fmt.Sprintf("%0*d", length, len(r.Marks))
			r.Marks = append(r.Marks, aMark{Booking: id, Owner: schema.NameHash(r.By.Name)})
		}
		r.Marks = r.Marks[1:]
		equal(t, "notices", len(s.write(t, "a:1", r).Effects), len(r.Marks))
	}
}

// An archive drops the changes that lie wholly before it, and a list those that are past.
func TestTheChangeOfARejectedBookSpansAllItsNeeds(t *testing.T) {
	s := newTelling(t)
	s.dispatch("d:1", "", "A")
	book := asking("", "A", "pending")
	book.Needs = slices.Insert(book.Needs, 0, Need{Resource: "B", Window: schema.Window{Start: 1, End: 2}})
	if s.write(s, "a:1", book); len(anasChanges(s.Tables)) != 1 {
		t.Error("no change is listed for the hour of the second need")
	}
}

// The owner takes a rejected amend to have changed nothing, so it goes on counting on what the earlier one was shown.
func TestASupersededAmendIsToldUnlessTheLaterOneWasAnsweredBooked(t *testing.T) {
	for _, c := range []struct {
		tender, answer string
		seen           bool
		changes        int
	}{{"B", "rejected", false, 1}, {"A", "rejected", false, 1}, {"B", "pending", false, 1}, {"B", "B", false, 0}, {"B", "rejected", true, 1}, {"B", "pending", true, 1}} {
		s := newTelling(t)
		s.write(s, "a:1", asking("", "A", "A"))
		later := asking("a:1", c.tender, c.answer)
		later.After = []bayou.Name{{Stream: 2, Seq: 1}}
		s.write(s, "a:3", later)
		if c.seen {
			s.see(anasChanges(s.Tables)[0].Mark)
		}
		earlier, nextWeek := asking("a:1", "C", "C"), schema.Window{Start: 10080, End: 10140}
		earlier.Needs[0].Window, earlier.Shown.Slots[0].Window = nextWeek, nextWeek
		s.late("a:2", earlier)
		told := listOf(s.Tables, state.Filter{Labels: schema.Labels{Owner: ana.Name}, Window: nextWeek}, 0)
		equal(t, fmt.Sprintf("with %+v, the changes in the hour that the earlier amend was shown", c), len(told), c.changes)
		if len(told) > 0 {
			s.see(told[0].Mark)
		}
		s.expect("")
	}
}

// The first amend waits in a cut-off camp, where its change was read. The second and the seen commit before it.
func TestAnOldMarkDoesNotEndTheChangeOfALaterAmend(t *testing.T) {
	for _, ids := range [][2]string{{"a:2", "a:3"}, {"first", "second"}} {
		s := newTelling(t)
		s.write(s, "a:1", asking("", "A", "A"))
		s.dispatch("d:1", "", "B")
		s.dispatch("d:2", "", "C")
		earlier, later := asking("a:1", "B", "pending"), asking("a:1", "C", "C")
		old := s.markAfter(ids[0], earlier)
		later.After = []bayou.Name{{Stream: 2, Seq: 1}}
		s.write(s, ids[1], later)
		s.see(old)
		equal(t, "changes after the mark of "+ids[0], len(anasChanges(s.Tables)), 1)
		s.late(ids[0], earlier)
		equal(t, "changes after "+ids[0], len(anasChanges(s.Tables)), 1)
		s.see(anasChanges(s.Tables)[0].Mark)
		s.expect("")
	}
}

var nextWeek = schema.Window{Start: 10_000, End: 10_060}

// during moves a request, and what it was shown, to another time.
func during(w schema.Window, r Request) Request {
	if r.Needs[0].Window = w; len(r.Shown.Slots) > 0 {
		r.Shown.Slots[0].Window = w
	}
	return r
}

func changesFrom(r state.Reader, from schema.Minute) []listed {
	return listOf(r, state.Filter{Labels: schema.Labels{Owner: ana.Name}, Window: schema.Window{Start: from, End: schema.MinuteMax}}, from)
}

// In each story ana may count on next week, while the booking and what the notice takes her to know lie today.
func TestAChangeLastsWhileItsOwnerMayCountOnASlot(t *testing.T) {
	for name, story := range map[string]func(s telling){
		"the retry of an amend was answered rejected": func(s telling) {
			s.write(s, "a:1", during(nextWeek, asking("", "A", "A")))
			s.write(s, "a:2", asking("a:1", "B", "B"))
			s.retry("a:2", asking("a:1", "B", "rejected"))
		},
		"a pending book was booked in its retry, and then moved": func(s telling) {
			s.write(s, "a:1", during(nextWeek, asking("", "A", "pending")))
			s.retry("a:1", during(nextWeek, asking("", "A", "A")))
			s.dispatch("d:1", "a:1", "B")
		},
		"an amend was booked, and is rejected after a later seen": func(s telling) {
			s.write(s, "a:1", asking("", "A", "pending"))
			s.write(s, "b:1", during(nextWeek, Request{Op: Book, By: dispatcher, Needs: []Need{{Resource: "B"}}}))
			amend := &bayou.Write{Name: bayou.Name{Stream: 2, Seq: 1}, ID: "a:2", Body: new(during(nextWeek, asking("a:1", "B", "B"))).Encode()}
			s.write(s, "a:3", Request{Op: Seen, By: ana, Marks: []aMark{anasChanges(s.Tables)[0].Mark}, Copy: Copy{After: []bayou.Name{amend.Name}}})
			s.commit(s, amend)
		},
		"a pending amend may have been booked in a retry that no copy records": func(s telling) {
			s.write(s, "a:1", asking("", "A", "A"))
			s.write(s, "a:2", during(nextWeek, asking("a:1", "X", "pending")))
		},
		"so may a fallback of a pending book": func(s telling) {
			book := asking("", "A", "pending")
			book.Needs[0].Else = []Fallback{{Shift: 5000, Until: 10_000}}
			s.write(s, "a:1", book)
		},
		"the owner may have waited for a result that another has moved": func(s telling) {
			s.write(s, "a:1", during(nextWeek, asking("", "A", "rejected")))
			s.dispatch("d:1", "a:1", "B")
		},
		"a mark is ignored for a pending copy, whose answer may not have reached the owner": func(s telling) {
			s.write(s, "a:1", asking("", "A", "A"))
			move := during(nextWeek, asking("a:1", "B", "B"))
			move.By = dispatcher
			o := s.Overlay()
			s.tentatively(o, "d:1", move)
			mark := anasChanges(o)[0].Mark
			s.write(s, "a:2", asking("a:1", "X", "rejected"))
			s.retry("a:2", asking("a:1", "X", "pending"))
			s.see(mark)
		},
		"an amend came ahead of its booking": func(s telling) {
			s.write(s, "a:2", during(nextWeek, asking("a:1", "B", "pending")))
			s.write(s, "a:1", asking("", "A", "A"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTelling(t)
			story(s)
			for _, r := range []state.Reader{s.Tables, s.forgetful(5000)} {
				if changes := changesFrom(r, nextWeek.Start); len(changes) != 1 || changes[0].Past {
					t.Fatalf("with the base %d, the changes of next week are %+v", r.Base(), changes)
				}
			}
			s.see(changesFrom(s.Tables, nextWeek.Start)[0].Mark)
			equal(t, "changes once it is seen", len(changesFrom(s.Tables, 0)), 0)
		})
	}
}

func TestTheChangeOfAPendingBookPassesWithItsTime(t *testing.T) {
	s := newTelling(t)
	s.write(s, "a:1", asking("", "A", "pending"))
	equal(t, "changes", []int{len(changesFrom(s.Tables, theHour.Start)), len(changesFrom(s.Tables, theHour.End))}, []int{1, 0})
}

// The book is answered rejected, holds a slot in the camp's view, and is rejected in the end.
func TestALostBookingIsListedUnderItsCrewAndIncident(t *testing.T) {
	for _, word := range []Op{Seen, Amend} {
		t.Run(word.String(), func(t *testing.T) {
			s, camp := newTelling(t), newTelling(t)
			book, view := ofEngine41(asking("", "A", "rejected")), camp.Overlay()
			camp.tentatively(view, "a:1", book)
			next := Request{Op: Seen, By: ana, Marks: []aMark{anasChanges(view)[0].Mark}}
			if word == Amend {
				next = asking("a:1", "B", "")
				next.Shown = asking("a:1", "B", "B").Shown
			}
			s.dispatch("d:1", "", "A")
			s.write(s, "a:1", book)
			s.write(s, "a:2", next)
			cedar := state.Filter{Labels: schema.Labels{Crew: "E41", Incident: "Cedar"}, Window: theHour}
			equal(t, "lost after "+word.String(), s.Changes(cedar, 0, paging.Cursor{}, 10).Counts[schema.Lost], 1)
		})
	}
}

func TestAnOutageIsAcknowledgedOnce(t *testing.T) {
	for _, outages := range []int{2, 64} {
		s := newTelling(t)
		down := func(i int) {
			s.write(s, fmt.Sprint("shop:", i), Request{Op: OutOfService, By: dispatcher, Resource: schema.Resource{ID: "A"}, Window: theHour})
		}
		s.write(s, "a:1", asking("", "A", "A"))
		for i := range outages {
			down(i)
		}
		s.see(anasChanges(s.Tables)[0].Mark)
		s.write(s, "d:1", Request{Op: Cancel, By: dispatcher, Booking: "shop:0"})
		s.expect("")
		down(outages)
		s.expect("out_of_service A>A out_of_service")
		s.write(s, "d:2", Request{Op: Cancel, By: dispatcher, Booking: fmt.Sprint("shop:", outages)})
		s.expect("")
	}
}

func outageOf(tender string) Request {
	return Request{Op: OutOfService, By: dispatcher, Resource: schema.Resource{ID: tender}, Window: theHour}
}

func TestMoreOutagesThanAMarkNamesAreAcknowledgedOnce(t *testing.T) {
	for _, outages := range []int{64 / 2, 64, 64 + 1, ServiceWindowsMax - 1} {
		s := newTelling(t)
		s.write(s, "a:1", asking("", "A", "A"))
		for i := range outages {
			s.write(s, fmt.Sprint("shop:", i), outageOf("A"))
		}
		first := anasChanges(s.Tables)[0].Mark
		s.see(first)
		s.expect("")
		s.write(s, "shop:new", outageOf("A"))
		s.expect("out_of_service A>A out_of_service")
		s.see(anasChanges(s.Tables)[0].Mark)
		s.see(first) // which takes nothing back
		for i := range 3 {
			s.write(s, fmt.Sprint("d:", i), Request{Op: Cancel, By: dispatcher, Booking: fmt.Sprint("shop:", i)})
			s.expect("")
		}
		equal(t, "changes at a camp", len(anasChanges(s.forgetful(10))), 0)

		s.write(s, "shop:newer", outageOf("A"))
		s.see(s.markAfter("camp:1", outageOf("A")))
		s.write(s, "camp:1", outageOf("A"))
		s.write(s, "d:4", Request{Op: Cancel, By: dispatcher, Booking: "shop:new"})
		s.expect("")
	}
}

func TestAMarkOfManyOutagesHidesNoneThatItsOwnerDidNotSee(t *testing.T) {
	for name, story := range map[string]func(s telling){
		"its end was tentative": func(s telling) {
			s.see(s.markAfter("d:1", Request{Op: Cancel, By: dispatcher, Booking: "shop:70"}))
			s.expect("out_of_service A>A out_of_service")
		},
		"it is of other slots": func(s telling) {
			mark := anasChanges(s.Tables)[0].Mark
			s.write(s, "b:1", asking("", "C", "C"))
			s.write(s, "shop:c", outageOf("C"))
			s.write(s, "shop:last", outageOf("A"))
			for _, c := range anasChanges(s.Tables) {
				if c.Mark.Booking == "a:1" {
					mark.Outages = c.Mark.Outages
				}
			}
			mark.Booking, mark.Slots = "b:1", asking("", "C", "C").Shown.Slots
			s.see(mark)
			s.expect("out_of_service A>A out_of_service; out_of_service C>C out_of_service")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTelling(t)
			s.write(s, "a:1", asking("", "A", "A"))
			for i := range 80 {
				s.write(s, fmt.Sprint("shop:", i), outageOf("A"))
			}
			story(s)
		})
	}
}

func TestManyTentativeOutagesAreAcknowledgedOnce(t *testing.T) {
	s := newTelling(t)
	s.write(s, "a:1", asking("", "A", "A"))
	view := s.Overlay()
	for i := range 64 + 1 {
		s.tentatively(view, fmt.Sprint("shop:", i), outageOf("A"))
	}
	s.tentatively(view, "a:2", Request{Op: Seen, By: ana, Marks: []aMark{anasChanges(view)[0].Mark}})
	equal(t, "changes", len(anasChanges(view)), 0)
	s.tentatively(view, "d:1", Request{Op: Cancel, By: dispatcher, Booking: "shop:0"})
	equal(t, "changes once one has ended", len(anasChanges(view)), 0)
}

// A device whose seen went unanswered sends it again, perhaps after another has acknowledged more.
func TestAMarkThatIsSentAgainTakesNoAcknowledgementBack(t *testing.T) {
	s := newTelling(t)
	down := func(id string) {
		s.write(s, id, Request{Op: OutOfService, By: dispatcher, Resource: schema.Resource{ID: "B"}, Window: theHour})
	}
	var marks []aMark
	seeAllAgain := func() {
		marks = append(marks, anasChanges(s.Tables)[0].Mark)
		for _, m := range slices.Backward(marks) {
			s.see(m)
			s.expect("")
		}
	}
	s.write(s, "a:1", asking("", "A", "A"))
	s.dispatch("d:1", "a:1", "B")
	seeAllAgain()
	down("shop:1")
	seeAllAgain()
	s.write(s, "d:2", Request{Op: Cancel, By: dispatcher, Booking: "shop:1"})
	down("shop:2")
	s.expect("out_of_service B>B out_of_service")
	seeAllAgain()
}

func TestAChangeWithoutSlotsSaysWhatWasAskedFor(t *testing.T) {
	s := newTelling(t)
	book := ofEngine41(asking("", "X", "pending"))
	book.Needs = append(book.Needs, Need{Window: nextWeek, Else: []Fallback{{Kind: "dozer", Near: &geo.Point{}}}})
	expect := func(what string, want ...schema.Slot) {
		t.Helper()
		for _, r := range []state.Reader{s.Tables, throughCheckpoint(t, s.Tables)} {
			equal(t, what+": changes", len(anasChanges(r)), 1)
			c := anasChanges(r)[0]
			equal(t, what, []any{c.Asked, c.Crew}, []any{want, "E41"})
		}
	}
	s.write(s, "a:1", book)
	expect("the book", schema.Slot{Resource: "X", Window: theHour}, schema.Slot{Resource: "dozer", Window: nextWeek, Choice: 1})
	s.write(s, "a:2", during(nextWeek, asking("a:1", "B", "pending")))
	expect("its amend", schema.Slot{Resource: "B", Window: nextWeek})
	equal(t, "at a camp", anasChanges(s.forgetful(1000)), anasChanges(s.Tables))
	s.write(s, "a:3", asking("a:1", "C", "C"))
	expect("an amend that was shown a slot")
}

func TestTheLargestRequestThatIsLostFitsInAResult(t *testing.T) {
	s, book := newTelling(t), asking("", "X", "pending")
	book.Crew, book.Incident = strings.Repeat("c", LabelMax), strings.Repeat("i", LabelMax)
	book.Needs = slices.Repeat([]Need{{Resource: strings.Repeat("x", NameMax), Window: schema.Window{Start: 60, End: schema.MinuteMax}}}, NeedsMax)
	s.write(s, "a:1", book)
	laptop := s.forgetful(10)
	book.Op, book.Booking, book.Crew, book.Incident = Amend, "a:1", "", ""
	s.follow(laptop, "a:2", book)
	equal(t, "needs", len(anasChanges(s.Tables)[0].Asked), NeedsMax)
	equal(t, "at a camp", anasChanges(laptop), anasChanges(s.Tables))
}

// The owner's last word is the amend, which it made after the cancel, and so it counts on B.
func TestALateCancelDoesNotEndTheChangeOfAnothersCancel(t *testing.T) {
	s := newTelling(t)
	s.write(s, "a:1", asking("", "A", "A"))
	cancel := &bayou.Write{Name: bayou.Name{Stream: 77, Seq: 1}, ID: "a:2", Body: (&Request{Op: Cancel, Booking: "a:1", By: ana}).Encode()}
	amend := asking("a:1", "B", "B")
	amend.After = []bayou.Name{cancel.Name}
	s.write(s, "a:3", amend)
	s.write(s, "d:1", Request{Op: Cancel, Booking: "a:1", By: dispatcher})
	result, _ := s.rules.Decide(s.Tables, cancel)
	s.commits++
	entry{cancel, result}.applyTo(s, s.Tables, s.commits)
	s.expect("cancelled B> edited")
	s.see(anasChanges(s.Tables)[0].Mark)
	s.expect("")
}

// The seen was made before the amend, so the owner still awaits a result after the answer pending.
func TestAPendingRetryIsToldAfterAnOlderSeen(t *testing.T) {
	s := newTelling(t)
	s.write(s, "a:1", asking("", "A", "A"))
	s.write(s, "a:3", asking("a:1", "X", "rejected"))
	s.write(s, "d:1", Request{Op: Cancel, Booking: "a:1", By: dispatcher})
	s.write(s, "a:2", Request{Op: Seen, By: ana, Marks: []aMark{anasChanges(s.Tables)[0].Mark}})
	s.retry("a:3", asking("a:1", "X", "pending"))
	s.expect("cancelled > retried")
}

// The owner acknowledged a dispatcher's edit before it made either amend, and the later one was answered as rejected.
func TestASupersededAmendIsToldThoughAnEarlierSeenCommitsLate(t *testing.T) {
	s := newTelling(t)
	s.write(s, "a:1", asking("", "B", "B"))
	edit := asking("a:1", "A", "A")
	edit.By = dispatcher
	seen := Request{Op: Seen, By: ana, Marks: []aMark{s.markAfter("d:1", edit)}}
	s.write(s, "a:4", asking("a:1", "B", "rejected"))
	s.write(s, "d:1", edit)
	s.write(s, "a:2", seen)
	s.late("a:3", asking("a:1", "C", "C"))
	s.expect("amended C>A edited")
}

// The first copy of an amend leaves no notice if it is rejected as it was shown. What commits after it may yet be an earlier word.
func TestTheAnswerToARetryIsToldThoughAnEarlierWordCommitsAfterItsFirstCopy(t *testing.T) {
	edit := asking("a:1", "B", "B")
	edit.By = dispatcher
	acknowledge := func(s telling, id string, after ...bayou.Name) {
		mark := s.markAfter("d:2", edit)
		s.write(s, "d:2", edit)
		s.write(s, id, Request{Op: Seen, By: ana, Marks: []aMark{mark}, Copy: Copy{After: after}})
	}
	retry := bayou.Name{Stream: 77, Seq: 1}
	for name, c := range map[string]struct {
		between func(telling)
		want    string
	}{
		"an earlier seen":  {func(s telling) { acknowledge(s, "a:2") }, "moved C>B retried"},
		"an earlier amend": {func(s telling) { s.write(s, "a:2", asking("a:1", "B", "B")) }, "moved C>B retried"},
		"a later seen":     {func(s telling) { acknowledge(s, "a:4", retry) }, "moved C>B retried"}, // of a mark from before the answer
		"a later amend":    {func(s telling) { s.at(office, "a:4", asking("a:1", "B", "B"), retry) }, ""},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTelling(t)
			s.write(s, "a:1", asking("", "A", "A"))
			s.dispatch("d:1", "", "C")
			s.write(s, "a:3", asking("a:1", "C", "rejected"))
			c.between(s)
			w := &bayou.Write{Name: retry, ID: "a:3", Body: new(asking("a:1", "C", "C")).Encode()}
			s.commits++
			entry{w, s.rules.Repeat(s.Tables, w, true, nil)}.applyTo(s, s.Tables, s.commits)
			if s.expect(c.want); c.want != "" {
				s.see(anasChanges(s.Tables)[0].Mark)
				s.expect("")
			}
		})
	}
}

// Ana was answered that her seen was applied, and goes by the tentative move that it names.
func TestASeenThatLosesItsIDStillMakesAChange(t *testing.T) {
	s, move := newTelling(t), asking("a:1", "B", "B")
	move.By = dispatcher
	s.write(s, "a:1", asking("", "A", "A"))
	seen := Request{Op: Seen, By: ana, Marks: []aMark{s.markAfter("d:1", move)}}
	s.dispatch("a:2", "", "C")
	equal(t, "outcome", s.write(s, "a:2", seen).Outcome, schema.Conflict)
	s.expect("moved B>A undone")
	s.see(anasChanges(s.Tables)[0].Mark)
	s.expect("")
}

// The seen names slots that ana had known before her amend, or other ones. Either way it is her last word.
func TestASeenThatLosesItsIDOutlastsAnEarlierAmend(t *testing.T) {
	for _, tender := range []string{"A", "B"} {
		v, g := onAnasBooking(t)
		g = v.see(g.say(amendAnswered("C", "C")).dispatched("d:1", tender), 0, 1)
		seen := g.writes[2]
		v.push(g.with(seen.ID, "squats", Request{Op: Cancel, By: dispatcher, Booking: "nothing"}, false).writes[3])
		v.view.Apply(uint64(seen.Stream), seen.Seq, seen.ID, v.rules.Repeat(v.view, seen.Write, false, nil))
		v.order = append(v.order, seen)
		v.push(g.writes[1])
		v.push(g.writes[0])
		changes := anasChanges(v.view)
		if len(changes) != 1 {
			t.Errorf("ana believes %s, a:1 holds C, and no change is listed", tender)
			continue
		}
		v.tentatively(v.view, "a:4", Request{Op: Seen, By: ana, Marks: []aMark{changes[0].Mark}})
		equal(t, "changes once that is acknowledged", len(anasChanges(v.view)), 0)
	}
}

// The id of ana's write stays free, or is taken much later. A mark that names it must still be outdated by her later ones.
func TestAWordThatWasTurnedAwayIsNotTheLastForEver(t *testing.T) {
	for _, op := range []Op{Seen, Amend} {
		s := newTelling(t)
		mark := func() aMark { return anasChanges(s.Tables)[0].Mark }
		s.write(s, "a:1", asking("", "A", "A"))
		s.write(s, "p.q:1", Request{Op: Cancel, By: dispatcher, Booking: "nothing"})
		s.dispatch("d:1", "a:1", "B")
		word := asking("a:1", "C", "C")
		if op == Seen {
			word = Request{Op: Seen, By: ana, Marks: []aMark{mark()}}
		}
		equal(t, "cause", s.write(s, "p.q:2", word).Cause, schema.CauseForeignID)
		old := mark()
		s.see(old)
		s.expect("")
		s.dispatch("d:2", "a:1", "C")
		s.see(mark())
		s.expect("")
		s.dispatch("d:3", "a:1", "B")
		s.see(old)
		s.write(s, "p.q:2", Request{Op: Cancel, By: dispatcher, Booking: "nothing"})
		s.see(old)
		if len(anasChanges(s.Tables)) != 1 {
			t.Errorf("after her %v, ana believes C, a:1 holds B, and no change is listed", op)
			continue
		}
		s.see(mark())
		s.expect("")
	}
}

// Ana's write under "p.q:2" is turned away, though she was answered that it took effect. Under "r.s:2" it gets its id.
func TestAnAmendThatWasTurnedAwayKeepsItsPlaceAmongItsOwnersWords(t *testing.T) {
	for name, story := range map[string]func(s telling, id string) (believed string){
		"it overtakes an earlier amend": func(s telling, id string) string {
			earlier := bayou.Name{Stream: 2, Seq: 1}
			later := asking("a:1", "A", "A")
			later.After = []bayou.Name{earlier}
			s.write(s, id, later)
			s.late("a:2", asking("a:1", "B", "B"))
			return "A"
		},
		"a seen overtakes an earlier amend": func(s telling, id string) string {
			earlier := bayou.Name{Stream: 2, Seq: 1}
			s.dispatch("d:1", "a:1", "C")
			mark := anasChanges(s.Tables)[0].Mark
			s.write(s, id, Request{Op: Seen, By: ana, Marks: []aMark{mark}, Copy: Copy{After: []bayou.Name{earlier}}})
			s.late("a:2", asking("a:1", "B", "B"))
			return "C"
		},
		"a cancel overtakes an earlier amend": func(s telling, id string) string {
			s.dispatch("d:1", "a:1", "C")
			s.at(office, id, Request{Op: Cancel, By: ana, Booking: "a:1"}, upTo(laptop, 1))
			s.late("a:2", asking("a:1", "B", "B"))
			return "nothing"
		},
		"its second copy commits before a seen": func(s telling, id string) string {
			amend := asking("a:1", "A", "A")
			turnedAway := s.write(s, id, amend).Cause == schema.CauseForeignID
			s.dispatch("d:1", "a:1", "B")
			mark := anasChanges(s.Tables)[0].Mark
			if turnedAway {
				s.write(s, id, amend)
			} else {
				s.retry(id, amend)
			}
			s.see(mark)
			s.dispatch("d:2", "a:1", "A")
			return "B"
		},
	} {
		t.Run(name, func(t *testing.T) {
			untold := func(id string) error {
				s := newTelling(t)
				s.write(s, "a:1", asking("", "A", "A"))
				s.write(s, "p.q:1", Request{Op: Cancel, By: dispatcher, Booking: "nothing"})
				believed := story(s, id)
				if b, _ := s.Tables.Booking("a:1"); len(anasChanges(s.Tables)) == 0 && len(b.Slots) > 0 && b.Slots[0].Resource != believed {
					return fmt.Errorf("no change is listed, though ana believes %s and a:1 holds %s", believed, b.Slots[0].Resource)
				}
				return nil
			}
			must(t, untold("r.s:2"))
			must(t, untold("p.q:2"))
		})
	}
}

// A cancel doesn't record that its client waited. Its owner may have heard only "rejected".
func TestARejectedCancelEndsNoChange(t *testing.T) {
	t.Run("another has cancelled", func(t *testing.T) {
		s := newTelling(t)
		s.write(s, "a:1", asking("", "A", "A"))
		s.write(s, "d:1", Request{Op: Cancel, By: dispatcher, Booking: "a:1"})
		read := anasChanges(s.Tables)[0].Mark
		equal(t, "cause", s.write(s, "a:2", cancelling(schema.Applied)).Cause, schema.CauseChanged)
		s.expect("cancelled A> edited")
		s.see(read)
		s.expect("cancelled A> edited")
		s.see(anasChanges(s.Tables)[0].Mark)
		s.expect("")
	})
	t.Run("the book is yet to come, and loses", func(t *testing.T) {
		s := newTelling(t)
		s.dispatch("d:1", "", "A")
		for i := range CancelsAheadMax {
			s.write(s, fmt.Sprint("o", i, ":1"), Request{Op: Cancel, By: schema.Author{Name: fmt.Sprint("other", i), Rights: ana.Rights}, Booking: "a:1"})
		}
		equal(t, "cause", s.write(s, "a:2", cancelling(schema.Applied)).Cause, schema.CauseCancelsAhead)
		s.write(s, "a:1", asking("", "A", "A"))
		equal(t, "changes", len(anasChanges(s.Tables)), 1)
		s.see(anasChanges(s.Tables)[0].Mark)
		s.expect("")
	})
}

func TestARevokedWriteWithAHighCounterOutranksNoLaterWord(t *testing.T) {
	start := func(t *testing.T) (s telling, seen Request) {
		s, stolen := newTelling(t), asking("a:1", "C", "C")
		stolen.By.Token = schema.Credential{ID: schema.KeyID{7}}
		s.write(s, "a:1", asking("", "A", "A"))
		s.dispatch("d:1", "", "B")
		s.write(s, "r:1", Request{Op: Revoke, By: schema.Author{Name: "root", Rights: schema.Admin}, Revocation: schema.Revocation{Token: stolen.By.Token.ID}})
		s.write(s, "a:1000000", stolen)
		s.expect("moved C>A token_revoked")
		return s, Request{Op: Seen, By: ana, Marks: []aMark{anasChanges(s.Tables)[0].Mark}}
	}
	t.Run("an old mark that comes late hides nothing", func(t *testing.T) {
		s, seen := start(t)
		s.write(s, "a:3", asking("a:1", "B", "B"))
		s.write(s, "a:2", seen)
		equal(t, "changes", len(anasChanges(s.Tables)), 1)
	})
	t.Run("nor under another CLIENT", func(t *testing.T) {
		s, seen := start(t)
		s.write(s, "a:2", asking("a:1", "B", "B"))
		s.write(s, "b:1", seen)
		s.write(s, "b:2", seen)
		equal(t, "changes", len(anasChanges(s.Tables)), 1)
	})
	t.Run("the change can be acknowledged, and so can the next", func(t *testing.T) {
		s, seen := start(t)
		s.write(s, "a:2", seen)
		equal(t, "changes", len(anasChanges(s.Tables)), 0)
		s.dispatch("d:2", "a:1", "C")
		s.write(s, "a:3", seenOf(anasChanges(s.Tables)[0].Mark).copies[0])
		equal(t, "changes after the next", len(anasChanges(s.Tables)), 0)
	})
	t.Run("an earlier amend under another CLIENT doesn't end it", func(t *testing.T) {
		s, _ := start(t)
		s.late("b:1", asking("a:1", "A", "A"))
		equal(t, "changes", len(anasChanges(s.Tables)), 1)
	})
}

// The thief's token is good when he writes, and his counter is higher than any of the crew's.
func TestAChangeCanBeAcknowledgedAfterAThiefsAmendHasTakenEffect(t *testing.T) {
	s := newTelling(t)
	s.write(s, "a:1", asking("", "A", "A"))
	s.write(s, "a:1000000", asking("a:1", "C", "C"))
	s.dispatch("d:1", "a:1", "B")
	s.write(s, "a:2", seenOf(anasChanges(s.Tables)[0].Mark).copies[0])
	equal(t, "changes", len(anasChanges(s.Tables)), 0)
}

// The thief's counter stays in the notice after the crew has acknowledged. It is no word that outranks a superseded amend.
func TestAnAcknowledgedTheftHidesNoLaterAmend(t *testing.T) {
	s, stolen := newTelling(t), asking("a:1", "C", "C")
	stolen.By.Token = stolenToken
	s.write(s, "a:1", asking("", "A", "A"))
	revokeStolen(s)
	s.write(s, "a:1000000", stolen)
	s.write(s, "a:2", seenOf(anasChanges(s.Tables)[0].Mark).copies[0])
	v, g := &sagaView{telling: s, view: s.Overlay()}, saga{words: 1}
	v.check(g.say(amendAnswered("B", "B")).say(amendAnswered("A", "rejected")))
}

// The thief's token is good when he writes, and he claims to come after a write that never comes.
func TestAThiefsFenceKeepsNoChangeListedAndHidesNone(t *testing.T) {
	for name, stolen := range map[string]Request{
		"an amend":         asking("a:1", "C", "pending"),
		"a rejected amend": asking("a:1", "X", "X"),
		"a seen":           seenOf(aMark{Booking: "a:1", Owner: schema.NameHash(ana.Name)}).copies[0],
	} {
		for _, id := range []string{"a:1000000", "t:1"} {
			t.Run(name+" as "+id, func(t *testing.T) {
				s := newTelling(t)
				s.write(s, "a:1", asking("", "A", "A"))
				stolen.After = []bayou.Name{{Stream: s.accept("a:0", stolen).Stream, Seq: 1 << 40}}
				s.write(s, id, stolen)
				s.dispatch("d:1", "a:1", "B")
				for i := 2; i < 5 && len(anasChanges(s.Tables)) > 0; i++ {
					s.write(s, fmt.Sprint("a:", i), seenOf(anasChanges(s.Tables)[0].Mark).copies[0])
				}
				s.expect("")
				s.write(s, "a:5", asking("a:1", "X", "X"))
				equal(t, "changes after an amend that has failed", len(anasChanges(s.Tables)), 1)
			})
		}
	}
}

// Ana acknowledges a move in a view that has a thief's amend, and then amends. The log has her amend before the thief's, and so another trail.
func TestATrailTakesInTheEditThatLeftNoNotice(t *testing.T) {
	v, g := onAnasBooking(t)
	revokeStolen(v.telling)
	v.view = v.Overlay()
	stolen := asking("a:1", "X", "pending")
	stolen.By.Token = stolenToken
	g = g.with("a:1000000", "stolen", stolen, false).dispatched("d:1", "B")
	v.check(v.see(g, 0, 1).say(amendAnswered("C", "C")))
}

// The book is the owner's first word, whatever the counters say.
func TestAnAmendWithALowerCounterThanItsPendingBookOutdatesAMark(t *testing.T) {
	s := newTelling(t)
	s.dispatch("d:1", "", "B")
	s.write(s, "a:9", asking("", "A", "pending"))
	seen := seenOf(anasChanges(s.Tables)[0].Mark).copies[0]
	s.write(s, "a:2", asking("a:9", "B", "B"))
	s.write(s, "a:11", seen)
	equal(t, "changes", len(anasChanges(s.Tables)), 1)
}

// A thief cancels with ana's token and a high counter, and she then amends in a dark camp. He can't name her answer before it is given.
func TestAThiefsCancelHidesNoLaterAmend(t *testing.T) {
	v, g := onAnasBooking(t)
	v.check(g.with("a:1000", "stolen cancel", Request{Op: Cancel, By: ana, Booking: "a:1"}, false).say(amendAnswered("B", "B")))
}
