package booking

import (
	"errors"
	"fmt"
	"testing"

	"emberline/internal/knownbug"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
)

// filling makes a book dispatch's fill of ana's request E-7, as that was listed.
func (r Request) filling(listed string, hours ...string) Request {
	r.IfUnfilled = &Listing{Booking: listed}
	for _, n := range wants(hours...).Needs {
		r.IfUnfilled.Hours = append(r.IfUnfilled.Hours, n.Window)
	}
	return r.numbered("E-7").byDispatchFor(ana)
}

func (r Request) given(booking, version string) Request {
	r.IfVersions = append(r.IfVersions, Versioned{booking, version})
	return r
}

func (r Request) leaving(p Parts) Request { r.Leave(p); return r }

// race has a desk make a write by what it shows now, and somebody else another first. The desk hears of that in time, or is cut off.
func race(t *testing.T, setUp, meanwhile func(*fire), write Request, shown, want string, check func(*fire)) {
	t.Run("at once", func(t *testing.T) {
		f := newFire(t)
		setUp(f)
		meanwhile(f)
		f.do("desk:1", write, want)
		check(f)
	})
	t.Run("across an outage", func(t *testing.T) {
		f := newFire(t)
		setUp(f)
		camp := f.leave("camp")
		camp.send("desk:1", write, shown)
		meanwhile(f)
		camp.returns(want)
		check(f)
	})
}

func leaveUnfilled(f *fire) {
	f.do("b:1", wants("A10-400").from(ben), "booked A10-400")
	f.do("a:1", wants("A60-120").numbered("E-7"), "rejected held")
}

func TestAFillNeedsItsRequestAsItWasListed(t *testing.T) {
	withdraw := func(f *fire) { f.do("a:2", ending("a:1", ana), "applied") }
	askAgain := func(needs ...string) func(*fire) {
		return func(f *fire) { f.do("a:2", wants(needs...).numbered("E-7"), "rejected held") }
	}
	for name, c := range map[string]struct {
		meanwhile func(*fire)
		want      string
		listed    []string
	}{
		"untouched":                {func(*fire) {}, "booked B60-120", nil},
		"withdrawn":                {withdraw, "rejected changed", nil},
		"asked for other hours":    {askAgain("A90-200"), "rejected changed", []string{"E-7 ana A90-200 held"}},
		"asked for a second unit":  {askAgain("A60-120", "C60-120"), "rejected changed", []string{"E-7 ana A60-120+C60-120 held"}},
		"asked for the same again": {askAgain("A60-90", "A90-120"), "booked B60-120", nil},
		"asked for another kind": {func(f *fire) {
			f.do("hq:1", describing("C", nil).with(func(r *Request) { r.Resource.Kind = "helicopter" }), "applied")
			f.do("b:2", wants("C10-400").from(ben), "booked C10-400")
			askAgain("C60-120")(f)
		}, "rejected changed", []string{"E-7 ana C60-120 held"}},
		"filled by another": {func(f *fire) {
			f.do("hq:1", wants("C60-120").filling("a:1", "A60-120"), "booked C60-120")
		}, "rejected filled", nil},
		"filled and cancelled by its crew": {func(f *fire) {
			f.do("a:2", wants("C60-120").numbered("E-7"), "booked C60-120")
			f.do("a:3", ending("a:2", ana), "applied")
		}, "rejected changed", nil},
		"asked for the rest of its time": {func(f *fire) {
			f.now = 80
			askAgain("A80-120")(f)
		}, "booked B60-120", nil},
	} {
		t.Run(name, func(t *testing.T) {
			race(t, leaveUnfilled, c.meanwhile, wants("B60-120").filling("a:1", "A60-120"), "booked B60-120", c.want, func(f *fire) { f.unfilled(c.listed...) })
		})
	}
	fireStories(t, map[string]func(f *fire){
		"a refused one does not bring a withdrawn request back": func(f *fire) {
			leaveUnfilled(f)
			camp := f.leave("camp")
			camp.send("hq:1", wants("A60-120").filling("a:1", "A60-120"), "rejected held")
			camp.send("hq:2", planning("s:", anyway(wants("A60-120").filling("a:1", "A60-120"))).from(dispatcher).with(func(r *Request) { r.Keep = true }), "rejected held")
			withdraw(f)
			camp.returns("rejected held", "rejected held")
			f.unfilled()
		},
		"a refused one leaves the need as it is, and can be tried again": func(f *fire) {
			leaveUnfilled(f)
			f.do("b:2", wants("C10-400").from(ben), "booked C10-400")
			f.do("hq:1", wants("C70-90").filling("a:1", "A60-120"), "rejected held")
			f.unfilled("E-7 ana A60-120 held")
			f.do("hq:2", wants("B70-90").filling("a:1", "A60-120"), "booked B70-90")
		},
		"the crew is told, even if the time is over by then": func(f *fire) {
			leaveUnfilled(f)
			camp := f.leave("camp")
			camp.send("hq:1", wants("B60-120").filling("a:1", "A60-120"), "booked B60-120")
			withdraw(f)
			f.now = 500
			camp.returns("rejected changed")
			f.tells(ana, "hq:1 lost B60-120> changed")
		},
		"one that passes the refused book is booked": func(f *fire) {
			f.do("hq:1", wants("B60-120").filling("a:1", "A60-120"), "booked B60-120")
		},
	})
}

