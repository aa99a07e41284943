package fill

import (
	"fmt"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state"
	"emberline/internal/state/paging"
	"emberline/internal/state/register"
)

// An office has the tenders A, B and C, in a row to the north. It commits an administrator's writes.
type office struct {
	*state.Tables
	t     *testing.T
	rules booking.Rules
}

func newOffice(t *testing.T) *office {
	o := &office{Tables: state.New(), t: t}
	for i, id := range []string{"A", "B", "C"} {
		o.do("", booking.Request{Op: booking.Put, Resource: schema.Resource{ID: id, Kind: "tender", InService: true, At: geo.PointAt(44+float64(i)/10, -121)}})
	}
	for name, priority := range map[string]uint8{"High": 1, "Middle": 3, "Low": 5} {
		o.do("", booking.Request{Op: booking.PutIncident, Registration: &register.Incident{Name: name, At: geo.PointAt(44, -121), Priority: priority}})
	}
	return o
}

func (o *office) do(id string, r booking.Request) schema.Outcome {
	n := o.Head() + 1
	if r.By, r.Accepted = (schema.Author{Name: "hq", Rights: schema.Admin}), 60; id == "" {
		id = fmt.Sprint("w:", n)
	}
	result, _ := o.rules.Decide(o.Tables, &bayou.Write{Name: bayou.Name{Stream: 1, Seq: n}, ID: id, Body: r.Encode()})
	if err := o.Apply(n, 1, n, id, result); err != nil {
		o.t.Fatal(err)
	}
	return schema.OutcomeOf(result)
}

func (o *office) book(id, incident, unit string, start, end schema.Minute) {
	o.do(id, booking.Request{Op: booking.Book, Incident: incident, Needs: []booking.Need{{Resource: unit, Window: schema.Window{Start: start, End: end}}}})
}

// expect checks the offers, and that the rules grant each of them and then each diversion as it was proposed.
func (o *office) expect(want ...string) {
	o.t.Helper()
	list, _ := o.Unfilled(state.UnfilledFilter{}, 1, paging.Cursor{}, 99)
	var requests []*state.Unfilled
	for i := range list {
		requests = append(requests, &list[i])
	}
	offers, _ := Take(o, requests, Terms{Now: 1, WithinM: 100_000}).Offers(o.t.Context())
	var got []string
	for i, offer := range offers {
		line, book := list[i].Booking, booking.Request{Op: booking.Book, Incident: list[i].Incident, Number: list[i].Request}
		if offer.Divert != nil {
			line, book.Divert, offer.Parts = fmt.Sprint(line, " diverts ", offer.Divert.Bookings), offer.Divert.Bookings, offer.Divert.Parts
		}
		for _, p := range offer.Parts {
			line, book.Needs = line+" "+p.Unit, append(book.Needs, booking.Need{Resource: p.Unit, Window: p.Need.Window})
		}
		if got = append(got, line); len(book.Needs) > 0 && o.do("", book) != schema.Booked {
			o.t.Errorf("the rules refuse %s", line)
		}
	}
	if !reflect.DeepEqual(got, want) {
		o.t.Errorf("got %q, want %q", got, want)
	}
}

func TestNoOfferPassesADutyLimit(t *testing.T) {
	o := newOffice(t)
	o.do("", booking.Request{Op: booking.PutLimit, Limit: &register.Limit{ID: "shift", Kind: "tender", Most: 100, Per: 300}})
	o.book("a", "", "A", 900, 1000)
	for i := range schema.Minute(3) {
		o.book(fmt.Sprint("late-", i), "", "A", 1000+60*i, 1060+60*i)
	}
	o.expect("late-0 B", "late-1 C", "late-2")
}

func TestPriorityGetsTheFreeUnitAndThenSuggestsDiverts(t *testing.T) {
	o := newOffice(t)
	o.book("middle", "Middle", "A", 1000, 1100)
	o.book("low", "Low", "B", 1000, 1100)
	o.book("none", "", "A", 1000, 1100)
	o.book("middle-2", "Middle", "A", 1010, 1100)
	for i := range 4 {
		o.book(fmt.Sprint("high-", i), "High", "A", 1020, 1100)
	}
	o.expect("high-0 C", "high-1 diverts [low] B", "high-2 diverts [middle] A", "high-3", "middle-2", "none")
}

