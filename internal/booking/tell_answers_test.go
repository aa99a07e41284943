package booking

import (
	"fmt"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/long"
	"emberline/internal/schema"
	"emberline/internal/state"
	"emberline/internal/state/paging"
)

func TestWhichAnswersStayOpen(t *testing.T) {
	fireStories(t, map[string]func(f *fire){
		"edits at one replica replace each other": func(f *fire) {
			camp := f.leave("camp")
			camp.send("a:1", wants("A60-120"), "booked A60-120")
			camp.send("a:2", wants("B60-120").of("a:1"), "booked B60-120")
			camp.send("phone:1", cancelOf("a:1"), "applied")
			camp.returns("booked A60-120", "booked B60-120", "applied")
			f.tells(ana)
		},
		"those of two devices that had not met do not": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			north, south := f.leave("north"), f.leave("south")
			north.send("tablet:9", wants("B60-120").of("a:1"), "booked B60-120")
			south.send("phone:1", wants("C60-120").of("a:1"), "booked C60-120")
			south.returns("booked C60-120")
			north.returns("booked B60-120")
			f.tells(ana, "a:1 moved C60-120>B60-120 concurrent")
		},
		"a retry where the answer is open adds none": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			camp := f.leave("camp")
			camp.send("a:2", wants("B60-120").of("a:1"), "booked B60-120")
			camp.send("a:2", wants("B60-120").of("a:1"), "booked B60-120")
			camp.returns("booked B60-120", "duplicate")
			f.tells(ana)
		},
		"an edit that was answered twice is listed": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			camp := f.leave("camp")
			camp.send("a:2", wants("B60-120").of("a:1"), "booked B60-120")
			f.do("a:2", wants("B60-120").of("a:1"), "booked B60-120")
			camp.returns("duplicate")
			f.tells(ana, "a:1 amended B60-120>B60-120 retried")
		},
		"too many become one": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			var camps []*desk
			for i := range 3 * schema.AnswersMax {
				camps = append(camps, f.leave("camp"))
				camps[i].send(fmt.Sprint("device", i, ":1"), wants("B60-120").of("a:1"), "booked B60-120")
			}
			for _, camp := range camps {
				camp.returns("booked B60-120")
			}
			equal(f.T, "they are few", len(f.Notice("a:1", ana.Name).Answers) <= schema.AnswersMax, true)
			f.tells(ana, "a:1 amended B60-120>B60-120 concurrent")
		},
	})
}

func TestARevocationListsAgainWhatAThiefHasHidden(t *testing.T) {
	thief := ana
	thief.Token = stolenToken
	fireStories(t, map[string]func(f *fire){
		"by his acknowledgement": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			f.do("d:1", wants("B60-120").of("a:1").from(dispatcher), "booked B60-120")
			f.acknowledges(thief)
			f.tells(ana)
			revokeStolen(f.telling)
			f.tells(ana, "a:1 amended B60-120>B60-120 token_revoked")
		},
		"by his cancel": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			f.do("a:2", wants("B60-120"), "booked B60-120")
			f.do("thief:1", cancelOf("a:1").from(thief), "applied")
			f.tells(ana)
			revokeStolen(f.telling)
			f.tells(ana, "a:1 cancelled > token_revoked")
		},
	})
}

func TestWhatNobodyCanBeWrongAboutIsNotListed(t *testing.T) {
	fireStories(t, map[string]func(f *fire){
		"an edit that was rejected twice": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			f.do("b:1", wants("B60-120").from(ben), "booked B60-120")
			camp := f.leave("camp")
			camp.send("a:2", wants("B60-120").of("a:1"), "rejected held")
			f.do("a:2", wants("B60-120").of("a:1"), "rejected held")
			camp.returns("duplicate")
			f.tells(ana)
		},
		"a pending cancel of a service window": func(f *fire) {
			f.do("d:1", outageOf("A"), "applied")
			f.write(f, "d:2", cancelOf("d:1").from(dispatcher).with(func(r *Request) { r.Shown.Pending = true }))
			f.tells(dispatcher)
		},
		"pending cancels before and after their service window": func(f *fire) {
			cancel := cancelOf("d:1").from(dispatcher).with(func(r *Request) { r.Shown.Pending = true })
			f.write(f, "d:2", cancel)
			f.do("d:1", outageOf("A"), "rejected cancelled")
			f.write(f, "d:3", cancel)
			f.tells(dispatcher)
		},
		"a revoked cancel of a book that has not come": func(f *fire) {
			f.do("thief:1", cancelOf("a:1").with(func(r *Request) { r.By.Token = stolenToken }), "applied")
			revokeStolen(f.telling)
			f.tells(ana)
		},
	})
}

