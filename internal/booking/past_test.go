package booking

import (
	"testing"

	"emberline/internal/schema"
)

func rewriting(r *Request) { r.Rewrite = true }

func forAna(r *Request) { r.By, r.For = dispatcher, ana.Name }

// shiftStories begin with ana's booking of A for minutes 60 to 180, made at the office.
func shiftStories(t *testing.T, stories map[string]func(f *fire)) {
	for name, story := range stories {
		t.Run(name, func(t *testing.T) {
			f := newFire(t)
			f.do("a:1", wants("A60-180").with(func(r *Request) { r.Number = "E-7" }), "booked A60-180")
			f.now = 100
			story(f)
		})
	}
}

func TestAnAmendChangesOnlyTimeFromItsMoment(t *testing.T) {
	for name, c := range map[string]struct {
		amend Request
		want  string
		cause schema.Cause
	}{
		"another unit":            {wants("B60-200"), "booked B100-200+A60-100", schema.CausePast},
		"one that comes later":    {wants("B140-200"), "booked B140-200+A60-100", 0},
		"the same unit from now":  {wants("A100-200"), "booked A60-200", 0},
		"a later start":           {wants("A90-200"), "booked A60-200", 0},
		"an earlier start":        {wants("A30-200"), "booked A60-200", schema.CausePast},
		"the past restated":       {wants("A60-100", "B100-200"), "booked A60-100+B100-200", 0},
		"restated by a slow hand": {wants("A60-70", "B70-200"), "booked A60-70+B100-200+A70-100", schema.CausePast},
		"restated wrongly":        {wants("C60-100", "B100-200"), "booked B100-200+A60-100", schema.CausePast},
		"only what was worked":    {wants("A60-80"), "booked A60-80+A80-100", 0},
		"only what was not":       {wants("B60-80"), "rejected past", schema.CausePast},
		"a rewrite":               {wants("B70-200").with(rewriting), "booked B70-200", 0},
	} {
		shiftStories(t, map[string]func(f *fire){name: func(f *fire) {
			camp := f.leave("camp")
			camp.send("a:2", c.amend.of("a:1"), c.want)
			equal(f.T, "the cause", decoded(f, camp.results["a:2"]).Cause, c.cause)
			f.now = 500
			camp.returns(c.want)
			f.tells(ana)
		}})
	}
}

