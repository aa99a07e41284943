package api

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"emberline/client"
	"emberline/internal/node"
	"emberline/internal/trust"
)

func TestLifeOfABooking(t *testing.T) {
	s, ctx := newVoter(t), t.Context()
	must(s.Submit(ctx, book("h7:88", "T-1", 14, 18)))
	w := book("e41:207", "T-1", 14, 18, client.Fallback{Kind: "tender", WithinKM: 20})
	w.Book.Crew, w.Book.Incident, w.Book.Note = "Engine 41", "Cedar Ridge", "east flank"
	must(s.Submit(ctx, w))

	r := s.raw("GET /v1/writes/e41:207?wait=committed&timeout=20s", "")
	const want = `{"id":"e41:207","state":"committed","commit":5,"outcome":"booked",` +
		`"slots":[{"resource":"T-2","start":"2099-08-03T14:00:00Z","end":"2099-08-03T18:00:00Z","choice":1}],` +
		`"cause":"held","reason":"T-1 is held by h7:88"}`
	if r.text != want {
		t.Errorf("\n got %s\nwant %s", r.text, want)
	}

	amend := &client.Amend{Booking: w.ID, Needs: book("", "T-3", 9, 10).Book.Needs, IfVersion: w.ID}
	same(t, must(s.Submit(ctx, client.Write{ID: "e41:a", Amend: amend})).Outcome, client.Booked)
	same(t, must(s.Submit(ctx, client.Write{Amend: amend})).Cause, client.Changed)
	retire := put("T-3", 44.03)
	retire.PutResource.InService = false
	must(s.Submit(ctx, retire, final))
	same(t, must(s.Booking(ctx, w.ID, client.View(client.Committed))), client.Booking{
		ID: w.ID, Status: client.Active, State: client.Committed, Version: "e41:a", OutOfService: true, SlotsOut: []int{0},
		Slots: []client.Slot{{Resource: "T-3", Start: hour(9), End: hour(10)}},
		Crew:  "Engine 41", Incident: "Cedar Ridge", Note: "east flank", Owner: "tester", By: "tester",
	})

	same(t, must(s.Submit(ctx, client.Write{Cancel: &client.Cancel{Booking: w.ID}})).Outcome, client.Applied)
	same(t, must(s.Booking(ctx, w.ID)).Status, client.Cancelled)
	same(t, must(s.Submit(ctx, book("e41:208", "T-9", 1, 2))).Outcome, client.Rejected)
	for _, path := range []string{"writes/no:1", "bookings/e41:208", "resources/T-9", "resources/T-9/bookings"} {
		s.raw("GET /v1/"+path, "").want(t, 404, "id")
	}
}

func TestIDs(t *testing.T) {
	s, ctx := newVoter(t), t.Context()
	first := must(s.Submit(ctx, book("a:1", "T-1", 1, 2), final))
	same(t, must(s.Submit(ctx, book("a:1", "T-1", 1, 2))), first)

	if _, err := s.Submit(ctx, book("a:1", "T-2", 1, 2)); !errors.Is(err, client.ErrConflict) {
		t.Errorf("a different write under a known id: %v", err)
	}
	batch := must(json.Marshal(client.Batch{Writes: []client.Write{book("a:2", "T-2", 1, 2), book("a:1", "T-3", 1, 2)}}))
	s.raw("POST /v1/writes/batch", string(batch)).want(t, 409, "writes[1].id")
	s.raw("GET /v1/writes/a:2", "").want(t, 404, "id")

	var assigned client.Results
	r := s.raw("POST /v1/writes/batch", `{"writes": [{"cancel": {"booking": "a:1"}}, {"cancel": {"booking": "a:1"}}]}`)
	if err := json.Unmarshal([]byte(r.text), &assigned); err != nil || assigned.Results[0].ID == assigned.Results[1].ID {
		t.Fatalf("ids not assigned: %s", r.text)
	}
	must(s.Result(ctx, assigned.Results[1].ID))
	same(t, s.raw("POST /v1/writes/batch", `{"writes": []}`).text, `{"results":[]}`)
}

