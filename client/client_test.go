package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"emberline/client"
)

// These tests script the replica's failures. The tests of internal/api drive this client
// against real replicas.

var cancel = client.Write{Cancel: &client.Cancel{Booking: "b:1"}}

func replica(t *testing.T, h http.HandlerFunc) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(client.ReleaseHeader, "test")
		h(w, r)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func idOf(t *testing.T, r *http.Request) string {
	var w client.Write
	if err := json.UnmarshalRead(r.Body, &w); err != nil {
		t.Error(err)
	}
	return w.ID
}

func TestRetriesKeepTheIDAndMoveOn(t *testing.T) {
	ids := make(chan string, 8)
	urls := []string{
		replica(t, func(_ http.ResponseWriter, r *http.Request) {
			ids <- idOf(t, r)
			panic(http.ErrAbortHandler)
		}),
		replica(t, func(_ http.ResponseWriter, r *http.Request) {
			ids <- idOf(t, r)
			<-r.Context().Done()
		}),
		replica(t, func(w http.ResponseWriter, r *http.Request) {
			ids <- idOf(t, r)
			w.WriteHeader(http.StatusInsufficientStorage)
		}),
		replica(t, func(w http.ResponseWriter, r *http.Request) { fmt.Fprintf(w, `{"id": %q}`, idOf(t, r)) }),
	}
	c := client.New(client.Config{URLs: urls, Name: "e41", Patience: time.Second})
	result, err := c.Submit(t.Context(), cancel)
	if err != nil || !strings.HasPrefix(result.ID, "e41.") {
		t.Fatalf("got %+v, %v", result, err)
	}
	for range 3 {
		if id := <-ids; id != result.ID {
			t.Errorf("sent as %s, then as %s", id, result.ID)
		}
	}
	if _, err := c.Submit(t.Context(), cancel); err != nil || len(ids) > 0 {
		t.Errorf("the next write went to %d failed replicas: %v", len(ids), err)
	}
}

func TestARetrySaysSoIfAnotherReplicaMayHaveTheWrite(t *testing.T) {
	var calls atomic.Int32
	echo := func(w http.ResponseWriter, r *http.Request) {
		if calls.Add(1) == 1 {
			panic(http.ErrAbortHandler)
		}
		fmt.Fprintf(w, `{"reason": %q}`, r.URL.Query().Get("retry"))
	}
	a, b := replica(t, echo), replica(t, echo)
	for _, tc := range []struct {
		urls  []string
		calls int32
		opts  []client.Option
		want  string
	}{
		{[]string{a, b}, 0, nil, "true"},
		{[]string{a}, 1, []client.Option{client.SentBefore()}, "true"},
		{[]string{a}, 0, nil, ""},
		{[]string{"http://127.0.0.1:1", b}, 1, nil, ""},
	} {
		calls.Store(tc.calls)
		if r, err := client.New(client.Config{URLs: tc.urls}).Submit(t.Context(), cancel, tc.opts...); err != nil || r.Reason != tc.want {
			t.Errorf("%+v: retry is %q, and the error %v", tc, r.Reason, err)
		}
	}
}

func TestAConnectionThatTimesOutMakesNoRetry(t *testing.T) {
	near := replica(t, func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, `{"reason": %q}`, r.URL.Query().Get("retry"))
	})
	transport := &http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == "far:80" {
			<-t.Context().Done()
			return nil, t.Context().Err()
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}}
	c := client.New(client.Config{URLs: []string{"http://far", near}, Patience: time.Second, HTTP: &http.Client{Transport: transport}})
	if r, err := c.Submit(t.Context(), cancel); err != nil || r.Reason != "" {
		t.Errorf("retry is %q, and the error %v", r.Reason, err)
	}
}

func TestProblems(t *testing.T) {
	for _, tc := range []struct {
		status, attempts int
		kind             error
	}{
		{400, 1, client.ErrInvalid}, {401, 1, client.ErrDenied}, {404, 1, client.ErrNotFound},
		{409, 1, client.ErrConflict}, {410, 1, client.ErrTruncated},
		{503, 3, client.ErrBehind}, {507, 3, client.ErrDiskFull},
	} {
		var attempts atomic.Int32
		url := replica(t, func(w http.ResponseWriter, _ *http.Request) {
			attempts.Add(1)
			w.WriteHeader(tc.status)
			fmt.Fprint(w, `{"field": "id", "added_later": true}`)
		})
		result, err := client.New(client.Config{URLs: []string{url}}).Submit(t.Context(), cancel)
		p, ok := err.(*client.Problem)
		if !ok || p.Field != "id" || !errors.Is(err, tc.kind) || int(attempts.Load()) != tc.attempts || result.ID == "" {
			t.Errorf("%d: got %+v, %v after %d attempts", tc.status, result, err, attempts.Load())
		}
	}
}

func TestRunsNeverShareIDs(t *testing.T) {
	cfg := client.Config{Name: "e41"}
	first, second := client.New(cfg), client.New(cfg)
	if a, b, c := first.NewID(), first.At("elsewhere").NewID(), second.NewID(); a == b || a == c {
		t.Errorf("ids repeat: %s %s %s", a, b, c)
	}
}

