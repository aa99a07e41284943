package booking

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state"
	"emberline/internal/state/footprint"
	"emberline/internal/state/paging"
	"emberline/internal/state/spill"
)

func (r Request) numbered(request string) Request { r.Number, r.Incident = request, "Cedar"; return r }

func (r Request) byDispatchFor(owner schema.Author) Request {
	r.By, r.For = dispatcher, owner.Name
	return r
}

func ending(id string, by schema.Author) Request { return Request{Op: Cancel, Booking: id, By: by} }

func unfilledIn(r state.Reader, f state.UnfilledFilter, now schema.Minute, pageSize int) (list []string) {
	for after := new(paging.Cursor); after != nil; {
		var page []state.Unfilled
		page, after = r.Unfilled(f, now, *after, pageSize)
		for _, u := range page {
			list = append(list, fmt.Sprintf("%s %s %s %v", u.Request, u.Owner, spell(u.Asked), u.Cause))
		}
	}
	return list
}

func (f *fire) unfilled(want ...string) {
	f.Helper()
	equal(f.T, "the unfilled requests", unfilledIn(f.Tables, state.UnfilledFilter{}, f.now, 2), want)
}

// forget archives the time before a minute, and goes on from the base.
func (f *fire) forget(before schema.Minute) { f.Tables = f.baseAt(before) }

// baseAt archives the time before a minute, and returns the base.
func (f *fire) baseAt(before schema.Minute) *state.Tables {
	f.do(fmt.Sprint("archive:", before), Request{Op: Archive, Before: before, By: schema.Author{Name: "root", Rights: schema.Admin}}, "applied")
	var rows []string
	for _, row := range f.Detach().Condense() {
		rows = append(rows, string(row))
	}
	base, err := state.LoadBase(slices.Values(rows), spill.Policy{})
	must(f, err)
	return base
}

func TestOneRequestGetsOneUnit(t *testing.T) {
	fireStories(t, map[string]func(f *fire){
		"in any spelling, but only within its incident": func(f *fire) {
			f.do("a:1", wants("A60-120").numbered("E-7"), "booked A60-120")
			f.do("a:2", wants("B60-120").numbered("e\u20117 ").with(func(r *Request) { r.Incident = "CEDAR" }), "rejected filled")
			f.do("a:3", wants("B60-120").numbered("E-7").with(func(r *Request) { r.Incident = "Pine" }), "booked B60-120")
			toCedar := Request{Op: Amend, Booking: "a:3", By: ana, Sets: IncidentPart, Incident: "Cedar"}
			f.do("a:4", toCedar, "rejected filled")
			f.do("a:5", ending("a:1", ana), "applied")
			f.do("a:6", toCedar, "booked B60-120")
			f.do("a:7", wants("A60-120").numbered("E-7"), "rejected filled")
		},
		"radioed in under its id": func(f *fire) {
			camp := f.leave("camp")
			camp.send("a:1", wants("AB60-120").numbered(""), "booked A60-120")
			f.do("hq:1", wants("A60-120").numbered("a:1").byDispatchFor(ana), "booked A60-120")
			camp.returns("rejected filled")
			f.tells(ana, "a:1 lost A60-120> filled", "hq:1 gained >A60-120 assigned")
			f.unfilled()
			f.do("hq:2", ending("hq:1", dispatcher), "applied")
			f.unfilled("a:1 ana A60-120 filled")
		},
		"rebooked although it stood": func(f *fire) {
			f.do("a:1", wants("A60-120").numbered(""), "booked A60-120")
			f.do("a:2", wants("B60-120").numbered("a:1"), "rejected filled")
			f.do("a:3", ending("a:1", ana), "applied")
			f.unfilled()
		},
		"no edit revives what has been filled": func(f *fire) {
			camp := f.leave("camp")
			camp.send("a:1", wants("A60-120").numbered("E-7"), "booked A60-120")
			camp.send("a:2", wants("B60-120").of("a:1"), "booked B60-120")
			camp.send("a:3", Request{Op: Release, Booking: "a:1", At: 90, By: ana}, "applied B60-90")
			edits := camp.waiting[1:]
			f.do("b:1", wants("A60-120").from(ben), "booked A60-120")
			camp.waiting = camp.waiting[:1]
			camp.returns("rejected held")
			f.do("hq:1", wants("C60-120").numbered("E-7").byDispatchFor(ana), "booked C60-120")
			camp.waiting = edits
			camp.returns("rejected filled", "rejected unknown_booking")
		},
		"after an archive, unless the booking lies in it": func(f *fire) {
			f.do("a:1", wants("A60-120").numbered("E-7"), "booked A60-120")
			f.do("a:2", wants("A200-300").numbered("E-8"), "booked A200-300")
			f.forget(150)
			f.do("a:3", wants("B200-300").numbered("E-7"), "booked B200-300")
			f.do("a:4", wants("C200-300").numbered("E-8"), "rejected filled")
		},
	})
}

