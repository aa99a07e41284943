package api

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"runtime/metrics"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"emberline/client"
	"emberline/internal/booking"
	"emberline/internal/long"
	"emberline/internal/node"
	"emberline/internal/state"
)

// A turnCost is the work of one turn at the lock. What a read reports to its meter can't show work that it
// fails to report. So the objects that it allocates are counted too, as nearly all work leaves some.
type turnCost struct{ work, objects int }

// A turnWatch keeps the costliest turn.
type turnWatch struct {
	mu    sync.Mutex
	worst turnCost
}

func allocatedObjects() int {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:objects"}, {Name: "/gc/heap/tiny/allocs:objects"}}
	metrics.Read(samples)
	return int(samples[0].Value.Uint64() + samples[1].Value.Uint64())
}

func (w *turnWatch) watch(turn func() int) {
	before := allocatedObjects()
	work := turn()
	objects := allocatedObjects() - before
	w.mu.Lock()
	defer w.mu.Unlock()
	w.worst = turnCost{max(w.worst.work, work), max(w.worst.objects, objects)}
}

func (w *turnWatch) take() (worst turnCost) {
	w.mu.Lock()
	defer w.mu.Unlock()
	worst, w.worst = w.worst, turnCost{}
	return worst
}

const costlyFleet = 2000

// oddName has a key of over 2,000 bytes, since Unicode expands its ligature eighteenfold.
func oddName(ligatures, n int) string { return fmt.Sprint(strings.Repeat("\ufdfa", ligatures), n) }

// slowCondition is near the most that is accepted, and no unit meets it.
var slowCondition = strings.ReplaceAll("L.exists(a,L.exists(b,size(string(attrs.gallons+1.0))<0))", "L", "["+strings.Repeat("1,", 69)+"1]")

func minute(m int) time.Time { return hour(0).Add(time.Duration(m) * time.Minute) }

func unitID(n int) string { return fmt.Sprint("U-", n%costlyFleet) }

func costlyUnits() (writes []client.Write) {
	for n := range costlyFleet {
		w := put(unitID(n), 44+float64(n)/1e5)
		w.PutResource.Attributes = map[string]string{"gallons": fmt.Sprint(n)}
		for a := range 8 {
			w.PutResource.Attributes[fmt.Sprint("a", a)] = strings.Repeat("x", 100)
		}
		writes = append(writes, w)
	}
	return append(writes,
		client.Write{PutIncident: &client.PutIncident{Name: "Cedar", Lat: 44, Lon: -121.31, Priority: 1}},
		client.Write{PutIncident: &client.PutIncident{Name: "Pine", Lat: 46, Lon: -121.31, Priority: 2}})
}

// costlyWrites returns writes of every sort that makes some read long. They begin at a minute, and their ids with a prefix.
func costlyWrites(prefix string, from int) (writes []client.Write) {
	add := func(w client.Write) {
		w.ID = fmt.Sprint(prefix, ":", len(writes)+1)
		writes = append(writes, w)
	}
	need := func(unit, start, minutes int) client.Need {
		return client.Need{Resource: unitID(unit), Start: minute(from + start), End: minute(from + start + minutes)}
	}
	bookOf := func(incident string, needs ...client.Need) *client.Book {
		return &client.Book{Needs: needs, For: "ana", Incident: incident, Override: "test"}
	}
	add(client.Write{Book: bookOf("Cedar", need(1, 0, 1))})
	for n := range 300 { // which is handed on
		add(client.Write{Amend: &client.Amend{Booking: prefix + ":1", For: fmt.Sprint("crew", n)}})
	}
	for n := range 250 { // one calendar of 8,000 slots
		var needs []client.Need
		for i := range booking.NeedsMax {
			needs = append(needs, need(0, 2*(n*booking.NeedsMax+i), 1))
		}
		add(client.Write{Book: bookOf([]string{"Cedar", "Pine"}[n%2], needs...)})
	}
	add(client.Write{PutLimit: &client.PutLimit{ID: "month", Kind: "tender", Hours: 100, InHours: 31 * 24}})
	for n := range 100 { // whose reasons look at that calendar
		add(client.Write{Book: &client.Book{Needs: []client.Need{need(0, 2*n+1, 1)}}})
	}
	for n := range 6 * costlyFleet { // changes, of which most are in an outage too
		b := bookOf([]string{"Cedar", "Pine"}[n/costlyFleet%2], need(2+n%(costlyFleet-2), 10*(n/(costlyFleet-2)), 5))
		b.Request = fmt.Sprint(prefix, "-", n/2)
		add(client.Write{Book: b})
	}
	for n := range 10 * costlyFleet {
		down := need(n, 10*(n/costlyFleet), 1)
		add(client.Write{OutOfService: &client.Downtime{Resource: down.Resource, Start: down.Start, End: down.End}})
	}
	for n := range 2000 { // unfilled, and more than package fold remembers
		b := bookOf(oddName(64, from+n), need(0, 0, 1))
		b.Crew, b.Request = oddName(63, from+n), oddName(20, from+n)
		add(client.Write{Book: b})
	}
	for n := range 20 {
		var steps []client.Step
		for i := range 100 {
			steps = append(steps, client.Step{Book: bookOf("Cedar", need(2+i, 200+2*n, 1))})
		}
		add(client.AllOrNone(steps...))
	}
	search := need(0, 500, 60)
	search.Resource, search.Else = "", []client.Fallback{{Kind: "tender", WithinKM: 100, Where: slowCondition}}
	add(client.Write{Book: bookOf("Cedar", search)})
	return append(writes, client.Write{ID: prefix + "-last:1", Cancel: &client.Cancel{Booking: prefix + ":400"}})
}

