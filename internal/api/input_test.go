package api

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/go-json-experiment/json"

	"emberline/client"
	"emberline/internal/booking"
	"emberline/internal/schema"
)

const (
	goodWindow = `"start": "2099-08-03T14:00:00Z", "end": "2099-08-03T18:00:00Z"`
	goodWrite  = `{"cancel": {"booking": "a:1"}}`
)

func withNeed(fields string) string {
	return `{"book": {"needs": [{"resource": "T-1", ` + fields + `}]}}`
}

func withStart(start string) string {
	return withNeed(`"start": "` + start + `", "end": "2099-08-03T18:00:00Z"`)
}

func withElse(list string) string { return withNeed(goodWindow + `, "else": [` + list + `]`) }

var badWrites = []struct {
	body   string
	status int
	field  string
}{
	{`nonsense`, 400, "body"},
	{`[]`, 400, "body"},
	{`null`, 400, "body"},
	{`{}`, 400, "body"},
	{`{"cancel": {"booking": "a:1"}, "book": {}}`, 400, "body"},
	{`{"cancel": {"booking": "a:1", "booking": "a:2"}}`, 400, "cancel.booking"},
	{`{"cancel": {"booking": "` + "\xff" + `"}}`, 400, "cancel.booking"},
	{`{"cancel": {}}`, 400, "cancel.booking"},
	{`{"Cancel": {"booking": "a:1"}}`, 400, "Cancel"},
	{`{"id": 7}`, 400, "id"},
	{`{"id": "a b", "cancel": {"booking": "a:1"}}`, 400, "id"},
	{`{"id": "` + strings.Repeat("a", 129) + `", "cancel": {"booking": "a:1"}}`, 400, "id"},
	{`{"book": {"needs": []}}`, 400, "book.needs"},
	{`{"amend": {"booking": "a:1"}}`, 400, "amend.needs"},
	{`{"book": {"note": "` + strings.Repeat("x", valueBytesMax+ticketBytesMax) + `"}}`, 413, "book.note"},
	{`{"book": {"note": "` + strings.Repeat("x", valueBytesMax) + `"}}`, 413, "body"},
	{`{"put_resource": {"id": "T-1", "kind": "tender", "lon": 0}}`, 400, "put_resource.lat"},
	{`{"put_resource": {"id": "T-1", "kind": "tender", "lat": 0, "lon": 181}}`, 400, "put_resource.lon"},
	{`{"put_resource": {"id": "T-1", "lat": 0, "lon": 0}}`, 400, "put_resource.kind"},
	{`{"put_resource": {"id": "T-1", "colour": "red"}}`, 400, "put_resource.colour"},
	{withNeed(goodWindow + `, "until": 1`), 400, "book.needs[0].until"},
	{withNeed(`"start": "2099-08-03T14:00:00Z"`), 400, "book.needs[0].end"},
	{withNeed(`"start": "2099-08-03T14:00:00Z", "end": "9999-12-31T23:59:00-23:00"`), 400, "book.needs[0].end"},
	{`{"amend": {"booking": "hq:1", "for": "Engine 41"}}`, 400, "amend.for"},
	{`{"book": {"for": "e41 ", "needs": [{"resource": "T-1", ` + goodWindow + `}]}}`, 400, "book.for"},
	{withStart("2099-08-03T18:00:00Z"), 400, "book.needs[0].end"},
	{withStart("2099-08-03T14:00:30Z"), 400, "book.needs[0].start"},
	{withStart("2099-08-03T14:00:00.5Z"), 400, "book.needs[0].start"},
	{withStart("1969-08-03T14:00:00Z"), 400, "book.needs[0].start"},
	{withStart("tomorrow"), 400, "book.needs[0].start"},
	{withElse(`{"kind": "tender", "within_km": 1e9}`), 400, "book.needs[0].else[0].within_km"},
	{withElse(`{"kind": "tender", "within_km": 1e999}`), 400, "book.needs[0].else[0].within_km"},
	{withElse(`{"kind": "tender", "within_km": -1}`), 400, "book.needs[0].else[0].within_km"},
	{withElse(`{"kind": "tender", "within_km": null}`), 400, "book.needs[0].else[0].within_km"},
	{withElse(`{"kind": "tender", "within_km": 5, "near": {"lat": null, "lon": 1}}`), 400, "book.needs[0].else[0].near.lat"},
	{withElse(`{"kind": "tender"}`), 400, "book.needs[0].else[0].within_km"},
	{withElse(`{"kind": "tender", "within_km": 5, "near": {"lat": 44}}`), 400, "book.needs[0].else[0].near.lon"},
	{withElse(`{"kind": "tender", "within_km": 5, "where": "1 +"}`), 400, "book.needs[0].else[0].where"},
	{withElse(`{"shift_minutes": 1.5}`), 400, "book.needs[0].else[0].shift_minutes"},
	{withElse(`{"shift_minutes": 4294967356}`), 400, "book.needs[0].else[0].shift_minutes"},
	{withElse(strings.Repeat(`{"resource": "T-2"},`, 5000) + `{"resource": "T-2"}`), 400, "book.needs[0].else"},
}

