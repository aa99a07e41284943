package booking

import (
	"fmt"
	"strings"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/state"
	"emberline/internal/state/paging"
)

func (r Request) in(incident string) Request { r.Incident = incident; return r }

func (r Request) inEpoch(epoch uint64) Request {
	r.Lines = []schema.Line{{ID: 7, Epoch: epoch}}
	return r
}

func correcting(id, incident string) Request {
	return Request{Op: Amend, Booking: id, By: dispatcher, Sets: IncidentPart, Incident: incident}
}

func takingFrom(id, need string) Request {
	return wants(need).from(dispatcher).with(func(r *Request) { r.Divert = []string{id} })
}

func TestANeedIsTheLastWord(t *testing.T) {
	fireStories(t, map[string]func(f *fire){
		"an earlier cancel spares a later request": func(f *fire) {
			f.do("a:1", wants("A60-120").numbered("E-7"), "booked A60-120")
			camp := f.leave("camp")
			camp.send("a:2", ending("a:1", ana), "applied")
			f.do("a:3", wants("B200-300").numbered("E-7"), "rejected filled")
			camp.returns("applied")
			f.unfilled("E-7 ana B200-300 filled")
		},
		"also under another CLIENT, and without a number": func(f *fire) {
			f.do("a:1", wants("A60-120").numbered(""), "booked A60-120")
			camp := f.leave("camp")
			camp.send("a:2", ending("a:1", ana).inEpoch(1), "applied")
			f.do("b:1", wants("B200-300").numbered("a:1").inEpoch(2), "rejected filled")
			camp.returns("applied")
			f.unfilled("a:1 ana B200-300 filled")
		},
		"a later cancel withdraws an earlier request": func(f *fire) {
			f.do("a:1", wants("A60-120").numbered(""), "booked A60-120")
			camp := f.leave("camp")
			camp.send("a:2", wants("B60-120").numbered("a:1"), "rejected filled")
			camp.send("a:3", wants("A60-120").numbered("E-7"), "rejected held")
			f.do("a:4", ending("a:1", ana), "applied")
			f.do("a:5", ending("a:3", ana), "applied")
			camp.returns("rejected filled", "rejected held")
			f.unfilled()
		},
		"a cancel ahead of its book withdraws what was asked in between": func(f *fire) {
			camp := f.leave("camp")
			camp.send("a:1", wants("A60-120").numbered("E-7"), "booked A60-120")
			camp.send("a:2", wants("B60-120").numbered("E-7"), "rejected filled")
			f.do("a:3", wants("X60-120").numbered("E-7"), "rejected unknown_resource")
			f.do("a:4", ending("a:1", ana), "applied")
			camp.returns("rejected cancelled", "rejected filled")
			f.unfilled()
		},
		"but not what its crew has asked since": func(f *fire) {
			for i, by := range []schema.Author{dispatcher, ana} {
				id, number := fmt.Sprint("a", i, ":"), fmt.Sprint("E-", i)
				camp := f.leave("camp")
				camp.send(id+"1", wants("A60-120").numbered(number), "booked A60-120")
				f.do(fmt.Sprint("other", i, ":1"), ending(id+"1", by), "applied")
				f.do(id+"2", wants("X60-120").numbered(number), "rejected unknown_resource")
				camp.returns("rejected cancelled")
			}
			f.unfilled("E-0 ana X60-120 unknown_resource", "E-1 ana X60-120 unknown_resource")
		},
		"a refused amend changes nothing": func(f *fire) {
			f.do("b:1", wants("B10-20").from(ben), "booked B10-20")
			camp := f.leave("camp")
			camp.send("a:1", wants("A60-120"), "booked A60-120")
			camp.send("a:2", wants("B10-20").of("a:1"), "rejected held")
			f.do("b:2", wants("A60-120").from(ben), "booked A60-120")
			camp.returns("rejected held", "rejected held")
			f.unfilled("a:1 ana A60-120 held")
		},
		"an amend that its crew goes by counts after a divert": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			camp := f.leave("camp")
			camp.send("a:2", wants("A200-300").of("a:1"), "booked A200-300")
			f.do("hq:1", takingFrom("a:1", "A60-120"), "booked A60-120")
			camp.returns("rejected cancelled")
			f.unfilled("a:1 ana A200-300 diverted")
		},
		"and after its plan has lost": func(f *fire) {
			camp := f.leave("camp")
			camp.answer("p", planning("s:", anyway(wants("A60-120").numbered("E-7"))))
			camp.send("a:2", wants("A200-300").of("s:1"), "booked A200-300")
			f.do("b:1", wants("A60-300").from(ben), "booked A60-300")
			camp.returns("rejected held", "rejected unknown_booking")
			f.unfilled("E-7 ana A200-300 held")
		},
		"and after its book has been refused as filled": func(f *fire) {
			camp := f.leave("camp")
			camp.send("a:1", wants("A60-120").numbered("E-7"), "booked A60-120")
			camp.send("a:2", wants("A200-300").of("a:1"), "booked A200-300")
			f.do("b:1", wants("B60-120").numbered("E-7").from(ben), "booked B60-120")
			camp.returns("rejected filled", "rejected unknown_booking")
			f.do("b:2", ending("b:1", ben), "applied")
			f.unfilled("E-7 ana A200-300 filled")
		},
		"a dispatcher's cancel of a revived book lists nothing": func(f *fire) {
			camp := f.leave("camp")
			camp.send("a:1", wants("A60-120"), "booked A60-120")
			camp.send("a:2", wants("B60-120").of("a:1"), "booked B60-120")
			f.do("b:1", wants("A60-120").from(ben), "booked A60-120")
			camp.returns("rejected held", "booked B60-120")
			f.do("hq:1", ending("a:1", dispatcher), "applied")
			f.unfilled()
		},
		"a release for later doesn't hide that dispatch has taken the unit": func(f *fire) {
			f.do("a:1", wants("A10-120"), "booked A10-120")
			f.now = 20
			f.do("hq:1", releaseOf("a:1", 0).from(dispatcher), "applied A10-20")
			f.now = 30
			f.do("a:2", releaseOf("a:1", 100), "rejected cancelled")
			f.tells(ana, "a:1 amended A10-120>A10-20 edited")
		},
		"a refused rebooking of one day leaves the others": func(f *fire) {
			f.do("a:1", wants("A60-120", "A200-300", "A400-500").numbered(""), "booked A60-120+A200-300+A400-500")
			f.do("hq:1", takingFrom("a:1", "A60-120"), "booked A60-120")
			f.do("a:2", wants("X60-120").numbered("a:1"), "rejected unknown_resource")
			f.unfilled("a:1 ana X60-120+A200-300+A400-500 diverted")
			f.do("a:3", wants("Y200-250").numbered("a:1"), "rejected unknown_resource")
			f.unfilled("a:1 ana X60-120+Y200-250+A250-300+A400-500 diverted")
			f.do("a:4", wants("X600-700").numbered("a:1"), "rejected unknown_resource")
			f.unfilled("a:1 ana X600-700 unknown_resource")
		},
		"a release cuts the need, and hides no loss": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			f.do("hq:1", takingFrom("a:1", "A60-120"), "booked A60-120")
			f.do("a:2", releaseOf("a:1", 100), "rejected cancelled")
			f.unfilled("a:1 ana A60-100 diverted")
			f.tells(ana, "a:1 diverted A60-120> edited")
			f.do("a:3", releaseOf("a:1", 0), "applied")
			f.unfilled()
		},
	})
}