func TestUnfilledRequestsAreListed(t *testing.T) {
	fireStories(t, map[string]func(f *fire){
		"refused, lost and diverted, until they are over": func(f *fire) {
			camp := f.leave("camp")
			f.do("b:1", wants("A10-400").from(ben), "booked A10-400")
			f.do("a:1", wants("A100-200"), "rejected held")
			f.do("a:2", wants("A300-400").with(func(r *Request) { r.Pressing = true }), "rejected held")
			camp.send("a:3", wants("A60-120"), "booked A60-120")
			camp.send("a:4", wants("A70-80"), "rejected held")
			equal(f.T, "the camp's list", unfilledIn(camp.view, state.UnfilledFilter{}, 0, 9), []string{"a:4 ana A70-80 held"})
			camp.send("a:5", ending("a:4", ana), "applied")
			equal(f.T, "the camp's list", unfilledIn(camp.view, state.UnfilledFilter{}, 0, 9), nil)
			camp.send("a:6", wants("A65-130").of("a:3"), "booked A65-130")
			camp.returns("rejected held", "rejected held", "applied", "rejected held")
			f.now = 50
			f.do("hq:1", wants("A90-95").from(dispatcher).with(func(r *Request) { r.Divert = []string{"b:1"} }), "booked A90-95")
			f.unfilled("a:2 ana A300-400 held", "b:1 ben A50-400 diverted", "a:3 ana A65-130 held", "a:1 ana A100-200 held")
			f.now = 130
			f.unfilled("a:2 ana A300-400 held", "b:1 ben A50-400 diverted", "a:1 ana A100-200 held")
			f.forget(120)
			f.unfilled("a:2 ana A300-400 held", "b:1 ben A50-400 diverted", "a:1 ana A100-200 held")
			f.do("a:7", ending("a:1", ana), "applied")
			f.do("b:2", ending("b:1", ben), "applied")
			f.unfilled("a:2 ana A300-400 held")
		},
		"once, and only its owner or dispatch withdraws it": func(f *fire) {
			f.do("b:1", wants("A10-400").from(ben), "booked A10-400")
			f.do("a:1", wants("A60-120").numbered("E-7"), "rejected held")
			f.do("hq:1", wants("A70-120").numbered("e-7").byDispatchFor(ana), "rejected held")
			f.do("b:2", wants("A80-120").numbered("E-7").from(ben), "rejected held")
			f.do("b:3", ending("b:2", ben), "applied")
			f.do("b:4", ending("a:1", ben), "applied")
			f.unfilled("e-7 ana A70-120 held")
			f.do("hq:2", ending("a:1", dispatcher), "applied")
			f.unfilled()
			f.do("a:2", wants("A90-120").numbered("E-7"), "rejected held")
			f.unfilled("E-7 ana A90-120 held")
			f.do("a:3", wants("B90-120").numbered("E-7"), "booked B90-120")
			f.do("a:4", ending("a:3", ana), "applied")
			f.unfilled()
		},
	})
}

