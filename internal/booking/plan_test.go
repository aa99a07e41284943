package booking

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/state"
)

type alternativeOf struct {
	condition string
	steps     []Request
}

func when(condition string, steps ...Request) alternativeOf { return alternativeOf{condition, steps} }

func anyway(steps ...Request) alternativeOf { return when("", steps...) }

// planning returns ana's plan, whose steps have the ids PREFIX1, PREFIX2 and so on.
func planning(prefix string, alternatives ...alternativeOf) Request {
	r := Request{Op: Plan, By: ana, Keep: true}
	for n, a := range alternatives {
		r.Conditions = append(r.Conditions, a.condition)
		for _, step := range a.steps {
			r.Steps = append(r.Steps, Step{fmt.Sprint(prefix, len(r.Steps)+1), n, step})
		}
	}
	return r
}

// outlinePlan gives the alternative that has taken effect, and the slots of each of its steps.
func outlinePlan(res *schema.Result) string {
	words := []string{fmt.Sprint(res.Need, ":")}
	for _, s := range res.Steps() {
		var step schema.Result
		if step.Decode(s.Result) == nil && step.Outcome <= schema.Applied {
			words = append(words, "["+spell(step.Slots())+"]")
		}
	}
	return strings.Join(words, " ")
}

func atCedar(r *Request) { r.Incident = "Cedar" }

func unkept(r *Request) { r.Keep = false }

const hourOne = "'1970-01-01T01:00:00Z', '1970-01-01T02:00:00Z'"

func trade() Request { return planning("s:", anyway(cancelOf("a:1"), wants("B60-120"))) }

func TestAPlanTakesEffectAllOrNone(t *testing.T) {
	fireStories(t, map[string]func(f *fire){
		"a trade that loses leaves the old booking": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			camp := f.leave("camp")
			camp.send("p", trade(), "0: [] [B60-120]")
			f.do("b:1", wants("B60-120").from(ben), "booked B60-120")
			camp.returns("rejected held")
			f.holds("a:1", "A60-120")
			f.tells(ana, "a:1 gained >A60-120 not_chosen", "s:2 lost B60-120> not_chosen")
			f.do("a:2", wants("C60-120").of("s:2"), "rejected unknown_booking")
		},
		"one that wins is no change": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			f.do("p", trade(), "0: [] [B60-120]")
			f.holds("a:1", "")
			f.tells(ana)
		},
		"three bookings go round": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			f.do("a:2", wants("B60-120"), "booked B60-120")
			f.do("b:1", wants("C60-120").from(ben), "booked C60-120")
			steps := anyway(wants("B60-120").of("a:1"), wants("C60-120").of("a:2"), wants("A60-120").of("b:1"))
			f.do("p", planning("s:", steps), "rejected not_owner")
			f.do("q", planning("t:", steps).from(dispatcher), "0: [B60-120] [C60-120] [A60-120]")
			f.tells(ben, "b:1 amended C60-120>A60-120 edited")
		},
		"an earlier step gets what a later one gives up, and no more": func(f *fire) {
			f.do("a:1", wants("A60-180"), "booked A60-180")
			f.do("a:2", wants("C60-180"), "booked C60-180")
			f.do("p", planning("s:", anyway(wants("A120-180"), wants("AB60-120"), wants("C90-100"), wants("A60-120").of("a:1"), releaseOf("a:2", 90))),
				"0: [A120-180] [B60-120] [C90-100] [A60-120] [C60-90]")
		},
		"searches find what is given up, and pass what is taken": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			f.do("a:2", wants("B60-120"), "booked B60-120")
			nearest := wants("A60-120")
			nearest.Needs[0].Else = []Fallback{{Kind: "tender", WithinM: WithinMaxM}}
			f.do("p", planning("s:", anyway(nearest, nearest, nearest, cancelOf("a:2"))), "rejected held")
			f.do("q", planning("t:", anyway(nearest, nearest, cancelOf("a:2"))), "0: [B60-120] [C60-120] []")
		},
		"a superseded amend gives nothing up": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			camp := f.leave("camp")
			camp.send("p", planning("s:", anyway(wants("A60-120"), wants("B60-120").of("a:1").with(func(r *Request) { r.Sets = NotePart }))), "0: [A60-120] [B60-120]")
			f.do("s:9", wants("A60-130").of("a:1"), "booked A60-130")
			camp.returns("rejected superseded")
		},
		"two steps divert one booking": func(f *fire) {
			f.do("b:1", wants("A60-180").from(ben), "booked A60-180")
			f.do("p", planning("s:", anyway(diverting("b:1", wants("A60-120")), diverting("b:1", wants("A120-180")))).from(dispatcher), "0: [A60-120] [A120-180]")
			f.tells(ben, "b:1 diverted A60-180> edited")
		},
		"a request passes from one booking to another, but never to two": func(f *fire) {
			numbered := func(r *Request) { r.Number = "E-7" }
			f.do("a:1", wants("A60-120").with(numbered), "booked A60-120")
			b, c := wants("B60-120").with(numbered), wants("C60-120").with(numbered)
			f.do("p", planning("s:", anyway(b), anyway(b, c, cancelOf("a:1")), anyway(b, cancelOf("a:1"))), "2: [B60-120] []")
		},
	})
}

