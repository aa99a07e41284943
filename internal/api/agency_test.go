package api

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/booking"
	"emberline/internal/node"
	"emberline/internal/trust"
)

func incident(name string, lat float64, priority int32) client.Write {
	return client.Write{PutIncident: &client.PutIncident{Name: name, Lat: lat, Lon: -121.31, Priority: priority}}
}

func at(incident string, w client.Write) client.Write {
	w.Book.Incident = incident
	return w
}

func TestWhatAnAgencyRegistersComesBackFromTheLog(t *testing.T) {
	s := newVoter(t)
	described, erased, overriding := put("T-1", 44), put("T-2", 44), book("b:1", "T-1", 1, 20)
	described.PutResource.Attributes, erased.PutResource.Attributes = map[string]string{"gallons": "3000", "vendor": "<b>Acme</b>"}, map[string]string{}
	overriding.Book.Override, overriding.Book.Keep, overriding.Book.For = "lives at risk", new(true), "e41"
	writes := []client.Write{
		incident("Cedar", 44, 1), {PutIncident: &client.PutIncident{Name: "Pine", Remove: true}}, described, erased, put("T-1", 44.5),
		{PutLimit: &client.PutLimit{ID: "day", Tag: "type1", Hours: 7.5, InHours: 24}}, {PutLimit: &client.PutLimit{ID: "week", Remove: true}}, overriding,
	}
	first := must(s.SubmitBatch(t.Context(), writes, final))[0].Commit
	told := client.Write{ID: "t:1", Told: &client.Told{Marks: []string{must(client.Collect(s.Changes(t.Context(), client.Filter{})))[0].Mark}}}
	must(s.Submit(t.Context(), told, final))
	for i, e := range must(client.Collect(s.Log(t.Context(), first-1))) {
		same(t, e.Write, append(writes, told)[i])
	}
	same(t, must(s.Resource(t.Context(), "T-1")).Attributes, described.PutResource.Attributes)
	if bare := s.raw("GET /v1/resources?bare=true", "").text; strings.Contains(bare, "attributes") || !strings.Contains(bare, "T-1") {
		t.Errorf("the bare fleet is %s", bare)
	}
	same(t, must(s.Limits(t.Context())), []client.Limit{{ID: "day", Tag: "type1", Hours: 7.5, InHours: 24, State: client.Committed}})
	same(t, must(s.CountChanges(t.Context(), client.Filter{Untold: true})).Counts, map[string]int{})
	change := must(client.Collect(s.Changes(t.Context(), client.Filter{Owner: "e41"})))[0]
	same(t, []any{change.ToldBy, change.ToldAt.IsZero()}, []any{"tester", false})
}

func TestBadRegistrationsNameTheirField(t *testing.T) {
	c := newCluster(t)
	s := c.voter(node.Config{})
	const need = `"needs": [{"resource": "T-1", "start": "2099-08-03T01:00:00Z", "end": "2099-08-03T02:00:00Z"}]`
	const unit = `"id": "T-1", "kind": "tender", "lat": 1, "lon": 1`
	for body, field := range map[string]string{
		`"put_incident": {"name": "Cedar", "lon": 1}`:                            "put_incident.lat",
		`"put_incident": {"name": " ", "lat": 1, "lon": 1}`:                      "put_incident.name",
		`"put_incident": {"name": "Cedar", "lat": 1, "lon": 1, "priority": 257}`: "put_incident.priority",
		`"put_limit": {"id": "l", "hours": 8, "in_hours": 24}`:                   "put_limit.kind",
		`"put_limit": {"id": "l", "kind": "k", "hours": -8, "in_hours": 24}`:     "put_limit.hours",
		`"put_limit": {"id": "l", "kind": "k", "hours": 8, "in_hours": 1e300}`:   "put_limit.in_hours",
		`"put_resource": {` + unit + `, "attributes": {"Tail No": "N1"}}`:        "put_resource.attributes",
		`"put_resource": {` + unit + `, "attributes": {"gallons": 3000}}`:        "put_resource.attributes.gallons",
		`"book": {` + need + `, "override": " "}`:                                "book.override",
		`"told": {"marks": ["x"]}`:                                               "told.marks[0]",
	} {
		s.raw("POST /v1/writes", "{"+body+"}").want(t, http.StatusBadRequest, field)
	}
	empty := `"a": ""`
	for i := range booking.AttributesMax {
		empty += fmt.Sprintf(`, "a%d": ""`, i)
	}
	s.raw("POST /v1/writes", `{"put_resource": {`+unit+`, "attributes": {`+empty+`}}}`).want(t, http.StatusBadRequest, "put_resource.attributes")
	s.raw("POST /v1/writes", `{"book": {`+need+`, "override": "why"}}`, "Authorization", "Bearer "+c.token(trust.Crew)).want(t, http.StatusForbidden, "book.override")
	s.raw("GET /v1/availability?kind=tender&lat=44&lon=-121&within_km=9&start=2099-08-03T01:00:00Z&end=2099-08-03T02:00:00Z&where=gallons>1", "").want(t, http.StatusBadRequest, "where")
	s.raw("GET /v1/warnings?kind=other", "").want(t, http.StatusBadRequest, "kind")
	same(t, must(s.Status(t.Context())).Commit, 3)
}