// Tables that spill eagerly have nearly all their wants in the index, and an overlay has none of its own there.
func TestTheIndexOfWantsChangesNoList(t *testing.T) {
	rng, indexed, plain := rand.New(rand.NewPCG(39, 2)), newPrimary(), state.New().Overlay()
	indexed.SetSpilling(spill.Policy{Eager: true})
	var fork *state.Tables
	var forked []string
	for i := range 3000 {
		unit, start, earlier := oneOf(rng, "A", "B", "C", "D"), 10*(1+rng.IntN(40)), fmt.Sprint("w-", rng.IntN(i+1))
		r := wants(fmt.Sprintf("%s%d-%d", unit, start, start+50))
		r.Incident, r.Number, r.Pressing = oneOf(rng, "", "Cedar", "cedar"), oneOf(rng, "", "", earlier, fmt.Sprint("E-", rng.IntN(99))), rng.IntN(9) == 0
		if rng.IntN(60) == 0 {
			r = Request{Op: Put, By: dispatcher, Resource: schema.Resource{ID: unit, Kind: oneOf(rng, "tender", "Dozer"), InService: true}}
		} else if r.By = oneOf(rng, ana, ben); rng.IntN(4) == 0 {
			r = ending(earlier, r.By)
		}
		e, _ := indexed.commit(t, indexed.accept(fmt.Sprint("w-", i), r))
		if plain.Apply(uint64(e.Stream), e.Seq, e.ID, e.result); i%97 != 0 {
			continue
		}
		now, all := schema.Minute(rng.IntN(300)), unfilledIn(plain, state.UnfilledFilter{}, 0, 1<<20)
		for _, f := range []state.UnfilledFilter{{}, {Kind: "dozer"}, {Labels: schema.Labels{Owner: "ben"}}, {Labels: schema.Labels{Incident: "CEDAR"}, Kind: "tender"}} {
			equal(t, fmt.Sprint(f), unfilledIn(indexed.Tables, f, now, 1+rng.IntN(300)), unfilledIn(plain, f, now, 1<<20))
		}
		equal(t, "others in ben's list", slices.ContainsFunc(unfilledIn(plain, state.UnfilledFilter{Labels: schema.Labels{Owner: "ben"}}, 0, 99), func(s string) bool { return strings.Contains(s, "ana") }), false)
		if fork != nil {
			equal(t, "an older fork's list", unfilledIn(fork, state.UnfilledFilter{}, 0, 500), forked)
		}
		fork, forked = indexed.Fork(), all
	}
	equal(t, "a long list", len(forked) > 500, true)
}

func TestALaterSightingStands(t *testing.T) {
	f := newFire(t)
	seen := func(minute uint32) Request {
		return Request{Op: Move, By: dispatcher, Resource: schema.Resource{ID: "A", At: geo.Point{Lat: int32(minute)}}, Sighted: 60 * minute}
	}
	camp := f.leave("camp")
	f.now = 20
	camp.send("camp-1", seen(10), "applied")
	f.do("hq-1", seen(9999), "applied") // which counts as minute 20
	f.forget(5)
	f.now = 30
	camp.send("camp-2", seen(21), "applied")
	camp.returns("rejected superseded", "applied")
	f.do("hq-2", seen(0), "applied")
}

func TestOfOneClientsSightingsTheLatestStands(t *testing.T) {
	seen := func(lat int32, minute uint32) Request {
		return Request{Op: Move, By: dispatcher, Resource: schema.Resource{ID: "A", At: geo.Point{Lat: lat}}, Sighted: 60 * minute}
	}
	for name, c := range map[string]struct {
		first, second Request // as they were entered; the second commits first
		want          string
		lat           int32
	}{
		"the first is newer":        {seen(1, 15), seen(2, 10), "applied", 1},
		"the first is older":        {seen(1, 10), seen(2, 15), "rejected superseded", 2},
		"the second corrects it":    {seen(1, 15), seen(2, 15), "rejected superseded", 2},
		"the first gives no time":   {seen(1, 0), seen(2, 10), "rejected superseded", 2},
		"the second gives no time":  {seen(1, 15), seen(2, 0), "rejected superseded", 2},
		"the first is a whole unit": {putAt("A", 1, 0).from(dispatcher), seen(2, 10), "applied", 2},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFire(t)
			f.now = 20
			f.do("other:1", seen(9, 5), "applied")
			camp := f.leave("camp")
			camp.send("d:1", c.first, "applied")
			f.do("d:2", c.second, "applied")
			camp.returns(c.want)
			unit, _, _ := f.Resource("A")
			equal(t, "the latitude", unit.At.Lat, c.lat)
		})
	}
}