func TestSuggestedDivertsCountEachOthersHours(t *testing.T) {
	shifts := []booking.Need{{Resource: "A", Window: schema.Window{Start: 1000, End: 1060}}, {Resource: "A", Window: schema.Window{Start: 1100, End: 1160}}}
	setUp := func(most schema.Minute) *office {
		o := newOffice(t)
		o.book("b", "High", "B", 900, 1200)
		o.book("c", "High", "C", 900, 1200)
		o.book("first", "Low", "A", 1000, 1010)
		o.book("second", "Low", "A", 1100, 1110)
		o.do("", booking.Request{Op: booking.PutLimit, Limit: &register.Limit{ID: "shift", Kind: "tender", Most: most, Per: 300}})
		return o
	}
	for most, want := range map[schema.Minute][]string{
		119: {"both", "one diverts [first] A", "other"},
		120: {"both diverts [first second] A A", "one diverts [first] A", "other diverts [second] A"},
	} {
		o := setUp(most)
		o.do("both", booking.Request{Op: booking.Book, Incident: "High", Needs: shifts})
		o.expect(want[0])
		o = setUp(most)
		o.do("one", booking.Request{Op: booking.Book, Incident: "High", Needs: shifts[:1]})
		o.do("other", booking.Request{Op: booking.Book, Incident: "High", Needs: shifts[1:]})
		o.expect(want[1:]...)
	}
}

func TestOneOwnersCostlyConditionsGetABoundedShareOfTheWork(t *testing.T) {
	o := newOffice(t)
	for n := range 100 {
		o.do("", booking.Request{Op: booking.Put, Resource: schema.Resource{ID: fmt.Sprint("U", n), Kind: "tender", InService: true, At: geo.PointAt(44, -121)}})
	}
	// The condition takes thousands of steps for each unit but the farthest, which alone meets it.
	list := "[" + strings.Repeat("1,", 59) + "1]"
	search := func(owner, where string, start schema.Minute) *state.Unfilled {
		need := booking.Need{Window: schema.Window{Start: start, End: start + 1}, Else: []booking.Fallback{{Kind: "tender", WithinM: 100_000, Near: new(geo.PointAt(44, -121)), Where: where}}}
		o.do("", booking.Request{Op: booking.Book, For: owner, Needs: []booking.Need{need, {Resource: "A", Window: schema.Window{Start: 10, End: 20}}}})
		all, _ := o.Unfilled(state.UnfilledFilter{Labels: schema.Labels{Owner: owner}}, 1, paging.Cursor{}, 1)
		return &all[0]
	}
	o.book("taken", "", "A", 10, 20)
	costly := search("ana", fmt.Sprintf(`id == "C" || %s.exists(a,%[1]s.exists(b,size(id)<0))`, list), 100)
	stock := Take(o, append(slices.Repeat([]*state.Unfilled{costly}, 1000), search("ben", `id == "B"`, 200)), Terms{Now: 1, WithinM: 100_000})
	offers, _ := stock.Offers(t.Context())
	if spent := stock.spent["ana"] + 1000*workPerRequest; len(offers[1000].Parts) != 2 || spent > ownerWorkMax+2000*workPerRequest {
		t.Errorf("ben is offered %v, after %d units of work for ana", offers[1000].Parts, spent)
	}
	if len(offers[0].Parts) > 0 {
		t.Errorf("a request that needs more than its budget is offered %v", offers[0].Parts)
	}
}

func TestAListFoldsNoNameThatItIsNotChargedFor(t *testing.T) {
	const requests, keyBytes = 5000, 2000 // more than package fold remembers
	o := newOffice(t)
	o.book("taken", "", "A", 10, 20)
	for n := range requests {
		o.book("", fmt.Sprint(strings.Repeat("\ufdfa", 64), n), "A", 10, 20)
	}
	work := 0
	o.SetMeter(func(more int) { work += more })
	list := func() { o.Unfilled(state.UnfilledFilter{}, 1, paging.Cursor{}, 10) }
	if list(); work < requests*keyBytes {
		t.Errorf("the list that has indexed all those names was charged %d", work)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	list()
	runtime.ReadMemStats(&after)
	if made := after.TotalAlloc - before.TotalAlloc; made > requests*keyBytes {
		t.Errorf("a page of ten has made %d bytes, as if it had folded every name again", made)
	}
}

func TestNoOfferHasAUnitThatTheCrewsConditionRulesOut(t *testing.T) {
	o := newOffice(t)
	o.book("other", "Low", "A", 60, 120)
	notB := booking.Fallback{Kind: "tender", WithinM: 15_000, Where: `id != "B"`}
	o.do("lost", booking.Request{Op: booking.Book, Incident: "Low", Needs: []booking.Need{{Resource: "A", Window: schema.Window{Start: 60, End: 120}, Else: []booking.Fallback{notB}}}})
	o.expect("lost C")
}
