package booking

import (
	"testing"

	"emberline/internal/bayou"
)

func TestTimeThatAnAmendLosesIsARequestOfItsOwn(t *testing.T) {
	// loses has ana amend her A60-120 in a dark camp, while ben takes A from 150 on.
	loses := func(f *fire, amend Request, shown string) *desk {
		f.do("a:1", wants("A60-120").numbered("E-7"), "booked A60-120")
		camp := f.leave("camp")
		camp.send("a:2", amend.of("a:1"), "booked "+shown)
		f.do("b:1", wants("A150-900").from(ben), "booked A150-900")
		return camp
	}
	extends := func(f *fire) *desk { return loses(f, wants("A60-200"), "A60-200") }
	fireStories(t, map[string]func(f *fire){
		"an extension, which can be rebooked once": func(f *fire) {
			camp := extends(f)
			body := camp.waiting[0].Body
			camp.returns("rejected held")
			result := f.log[bayou.CSN(f.commits)].result
			equal(f.T, "its booking, and whether its retry conflicts", []any{decoded(f.T, result).Edited("a:2"), Contradicts(body, result)}, []any{"a:1", false})
			f.unfilled("a:2 ana A120-200 held")
			equal(f.T, "the request of the change", changesOf(f.Tables, ana)[0].Request, "a:2")
			f.tells(ana, "a:1 moved A60-200>A60-120 held")
			f.do("a:3", wants("B120-200").numbered("a:2"), "booked B120-200")
			f.do("hq:1", wants("C120-200").numbered("a:2").byDispatchFor(ana), "rejected filled")
			f.unfilled()
			f.holds("a:1", "A60-120")
		},
		"a replica that starts from a base knows it": func(f *fire) {
			extends(f).returns("rejected held")
			equal(f.T, "the request of the change", changesOf(f.baseAt(30), ana)[0].Request, "a:2")
		},
		"a move to another day": func(f *fire) {
			loses(f, wants("A300-360"), "A300-360").returns("rejected held")
			f.unfilled("a:2 ana A300-360 held")
		},
		"a second unit": func(f *fire) {
			f.do("a:1", wants("B60-200"), "booked B60-200")
			camp := f.leave("camp")
			camp.send("a:2", wants("B60-200", "A60-200").of("a:1"), "booked B60-200+A60-200")
			f.do("b:1", wants("A150-900").from(ben), "booked A150-900")
			camp.returns("rejected held")
			f.unfilled("a:2 ana A60-200 held")
		},
		"but not another unit for the same time": func(f *fire) {
			f.do("a:1", wants("B60-200"), "booked B60-200")
			camp := f.leave("camp")
			camp.send("a:2", wants("A60-200").of("a:1"), "booked A60-200")
			f.do("b:1", wants("A150-900").from(ben), "booked A150-900")
			camp.returns("rejected held")
			f.unfilled()
		},
		"nor what was refused from the start": func(f *fire) {
			extends(f)
			f.do("a:3", wants("A60-200").of("a:1"), "rejected held")
			f.unfilled()
		},
		"its withdrawal leaves the booking": func(f *fire) {
			extends(f).returns("rejected held")
			f.do("a:3", ending("a:2", ana), "applied")
			f.unfilled()
			f.holds("a:1", "A60-120")
		},
		"a second extension replaces it, and passes its guard": func(f *fire) {
			camp := extends(f)
			camp.send("a:3", wants("A60-240").of("a:1").with(func(r *Request) { r.IfVersion = "a:2" }), "booked A60-240")
			camp.returns("rejected held", "rejected held")
			f.unfilled("a:3 ana A120-240 held")
		},
		"also if that commits first": func(f *fire) {
			first := extends(f)
			second := f.leave("gulch")
			second.view, second.committed = first.view, first.committed
			second.send("a:3", wants("A60-240").of("a:1"), "booked A60-240")
			second.returns("rejected held")
			first.returns("rejected held")
			f.unfilled("a:3 ana A120-240 held")
		},
		"its owner's next amend ends it": func(f *fire) {
			camp := extends(f)
			camp.send("a:3", wants("A60-100").of("a:1"), "booked A60-100")
			camp.returns("rejected held", "booked A60-100")
			f.unfilled()
		},
		"a dispatcher's takes only what it meets": func(f *fire) {
			extends(f).returns("rejected held")
			f.do("hq:1", wants("A60-140").of("a:1").from(dispatcher), "booked A60-140")
			f.unfilled("a:2 ana A140-200 held")
		},
		"a release cuts it, and a cancel ends it": func(f *fire) {
			extends(f).returns("rejected held")
			f.do("a:3", releaseOf("a:1", 180), "applied A60-120")
			f.unfilled("a:2 ana A120-180 held")
			f.do("hq:1", ending("a:1", dispatcher), "applied")
			f.unfilled()
		},
	})
}

