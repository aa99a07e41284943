package booking

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/schema"
)

func guarded(version string) func(*Request) { return func(r *Request) { r.IfVersion = version } }

func naming(crew string) func(*Request) {
	return func(r *Request) { r.Sets, r.Crew = r.Sets|CrewPart, crew }
}

func TestASessionsEditsLeaveTheSameHoursInAnyOrder(t *testing.T) {
	for seed := range uint64(500) {
		rng, f := rand.New(rand.NewPCG(seed, 0)), newFire(t)
		f.do("a:1", wants("A60-180"), "booked A60-180")
		want := []schema.Slot{{Resource: "A", Window: schema.Window{Start: 60, End: 180}}}
		var desks []*desk
		var story []string
		count := 2 + rng.IntN(4)
		for f.now = 61; len(desks) < count; f.now += schema.Minute(40 * rng.IntN(3)) {
			id, edit := fmt.Sprint("a:", 2+len(desks)), releaseOf("a:1", 0)
			switch start := f.now + schema.Minute(20*rng.IntN(2)); rng.IntN(6) {
			case 0:
				setIf(&edit, cancelOf("a:1"), len(desks) == count-1)
				want = before(want, f.now)
			case 1:
				edit.At = f.now + schema.Minute(rng.IntN(200))
				want = before(want, edit.At)
			default:
				edit = wants(fmt.Sprintf("%c%d-%d", 'A'+rng.IntN(3), start, int(start)+1+rng.IntN(200))).of("a:1")
				if want = append(before(want, f.now), edit.firstChoices(nil, 0)...); rng.IntN(3) == 0 {
					edit = edit.with(naming(id))
				}
			}
			story = append(story, fmt.Sprint(f.now, " ", edit.Op, " ", edit.At, " ", spell(edit.firstChoices(nil, 0))))
			if edit.Op != Cancel && rng.IntN(3) == 0 {
				edit = planning("", anyway(edit))
				edit.Steps[0].ID = id + ".0"
			}
			desks = append(desks, f.leave(id))
			desks[len(desks)-1].answer(id, edit)
		}
		f.rules.Tick(f.now.Time().Add(time.Second))
		order := rng.Perm(count)
		for _, i := range order {
			f.pass(desks[i].waiting[0])
		}
		if got, _ := f.Booking("a:1"); !sameTime(got.Slots, want) {
			t.Fatalf("seed %d: %q in the order %v leave %s, want %s", seed, story, order, spell(got.Slots), spell(want))
		}
	}
}

