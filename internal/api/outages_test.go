package api

import (
	"fmt"
	"net/url"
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

func TestOutagesGoOnInsideABusyUnit(t *testing.T) {
	const count = limitMax + 5
	s, writes := newVoter(t), []client.Write{put("T-14", 44)}
	for hour := range count {
		if writes = append(writes, book(fmt.Sprint("b", hour), "T-14", hour, hour+1)); len(writes) == 1000 {
			must(s.SubmitBatch(t.Context(), writes, final))
			writes = nil
		}
	}
	broken := put("T-14", 44)
	broken.ID, broken.PutResource.InService = "broken", false
	must(s.SubmitBatch(t.Context(), append(writes, broken), final))

	var got []client.Outage
	for after, more := "", true; more; {
		var page client.OutagesPage
		if text := s.raw("GET /v1/outages?after="+url.QueryEscape(after), "").text; json.Unmarshal([]byte(text), &page) != nil {
			t.Fatal(text)
		}
		got, after, more = append(got, page.Outages...), page.Next, page.Next != ""
	}
	same(t, len(got), count)
	same(t, got[len(got)-1].ID, fmt.Sprint("b", count-1))
}