// A costlyRequest is what follows a route's path, or another path that the route matches.
type costlyRequest struct {
	path, query, body string
	until             string // for an event stream, a part of its last event
	refused           int    // a status that it may get, once its work is done or at a replica that lacks the data
}

// costlyRequests has the costliest for each route. The routes without any say why they do no work that grows with the data.
func costlyRequests(prefix string, from int) map[string][]costlyRequest {
	var units, ids []string
	var reports client.Positions
	for n := range client.BatchMax {
		units, ids = append(units, unitID(n)), append(ids, fmt.Sprint(prefix, ":", 1+n))
		reports.Positions = append(reports.Positions, client.Move{Resource: []string{unitID(n), oddName(40, n)}[n%2], Lat: 44, Lon: -121.31})
	}
	list := func(items []string, n int) string { return url.QueryEscape(strings.Join(items[:n], ",")) }
	all, odd := "limit=10000", url.QueryEscape(oddName(64, from))
	search := fmt.Sprintf("kind=tender&lat=44&lon=-121.31&within_km=500&start=%s&end=%s&%s", minute(from+900).Format(time.RFC3339), minute(from+960).Format(time.RFC3339), all)
	lists := []costlyRequest{{query: all}, {query: all + "&owner=ana"}, {query: all + "&incident=" + odd}, {query: all + "&crew=" + odd}}
	warned := book("", unitID(0), 0, 0)
	warned.Book.Override, warned.Book.Needs[0].Start, warned.Book.Needs[0].End = "test", minute(from+8001), minute(from+8002)
	var tried client.Batch
	for n := range client.BatchMax {
		need := client.Need{Resource: unitID(n % 2 * n), Start: minute(from + 2*n + 1), End: minute(from + 2*n + 2)}
		tried.Writes = append(tried.Writes, client.Write{Book: &client.Book{Needs: []client.Need{need}, Incident: oddName(40, n), Request: oddName(20, n)}})
	}
	plain, last := []costlyRequest{{}}, `"`+prefix+`-last:1"`
	var onlyMachines []costlyRequest // they concern voters, tokens or files, and read no view
	return map[string][]costlyRequest{
		"POST /v1/writes":       {{body: string(must(json.Marshal(warned)))}}, // what a write itself may cost is tested with the rules
		"POST /v1/writes/batch": {{body: string(must(json.Marshal(client.Batch{Writes: []client.Write{warned}})))}},
		"POST /v1/dry-run":      {{body: string(must(json.Marshal(tried)))}},
		"POST /v1/positions":    {{body: string(must(json.Marshal(reports)))}},

		"GET /v1/writes/{id}":           {{path: "/v1/writes/" + ids[600]}, {path: "/v1/writes/" + prefix + ":34660"}},
		"GET /v1/bookings/{id}":         {{path: "/v1/bookings/" + ids[420]}},
		"GET /v1/bookings/{id}/history": {{path: "/v1/bookings/office:1/history", query: all, refused: http.StatusGone}},
		"GET /v1/bookings":              append(lists, costlyRequest{query: all + "&resources=" + list(units, 1000)}, costlyRequest{query: all + "&since=0"}, costlyRequest{query: all + "&steady=true"}),
		"GET /v1/changes":               append(lists, costlyRequest{query: all + "&untold=true&apart=true"}),
		"GET /v1/unfilled":              append(lists, costlyRequest{query: "limit=1&kind=" + odd}),
		"GET /v1/offers":                {{}, {query: "incident_has=" + odd}},
		"GET /v1/warnings":              {{query: all}},
		"GET /v1/outages":               {{query: all}},
		"GET /v1/history":               {{query: all + "&since=2000-01-01T00:00:00Z"}, {query: "since=2000-01-01T00:00:00Z&after=22000&incident=" + odd}},
		"GET /v1/log":                   {{query: all + "&rows=true", refused: http.StatusGone}, {query: all + "&after=35000", refused: http.StatusGone}},
		"GET /v1/results":               {{query: all}, {query: all + "&after=35000"}},
		"GET /v1/availability":          {{query: search}, {query: search + "&where=" + url.QueryEscape(slowCondition), refused: http.StatusBadRequest}},
		"GET /v1/timeline":              {{query: "resources=" + list(units, timelineRowsMax)}},
		"GET /v1/fleet.geojson":         plain,
		"GET /v1/resources":             {{query: all}},

		"GET /v1/resources/{id}":                 {{path: "/v1/resources/u-0"}},
		"GET /v1/resources/{id}/bookings":        {{path: "/v1/resources/u-0/bookings", query: all}},
		"GET /v1/resources/{id}/service-windows": {{path: "/v1/resources/u-0/service-windows"}},
		"GET /v1/events": {
			{until: last},
			{query: "changes=true&owned=true&owner=ana", until: "event: owned"},
			{query: "changes=true&bookings=" + list(ids[301:], 1000) + "&writes=" + list(ids[301:], 1000), until: "event: changes"},
		},

		"GET /v1/holds": plain, "GET /v1/incidents": plain, "GET /v1/limits": plain, "GET /v1/revocations": plain, "GET /v1/keys": plain,
		"GET /v1/status": plain, "GET /v1/replicas": plain, "GET /v1/session": plain, "POST /v1/session/reset": plain,
		"GET /healthz": plain, "GET /metrics": plain, "GET /openapi.json": plain, "GET /v1/backup": plain, "GET /v1/carry": {{query: "after=0"}},

		"POST /v1/backup": onlyMachines, "POST /v1/carry": onlyMachines, "POST /v1/sign-in": onlyMachines, "POST /v1/sign-in-codes": onlyMachines,
		"GET /v1/upgrade": onlyMachines, "POST /v1/upgrade": onlyMachines, "GET /v1/voters": onlyMachines, "PUT /v1/voters/{name}": onlyMachines,
		"DELETE /v1/voters/{name}": onlyMachines, "POST /v1/force-election": onlyMachines, "POST /v1/handover": onlyMachines,
	}
}

