package warn

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state"
	"emberline/internal/state/register"
)

// An office commits an administrator's writes, whose ids are w:1, w:2 and so on.
type office struct {
	*state.Tables
	t     *testing.T
	rules booking.Rules
}

func newOffice(t *testing.T) *office {
	o := &office{Tables: state.New(), t: t}
	o.do(booking.Request{Op: booking.Put, Resource: schema.Resource{ID: "T", Kind: "tender", InService: true}})
	return o
}

func (o *office) do(r booking.Request) (id string) {
	o.t.Helper()
	n := o.Head() + 1
	r.By, r.Accepted, id = schema.Author{Name: "hq", Rights: schema.Admin}, 60, fmt.Sprint("w:", n)
	result, _ := o.rules.Decide(o.Tables, &bayou.Write{Name: bayou.Name{Stream: 1, Seq: n}, ID: id, Body: r.Encode()})
	if err := o.Apply(n, 1, n, id, result); err != nil || schema.OutcomeOf(result) == schema.Rejected {
		o.t.Fatalf("%s is %v: %v", id, schema.OutcomeOf(result), err)
	}
	return id
}

func (o *office) register(name string, lat float64) {
	o.do(booking.Request{Op: booking.PutIncident, Registration: &register.Incident{Name: name, At: geo.PointAt(lat, -121)}})
}

func (o *office) book(incident string, start, end schema.Minute) string {
	return o.do(booking.Request{Op: booking.Book, Incident: incident, Override: "needed", Needs: []booking.Need{{Resource: "T", Window: schema.Window{Start: start, End: end}}}})
}

func expect(t *testing.T, warnings []Warning, want ...string) {
	t.Helper()
	var got []string
	for _, w := range warnings {
		got = append(got, fmt.Sprintf("%s %v %d-%d by %d", w.Kind, w.Bookings, w.Start, w.End, w.Excess))
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

var always = schema.Window{End: schema.MinuteMax}

func TestTwoSlotsThatAreTooFarApart(t *testing.T) {
	o := newOffice(t)
	first := o.book("Cedar", 1000, 1100)
	o.book("oak", 1130, 1200)
	last := o.book("Cedar", 1267, 1300)
	expect(t, all(o, always))
	o.register("Cedar", 44)
	o.register("Oak", 45) // 111 km, or 66 minutes
	expect(t, all(o, always), "too_far [w:2 w:3] 1100-1130 by 36")
	expect(t, OfBooking(o, first), "too_far [w:2 w:3] 1100-1130 by 36")
	if text := all(o, always)[0].Text; !strings.Contains(text, "has 30 minutes from") || !strings.Contains(text, "takes 1.1 hours at") {
		t.Errorf("it says: %s", text)
	}
	expect(t, OfBooking(o, last))
	expect(t, all(o, schema.Window{Start: 1200, End: 2000}))
	for _, name := range []string{SpeedAttribute, booking.AttributeName("Speed (km/h)")} {
		o.do(booking.Request{Op: booking.Put, Describes: true, Resource: schema.Resource{ID: "T", Kind: "tender", Attributes: schema.AttributesOf(map[string]string{name: "250"})}})
		expect(t, all(o, always))
	}
}

func TestAnExcessIsShownOnceForEachRun(t *testing.T) {
	o := newOffice(t)
	o.do(booking.Request{Op: booking.PutLimit, Limit: &register.Limit{ID: "shift", Kind: "tender", Most: 100, Per: 300}})
	o.book("", 1000, 1060)
	second := o.book("", 1100, 1170)
	within := o.book("", 2000, 2100)
	o.book("", 5000, 5101)
	expect(t, all(o, always), "over_limit [w:3 w:4] 1000-1300 by 30", "over_limit [w:6] 5000-5300 by 1")
	expect(t, OfBooking(o, second), "over_limit [w:3 w:4] 1000-1300 by 30")
	expect(t, OfBooking(o, within))
	o.do(booking.Request{Op: booking.Cancel, Booking: second})
	expect(t, all(o, always), "over_limit [w:6] 5000-5300 by 1")
}

func TestAnUnknownIncidentGetsTheNearestNames(t *testing.T) {
	o := newOffice(t)
	if w := OfIncident(o, "Ceder"); w != nil {
		t.Errorf("an agency without incidents is warned: %v", w[0].Text)
	}
	for _, name := range []string{"Cedar", "Cedar Creek", "Cider", "Pine Gulch"} {
		o.register(name, 44)
	}
	for label, want := range map[string][]string{
		"Ceder": {"Cedar", "Cider"}, "cedra": {"Cedar"}, "Pine": {"Pine Gulch"}, "Cedar Crek": {"Cedar Creek", "Cedar"}, "Juniper": nil,
	} {
		if w := OfIncident(o, label); w == nil || !reflect.DeepEqual(w[0].Nearest, want) {
			t.Errorf("%s gets %+v, want %q", label, w, want)
		}
	}
	expect(t, OfBooking(o, o.book("CEDAR  creek", 1000, 1010)))
	expect(t, OfBooking(o, o.book("", 1010, 1020)))
	expect(t, OfBooking(o, o.book("Ceder", 1020, 1030)), "unknown_incident [w:8] 0-0 by 0")
}

func all(view state.Reader, during schema.Window) []Warning {
	warnings, _ := First(view, during, "", 100)
	return warnings
}

func TestHoursThatWereWorkedUnderALostBookingCount(t *testing.T) {
	o := newOffice(t)
	o.do(booking.Request{Op: booking.PutLimit, Limit: &register.Limit{ID: "day", Kind: "tender", Most: 480, Per: 1440}})
	flown := schema.Slot{Resource: "T", Window: schema.Window{Start: 1000, End: 1480}}
	lost := booking.Request{Op: booking.Book, By: schema.Author{Name: "e41", Rights: schema.Crew}, Needs: []booking.Need{{Resource: "T", Window: flown.Window}}}
	lost.Accepted, lost.Shown = 60, booking.Shown{Known: true, Slots: []schema.Slot{flown}}
	later := o.book("", 1450, 1870)
	o.rules.Tick(schema.Minute(1420).Time())
	n := o.Head() + 1
	result, _ := o.rules.Decide(o.Tables, &bayou.Write{Name: bayou.Name{Stream: 2, Seq: 1}, ID: "e41:1", Body: lost.Encode()})
	if err := o.Apply(n, 2, 1, "e41:1", result); err != nil {
		t.Fatal(err)
	}
	warnings := OfBooking(o, later)
	if len(warnings) != 1 || warnings[0].Excess != 360 || !strings.Contains(warnings[0].Text, "That counts 7 hours under bookings that were lost") {
		t.Errorf("the warnings are %+v", warnings)
	}
}