func TestADivertTakesOnlyTheVersionsThatItNames(t *testing.T) {
	book := func(f *fire) { f.do("b:1", wants("A60-120").from(ben), "booked A60-120") }
	divert := wants("A60-120").numbered("E-7").byDispatchFor(ana).with(func(r *Request) { r.Divert = []string{"b:1"} }).given("b:1", "b:1")
	race(t, book, func(*fire) {}, divert, "booked A60-120", "booked A60-120", func(f *fire) { f.holds("b:1", "") })
	race(t, book, func(f *fire) {
		f.do("b:2", wants("A60-300", "B60-300").from(ben).of("b:1"), "booked A60-300+B60-300")
	}, divert, "booked A60-120", "rejected held", func(f *fire) {
		f.holds("b:1", "A60-300+B60-300")
		f.unfilled("E-7 ana A60-120 held")
	})
	race(t, book, func(f *fire) { f.do("b:2", ending("b:1", ben), "applied") }, divert, "booked A60-120", "booked A60-120", func(f *fire) { f.unfilled() })
}

func TestEndingHalfOfADoubleNeedsTheOtherHalf(t *testing.T) {
	double := func(f *fire) {
		f.do("a:1", wants("A60-120"), "booked A60-120")
		f.do("a:2", wants("B60-120"), "booked B60-120")
	}
	release := func(id string) Request { return Request{Op: Release, Booking: id, At: 90, By: dispatcher} }
	keepsB := func(f *fire) { f.holds("a:2", "B60-120") }
	race(t, double, func(*fire) {}, ending("a:2", dispatcher).given("a:1", "a:1"), "applied", "applied", func(f *fire) { f.holds("a:2", "") })
	race(t, double, func(f *fire) { f.do("hq:1", ending("a:1", dispatcher).given("a:2", "a:2"), "applied") },
		ending("a:2", dispatcher).given("a:1", "a:1"), "applied", "rejected changed", keepsB)
	race(t, double, func(f *fire) { f.do("hq:1", release("a:1"), "applied A60-90") },
		release("a:2").given("a:1", "a:1"), "applied B60-90", "rejected changed", keepsB)
}

func TestAnIncidentsEditLeavesItsOtherField(t *testing.T) {
	pine := func(f *fire) { f.do("hq:1", registering("Pine", atCamp, 3), "applied") }
	moved := func(f *fire) { f.do("hq:2", registering("Pine", atOtherFire, 3).leaving(PriorityPart), "applied") }
	raised := func(f *fire) { f.do("hq:2", registering("Pine", atCamp, 1).leaving(PlacePart), "applied") }
	hasBoth := func(f *fire) {
		equal(f.T, "Pine", []any{f.Incident("Pine").At, f.Incident("Pine").Priority}, []any{atOtherFire, uint8(1)})
	}
	race(t, pine, moved, registering("Pine", atCamp, 1).leaving(PlacePart), "applied", "applied", hasBoth)
	race(t, pine, raised, registering("Pine", atOtherFire, 3).leaving(PriorityPart), "applied", "applied", hasBoth)
	race(t, pine, func(f *fire) {
		f.do("hq:2", registering("Pine", geo.Point{}, 0).with(func(r *Request) { r.Removes = true }), "applied")
	}, registering("Pine", atCamp, 1).leaving(PlacePart), "applied", "rejected changed", func(f *fire) { equal(f.T, "the incidents", len(f.Incidents()), 0) })

	t.Run("in whatever order one author's commit", func(t *testing.T) {
		f := newFire(t)
		pine(f)
		f.do("hq:5", registering("Pine", atCamp, 1).leaving(PlacePart), "applied")
		f.do("hq:4", registering("Pine", atCamp, 4).leaving(PlacePart), "rejected superseded")
		f.do("hq:3", registering("Pine", atOtherFire, 5), "applied")
		f.do("hq:2", registering("Pine", atCamp, 3).leaving(PriorityPart), "rejected superseded")
		hasBoth(f)
	})
}