func TestAFillFindsItsRow(t *testing.T) {
	fireStories(t, map[string]func(f *fire){
		"whatever incident is typed": func(f *fire) {
			f.do("a:1", wants("X60-120").numbered("E-9"), "rejected unknown_resource")
			f.do("hq:1", wants("A60-120").numbered("a:1").in("Oak").byDispatchFor(ana), "booked A60-120")
			f.unfilled()
			f.do("a:2", wants("B60-120").numbered("a:1"), "rejected filled")
			f.do("a:3", wants("B60-120").numbered("E-9").in("Pine"), "booked B60-120")
			f.do("hq:2", ending("hq:1", dispatcher), "applied")
			f.unfilled("E-9 ana B60-120 filled")
			f.do("a:4", ending("a:1", ana), "applied")
			f.unfilled()
		},
		"also in a plan that amends its booking": func(f *fire) {
			f.do("a:1", wants("A60-120").numbered(""), "booked A60-120")
			f.do("p", planning("s:", anyway(wants("B60-120").of("a:1"), wants("C60-120").numbered("a:1").in("Oak"))), "rejected filled")
		},
		"by its number, if it has no incident": func(f *fire) {
			f.do("a:1", wants("X60-120").numbered("E-9").in(""), "rejected unknown_resource")
			f.do("hq:1", wants("A60-120").numbered("E-9").byDispatchFor(ana), "booked A60-120")
			f.unfilled()
		},
		"a corrected incident takes only its own request along": func(f *fire) {
			f.do("a:1", wants("A60-120").numbered(""), "booked A60-120")
			f.do("a:2", ending("a:1", ana), "applied")
			f.do("a:3", wants("X60-120").numbered("a:1"), "rejected unknown_resource")
			f.do("a:4", wants("B60-120").numbered("a:1"), "booked B60-120")
			f.do("b:1", wants("C60-120").numbered("a:1").from(ben), "rejected filled")
			f.do("hq:1", correcting("a:4", "Oak"), "booked B60-120")
			f.unfilled("a:1 ben C60-120 filled")
		},
		"in any case of an id without a colon": func(f *fire) {
			for i, id := range []string{"req-a", "REQ-B", "Req-c"} {
				unit := string(rune('A' + i))
				f.do(id, wants(unit+"60-120").numbered(""), "booked "+unit+"60-120")
				f.do("again-"+id, wants("A200-300").numbered("rEQ-"+unit), "rejected filled")
			}
		},
	})
}