func TestAResultAloneSaysWhichBookingItsWriteHasEdited(t *testing.T) {
	f := newFire(t)
	last := func(want string) {
		t.Helper()
		e := f.log[bayou.CSN(f.commits)]
		equal(t, "the booking of "+e.ID, decoded(t, e.result).Edited(e.ID), want)
	}
	f.do("hq:1", wants("A60-120").byDispatchFor(ana), "booked A60-120")
	last("")
	f.acknowledges(ana)
	last("")
	camp := f.leave("camp")
	camp.send("a:1", ending("hq:1", ana), "applied")
	camp.answer("a:1", ending("hq:1", ana)) // a copy that adds nothing
	for _, w := range camp.waiting {
		f.pass(w)
		last("hq:1")
	}
	f.do("a:2", ending("hq:1", ana), "applied") // which changes nothing
	last("hq:1")
}

func TestEveryEditNamesItsBookingAndIsInItsHistory(t *testing.T) {
	f := newFire(t)
	first := f.Head() + 1
	equal(t, "the booking", f.write(t, "a:2", wants("B60-120").of("a:1")).Booking(), "a:1")
	f.do("a:1", wants("A60-120"), "booked A60-120")
	f.do("a:3", wants("B60-120"), "booked B60-120")
	f.do("b:1", ending("a:1", ben), "rejected not_owner")
	f.do("hq:1", wants("A90-95").from(dispatcher).with(func(r *Request) { r.Divert = []string{"a:1"} }), "booked A90-95")
	equal(t, "the history", f.History("a:1"), []uint64{first, first + 1, first + 3, first + 4})
}

func TestARejectedPlanLeavesItsBooksUnfilledUnlessItTrades(t *testing.T) {
	f := newFire(t)
	f.do("a:1", wants("A60-120").numbered("E-7"), "booked A60-120")
	made := f.Head()
	f.do("b:1", wants("B60-120").from(ben), "booked B60-120")
	f.do("p", trade(), "rejected held")
	f.do("q", planning("t:", anyway(wants("B60-120")), anyway(wants("B200-260"))), "1: [B200-260]")
	f.unfilled()
	f.do("r", planning("u:", anyway(wants("C60-120"), wants("B70-120")), anyway(wants("A60-120"))), "rejected held")
	f.unfilled("u:1 ana C60-120 held", "u:2 ana B70-120 held")
	f.do("s", planning("v:", anyway(cancelOf("u:2"), wants("C60-120").with(func(r *Request) { r.Number = "u:1" }))), "0: [] [C60-120]")
	f.unfilled()
	equal(t, "the history", f.History("a:1"), []uint64{made, made + 2})
}

func TestACrewsFewRequestsAreFoundAmongMany(t *testing.T) {
	f := newFire(t)
	for n := range 1000 {
		r := wants("X60-120")
		if n%300 == 0 {
			r.By, r.Crew = ben, fmt.Sprint("Engine ", n%600)
		}
		f.write(t, fmt.Sprint("a:", n), r)
	}
	equal(t, "ben's requests", len(unfilledIn(f.Tables, state.UnfilledFilter{Labels: schema.Labels{Owner: "ben"}}, 0, 3)), 4)
}

func TestABookOfAFilledRequestIsDecidedAgainWhenItsRivalEnds(t *testing.T) {
	s := newTelling(t)
	s.write(s, "a:9", wants("X60-120").numbered(""))
	s.write(s, "a:1", wants("A60-120").numbered("a:9"))
	view := s.Overlay()
	traced := func(id string, r Request) *state.Footprint {
		view.Undo(0)
		view.BeginTrace()
		s.tentatively(view, id, r)
		return view.EndTrace()
	}
	var drift footprint.Drift
	book := traced("a:2", wants("B60-120").numbered("a:9"))
	view.Undo(0)
	equal(t, "spared while nothing has changed", view.IsSpared(book, &drift), true)
	drift.AddStep(&traced("a:3", ending("a:1", ana)).Step)
	view.Undo(0)
	equal(t, "spared after the cancel", view.IsSpared(book, &drift), false)
}

func TestAWithdrawalBringsAForgottenRowBackWithItsChange(t *testing.T) {
	s := newTelling(t)
	s.write(s, "a:2", ending("a:1", irrevocable))
	s.write(s, "a:1", asking("", "A", "A").from(irrevocable))
	camp := s.forgetful(1000)
	_, kept := camp.Row("a:1")
	equal(t, "kept in the base", kept, false)
	s.follow(camp, "d:1", ending("a:1", dispatcher))
	equal(t, "changes", anasChanges(camp), anasChanges(s.Tables))
}

