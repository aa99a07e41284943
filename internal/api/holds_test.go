package api

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/node"
	"emberline/internal/trust"
)

// told words a result briefly.
func told(r client.Result) string {
	words := []string{string(r.Outcome)}
	for _, s := range r.Slots {
		words = append(words, fmt.Sprintf("%s@%s", s.Resource, s.Start.Format("15:04")))
	}
	return strings.Join(strings.Fields(fmt.Sprint(strings.Join(words, " "), " ", r.Cause, " ", r.Breach)), " ")
}

func (s *site) commits(w client.Write, want string) client.Result {
	s.t.Helper()
	r := must(s.Submit(s.t.Context(), w, final))
	if got := told(r); got != want {
		s.t.Errorf("%s is %q (%s), want %q", r.ID, got, r.Reason, want)
	}
	return r
}

func (s *site) available(from, to int, tags ...string) (ids []string) {
	search := client.Search{Kind: "tender", Near: client.Point{Lat: 44, Lon: -121.31}, WithinKM: 50, Start: hour(from), End: hour(to), Tags: tags}
	for _, r := range must(client.Collect(s.Available(s.t.Context(), search))) {
		ids = append(ids, r.ID)
	}
	return ids
}

func holding(id, site string, resources ...string) client.Write {
	return client.Write{PutHold: &client.PutHold{ID: id, Site: site, Resources: resources, Start: hour(0), End: hour(12), When: client.Always}}
}

func diverting(w client.Write, names ...string) client.Write {
	w.Book.Divert = names
	return w
}

var nearby = client.Fallback{Kind: "tender", WithinKM: 50}

func TestHoldKeepsOtherSitesOut(t *testing.T) {
	s, ctx := newVoter(t), t.Context()
	s.commits(book("early", "T-1", 1, 2), "booked T-1@01:00")
	put := s.commits(holding("ridge", "camp-1", "T-1", "T-2"), "applied")
	same(t, must(s.Booking(ctx, "early")).Status, client.Active)
	s.commits(book("a:1", "T-1", 3, 4, nearby), "booked T-3@03:00 on_hold")
	s.commits(book("a:2", "T-1", 11, 13), "rejected on_hold")
	s.commits(book("a:3", "T-1", 12, 13), "booked T-1@12:00")
	same(t, s.available(5, 6), []string{"T-3"})

	s.commits(holding("other", "camp-2", "T-3", "T-2"), "rejected on_hold")
	s.commits(holding("other", "camp-2", "T-9"), "rejected unknown_resource")
	s.commits(holding("own", "office", "T-3"), "applied")
	same(t, must(client.Collect(s.Holds(ctx, "camp-1"))), []client.Hold{{
		PutHold: *holding("ridge", "camp-1", "T-1", "T-2").PutHold, InForce: true, State: client.Committed, Version: put.ID, Opened: put.Commit, By: "tester",
	}})
	same(t, len(must(client.Collect(s.Holds(ctx, "", client.PageSize(1))))), 2)
	same(t, s.available(5, 6), []string{"T-3"})
	s.commits(book("a:4", "T-3", 5, 6), "booked T-3@05:00")

	s.commits(client.Write{PutHold: client.EndHold("ridge")}, "applied")
	s.commits(book("a:5", "T-1", 3, 4), "booked T-1@03:00")
}

func TestDivertDisplacesOnlyWhatItNames(t *testing.T) {
	s, ctx := newVoter(t), t.Context()
	first := s.commits(book("a:1", "T-1", 1, 3), "booked T-1@01:00")
	s.commits(book("a:2", "T-1", 3, 5), "booked T-1@03:00")
	s.commits(book("a:3", "T-2", 1, 3), "booked T-2@01:00")
	s.commits(diverting(book("d:1", "T-1", 2, 4), "a:1"), "rejected held")
	same(t, must(s.Booking(ctx, "a:1")).Status, client.Active)

	s.commits(holding("ridge", "camp-1", "T-1"), "applied")
	s.commits(diverting(book("d:2", "T-1", 2, 4), "a:1", "a:2"), "rejected on_hold")
	s.commits(diverting(book("d:3", "T-9", 2, 4, client.Fallback{Kind: "tender", WithinKM: 50, Near: &client.Point{Lat: 44, Lon: -121.31}}),
		"a:1", "a:2", "a:3", "ridge", "nothing"), "booked T-1@02:00 unknown_resource")
	for id, want := range map[string]client.BookingStatus{"a:1": client.Diverted, "a:2": client.Diverted, "a:3": client.Active} {
		same(t, must(s.Booking(ctx, id)).Status, want)
	}
	same(t, must(s.Result(ctx, "a:1")), first)
	same(t, must(client.Collect(s.Holds(ctx, "")))[0].DivertedBy, []string{"d:3"})
	s.commits(book("a:4", "T-1", 1, 2), "rejected on_hold")
	if text := s.raw("GET /v1/changes", "").text; strings.Count(text, `"kind":"diverted"`) != 2 || !strings.Contains(text, `"by":"tester"`) {
		t.Errorf("the losers are not told: %s", text)
	}
}