func TestAnOvertakenWriteCountsUntilTheNext(t *testing.T) {
	extension := wants("A60-300").of("a:1")
	extended := func(f *fire, r Request) *desk {
		camp := f.leave("camp")
		camp.answer("a:2", r)
		f.now = 250
		return camp
	}
	shiftStories(t, map[string]func(f *fire){
		"a later edit at its camp regains nothing beyond its span": func(f *fire) {
			camp := extended(f, wants("A60-900").of("a:1"))
			f.do("a:3", releaseOf("a:1", 0), "applied A60-180")
			f.now = 800
			camp.send("a:4", releaseOf("a:1", 0), "applied A60-800")
			camp.returns("booked A60-250", "applied A60-250")
		},
		"an amend that has changed nothing still bounds a release": func(f *fire) {
			first, second := f.leave("gulch"), f.leave("ridge")
			first.send("a:2", releaseOf("a:1", 0), "applied A60-100")
			f.now = 120
			second.send("a:3", wants("A120-180").of("a:1"), "booked A60-180")
			f.now = 170
			f.do("a:4", releaseOf("a:1", 0), "applied A60-170")
			second.returns("rejected superseded")
			first.returns("applied A120-170+A60-100")
		},
		"a swap takes the hours of a booking that has ended since": func(f *fire) {
			f.do("b:1", wants("B60-180").from(ben), "booked B60-180")
			camp := f.leave("office") // where its crews hear of it
			camp.answer("p:1", planning("d:", anyway(wants("B100-180").of("a:1"), wants("A100-180").of("b:1"))).from(dispatcher))
			f.now = 150
			f.do("b:2", cancelOf("b:1").from(ben), "applied")
			f.rules.Tick(f.now.Time())
			f.pass(camp.waiting[0])
			f.holds("a:1", "B100-180+A60-100")
			f.holds("b:1", "A100-150+B60-100")
		},
		"a covered amend that leaves the office's unit its hours is called edited": func(f *fire) {
			terms := &schema.HoldTerms{ID: "ridge", Site: "camp", Resources: []string{"A"}, Window: schema.Window{Start: 1, End: 900}, Always: true}
			f.do("hold", Request{Op: PutHold, Hold: terms, By: dispatcher}, "applied")
			camp := f.leave("camp")
			camp.setting = Setting{Reach: CutOff, MayCover: true}
			equal(f.T, "it is covered", camp.send("a.by=ana:2", wants("A60-170").of("a:1"), "booked A60-170").Covered(), true)
			f.now = 120
			f.do("d:1", wants("A60-175", "B120-180").of("a:1").from(dispatcher), "booked A60-175+B120-180")
			f.now = 150
			f.rules.Tick(f.now.Time())
			equal(f.T, "the breach", f.pass(camp.waiting[0]).Breach(), schema.CauseEdited)
		},
		"a cancel overtakes its book": func(f *fire) {
			camp := f.leave("camp")
			camp.send("a:2", wants("B100-300"), "booked B100-300")
			camp.send("a:3", wants("C250-300"), "booked C250-300")
			f.now = 200
			f.do("a:4", cancelOf("a:2"), "applied")
			f.do("a:5", cancelOf("a:3"), "applied")
			f.now = 400
			camp.returns("booked B100-200", "rejected cancelled")
			equal(f.T, "it is cancelled", f.Standing("a:2").Cancelled, true)
		},
		"a crew's cancel overtakes the book and the handover that made it the owner": func(f *fire) {
			camp := f.leave("camp")
			camp.send("d:1", wants("B100-300").from(dispatcher), "booked B100-300")
			camp.send("d:2", Request{Op: Amend, Booking: "d:1"}.with(forAna), "booked B100-300")
			f.now = 200
			f.do("b:1", cancelOf("d:1").from(ben).with(rewriting), "applied")
			f.do("a:2", cancelOf("d:1"), "applied")
			camp.returns("booked B100-300", "booked B100-200")
			equal(f.T, "it is cancelled", f.Standing("d:1").Cancelled, true)
		},
		"a cancel overtakes an extension and its label": func(f *fire) {
			camp := extended(f, extension.with(naming("relief")))
			f.do("a:3", cancelOf("a:1"), "applied")
			camp.returns("booked A60-250")
			b, _ := f.Booking("a:1")
			equal(f.T, "the booking", fmt.Sprint(b.Cancelled, " ", b.Crew), "true relief")
		},
		"so does a dispatcher's": func(f *fire) {
			camp := extended(f, extension)
			f.do("d:1", cancelOf("a:1").from(dispatcher), "applied")
			camp.returns("booked A60-250")
		},
		"a correction leaves it nothing": func(f *fire) {
			camp := extended(f, extension)
			f.do("a:3", cancelOf("a:1").with(rewriting), "applied")
			camp.returns("rejected cancelled")
		},
		"a rewrite that is made after the cancel is not overtaken": func(f *fire) {
			f.do("a:2", cancelOf("a:1"), "applied")
			f.do("a:3", wants("B60-90").of("a:1").with(rewriting).with(func(r *Request) { r.Keep = false }), "rejected cancelled")
		},
		"it takes no other crew's time": func(f *fire) {
			camp := extended(f, wants("B100-300").of("a:1"))
			f.do("b:1", wants("B170-190").from(ben), "booked B170-190")
			f.do("a:3", cancelOf("a:1"), "applied")
			camp.returns("rejected cancelled")
			f.holds("a:1", "A60-180")
		},
		"a chain of guards holds": func(f *fire) {
			camp := extended(f, extension.with(guarded("a:1")))
			camp.send("a:3", wants("B250-400").of("a:1").with(guarded("a:2")), "booked B250-400+A60-250")
			f.now = 280
			f.do("a:4", wants("C280-400").of("a:1").with(guarded("a:3")), "booked C280-400+A60-180")
			camp.returns("booked C280-400+A60-280", "booked C280-400+B250-280+A60-250")
			f.do("a:5", cancelOf("a:1").with(guarded("a:4")), "applied")
		},
		"but not past another's change": func(f *fire) {
			camp := extended(f, extension.with(guarded("a:1")))
			f.do("d:1", wants("B60-180").of("a:1").from(dispatcher).with(rewriting), "booked B60-180")
			f.do("a:3", cancelOf("a:1").with(guarded("a:2")), "rejected changed")
			f.do("a:4", cancelOf("a:1"), "applied")
			camp.returns("rejected cancelled")
		},
		"nor does an overtaken edit hide one": func(f *fire) {
			camp := extended(f, extension)
			f.do("a:3", wants("C280-400").of("a:1"), "booked C280-400+A60-180")
			f.do("d:1", wants("B280-400").of("a:1").from(dispatcher), "booked B280-400+A60-180")
			camp.returns("booked B280-400+A60-250")
			f.do("a:4", cancelOf("a:1").with(guarded("a:3")), "rejected changed")
		},
		"a primary that lacks a later rewrite lets it stand whole": func(f *fire) {
			camp := extended(f, extension)
			f.do("a:3", wants("B60-70").of("a:1").with(rewriting), "booked B60-70")
			f.dropsBodies()
			camp.returns("rejected superseded")
		},
		"a cancel overtakes a book, and the amend that has brought its start forward": func(f *fire) {
			camp := f.leave("camp")
			camp.send("a:2", wants("B400-500").with(func(r *Request) { r.Note = "foam" }), "booked B400-500")
			camp.send("a:3", wants("B450-500").of("a:2"), "booked B450-500")
			camp.send("a:4", wants("B100-500").of("a:2"), "booked B100-500")
			f.now = 280
			f.do("a:5", cancelOf("a:2"), "applied")
			camp.returns("rejected cancelled", "rejected unknown_booking", "booked B100-280")
			b, _ := f.Booking("a:2")
			equal(f.T, "the booking", fmt.Sprint(b.Cancelled, " ", decoded(f, f.log[bayou.CSN(f.commits-2)].result).Note()), "true foam")
		},
	})
}

