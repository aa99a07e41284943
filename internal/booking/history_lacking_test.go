package booking

import (
	"testing"

	"emberline/internal/knownbug"
)

// dropsBodies leaves the primary only the results of the commits so far.
func (f *fire) dropsBodies() {
	for _, e := range f.log {
		e.Body = ""
	}
}

func TestAPrimaryThatLacksBodiesGoesByTheResults(t *testing.T) {
	stories := map[string]func(f *fire, drop func()){
		"a cancel has come ahead of a handover": func(f *fire, drop func()) {
			camp := f.leave("camp")
			camp.send("d:1", wants("B100-300").from(dispatcher), "booked B100-300")
			camp.send("d:2", Request{Op: Amend, Booking: "d:1"}.with(forAna), "booked B100-300")
			f.now = 200
			f.do("a:2", cancelOf("d:1"), "applied")
			drop()
			camp.returns("booked B100-300", "booked B100-200")
		},
		"and of its own book": func(f *fire, drop func()) {
			camp := f.leave("camp")
			camp.send("a:2", wants("B100-300"), "booked B100-300")
			f.now = 200
			f.do("a:3", cancelOf("a:2"), "applied")
			drop()
			camp.returns("booked B100-200")
		},
		"an acknowledgement bounds nothing": func(f *fire, drop func()) {
			camp := f.leave("camp")
			camp.send("a:2", wants("B100-180").of("a:1"), "booked B100-180+A60-100")
			f.now = 120
			f.do("d:1", Request{Op: Amend, Booking: "a:1", By: dispatcher}.with(naming("relief")), "booked A60-180")
			f.acknowledges(ana)
			drop()
			f.now = 150
			f.do("a:3", cancelOf("a:1"), "applied")
			camp.returns("booked B100-150+A60-100")
		},
		"an amend and a release bound an earlier amend": func(f *fire, drop func()) {
			camp := f.leave("camp")
			camp.send("a:2", wants("B100-400").of("a:1"), "booked B100-400+A60-100")
			f.now = 120
			f.do("a:3", releaseOf("a:1", 170), "applied A60-170")
			f.now = 150
			f.do("a:4", wants("C160-400").of("a:1"), "booked C160-400+A60-150")
			drop()
			camp.returns("booked C160-400+B100-150+A60-100")
		},
		"an edit that was itself delayed counts from the minute that it has changed": func(f *fire, drop func()) {
			first, second := f.leave("gulch"), f.leave("ridge")
			first.send("a:2", wants("B100-400").of("a:1"), "booked B100-400+A60-100")
			f.now = 130
			second.send("a:3", cancelOf("a:1"), "applied")
			f.now = 300
			second.returns("applied")
			drop()
			first.returns("booked B100-130+A60-100")
		},
	}
	for name, story := range stories {
		shiftStories(t, map[string]func(f *fire){
			name:                   func(f *fire) { story(f, f.dropsBodies) },
			name + ", with bodies": func(f *fire) { story(f, func() {}) },
		})
	}
}

// A result doesn't say at which site its write was accepted.
func TestADelayedEditCountsAlikeWithoutTheBooksBody(t *testing.T) {
	f := newFire(t)
	f.do("a:1", wants("A60-180"), "booked A60-180")
	f.dropsBodies()
	f.now = 100
	desk := f.leave("office")
	desk.send("d:1", releaseOf("a:1", 0).from(dispatcher), "applied A60-100")
	f.now = 150
	f.rules.Tick(f.now.Time())
	got := outline(f.pass(desk.waiting[0]))
	knownbug.Stands(t, "past-2", symptomIf(got != "applied A60-100", "the release is "+got))
}