func TestAPlanTellsOfEveryDifference(t *testing.T) {
	either := func() Request {
		return planning("s:", anyway(cancelOf("a:1"), wants("B60-120")), anyway(cancelOf("a:1"), wants("C60-120")))
	}
	begin := func(f *fire) *desk {
		f.do("a:1", wants("A60-120"), "booked A60-120")
		return f.leave("camp")
	}
	fireStories(t, map[string]func(f *fire){
		"a booking that both alternatives cancel is as it was shown": func(f *fire) {
			camp := begin(f)
			camp.send("p", either(), "0: [] [B60-120]")
			f.do("b:1", wants("B60-120").from(ben), "booked B60-120")
			camp.returns("1: [] [C60-120]")
			f.tells(ana, "s:2 lost B60-120> not_chosen", "s:4 gained >C60-120 better_choice")
		},
		"other labels are a change": func(f *fire) {
			camp := begin(f)
			camp.send("p", planning("s:", when("free('B', "+hourOne+")", noting("a:1", "north gate")), anyway(noting("a:1", "south gate"))), "0: [A60-120]")
			f.do("b:1", wants("B60-120").from(ben), "booked B60-120")
			camp.returns("1: [A60-120]")
			f.tells(ana, "a:1 amended A60-120>A60-120 not_chosen")
		},
		"keep tries the alternative that was shown first": func(f *fire) {
			f.do("b:1", wants("B60-120").from(ben), "booked B60-120")
			camp, other := begin(f), f.leave("other")
			camp.send("p", either(), "1: [] [C60-120]")
			other.send("q", planning("t:", anyway(wants("B60-90")), anyway(wants("B200-230"))).with(unkept), "1: [B200-230]")
			f.do("b:2", cancelOf("b:1").from(ben), "applied")
			camp.returns("1: [] [C60-120]")
			f.tells(ana)
			other.returns("0: [B60-90]")
		},
		"a refusal stands": func(f *fire) {
			f.do("b:1", wants("B60-120").from(ben), "booked B60-120")
			camp := begin(f)
			camp.send("p", trade(), "rejected held")
			f.do("b:2", cancelOf("b:1").from(ben), "applied")
			camp.returns("rejected held")
			f.tells(ana)
		},
		"a pending plan is told whole": func(f *fire) {
			camp := begin(f)
			camp.pends("p", trade().with(func(r *Request) { r.Accepted = 60 }))
			camp.returns("0: [] [B60-120]")
			f.tells(ana, "a:1 cancelled A60-120> was_pending", "s:2 gained >B60-120 was_pending")
		},
		"a retry with a ticket is decided alike": func(f *fire) {
			f.do("b:1", wants("B60-120").from(ben), "booked B60-120")
			plan := planning("s:", anyway(wants("B60-120")), anyway(wants("BC60-120")))
			camp := f.leave("camp")
			ticket := camp.send("p", plan, "1: [C60-120]")
			camp.send("p", plan, "1: [C60-120]")
			f.do("b:2", cancelOf("b:1").from(ben), "applied")
			other := f.leave("other")
			other.resend("p", plan, ticket, "1: [C60-120]")
			other.returns("1: [C60-120]")
			camp.returns("duplicate", "duplicate")
			f.tells(ana)
		},
		"one without is told of the other answer": func(f *fire) {
			camp := begin(f)
			camp.send("p", either(), "0: [] [B60-120]")
			f.do("b:1", wants("B60-120").from(ben), "booked B60-120")
			f.do("p", either(), "1: [] [C60-120]")
			camp.returns("duplicate")
			f.tells(ana, "a:1 cancelled > retried", "s:2 lost B60-120> retried", "s:4 gained >C60-120 retried")
		},
		"another write takes the id of a step": func(f *fire) {
			camp := begin(f)
			camp.send("p", either(), "0: [] [B60-120]")
			f.do("s:4", wants("C200-230").from(ben), "booked C200-230")
			camp.returns("rejected id_taken")
			f.holds("s:4", "C200-230")
			f.tells(ana, "a:1 gained >A60-120 not_chosen", "s:2 lost B60-120> not_chosen")
		},
		"or that of the plan": func(f *fire) {
			camp := begin(f)
			camp.send("p", trade(), "0: [] [B60-120]")
			f.do("p", wants("C200-230").from(ben), "booked C200-230")
			camp.returns("duplicate")
			f.tells(ana, "a:1 gained >A60-120 not_chosen", "s:2 lost B60-120> not_chosen")
		},
		"a cancel comes ahead of its step": func(f *fire) {
			camp := begin(f)
			camp.send("p", trade(), "0: [] [B60-120]")
			f.do("a:9", cancelOf("s:2"), "applied")
			camp.returns("rejected cancelled")
			f.tells(ana, "a:1 gained >A60-120 not_chosen", "s:2 lost B60-120> not_chosen")
		},
	})
}