func TestAnEditTakesOnlyHoursThatItCouldHaveMeant(t *testing.T) {
	releasedThenGiven := func(site string, given, committed schema.Minute, want string) func(*fire) {
		return func(f *fire) {
			camp, other := f.leave("camp"), f.leave(site)
			camp.send("a:2", releaseOf("a:1", 0), "applied A60-100")
			f.now = given
			other.answer("d:1", wants("B120-180").of("a:1").from(dispatcher))
			other.returns(fmt.Sprint("booked B120-180+A60-", given))
			f.now = committed
			camp.returns(want)
		}
	}
	shiftStories(t, map[string]func(f *fire){
		"time that was given since stays": releasedThenGiven("office", 120, 200, "applied B120-180+A60-100"),
		"as far as it has passed":         releasedThenGiven("office", 120, 150, "applied B120-150+A60-100"),
		"a minute's difference is none":   releasedThenGiven("office", 101, 200, "applied A60-100"),
		"one site's commits are in order": releasedThenGiven("camp", 100, 200, "applied A60-100"),
		"an amend that was refused counts from its commit": func(f *fire) {
			f.do("b:1", wants("B500-600").from(ben), "booked B500-600")
			camp := f.leave("camp")
			camp.send("a:2", wants("B500-600").of("a:1").with(func(r *Request) { r.Keep = false }), "rejected held")
			f.do("b:2", cancelOf("b:1").from(ben), "applied")
			f.now = 170
			camp.returns("booked B500-600+A60-170")
		},
		"so does a step that was not chosen": func(f *fire) {
			camp := f.leave("camp")
			camp.send("p", planning("s:", anyway(wants("B500-600")), anyway(cancelOf("a:1"))), "0: [B500-600]")
			f.do("b:1", wants("B500-600").from(ben), "booked B500-600")
			f.now = 170
			camp.returns("1: []")
			f.holds("a:1", "A60-170")
		},
		"unless the chosen one did the same": func(f *fire) {
			camp := f.leave("camp")
			camp.send("p", planning("s:", anyway(cancelOf("a:1"), wants("B500-600")), anyway(cancelOf("a:1"))), "0: [] [B500-600]")
			f.do("b:1", wants("B500-600").from(ben), "booked B500-600")
			f.now = 170
			camp.returns("1: []")
			f.holds("a:1", "A60-100")
		},
		"a dispatcher's edit takes nothing while it waits at its client": func(f *fire) {
			f.now = 150
			f.do("d:1", releaseOf("a:1", 0).from(dispatcher).with(func(r *Request) { r.Made = 100 }), "applied A60-150")
		},
		"a release regains what a book has lost to its fallback": func(f *fire) {
			camp := f.leave("camp")
			camp.send("a:2", wants("BC100-300"), "booked B100-300")
			f.do("b:1", wants("B290-300").from(ben), "booked B290-300")
			f.now = 150
			camp.send("a:3", releaseOf("a:2", 0), "applied B100-150")
			f.now = 200
			camp.returns("booked C200-300", "applied B100-150")
		},
		"a cancel regains the hours of a lost book": func(f *fire) {
			camp := f.leave("camp")
			camp.send("a:2", wants("B100-300"), "booked B100-300")
			f.do("b:1", wants("B290-300").from(ben), "booked B290-300")
			f.now = 150
			camp.send("a:3", cancelOf("a:2"), "applied")
			camp.returns("rejected held", "applied")
			f.holds("a:2", "B100-150")
		},
		"a cancel follows the lost addition of a unit": func(f *fire) {
			camp := f.leave("camp")
			camp.send("a:2", wants("A60-180", "B100-180").of("a:1"), "booked A60-180+B100-180")
			f.do("b:1", wants("B170-180").from(ben), "booked B170-180")
			f.now = 150
			camp.send("a:3", cancelOf("a:1"), "applied")
			camp.returns("rejected held", "applied")
			f.holds("a:1", "A60-150+B100-150")
		},
		"a release says what it leaves of a diverted booking": func(f *fire) {
			f.do("d:1", diverting("a:1", wants("A100-180")), "booked A100-180")
			f.do("a:2", releaseOf("a:1", 80), "applied A60-80")
		},
	})
}