func TestAnOwnersCancelIsNotBlamedOnAnother(t *testing.T) {
	f := newFire(t)
	f.do("a:1", wants("A60-120"), "booked A60-120")
	camp := f.leave("camp")
	camp.send("a:2", cancelOf("a:1"), "applied")
	f.do("d:1", noting("a:1", "north gate").from(dispatcher), "booked A60-120")
	camp.returns("applied")
	f.tells(ana, "a:1 cancelled > concurrent")
}

func TestAMarkThatCameAheadIsComparedOnceAnotherHasTakenTheID(t *testing.T) {
	f := newFire(t)
	camp := f.leave("camp")
	camp.send("b:1", wants("A60-120").from(ben), "booked A60-120")
	camp.send("d:1", forCrew(ana, Request{}.of("b:1")), "booked A60-120")
	f.do("a:1", Request{Op: Seen, By: ana, Marks: []aMark{changesOf(camp.view, ana)[0].Mark}}, "applied")
	f.tells(ana)
	f.do("d:2", wants("A60-120").from(dispatcher), "booked A60-120")
	camp.returns("rejected held", "rejected unknown_booking")
	f.tells(ana, "b:1 lost A60-120> undone")
}

// The crew heard "rejected" for a second copy of its book, and the first has won. The camp has only a later receipt that states the row.
func TestAReceiptThatStatesARowIsComparedWithWaitingAnswers(t *testing.T) {
	f := newFire(t)
	camp := f.leave("camp")
	camp.send("b:1", wants("A60-120").from(ben), "booked A60-120")
	camp.send("a:1", wants("A60-120"), "rejected held")
	f.do("a:1", wants("A60-120"), "booked A60-120")
	receipt := f.at(laptop+100, "b:2", cancelOf("a:1").from(ben))
	equal(t, "it is shown", camp.view.ApplyEarly(90, uint64(laptop+100), 1, "b:2", receipt.Encode()), true)
	b, _ := camp.view.Booking("a:1")
	equal(t, "the booking, and ana's changes", []int{len(b.Slots), len(changesOf(camp.view, ana))}, []int{1, 1})
}

func TestAPendingEditAheadOfAnothersBookIsNoChangeOfItsAuthors(t *testing.T) {
	f := newFire(t)
	f.late("d:1", wants("B60-120").of("b:1").from(dispatcher).with(func(r *Request) { r.Shown.Pending = true }))
	f.do("b:1", wants("A60-120").from(ben), "booked A60-120")
	f.tells(dispatcher)
}

func TestAChangeNamesNoAuthorOnceItsOwnerHasEditedSince(t *testing.T) {
	f := newFire(t)
	f.do("a:1", wants("A60-120"), "booked A60-120")
	f.do("d:1", noting("a:1", "north gate").from(dispatcher), "booked A60-120")
	equal(t, "by", changesOf(f.Tables, ana)[0].By, dispatcher.Name)
	f.do("a:2", wants("A60-180").of("a:1"), "booked A60-180")
	equal(t, "by, after her amend", changesOf(f.Tables, ana)[0].By, "")
	for i := range schema.AnswersMax {
		f.late(fmt.Sprint("phone:", i), wants("Z60-120").of("a:1").with(asPending))
	}
	equal(t, "by, once her answers have become one", changesOf(f.Tables, ana)[0].By, "")
}