func TestBadWritesNameTheFieldAndStoreNothing(t *testing.T) {
	s := newVoter(t)
	for _, bad := range badWrites {
		s.raw("POST /v1/writes", bad.body).want(t, bad.status, bad.field)
		inBatch := strings.TrimSuffix("writes[1]."+bad.field, ".body")
		s.raw("POST /v1/writes/batch", `{"writes": [`+goodWrite+`,`+bad.body+`]}`).want(t, bad.status, inBatch)
	}
	s.raw("POST /v1/writes/batch?retry=maybe", `{"writes": []}`).want(t, 400, "retry")
	for body, field := range map[string]string{"": "body", goodWrite + goodWrite: "body", goodWrite + "x": "body", `{"cancel": {`: "cancel"} {
		s.raw("POST /v1/writes", body).want(t, 400, field)
	}
	for body, field := range map[string]string{
		``: "body", `[]`: "writes", `{}`: "writes", `{"writes": null}`: "writes", `{"write": []}`: "write",
		`{"writes": [` + goodWrite + `], "more": 1}`: "more", `{"writes": [` + goodWrite: "writes",
	} {
		s.raw("POST /v1/writes/batch", body).want(t, 400, field)
	}
	tooMany := `{"writes": [` + strings.Repeat(goodWrite+",", client.BatchMax) + goodWrite + `]}`
	s.raw("POST /v1/writes/batch", tooMany).want(t, 413, "writes")
	s.raw("POST /v1/writes?timeout=soon", goodWrite).want(t, 400, "timeout")

	if st := must(s.Status(t.Context())); st.Commit != 3 || st.Tentative != 0 {
		t.Errorf("something was stored: %+v", st)
	}
}

func TestBadParameters(t *testing.T) {
	s := newVoter(t)
	for _, page := range []string{"http://a%5Bb/", "http://%5B::.%5D/", "https://user@example.org/"} {
		s.raw("POST /v1/sign-in-codes?page="+page, "").want(t, 400, "page")
	}
	search := func(from, to string) string {
		const good = "availability?kind=tender&lat=44&lon=-121&within_km=5&start=2099-08-03T14:00:00Z&end=2099-08-03T18:00:00Z"
		return strings.Replace(good, from, to, 1)
	}
	for path, field := range map[string]string{
		"resources?view=final": "view", "resources?limit=0": "limit", "resources?limit=-1": "limit",
		"resources?timeout=-1s": "timeout", "resources?view=%zz": "query", "writes/a:1?wait=ever": "wait",
		"log?after=-1": "after", "log?after=18446744073709551615": "after", "results?next=x": "after",
		"resources/T-1/bookings?from=noon": "from", "resources/T-1/bookings?after=x": "after",
		search("kind=tender", ""): "kind", search("lat=44", "lat=NaN"): "lat", search("lon=-121", ""): "lon",
		search("km=5", "km=Inf"): "within_km", search("T18", "T13"): "end", search("14:00:00", "14:00:01"): "start",
	} {
		s.raw("GET /v1/"+path, "").want(t, 400, field)
	}
	s.raw("GET /v1/events", "", "Last-Event-ID", "x").want(t, 400, "Last-Event-ID")
	s.raw("GET /v1/resources/%ff", "").want(t, 404, "id")
	s.raw("GET /v2/status", "").want(t, 404, "path")
	s.raw("GET //v1/status", "").want(t, 404, "path")
	s.raw("DELETE /v1/writes", "").want(t, 405, "method")
}

