package booking

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state"
	"emberline/internal/state/paging"
	"emberline/internal/state/register"
)

func registering(name string, at geo.Point, priority uint8) Request {
	return Request{Op: PutIncident, By: dispatcher, Registration: &register.Incident{Name: name, At: at, Priority: priority}}
}

func (r Request) at(incident string) Request {
	r.Incident, r.AtIncident = incident, LacksPlace(r.Needs)
	return r
}

func describing(unit string, attributes map[string]string) Request {
	r := putAt(unit, 44, -121).from(dispatcher)
	r.Describes, r.Resource.Attributes = true, schema.AttributesOf(attributes)
	return r
}

func TestASearchMeasuresFromItsIncident(t *testing.T) {
	anywhere := orNearby(nil).with(func(r *Request) { r.Needs[0].Resource = "" })
	for name, c := range map[string]struct {
		write Request
		want  string
	}{
		"in any spelling":         {orNearby(nil).at("cedar  CREEK"), "booked C60-120"},
		"without a unit":          {anywhere.at("Cedar Creek"), "booked C60-120"},
		"an amend":                {orNearby(nil).of("a:0"), "booked C60-120"},
		"an amend to another":     {orNearby(nil).of("a:0").with(func(r *Request) { r.Sets, r.Incident = IncidentPart, "Oak" }), "booked B60-120"},
		"a plan":                  {planning("s:", anyway(anywhere.at("Cedar Creek"))), "0: [C60-120]"},
		"unless it names a place": {orNearby(&atCamp).at("Cedar Creek"), "booked B60-120"},
		"one that is unknown":     {orNearby(nil).at("Ceder"), "booked B60-120"},
		"and then no place":       {anywhere.at("Ceder"), "rejected none_nearby"},
	} {
		t.Run(name, func(t *testing.T) {
			f := twoFires(t)
			f.do("hq:1", registering("Cedar Creek", atOtherFire, 0), "applied")
			f.do("a:0", wants("B500-600").at("Cedar Creek"), "booked B500-600")
			f.do("b:1", wants("A60-120").from(ben), "booked A60-120")
			f.do("a:1", c.write, c.want)
		})
	}
}

func TestPriorityOrdersListsAndChangesNoResult(t *testing.T) {
	f := newFire(t)
	camp := f.leave("camp")
	f.do("b:1", wants("A60-999").from(ben).at("Pine"), "booked A60-999")
	for i, incident := range []string{"", "Oak", "Cedar", "Oak", "Cedar", "Pine"} {
		need := fmt.Sprintf("A%d-%d", 100+10*i, 110+10*i)
		camp.send(fmt.Sprint("a:", i), wants(need).at(incident).with(func(r *Request) { r.Pressing = i == 3 }), "booked "+need)
	}
	f.do("hq:1", registering("Cedar", atCamp, 1), "applied")
	f.do("hq:2", registering("Oak", atCamp, 3), "applied")
	f.do("hq:3", registering("Pine", atCamp, 0), "applied")
	camp.returns(strings.Split(strings.Repeat(",rejected held", 6)[1:], ",")...)
	for _, tables := range []*state.Tables{f.Tables, throughCheckpoint(t, f.Tables), f.baseAt(1)} {
		for _, size := range []int{1, 2, 9} {
			var unfilled []string
			for next := new(paging.Cursor); next != nil; {
				var page []state.Unfilled
				page, next = tables.Unfilled(state.UnfilledFilter{}, f.now, *next, size)
				for _, u := range page {
					unfilled = append(unfilled, fmt.Sprint(u.Booking, "/", u.Priority))
				}
			}
			equal(t, "the requests", unfilled, []string{"a:3/3", "a:2/1", "a:4/1", "a:1/3", "a:0/0", "a:5/0"})
		}
		var changed []string
		for _, c := range listOf(tables, state.Filter{Window: schema.Window{End: schema.MinuteMax}, ByPriority: true}, 0) {
			changed = append(changed, c.Booking)
		}
		equal(t, "the changes", changed, []string{"a:2", "a:4", "a:1", "a:3", "a:0", "a:5"})
	}
}