func TestAnAcknowledgedLossStandsThoughItsMarkLeavesNoAnswer(t *testing.T) {
	// lose returns a camp whose amend would revive ana's lost book.
	lose := func(f *fire) *desk {
		camp, far := f.leave("camp"), f.leave("far")
		camp.send("a:1", wants("A60-120"), "booked A60-120")
		far.send("a:1", wants("A60-120"), "booked A60-120")
		far.send("a:2", wants("B60-120").of("a:1"), "booked B60-120")
		f.do("b:1", wants("A60-120").from(ben), "booked A60-120")
		camp.returns("rejected held")
		return far
	}
	fireStories(t, map[string]func(f *fire){
		"a write that replaces it has come first": func(f *fire) {
			far, north := lose(f), f.leave("north")
			north.send("tablet:1", seenAt(north, ana), "applied")
			f.late("phone:1", wants("A60-120").of("a:1").with(func(r *Request) {
				r.Shown = Shown{Known: true, Slots: []schema.Slot{{Resource: "A", Window: r.Needs[0].Window}}}
				r.Replaces.Named = []schema.Position{positionOf(north.waiting[0].Name)}
			}))
			north.returns("applied")
			far.returns("duplicate", "rejected unknown_booking")
		},
		"it is one answer too many": func(f *fire) {
			far, north := lose(f), f.leave("north")
			north.send("tablet:1", seenAt(north, ana), "applied")
			for i := 0; i <= schema.AnswersMax || len(f.Notice("a:1", ana.Name).Answers) < schema.AnswersMax; i++ {
				f.late(fmt.Sprint("phone:", i), wants("A60-120").of("a:1").with(asPending))
			}
			north.returns("applied")
			far.returns("duplicate", "rejected unknown_booking")
		},
	})
}

func TestARevocationListsNothingWhereTheOwnerHasBeenAnsweredSince(t *testing.T) {
	thief := ana
	thief.Token = stolenToken
	fireStories(t, map[string]func(f *fire){
		"a second cancel": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			f.do("thief:1", cancelOf("a:1").from(thief), "applied")
			f.do("a:2", cancelOf("a:1"), "applied")
			revokeStolen(f.telling)
			f.tells(ana)
		},
	})
}

func TestAChangeHasACauseHoweverManyAnswersAreCondensed(t *testing.T) {
	f := newFire(t)
	f.do("d:1", wants("A60-120").from(dispatcher), "booked A60-120")
	f.do("d:2", wants("A60-120").of("d:1").from(dispatcher).with(func(r *Request) { r.For = ana.Name }), "booked A60-120")
	var desks []*desk
	for i := range 12 {
		desks = append(desks, f.leave(fmt.Sprint("camp-", i)))
		desks[i].answer(fmt.Sprint("e", i, ":1"), wants(fmt.Sprint("A60-", 130+i)).of("d:1").from(dispatcher))
	}
	for i, d := range desks {
		d.returns(fmt.Sprint("booked A60-", 130+i))
		for _, c := range f.Changes(state.Filter{Window: allTime}, 0, paging.Cursor{}, 10).Changes {
			equal(t, "the change of "+c.Owner+" has a cause", c.Cause != schema.CauseNone, true)
		}
	}
}

func TestAnEditOfAnothersBookingDoesNotProlongOnesOwnChange(t *testing.T) {
	f := newFire(t)
	f.do("d:1", wants("A60-120").from(dispatcher), "booked A60-120")
	colleague := schema.Author{Name: "dee", Rights: schema.Dispatcher}
	f.do("c:1", wants("A60-120").of("d:1").from(colleague).with(func(r *Request) { r.For = ana.Name }), "booked A60-120")
	f.do("d:2", wants("A2000-2060").of("d:1").from(dispatcher), "booked A2000-2060")
	count := func(from schema.Minute) int {
		return len(f.Changes(state.Filter{Labels: schema.Labels{Owner: dispatcher.Name}, Window: schema.Window{Start: from, End: schema.MinuteMax}}, 0, paging.Cursor{}, 10).Changes)
	}
	equal(t, "its changes, in all and after the time that it had", []int{count(0), count(1000)}, []int{1, 0})
}