func TestSlowConnectionsAreDropped(t *testing.T) {
	t.Parallel()
	s := newVoter(t)
	conn := must(net.Dial("tcp", strings.TrimPrefix(s.url, "http://")))
	defer conn.Close()
	must(io.WriteString(conn, "POST /v1/writes HTTP/1.1\r\nHost: replica\r\n"))
	s.raw("POST /v1/writes", goodWrite).want(t, 200, "")
	defer time.AfterFunc(3*headerTimeout, func() { conn.Close() }).Stop()
	if _, err := io.ReadAll(conn); errors.Is(err, net.ErrClosed) {
		t.Error("the replica kept a connection that never finished its headers")
	}

	stalled := io.MultiReader(strings.NewReader(`{"cancel"`), iotest.ErrReader(os.ErrDeadlineExceeded))
	if p, ok := newBody(stalled).only(new(client.Write)).(*client.Problem); !ok || p.Status != 408 {
		t.Errorf("a body that stalls: %v", p)
	}
}

// Whatever is accepted must come back from the log as a write that is accepted alike.
func FuzzBody(f *testing.F) {
	f.Add([]byte(goodWrite))
	f.Add([]byte(`{"put_resource": {"id": "T-1", "kind": "tender", "lat": 44.06, "lon": -121.31, "tags": ["a"]}}`))
	f.Add([]byte(`{"writes": [` + withElse(`{"kind": "t", "within_km": 5, "near": {"lat": 1, "lon": 2}, "shift_minutes": 9}`) + `]}`))
	for _, bad := range badWrites {
		f.Add([]byte(bad.body[:min(len(bad.body), 512)]))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		check := func(w *client.Write) *client.Problem {
			request, p := requestOf(w, schema.Author{})
			if p != nil {
				return p
			}
			var stored booking.Request
			if err := stored.Decode(request.Encode()); err != nil {
				t.Fatal(err)
			}
			var logged client.Write
			if err := newBody(bytes.NewReader(must(json.Marshal(writeOf(w.ID, &stored))))).only(&logged); err != nil {
				t.Fatal(err)
			}
			if again, p := requestOf(&logged, schema.Author{}); p != nil || again.Encode() != request.Encode() {
				t.Fatalf("%+v came back as %+v, %v", request, again, p)
			}
			return nil
		}
		var w client.Write
		single := newBody(bytes.NewReader(data)).only(&w)
		if single == nil {
			check(&w)
		}
		for _, err := range []error{single, newBody(bytes.NewReader(data)).batch(check)} {
			if p, ok := err.(*client.Problem); err != nil && (!ok || p.Status/100 != 4 || p.Field == "") {
				t.Fatalf("not a 4xx that names a field: %v", err)
			}
		}
	})
}

func TestATicketDoesNotCountTowardTheSizeOfAWrite(t *testing.T) {
	write := func(size int, ticket string) error {
		const empty = `{"book":{"note":""}}`
		text := `{"book":{"note":"` + strings.Repeat("x", size-len(empty)) + `"}` + ticket + `}`
		return newBody(strings.NewReader(text)).only(new(client.Write))
	}
	for _, ticket := range []string{"", `, "ticket": "` + strings.Repeat("T", 48<<10) + `"`} {
		same(t, write(valueBytesMax, ticket), nil)
		if p, ok := write(valueBytesMax+100, ticket).(*client.Problem); !ok || p.Status != 413 {
			t.Errorf("a larger write gets %v", p)
		}
	}
}
