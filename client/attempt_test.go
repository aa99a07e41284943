package client_test

import (
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"emberline/client"
)

// A stub stands for the replicas a and b. It returns the body of a good answer, or nil if that is lost.
type stub func(*http.Request) io.Reader

func (s stub) RoundTrip(r *http.Request) (*http.Response, error) {
	if body := s(r); body != nil {
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(body)}, nil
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

func TestALongWaitIsAskedForInParts(t *testing.T) {
	var asked []string
	r, err := stubbed(func(r *http.Request) io.Reader {
		asked = append(asked, r.URL.Query().Get("timeout"))
		return strings.NewReader(`{"state": "tentative"}`)
	}).Submit(t.Context(), cancel, client.WaitCommitted(2*time.Minute))
	if err != nil || r.State != client.Tentative || !slices.Equal(asked, []string{"50s", "50s", "20s"}) {
		t.Errorf("it asked for %v, and got %+v, %v", asked, r, err)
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