// The view in which a mark is read has more open answers than the log will have, or fewer.
func TestOneSeenEndsAChangeOfManyAnswers(t *testing.T) {
	long.Only(t)
	pend := func(d *desk, n int) {
		for i := range n {
			d.send(fmt.Sprint("tablet:", i), wants("Z60-120").of("a:1").with(func(r *Request) { r.Ticketed, r.Shown.Pending = true, true }), "pending")
		}
	}
	commit := func(d *desk) {
		for _, w := range d.waiting {
			d.pass(w)
		}
	}
	for waiting := 1; waiting < schema.AnswersMax-1; waiting++ {
		fireStories(t, map[string]func(f *fire){
			fmt.Sprint("beside a repeated seen, ", waiting): func(f *fire) {
				f.do("a:1", wants("A60-120"), "booked A60-120")
				f.do("d:1", wants("B60-120").of("a:1").from(dispatcher), "booked B60-120")
				seen := seenAt(f.leave("office"), ana)
				f.do("a:2", seen, "applied")
				camp := f.leave("camp")
				camp.results["a:2"] = (&schema.Result{Outcome: schema.Applied, By: ana.Name}).Encode()
				pend(camp, waiting)
				camp.send("a:2", seen, "applied")
				camp.send("a:3", seenAt(camp, ana), "applied")
				commit(camp)
				f.tells(ana)
			},
			fmt.Sprint("after more committed ones than have names, ", waiting): func(f *fire) {
				f.do("a:1", wants("A60-120"), "booked A60-120")
				for i := range 2 * schema.AnswersMax {
					f.do(fmt.Sprint("d:", i+1), noting("a:1", fmt.Sprint("gate ", i)).from(dispatcher), "booked A60-120")
				}
				camp := f.leave("camp")
				for i, crew := range []string{"E7", ""} { // the log has no answer for these
					amend := Request{Op: Amend, By: dispatcher, Booking: "a:1", Sets: CrewPart, Crew: crew}
					amend.By.Token = stolenToken
					camp.send(fmt.Sprint("e:", i+1), amend, "booked A60-120")
				}
				pend(camp, waiting-1)
				camp.send("a:2", seenAt(camp, ana), "applied")
				revokeStolen(f.telling)
				commit(camp)
				f.tells(ana)
			},
			fmt.Sprint("that commits before them, ", waiting): func(f *fire) {
				f.do("a:1", wants("A60-120"), "booked A60-120")
				camp := f.leave("camp")
				pend(camp, waiting)
				f.do("a:2", seenAt(camp, ana), "applied")
				commit(camp)
				f.tells(ana)
			},
		})
	}
}

func TestAnOldMarkIsOutdatedAtAnyReplicaThatHasTheLaterEdit(t *testing.T) {
	f := newFire(t)
	f.do("a:1", wants("A60-120"), "booked A60-120")
	f.do("d:1", wants("B60-120").of("a:1").from(dispatcher), "booked B60-120")
	camp := f.leave("camp")
	old := changesOf(camp.view, ana)[0]
	old.Mark.ReadAt = uint64(camp.stream)
	camp.send("a:2", wants("C60-120").of("a:1"), "booked C60-120")
	camp.returns("booked C60-120")
	f.do("a:3", acknowledging(old), "applied")
	f.tells(ana)
}

func TestAReliefHearsThatTheLabelsOfItsHandoverHaveNotStood(t *testing.T) {
	f := newFire(t)
	f.do("a:1", wants("A60-120").numbered("E-7"), "booked A60-120")
	camp := f.leave("camp")
	camp.send("a:2", correcting("a:1", "Pine").from(ana), "booked A60-120")
	camp.send("d:1", Request{Op: Amend, By: dispatcher, Booking: "a:1", For: ben.Name}, "booked A60-120")
	camp.send("b:1", acknowledging(changesOf(camp.view, ben)[0]).from(ben), "applied")
	f.do("hq:1", wants("B60-120").numbered("E-7").in("Pine").from(dispatcher), "booked B60-120")
	camp.returns("rejected filled", "booked A60-120", "applied")
	f.tells(ben, "a:1 gained A60-120>A60-120 assigned")
}

