package booking

import (
	"testing"

	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state"
	"emberline/internal/state/paging"
	"emberline/internal/state/register"
)

var (
	atCamp      = geo.PointAt(44.00012, -121.00012)
	atOtherFire = geo.PointAt(39.5, -122.3)
)

// twoFires has A and B at a camp, and C at a fire that is 500 km away.
func twoFires(t *testing.T) *fire {
	f := newFire(t)
	for unit, at := range map[string]geo.Point{"A": atCamp, "B": atCamp, "C": atOtherFire} {
		f.sends(unit, at)
	}
	return f
}

func (f *fire) sends(unit string, to geo.Point) {
	f.Helper()
	f.do("move-"+unit+string(rune('a'+f.commits)), Request{Op: Move, By: dispatcher, Resource: schema.Resource{ID: unit, At: to}}, "applied")
}

// takesAway books A for another crew, and sends it to the other fire.
func (f *fire) takesAway() {
	f.do("b:1", wants("A60-120").from(ben), "booked A60-120")
	f.sends("A", atOtherFire)
}

func orNearby(near *geo.Point) Request {
	return wants("A60-120").with(func(r *Request) { r.Needs[0].Else = []Fallback{{Kind: "tender", WithinM: 20_000, Near: near}} })
}

func TestAFallbackIsMeasuredFromWhereTheCrewAsked(t *testing.T) {
	for name, c := range map[string]struct {
		write Request
		want  string
	}{
		"a book":                {orNearby(nil), "booked B60-120"},
		"another spelling":      {orNearby(nil).with(func(r *Request) { r.Needs[0].Resource = "a" }), "booked B60-120"},
		"an amend":              {orNearby(nil).of("a:0"), "booked B60-120"},
		"a plan":                {planning("s:", anyway(wants("C10-20"), orNearby(nil))), "0: [C10-20] [B60-120]"},
		"a place that it names": {orNearby(&atOtherFire), "booked C60-120"},
	} {
		for _, pending := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				f := twoFires(t)
				f.do("a:0", wants("B500-600"), "booked B500-600")
				camp := f.leave("camp")
				if camp.answer("a:1", c.write); pending {
					r := c.write
					r.Site, r.Accepted = "camp", 60
					r.Pend(camp.committed)
					camp.waiting[0].Body = r.Encode()
				}
				equal(t, "the identity", HashOf(camp.waiting[0].Body), c.write.Hash())
				f.takesAway()
				camp.returns(c.want)
			})
		}
	}
}

func TestAnUnfilledRequestKeepsWhereItWasAsked(t *testing.T) {
	listedAt := func(f *fire, want geo.Point) {
		f.Helper()
		for _, tables := range []*state.Tables{f.Tables, throughCheckpoint(f.T, f.Tables), f.baseAt(1)} {
			page, _ := tables.Unfilled(state.UnfilledFilter{}, f.now, paging.Cursor{}, 9)
			equal(f.T, "the place", NeedsOf(&page[0].Shortage)[0].Place, want)
		}
	}
	for name, story := range map[string]func(f *fire) geo.Point{
		"the unit has left before the commit": func(f *fire) geo.Point {
			camp := f.leave("camp")
			camp.send("a:1", wants("A60-120"), "booked A60-120")
			f.takesAway()
			camp.returns("rejected held")
			f.do("a:2", releaseOf("a:1", 100), "rejected unknown_booking") // which restates the need
			return OnGrid(atCamp)
		},
		"it leaves afterwards": func(f *fire) geo.Point {
			f.do("b:1", wants("A60-120").from(ben), "booked A60-120")
			f.do("a:1", wants("A60-120"), "rejected held")
			f.sends("A", atOtherFire)
			return atCamp
		},
		"it is diverted": func(f *fire) geo.Point {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			f.do("hq:1", takingFrom("a:1", "A60-120"), "booked A60-120")
			f.sends("A", atOtherFire)
			return atCamp
		},
		"the crew has named a place": func(f *fire) geo.Point {
			named := geo.PointAt(10, 10)
			f.takesAway()
			f.do("a:1", orNearby(&named), "rejected held")
			return named
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := twoFires(t)
			listedAt(f, story(f))
		})
	}
}