func TestListsArePaged(t *testing.T) {
	s, ctx := newVoter(t), t.Context()
	must(s.SubmitBatch(ctx, []client.Write{book("a:1", "T-1", 1, 2), book("a:2", "T-1", 2, 3), book("a:3", "T-1", 5, 6)}, final))
	for _, size := range []int{1, 2, 3, 1 << 20} {
		paged := client.PageSize(size)
		var got []any
		for _, r := range must(client.Collect(s.Resources(ctx, paged))) {
			got = append(got, r.ID)
		}
		for _, h := range must(client.Collect(s.Claims(ctx, "T-1", time.Time{}, time.Time{}, paged))) {
			got = append(got, h.ID)
		}
		search := client.Search{Kind: "tender", Near: client.Point{Lat: 44.03, Lon: -121.31}, WithinKM: 5, Start: hour(1), End: hour(2)}
		for _, n := range must(client.Collect(s.Available(ctx, search, paged))) {
			got = append(got, fmt.Sprintf("%s@%.1f", n.ID, n.DistanceKM))
		}
		for _, e := range must(client.Collect(s.Log(ctx, 1, paged))) {
			got = append(got, e.Commit)
		}
		same(t, fmt.Sprint(got), "[T-1 T-2 T-3 a:1 a:2 a:3 T-3@0.0 T-2@1.1 2 3 4 5 6]")
	}
	same(t, must(client.Collect(s.Claims(ctx, "T-1", hour(2), hour(5)))),
		[]client.Claim{{ID: "a:2", Start: hour(2), End: hour(3), State: client.Committed, Made: 5}})
	same(t, must(s.Resource(ctx, "T-2")), client.Listing{Resource: *put("T-2", 44.02).PutResource, State: client.Committed})
	same(t, s.raw("GET /v1/log?after=99", "").text, `{"entries":[]}`)
}

func TestLogHoldsWritesAsSent(t *testing.T) {
	s, ctx := newVoter(t), t.Context()
	rich := book("a:1", "T-1", 1, 2,
		client.Fallback{Resource: "T-2", ShiftMinutes: -30},
		client.Fallback{Kind: "tender", WithinKM: 20.125, Near: &client.Point{Lat: 44.0612345, Lon: -121.31}, Tags: []string{"z", "a"}, Where: "true"},
		client.Fallback{ShiftMinutes: 60})
	rich.Book.Crew, rich.Book.Incident, rich.Book.Note = "Engine 41", "Cedar Ridge", "öst <flank>"
	rich.Note, rich.Book.Keep, rich.Book.Needs[0].Else[2].UntilMinutes = "asked for by radio", new(true), 240
	writes := []client.Write{
		rich, put("T-4", -0.0000001),
		{Amend: &client.Amend{Booking: "a:1", Needs: rich.Book.Needs, IfVersion: "a:1", Keep: new(true)}},
		{Cancel: &client.Cancel{Booking: "a:1", IfVersion: "b:1"}},
		{Amend: &client.Amend{Booking: "a:1", For: "h7", Crew: new(""), Note: new("west"), Keep: new(true)}},
		{Release: &client.Release{Booking: "a:1", At: hour(1).Add(30 * time.Minute)}},
		{Revoke: &client.Revoke{Replica: "00000000000000a1", Issued: true, Note: "stolen"}},
		{Revoke: &client.Revoke{Name: "e41", IssuedBefore: hour(1).Add(time.Second)}},
	}
	began := time.Now().Truncate(time.Second)
	results := must(s.SubmitBatch(ctx, writes, final))
	entries := must(client.Collect(s.Log(ctx, 3)))
	caller, self := must(s.server.Identity.Verify(s.token)), s.server.Identity
	by := &client.Author{Name: "tester", Rights: "admin", Token: caller.Token.ID.String(), Issued: secondOf(caller.Issued), Replica: self.KeyID().String()}
	var stated client.Stated
	for i := range writes {
		position := client.Position{Stream: entries[0].Stream, Seq: uint64(4 + i)}
		want := client.Entry{Commit: uint64(4 + i), Position: position, Site: "office", Write: &writes[i], By: by, Result: results[i]}
		want.AcceptedAt, want.CommittedAt = entries[i].AcceptedAt, entries[i].CommittedAt
		if want.AcceptedAt.Before(began) || want.CommittedAt.Before(want.AcceptedAt) || want.CommittedAt.After(time.Now()) {
			t.Errorf("write %d was accepted at %v and committed at %v", i, want.AcceptedAt, want.CommittedAt)
		}
		if w := writes[i]; w.Book != nil || results[i].Booking != "" {
			want.Shown = &client.Shown{Outcome: results[i].Outcome, Slots: results[i].Slots}
		}
		if w := writes[i]; w.PutResource != nil || w.Amend != nil || w.Release != nil || w.Cancel != nil {
			want.Lines = []client.Line{{Line: entries[1].Lines[0].Line, Epoch: 1}}
		}
		if w := writes[i]; w.Book != nil || w.Amend != nil && w.Amend.Needs != nil {
			want.Places = []client.Place{{Resource: "T-1", Point: client.Point{Lat: 44.01, Lon: -121.31}}}
		}
		if r := results[i]; len(r.Slots) > 0 {
			if w := writes[i].Book; w != nil {
				stated = client.Stated{ID: r.ID, Status: client.Active, Owner: by.Name, Crew: w.Crew, Incident: w.Incident}
			} else if w := writes[i].Amend; w != nil && w.For != "" {
				stated.Owner, stated.Crew = w.For, *w.Crew
			}
			stated.Version, stated.Slots = r.ID, r.Slots
			want.Bookings = []client.Stated{stated}
		}
		same(t, entries[i], want)
	}
}

