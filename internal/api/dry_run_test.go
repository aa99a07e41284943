package api

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"

	"emberline/client"
)

func TestADryRunAnswersAsTheBatchThenIs(t *testing.T) {
	s, r := newVoter(t), rand.New(rand.NewPCG(1, 2))
	s.commit(incident("Cedar", 44, 1), holding("ridge", "camp", "T-3"), client.Write{PutLimit: &client.PutLimit{ID: "day", Kind: "tender", Hours: 6, InHours: 24}},
		client.Write{OutOfService: &client.Downtime{Resource: "T-2", Start: hour(30), End: hour(50)}})
	causes := map[client.Cause]bool{}
	for range 4 {
		var books []client.Write
		for range 40 {
			from := r.IntN(200)
			w := book("", fmt.Sprint("T-", 1+r.IntN(4)*r.IntN(2)+r.IntN(2)), from, from+1+r.IntN(4), []client.Fallback{{Kind: "tender", WithinKM: 50}}[:r.IntN(2)]...)
			w.Book.Incident, w.Book.Request = []string{"Cedar", "Ceder"}[r.IntN(2)], fmt.Sprint("E-", r.IntN(200))
			books = append(books, w)
		}
		before := must(s.Status(t.Context())).Commit
		tried := must(s.DryRun(t.Context(), books))
		same(t, must(s.Status(t.Context())).Commit, before)
		for i, got := range must(s.SubmitBatch(t.Context(), books, final)) {
			same(t, []any{tried[i].Outcome, tried[i].Cause, tried[i].Slots, len(tried[i].Warnings)}, []any{got.Outcome, got.Cause, got.Slots, len(got.Warnings)})
			causes[got.Cause] = true
		}
	}
	for _, cause := range []client.Cause{"", "held", "unknown_resource", "out_of_service", client.OverLimit, client.Filled} {
		if !causes[cause] {
			t.Errorf("no book had the cause %q", cause)
		}
	}
	if refusal := s.raw("POST /v1/dry-run", `{"writes": [{"cancel": {"booking": "a:1"}}]}`); refusal.StatusCode != http.StatusBadRequest {
		t.Errorf("a cancel gets %s", refusal.text)
	}
}
