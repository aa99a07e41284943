package torture

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/lab/history"
)

const (
	sessionHeader = "Emberline-Session"
	staleHeader   = "Emberline-Stale"
	// answerWait outlasts every pause, so that a replica wakes to requests that somebody still waits for.
	answerWait     = 15 * time.Second
	answerBytesMax = 64 << 20
	// unusedWait is the timeout of a write that doesn't wait for its commit. It is long, to show up a replica that uses it.
	unusedWait = "5s"
)

// A line sends requests to replicas. It speaks plain HTTP, because the client package would retry
// and hide what the record is there to show.
type line struct {
	http   *http.Client
	token  string
	author string // the name in token, if it is known
	record *history.Recorder
}

func newLine(token string, record *history.Recorder, clients int) *line {
	// Idle connections are dropped here well before a replica would, which could lose a request in between.
	// A replica gives one that has never been used only 10 s.
	transport := &http.Transport{MaxIdleConnsPerHost: clients, IdleConnTimeout: 5 * time.Second}
	return &line{http: &http.Client{Transport: transport, Timeout: answerWait}, token: token, record: record}
}

type answer struct {
	code   int
	header http.Header
	body   []byte
}

// request makes a request. A nil body sends none.
func (l *line) request(ctx context.Context, method, url, session string, body any) (*http.Request, error) {
	var payload bytes.Buffer
	if body != nil {
		if err := json.NewEncoder(&payload).Encode(body); err != nil {
			return nil, err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, url, &payload)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+l.token)
	request.Header.Set("Content-Type", "application/json")
	if session != "" {
		request.Header.Set(sessionHeader, session)
	}
	return request, nil
}

// exchange sends one request, once.
func (l *line) exchange(ctx context.Context, method, url, session string, body any) (answer, error) {
	request, err := l.request(ctx, method, url, session, body)
	if err != nil {
		return answer{}, err
	}
	response, err := l.http.Do(request)
	if err != nil {
		return answer{}, err
	}
	return readAnswer(response)
}

func readAnswer(response *http.Response) (answer, error) {
	defer response.Body.Close()
	text, err := io.ReadAll(io.LimitReader(response.Body, answerBytesMax))
	return answer{response.StatusCode, response.Header, text}, err
}

// get reads a route without a session, and off the record.
func (l *line) get(ctx context.Context, url string, into any) error {
	a, err := l.exchange(ctx, http.MethodGet, url, "", nil)
	if err != nil {
		return err
	}
	if a.code != http.StatusOK {
		return fmt.Errorf("GET %s: %d %s", url, a.code, a.body)
	}
	return json.Unmarshal(a.body, into)
}

// A caller is one session. All that it sends and gets back goes on the record.
type caller struct {
	*line
	number   int
	session  string
	name     string // begins the ids of its writes
	counter  int
	listener *listener // nil unless it follows the events of its writes
}

// ownIDs has the caller's ids say whose they are, since no others are covered. It returns their CLIENT.
func (c *caller) ownIDs() string {
	if c.author != "" {
		c.name += ".by=" + c.author
	}
	return c.name
}

// newID returns an id that no other write has.
func (c *caller) newID() string {
	c.counter++
	return fmt.Sprintf("%s:n%d", c.name, c.counter)
}

// do sends op with the extra parameters in query, fills in its answer and records it.
func (c *caller) do(ctx context.Context, to cluster.Replica, op *history.Op, query url.Values) *history.Op {
	op.Client, op.Replica, op.Call = c.number, to.Name, c.record.Now()
	method, path, body := route(op, query)
	if op.Kind == history.Submit {
		op.Author = c.author
	}
	var session string
	if !op.Aside {
		session, op.Seen, op.SeenEarly = c.listener.extend(c.session)
	}
	a, err := c.exchange(ctx, method, to.URL+path+"?"+query.Encode(), session, body)
	if err != nil {
		op.Problem = err.Error()
	} else {
		take(op, a)
	}
	c.record.Add(history.Event{Op: op})
	if !op.Aside && err == nil {
		c.session = cmp.Or(a.header.Get(sessionHeader), c.session)
		c.listener.follow(op, c.session)
	}
	return op
}

