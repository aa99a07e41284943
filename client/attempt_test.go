package client_test

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"emberline/client"
)

var fromReplica = http.Header{client.ReleaseHeader: {"test"}}

// A stub stands for the replicas a and b. It returns the body of a good answer, or nil if that is lost.
type stub func(*http.Request) io.Reader

func (s stub) RoundTrip(r *http.Request) (*http.Response, error) {
	if body := s(r); body != nil {
		return &http.Response{StatusCode: http.StatusOK, Header: fromReplica, Body: io.NopCloser(body)}, nil
	}
	return nil, errors.New("the answer is lost")
}

func stubbed(s stub) *client.Client {
	return client.New(client.Config{URLs: []string{"http://a", "http://b"}, Attempts: 2, HTTP: &http.Client{Transport: s}})
}

func TestAWriteTakesTheReplicasInTurnWhateverAReadFinds(t *testing.T) {
	var c *client.Client
	var tried string
	c = stubbed(func(r *http.Request) io.Reader {
		if r.Method == http.MethodPost {
			tried += r.URL.Host
			_, _ = c.Status(t.Context()) // which fails at both
		}
		return nil
	})
	if _, err := c.Submit(t.Context(), cancel); tried != "ab" {
		t.Errorf("it tried %q: %v", tried, err)
	}
}

func TestAnAnswerMayTakeLongIfItKeepsComing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := stubbed(func(r *http.Request) io.Reader {
			body, link := io.Pipe()
			go func() {
				for _, b := range []byte(`{"commit": 1}`) {
					if time.Sleep(10 * time.Second); r.Context().Err() == nil {
						link.Write([]byte{b})
					}
				}
				link.Close()
			}()
			return body
		}).Status(t.Context())
		if err != nil {
			t.Error(err)
		}
	})
}

func TestRequestsOverTLSShareNoConnection(t *testing.T) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	transport := client.NewTransport()
	transport.ForceAttemptHTTP2 = true // as net/http does when it has no TLS settings
	transport.TLSClientConfig = &tls.Config{RootCAs: server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs}
	answer, err := (&http.Client{Transport: transport}).Get(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	if answer.Body.Close(); answer.ProtoMajor != 1 {
		t.Errorf("it speaks %s", answer.Proto)
	}
}

func TestAClientReturnsToItsFirstReplicaOnceThatIsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var back atomic.Bool
		var wrote string
		c := stubbed(func(r *http.Request) io.Reader {
			if r.Method == http.MethodPost {
				wrote += r.URL.Host
			}
			if r.URL.Host == "a" && !back.Load() {
				return nil
			}
			return strings.NewReader("{}")
		})
		for i := range 5 {
			back.Store(i >= 2)
			if _, err := c.Submit(t.Context(), cancel); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Minute)
		}
		if wrote != "abbbaa" { // no write is the one to find out
			t.Errorf("the writes went to %q", wrote)
		}
	})
}

func TestAStreamReturnsToTheFirstReplicaAndResumesThere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		c := stubbed(func(r *http.Request) io.Reader {
			switch {
			case r.URL.Host == "b":
				body, link := io.Pipe()
				context.AfterFunc(r.Context(), func() { link.Close() })
				go func() {
					for err := error(nil); err == nil; time.Sleep(client.KeepAlive) {
						_, err = io.WriteString(link, "id: 7\n\n")
					}
				}()
				return body
			case time.Since(began) < time.Minute:
				return nil
			}
			return strings.NewReader("id: 8\nevent: committed\ndata: {\"id\": \"after " + r.Header.Get("Last-Event-ID") + "\"}\n\n")
		})
		ctx, stop := context.WithTimeout(t.Context(), 10*time.Minute)
		var got string
		for event := range c.Events(ctx, client.Follow{}) {
			got = event.Result.ID
			break
		}
		stop()
		if time.Sleep(time.Minute); got != "after 7" {
			t.Errorf("the first replica's event is %q", got)
		}
	})
}

func TestOpenWaitsHoldUpNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		committed := make(chan struct{})
		defer close(committed)
		c := stubbed(func(r *http.Request) io.Reader {
			if r.Method == http.MethodGet {
				<-committed
			}
			return strings.NewReader(`{"state": "committed"}`)
		})
		for range client.InFlightMax {
			go c.Result(t.Context(), "a:1", client.WaitCommitted(time.Minute))
		}
		synctest.Wait()
		ctx, stop := context.WithTimeout(t.Context(), time.Second)
		defer stop()
		if _, err := c.Submit(ctx, cancel); err != nil {
			t.Error(err)
		}
	})
}