func TestAnOwnersLaterEditHidesNoRelabelThatCameOutOtherwise(t *testing.T) {
	relabel := correcting("a:1", "Pine").from(ana)
	fireStories(t, map[string]func(f *fire){
		"it was answered booked": func(f *fire) {
			f.do("a:1", wants("A60-120").numbered("E-7"), "booked A60-120")
			camp := f.leave("camp")
			camp.send("a:2", relabel, "booked A60-120")
			camp.send("a:3", releaseOf("a:1", 100), "applied A60-100")
			f.do("b:1", wants("B60-120").numbered("E-7").in("Pine"), "booked B60-120")
			camp.returns("rejected filled", "applied A60-100")
			f.tells(ana, "a:1 moved A60-120>A60-100 filled")
		},
		"its retry was refused elsewhere": func(f *fire) {
			camp := f.leave("camp")
			f.do("a:1", wants("A60-120"), "booked A60-120")
			f.do("a:2", relabel, "booked A60-120")
			camp.send("a:2", relabel, "rejected not_arrived")
			camp.returns("duplicate")
			f.do("a:3", wants("A60-100").of("a:1"), "booked A60-100")
			f.tells(ana, "a:1 amended A60-100>A60-100 retried")
		},
		"its retry was granted elsewhere": func(f *fire) {
			f.do("a:1", wants("A60-120").numbered("E-7"), "booked A60-120")
			camp := f.leave("camp")
			f.do("b:1", wants("B60-120").numbered("E-7").in("Pine"), "booked B60-120")
			f.do("a:2", relabel, "rejected filled")
			camp.send("a:2", relabel, "booked A60-120")
			camp.send("a:3", releaseOf("a:1", 100), "applied A60-100")
			camp.returns("duplicate", "applied A60-100")
			f.tells(ana, "a:1 moved A60-120>A60-100 retried")
		},
		"it was answered pending, ahead of its book": func(f *fire) {
			camp := f.leave("camp")
			camp.pends("a:2", relabel)
			camp.returns("rejected not_arrived")
			f.do("a:1", wants("A60-120"), "booked A60-120")
			f.do("a:3", wants("A60-100").of("a:1"), "booked A60-100")
			f.tells(ana, "a:1 amended A60-100>A60-100 concurrent")
		},
		"it was a step, and its book is lost and revived": func(f *fire) {
			camp := f.leave("camp")
			camp.send("a:1", wants("A60-120"), "booked A60-120")
			camp.send("p", planning("t:", anyway(relabel)), "0: [A60-120]")
			camp.send("a:3", wants("A90-120").of("a:1"), "booked A90-120")
			f.do("b:1", wants("A60-70").from(ben), "booked A60-70")
			camp.returns("rejected held", "rejected unknown_booking", "booked A90-120")
			f.do("a:4", wants("A90-100").of("a:1"), "booked A90-100")
			f.tells(ana, "a:1 gained A60-120>A90-100 revived")
		},
		"another step has taken its place": func(f *fire) {
			f.do("a:1", wants("A60-120").numbered("E-7"), "booked A60-120")
			camp := f.leave("camp")
			camp.send("p", planning("t:", anyway(relabel), anyway(wants("A60-120").of("a:1"))), "0: [A60-120]")
			camp.send("a:3", releaseOf("a:1", 100), "applied A60-100")
			f.do("b:1", wants("B60-120").numbered("E-7").in("Pine"), "booked B60-120")
			camp.returns("1: [A60-120]", "applied A60-100")
			f.tells(ana, "a:1 moved A60-120>A60-100 not_chosen")
		},
		"it was answered rejected": func(f *fire) {
			camp := f.leave("camp")
			f.do("a:1", wants("A60-120"), "booked A60-120")
			camp.send("a:2", relabel, "rejected not_arrived")
			camp.returns("booked A60-120")
			f.do("a:3", wants("A60-100").of("a:1"), "booked A60-100")
			f.tells(ana, "a:1 amended A60-100>A60-100 undone")
		},
		"the later edit of its session commits first": func(f *fire) {
			camp := f.leave("camp")
			f.do("a:1", wants("A60-120"), "booked A60-120")
			camp.send("a:2", relabel, "rejected not_arrived")
			f.office.setting.Heard = func(_, _ string) []bayou.Name { return []bayou.Name{camp.waiting[0].Name} }
			f.do("a:3", wants("A60-100").of("a:1"), "booked A60-100")
			camp.returns("booked A60-100")
			f.tells(ana, "a:1 amended A60-100>A60-100 undone")
		},
	})
}
