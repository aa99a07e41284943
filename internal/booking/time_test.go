package booking

import (
	"testing"

	"emberline/internal/schema"
)

func diverting(booking string, r Request) Request {
	r.By, r.Divert = dispatcher, []string{booking}
	return r
}

func TestTimeThatIsOverStaysWithTheUnitThatWorkedIt(t *testing.T) {
	clash := func(f *fire) (camp *desk) {
		camp = f.leave("camp")
		camp.send("a:1", wants("AB60-120"), "booked A60-120")
		f.do("b:1", wants("A60-120").from(ben), "booked A60-120")
		return camp
	}
	fireStories(t, map[string]func(f *fire){
		"a fallback gets what is left": func(f *fire) {
			camp := clash(f)
			f.now = 100
			camp.returns("booked B100-120")
			f.tells(ana, "a:1 moved A60-120>B100-120 held")
		},
		"a fallback gets nothing once it is over": func(f *fire) {
			camp := clash(f)
			f.now = 120
			camp.returns("rejected past")
			f.tells(ana, "a:1 lost A60-120> held")
		},
		"the wanted unit is booked in hindsight": func(f *fire) {
			f.now = 500
			f.do("a:1", wants("AB60-120"), "booked A60-120")
		},
		"a fallback that was shown is kept": func(f *fire) {
			f.do("b:1", wants("A60-120").from(ben), "booked A60-120")
			camp := f.leave("camp")
			f.now = 70
			camp.send("a:1", wants("AB60-120"), "booked B70-120")
			f.now = 500
			camp.returns("booked B70-120")
			f.tells(ana)
		},
		"an amend to another unit keeps what was worked": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			f.do("d:1", outageOf("A"), "applied")
			f.now = 90
			f.do("a:2", wants("AB60-130").of("a:1"), "booked B90-130+A60-90")
		},
		"a shift that is over passes though its unit has broken down": func(f *fire) {
			f.do("a:1", wants("A60-80", "A100-120"), "booked A60-80+A100-120")
			f.do("d:1", outageOf("A"), "applied")
			f.now = 90
			f.do("a:2", wants("A60-80", "B100-120").of("a:1"), "booked A60-80+B100-120")
		},
		"time can be given back on a unit that has broken down": func(f *fire) {
			f.do("a:1", wants("A60-90", "A90-120"), "booked A60-90+A90-120")
			f.do("d:1", outageOf("A"), "applied")
			f.do("a:2", wants("AB70-100").of("a:1"), "booked A70-100")
			f.do("a:3", wants("A70-101").of("a:1"), "rejected out_of_service")
		},
		"a divert takes only what is left": func(f *fire) {
			f.do("a:1", wants("A60-120", "B0-30", "C200-300"), "booked A60-120+B0-30+C200-300")
			f.now = 90
			f.do("d:1", diverting("a:1", wants("A60-120")), "booked A90-120")
			f.holds("a:1", "A60-90+B0-30")
			f.tells(ana, "a:1 diverted A60-120+B0-30+C200-300>A60-90+B0-30 edited")
			f.do("a:2", wants("B60-120").of("a:1"), "rejected cancelled")
		},
		"a divert is not kept out by an outage that is over": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			f.do("down", Request{Op: OutOfService, By: dispatcher, Resource: schema.Resource{ID: "A"}, Window: schema.Window{Start: 70, End: 80}}, "applied")
			f.now = 90
			f.do("d:1", diverting("a:1", wants("A60-120")), "booked A90-120")
		},
		"a divert takes nothing once it is over": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			f.now = 120
			f.do("d:1", diverting("a:1", wants("A60-120")), "rejected past")
			f.holds("a:1", "A60-120")
		},
		"a divert that waited takes what it was shown": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			camp := f.leave("camp")
			f.now = 70
			camp.send("d:1", diverting("a:1", wants("A60-120")), "booked A70-120")
			f.now = 500
			camp.returns("booked A70-120")
			f.holds("a:1", "A60-70")
		},
	})
}