// ask reads an answer to its end, or an event stream up to an event.
func (s *site) ask(rt route, r costlyRequest) {
	ctx, cancel := context.WithTimeout(s.t.Context(), 5*time.Minute)
	defer cancel()
	req := must(http.NewRequestWithContext(ctx, rt.method, s.url+cmp.Or(r.path, rt.path)+"?timeout=2m&"+r.query, strings.NewReader(r.body)))
	req.Header = http.Header{"Authorization": {"Bearer " + s.token}, lastEventParam.name: {"0"}}
	response := must(http.DefaultClient.Do(req))
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK && response.StatusCode != r.refused {
		s.t.Errorf("%s %.100s: %s", rt.path, r.query, must(io.ReadAll(response.Body)))
		return
	}
	for lines := bufio.NewReader(response.Body); r.until != ""; {
		if strings.Contains(must(lines.ReadString('\n')), r.until) {
			return
		}
	}
	must(io.Copy(io.Discard, response.Body))
}

func TestEveryRouteHasACostliestRequest(t *testing.T) {
	requests := costlyRequests("office", 0)
	for _, rt := range new(Server).documented() {
		if _, listed := requests[rt.method+" "+rt.path]; !listed {
			t.Errorf("costlyRequests lacks %s %s", rt.method, rt.path)
		}
	}
}

func TestNoRouteDoesMuchInOneTurnAtTheLock(t *testing.T) {
	long.Only(t)
	// One test of the slowest condition can't be divided, and neither can one plan's record.
	most := turnCost{work: 3 * state.TurnWork, objects: 5 * state.TurnWork}
	var turns turnWatch
	walk := func(s *site, prefix string, from int) {
		requests := costlyRequests(prefix, from)
		for _, rt := range s.server.documented() {
			for _, r := range requests[rt.method+" "+rt.path] {
				turns.take()
				s.ask(rt, r)
				worst := turns.take()
				if t.Logf("%s: %s %.40s: %+v", prefix, rt.path, r.query, worst); worst.work > most.work || worst.objects > most.objects {
					t.Errorf("%s: %s %s %.100s had a turn of %+v, and may have %+v", prefix, rt.method, rt.path, r.query, worst, most)
				}
			}
		}
	}

	c := newCluster(t)
	office := c.voter(node.Config{Watch: turns.watch})
	office.commit(slices.Concat(costlyUnits(), costlyWrites("office", 0))...)
	walk(office, "office", 0)

	const later = 100_000
	camp := c.start("camp", "camp", node.Config{Join: []string{office.peer}, Watch: turns.watch})
	must(office.At(camp.url).Result(t.Context(), "office-last:1", client.Timeout(5*time.Minute)))
	office.stop()
	for batch := range slices.Chunk(costlyWrites("camp", later), client.BatchMax) {
		must(camp.SubmitBatch(t.Context(), batch, client.Timeout(5*time.Minute)))
	}
	must(camp.Result(t.Context(), "camp-last:1", client.Timeout(5*time.Minute)))
	walk(camp, "camp", later)
}
