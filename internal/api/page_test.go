package api

import (
	"net/http"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"emberline/client"
)

func TestPageNeedsNoToken(t *testing.T) {
	s := newVoter(t)
	for _, path := range []string{"/", "/page/main.js", "/page/style.css"} {
		r := s.raw("GET "+path, "", "Authorization", "")
		r.want(t, http.StatusOK, "")
		if !strings.HasPrefix(r.Header.Get("Content-Security-Policy"), "default-src 'none'") {
			t.Errorf("%s has no strict content security policy", path)
		}
	}
}

func TestTimelineIsBounded(t *testing.T) {
	s := newVoter(t)
	writes := []client.Write{put("T-14", 44), put("T-15", 44)}
	for h := range timelineClaimsMax + 1 {
		writes = append(writes, book("", "T-14", h, h+1))
	}
	must(s.SubmitBatch(t.Context(), writes, final))

	var timeline client.Timeline
	if err := json.Unmarshal([]byte(s.raw("GET /v1/timeline?resources=T-15,T-0,T-14", "").text), &timeline); err != nil {
		t.Fatal(err)
	}
	var got [][]any
	for _, row := range timeline.Rows {
		got = append(got, []any{row.Resource.ID, len(row.Bookings), row.More})
	}
	same(t, got, [][]any{{"T-15", 0, false}, {"T-14", timelineClaimsMax, true}})

	tooMany := strings.Repeat("T-14,", timelineRowsMax) + "T-14"
	s.raw("GET /v1/timeline?resources="+tooMany, "").want(t, http.StatusBadRequest, "resources")
}