func TestWorkedTimeOutlivesEveryEdit(t *testing.T) {
	shifting := func(by, until int32) func(*Request) {
		return func(r *Request) { r.Needs[0].Else = []Fallback{{Shift: by, Until: until}} }
	}
	lostExtension := func(f *fire) (camp *desk) {
		camp = f.leave("camp")
		camp.send("a:2", wants("A60-300").of("a:1"), "booked A60-300")
		f.do("b:1", wants("A280-290").from(ben), "booked A280-290")
		f.now = 220
		return camp
	}
	shiftStories(t, map[string]func(f *fire){
		"a cancel keeps it, and frees the request": func(f *fire) {
			f.do("a:2", cancelOf("a:1"), "applied")
			f.holds("a:1", "A60-100")
			f.tells(ana)
			f.do("a:3", wants("A100-180").with(func(r *Request) { r.Number = "E-7" }), "booked A100-180")
			f.do("a:4", cancelOf("a:1").with(rewriting), "applied")
			f.holds("a:1", "")
		},
		"a later fallback gives none up": func(f *fire) {
			f.do("b:1", wants("A180-190").from(ben), "booked A180-190")
			f.do("a:2", wants("A60-190").of("a:1").with(shifting(10, 200)), "booked A190-320+A60-100")
		},
		"an earlier fallback adds none": func(f *fire) {
			f.do("b:1", wants("A180-190").from(ben), "booked A180-190")
			f.do("a:2", wants("A60-190").of("a:1").with(shifting(-30, 0)), "booked A60-160")
		},
		"a broken unit can be left a little later": func(f *fire) {
			f.do("d:1", outageOf("A"), "applied")
			f.do("a:2", wants("B102-180", "A60-102").of("a:1"), "booked B102-180+A60-102")
		},
		"no edit reaches into a closed season": func(f *fire) {
			f.do("close", Request{Op: Archive, By: schema.Author{Name: "root", Rights: schema.Admin}, Before: 80}, "applied")
			f.do("a:2", wants("A60-200").of("a:1"), "booked A60-200")
			f.do("a:3", wants("B60-200").of("a:1").with(rewriting), "booked B80-200+A60-80")
			f.do("a:4", cancelOf("a:1").with(rewriting), "applied")
			f.holds("a:1", "A60-80")
		},
		"a fast clock keeps nothing that is yet to come": func(f *fire) {
			camp := f.leave("camp")
			f.now = 900
			camp.send("a:2", cancelOf("a:1"), "applied")
			f.now = 110
			camp.returns("applied")
			f.holds("a:1", "A60-110")
		},
		"a retry has the moment of its first copy": func(f *fire) {
			ticket := f.leave("camp").send("a:2", wants("B140-200").of("a:1"), "booked B140-200+A60-100")
			f.now = 130
			other := f.leave("other")
			other.resend("a:2", wants("B140-200").of("a:1"), ticket, "booked B140-200+A60-100")
			other.returns("booked B140-200+A60-100")
		},
		"an extension that falls back keeps the unit until its commit": func(f *fire) {
			camp := f.leave("camp")
			camp.send("a:2", wants("AB60-300").of("a:1"), "booked A60-300")
			f.do("b:1", wants("A280-290").from(ben), "booked A280-290")
			f.now = 150
			camp.returns("booked B150-300+A60-150")
		},
		"a second amend regains the worked part of a lost extension": func(f *fire) {
			camp := lostExtension(f)
			camp.send("a:3", wants("B220-400").of("a:1"), "booked B220-400+A60-220")
			camp.returns("rejected held", "booked B220-400+A60-220")
		},
		"so does a cancel": func(f *fire) {
			camp := lostExtension(f)
			camp.send("a:3", cancelOf("a:1"), "applied")
			camp.returns("rejected held", "applied")
			f.holds("a:1", "A60-220")
		},
		"but a stale view undoes no correction": func(f *fire) {
			camp := f.leave("camp")
			f.do("d:1", wants("C60-180").of("a:1").from(dispatcher).with(rewriting), "booked C60-180")
			camp.send("a:2", wants("B100-200").of("a:1"), "booked B100-200+A60-100")
			camp.returns("booked B100-200+C60-100")
		},
		"a release that found nothing ends an earlier extension": func(f *fire) {
			camp := f.leave("camp")
			camp.send("a:2", wants("A60-300").of("a:1"), "booked A60-300")
			f.now = 250
			f.do("a:3", releaseOf("a:1", 0), "applied A60-180")
			camp.returns("booked A60-250")
		},
		"a release that overtakes a change of units leaves each its hours": func(f *fire) {
			camp := f.leave("camp")
			camp.send("a:2", wants("B100-300").of("a:1"), "booked B100-300+A60-100")
			f.now = 150
			f.do("a:3", releaseOf("a:1", 0), "applied A60-150")
			f.do("b:1", wants("B200-300").from(ben), "booked B200-300")
			camp.returns("booked B100-150+A60-100")
		},
		"an extension that a second overtakes keeps the hours between": func(f *fire) {
			camp := f.leave("camp")
			camp.send("a:2", wants("A60-300").of("a:1"), "booked A60-300")
			f.now = 250
			f.do("a:3", wants("A280-400").of("a:1"), "booked A280-400+A60-180")
			f.now = 500
			camp.returns("booked A280-400+A60-250")
		},
		"a clash over past time does not take the new unit": func(f *fire) {
			camp := f.leave("camp")
			camp.send("a:2", wants("B10-200"), "booked B10-200")
			camp.send("a:3", wants("B10-100", "C100-200").of("a:2"), "booked B10-100+C100-200")
			f.do("b:1", wants("B20-30").from(ben), "booked B20-30")
			camp.returns("rejected held", "booked C100-200")
		},
	})
}

