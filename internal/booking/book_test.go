package booking

import (
	"testing"

	"emberline/internal/schema"
)

func forCrew(owner schema.Author, r Request) Request {
	r.By, r.For = dispatcher, owner.Name
	return r
}

func cancelOf(booking string) Request { return Request{Op: Cancel, By: ana, Booking: booking} }

func releaseOf(booking string, at schema.Minute) Request {
	return Request{Op: Release, By: ana, Booking: booking, At: at}
}

func noting(booking, note string) Request {
	return Request{Op: Amend, By: ana, Booking: booking, Sets: NotePart, Note: note}
}

func TestADispatcherBooksForACrew(t *testing.T) {
	fireStories(t, map[string]func(f *fire){
		"the crew owns it, and is told": func(f *fire) {
			f.do("d:1", forCrew(ana, wants("A60-120")), "booked A60-120")
			b, _ := f.Booking("d:1")
			equal(f.T, "owner and maker", []string{b.Owner, b.By}, []string{ana.Name, dispatcher.Name})
			f.tells(ana, "d:1 gained >A60-120 assigned")
			f.tells(dispatcher)
			f.do("b:1", cancelOf("d:1").from(ben), "rejected not_owner")
			f.do("a:1", wants("B60-120").of("d:1"), "booked B60-120")
			f.tells(ana)
		},
		"a crew can't": func(f *fire) {
			f.do("b:1", forCrew(ana, wants("A60-120")).from(ben), "rejected no_rights")
			f.do("b:2", wants("A60-120").from(ben), "booked A60-120")
			f.do("b:3", forCrew(ana, Request{}.of("b:2")).from(ben), "rejected no_rights")
			f.tells(ana)
		},
		"the crew is told if it is lost": func(f *fire) {
			camp := f.leave("camp")
			camp.send("d:1", forCrew(ana, wants("A60-120")), "booked A60-120")
			f.do("b:1", wants("A60-120").from(ben), "booked A60-120")
			camp.returns("rejected held")
			f.tells(ana, "d:1 lost A60-120> held")
		},
		"but not if it was refused from the start": func(f *fire) {
			f.do("b:1", wants("A60-120").from(ben), "booked A60-120")
			f.do("d:1", forCrew(ana, wants("A60-120")), "rejected held")
			f.tells(ana)
		},
		"it changes hands": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			camp := f.leave("camp")
			f.do("d:1", forCrew(ben, Request{}.of("a:1")), "booked A60-120")
			f.tells(ana, "a:1 lost A60-120> reassigned")
			f.tells(ben, "a:1 gained >A60-120 assigned")
			f.acknowledges(ana)

			camp.send("a:2", wants("B60-120").of("a:1"), "booked B60-120")
			camp.returns("rejected not_owner")
			f.holds("a:1", "A60-120")
			f.tells(ana, "a:1 lost B60-120> not_owner")
		},
		"and comes back": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			f.do("d:1", forCrew(ben, Request{}.of("a:1")), "booked A60-120")
			f.acknowledges(ana)
			f.acknowledges(ben)
			f.do("d:2", forCrew(ana, Request{}.of("a:1")), "booked A60-120")
			f.tells(ana, "a:1 gained >A60-120 assigned")
			f.tells(ben, "a:1 lost A60-120> reassigned")
		},
	})
}

func TestAnAmendOfLabels(t *testing.T) {
	fireStories(t, map[string]func(f *fire){
		"it leaves the slots and the other labels": func(f *fire) {
			f.do("a:1", ofEngine41(wants("A60-120")), "booked A60-120")
			f.do("d:1", outageOf("A"), "applied")
			f.do("a:2", Request{Op: Amend, By: ana, Booking: "a:1", Sets: IncidentPart}, "booked A60-120")
			b, _ := f.Booking("a:1")
			equal(f.T, "labels", []string{b.Crew, b.Incident, b.Noted, b.Version}, []string{"E41", "", "a:1", "a:2"})
		},
		"the owner is told of another's": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			f.do("d:1", noting("a:1", "use the east gate").from(dispatcher), "booked A60-120")
			f.tells(ana, "a:1 amended A60-120>A60-120 edited")
		},
		"it supersedes only what it sets": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			camp := f.leave("camp")
			camp.send("a:2", wants("B60-120").of("a:1").with(func(r *Request) { r.Sets, r.Note = NotePart, "first" }), "booked B60-120")
			camp.send("a:3", noting("a:1", "second"), "booked B60-120")
			f.do("a:4", noting("a:1", "third"), "booked A60-120")
			camp.returns("booked B60-120", "rejected superseded")
			b, _ := f.Booking("a:1")
			equal(f.T, "the write that has the note", b.Noted, "a:4")
		},
	})
}

