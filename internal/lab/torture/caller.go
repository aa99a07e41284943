package torture

import (
	"bytes"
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
	// answerWait outlasts every pause, so that a replica wakes to requests that somebody still waits for.
	answerWait     = 15 * time.Second
	answerBytesMax = 64 << 20
)

// A line sends requests to replicas. It speaks plain HTTP, because the client package would retry
// and hide what the record is there to show.
type line struct {
	http   *http.Client
	token  string
	record *history.Recorder
}

func newLine(token string, record *history.Recorder, clients int) *line {
	// Idle connections are dropped here well before a replica would, which could lose a request in between.
	transport := &http.Transport{MaxIdleConnsPerHost: clients, IdleConnTimeout: 10 * time.Second}
	return &line{http: &http.Client{Transport: transport, Timeout: answerWait}, token: token, record: record}
}

type answer struct {
	code   int
	header http.Header
	body   []byte
}

// exchange sends one request, once. A nil body sends none.
func (l *line) exchange(ctx context.Context, method, url, session string, body any) (answer, error) {
	var payload bytes.Buffer
	if body != nil {
		if err := json.NewEncoder(&payload).Encode(body); err != nil {
			return answer{}, err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, url, &payload)
	if err != nil {
		return answer{}, err
	}
	request.Header.Set("Authorization", "Bearer "+l.token)
	request.Header.Set("Content-Type", "application/json")
	if session != "" {
		request.Header.Set(sessionHeader, session)
	}
	response, err := l.http.Do(request)
	if err != nil {
		return answer{}, err
	}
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
	number  int
	session string
}

// do sends op with the extra parameters in query, fills in its answer and records it.
func (c *caller) do(ctx context.Context, to cluster.Replica, op *history.Op, query url.Values) *history.Op {
	op.Client, op.Replica, op.Call = c.number, to.Name, c.record.Now()
	method, path, body := route(op, query)
	a, err := c.exchange(ctx, method, to.URL+path+"?"+query.Encode(), c.session, body)
	if err != nil {
		op.Problem = err.Error()
	} else {
		c.take(op, a)
	}
	c.record.Add(history.Event{Op: op})
	return op
}

func route(op *history.Op, query url.Values) (method, path string, body any) {
	if op.CommittedView {
		query.Set("view", history.Committed)
	}
	if op.Waited {
		query.Set("wait", history.Committed)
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
	case history.ReadCalendar:
		query.Set("from", op.Window.Start.String())
		query.Set("to", op.Window.End.String())
		return http.MethodGet, "/v1/resources/" + key + "/bookings", nil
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

func (c *caller) take(op *history.Op, a answer) {
	op.Code = a.code
	if session := a.header.Get(sessionHeader); session != "" {
		c.session = session
	} else {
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
	case op.Kind == history.ReadStatus:
		op.Status = new(history.Status)
		return json.Unmarshal(body, op.Status)
	}
	var p page
	err := json.Unmarshal(body, &p)
	op.Results, op.Holds, op.Entries = p.Results, p.Bookings, p.Entries
	op.Paged = op.Kind == history.ReadCalendar && p.Next != nil
	return err
}