func TestTruncationKeepsResults(t *testing.T) {
	s, ctx := newCluster(t).voter(node.Config{KeepLog: 10}), t.Context()
	commits := 3
	for ; must(s.Status(ctx)).Truncated == 0; commits++ {
		if commits > 1000 {
			t.Fatal("the log is never truncated")
		}
		must(s.Submit(ctx, book("", "T-1", commits, commits+1), final))
	}
	s.raw("GET /v1/log", "").want(t, 410, "after")
	results := must(client.Collect(s.Results(ctx, 0)))
	if len(results) != commits || results[0].Write != nil {
		t.Errorf("want %d results without writes, got %+v", commits, results)
	}
}

func TestFullBatch(t *testing.T) {
	s := newVoter(t)
	writes := make([]client.Write, client.BatchMax)
	for i := range writes {
		writes[i] = book("", "T-1", i, i+1)
	}
	for i, r := range must(s.SubmitBatch(t.Context(), writes, final)) {
		if r.ID != writes[i].ID || r.Commit != uint64(4+i) || r.Outcome != client.Booked {
			t.Fatalf("write %d: %+v", i, r)
		}
	}
}

func TestRights(t *testing.T) {
	c := newCluster(t)
	s := c.voter(node.Config{})
	for _, bad := range []string{"", "Bearer", "Bearer nonsense", "Basic " + s.token, "Bearer " + newCluster(t).token(trust.Admin)} {
		r := s.raw("GET /v1/status", "", "Authorization", bad)
		r.want(t, 401, "Authorization")
		same(t, r.Header.Get("WWW-Authenticate"), "Bearer")
	}
	as := func(rights trust.Rights, request, body string) reply {
		return s.raw(request, body, "Authorization", "Bearer "+c.token(rights))
	}
	const move = `{"put_resource": {"id": "T-1", "kind": "tender", "lat": 0, "lon": 0}}`
	as(trust.Crew, "POST /v1/writes", move).want(t, 403, "put_resource")
	as(trust.Crew, "POST /v1/writes/batch", `{"writes": [`+move+`]}`).want(t, 403, "writes[0].put_resource")
	as(trust.Dispatcher, "POST /v1/writes", `{"revoke": {"token": "00000000000000a1"}}`).want(t, 403, "revoke")
	as(trust.Dispatcher, "POST /v1/writes", `{"cancel": {"booking": "a:1"}}`).want(t, 200, "")
	as(trust.Dispatcher, "POST /v1/writes?wait=committed&timeout=20s", move).want(t, 200, "")
	same(t, must(s.Resource(t.Context(), "T-1")).InService, true)
	as(trust.Dispatcher, "PUT /lab/clock", "{}").want(t, 403, "Authorization")
	as(trust.Crew, "GET /v1/carry", "").want(t, 403, "Authorization")
	as(trust.Crew, "POST /v1/carry", "").want(t, 403, "Authorization")
	as(trust.Dispatcher, "POST /v1/carry", "junk").want(t, 400, "")
	as(trust.Dispatcher, "GET /v1/carry?for=nowhere", "").want(t, 409, "")
	as(trust.Dispatcher, "GET /v1/backup", "").want(t, 403, "Authorization")
}