func TestAListSaysThatItLacksAClosedSeason(t *testing.T) {
	url := replica(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(client.ForgottenHeader, "2027-01-01T00:00:00Z")
		io.WriteString(w, "{}")
	})
	var before time.Time
	list := client.New(client.Config{URLs: []string{url}}).Bookings(t.Context(), client.Filter{}, client.OnForgotten(func(at time.Time) { before = at }))
	if _, err := client.Collect(list); err != nil || before.Year() != 2027 {
		t.Errorf("it was told of %v: %v", before, err)
	}
}

func TestAnEventMayBeOverAMebibyte(t *testing.T) {
	reason := strings.Repeat("x", 2<<20)
	c := stubbed(func(*http.Request) io.Reader {
		return strings.NewReader("id: 1\nevent: committed\ndata: {\"reason\": \"" + reason + "\"}\n\n")
	})
	for event := range c.Events(t.Context(), client.Follow{Interrupted: func(err error) { t.Fatal(err) }}) {
		if event.Result.Reason != reason {
			t.Errorf("its reason has %d bytes", len(event.Result.Reason))
		}
		break
	}
}

func TestAWaitThatAStoppingReplicaEndsGoesOnAtAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, err := stubbed(func(r *http.Request) io.Reader {
			if r.URL.Host == "b" {
				return strings.NewReader(`{"state": "committed"}`)
			}
			time.Sleep(3 * time.Second)
			return strings.NewReader(`{"state": "tentative"}`)
		}).Result(t.Context(), "a:1", client.WaitCommitted(20*time.Second))
		if err != nil {
			t.Fatal(err)
		}
		if r.State != client.Committed {
			t.Error("a wait of 20 s has ended after 3")
		}
	})
}

// A forgetful transport has idle connections that a router has forgotten. Each swallows one request.
type forgetful struct{ idle atomic.Int32 }

func (f *forgetful) CloseIdleConnections() { f.idle.Store(0) }

func (f *forgetful) RoundTrip(r *http.Request) (*http.Response, error) {
	if f.idle.Add(-1) >= 0 {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusOK, Header: fromReplica, Body: io.NopCloser(strings.NewReader("{}"))}, nil
}

func TestACallSpendsOnlyOneTryOnForgottenConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var transport forgetful
		transport.idle.Store(10)
		c := client.New(client.Config{URLs: []string{"http://a"}, HTTP: &http.Client{Transport: &transport}})
		if _, err := c.Submit(t.Context(), cancel); err != nil {
			t.Error(err)
		}
	})
}

// sessions stands for the replicas a and b. Each write at b adds to the session, and a serves only the sessions that it knows.
type sessions struct {
	aHas  atomic.Pointer[string] // nil while it is down
	wrote string
}

func (s *sessions) RoundTrip(r *http.Request) (*http.Response, error) {
	token, has := r.Header.Get(client.SessionHeader), s.aHas.Load()
	if r.Method == http.MethodPost {
		s.wrote, token = s.wrote+r.URL.Host, token+"w"
	} else if time.Sleep(time.Second); has != nil && !strings.HasPrefix(*has, token) {
		return nil, errors.New("it is behind")
	}
	if r.URL.Host == "a" && has == nil {
		return nil, errors.New("it is down")
	}
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{client.SessionHeader: {token}}, Body: io.NopCloser(strings.NewReader("{}"))}, nil
}

func TestAClientReturnsToNoReplicaThatLacksItsLatestWrite(t *testing.T) {
	for _, aHas := range []string{"w", "ww"} { // it lacks the write before the look, or the one during it
		synctest.Test(t, func(t *testing.T) {
			var replicas sessions
			c := client.New(client.Config{URLs: []string{"http://a", "http://b"}, HTTP: &http.Client{Transport: &replicas}})
			for _, pause := range []time.Duration{time.Minute, time.Millisecond, 5 * time.Second, 5 * time.Second} {
				if _, err := c.Submit(t.Context(), cancel); err != nil {
					t.Fatal(err)
				}
				replicas.aHas.Store(&aHas)
				time.Sleep(pause)
			}
			if replicas.wrote != "abbbb" {
				t.Errorf("while a has %q, the writes went to %q", aHas, replicas.wrote)
			}
		})
	}
}

func TestAClientThatAllowsStaleAnswersStartsWhereItsOriginHasMoved(t *testing.T) {
	var tried string
	c := stubbed(func(r *http.Request) io.Reader {
		if tried += r.URL.Host; r.URL.Host == "a" {
			return nil
		}
		return strings.NewReader("{}")
	})
	for _, at := range []*client.Client{c, c.AllowStale(func() {})} {
		if _, err := at.Booking(t.Context(), "a:1"); err != nil {
			t.Fatal(err)
		}
	}
	if tried != "abb" {
		t.Errorf("it tried %q", tried)
	}
}