func TestARelease(t *testing.T) {
	fireStories(t, map[string]func(f *fire){
		"it keeps what lies before": func(f *fire) {
			f.do("a:1", wants("A60-120", "B0-30", "C100-200"), "booked A60-120+B0-30+C100-200")
			f.do("b:1", releaseOf("a:1", 90).from(ben), "rejected not_owner")
			f.do("a:2", releaseOf("a:1", 90), "applied A60-90+B0-30")
			f.do("b:2", wants("A90-120").from(ben), "booked A90-120")
			f.tells(ana)
		},
		"with nothing left it cancels": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			f.do("a:2", releaseOf("a:1", 60), "applied")
			f.do("a:3", wants("A60-120").of("a:1"), "rejected cancelled")
			f.tells(ana)
		},
		"it dates from its first copy": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			camp, other := f.leave("camp"), f.leave("other")
			f.now = 80
			ticket := camp.send("a:2", releaseOf("a:1", 0), "applied A60-80")
			f.now = 100
			other.resend("a:2", releaseOf("a:1", 0), ticket, "applied A60-80")
			f.now = 500
			other.returns("applied A60-80")
		},
		"it applies to whatever the book got": func(f *fire) {
			camp := f.leave("camp")
			camp.send("a:1", wants("AB60-120"), "booked A60-120")
			camp.send("a:2", releaseOf("a:1", 90), "applied A60-90")
			f.do("b:1", wants("A60-120").from(ben), "booked A60-120")
			camp.returns("booked B60-120", "applied B60-90")
			f.tells(ana, "a:1 moved A60-90>B60-90 held")
		},
		"an earlier amend can't take the time again, and an earlier release still counts": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			camp := f.leave("camp")
			camp.send("a:2", wants("A60-180").of("a:1"), "booked A60-180")
			camp.send("a:3", releaseOf("a:1", 70), "applied A60-70")
			f.do("a:4", releaseOf("a:1", 90), "applied A60-90")
			camp.returns("rejected superseded", "applied A60-70")
		},
		"it can't undo a later amend": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			camp := f.leave("camp")
			camp.send("a:2", releaseOf("a:1", 70), "applied A60-70")
			f.do("a:3", wants("A60-180").of("a:1"), "booked A60-180")
			camp.returns("rejected superseded")
		},
	})
}

func TestARefusalStands(t *testing.T) {
	for name, c := range map[string]struct {
		keep, waits bool
		want        string
	}{"with keep": {true, false, "rejected held"}, "not without": {false, false, "booked A60-120"}, "nor if the client waits": {true, true, "booked A60-120"}} {
		t.Run(name, func(t *testing.T) {
			f := newFire(t)
			f.do("b:1", wants("A60-120").from(ben), "booked A60-120")
			camp := f.leave("camp")
			camp.setting.Waits = c.waits
			camp.send("a:1", wants("A60-120").with(func(r *Request) { r.Keep = c.keep }), "rejected held")
			f.do("b:2", cancelOf("b:1").from(ben), "applied")
			camp.returns(c.want)
			equal(t, "it is listed", len(changesOf(f.Tables, ana)) == 1, c.want != "rejected held")
		})
	}
}

