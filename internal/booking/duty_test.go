package booking

import (
	"strings"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state"
	"emberline/internal/state/paging"
	"emberline/internal/state/register"
)

var chief = schema.Author{Name: "chief", Rights: schema.Admin}

func limiting(id string, most, per schema.Minute) Request {
	return Request{Op: PutLimit, By: chief, Limit: &register.Limit{ID: id, Kind: "Tender", Most: most, Per: per}}
}

// dutyStories begin with a limit of 100 minutes in any 300.
func dutyStories(t *testing.T, stories map[string]func(f *fire)) {
	for name, story := range stories {
		t.Run(name, func(t *testing.T) {
			f := newFire(t)
			f.do("limit:1", limiting("shift", 100, 300), "applied")
			story(f)
		})
	}
}

func orAnyTender(need string) Request {
	return wants(need).with(func(r *Request) { r.Needs[0].Else = []Fallback{{Kind: "tender", WithinM: 1000}} })
}

func TestADutyLimitBindsEveryBooking(t *testing.T) {
	dutyStories(t, map[string]func(f *fire){
		"to the minute, on either side": func(f *fire) {
			f.do("a:1", wants("A1000-1101"), "rejected over_limit")
			f.do("a:2", wants("A1000-1100"), "booked A1000-1100")
			f.do("a:3", wants("A1299-1399"), "rejected over_limit")
			f.do("a:4", wants("A701-801"), "rejected over_limit")
			f.do("a:5", wants("A1300-1400"), "booked A1300-1400")
			f.do("a:6", wants("A700-800"), "booked A700-800")
		},
		"but not an amend of work that has begun under a lost book": func(f *fire) {
			camp := f.leave("camp")
			camp.send("a:1", wants("A10-40", "A100-160"), "booked A10-40+A100-160")
			f.do("b:1", wants("A150-220").from(ben), "booked A150-220")
			f.now = 50
			camp.send("a:2", wants("A10-40", "A100-140").of("a:1"), "booked A10-40+A100-140")
			f.now = 60
			camp.returns("rejected held", "booked A10-40+A100-140")
		},
		"also for hours that have passed while a write waited, unless it was shown them": func(f *fire) {
			camp := f.leave("camp")
			camp.send("a:1", wants("A10-100"), "booked A10-100")
			camp.send("a:2", judgedAnew(wants("A100-190")), "rejected over_limit")
			camp.send("p:1", planning("s:", anyway(wants("A200-290"), wants("B200-290"))).with(func(r *Request) { r.Keep = false }), "rejected over_limit")
			f.now = 400
			camp.returns("booked A10-100", "rejected over_limit", "rejected over_limit")
		},
		"also for a shown slot beside one of the same write that was not shown": func(f *fire) {
			f.now = 300
			f.do("b:2", wants("B300-310").from(ben), "booked B300-310")
			camp := f.leave("camp")
			camp.send("a:1", judgedAnew(wants("BC300-400", "B450-520")), "booked C300-400+B450-520")
			f.do("b:3", cancelOf("b:2").from(ben), "applied")
			f.now = 330
			camp.returns("rejected over_limit")
		},
		"each of several limits": func(f *fire) {
			f.do("limit:2", limiting("week", 250, 3000), "applied")
			f.do("a:1", wants("A1000-1100", "A1400-1500"), "booked A1000-1100+A1400-1500")
			f.do("a:2", wants("A1800-1851"), "rejected over_limit")
			f.do("a:3", wants("A1800-1850"), "booked A1800-1850")
		},
		"the needs of one booking add up": func(f *fire) {
			f.do("a:1", wants("A1000-1060", "A1100-1160"), "rejected over_limit")
			f.do("a:2", wants("A1000-1060", "AB1100-1160"), "booked A1000-1060+B1100-1160")
		},
		"the steps of a plan add up, less what they give back": func(f *fire) {
			f.do("p:1", planning("s:", anyway(wants("A1000-1060"), wants("A1100-1160"))), "rejected over_limit")
			f.do("a:1", wants("A1000-1100"), "booked A1000-1100")
			f.do("p:2", planning("t:", anyway(wants("A1100-1200"), cancelOf("a:1"))), "0: [A1100-1200] []")
		},
		"a plan counts the time that a later step keeps after all": func(f *fire) {
			f.do("a:1", wants("A1000-1100"), "booked A1000-1100")
			f.do("a:2", wants("B1000-1100"), "booked B1000-1100")
			f.do("p:1", planning("s:", anyway(wants("A1100-1200"), wants("BA1000-1100").of("a:1"))).with(func(r *Request) { r.Keep = false }), "rejected over_limit")
			equal(f.T, "the revision", decoded(f.T, f.log[bayou.CSN(f.commits)].result).Revision(), Revision)
			f.do("p:2", planning("t:", anyway(wants("A1100-1200"), wants("BC1000-1100").of("a:1"))), "0: [A1100-1200] [C1000-1100]")
		},
		"a later step's override does not fail an earlier step": func(f *fire) {
			long := wants("A1100-1200").with(func(r *Request) { r.Override = "lives at risk" })
			f.do("p:1", planning("s:", anyway(wants("A1000-1100"), long)).from(dispatcher), "0: [A1000-1100] [A1100-1200]")
		},
		"a search passes over a unit": func(f *fire) {
			f.do("a:1", wants("A1000-1100", "B1000-1100"), "booked A1000-1100+B1000-1100")
			f.do("a:2", orAnyTender("A1100-1160"), "booked C1100-1160")
			f.do("a:3", orAnyTender("A1160-1220"), "rejected over_limit")
		},
		"by a tag, and no longer once it is removed": func(f *fire) {
			f.do("limit:2", Request{Op: PutLimit, By: chief, Limit: &register.Limit{ID: "shift", Tag: "Type1", Most: 50, Per: 300}}, "applied")
			f.do("put:1", putAt("A", 44, -121).from(dispatcher).with(func(r *Request) { r.Resource.Tags = []string{"type1"} }), "applied")
			f.do("a:1", wants("AB1000-1200"), "booked B1000-1200")
			f.do("limit:3", Request{Op: PutLimit, By: chief, Limit: &register.Limit{ID: "shift"}, Removes: true}, "applied")
			f.do("a:2", wants("A1000-1200"), "booked A1000-1200")
		},
		"an amend is judged by the time that it adds": func(f *fire) {
			f.do("a:1", wants("A1000-1100"), "booked A1000-1100")
			f.do("a:2", wants("A1050-1150").of("a:1"), "booked A1050-1150")
			f.do("a:3", wants("A1200-1210", "A1050-1150").of("a:1"), "rejected over_limit")
			f.do("limit:2", limiting("shift", 10, 300), "applied")
			f.do("a:4", wants("A1050-1140", "B1000-1010").of("a:1"), "booked A1050-1140+B1000-1010")
			f.now = 1100
			f.do("a:5", wants("A1050-1141").of("a:1"), "rejected over_limit")
		},
		"a divert frees what it displaces, but not what was worked": func(f *fire) {
			f.do("a:1", wants("A1000-1100"), "booked A1000-1100")
			f.now = 1030
			f.do("hq:1", takingFrom("a:1", "A1090-1161"), "rejected over_limit")
			f.do("hq:2", takingFrom("a:1", "A1090-1160"), "booked A1090-1160")
		},
		"only a dispatcher overrides it": func(f *fire) {
			long := wants("A1000-1200").with(func(r *Request) { r.Override = "lives at risk" })
			f.do("a:1", long, "rejected no_rights")
			f.do("hq:1", long.from(dispatcher), "booked A1000-1200")
		},
		"only an administrator sets it": func(f *fire) {
			f.do("hq:1", limiting("shift", 200, 300).from(dispatcher), "rejected no_rights")
		},
		"it outlasts an archive, and counts no archived time": func(f *fire) {
			f.do("a:1", wants("A100-200"), "booked A100-200")
			f.now = 200
			base := f.baseAt(200)
			equal(f.T, "the sum", base.Sum(), f.Sum())
			for _, r := range []state.Reader{f.Tables, base} {
				equal(f.T, "within", LimitInWay(r, "A", schema.Window{Start: 200, End: 300}, 200), nil)
				equal(f.T, "beyond", LimitInWay(r, "A", schema.Window{Start: 200, End: 301}, 200).ID, "shift")
			}
		},
	})
}