func TestTheRegisterKeepsAnAuthorsLastWord(t *testing.T) {
	f, name := newFire(t), strings.Repeat("ﷺ", LabelMax/3) // whose key is far longer
	empty := f.Sum()
	f.do("hq:2", registering(name, atCamp, 2), "applied")
	f.do("hq:1", registering(name, atOtherFire, 1), "rejected superseded")
	f.do("a:1", registering(name, atOtherFire, 1).from(ana), "rejected no_rights")
	equal(t, "the priority", f.Incident(name).Priority, 2)
	f.do("hq:4", registering(name, geo.Point{}, 0).with(func(r *Request) { r.Removes = true }), "applied")
	f.do("hq:3", registering(name, atCamp, 2), "rejected superseded")
	equal(t, "the sum", f.Sum(), empty)
	for i := range register.LimitsMax {
		f.do(fmt.Sprint("l:", i), limiting(fmt.Sprint("l", i), 1, 2), "applied")
	}
	f.do("l:98", limiting("more", 1, 2), "rejected too_many")
	f.do("l:99", limiting("l0", 2, 3), "applied")
}

func TestAConditionReadsAttributes(t *testing.T) {
	for where, want := range map[string]string{
		`attrs.gallons >= 2000`:                      "booked C60-120",
		`2000.5 > attrs.gallons`:                     "booked B60-120",
		`attrs.type == 2`:                            "booked C60-120",
		`attrs.type == "2" && attrs.type in [1, 2]`:  "booked C60-120",
		`attrs.vendor == ""`:                         "booked A60-120",
		`attrs.vendor.startsWith("Ac") && id != "A"`: "booked B60-120",
		`attrs.vendor > 0 || attrs.colour == "red"`:  "rejected none_nearby",
	} {
		t.Run(where, func(t *testing.T) {
			f := newFire(t)
			f.do("put:1", describing("B", map[string]string{"gallons": "900", "vendor": "Acme"}), "applied")
			f.do("put:2", describing("C", map[string]string{"gallons": "4000", "vendor": "Bolt", "type": "2"}), "applied")
			search := Fallback{Kind: "tender", WithinM: 1000, Near: new(geo.PointAt(44, -121)), Where: where}
			f.do("a:1", Request{Op: Book, By: ana, Needs: []Need{{Window: theHour, Else: []Fallback{search}}}}, want)
		})
	}
}

func TestAttributesStayUntilAPutGivesOthers(t *testing.T) {
	f := newFire(t)
	has := func(r state.Reader, want string) {
		t.Helper()
		unit, _, _ := r.Resource("A")
		equal(t, "the phone", unit.Attributes.Get("phone"), want)
	}
	bare := f.Sum()
	f.do("put:2", describing("a", map[string]string{"phone": "555 0100"}), "applied")
	f.do("put:4", putAt("A", 44, -121).from(dispatcher), "applied")
	f.do("put:1", describing("A", map[string]string{"phone": "old"}), "rejected superseded")
	f.sends("A", geo.PointAt(44, -121))
	has(f.Tables, "555 0100")
	f.do("put:3", describing("A", map[string]string{"phone": "555 0199"}), "applied") // the later put has left them
	f.do("put:5", describing("A", nil), "applied")
	equal(t, "the sum", f.Sum(), bare)
	f.do("put:6", describing("A", map[string]string{"phone": "911"}), "applied")
	has(f.baseAt(1), "911")
}

func TestATrackerOnlyMovesUnits(t *testing.T) {
	f, tracker := newFire(t), schema.Author{Name: "ana", Rights: schema.Track}
	f.do("a:1", wants("A60-120"), "booked A60-120")
	f.do("t:1", Request{Op: Move, By: tracker, Resource: schema.Resource{ID: "A", At: atCamp}}, "applied")
	for i, r := range []Request{wants("B60-120"), cancelOf("a:1"), putAt("D", 1, 1), registering("Oak", atCamp, 1), planning("s:", anyway(wants("B60-120")))} {
		f.do(fmt.Sprint("t:", 2+i), r.from(tracker), "rejected no_rights")
	}
	for _, rights := range []schema.Rights{schema.Read, schema.Backup} {
		r := wants("B60-120").from(schema.Author{Name: "map", Rights: rights})
		equal(t, "it has the rights", r.HasRights(), false)
		equal(t, "a peer takes it", Check(r.Encode()) == nil, false)
	}
}