// The scripted token is the set of the session's ids, joined by plus signs.
func TestOverlappingWritesAllStayInTheSession(t *testing.T) {
	url := replica(t, func(w http.ResponseWriter, r *http.Request) {
		union := func(tokens string) string {
			ids := strings.FieldsFunc(tokens, func(r rune) bool { return r == ',' || r == '+' })
			return strings.Join(slices.Compact(slices.Sorted(slices.Values(ids))), "+")
		}
		if r.URL.Path == "/v1/session" {
			fmt.Fprintf(w, `{"session": %q}`, union(r.FormValue("tokens")))
			return
		}
		w.Header().Set(client.SessionHeader, union(r.Header.Get(client.SessionHeader)+","+idOf(t, r)))
		fmt.Fprint(w, "{}")
	})
	c := client.New(client.Config{URLs: []string{url}})
	submit := func() {
		if _, err := c.Submit(t.Context(), cancel); err != nil {
			t.Error(err)
		}
	}
	const writers, each = 16, 10
	var wg sync.WaitGroup
	for range writers {
		wg.Go(func() {
			for range each {
				submit()
			}
		})
	}
	wg.Wait()
	submit()
	if session := c.Session(); strings.Contains(session, ",") || strings.Count(session, "+") != writers*each {
		t.Errorf("want one token with every write, got %s", session)
	}
}

func TestEventsResumeAtAnotherReplica(t *testing.T) {
	urls := []string{
		replica(t, func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(w, "id: 1\nevent: committed\ndata: {\"id\":\"a\"}\n\nid: 7\n\nid: 8\nevent: committed\n")
		}),
		replica(t, func(w http.ResponseWriter, r *http.Request) {
			fmt.Fprintf(w, "id: 7\nevent: changed\ndata: {\"id\":\"after-%s\"}\n\n", r.Header.Get("Last-Event-ID"))
		}),
	}
	var got []string
	for event, err := range client.New(client.Config{URLs: urls}).Events(t.Context(), client.Follow{}) {
		if err != nil {
			t.Fatal(err)
		}
		if got = append(got, string(event.Kind)+" "+event.Result.ID); len(got) == 2 {
			break
		}
	}
	if want := []string{"committed a", "changed after-7"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestAnAnswerThatShowsNothingLeavesTheSession(t *testing.T) {
	for _, c := range []struct {
		status       int
		field, after string
	}{{503, "", "ours"}, {400, "tags", "ours"}, {404, "path", "ours"}, {404, "id", "theirs"}, {200, "", "theirs"}} {
		url := replica(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(client.SessionHeader, "theirs")
			w.WriteHeader(c.status)
			fmt.Fprintf(w, `{"field": %q}`, c.field)
		})
		crew := client.New(client.Config{URLs: []string{url}, Session: "ours", Attempts: 1})
		if _, _ = crew.Status(t.Context()); c.status == 200 && crew.Session() != "ours" {
			t.Errorf("the status left the session %q", crew.Session())
		}
		if _, _ = crew.Booking(t.Context(), "a:1"); crew.Session() != c.after {
			t.Errorf("%+v left the session %q", c, crew.Session())
		}
	}
}

func TestARefusalDoesNotSpeakForAnAttemptThatWentUnanswered(t *testing.T) {
	const silence = 0
	for _, c := range []struct {
		answers []int // the last is repeated
		stored  bool
	}{
		{[]int{507}, false}, {[]int{429, 400}, false}, {[]int{504}, true},
		{[]int{silence, 507}, true}, {[]int{503, 507, 401}, true},
	} {
		var attempts atomic.Int32
		url := replica(t, func(w http.ResponseWriter, _ *http.Request) {
			switch status := c.answers[min(int(attempts.Add(1)), len(c.answers))-1]; status {
			case silence:
				panic(http.ErrAbortHandler)
			case http.StatusInsufficientStorage:
				http.Error(w, `{"detail": "nothing was stored"}`, status)
			default:
				http.Error(w, "{}", status)
			}
		})
		_, err := client.New(client.Config{URLs: []string{url}}).Submit(t.Context(), client.Write{Book: new(client.Book)})
		if client.MayBeStored(err) != c.stored || c.stored && strings.Contains(err.Error(), "nothing was stored") {
			t.Errorf("%v: may be stored: %t, %v", c.answers, client.MayBeStored(err), err)
		}
	}
}

func TestARejectedAcknowledgementIsAnError(t *testing.T) {
	url := replica(t, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"results": [{"outcome": "rejected"}]}`) })
	if client.New(client.Config{URLs: []string{url}}).Acknowledge(t.Context(), []client.Change{{Mark: "m"}}) == nil {
		t.Error("it passes for acknowledged")
	}
}

// With the session as it is by then, a retry would supersede changes that were made after its first copy.
func TestARetryGoesWithTheSessionThatItsWriteFirstHad(t *testing.T) {
	var crew *client.Client
	var mu sync.Mutex
	var sent []string
	url := replica(t, func(w http.ResponseWriter, r *http.Request) {
		id := idOf(t, r)
		mu.Lock()
		sent = append(sent, id+" "+r.Header.Get(client.SessionHeader))
		n := len(sent)
		mu.Unlock()
		w.Header().Set(client.SessionHeader, fmt.Sprint("s", n))
		switch n {
		case 1:
			if _, err := crew.Submit(t.Context(), client.Write{ID: "later", Cancel: cancel.Cancel}); err != nil {
				t.Error(err)
			}
			panic(http.ErrAbortHandler)
		case 3:
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprint(w, "{}")
	})
	crew = client.New(client.Config{URLs: []string{url}, Session: "s0"})
	_, err := crew.Submit(t.Context(), client.Write{ID: "first", Cancel: cancel.Cancel})
	if want := []string{"first s0", "later s0", "first s0", "first s3"}; err != nil || !slices.Equal(sent, want) || crew.Session() != "s2,s4" {
		t.Errorf("it sent %q, and ends with the session %q, %v", sent, crew.Session(), err)
	}
}