func TestAPlanEntersItsHoldButIsNotCovered(t *testing.T) {
	f := newFire(t)
	camp, plan := heldCamp(f), planning("s:", anyway(wants("BA60-120")))
	ticket := camp.send("p", plan, "0: [A60-120]")
	equal(t, "the step is covered", camp.view.Sure("s:1"), false)
	f.do("q", planning("t:", anyway(wants("A200-230"))), "rejected on_hold")
	other := f.leave("other")
	other.resend("p", plan, ticket, "0: [A60-120]")
	other.returns("0: [A60-120]")
}

func TestNoCoverRestsOnAPlan(t *testing.T) {
	f := newFire(t)
	f.do("a:1", wants("A60-120"), "booked A60-120")
	camp := heldCamp(f)
	camp.send("p", trade(), "0: [] [B60-120]")
	camp.send("b:1", wants("A60-120").from(ben), "booked A60-120")
	camp.send("b:2", wants("A120-180").from(ben), "booked A120-180")
	equal(t, "the covers", []bool{camp.view.Sure("b:1"), camp.view.Sure("b:2")}, []bool{false, true})
}

func TestTheReceiptOfAPlanIsShownWhole(t *testing.T) {
	for _, lost := range []bool{false, true} {
		f := newFire(t)
		f.do("a:1", wants("A60-120"), "booked A60-120")
		f.do("a:2", wants("B60-120"), "booked B60-120")
		camp, neighbour := f.leave("camp"), f.leave("camp")
		camp.send("p", planning("s:", anyway(wants("B60-120").of("a:1"), wants("A60-130").of("a:2"))), "0: [B60-120] [A60-130]")
		want := []string{"B60-120", "A60-130"}
		if lost {
			want = []string{"A60-120", "B60-120"}
			f.do("b:1", wants("A120-130").from(ben), "booked A120-130")
		}
		receipt := camp.commitNext()
		for _, d := range []*desk{camp, neighbour} {
			equal(t, "it is shown", d.takes(receipt), true)
			for i, id := range []string{"a:1", "a:2"} {
				b, _ := d.view.Booking(id)
				equal(t, id, fmt.Sprint(spell(b.Slots), b.Tentative), fmt.Sprint(want[i], false))
			}
			equal(t, "the changes", len(changesOf(d.view, ana)), len(changesOf(f.Tables, ana)))
		}
	}
}