func TestAGuardNamesOnlyAVersionOfItsOwnBooking(t *testing.T) {
	shiftStories(t, map[string]func(f *fire){
		"not a failed amend of another": func(f *fire) {
			f.do("a:2", wants("B200-300"), "booked B200-300")
			f.do("a:3", wants("A120-180").of("a:2"), "rejected held")
			f.do("a:4", wants("A60-190").of("a:1").with(guarded("a:3")), "rejected changed")
		},
		"nor a step that its own guard has stopped": func(f *fire) {
			camp := f.leave("camp")
			f.do("d:1", wants("C100-180").of("a:1").from(dispatcher), "booked C100-180+A60-100")
			plan := planning("s:", anyway(wants("B100-180").of("a:1").with(guarded("a:1"))))
			camp.answer("p", plan)
			camp.send("a:2", wants("B100-200").of("a:1").with(guarded(plan.Steps[0].ID)), "booked B100-200+A60-100")
			camp.returns("rejected changed", "rejected changed")
		},
	})
}

func TestAnEarlierPlanUndoesNoLaterEdit(t *testing.T) {
	for name, later := range map[string]Request{"an amend": wants("B200-320").of("a:2"), "a cancel": cancelOf("a:2")} {
		for _, ids := range [][]string{{"a:3", "a:4", "a:5"}, {"a:6.0", "a:6.1", "a:6.2"}} {
			shiftStories(t, map[string]func(f *fire){name + " after " + ids[0]: func(f *fire) {
				f.do("a:2", wants("A200-300"), "booked A200-300")
				plan := planning("", anyway(wants("B200-300").of("a:2")), anyway(cancelOf("a:2"), wants("C200-300")))
				for i, id := range ids {
					plan.Steps[i].ID = id
				}
				camp, office := f.leave("camp"), f.leave("office")
				camp.send("a:6", plan, "0: [B200-300]")
				office.answer("a:7", later)
				f.pass(office.waiting[0])
				camp.returns("rejected superseded")
			}})
		}
	}
}

func TestALostBookTakesTheLabelsThatFollowedIt(t *testing.T) {
	f := newFire(t)
	camp := f.leave("camp")
	camp.send("d:1", wants("A60-120").from(dispatcher), "booked A60-120")
	camp.send("d:2", Request{Op: Amend, Booking: "d:1"}.with(forAna).with(naming("relief")), "booked A60-120")
	camp.send("a:1", wants("B60-120").of("d:1"), "booked B60-120")
	f.do("b:1", wants("A60-120").from(ben), "booked A60-120")
	camp.returns("rejected held", "rejected unknown_booking", "booked B60-120")
	b, _ := f.Booking("d:1")
	equal(t, "the labels", b.Owner+" "+b.Crew, "ana relief")
}

func TestAnAlternativeThatWasNotShownRegainsWorkedTime(t *testing.T) {
	f := newFire(t)
	camp := f.leave("camp")
	camp.send("a:1", wants("A60-400"), "booked A60-400")
	f.do("b:1", wants("A200-220").from(ben), "booked A200-220")
	f.now = 100
	camp.answer("p:1", planning("s:", anyway(wants("A60-300", "B300-400").of("a:1")), anyway(wants("B300-400").of("a:1"))))
	f.rules.Tick(f.now.Time())
	for _, w := range camp.waiting {
		f.pass(w)
	}
	f.holds("a:1", "B300-400+A60-100")
}

func TestAResentBookCountsFromItsFirstCopy(t *testing.T) {
	f := newFire(t)
	ticket := f.leave("camp").send("a:1", wants("A60-400"), "booked A60-400")
	f.now = 200
	f.do("a:2", cancelOf("a:1"), "applied")
	f.now = 210
	office := f.leave("office")
	office.resend("a:1", wants("A60-400"), ticket, "rejected cancelled")
	office.returns("booked A60-200")
}

func TestABookingsOwnBookSupersedesNoRelease(t *testing.T) {
	f := newFire(t)
	f.do("a:1", wants("A60-200").numbered("E-7").inEpoch(10), "booked A60-200")
	f.do("a:2", releaseOf("a:1", 180).inEpoch(12), "applied A60-180")
	f.do("b:1", releaseOf("a:1", 150).inEpoch(6), "applied A60-150")
}
