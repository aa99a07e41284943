package booking

import (
	"fmt"
	"strings"
	"testing"

	"emberline/internal/schema"
	"emberline/internal/state"
	"emberline/internal/state/paging"
)

// radioing returns a dispatcher's told of all that a view lists.
func radioing(view state.Reader) Request {
	r := Request{Op: Told, By: dispatcher}
	for _, c := range listOf(view, state.Filter{Window: schema.Window{End: schema.MinuteMax}}, 0) {
		r.Marks = append(r.Marks, c.Mark)
	}
	return r
}

func notSeen(t *testing.T, view state.Reader, want ...string) {
	t.Helper()
	var got []string
	list := view.Changes(state.Filter{Window: schema.Window{End: schema.MinuteMax}, Untold: true, Joined: true}, 0, paging.Cursor{}, 99)
	counted := 0
	for _, n := range list.Counts {
		counted += n
	}
	for _, c := range list.Changes {
		got = append(got, c.Booking)
	}
	equal(t, "not seen", got, want)
	equal(t, "their count", counted, len(want))
}

func TestATold(t *testing.T) {
	moved := func(f *fire) {
		camp := f.leave("camp")
		camp.send("a:1", wants("AB60-120"), "booked A60-120")
		f.do("b:1", wants("A60-120").from(ben), "booked A60-120")
		camp.returns("booked B60-120")
		notSeen(f.T, f.Tables, "a:1")
	}
	fireStories(t, map[string]func(f *fire){
		"leaves the change with its crew": func(f *fire) {
			moved(f)
			f.do("a:2", radioing(f.Tables).from(ana), "rejected no_rights")
			f.do("hq:1", radioing(f.Tables), "applied")
			notSeen(f.T, f.Tables)
			f.tells(ana, "a:1 moved A60-120>B60-120 held")
			told := changesOf(f.Tables, ana)[0].Told
			equal(f.T, "who and when", fmt.Sprint(told.By, told.At), "dispatch61")
			notSeen(f.T, f.baseAt(1))
		},
		"counts for an edit that its dispatcher has made": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			f.do("hq:1", wants("B60-120").of("a:1").from(dispatcher), "booked B60-120")
			told := radioing(f.Tables)
			told.Marks[0].ReadAt = uint64(f.office.stream)
			f.do("hq:2", told, "applied")
			f.do("hq:3", wants("A60-120").of("a:1").from(dispatcher), "booked A60-120")
			notSeen(f.T, f.Tables, "a:1")
			f.tells(ana, "a:1 amended B60-120>A60-120 edited")
		},
		"hides no later change": func(f *fire) {
			moved(f)
			f.do("hq:1", radioing(f.Tables), "applied")
			f.do("hq:2", wants("C60-120").of("a:1").from(dispatcher), "booked C60-120")
			notSeen(f.T, f.Tables, "a:1")
		},
		"nor a later outage or label": func(f *fire) {
			moved(f)
			f.do("hq:1", radioing(f.Tables), "applied")
			f.do("hq:2", Request{Op: OutOfService, By: dispatcher, Resource: schema.Resource{ID: "B"}, Window: theHour}, "applied")
			notSeen(f.T, f.Tables, "a:1")
			f.do("hq:3", radioing(f.Tables), "applied")
			notSeen(f.T, f.Tables)
			f.do("hq:4", noting("a:1", "by the north road").from(dispatcher), "booked B60-120")
			notSeen(f.T, f.Tables, "a:1")
		},
		"nor one that came first": func(f *fire) {
			moved(f)
			desk := f.leave("camp")
			desk.send("hq:1", radioing(desk.view), "applied")
			notSeen(f.T, desk.view)
			f.do("hq2:1", cancelOf("a:1").from(dispatcher), "applied")
			desk.returns("applied")
			notSeen(f.T, f.Tables, "a:1")
		},
		"makes it news that the booking is back as it was shown": func(f *fire) {
			moved(f)
			f.do("hq:1", radioing(f.Tables), "applied")
			f.do("b:2", cancelOf("b:1").from(ben), "applied")
			f.do("hq:2", wants("A60-120").of("a:1").from(dispatcher), "booked A60-120")
			notSeen(f.T, f.Tables, "a:1")
			f.tells(ana, "a:1 amended B60-120>A60-120 edited")
		},
		"of a waiting change lasts when that commits": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			camp := f.leave("camp")
			camp.send("hq:1", noting("a:1", "north road").from(dispatcher), "booked A60-120")
			camp.send("hq:2", radioing(camp.view), "applied")
			camp.returns("booked A60-120", "applied")
			notSeen(f.T, f.Tables)
			equal(f.T, "the crew's", len(changesOf(f.Tables, ana)), 1)
		},
		"of a loss does not cover its refill": func(f *fire) {
			camp := f.leave("camp")
			camp.send("a:1", wants("A60-120").at("Cedar"), "booked A60-120")
			f.do("b:1", wants("A60-120").from(ben), "booked A60-120")
			camp.returns("rejected held")
			f.do("hq:1", radioing(f.Tables), "applied")
			notSeen(f.T, f.Tables)
			f.do("hq:2", forCrew(ana, wants("B60-120").numbered("a:1")), "booked B60-120")
			notSeen(f.T, f.Tables, "a:1")
			f.do("hq:3", radioing(f.Tables), "applied")
			notSeen(f.T, f.Tables)
		},
		"has room for the most marks": func(f *fire) {
			camp, crew := f.leave("camp"), schema.Author{Name: strings.Repeat("c", 40), Token: ben.Token, Via: dispatcher.Via}
			for i := range ToldMax {
				need := fmt.Sprintf("A%d-%d", 100+i, 101+i)
				camp.send(fmt.Sprintf("vm.2csrvoq65j.by=%s:%d", crew.Name, i), wants(need).from(crew).at("Cedar Creek Complex"), "booked "+need)
			}
			f.do("b:1", wants("A60-999").from(ben), "booked A60-999")
			camp.returns(strings.Split(strings.Repeat(",rejected held", ToldMax)[1:], ",")...)
			f.do("hq:1", radioing(f.Tables), "applied")
			notSeen(f.T, f.Tables)
		},
	})
}