func TestDarkCampsAndADutyLimit(t *testing.T) {
	dutyStories(t, map[string]func(f *fire){
		"two that together pass it are settled like a clash": func(f *fire) {
			east, west := f.leave("east"), f.leave("west")
			east.send("b:1", wants("A1000-1060", "B1000-1060").from(ben), "booked A1000-1060+B1000-1060")
			west.send("a:1", wants("AC1100-1160"), "booked A1100-1160")
			west.send("a:2", wants("B1100-1160"), "booked B1100-1160")
			east.returns("booked A1000-1060+B1000-1060")
			west.returns("booked C1100-1160", "rejected over_limit")
			f.tells(ana, "a:1 moved A1100-1160>C1100-1160 over_limit", "a:2 lost B1100-1160> over_limit")
			page, _ := f.Unfilled(state.UnfilledFilter{}, f.now, paging.Cursor{}, 9)
			equal(f.T, "the request", page[0].Cause, schema.CauseOverLimit)
		},
		"a booking that has been begun stands whole": func(f *fire) {
			camp := f.leave("camp")
			camp.send("a:1", wants("A1100-1160", "B2000-2060"), "booked A1100-1160+B2000-2060")
			f.do("b:1", wants("A1000-1060", "B2100-2160").from(ben), "booked A1000-1060+B2100-2160")
			f.now = 1101
			camp.returns("booked A1100-1160+B2000-2060")
		},
		"a divert does not count the hours that it has ended": func(f *fire) {
			camp := f.leave("camp")
			camp.send("a:1", wants("A1000-1100"), "booked A1000-1100")
			f.now = 1010
			camp.send("hq:1", takingFrom("a:1", "A1090-1180"), "booked A1090-1180")
			f.now = 1080
			camp.returns("booked A1000-1100", "booked A1090-1180")
			equal(f.T, "the revision", decoded(f.T, f.log[bayou.CSN(f.commits)].result).Revision(), Revision)
		},
		"a divert that gets other slots than it was shown counts them": func(f *fire) {
			camp := f.leave("camp")
			camp.send("a:1", wants("A1000-1100"), "booked A1000-1100")
			f.now = 1010
			camp.send("hq:1", wants("A1090-1180", "BC1090-1180").from(dispatcher).with(func(r *Request) { r.Divert = []string{"a:1"} }), "booked A1090-1180+B1090-1180")
			f.do("b:1", wants("B1090-1180").from(ben), "booked B1090-1180")
			f.now = 1080
			camp.returns("booked A1000-1100", "rejected held")
		},
		"time that is over can be recorded, and counts": func(f *fire) {
			f.now = 1200
			f.do("a:1", wants("A1000-1201"), "rejected over_limit")
			f.do("a:2", wants("A1000-1200"), "booked A1000-1200")
			f.do("a:3", wants("A1300-1310"), "rejected over_limit")
		},
		"a covered booking stands, though its camp is bound too": func(f *fire) {
			f.do("hold", Request{Op: PutHold, By: dispatcher, Hold: &schema.HoldTerms{
				ID: "ridge", Site: "ridge", Resources: []string{"A"}, Window: schema.Window{Start: 1100, End: 2000}, Always: true,
			}}, "applied")
			camp := f.leave("ridge")
			camp.setting = Setting{Reach: CutOff, MayCover: true}
			equal(f.T, "it is covered", camp.send("a:1", wants("A1100-1160"), "booked A1100-1160").Covered(), true)
			camp.send("a:2", wants("A1200-1260"), "rejected over_limit")
			f.do("b:1", wants("A1000-1100").from(ben), "booked A1000-1100")
			camp.returns("booked A1100-1160", "rejected over_limit")
		},
		"a ticket keeps the cause": func(f *fire) {
			f.do("a:1", wants("A1000-1100"), "booked A1000-1100")
			for id, c := range map[string][2]string{"a:2": {"AB1100-1160", "booked B1100-1160"}, "a:3": {"A1100-1160", "rejected over_limit"}} {
				retry := wants(c[0])
				equal(f.T, "it fits", retry.UseTicket(f.Tables, id, f.leave("camp").send(id, retry, c[1])), true)
				equal(f.T, "its cause", retry.Shown.Cause, schema.CauseOverLimit)
			}
		},
	})
}

func TestARefusalNamesItsLimit(t *testing.T) {
	f := newFire(t)
	f.do("limit:1", limiting("day", 8*60, 24*60), "applied")
	f.do("limit:2", limiting("week", 90, 6*24*60), "applied")
	anyTender := Request{Op: Book, By: ana, Needs: []Need{{Window: schema.Window{Start: 600, End: 720}, Else: []Fallback{{Kind: "tender", WithinM: 1000, Near: new(geo.PointAt(44, -121))}}}}}
	for _, r := range []Request{wants("A600-720"), anyTender} {
		reason := Explain(f.Tables, "a:1", &r, decoded(t, f.leave("camp").answer("a:1", r)))
		if !strings.Contains(reason, "would pass the duty limit week (1.5 hours in any 144 for the kind Tender)") {
			t.Errorf("the reason is %q", reason)
		}
	}
}
