package api

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"emberline/client"
	"emberline/internal/node"
	"emberline/internal/trust"
)

func TestEveryRouteWithEachNarrowRight(t *testing.T) {
	c := newCluster(t)
	s := c.voter(node.Config{})
	// These are spelt out, so that a new route which changes anything is refused until somebody has thought about it.
	others := []string{"POST /v1/session/reset", "POST /v1/sign-in-codes"}
	more := map[trust.Rights][]string{
		trust.Read:   nil,
		trust.Backup: {"GET /v1/backup", "POST /v1/backup"},
		trust.Track:  {"POST /v1/writes", "POST /v1/writes/batch", "POST /v1/positions"},
	}
	for rights, own := range more {
		token := c.token(rights)
		for _, rt := range append(s.server.documented(), s.server.labRoutes()...) {
			if rt.rights == anybody && strings.HasPrefix(rt.path, "/debug/") { // a profile takes 30 s
				continue
			}
			name := rt.method + " " + rt.path
			reads := rt.method == http.MethodGet && rt.path != "/v1/backup" && rt.path != "/v1/carry"
			allowed := rt.rights == anybody || reads || slices.Contains(others, name) || slices.Contains(own, name)
			path := regexp.MustCompile(`\{\w+\}`).ReplaceAllString(rt.path, "T-1")
			if rt.media == eventStream {
				path += "?view=none" // which is judged after the rights, and ends the stream
			}
			r, w := httptest.NewRequest(rt.method, path, strings.NewReader("{}")), httptest.NewRecorder()
			r.Header.Set("Authorization", "Bearer "+token)
			if s.server.ServeHTTP(w, r); (w.Code == http.StatusForbidden) == allowed || w.Code == http.StatusUnauthorized || w.Code >= 500 {
				t.Errorf("%s with the rights %s: got %d %.200s", name, rights, w.Code, w.Body)
			}
		}
	}
}

func TestATrackerCanOnlyMoveUnits(t *testing.T) {
	c := newCluster(t)
	s := c.voter(node.Config{})
	must(s.Submit(t.Context(), book("b:1", "T-1", 1, 2), final))
	must(s.Submit(t.Context(), client.Write{Book: &client.Book{For: "e41", Needs: book("", "T-2", 1, 2).Book.Needs}}, final))
	token := c.token(trust.Track) // which has the name that owns b:1
	tracker := client.New(client.Config{URLs: []string{s.url}, Token: token})
	changes := must(client.Collect(tracker.Changes(t.Context(), client.Filter{})))
	same(t, len(changes), 1)
	marks, cancel := &client.Seen{Marks: []string{changes[0].Mark}}, &client.Cancel{Booking: "b:1"}
	for _, w := range []client.Write{
		book("", "T-3", 1, 2), put("T-1", 45), {Cancel: cancel}, {Release: &client.Release{Booking: "b:1"}}, {Amend: &client.Amend{Booking: "b:1", Crew: new("x")}},
		client.AllOrNone(client.Step{Cancel: cancel}), {Seen: marks}, {Told: (*client.Told)(marks)}, {OutOfService: &client.Downtime{Resource: "T-1", Start: hour(1), End: hour(2)}},
		{PutHold: client.EndHold("h")}, {PutIncident: &client.PutIncident{Name: "Cedar"}}, {PutLimit: &client.PutLimit{ID: "l", Remove: true}},
		{Revoke: &client.Revoke{Token: "00000000000000a1"}}, {Archive: &client.Archive{Before: hour(0).AddDate(-80, 0, 0)}},
	} {
		if r := s.raw("POST /v1/writes", string(must(json.Marshal(w))), "Authorization", "Bearer "+token); r.StatusCode != http.StatusForbidden {
			t.Errorf("%s: got %s", must(json.Marshal(w)), r.text)
		}
	}
	moved := must(tracker.Submit(t.Context(), client.Write{Move: &client.Move{Resource: "T-1", Lat: 45, Lon: -121}}, final))
	same(t, []any{moved.Outcome, must(s.Resource(t.Context(), "T-1")).Lat}, []any{client.Applied, 45})
	same(t, must(client.Collect(s.Log(t.Context(), moved.Commit-1)))[0].By.Rights, "track")
}
