package audit

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"emberline/client"
)

// auditOf audits a replica that has the log of clash, and shows these bookings.
func auditOf(t *testing.T, bookings []client.Booking) Report {
	replica := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(client.ReleaseHeader, "test")
		var active client.BookingsPage
		answers := map[string]any{"/v1/status": client.Status{}, "/v1/log": client.LogPage{Entries: clash()}, "/v1/bookings": &active}
		for _, b := range bookings {
			if answers["/v1/bookings/"+b.ID] = b; b.Status == client.Active {
				active.Bookings = append(active.Bookings, b)
			}
		}
		if answers[r.URL.Path] == nil {
			w.WriteHeader(http.StatusNotFound)
		}
		_ = json.NewEncoder(w).Encode(answers[r.URL.Path])
	}))
	defer replica.Close()
	report, err := Run(t.Context(), client.New(client.Config{URLs: []string{replica.URL}}), uint64(len(clash())), func() {})
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestARightAnswerWithAWrongEffectIsFound(t *testing.T) {
	log := clash()
	active := func(id, version string, slots []client.Slot) client.Booking {
		return client.Booking{ID: id, Version: version, Owner: "desk", Status: client.Active, Slots: slots}
	}
	cancelled := func(id, version string) client.Booking {
		return client.Booking{ID: id, Version: version, Owner: "desk", Status: client.Cancelled}
	}
	first, second := cancelled("a:1", "a:2"), active("b:1", "b:1", log[3].Result.Slots)
	for name, c := range map[string]struct {
		bookings []client.Booking
		blamed   string
	}{
		"nothing is wrong":            {[]client.Booking{first, second}, ""},
		"a later cancel":              {[]client.Booking{first, cancelled("b:1", "later")}, ""},
		"a later amend":               {[]client.Booking{first, active("b:1", "later", log[2].Result.Slots)}, ""},
		"a cancel that frees nothing": {[]client.Booking{active("a:1", "a:1", log[2].Result.Slots), second}, "a:1"},
		"a cancel of another booking": {[]client.Booking{first, cancelled("b:1", "a:2")}, "b:1"},
		"a booking of another slot":   {[]client.Booking{first, active("b:1", "b:1", log[2].Result.Slots)}, "b:1"},
		"a book that books nothing":   {[]client.Booking{first}, "b:1"},
	} {
		if got := auditOf(t, c.bookings).Mismatch; (got == "") != (c.blamed == "") || !strings.Contains(got, c.blamed) {
			t.Errorf("%s: the mismatch is %q", name, got)
		}
	}
}
