package api

import (
	"testing"

	"github.com/go-json-experiment/json"

	"emberline/client"
)

func TestOutagesAreTheSlotsThatAreHit(t *testing.T) {
	s := newVoter(t)
	hit, broken := book("hit", "T-14", 2, 4), put("T-16", 44)
	broken.PutResource.InService = false
	need := hit.Book.Needs[0]
	must(s.SubmitBatch(t.Context(), []client.Write{
		put("T-14", 44), put("T-15", 44), put("T-16", 44), book("before", "T-14", 0, 2), hit, book("other", "T-15", 2, 4), book("whole", "T-16", 0, 1),
		{OutOfService: &client.Downtime{Resource: "T-14", Start: need.Start, End: need.End}}, broken,
	}, final))

	for _, limit := range []string{"1", "1000"} {
		var got []string
		for page := (client.OutagesPage{}); ; {
			text := s.raw("GET /v1/outages?limit="+limit+"&after="+page.Next, "").text
			if page = (client.OutagesPage{}); json.Unmarshal([]byte(text), &page) != nil {
				t.Fatal(text)
			}
			for _, outage := range page.Outages {
				got = append(got, outage.Resource+" "+outage.ID)
			}
			if page.Next == "" {
				break
			}
		}
		same(t, got, []string{"T-14 hit", "T-16 whole"})
	}
}