func TestPriorityOrdersTheListsAndSuggestsADivert(t *testing.T) {
	c := newCluster(t)
	s := c.voter(node.Config{})
	must(s.Submit(t.Context(), book("early:1", "T-1", 0, 1), final)) // which finds nothing registered
	must(s.SubmitBatch(t.Context(), []client.Write{
		incident("Aspen", 44, 0), incident("Pine", 44.03, 3), incident("Cedar", 44.5, 1),
		at("Pine", book("p:1", "T-1", 6, 18)), at("Pine", book("p:2", "T-2", 6, 18)), at("Pine", book("p:3", "T-3", 6, 18)),
		at("Pine", book("p:4", "T-1", 7, 9)), at("cedar", book("c:1", "T-1", 10, 12)),
	}, final))
	var names []string
	for _, i := range must(s.Incidents(t.Context())) {
		names = append(names, i.Name)
	}
	same(t, names, []string{"Cedar", "Pine", "Aspen"})
	misspelt := must(s.Submit(t.Context(), at("Ceder", book("m:1", "T-1", 20, 21)), final))
	same(t, []any{misspelt.Outcome, misspelt.Warnings[0].Nearest}, []any{client.Booked, []string{"Cedar"}})
	same(t, must(s.Booking(t.Context(), "m:1")).Warnings, misspelt.Warnings)

	unfilled := must(client.Collect(s.Unfilled(t.Context(), client.UnfilledFilter{})))
	same(t, []any{unfilled[0].Booking, unfilled[0].Priority, unfilled[0].Places[0].Lat, unfilled[1].Priority}, []any{"c:1", 1, 44.5, 3})
	offers := must(s.Offers(t.Context(), client.OfferTerms{})).Offers
	same(t, []any{offers[0].Book, offers[1].Divert, len(offers[0].Divert.Bookings), offers[0].Divert.Bookings[0].Incident}, []any{nil, nil, 1, "Pine"})
	crew := client.New(client.Config{URLs: []string{s.url}, Token: c.token(trust.Crew)})
	same(t, must(crew.Offers(t.Context(), client.OfferTerms{})).Offers[0].Divert, nil)
	same(t, must(s.Submit(t.Context(), client.Write{Book: &offers[0].Divert.Book}, final)).Slots[0].Resource, offers[0].Divert.Units[0].Resource)

	must(s.Submit(t.Context(), at("Pine", book("far:1", "T-2", 30, 32)), final))
	far := must(s.Submit(t.Context(), at("Cedar", book("far:2", "T-2", 32, 34)), final)).Warnings
	same(t, []any{far[0].Kind, far[0].Bookings}, []any{"too_far", []string{"far:1", "far:2"}})
	same(t, must(s.Warnings(t.Context(), hour(24), time.Time{})).Warnings, far)

	// The check of the OpenAPI document lets this route answer 400, which is only for a window that is empty.
	from, to := "from="+hour(24).Format(time.RFC3339), "to="+hour(48).Format(time.RFC3339)
	for _, query := range []string{"", from, to, from + "&" + to, "to=2001-01-01T00:00:00Z", "kind=too_far", "kind=over_limit", "limit=1", "view=committed"} {
		same(t, []any{query, s.raw("GET /v1/warnings?"+query, "").StatusCode}, []any{query, http.StatusOK})
	}
	s.raw("GET /v1/warnings?"+from+"&to="+hour(24).Format(time.RFC3339), "").want(t, http.StatusBadRequest, "to")
}

func TestAPlaceThatTheCrewNamedComesBeforeItsIncident(t *testing.T) {
	s := newCluster(t).voter(node.Config{})
	named, searching := at("Cedar", book("c:1", "T-1", 7, 9)), at("Cedar", book("c:3", "", 9, 11))
	named.Book.Needs[0].Else = []client.Fallback{{Kind: "tender", WithinKM: 1, Near: &client.Point{Lat: 42, Lon: -121}}}
	searching.Book.Needs[0].Else = []client.Fallback{{Kind: "tender", WithinKM: 1}}
	must(s.SubmitBatch(t.Context(), []client.Write{incident("Cedar", 46, 1), book("p:1", "T-1", 6, 18), named, at("Cedar", book("c:2", "T-1", 8, 10)), searching}, final))
	listed := must(client.Collect(s.Unfilled(t.Context(), client.UnfilledFilter{})))
	same(t, []float64{listed[0].Places[0].Lat, listed[1].Places[0].Lat, listed[2].Needs[0].Else[0].Near.Lat}, []float64{42, 46, 46})
	for i, offer := range must(s.Offers(t.Context(), client.OfferTerms{})).Offers {
		same(t, offer.Unfilled, listed[i])
	}
}