func TestAPutCanLeaveTheAttributesThatItDoesNotName(t *testing.T) {
	edit := describing("A", map[string]string{"radio": "R7"}).leaving(allParts | AttributesPart).with(func(r *Request) { r.Erases = []string{"pump"} })
	race(t, func(f *fire) {
		f.do("hq:1", describing("A", map[string]string{"gallons": "4000", "pump": "old"}), "applied")
	}, func(f *fire) {
		f.do("hq:2", describing("A", map[string]string{"gallons": "500", "pump": "old"}).with(func(r *Request) { r.Resource.InService, r.Resource.Kind = false, "engine" }), "applied")
	}, edit, "applied", "applied", func(f *fire) {
		unit, _, _ := f.Resource("A")
		equal(f.T, "the unit", []any{unit.InService, unit.Kind, unit.Attributes.Map()}, []any{false, "engine", map[string]string{"gallons": "500", "radio": "R7"}})
	})

	f, all := newFire(t), map[string]string{}
	for i := range AttributesMax {
		all[fmt.Sprint("a", i)] = "x"
	}
	f.do("hq:1", describing("A", all), "applied")
	f.do("hq:2", edit, "rejected too_many")
}

func TestEditsOfTwoAttributesBothCountInAnyOrder(t *testing.T) {
	f := newFire(t)
	camp := f.leave("camp")
	camp.send("hq:1", describing("A", map[string]string{"gallons": "500"}).leaving(allParts|AttributesPart), "applied")
	f.do("hq:2", describing("A", map[string]string{"radio": "R7"}).leaving(allParts|AttributesPart), "applied")
	camp.returns("rejected superseded")
	var symptom error
	if unit, _, _ := f.Resource("A"); unit.Attributes.Get("gallons") != "500" {
		symptom = fmt.Errorf("the unit has only %v", unit.Attributes.Map())
	}
	knownbug.Stands(t, "attributes-1", symptom)
}

func TestAShiftThatIsPlannedTwiceLeavesNoNeed(t *testing.T) {
	f, shift := newFire(t), wants("A60-120").numbered(ShiftPrefix+"9f").byDispatchFor(ana)
	f.do("hq:1", shift, "booked A60-120")
	f.do("hq:2", shift, "rejected filled")
	f.do("hq:3", ending("hq:1", dispatcher), "applied")
	f.unfilled()
}

func TestTheseChecksWaitForTheirLevel(t *testing.T) {
	fill := wants("B60-120").filling("a:1", "A60-120")
	for field, c := range map[string]struct {
		write Request
		want  string
	}{
		"book.if_unfilled":               {fill, "rejected above_level"},
		"cancel.if_versions":             {ending("a:2", dispatcher).given("a:1", "a:1"), "rejected above_level"},
		"leave":                          {registering("Pine", atCamp, 1).leaving(PriorityPart), "rejected above_level"},
		"plan[0].do[0].book.if_unfilled": {planning("s:", anyway(fill)).from(dispatcher), "rejected malformed"},
	} {
		f := newFire(t)
		f.rules.FirstLevel = MendsLevel - 1
		named, level := c.write.FieldAbove(MendsLevel - 1)
		equal(t, "the field and its level", []any{named, level}, []any{field, MendsLevel})
		f.do("x:1", c.write, c.want)
	}
}

