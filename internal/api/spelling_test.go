package api

import (
	"net/http"
	"net/url"
	"strings"
	"testing"

	"emberline/client"
	"emberline/internal/schema"
	"emberline/internal/state"
)

func TestEveryReadTakesAnySpelling(t *testing.T) {
	s := newVoter(t)
	unit, booked := put("Camión 2", 44), book("mine", "CAMIO\u0301N\u00a02", 2, 4)
	unit.PutResource.Kind, unit.PutResource.Tags = "Water Tender", []string{"Foam"}
	booked.Book.Crew, booked.Book.Incident = "Engine 41", "Pine Gulch"
	down := client.Write{ID: "down", OutOfService: &client.Downtime{Resource: "camión 2 ", Start: hour(3), End: hour(4)}}
	results := must(s.SubmitBatch(t.Context(), []client.Write{unit, booked, down}, final))
	same(t, results[1].Slots[0].Resource, "Camión 2")

	id, when := url.PathEscape("camión  2\u200b"), "start=2099-08-03T10:00:00Z&end=2099-08-03T11:00:00Z"
	for path, want := range map[string]string{
		"/v1/resources/" + id:                      `"id":"Camión 2"`,
		"/v1/resources/" + id + "/bookings":        `"id":"mine"`,
		"/v1/resources/" + id + "/service-windows": `"id":"down"`,
		"/v1/timeline?resources=" + id:             `"id":"mine"`,
		"/v1/bookings?resources=" + id:             `"id":"mine"`,
		"/v1/bookings?crew=engine+41":              `"crew":"Engine 41"`,
		"/v1/changes?incident=+PINE+GULCH":         `"incident":"Pine Gulch"`,
		"/v1/availability?kind=water+tender&tags=FOAM&lat=44&lon=-121.31&within_km=1&" + when: `"kind":"Water Tender"`,
	} {
		if r := s.raw("GET "+path, ""); !strings.Contains(r.text, want) {
			t.Errorf("%s gives %s", path, r.text)
		}
	}
	for _, path := range []string{"/v1/bookings?crew=engine+4", "/v1/bookings?owner=NOBODY", "/v1/availability?kind=water+tender&tags=foam,pump&lat=44&lon=-121.31&within_km=1&" + when} {
		if r := s.raw("GET "+path, ""); r.StatusCode != http.StatusOK || strings.Contains(r.text, "Camión") {
			t.Errorf("%s gives %s", path, r.text)
		}
	}
	s.raw("GET /v1/resources/Camion%202", "").want(t, http.StatusNotFound, "id")
}

// Only an earlier release can have stored twins.
func TestAThirdSpellingOfTwinsIsRefusedInARead(t *testing.T) {
	tables := state.New()
	for i, id := range []string{"Tender 7", "tender 7"} {
		put := schema.Result{Outcome: schema.Applied, Effects: []schema.Effect{{Kind: schema.PutResource, Resource: schema.Resource{ID: id, Kind: "tender"}}}}
		must(0, tables.Apply(uint64(i+1), 1, uint64(i+1), "put"+id[:1], put.Encode()))
	}
	var q query
	if id := q.resource(tables, idParam, "tender 7"); id != "tender 7" || q.err != nil {
		t.Errorf("the exact spelling gives %q and %v", id, q.err)
	}
	if q.resource(tables, idParam, "TENDER 7"); q.err == nil || !strings.Contains(q.err.Error(), `["Tender 7" "tender 7"]`) {
		t.Errorf("a third gives %v", q.err)
	}
}
