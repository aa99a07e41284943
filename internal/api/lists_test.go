package api

import (
	"net/url"
	"testing"

	"github.com/go-json-experiment/json"

	"emberline/client"
)

func TestAListCanNameWhatHasACommaOrABackslash(t *testing.T) {
	s := newVoter(t)
	ids, tag := []string{"Tender 3, reserve", `E\`}, "1,000 gal"
	tagged, booked := put(ids[0], 44), book("a:1", ids[0], 0, 1)
	tagged.PutResource.Tags = []string{tag}
	must(s.SubmitBatch(t.Context(), []client.Write{tagged, put(ids[1], 44), booked}, final))

	var timeline client.Timeline
	if err := json.Unmarshal([]byte(s.raw("GET /v1/timeline?resources="+url.QueryEscape(client.JoinList(ids)), "").text), &timeline); err != nil {
		t.Fatal(err)
	}
	var rows []string
	for _, row := range timeline.Rows {
		rows = append(rows, row.Resource.ID)
	}
	same(t, rows, ids)

	bookings := must(client.Collect(s.SteadyBookings(t.Context(), client.Filter{}, ids[:1])))
	same(t, len(bookings), 1)

	r, later := tagged.PutResource, book("", "", 1, 2).Book.Needs[0]
	search := client.Search{Kind: r.Kind, Near: client.Point{Lat: r.Lat, Lon: r.Lon}, WithinKM: 1, Start: later.Start, End: later.End, Tags: []string{tag}}
	if free := must(client.Collect(s.Available(t.Context(), search))); len(free) != 1 || free[0].ID != ids[0] {
		t.Errorf("with the tag %q: %+v", tag, free)
	}
}