func TestACrewWhoseUnitIsHandedOverKeepsItsNeed(t *testing.T) {
	for name, handover := range map[string]Request{"to another incident": correcting("hq:1", "Pine"), "for other hours": wants("A200-300").of("hq:1")} {
		t.Run(name, func(t *testing.T) {
			f := newFire(t)
			f.do("a:1", wants("X60-120").numbered("E-1"), "rejected unknown_resource")
			f.do("hq:1", wants("A60-120").numbered("E-1").byDispatchFor(ana), "booked A60-120")
			f.office.answer("hq:2", handover.byDispatchFor(ben))
			f.pass(f.office.waiting[0])
			f.office.waiting = nil
			f.do("b:1", ending("hq:1", ben), "applied")
			page, _ := f.Unfilled(state.UnfilledFilter{Labels: schema.Labels{Incident: "Cedar"}}, f.now, paging.Cursor{}, 9)
			equal(t, "the requests of Cedar", len(page), 1)
			f.unfilled("E-1 ana X60-120 unknown_resource")
		})
	}
}

func TestADispatchersEditOutlivesACrewsLostBook(t *testing.T) {
	lose := func(f *fire, edit Request, shown string) *desk {
		camp := f.leave("camp")
		camp.send("a:1", wants("A60-120"), "booked A60-120")
		camp.send("hq:1", edit.from(dispatcher), shown)
		f.do("b:1", wants("A100-120").from(ben), "booked A100-120")
		return camp
	}
	fireStories(t, map[string]func(f *fire){
		"an amend": func(f *fire) {
			lose(f, wants("B60-120").of("a:1"), "booked B60-120").returns("rejected held", "booked B60-120")
			f.tells(ana, "a:1 gained A60-120>B60-120 revived")
			f.unfilled()
		},
		"a release": func(f *fire) {
			lose(f, releaseOf("a:1", 90), "applied A60-90").returns("rejected held", "applied A60-90")
		},
		"but not one that was shown nothing": func(f *fire) {
			lose(f, wants("X60-120").of("a:1"), "rejected unknown_resource").returns("rejected held", "rejected unknown_resource")
			f.do("hq:2", wants("B60-120").of("a:1").from(dispatcher), "rejected unknown_booking")
		},
		"nor at level 3": func(f *fire) {
			f.rules.FirstLevel = 3
			lose(f, wants("B60-120").of("a:1"), "booked B60-120").returns("rejected held", "rejected unknown_booking")
		},
	})
}

func TestACancelOfALostFillLeavesTheCrewsNeed(t *testing.T) {
	fill := func(f *fire) *desk {
		f.do("a:1", wants("X60-120").numbered("E-7"), "rejected unknown_resource")
		camp := f.leave("camp")
		camp.send("hq:1", wants("A60-120").numbered("E-7").byDispatchFor(ana), "booked A60-120")
		f.do("b:1", wants("A60-120").from(ben), "booked A60-120")
		return camp
	}
	fireStories(t, map[string]func(f *fire){
		"which the listed book's cancel then withdraws": func(f *fire) {
			camp := fill(f)
			camp.send("hq:2", ending("hq:1", dispatcher), "applied")
			camp.returns("rejected held", "applied")
			f.unfilled("E-7 ana A60-120 held")
			f.do("hq:3", ending("a:1", dispatcher), "applied")
			f.unfilled()
		},
		"also if it comes ahead": func(f *fire) {
			camp := fill(f)
			f.do("hq:2", ending("hq:1", dispatcher), "applied")
			camp.returns("rejected cancelled")
			f.unfilled("E-7 ana X60-120 unknown_resource")
		},
		"unless it is the crew's": func(f *fire) {
			camp := fill(f)
			camp.send("a:2", ending("hq:1", ana), "applied")
			camp.returns("rejected held", "applied")
			f.unfilled()
		},
	})
}