func TestAnAmendOutlivesItsLostBook(t *testing.T) {
	lose := func(f *fire) (camp *desk) {
		camp = f.leave("camp")
		camp.send("a:1", ofEngine41(wants("A60-120")), "booked A60-120")
		f.do("b:1", wants("A60-120").from(ben), "booked A60-120")
		return camp
	}
	fireStories(t, map[string]func(f *fire){
		"the crew had moved to a free unit": func(f *fire) {
			camp := lose(f)
			camp.send("a:2", wants("B60-120").of("a:1"), "booked B60-120")
			camp.returns("rejected held", "booked B60-120")
			b, _ := f.Booking("a:1")
			equal(f.T, "the booking", []string{b.Owner, b.Crew, spell(b.Slots)}, []string{ana.Name, "E41", "B60-120"})
			f.tells(ana, "a:1 gained B60-120>B60-120 revived")
		},
		"so does a release, if what it keeps is free": func(f *fire) {
			camp := f.leave("camp")
			camp.send("a:1", ofEngine41(wants("A60-120")), "booked A60-120")
			f.do("b:1", wants("A100-120").from(ben), "booked A100-120")
			f.now = 90
			camp.send("a:2", releaseOf("a:1", 0), "applied A60-90")
			f.now = 500
			camp.returns("rejected held", "applied A60-90")
			b, _ := f.Booking("a:1")
			equal(f.T, "the booking", []string{b.Owner, b.Crew, b.Version, spell(b.Slots)}, []string{ana.Name, "E41", "a:2", "A60-90"})
			f.tells(ana, "a:1 gained A60-90>A60-90 revived")
			f.do("b:2", wants("A60-70").from(ben), "rejected held")
		},
		"a release whose time is taken leaves the book lost": func(f *fire) {
			camp := lose(f)
			camp.send("a:2", releaseOf("a:1", 90), "applied A60-90")
			camp.returns("rejected held", "rejected unknown_booking")
			f.holds("a:1", "")
			f.do("a:3", wants("B60-120").of("a:1"), "booked B60-120")
		},
		"only with keep": func(f *fire) {
			camp := lose(f)
			camp.send("a:2", wants("B60-120").of("a:1").with(func(r *Request) { r.Keep = false }), "booked B60-120")
			camp.returns("rejected held", "rejected unknown_booking")
		},
		"not another crew's": func(f *fire) {
			camp := lose(f)
			camp.returns("rejected held")
			f.do("b:9", wants("B60-120").of("a:1").from(ben), "rejected unknown_booking")
		},
		"not once it is cancelled": func(f *fire) {
			lose(f).returns("rejected held")
			f.do("phone:1", cancelOf("a:1"), "applied")
			f.do("a:2", wants("B60-120").of("a:1"), "rejected unknown_booking")
		},
		"nor once the loss is acknowledged": func(f *fire) {
			lose(f).returns("rejected held")
			f.acknowledges(ana)
			f.do("a:2", wants("B60-120").of("a:1"), "rejected unknown_booking")
		},
		"nor if the book was refused from the start": func(f *fire) {
			f.do("b:1", wants("A60-120").from(ben), "booked A60-120")
			f.do("a:1", wants("A60-120"), "rejected held")
			f.do("a:2", wants("B60-120").of("a:1"), "rejected unknown_booking")
		},
	})
}

func TestAVersionGuardsAgainstOthersAndNotAgainstOnesOwnFailure(t *testing.T) {
	for edited, want := range map[bool]string{false: "booked C60-120", true: "rejected changed"} {
		f := newFire(t)
		f.do("a:1", wants("A60-120"), "booked A60-120")
		camp := f.leave("camp")
		camp.send("a:2", wants("B60-120").of("a:1").with(func(r *Request) { r.IfVersion = "a:1" }), "booked B60-120")
		f.do("b:1", wants("B60-120").from(ben), "booked B60-120")
		later := wants("C60-120").of("a:1").with(func(r *Request) { r.IfVersion = "a:2" })
		camp.send("a:3", later, "booked C60-120")
		last := camp.waiting[1]
		camp.waiting = camp.waiting[:1]
		if camp.returns("rejected held"); edited {
			f.do("d:1", wants("A60-180").of("a:1").from(dispatcher), "booked A60-180")
		}
		equal(t, "the second amend", outline(f.pass(last)), want)
	}
}

func TestARefusalThatStandsOpensNoGuard(t *testing.T) {
	after := func(version string) func(*Request) { return func(r *Request) { r.IfVersion = version } }
	f := newFire(t)
	f.do("a:1", wants("A60-120"), "booked A60-120")
	f.do("b:1", wants("B60-120").from(ben), "booked B60-120")
	camp := f.leave("camp")
	camp.send("a:2", wants("B60-120").of("a:1").with(after("a:1")), "rejected held")
	camp.send("a:3", wants("A60-180").of("a:1").with(after("a:2")), "booked A60-180")
	f.do("d:1", wants("C60-120").of("a:1").from(dispatcher), "booked C60-120")
	camp.returns("rejected changed", "rejected changed")
}