func TestACrewIsToldThatDispatchHasWithdrawnItsRequest(t *testing.T) {
	fireStories(t, map[string]func(f *fire){
		"a refused book": func(f *fire) {
			f.do("a:1", wants("X60-120"), "rejected unknown_resource")
			f.do("hq:1", ending("a:1", dispatcher), "applied")
			change := changesOf(f.Tables, ana)[0]
			equal(f.T, "who, and what", []string{change.By, spell(change.Asked)}, []string{dispatcher.Name, "X60-120"})
			f.tells(ana, "a:1 cancelled > cancelled")
		},
		"a loss that it has acknowledged": func(f *fire) {
			camp := f.leave("camp")
			camp.send("a:1", wants("A60-120"), "booked A60-120")
			f.do("b:1", wants("A60-120").from(ben), "booked A60-120")
			camp.returns("rejected held")
			f.acknowledges(ana)
			f.do("hq:1", ending("a:1", dispatcher), "applied")
			f.tells(ana, "a:1 cancelled > cancelled")
		},
		"a divert that it has acknowledged": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			f.do("hq:1", takingFrom("a:1", "A60-120"), "booked A60-120")
			f.acknowledges(ana)
			f.do("hq:2", ending("a:1", dispatcher), "applied")
			f.tells(ana, "a:1 diverted > cancelled")
		},
		"but not of its own withdrawal, nor of a second": func(f *fire) {
			f.do("a:1", wants("X60-120"), "rejected unknown_resource")
			f.do("a:2", ending("a:1", ana), "applied")
			f.do("hq:1", ending("a:1", dispatcher), "applied")
			f.tells(ana)
		},
	})
}

func TestTimeThatAStepLosesIsARequestOfItsOwn(t *testing.T) {
	longer := wants("A60-200").of("a:1")
	loses := func(f *fire, result string, otherwise ...Request) {
		f.do("a:1", wants("A60-120"), "booked A60-120")
		camp, plan := f.leave("camp"), planning("t:", anyway(longer))
		if otherwise != nil {
			plan = planning("t:", anyway(longer), anyway(otherwise...))
		}
		camp.send("p", plan, "0: [A60-200]")
		f.do("b:1", wants("A150-900").from(ben), "booked A150-900")
		camp.returns(result)
	}
	fireStories(t, map[string]func(f *fire){
		"its plan is rejected": func(f *fire) {
			loses(f, "rejected held")
			f.unfilled("t:1 ana A120-200 held")
			equal(f.T, "the request of the change", changesOf(f.Tables, ana)[0].Request, "t:1")
			f.do("a:3", wants("B120-200").numbered("t:1"), "booked B120-200")
			f.unfilled()
		},
		"its plan settles for less": func(f *fire) {
			loses(f, "1: [A60-150]", wants("A60-150").of("a:1"))
			f.unfilled("t:1 ana A150-200 not_chosen")
		},
		"and a later edit may name the step all the same": func(f *fire) {
			loses(f, "1: [A60-150]", wants("A60-150").of("a:1"))
			f.do("a:3", wants("A60-140").of("a:1").with(func(r *Request) { r.IfVersion = "t:1" }), "booked A60-140")
			f.unfilled()
		},
		"but not for another unit": func(f *fire) {
			loses(f, "1: [B60-200]", wants("B60-200").of("a:1"))
			f.unfilled()
		},
		"nor for another time": func(f *fire) {
			loses(f, "1: [A30-140]", wants("A30-140").of("a:1"))
			f.unfilled()
		},
		"nor for a second booking": func(f *fire) {
			loses(f, "1: [A60-150] [B150-200]", wants("A60-150").of("a:1"), wants("B150-200"))
			f.unfilled()
		},
		"the hours before a relief, once the book is lost": func(f *fire) {
			camp := f.leave("camp")
			camp.send("a:1", wants("A60-200"), "booked A60-200")
			camp.send("p", planning("t:", anyway(wants("A60-120", "B120-200").of("a:1")), anyway(wants("B120-200").of("a:1"))), "0: [A60-120+B120-200]")
			f.do("b:1", wants("A70-80").from(ben), "booked A70-80")
			camp.returns("rejected held", "1: [B120-200]")
			f.unfilled("t:1 ana A60-120 not_chosen")
		},
	})
}
