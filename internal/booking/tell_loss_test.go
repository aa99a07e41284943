package booking

import (
	"testing"

	"emberline/internal/schema"
	"emberline/internal/state"
)

func TestAChangeNamesWhatWasLostThoughItsOwnerHadNotAcknowledgedThat(t *testing.T) {
	assign := func(f *fire) {
		f.do("d:1", wants("A60-180").from(dispatcher).with(func(r *Request) { r.For = ana.Name }), "booked A60-180")
	}
	divert := func(booking, need string) Request {
		return wants(need).from(dispatcher).with(func(r *Request) { r.Divert = []string{booking} })
	}
	isPast := func(f *fire, at schema.Minute) bool {
		return listOf(f.Tables, state.Filter{Labels: schema.Labels{Owner: ana.Name}, Window: schema.Window{End: schema.MinuteMax}}, at)[0].Past
	}
	fireStories(t, map[string]func(f *fire){
		"a divert": func(f *fire) {
			assign(f)
			f.do("d:2", divert("d:1", "A60-180"), "booked A60-180")
			f.tells(ana, "d:1 diverted A60-180> edited")
		},
		"a divert under way": func(f *fire) {
			assign(f)
			f.now = 100
			f.do("d:2", divert("d:1", "A100-180"), "booked A100-180")
			f.tells(ana, "d:1 diverted A60-180>A60-100 edited")
			equal(f.T, "whether it is past", []bool{isPast(f, 179), isPast(f, 180)}, []bool{false, true})
		},
		"a cancel after a move": func(f *fire) {
			assign(f)
			f.do("d:2", wants("B60-180").of("d:1").from(dispatcher), "booked B60-180")
			f.tells(ana, "d:1 amended A60-180>B60-180 edited")
			f.do("d:3", Request{Op: Cancel, By: dispatcher, Booking: "d:1"}, "applied")
			f.tells(ana, "d:1 cancelled B60-180> edited")
		},
		"a handover": func(f *fire) {
			assign(f)
			f.do("d:2", Request{Op: Amend, By: dispatcher, Booking: "d:1", For: ben.Name}, "booked A60-180")
			f.tells(ana, "d:1 lost A60-180> reassigned")
			f.tells(ben, "d:1 gained >A60-180 assigned")
		},
		"an extension is no loss": func(f *fire) {
			assign(f)
			f.do("d:2", wants("A60-240").of("d:1").from(dispatcher), "booked A60-240")
			f.tells(ana, "d:1 gained >A60-240 edited")
		},
		"a cancel whose acknowledgement has committed first": func(f *fire) {
			assign(f)
			camp, laptop := f.leave("camp"), f.leave("camp")
			camp.send("a:1", acknowledging(changesOf(camp.view, ana)[0]), "applied")
			laptop.hears(camp.waiting[0])
			office := f.leave("office")
			office.send("d:2", cancelOf("d:1").from(dispatcher), "applied")
			laptop.hears(office.waiting[0])
			laptop.send("a:2", acknowledging(changesOf(laptop.view, ana)[0]), "applied")
			laptop.returns("applied")
			office.returns("applied")
			camp.returns("applied")
			f.tells(ana)
		},
		"a divert of an extension": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			f.do("d:1", wants("A60-240").of("a:1").from(dispatcher), "booked A60-240")
			f.now = 150
			f.do("d:2", divert("a:1", "A150-240"), "booked A150-240")
			f.tells(ana, "a:1 diverted A60-240>A60-150 edited")
			equal(f.T, "whether it is past", isPast(f, 200), false)
		},
	})
}
