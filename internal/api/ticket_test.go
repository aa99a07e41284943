package api

import (
	"encoding/binary"
	"math"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"emberline/client"
	"emberline/internal/booking"
	"emberline/internal/node"
	"emberline/internal/replica"
	"emberline/internal/schema"
	"emberline/internal/state"
)

const (
	aRelease = `{"id": "a:1", "release": {"booking": "a:0"}}`
	aSearch  = `"book": {"needs": [{"resource": "T-1", "start": "2099-08-03T08:00:00Z", "end": "2099-08-03T09:00:00Z", "else": [{"kind": "tender", "within_km": 5}]}]}`
)

// madeUp are writes with tickets that no replica gives, less their first 7 bytes: a minute after the year 9999, and a resource that is no UTF-8.
var madeUp = func() [][2]string {
	late := string(schema.AppendAttribute(nil, 132, string(binary.AppendUvarint(nil, math.MaxUint32))+"\x00\x00"))
	garbled := string(schema.AppendAttribute(nil, 129, "\x00\x01\x01\xff"))
	ofStep := func(shown string) string {
		return string(schema.AppendAttribute(nil, 150, string(schema.AppendText(nil, shown))))
	}
	return [][2]string{
		{aRelease, "\x00" + late},
		{`{"id": "a:1", ` + aSearch + `}`, "\x00" + garbled},
		{`{"id": "a:1", "plan": [{"do": [{"id": "a:2", "release": {"booking": "a:0"}}]}]}`, "\x00" + ofStep(late)},
		{`{"id": "a:1", "plan": [{"do": [{"id": "a:2", ` + aSearch + `}]}]}`, "\x00" + ofStep(garbled)},
	}
}()

// Whatever write and ticket are accepted can be logged, shown and read back. That covers plans and marks too.
func FuzzWhatIsAcceptedCanBeShown(f *testing.F) {
	for _, seed := range madeUp {
		f.Add(seed[0], seed[1])
		f.Add(seed[0], "\x00")
	}
	f.Add(`{"id": "a:1", "seen": {"marks": ["`+opaque.EncodeToString([]byte("\x03a:1\x07\x00\x00\x00\x01\x01A\x3c\x3c\x00"))+`"]}}`, "")
	f.Fuzz(func(t *testing.T, body, ticket string) {
		var w client.Write
		if json.Unmarshal([]byte(body), &w) != nil || w.ID == "" {
			return
		}
		r, p := requestOf(&w, schema.Author{Name: "ana", Rights: schema.Admin})
		if p != nil {
			return
		}
		r.Accepted = 1 << 30
		tables := state.New()
		if genuine := r.Ticket(tables, w.ID); genuine != "" {
			r.UseTicket(tables, w.ID, genuine[:7]+booking.Ticket(ticket))
		}
		showAndReadBack(t, w.ID, r)
	})
}

func showAndReadBack(t *testing.T, id string, r *booking.Request) {
	t.Helper()
	record := replica.Record{Request: new(booking.Request)}
	record.ID = id
	if err := record.Request.Decode(r.Encode()); err != nil || booking.Check(r.Encode()) != nil {
		t.Fatalf("%+v can't be logged: %v", r, err)
	}
	var entry client.Entry
	if shown, err := json.Marshal(EntryOf(&record, true)); err != nil || json.Unmarshal(shown, &entry) != nil {
		t.Fatalf("%+v can't be shown: %v", r, err)
	}
	if again, err := RequestOf(entry); err != nil || again.Hash() != r.Hash() {
		t.Fatalf("%+v is read back as %+v: %v", r, again, err)
	}
}

func TestALogWithAnAlteredTicketCanBeRead(t *testing.T) {
	r := &booking.Request{Op: booking.Release, Booking: "a:0", By: schema.Author{Name: "ana", Rights: schema.Crew}}
	r.Accepted, r.Shown.At = 1<<30, math.MaxUint32
	showAndReadBack(t, "a:1", r)
	if tables := state.New(); r.UseTicket(tables, "a:1", r.Ticket(tables, "a:1")) {
		t.Error("its ticket is still accepted")
	}
}

func TestAnAnswerThatCannotBeEncodedIsAnError(t *testing.T) {
	s, w := newVoter(t).server, httptest.NewRecorder()
	s.respond(&call{w: w, budget: new(node.Budget), r: httptest.NewRequest(http.MethodGet, "/v1/log", nil)}, time.Date(10_000, 1, 1, 0, 0, 0, 0, time.UTC), nil)
	same(t, w.Code, http.StatusServiceUnavailable)
}
