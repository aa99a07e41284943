package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"emberline/client"
	"emberline/internal/lab/traffic"
)

// pageSilence is how long the page waits for an answer.
const pageSilence = 10 * time.Second

// A pageView is what one of the page's views asks for, and how long it then pauses. These must follow VIEWS in internal/web/page/main.js.
type pageView struct {
	name  string
	pause time.Duration
	lists []pageList
}

// A pageList is read for up to so many pages.
type pageList struct {
	path  string
	pages int
}

func pageViews(world *traffic.World) []pageView {
	const all = 1000
	text := func(t time.Time) string { return t.UTC().Format(time.RFC3339) }
	day := traffic.SeasonStart.Add(24 * time.Hour)
	window, now := "from="+text(day)+"&to="+text(day.Add(24*time.Hour)), text(time.Now().Truncate(time.Minute))
	var units []string
	fleet, incident := world.Fleet(), "none"
	for _, w := range fleet[:25] {
		units = append(units, w.PutResource.ID)
	}
	if rules := world.Rules(); len(rules) > 0 {
		incident = url.QueryEscape(rules[0].PutIncident.Name)
	}
	near := fleet[len(fleet)-1].PutResource
	timeline := pageList{"/v1/timeline?" + window + "&resources=" + url.QueryEscape(strings.Join(units, ",")), 1}
	handover := "/v1/history?limit=200&since=" + text(time.Now().Add(-12*time.Hour))
	return []pageView{
		{"none", time.Second, nil},
		{"bookings", time.Second, []pageList{{"/v1/bookings?mine=true&limit=20&from=" + now, 1}, {"/v1/changes?mine=true&limit=10000", 1}}},
		{"nearby", 3 * time.Second, []pageList{{fmt.Sprintf("/v1/availability?kind=%s&lat=%g&lon=%g&within_km=100&limit=201&start=%s&end=%s",
			near.Kind, near.Lat, near.Lon, text(day), text(day.Add(12*time.Hour))), 1}}},
		{"board", 3 * time.Second, []pageList{{"/v1/bookings?steady=true&limit=10000&" + window, all}, timeline, {"/v1/warnings?limit=50&" + window, 1}}},
		{"unfilled", 5 * time.Second, []pageList{{"/v1/offers?within_km=100&most=2000", 1}, {"/v1/unfilled?limit=50", 1}}},
		{"unseen", 5 * time.Second, []pageList{{"/v1/changes?untold=true&limit=2000", 1}}},
		{"handover", 5 * time.Second, []pageList{{handover, 1}}},
		// The bench's history was all committed within the shift, so a filtered handover is asked only for what follows it.
		{"handover-of-none", 5 * time.Second, []pageList{{handover + "&incident=none&after=HEAD", all}}},
		{"holds", 3 * time.Second, []pageList{{"/v1/holds?limit=10000", all}}},
		{"incidents", 10 * time.Second, []pageList{{"/v1/incidents", 1}, {"/v1/warnings?limit=50&kind=too_far", 1}}},
		{"limits", 10 * time.Second, []pageList{{"/v1/limits", 1}, {"/v1/warnings?limit=50&kind=over_limit", 1}}},
		{"sheet", 5 * time.Second, []pageList{
			{"/v1/bookings?limit=10000&incident=" + incident + "&" + window, all}, {"/v1/changes?limit=10000&incident=" + incident + "&" + window, all},
			{"/v1/outages?limit=10000&" + window, all}, {"/v1/status", 1},
		}},
		{"sites", 2 * time.Second, []pageList{{"/v1/status", 1}, {"/v1/replicas", 1}}},
	}
}

// keepOpen has some readers open the page on a view at once. It returns a timing for each time that one of them has been shown it, or has given up.
func (h *harness) keepOpen(ctx context.Context, r *replica, view pageView, readers int, duration time.Duration) (shown timings, failure error) {
	status, err := r.api.Status(ctx)
	if err != nil {
		return nil, err
	}
	open, end := context.WithTimeout(ctx, duration)
	defer end()
	owner := "dispatcher" // who has no bookings
	if view.name == "bookings" {
		owner = "" // the harness's own name, which has them all
	}
	var mu sync.Mutex
	var tasks sync.WaitGroup
	for i := 0; i < readers && len(view.lists) > 0; i++ {
		tasks.Go(func() {
			for range h.newSession(r.URL).Events(open, client.Follow{Changes: &client.Filter{Owner: owner, Mine: true}, Owned: true, Status: true}) {
			}
		})
		tasks.Go(func() {
			for lists := append([]pageList{{"/v1/resources?bare=true&limit=10000", 1}}, view.lists...); open.Err() == nil; lists = view.lists {
				t := timing{kind: read, due: h.now()}
				var err error
				for n := 0; n < len(lists) && err == nil; n++ {
					err = h.readList(ctx, r, strings.Replace(lists[n].path, "HEAD", fmt.Sprint(status.Commit), 1), lists[n].pages)
				}
				mu.Lock()
				if t.done, t.missed = h.now(), err != nil; err != nil && !errors.Is(err, context.DeadlineExceeded) && err != errUnavailable {
					failure = err
				}
				shown = append(shown, t)
				mu.Unlock()
				_ = sleep(open, view.pause)
			}
		})
	}
	<-open.Done()
	tasks.Wait()
	return shown, failure
}

var errUnavailable = errors.New("the replica can't answer now")

// readList gives up on a page as the web page does.
func (h *harness) readList(ctx context.Context, r *replica, path string, pages int) error {
	for next := ""; pages > 0; pages-- {
		body, err := h.readPage(ctx, r.URL+path+next)
		var page struct {
			Next jsontext.Value `json:"next"`
		}
		if err != nil || pages == 1 {
			return err
		} else if err := json.Unmarshal(body, &page); err != nil || page.Next == nil {
			return err
		}
		next = "&next=" + url.QueryEscape(strings.Trim(string(page.Next), `"`))
	}
	return nil
}

func (h *harness) readPage(ctx context.Context, address string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, pageSilence)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+h.token)
	response, err := h.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	switch {
	case response.StatusCode == http.StatusServiceUnavailable:
		return nil, errUnavailable
	case response.StatusCode != http.StatusOK:
		return nil, fmt.Errorf("%s has answered %s: %s", address, response.Status, body)
	}
	return body, err
}