func TestARetryOfAForgottenPlanIsNotExecuted(t *testing.T) {
	f := newFire(t)
	plan := planning("s:", anyway(wants("A60-120"), wants("B600-660"))).from(irrevocable)
	f.do("p:1", plan, "0: [A60-120] [B600-660]")
	base := f.forgetful(300)
	camp := f.leave("camp")
	camp.view = base.Overlay()
	camp.send("p:1", plan, "pending")
	r := camp.commitNext()
	must(t, base.Apply(uint64(r.Commit), uint64(r.Stream), r.Seq, r.ID, r.Result))
	equal(t, "the sum", base.Sum(), f.Sum())
}

func TestConditionsOfPlans(t *testing.T) {
	f := newFire(t)
	f.do("a:1", wants("A60-90", "A90-120", "B100-200").with(atCedar), "booked A60-90+A90-120+B100-200")
	f.do("a:2", wants("C60-120").with(atCedar), "booked C60-120")
	f.do("a:3", cancelOf("a:2"), "applied")
	for condition, want := range map[string]bool{
		"stands('a:1')": true, "stands('a:2')": false, "stands('a:3') || stands('')": false,
		"holds('a:1', 'b')": true, "holds('a:1', 'C')": false,
		"['a:2', 'a:1'].exists(b, stands(b))": true,
		"free('c', " + hourOne + ")":          true, "free('B', " + hourOne + ")": false, "free('X', " + hourOne + ")": false,
		"free('B', '1970-01-01T02:00:00+01:00', '1970-01-01T01:40:00Z')": true,
		"units(' cedar', 'Tender', " + hourOne + ") == 2":                true,
		"units('Pine', 'tender', " + hourOne + ") == 0":                  true,
		"units('Cedar', 'aircraft', " + hourOne + ") > 0":                false,
		"1 / units('Pine', 'tender', " + hourOne + ") == 0":              false,
	} {
		got := decoded(t, f.leave("camp").answer("p", planning("s:", when(condition, wants("C300-360")))))
		equal(t, condition, got.Outcome == schema.Applied, want)
	}
}