func TestAnothersEditTakesNoTimeFromACrewThatCantHaveHeard(t *testing.T) {
	fromTheCamp := func(r Request, shown, result, left string) func(*fire) {
		return func(f *fire) {
			camp := f.leave("camp")
			camp.send("d:1", r.from(dispatcher), shown)
			f.now = 150
			camp.returns(result)
			f.holds("a:1", left)
		}
	}
	swap := planning("s:", anyway(wants("C60-180").of("d:1"), wants("B60-180").of("b:1"))).from(dispatcher)
	shiftStories(t, map[string]func(f *fire){
		"a cancel":            fromTheCamp(cancelOf("a:1"), "applied", "applied", "A60-150"),
		"a release":           fromTheCamp(releaseOf("a:1", 0), "applied A60-100", "applied A60-150", "A60-150"),
		"one that names when": fromTheCamp(releaseOf("a:1", 90), "applied A60-90", "applied A60-90", "A60-90"),
		"another unit":        fromTheCamp(wants("B60-180").of("a:1"), "booked B100-180+A60-100", "booked B150-180+A60-150", "B150-180+A60-150"),
		"a second unit":       fromTheCamp(wants("A60-180", "B100-180").of("a:1"), "booked A60-180+B100-180", "booked A60-180+B100-180", "A60-180+B100-180"),
		"a divert":            fromTheCamp(diverting("a:1", wants("A100-120")), "booked A100-120", "booked A100-120", "A60-100+A120-150"),
		"the crew's next edit does not get both units": func(f *fire) {
			camp := f.leave("camp")
			camp.send("d:1", wants("B100-180").of("a:1").from(dispatcher), "booked B100-180+A60-100")
			f.now = 150
			camp.send("a:2", releaseOf("a:1", 0), "applied B100-150+A60-100")
			f.now = 160
			camp.returns("booked B160-180+A60-160", "applied A60-150")
		},
		"time beyond what it takes is granted": func(f *fire) {
			camp := f.leave("camp")
			camp.send("d:1", wants("A60-400", "B100-170").of("a:1").from(dispatcher).with(func(r *Request) { r.Sets, r.Crew = CrewPart, "relief" }), "booked A60-400+B100-170")
			f.now = 500
			camp.returns("booked A60-400+B100-170")
		},
		"a slip is undone where it was made": func(f *fire) {
			camp := f.leave("camp")
			camp.send("d:1", wants("B100-180").with(forAna), "booked B100-180")
			camp.send("d:2", cancelOf("d:1").from(dispatcher), "applied")
			camp.send("b:1", wants("B100-180").from(ben), "booked B100-180")
			f.now = 500
			camp.returns("booked B100-180", "applied", "booked B100-180")
		},
		"but not if the crew is of another camp": func(f *fire) {
			camp := f.leave("camp")
			camp.send("d:1", wants("B100-180").from(dispatcher).with(func(r *Request) { r.For = "e41@ridge" }), "booked B100-180")
			camp.returns("booked B100-180")
			camp.send("d:2", cancelOf("d:1").from(dispatcher), "applied")
			f.now = 150
			camp.returns("applied")
			f.holds("d:1", "B100-150")
		},
		"a swap stands where it was made and worked": func(f *fire) {
			camp := f.leave("camp")
			camp.send("d:1", wants("B60-180").with(forAna), "booked B60-180")
			camp.send("b:1", wants("C60-180").from(ben), "booked C60-180")
			camp.returns("booked B60-180", "booked C60-180")
			camp.send("p", swap, "0: [C100-180+B60-100] [B100-180+C60-100]")
			f.now = 500
			camp.returns("0: [C100-180+B60-100] [B100-180+C60-100]")
		},
		"a swap with a crew elsewhere has one moment": func(f *fire) {
			f.do("b:1", wants("C60-180").from(ben), "booked C60-180")
			camp := f.leave("camp")
			camp.send("d:1", wants("B60-180").with(forAna), "booked B60-180")
			camp.send("p", swap, "0: [C100-180+B60-100] [B100-180+C60-100]")
			f.now = 150
			camp.returns("booked B60-180", "0: [C150-180+B60-150] [B150-180+C60-150]")
		},
	})
}

func TestEditsAcrossTheRaisingOfTheLevel(t *testing.T) {
	f := newFire(t)
	f.rules.FirstLevel = 3
	f.do("a:1", wants("A60-180"), "booked A60-180")
	f.do("a:2", wants("B60-180"), "booked B60-180")
	f.do("a:3", wants("C60-180"), "booked C60-180")
	f.now = 100
	f.do("a:4", wants("A70-180").of("a:1"), "booked A70-180") // as release 0.3.0 decides it
	camp := f.leave("camp")
	camp.send("a:5", wants("A80-180").of("a:1").with(rewriting), "booked A80-180")
	camp.send("p", planning("s:", anyway(cancelOf("a:2"), cancelOf("a:3").with(rewriting))), "0: [] []")
	f.do("raise", Request{Op: Upgrade, By: schema.Author{Name: "root", Rights: schema.Admin}, Level: PastLevel}, "applied")
	camp.returns("booked A80-180", "0: [] []")
	f.holds("a:2", "B60-100")
	f.holds("a:3", "")
}

func TestASecondReleaseRevivesWhatTheFirstCouldNot(t *testing.T) {
	f := newFire(t)
	camp := f.leave("camp")
	camp.send("a:1", wants("A80-200"), "booked A80-200")
	camp.send("a:2", releaseOf("a:1", 180), "applied A80-180")
	camp.send("a:3", releaseOf("a:1", 120), "applied A80-120")
	f.do("b:1", wants("A160-220").from(ben), "booked A160-220")
	camp.returns("rejected held", "rejected unknown_booking", "applied A80-120")
}