func TestPlacesSurviveARowAnywhereOnEarth(t *testing.T) {
	for _, at := range []geo.Point{geo.PointAt(90, 180), geo.PointAt(-90, -180), geo.PointAt(-33.86785, 151.20732), atCamp} {
		sent, got := wants("A60-120", "B60-120", "A200-300"), Request{}
		sent.SetPlaces([]Place{{"A", OnGrid(at)}})
		must(t, got.Decode(sent.Encode()))
		equal(t, "the places", got.Places(), []Place{{"A", OnGrid(at)}, {Resource: "B"}})
		equal(t, "it is near", OnGrid(at).IsWithin(32, at), true)
	}
	junk := wants("A60-120")
	junk.Attributes = string(schema.AppendAttribute(nil, tagPlaces, "\xff\xff\xff\xff\x7f"))
	must(t, junk.Decode(junk.Encode()))
	equal(t, "a place beyond the pole", junk.Places(), []Place{{Resource: "A"}})
}

// neededBy returns the needs of each unfilled request, by its booking.
func (f *fire) neededBy() map[string][]Need {
	needs := map[string][]Need{}
	listed, _ := f.Unfilled(state.UnfilledFilter{}, f.now, paging.Cursor{}, 9)
	for _, u := range listed {
		needs[u.Booking] = NeedsOf(&u.Shortage)
	}
	return needs
}

func TestEachBookingThatOneBookDivertsKeepsItsOwnPlace(t *testing.T) {
	pine := geo.PointAt(47, -121)
	places := map[string]geo.Point{"Cedar": atOtherFire, "Pine": pine, "unknown": atCamp}
	for first := range places {
		for second := range places {
			f := twoFires(t)
			for _, name := range []string{"Cedar", "Pine"} {
				f.do(name, Request{Op: PutIncident, By: dispatcher, Registration: &register.Incident{Name: name, At: places[name]}}, "applied")
			}
			f.do("a:1", wants("A60-120").in(first), "booked A60-120")
			f.do("a:2", wants("A200-300").in(second), "booked A200-300")
			f.do("hq:1", takingFrom("a:1", "A60-300").with(func(r *Request) { r.Divert = append(r.Divert, "a:2") }), "booked A60-300")
			needs := f.neededBy()
			equal(t, "the places for "+first+" and "+second, []geo.Point{needs["a:1"][0].Place, needs["a:2"][0].Place}, []geo.Point{places[first], places[second]})
		}
	}
}

func TestARequestKeepsWhatItsCrewDemandsOfAnotherUnit(t *testing.T) {
	large := Fallback{Kind: "tender", WithinM: 1000, Where: "attrs.gallons >= 3000"}
	foam, engine := Fallback{Kind: "Tender", WithinM: 1000, Tags: []string{"foam"}}, Fallback{Kind: "engine", WithinM: 1000, Where: "true"}
	for name, c := range map[string]struct{ given, kept []Fallback }{
		"a condition":             {[]Fallback{{Resource: "A", Shift: 1}, large}, []Fallback{large}},
		"a tag that it lacks":     {[]Fallback{foam, engine}, []Fallback{foam}},
		"not one that it relaxes": {[]Fallback{large, {Kind: "tender", WithinM: 1000}}, nil},
	} {
		f := twoFires(t)
		f.do("b:1", wants("A60-300", "B60-300").from(ben), "booked A60-300+B60-300")
		f.do("a:1", wants("B100-120", "A60-120", "B200-300").with(func(r *Request) { r.Needs[1].Else = c.given }), "rejected held")
		f.do("a:2", releaseOf("a:1", 110), "rejected unknown_booking")
		equal(t, name, f.neededBy()["a:1"], []Need{
			{Resource: "B", Window: schema.Window{Start: 100, End: 110}, Place: atCamp},
			{Resource: "A", Window: schema.Window{Start: 60, End: 110}, Place: atCamp, Else: c.kept},
		})
	}
}