func TestServiceWindowsMovesStepsAndTags(t *testing.T) {
	s, ctx := newVoter(t), t.Context()
	s.commits(book("a:1", "T-1", 1, 3), "booked T-1@01:00")
	s.commits(client.Write{ID: "w:1", Note: "brakes", OutOfService: &client.Downtime{Resource: "T-1", Start: hour(2), End: hour(6)}}, "applied")
	same(t, must(s.Booking(ctx, "a:1")).OutOfService, true)
	same(t, must(s.ServiceWindows(ctx, "T-1", time.Time{}, time.Time{})),
		[]client.ServiceWindow{{ID: "w:1", Start: hour(2), End: hour(6), State: client.Committed, By: "tester", Note: "brakes"}})
	if text := s.raw("GET /v1/changes", "").text; strings.Count(text, `"kind":"out_of_service"`) != 1 {
		t.Errorf("the owner is not told: %s", text)
	}
	same(t, s.available(4, 5), []string{"T-2", "T-3"})
	s.commits(book("a:2", "T-1", 4, 5, client.Fallback{ShiftMinutes: 30, UntilMinutes: 119}), "rejected out_of_service")
	s.commits(book("a:3", "T-1", 4, 5, client.Fallback{ShiftMinutes: 30, UntilMinutes: 120}), "booked T-1@06:00 out_of_service")

	s.commits(client.Write{Move: &client.Move{Resource: "T-3", Lat: 44, Lon: -121.31}}, "applied")
	s.commits(client.Write{Move: &client.Move{Resource: "T-9"}}, "rejected unknown_resource")
	same(t, must(s.Resource(ctx, "T-3")).Resource, *put("T-3", 44).PutResource)
	s.commits(put("T-1", 44.01), "applied") // which leaves the window
	same(t, s.available(4, 5, "type1"), []string{"T-3", "T-2"})
	same(t, s.available(4, 5, "type1", "4x4"), []string{})

	s.commits(client.Write{Cancel: &client.Cancel{Booking: "w:1"}}, "applied")
	same(t, must(s.Booking(ctx, "a:1")).OutOfService, false)
	s.commits(book("a:4", "T-1", 4, 5), "booked T-1@04:00")
	s.commits(client.Write{Cancel: &client.Cancel{Booking: "w:2"}}, "applied")
	s.commits(client.Write{ID: "w:2", OutOfService: &client.Downtime{Resource: "T-1", Start: hour(2), End: hour(6)}}, "rejected cancelled")
}

func TestDispatchersWritesAreChecked(t *testing.T) {
	c := newCluster(t)
	s := c.voter(node.Config{})
	const (
		window = `"start":"2099-08-03T01:00:00Z","end":"2099-08-03T02:00:00Z"`
		back   = `"start":"2099-08-03T02:00:00Z","end":"2099-08-03T01:00:00Z"`
	)
	booking := func(fallback, more string) string {
		return `{"book":{"needs":[{"resource":"T-1",` + window + `,"else":[` + fallback + `]}]` + more + `}}`
	}
	hold := func(fields string) string { return `{"put_hold":{"id":"h",` + fields + `}}` }
	for _, c := range [][2]string{
		{"put_hold.resources", hold(`"site":"camp-1","when":"always",` + window)},
		{"put_hold.resources[1]", hold(`"site":"camp-1","when":"always","resources":["T-1","T-1"],` + window)},
		{"put_hold.site", hold(`"when":"always","resources":["T-1"],` + window)},
		{"put_hold.when", hold(`"site":"camp-1","when":"never","resources":["T-1"],` + window)},
		{"put_hold.when", hold(`"when":"never","resources":[]`)},
		{"put_hold.end", hold(`"site":"camp-1","when":"always","resources":["T-1"],` + back)},
		{"put_hold.id", `{"put_hold":{"resources":[]}}`},
		{"switch_hold", `{"switch_hold":{"id":"h","if_version":"a","in_force":true}}`},
		{"out_of_service.end", `{"out_of_service":{"resource":"T-1",` + back + `}}`},
		{"out_of_service.resource", `{"out_of_service":{` + window + `}}`},
		{"move.lon", `{"move":{"resource":"T-1","lat":1}}`},
		{"book.needs[0].else[0].shift_minutes", booking(`{"resource":"T-2","until_minutes":60}`, "")},
		{"book.needs[0].else[0].until_minutes", booking(`{"shift_minutes":30,"until_minutes":-60}`, "")},
		{"book.needs[0].else[0].until_minutes", booking(`{"shift_minutes":1,"until_minutes":101}`, "")},
		{"book.divert[1]", booking("", `,"divert":["a","a"]`)},
		{"note", `{"cancel":{"booking":"a"},"note":"` + strings.Repeat("x", 4001) + `"}`},
	} {
		s.raw("POST /v1/writes", c[1]).want(t, http.StatusBadRequest, c[0])
	}

	down := `{"id":"w:1","out_of_service":{"resource":"T-1",` + window + `}}`
	s.raw("POST /v1/writes?wait=committed&timeout=20s", down).want(t, http.StatusOK, "")
	crew := "Bearer " + must(c.authority.Token("e41", trust.Crew, time.Time{}))
	for field, body := range map[string]string{
		"put_hold": hold(`"resources":[]`), "out_of_service": down, "move": `{"move":{"resource":"T-1","lat":1,"lon":1}}`,
		"book.divert": booking("", `,"divert":["a"]`), "cancel.booking": `{"cancel":{"booking":"w:1"}}`,
	} {
		s.raw("POST /v1/writes", body, "Authorization", crew).want(t, http.StatusForbidden, field)
	}
}