func TestAPlanOfTheWrongFormNamesItsField(t *testing.T) {
	book := wants("A60-120")
	wordy := book.with(func(r *Request) { r.Note = strings.Repeat("n", NoteMax) })
	for i, c := range []struct {
		plan  Request
		field string
	}{
		{planning("s:"), "plan"},
		{planning("s:", slices.Repeat([]alternativeOf{anyway(book)}, AlternativesMax+1)...), "plan"},
		{planning("s:", anyway(book), anyway(slices.Repeat([]Request{book}, PlanStepsMax)...)), "plan"},
		{planning("s:", anyway(slices.Repeat([]Request{wordy}, 100)...)), "plan"},
		{planning("s:", anyway(book), anyway()), "plan[1].do"},
		{planning("s ", anyway(book)), "plan[0].do[0].id"},
		{planning("s:", anyway(book), anyway(book)).with(func(r *Request) { r.Steps[1].ID = "s:1" }), "plan[1].do[0].id"},
		{planning("s:", anyway(book), anyway(book, wants("A60-60"))), "plan[1].do[1].book.needs[0].end"},
		{planning("s:", anyway(bookElse(searchWhere("nonsense")))), "plan[0].do[0].book.needs[0].else[0].where"},
		{planning("s:", anyway(cancelOf("a:1"), book.of("a:1"))), "plan[0].do[1].amend.booking"},
		{planning("s:", anyway(cancelOf("s:2"), book)), "plan[0].do[0].cancel.booking"},
		{planning("s:", anyway(cancelOf("a:1")), anyway(diverting("a:1", book))), "plan[1].do[0].book.divert[0]"},
	} {
		e, _ := errors.AsType[*FieldError](c.plan.Validate())
		if e == nil || e.Field != c.field {
			t.Errorf("case %d: got %v, and want the field %s", i, e, c.field)
		}
	}
	for _, condition := range []string{
		"stands(", "stands(1)", "stands('a', 'b')", "kind == 'tender'", "units('a', 'b', " + hourOne + ")", "@facts.stands('a')", "dyn('a').stands('a') + 1",
		"free('A', 'noon', 'night')", "free('A', '2027-08-03T14:00:30Z', '2027-08-03T15:00:00Z')", "free('A', '2027-08-03T14:00:00Z', '2027-08-03T14:00:00Z')",
		"['x'].all(t, free('A', t, t))", "dyn('a').free('A', 'noon', 'night')", strings.Repeat("true && ", 80) + "true",
	} {
		plan := planning("s:", anyway(book), when(condition, book))
		if e, _ := errors.AsType[*FieldError](plan.Validate()); e == nil || e.Field != "plan[1].if" {
			t.Errorf("%s: got %v", condition, e)
		}
	}
}

func TestAPlanWaitsForWhatItBuildsOn(t *testing.T) {
	f := newFire(t)
	f.do("a:1", wants("A60-120"), "booked A60-120")
	f.do("a:2", wants("C60-120"), "booked C60-120")
	write := func(id string, r Request) *bayou.Write {
		return &bayou.Write{ID: id, Body: asAccepted(r.from(irrevocable))}
	}
	waits := func(later, earlier *bayou.Write) bool {
		altered := f.rules.Alters(f, earlier, false)
		return slices.ContainsFunc(f.rules.DependsOn(f, later), func(row bayou.Row) bool { return slices.Contains(altered, row) })
	}
	plan := write("p", planning("s:", when("stands('h:1') && free('C', "+hourOne+")", wants("B60-120")), anyway(cancelOf("a:1"))))
	equal(t, "the book that its condition names", waits(plan, write("h:1", wants("B200-230"))), true)
	equal(t, "the cancel that frees what its condition names", waits(plan, write("x", cancelOf("a:2"))), true)
	equal(t, "an edit of a step's booking", waits(plan, write("x", noting("a:1", "n"))), true)
	equal(t, "another book", waits(plan, write("x", wants("B200-230"))), false)
	equal(t, "an edit of the booking that it makes", waits(write("x", noting("s:1", "n")), plan), true)
}

func TestTheReceiptOfAPlanIsShownThoughAMissingCommitHasTheIDOfAStep(t *testing.T) {
	f := newFire(t)
	behind, camp := f.Fork().Overlay(), f.leave("camp")
	camp.send("p", planning("s:", anyway(wants("A60-120"), wants("B60-120"))), "0: [A60-120] [B60-120]")
	f.do("s:1", wants("C60-120").from(ben), "booked C60-120")
	w := camp.waiting[0]
	e, _ := f.decide(w)
	equal(t, "its result", outline(decoded(t, e.result)), "rejected id_taken")
	equal(t, "it is shown", behind.ApplyEarly(uint64(f.commits+1), uint64(w.Stream), w.Seq, w.ID, e.result), true)
	equal(t, "the changes", len(changesOf(behind, ana)), 2)
	equal(t, "that step is not denied", behind.IsUnshown("s:1"), true)
}

