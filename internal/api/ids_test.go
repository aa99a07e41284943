package api

import (
	"net/http"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"emberline/client"
)

func TestAWriteWithoutAnIDGetsOneThatIsFree(t *testing.T) {
	s := newVoter(t)
	const unnamed = `{"cancel":{"booking":"none"}}`
	assigned := func(writes ...string) (series, counter string) {
		t.Helper()
		r := s.raw("POST /v1/writes/batch", `{"writes":[`+strings.Join(writes, ",")+`]}`)
		var got client.Results
		if err := json.Unmarshal([]byte(r.text), &got); err != nil || len(got.Results) != len(writes) {
			t.Fatalf("the answer is %s", r.text)
		}
		series, counter, _ = strings.Cut(got.Results[0].ID, ":")
		return series, counter
	}
	taking := func(id string) string { return `{"id":"` + id + `","cancel":{"booking":"other"}}` }

	first, _ := assigned(unnamed)
	assigned(taking(first+":2"), taking(first+":3"))
	second, _ := assigned(unnamed)
	series, counter := assigned(unnamed)
	same(t, []string{series, counter}, []string{second, "2"}) // the ids are still the cheap sort
	assigned(unnamed, taking(second+":3"))

	s.raw("POST /v1/writes/batch", `{"writes":[`+unnamed+`,`+taking(first+":1")+`]}`).want(t, http.StatusConflict, "writes[1].id")
}