func TestFullDisk(t *testing.T) {
	s := newCluster(t).start("laptop", "laptop", node.Config{Reserve: math.MaxUint64 / 2})
	s.raw("POST /v1/writes", `{"cancel": {"booking": "a:1"}}`).want(t, 507, "")
}

func TestReplicaDescribesItself(t *testing.T) {
	s := newVoter(t)
	if st := must(s.Status(t.Context())); st.Replica != "voter" || st.Primary != "voter" || st.Commit != 3 || st.Digest == "" {
		t.Errorf("status: %+v", st)
	}
	for path, want := range map[string]string{
		"/healthz": "ok", "/metrics": "emberline_commit 3", "/openapi.json": `"within_km"`, "/debug/pprof/heap?debug=1": "heap profile",
	} {
		if r := s.raw("GET "+path, "", "Authorization", ""); !strings.Contains(r.text, want) {
			t.Errorf("%s lacks %s: %.200s", path, want, r.text)
		}
	}
	var document struct {
		Paths map[string]map[string]any `json:"paths"`
	}
	if err := json.Unmarshal([]byte(s.raw("GET /openapi.json", "").text), &document); err != nil {
		t.Fatal(err)
	}
	for _, rt := range s.server.routes() {
		if document.Paths[rt.path][strings.ToLower(rt.method)] == nil {
			t.Errorf("the document lacks %s %s", rt.method, rt.path)
		}
	}
}

func TestLabClock(t *testing.T) {
	s := newVoter(t)
	s.raw("PUT /lab/clock", `{"offset_ms": 3600000, "rate": 0}`).want(t, 200, "")
	if shown := s.server.Lab.Now(); time.Until(shown) < 50*time.Minute || !shown.Equal(s.server.Lab.Now()) {
		t.Errorf("want a clock that stands an hour ahead, got %v", shown)
	}
}

func TestRadiusFromNothingToAnywhere(t *testing.T) {
	s, ctx := newVoter(t), t.Context()
	for id, lon := range map[string]float64{"D-1": 10, "D-2": 10, "D-3": -170} {
		must(s.Submit(ctx, client.Write{PutResource: &client.Resource{ID: id, Kind: "dozer", Lon: lon, InService: true}}))
	}
	search := func(id string, km float64) client.Result {
		w := book(id, "D-1", 1, 2)
		w.Book.Needs[0].Else = []client.Fallback{{Kind: "dozer", WithinKM: km}}
		return must(s.Submit(ctx, w, final))
	}
	first := search("a:1", 0)
	same(t, search("a:2", 0).Slots[0].Resource, "D-2")
	same(t, search("a:3", 0).Outcome, client.Rejected)
	same(t, search("a:4", 20_015.08).Outcome, client.Rejected)
	same(t, search("a:5", 20_016).Slots[0].Resource, "D-3")
	if log := s.raw(fmt.Sprintf("GET /v1/log?limit=1&after=%d", first.Commit-1), ""); !strings.Contains(log.text, `"within_km":0`) {
		t.Errorf("the log lost the radius: %s", log.text)
	}
}