func TestAPlanWhoseResultIsTooLargeIsRejectedAndTold(t *testing.T) {
	f := newFire(t)
	unit := strings.Repeat("U", NameMax)
	f.do("put", putAt(unit, 44, -121), "applied")
	var cancels []Request
	for n := range PlanStepsMax {
		r := Request{Op: Book, By: ana}
		for i := range NeedsMax {
			start := schema.Minute(60 + 2*(n*NeedsMax+i))
			r.Needs = append(r.Needs, Need{Resource: unit, Window: schema.Window{Start: start, End: start + 1}})
		}
		f.office.view = f.Fork().Overlay()
		f.office.answer(fmt.Sprint("a:", n), r)
		f.office.commitNext()
		cancels = append(cancels, cancelOf(fmt.Sprint("a:", n)))
	}
	camp := f.leave("camp")
	equal(t, "the answer", schema.OutcomeOf(camp.answer("p", planning("s:", when("free('A', "+hourOne+")", cancels...)))), schema.Applied)
	f.do("b:1", wants("A60-120").from(ben), "booked A60-120")
	camp.returns("rejected unmet")
	equal(t, "the changes", len(changesOf(f.Tables, ana)), PlanStepsMax)
}

// costlyPlans are for a wideFleet whose tenders are all booked from minute 1,000 to 9,000.
func costlyPlans(t testing.TB) (*primary, map[string]Request) {
	p := wideFleet(t, uniqueTags)
	for n := range wideFleetSize {
		p.write(t, fmt.Sprint("a:", n), Request{Op: Book, By: ana, Needs: []Need{{Resource: fmt.Sprint("T-", n), Window: schema.Window{Start: 1000, End: 9000}}}})
	}
	inEach := func(condition string, steps ...Request) Request {
		return planning("s:", slices.Repeat([]alternativeOf{when(condition, steps...)}, AlternativesMax)...)
	}
	needing := func(start schema.Minute, f Fallback, times int) (steps []Request) {
		for i := range PlanStepsMax/AlternativesMax - 1 {
			last := Fallback{Shift: 10_000 + 100*int32(i)}
			steps = append(steps, Request{Op: Book, Needs: []Need{{Resource: "T-14", Window: schema.Window{Start: start, End: start + 60}, Else: append(slices.Repeat([]Fallback{f}, times), last)}}})
		}
		return append(steps[1:], cancelOf("a:1"), wants("X60-120"))
	}
	var cancels []Request
	for n := range PlanStepsMax - 40 {
		cancels = append(cancels, cancelOf(fmt.Sprint("a:", 100+n)))
	}
	everywhere := Fallback{Kind: "tender", WithinM: WithinMaxM, Tags: []string{"none"}}
	const counts = "[1,2,3,4,5,6,7,8,9,0].all(a, [1,2,3,4,5,6,7,8,9,0].all(b, units('x', 'tender', '1970-01-01T00:00:00Z', '1971-01-01T00:00:00Z') == 0))"
	return p, map[string]Request{
		"searches by a condition": inEach("", needing(60, Fallback{Kind: "tender", WithinM: WithinMaxM, Where: `tags.exists(t, t == "x")`}, 4)...),
		"searches past cancels":   planning("s:", anyway(slices.Concat(needing(1000, everywhere, 15), cancels)...)),
		"shifts":                  inEach("", needing(1000, Fallback{Shift: 1, Until: StepsMax}, 15)...),
		"counts":                  inEach(counts, wants("X60-120")),
	}
}

func TestAPlanHasTheBudgetOfOneWrite(t *testing.T) {
	p, plans := costlyPlans(t)
	for name, plan := range plans {
		must(t, plan.Validate())
		e, work := p.decide(p.accept("p", plan))
		if schema.OutcomeOf(e.result) != schema.Rejected || work > WorkMax || work < WorkMax/10 {
			t.Errorf("%s: %s after %d units of work", name, outline(decoded(t, e.result)), work)
		}
		last := len(plan.Conditions) - 1
		if _, from := plan.alternative(last); last > 0 {
			plan.Conditions[last], plan.Steps = "", append(plan.Steps[:from], Step{"cheap", last, cancelOf("a:7")})
			e, _ = p.decide(p.accept("p", plan.with(unkept)))
			equal(t, name+", and then a cheap alternative", outline(decoded(t, e.result)), "7: []")
		}
	}
}