func TestWhatIsNewNeedsItsLevel(t *testing.T) {
	anywhere := orNearby(nil).with(func(r *Request) { r.Needs[0].Resource = "" }).at("Cedar")
	overriding := wants("A60-120").from(dispatcher).with(func(r *Request) { r.Override = "why" })
	for field, c := range map[string]struct {
		write Request
		want  string
	}{
		"put_incident":                {registering("Oak", atCamp, 1), "rejected above_level"},
		"put_limit":                   {limiting("l", 1, 2), "rejected above_level"},
		"put_resource.attributes":     {describing("A", nil), "rejected above_level"},
		"book.override":               {overriding, "rejected above_level"},
		"book.needs":                  {anywhere, "rejected above_level"},
		"plan[0].do[0].book.override": {planning("s:", anyway(overriding)).from(dispatcher), "rejected malformed"},
		"Authorization":               {Request{Op: Move, By: schema.Author{Name: "t", Rights: schema.Track}, Resource: schema.Resource{ID: "A"}}, "rejected above_level"},
		"book.needs[0].else[0].where": {wants("Z60-120").with(func(r *Request) {
			r.Needs[0].Else = []Fallback{{Kind: "tender", WithinM: WithinMaxM, Near: &atCamp, Where: `attrs.a == ""`}}
		}), "rejected unknown_resource"},
		"": {orNearby(nil).at("Cedar"), "booked A60-120"},
	} {
		f := newFire(t)
		f.rules.FirstLevel = AgencyLevel - 1
		named, _ := c.write.FieldAbove(AgencyLevel - 1)
		equal(t, "the field", named, field)
		f.do("x:1", c.write, c.want)
	}
}

func TestBadEntriesNameTheirField(t *testing.T) {
	limit := func(l register.Limit) Request { return Request{Op: PutLimit, Limit: &l} }
	many := map[string]string{}
	for i := range AttributesMax + 1 {
		many[fmt.Sprint("a", i)] = "x"
	}
	for _, c := range []struct {
		write Request
		field string
	}{
		{registering("  ", atCamp, 0), "put_incident.name"},
		{registering("Oak", atCamp, 6), "put_incident.priority"},
		{registering("Oak", geo.Point{Lat: 91 * geo.Degree}, 0), "put_incident.lat"},
		{limiting("a b", 1, 2), "put_limit.id"},
		{limiting("l", 0, 2), "put_limit.hours"},
		{limiting("l", 2, 2), "put_limit.hours"},
		{limiting("l", 1, LimitWindowMax+1), "put_limit.in_hours"},
		{limit(register.Limit{ID: "l", Most: 1, Per: 2}), "put_limit.kind"},
		{limit(register.Limit{ID: "l", Kind: "k", Tag: "t", Most: 1, Per: 2}), "put_limit.tag"},
		{describing("A", map[string]string{"Tail No": "x"}), "put_resource.attributes"},
		{describing("A", many), "put_resource.attributes"},
		{describing("A", map[string]string{"phone": "1\n2"}), "put_resource.attributes.phone"},
		{wants("A1-2").with(func(r *Request) { r.Override = " " }), "book.override"},
		{orNearby(nil).with(func(r *Request) { r.Needs[0].Resource = "" }).at(""), "book.needs[0].resource"},
		{orNearby(nil).with(func(r *Request) { r.Needs[0].Else[0].Where = "attrs.gallons" }), "book.needs[0].else[0].where"},
		{Request{Op: Told}, "told.marks"},
	} {
		if e, ok := errors.AsType[*FieldError](c.write.Validate()); !ok || e.Field != c.field {
			t.Errorf("got %v, want an error in %s", e, c.field)
		}
	}
	equal(t, "a name", AttributeName(" 2nd Tank capacity (gal) "), "nd_tank_capacity_gal")
}