func TestBadChecksNameTheirField(t *testing.T) {
	fill := wants("B60-120").filling("a:1", "A60-120")
	for _, c := range []struct {
		write Request
		field string
	}{
		{fill.with(func(r *Request) { r.Number = "" }), "book.request"},
		{wants("B60-120").filling("a:1"), "book.if_unfilled.hours"},
		{wants("B60-120").filling("", "A60-120"), "book.if_unfilled.booking"},
		{fill.with(func(r *Request) { r.IfUnfilled = &Listing{"a:1", []schema.Window{{Start: 9, End: 9}}} }), "book.if_unfilled.hours[0].end"},
		{fill.given("b:1", "b:1"), "book.if_versions"},
		{ending("a:1", ana).given("b:1", ""), "cancel.if_versions"},
		{registering("Pine", atCamp, 1).leaving(PlacePart | PriorityPart), "leave"},
		{registering("Pine", atCamp, 1).leaving(Tags), "leave"},
		{putAt("A", 44, -121).leaving(allParts), "leave"},
		{putAt("A", 44, -121).leaving(AttributesPart), "leave"},
		{describing("A", nil).leaving(PriorityPart), "leave"},
		{wants("B60-120").leaving(AttributesPart), "leave"},
	} {
		fault, _ := errors.AsType[*FieldError](c.write.Validate())
		if fault == nil || fault.Field != c.field {
			t.Errorf("got %v, want a fault in %s", fault, c.field)
		}
	}
}

func TestAnEditOfARefusedFillLeavesItsRequest(t *testing.T) {
	for name, edit := range map[string]struct {
		write Request
		shown string
	}{
		"cancel":  {ending("hq:1", dispatcher), "applied"},
		"release": {Request{Op: Release, Booking: "hq:1", At: 90, By: dispatcher}, "applied B60-90"},
		"amend":   {wants("B70-120").from(dispatcher).of("hq:1").with(func(r *Request) { r.Keep = true }), "booked B70-120"},
	} {
		story := func(meanwhile func(*fire), refusal string, after func(*fire)) func(*fire) {
			return func(f *fire) {
				leaveUnfilled(f)
				camp := f.leave("camp")
				camp.send("hq:1", wants("B60-120").filling("a:1", "A60-120"), "booked B60-120")
				camp.send("hq:2", edit.write, edit.shown)
				meanwhile(f)
				camp.returns(refusal, map[bool]string{true: "applied", false: "rejected unknown_booking"}[name == "cancel"])
				after(f)
			}
		}
		fireStories(t, map[string]func(*fire){
			name + " after a withdrawal": story(func(f *fire) { f.do("a:2", ending("a:1", ana), "applied") },
				"rejected changed", func(f *fire) { f.unfilled() }),
			name + " after other hours": story(func(f *fire) { f.do("a:2", wants("A200-300").numbered("E-7"), "rejected held") },
				"rejected changed", func(f *fire) { f.unfilled("E-7 ana A200-300 held") }),
			name + " after another fill": story(func(f *fire) { f.do("desk:1", wants("C60-120").filling("a:1", "A60-120"), "booked C60-120") },
				"rejected filled", func(f *fire) {
					f.do("desk:2", ending("desk:1", dispatcher), "applied")
					f.unfilled("E-7 ana A60-120 held")
				}),
		})
	}
}

func TestADispatcherWithdrawsOnlyTheNeedThatSheNames(t *testing.T) {
	diverted := func(f *fire) {
		f.do("a:1", wants("A60-120").numbered("E-7"), "booked A60-120")
		f.do("hq:1", wants("A10-400").from(dispatcher).with(func(r *Request) { r.Divert = []string{"a:1"} }), "booked A10-400")
	}
	for _, setUp := range []func(*fire){leaveUnfilled, diverted} {
		race(t, setUp, func(*fire) {}, ending("a:1", dispatcher), "applied", "applied", func(f *fire) { f.unfilled() })
		race(t, setUp, func(f *fire) { f.do("a:2", wants("A200-300").numbered("E-7"), "rejected held") },
			ending("a:1", dispatcher), "applied", "applied", func(f *fire) { f.unfilled("E-7 ana A200-300 held") })
	}
}

func TestAFillForAnotherNameChecksTheListedOwnersNeed(t *testing.T) {
	fill := wants("B60-120").filling("a:1", "A60-120").byDispatchFor(ben)
	race(t, leaveUnfilled, func(*fire) {}, fill, "booked B60-120", "booked B60-120", func(f *fire) { f.unfilled() })
	race(t, leaveUnfilled, func(f *fire) { f.do("a:2", ending("a:1", ana), "applied") }, fill, "booked B60-120", "rejected changed", func(f *fire) { f.unfilled() })
}
