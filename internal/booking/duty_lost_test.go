package booking

import (
	"fmt"
	"testing"
)

func (f *fire) hasLostHours(unit, want string) {
	f.Helper()
	equal(f.T, "the lost hours of "+unit, fmt.Sprint(AppendLostHours(nil, f.Tables, unit)), want)
}

func TestTheHoursOfALostBookingAreKeptForTheWarnings(t *testing.T) {
	losing := func(f *fire, r Request) *desk {
		camp := f.leave("camp")
		camp.answer("a:1", r)
		f.do("b:1", wants("A90-100").from(ben), "booked A90-100")
		return camp
	}
	dutyStories(t, map[string]func(f *fire){
		"until its commit, and after the crew has seen that": func(f *fire) {
			camp := losing(f, wants("A10-100"))
			f.now = 80
			camp.returns("rejected held")
			f.acknowledges(ana)
			f.hasLostHours("A", "[{10 80}]")
			f.unfilled("a:1 ana A10-100 held")
			f.do("a:2", cancelOf("a:1"), "applied")
			f.hasLostHours("A", "[{10 80}]")
		},
		"so are those of one that falls back": func(f *fire) {
			camp := losing(f, wants("AB10-100"))
			f.now = 80
			camp.returns("booked B80-100")
			f.do("a:2", wants("B80-90").of("a:1"), "booked B80-90")
			f.hasLostHours("A", "[{10 80}]")
			f.hasLostHours("B", "[]")
		},
		"and of a step": func(f *fire) {
			camp := losing(f, planning("s:", anyway(wants("A10-20"), wants("A30-100"))))
			f.now = 80
			camp.returns("rejected held")
			f.hasLostHours("A", "[{30 80} {10 20}]")
		},
		"as far as its crew has worked them": func(f *fire) {
			camp := losing(f, wants("A10-100"))
			f.do("b:2", wants("A20-30").from(ben), "booked A20-30")
			f.now = 40
			camp.send("a:2", cancelOf("a:1"), "applied")
			f.now = 80
			camp.returns("rejected held", "applied")
			f.hasLostHours("A", "[{10 40}]")
		},
		"but not what its crew has given up meanwhile": func(f *fire) {
			camp := losing(f, wants("A10-100"))
			camp.send("a:2", cancelOf("a:1"), "applied")
			f.now = 80
			camp.returns("rejected held", "applied")
			f.hasLostHours("A", "[]")
		},
	})
}