// write sends writes, and waits for nothing but their acknowledgement.
func (c *caller) write(ctx context.Context, to cluster.Replica, writes ...client.Write) *history.Op {
	return c.do(ctx, to, &history.Op{Kind: history.Submit, Writes: writes}, url.Values{"timeout": {unusedWait}})
}

func route(op *history.Op, query url.Values) (method, path string, body any) {
	if op.CommittedView {
		query.Set("view", history.Committed)
	}
	if op.Waited {
		query.Set("wait", history.Committed)
	}
	if op.StaleOK {
		query.Set("stale", "ok")
	}
	if op.Urgent {
		query.Set("urgent", "true")
	}
	key := url.PathEscape(op.Key)
	switch op.Kind {
	case history.Submit:
		if len(op.Writes) == 1 {
			return http.MethodPost, "/v1/writes", op.Writes[0]
		}
		return http.MethodPost, "/v1/writes/batch", client.Batch{Writes: op.Writes}
	case history.ReadResult:
		return http.MethodGet, "/v1/writes/" + key, nil
	case history.ReadBooking:
		return http.MethodGet, "/v1/bookings/" + key, nil
	case history.ReadResource:
		return http.MethodGet, "/v1/resources/" + key, nil
	case history.Listen:
		query.Set("client", op.Key)
		query.Set("ahead", "true")
		return http.MethodGet, "/v1/events", nil
	case history.ReadCalendar:
		query.Set("from", op.Window.Start.String())
		query.Set("to", op.Window.End.String())
		return http.MethodGet, "/v1/resources/" + key + "/bookings", nil
	case history.ReadChanges:
		if op.Key != "" {
			query.Set("owner", op.Key)
		}
		if op.Cursor != "" {
			query.Set("after", op.Cursor)
		}
		return http.MethodGet, "/v1/changes", nil
	case history.ReadLog:
		query.Set("after", fmt.Sprint(op.After))
		return http.MethodGet, op.Key, nil
	case history.ReadStatus:
		return http.MethodGet, "/v1/status", nil
	case history.ResetSession:
		return http.MethodPost, "/v1/session/reset", nil
	}
	panic(fmt.Sprintf("no route for %q", op.Kind))
}

// take fills in op's answer.
func take(op *history.Op, a answer) {
	op.Code, op.Stale = a.code, a.header.Get(staleHeader) == "true"
	if a.header.Get(sessionHeader) == "" {
		op.Malformed = "no " + sessionHeader + " header"
	}
	if a.code == http.StatusServiceUnavailable && a.header.Get("Retry-After") == "" {
		op.Malformed = "503 without Retry-After"
	}
	if a.code != http.StatusOK {
		var problem client.Problem
		if err := json.Unmarshal(a.body, &problem); err != nil || problem.Status != a.code {
			op.Malformed = fmt.Sprintf("%.200q is no problem document", a.body)
		}
		op.Problem = problem.Detail
	} else if err := decode(op, a.body); err != nil {
		op.Malformed = fmt.Sprintf("%v in %.200q", err, a.body)
	}
}

// A page holds the list of whichever route answered.
type page struct {
	Results  []history.Result `json:"results"`
	Bookings []history.Hold   `json:"bookings"`
	Entries  []history.Entry  `json:"entries"`
	Changes  []history.Change `json:"changes"`
	Next     any              `json:"next"`
}

func decode(op *history.Op, body []byte) error {
	switch {
	case op.Kind == history.ReadResult || len(op.Writes) == 1:
		op.Results = make([]history.Result, 1)
		return json.Unmarshal(body, &op.Results[0])
	case op.Kind == history.ReadBooking:
		op.Booking = new(history.Booking)
		return json.Unmarshal(body, op.Booking)
	case op.Kind == history.ReadResource:
		op.Resource = new(client.Listing)
		return json.Unmarshal(body, op.Resource)
	case op.Kind == history.Listen:
		return nil // the events are recorded one by one
	case op.Kind == history.ReadStatus:
		op.Status = new(history.Status)
		return json.Unmarshal(body, op.Status)
	}
	var p page
	err := json.Unmarshal(body, &p)
	op.Results, op.Holds, op.Entries = p.Results, p.Bookings, p.Entries
	if op.Kind == history.ReadChanges {
		op.Changes = p.Changes
		op.Next, _ = p.Next.(string)
	}
	op.Paged = op.Kind == history.ReadCalendar && p.Next != nil
	return err
}
