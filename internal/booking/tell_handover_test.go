package booking

import (
	"fmt"
	"testing"

	"emberline/internal/schema"
)

func asPending(r *Request) { r.Shown.Pending = true }

func seenAt(d *desk, who schema.Author) Request {
	return Request{Op: Seen, By: who, Marks: []aMark{changesOf(d.view, who)[0].Mark}}
}

func TestAnEditThatCommitsAheadOfItsHandover(t *testing.T) {
	chief := schema.Author{Name: "chief", Rights: schema.Dispatcher}
	// handOver has a dark camp give ben's booking to a name, which acknowledges that there.
	handOver := func(f *fire, to schema.Author) *desk {
		f.do("b:1", wants("A60-120").from(ben), "booked A60-120")
		camp := f.leave("camp")
		camp.send("d:1", forCrew(to, wants("A60-120").of("b:1")), "booked A60-120")
		camp.send("tablet:1", seenAt(camp, to), "applied")
		return camp
	}
	fireStories(t, map[string]func(f *fire){
		"a crew's pending amend": func(f *fire) {
			camp := handOver(f, ana)
			f.late("a:1", wants("B60-120").of("b:1").with(asPending).with(func(r *Request) { r.OfAnother = true }))
			f.tells(ana, "b:1 lost > not_owner")
			camp.returns("booked A60-120", "applied")
			f.tells(ana, "b:1 gained A60-120>A60-120 assigned")
		},
		"a crew's pending amend that is ahead of the book too": func(f *fire) {
			f.late("a:1", wants("B60-120").of("b:1").with(asPending))
			f.tells(ana)
			f.do("b:1", wants("A60-120").from(ben), "booked A60-120")
			f.tells(ana, "b:1 lost > not_owner")
		},
		"a crew's cancel at a replica that lacks the booking": func(f *fire) {
			far := f.leave("far")
			camp := handOver(f, ana)
			far.send("a:1", cancelOf("b:1"), "applied")
			far.returns("rejected not_owner")
			camp.returns("booked A60-120", "applied")
			f.tells(ana, "b:1 gained >A60-120 assigned")
		},
		"a dispatcher's amend that the handover undoes": func(f *fire) {
			camp := handOver(f, chief)
			f.do("c:1", wants("B60-120").of("b:1").from(chief), "booked B60-120")
			f.tells(chief)
			camp.returns("booked A60-120", "applied")
			f.tells(chief, "b:1 gained B60-120>A60-120 assigned")
		},
		"without a handover a dispatcher is told nothing": func(f *fire) {
			f.do("d:1", wants("A60-120").from(dispatcher), "booked A60-120")
			f.do("d:2", forCrew(ben, Request{}.of("d:1")), "booked A60-120")
			f.do("d:3", wants("B60-120").of("d:1").from(dispatcher), "booked B60-120")
			for i := range 2 * schema.AnswersMax {
				f.late(fmt.Sprint("c:", i), wants("C60-120").of("d:1").from(chief).with(asPending))
			}
			f.tells(dispatcher)
			f.tells(chief)
		},
	})
}
