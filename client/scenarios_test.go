package client_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"emberline/client"
)

type scenario struct {
	Name, Session, Ends string
	Tokens              [2]int
	Calls               []scriptedCall
}

type scriptedCall struct {
	Submit                    client.Write
	Batch, Together           []client.Write
	Read, Result, Gives, Ends string
	Report, Reset, Events     bool
	Wait, Pause               int
	Exchanges                 []exchange
}

type exchange struct {
	Sent, Token, Stream string
	Status, Takes       int
	Body                jsontext.Value
	Abort               bool
	During              *client.Write
}

// A script stands for the replicas in one call of a scenario. Requests beyond its exchanges are lost.
type script struct {
	client *client.Client
	abort  func()

	mu        sync.Mutex
	exchanges []exchange
	sent      []string
}

var routeWords = map[string]string{"/v1/session/reset": "reset", "/v1/positions": "report", "/v1/events": "events", "/v1/resources": "look"}

func describe(r *http.Request) (string, error) {
	var body struct {
		client.Write
		client.Batch
	}
	if r.Header.Get("Content-Type") == "application/json" {
		if err := json.UnmarshalRead(r.Body, &body); err != nil {
			return "", err
		}
	}
	words := []string{r.URL.Host, "[" + r.Header.Get(client.SessionHeader) + "]", routeWords[r.URL.Path]}
	if r.FormValue("retry") != "" {
		words = append(words, "retry")
	}
	if tokens := r.FormValue("tokens"); tokens != "" {
		words = append(words, fmt.Sprint("join=", strings.Count(tokens, ",")+1))
	}
	for word, name := range map[string]string{"wait=": "timeout", "waited=": "waited"} {
		if d, err := time.ParseDuration(r.FormValue(name)); err == nil {
			words = append(words, fmt.Sprint(word, d.Round(10*time.Second).Seconds()))
		}
	}
	if after := r.Header.Get("Last-Event-ID"); after != "" {
		words = append(words, "after="+after)
	}
	for _, w := range append(body.Writes, body.Write) {
		if words = append(words, strings.TrimSuffix(w.ID+"+"+w.Ticket, "+")); w.Book != nil && w.Book.Keep != nil {
			words = append(words, "keep")
		}
	}
	return strings.Join(strings.Fields(strings.Join(words, " ")), " "), nil
}

func (s *script) RoundTrip(r *http.Request) (*http.Response, error) {
	words, err := describe(r)
	if err != nil {
		return nil, err
	}
	var x exchange
	s.mu.Lock()
	if s.sent = append(s.sent, words); len(s.sent) <= len(s.exchanges) {
		x = s.exchanges[len(s.sent)-1]
	}
	s.mu.Unlock()
	if time.Sleep(time.Duration(x.Takes) * time.Second); x.Abort {
		s.abort()
	} else if x.During != nil {
		_, _ = s.client.Submit(context.Background(), *x.During) // what it sends is checked
	}
	if x.Status == 0 {
		return nil, errors.New("the answer is lost")
	}
	answer := strings.NewReader(cmp.Or(x.Stream, string(x.Body), "{}"))
	return &http.Response{StatusCode: x.Status, Header: http.Header{client.SessionHeader: {x.Token}, client.ReleaseHeader: {"test"}}, Body: io.NopCloser(answer)}, nil
}

// make returns the result that a call gives.
func (call scriptedCall) make(ctx context.Context, t *testing.T, c *client.Client) (r client.Result, err error) {
	var opts []client.Option
	if call.Wait > 0 {
		opts = append(opts, client.WaitCommitted(time.Duration(call.Wait)*time.Second))
	}
	switch {
	case call.Read != "":
		_, err = c.Booking(ctx, call.Read)
	case call.Result != "":
		return c.Result(ctx, call.Result, opts...)
	case call.Batch != nil:
		_, err = c.SubmitBatch(ctx, call.Batch)
	case call.Reset:
		err = c.ResetSession(ctx)
	case call.Report:
		reported, err := c.ReportPositions(ctx, make([]client.Move, 1), opts...)
		return append(reported.Results, r)[0], err
	case call.Events:
		for event, err := range c.Events(ctx, client.Follow{}) {
			return event.Result, err
		}
	default:
		if r, err = c.Submit(ctx, call.Submit, opts...); err != nil && r.ID != call.Submit.ID {
			t.Errorf("the failure of %s has the id %q", call.Submit.ID, r.ID)
		}
	}
	return r, err
}

func (call scriptedCall) check(ctx context.Context, t *testing.T, c *client.Client) {
	r, err := call.make(ctx, t, c)
	var ends []string
	if p, ok := errors.AsType[*client.Problem](err); ok {
		ends = append(ends, fmt.Sprint(p.Status))
	}
	if client.MayBeStored(err) {
		ends = append(ends, "stored")
	}
	if strings.Join(ends, " ") != call.Ends || call.Gives != "" && string(r.State) != call.Gives {
		t.Errorf("it gave %q, and ended with %v", r.State, err)
	}
}

func (sc scenario) run(t *testing.T) {
	for i := range sc.Tokens[0] {
		sc.Session += fmt.Sprintf(",%0*d", sc.Tokens[1], i+1)
	}
	s := new(script)
	sc.Session = strings.TrimPrefix(sc.Session, ",")
	s.client = client.New(client.Config{URLs: []string{"http://a", "http://b"}, Session: sc.Session, HTTP: &http.Client{Transport: s}})
	for _, call := range sc.Calls {
		time.Sleep(time.Duration(call.Pause) * time.Second)
		ctx, abort := context.WithTimeout(t.Context(), time.Hour)
		defer abort()
		if s.exchanges, s.sent, s.abort = call.Exchanges, nil, abort; call.Together != nil {
			var all sync.WaitGroup
			for _, w := range call.Together {
				all.Go(func() { scriptedCall{Submit: w, Ends: call.Ends}.check(ctx, t, s.client) })
			}
			all.Wait()
			sc.Ends = sc.Session
			continue
		}
		call.check(ctx, t, s.client)
		if synctest.Wait(); !slices.EqualFunc(s.sent, call.Exchanges, func(sent string, x exchange) bool { return sent == x.Sent }) {
			t.Errorf("it sent %.80q", s.sent[:min(len(s.sent), 10)])
		}
	}
	if s.client.Session() != sc.Ends {
		t.Errorf("the session is %.80q", s.client.Session())
	}
}

// The libraries in other languages run the same file.
func TestScenarios(t *testing.T) {
	var file struct{ Scenarios []scenario }
	text, err := os.ReadFile("testdata/scenarios.json")
	if err = cmp.Or(err, json.Unmarshal(text, &file, json.MatchCaseInsensitiveNames(true))); err != nil || len(file.Scenarios) == 0 {
		t.Fatal(err)
	}
	for _, sc := range file.Scenarios {
		t.Run(sc.Name, func(t *testing.T) { synctest.Test(t, sc.run) })
	}
}