func TestANeedIsListedInWhateverOrderItsWritesArrive(t *testing.T) {
	fireStories(t, map[string]func(f *fire){
		"a second divert adds to the first": func(f *fire) {
			camp := f.leave("camp")
			camp.send("a:1", wants("A60-300"), "booked A60-300")
			camp.returns("booked A60-300")
			camp, f.now = f.leave("camp"), 100
			camp.send("d:1", takingFrom("a:1", "A100-120"), "booked A100-120")
			f.now = 200
			f.do("hq:1", takingFrom("a:1", "A200-220"), "booked A200-220")
			camp.returns("booked A100-120")
			f.unfilled("a:1 ana A100-200+A200-300 diverted")
		},
		"a book passes the cancel, and names the incident that is still on its way": func(f *fire) {
			f.do("a:1", wants("A60-120").in("Cedar"), "booked A60-120")
			camp := f.leave("camp")
			camp.send("a:2", correcting("a:1", "Pine").from(ana), "booked A60-120")
			camp.send("a:3", cancelOf("a:1"), "applied")
			f.do("a:4", wants("B200-260").numbered("a:1").in("Pine"), "rejected filled")
			f.unfilled()
			camp.returns("booked A60-120", "applied")
			f.unfilled("a:1 ana B200-260 filled")
		},
		"a camp lacks the booking that a book names": func(f *fire) {
			camp, id := f.leave("camp"), "hq.by="+dispatcher.Name+":1"
			f.do(id, wants("A60-120").byDispatchFor(ana), "booked A60-120")
			f.do("a:1", cancelOf(id), "applied")
			camp.send("a:2", wants("B200-260").numbered(id), "rejected no_rights")
			camp.send("a:3", wants("C200-260").numbered("hq.by="+dispatcher.Name+":2"), "rejected no_rights")
			camp.returns("rejected no_rights", "rejected no_rights")
			f.unfilled(id+" ana B200-260 no_rights", "a:3 ana C200-260 no_rights")
		},
		"a camp lacks the booking that a plan names": func(f *fire) {
			camp, id := f.leave("camp"), "hq.by="+dispatcher.Name+":1"
			f.do(id, wants("A60-120").byDispatchFor(ana), "booked A60-120")
			f.do("a:1", cancelOf(id), "applied")
			camp.send("p", planning("t:", anyway(wants("B200-260").numbered(id), wants("C200-260"))), "rejected no_rights")
			camp.send("q", planning("u:", anyway(wants("C300-360").numbered("hq.by="+dispatcher.Name+":2"))), "rejected no_rights")
			camp.returns("rejected no_rights", "rejected no_rights")
			f.unfilled(id+" ana B200-260 no_rights", "t:2 ana C200-260 no_rights", "u:1 ana C300-360 no_rights")
		},
		"a cancelled book comes after its successor's divert": func(f *fire) {
			camp := f.leave("camp")
			camp.send("a:1", wants("A60-120").numbered("E-7"), "booked A60-120")
			f.do("a:2", cancelOf("a:1"), "applied")
			f.do("a:3", wants("B60-120").numbered("E-7"), "booked B60-120")
			f.do("hq:1", takingFrom("a:3", "B60-120"), "booked B60-120")
			camp.returns("rejected cancelled")
			f.unfilled("E-7 ana B60-120 diverted")
			f.do("a:4", cancelOf("a:3"), "applied")
			f.unfilled()
		},
		"that successor has another CLIENT": func(f *fire) {
			camp := f.leave("camp")
			camp.send("a:1", wants("A60-120").numbered("E-7").inEpoch(1), "booked A60-120")
			f.do("a:2", cancelOf("a:1").inEpoch(1), "applied")
			f.do("z:1", wants("B60-120").numbered("E-7").inEpoch(2), "booked B60-120")
			f.do("hq:1", takingFrom("z:1", "B60-120"), "booked B60-120")
			camp.returns("rejected cancelled")
			f.unfilled("E-7 ana B60-120 diverted")
			f.do("y:1", cancelOf("a:1").inEpoch(3), "applied")
			f.unfilled()
		},
	})
}
