package client_test

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"emberline/client"
)

type exchange struct {
	Sent, Token string
	Status      int
	Body        jsontext.Value
}

// A script stands for the replicas in one call of a scenario.
type script struct {
	exchanges []exchange
	sent      []string
}

func (s *script) RoundTrip(r *http.Request) (*http.Response, error) {
	words := []string{r.URL.Host, "[" + r.Header.Get(client.SessionHeader) + "]"}
	if r.URL.Query().Has("retry") {
		words = append(words, "retry")
	}
	var body struct {
		client.Write
		client.Batch
	}
	if r.Method == http.MethodPost {
		if err := json.UnmarshalRead(r.Body, &body); err != nil {
			return nil, err
		}
	}
	for _, w := range append(body.Writes, body.Write) {
		if w.ID != "" {
			words = append(words, strings.TrimSuffix(w.ID+"+"+w.Ticket, "+"))
		}
	}
	s.sent = append(s.sent, strings.Join(words, " "))
	x := s.exchanges[min(len(s.sent), len(s.exchanges))-1]
	if x.Status == 0 {
		return nil, errors.New("the answer is lost")
	}
	answer := strings.NewReader(cmp.Or(string(x.Body), "{}"))
	return &http.Response{StatusCode: x.Status, Header: http.Header{client.SessionHeader: {x.Token}, client.ReleaseHeader: {"test"}}, Body: io.NopCloser(answer)}, nil
}

// The libraries in other languages run the same file.
func TestScenarios(t *testing.T) {
	var file struct {
		Scenarios []struct {
			Name, Session, Ends string
			Calls               []struct {
				Submit     client.Write
				Batch      []client.Write
				Read, Ends string
				Exchanges  []exchange
			}
		}
	}
	text, err := os.ReadFile("testdata/scenarios.json")
	if err = cmp.Or(err, json.Unmarshal(text, &file, json.MatchCaseInsensitiveNames(true))); err != nil || len(file.Scenarios) == 0 {
		t.Fatal(err)
	}
	for _, scenario := range file.Scenarios {
		s := new(script)
		c := client.New(client.Config{URLs: []string{"http://a", "http://b"}, Session: scenario.Session, HTTP: &http.Client{Transport: s}})
		for _, call := range scenario.Calls {
			switch *s = (script{exchanges: call.Exchanges}); {
			case call.Read != "":
				_, err = c.Booking(t.Context(), call.Read)
			case call.Batch != nil:
				_, err = c.SubmitBatch(t.Context(), call.Batch)
			default:
				_, err = c.Submit(t.Context(), call.Submit)
			}
			ends := ""
			if p, ok := errors.AsType[*client.Problem](err); ok && client.MayBeStored(err) {
				ends = fmt.Sprint(p.Status, " stored")
			} else if ok {
				ends = fmt.Sprint(p.Status)
			}
			if ends != call.Ends || !slices.EqualFunc(s.sent, call.Exchanges, func(sent string, x exchange) bool { return sent == x.Sent }) {
				t.Errorf("%s: it sent %q, and ended with %v", scenario.Name, s.sent, err)
			}
		}
		if c.Session() != scenario.Ends {
			t.Errorf("%s: the session is %q", scenario.Name, c.Session())
		}
	}
}