func BenchmarkCostlyPlans(b *testing.B) {
	p, plans := costlyPlans(b)
	for name, plan := range plans {
		w := p.accept("p", plan)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				new(Rules).Decide(p.Tables, w)
			}
		})
	}
}

func TestAStepFromAfterTheArchiveIsNoneOfAForgottenPlan(t *testing.T) {
	s := newTelling(t)
	s.write(s, "p:1", Request{Op: Cancel, By: irrevocable, Booking: "p:1"})
	camp, w := s.forgetful(10), s.accept("p:1", trade())
	lost := entry{w, s.rules.Repeat(s.Tables, w, false, nil)}
	for _, tables := range []*state.Tables{s.Tables, camp} {
		lost.applyTo(s, tables, s.commits+1)
		steps := schema.StepsOf(s.rules.Repeat(tables.Overlay(), s.accept("p:1", trade()), true, nil))
		equal(t, "the outcome of the retry's first step", schema.OutcomeOf(steps[0].Result), schema.Conflict)
	}
}

func TestAPendingRetryOfAForgottenPlanIsListedAsAtAVoter(t *testing.T) {
	s := newTelling(t)
	s.write(s, "a:1", asking("", "X", "pending"))
	plan := planning("s:", anyway(wants("X2000-2060").of("a:1")), anyway(cancelOf("a:1")))
	plan.Shown.Pending = true
	plan.editSteps(func(s *Step) { s.Shown = Shown{Pending: true} })
	s.write(s, "p:1", plan)
	camp, voter, w := s.forgetful(10).Overlay(), s.Overlay(), s.accept("p:1", plan)
	atCamp, _ := s.rules.Decide(camp, w)
	camp.Apply(uint64(w.Stream), w.Seq, w.ID, atCamp)
	voter.Apply(uint64(w.Stream), w.Seq, w.ID, s.rules.Repeat(voter, w, true, nil))
	equal(t, "what the change asks for", spell(anasChanges(camp)[0].Asked), spell(anasChanges(voter)[0].Asked))
}

func TestAStepFillsTheRequestOfABookingThatAnotherLeavesOnlyArchivedTime(t *testing.T) {
	f := newFire(t)
	f.do("a:1", wants("A900-1100"), "booked A900-1100")
	f.forgetful(1000)
	again := wants("B1000-1100").with(func(r *Request) { r.Number = "a:1" })
	f.do("p", planning("s:", anyway(again, Request{Op: Release, By: ana, Booking: "a:1", At: 1000})), "0: [B1000-1100] [A900-1000]")
}

func TestAPendingRetryOfAPlanPutsTheFirstAnswerInDoubt(t *testing.T) {
	s := newTelling(t)
	s.write(s, "a:1", asking("", "X", "pending"))
	plan := planning("s:", when("stands('none')", wants("X2000-2060").of("a:1")), anyway(cancelOf("a:1")))
	plan.Accepted = 1
	plan.editSteps(func(s *Step) { s.Shown.Known = s.Op == Amend })
	s.write(s, "p:1", plan)
	plan.Pend(s.Tables)
	view, w := s.Overlay(), s.accept("p:1", plan)
	view.Apply(uint64(w.Stream), w.Seq, w.ID, s.rules.Repeat(view, w, true, nil))
	answers := view.Notice("a:1", ana.Name).Answers
	equal(t, "the answers that are in doubt", len(slices.DeleteFunc(answers, func(a schema.Answer) bool { return !a.Doubtful })), 2)
}