func TestAtLevel3EachRefusedBookIsListedInItsTurn(t *testing.T) {
	for _, between := range []int{0, 3000} { // enough for the index to have both
		f := newFire(t)
		f.rules.FirstLevel = 3
		f.do("a:1", wants("X200-300").numbered("E-7"), "rejected unknown_resource")
		f.do("a:2", wants("X800-900").numbered("E-7"), "rejected unknown_resource")
		f.do("a:3", wants("X500-600").numbered("E-7"), "rejected unknown_resource")
		for i := range between {
			f.write(f, fmt.Sprint("b:", i), wants("X10-20").from(ben))
		}
		f.now = 30
		for _, tables := range []*state.Tables{f.Tables, f.baseAt(30)} {
			for now, want := range map[schema.Minute]string{30: "X200-300", 300: "X500-600", 600: "X800-900"} {
				equal(t, "the list", unfilledIn(tables, state.UnfilledFilter{}, now, 2), []string{"E-7 ana " + want + " unknown_resource"})
			}
		}
		f.do("a:4", ending("a:1", ana), "applied")
		f.unfilled()
	}
}

func TestRequestsOfLevel3StayListed(t *testing.T) {
	f := newFire(t)
	f.rules.FirstLevel = 3
	f.do("a:1", wants("X200-300").numbered("E-7"), "rejected unknown_resource")
	f.do("a:2", wants("X10-20").numbered("E-7"), "rejected unknown_resource")
	f.do("a:3", wants("X60-120").numbered("E-8"), "rejected unknown_resource")
	f.do("a:4", releaseOf("a:3", 100), "applied")
	f.do("e-9", wants("A60-120").numbered(""), "booked A60-120")
	f.do("a:5", wants("B60-120").numbered("E-9"), "booked B60-120")
	f.do("a:6", wants("C60-120"), "booked C60-120")
	f.do("hq:1", takingFrom("a:6", "C60-120"), "booked C60-120")
	f.do("up", Request{Op: Upgrade, Level: 4, By: schema.Author{Name: "root", Rights: schema.Admin}}, "applied")
	f.now = 30
	f.unfilled("a:6 ana C60-120 diverted", "E-7 ana X200-300 unknown_resource")
	f.forget(30)
	f.do("a:7", releaseOf("a:1", 250), "rejected unknown_booking")
	f.unfilled("a:6 ana C60-120 diverted", "E-7 ana X200-250 unknown_resource")
}

// covered has a camp with a hold on a unit book that under a number.
func (f *fire) covered(site, id, unit, number string) *desk {
	terms := &schema.HoldTerms{ID: site, Site: site, Resources: []string{unit}, Window: schema.Window{Start: 1, End: 900}, Always: true}
	f.do("hold-"+site, Request{Op: PutHold, Hold: terms, By: dispatcher}, "applied")
	camp := f.leave(site)
	camp.setting = Setting{Reach: CutOff, MayCover: true}
	equal(f.T, "it is covered", camp.send(id, wants(unit+"60-120").numbered(number), "booked "+unit+"60-120").Covered(), true)
	return camp
}

func (f *fire) stands(id, slots, number string) {
	f.Helper()
	b, _ := f.Booking(id)
	equal(f.T, "the booking "+id, []any{b.Cancelled, spell(b.Slots), b.Request}, []any{false, slots, number})
}

func TestARequestTakesNoUnitFromAFinalOrACoveredBooking(t *testing.T) {
	const id = "a.by=ana:1"
	rival := wants("B60-120").numbered("E-7")
	stories := map[string]func(f *fire){
		"earlier covers": func(f *fire) {
			first, second, third := f.covered("camp", id, "A", "E-7"), f.covered("gulch", "b.by=ana:1", "B", "E-7"), f.covered("ridge", "c.by=ana:1", "C", "e-7")
			first.returns("booked A60-120")
			second.returns("booked B60-120")
			third.returns("booked C60-120")
			f.stands(id, "A60-120", "E-7")
			f.stands("b.by=ana:1", "B60-120", "E-7 (double 1)")
			f.stands("c.by=ana:1", "C60-120", "e-7 (double 2)")
		},
		"a request that is radioed in under the book's id": func(f *fire) {
			camp := f.covered("camp", id, "A", "")
			f.do("hq:1", rival.numbered(id).byDispatchFor(ana), "booked B60-120")
			body := camp.waiting[0].Body
			camp.returns("booked A60-120")
			f.stands("hq:1", "B60-120", id)
			f.stands(id, "A60-120", id+" (double 1)")
			equal(f.T, "its retry is another write", Contradicts(body, f.log[bayou.CSN(f.commits)].result), false)
		},
		"a cover that has been cancelled": func(f *fire) {
			camp := f.covered("camp", id, "A", "E-7")
			camp.send("a.by=ana:2", ending(id, ana), "applied")
			f.do("hq:1", rival.byDispatchFor(ana), "booked B60-120")
			camp.returns("booked A60-120", "applied")
			f.stands("hq:1", "B60-120", "E-7")
			f.do("a:3", wants("C60-120").numbered("E-7"), "rejected filled")
		},
		"but a cover that is broken is refused": func(f *fire) {
			camp := f.covered("camp", id, "A", "E-7")
			f.do("end", Request{Op: PutHold, Hold: &schema.HoldTerms{ID: "camp"}, By: dispatcher}, "applied")
			f.do("x:1", rival, "booked B60-120")
			camp.returns("rejected filled")
			f.tells(ana, id+" lost A60-120> released")
		},
	}
	for name, c := range map[string]struct {
		id   string
		book Request
	}{
		"its owner's": {"x:1", rival}, "its session's later one": {"a.by=ana:3", rival}, "another crew's": {"x:1", rival.from(ben)},
		"a dispatcher's": {"x:1", rival.from(dispatcher)},
	} {
		stories[name] = func(f *fire) {
			camp := f.covered("camp", id, "A", "E-7")
			f.do(c.id, c.book, "booked B60-120")
			f.now = 80
			camp.returns("booked A60-120")
			f.stands(c.id, "B60-120", "E-7")
			f.stands(id, "A60-120", "E-7 (double 1)")
			equal(f.T, "the revision", decoded(f.T, f.log[bayou.CSN(f.commits)].result).Revision(), revision040)
			f.tells(ana)
			f.tells(c.book.By)
			f.do("hq:9", ending(c.id, dispatcher), "applied")
			f.stands(id, "A60-120", "E-7 (double 1)")
			f.unfilled()
		}
	}
	fireStories(t, stories)
}

func TestTheDoubleOfTheLongestNumberCanBeRebooked(t *testing.T) {
	longest := strings.Repeat("E", LabelMax)
	newFire(t).do("a:1", wants("A60-120").numbered(schema.Doubled(longest, 12)), "booked A60-120")
	equal(t, "a longer number is valid", new(wants("A60-120").numbered(longest+"E")).Validate() == nil, false)
}

func TestAnAmendInARejectedPlanReplacesTheNeedOfAnotherSuchPlan(t *testing.T) {
	f := newFire(t)
	camp, first := f.leave("camp"), planning("s:", anyway(wants("A60-120")))
	second := planning("t:", anyway(wants("C60-120"), wants("A200-300").of(first.Steps[0].ID)))
	f.do("b:1", wants("A60-120", "C60-120").from(ben), "booked A60-120+C60-120")
	camp.send("p:1", first, "0: [A60-120]")
	camp.send("p:2", second, "0: [C60-120] [A200-300]")
	camp.returns("rejected held", "rejected held")
	f.unfilled(second.Steps[0].ID+" ana C60-120 held", first.Steps[0].ID+" ana A200-300 held")
}

func TestAnAmendOfABookThatWasRefusedWithItsPlanIsListed(t *testing.T) {
	for _, withdrawn := range []bool{false, true} {
		f := newFire(t)
		f.do("a:1", wants("C10-50"), "booked C10-50")
		camp, plan := f.leave("camp"), planning("s:", anyway(wants("A60-120"), releaseOf("a:1", 30)))
		step := plan.Steps[0].ID
		f.do("b:1", wants("A60-120").from(ben), "booked A60-120")
		camp.send("p:1", plan, "0: [A60-120] [C10-30]")
		camp.send("a:2", wants("B60-150").of(step), "booked B60-150")
		f.rules.Tick(f.now.Time())
		if f.pass(camp.waiting[0]); withdrawn {
			f.do("hq:1", cancelOf(step).from(dispatcher), "applied")
		}
		if f.pass(camp.waiting[1]); withdrawn {
			f.unfilled()
		} else {
			f.unfilled(step + " ana B60-150 not_chosen")
		}
	}
}
