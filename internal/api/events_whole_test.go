package api

import (
	"bufio"
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/knownbug"
	"emberline/internal/node"
	"emberline/internal/trust"
)

// openRaw opens a stream, and returns its session token and a source of its lines.
func openRaw(t *testing.T, s *site, query string, headers ...string) (token string, lines *bufio.Scanner) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	req := must(http.NewRequestWithContext(ctx, http.MethodGet, s.url+"/v1/events?"+query, nil))
	req.Header.Set("Authorization", "Bearer "+s.token)
	for i := 0; i < len(headers); i += 2 {
		req.Header.Set(headers[i], headers[i+1])
	}
	resp := must(http.DefaultClient.Do(req))
	t.Cleanup(func() { resp.Body.Close() })
	same(t, resp.StatusCode, http.StatusOK)
	return resp.Header.Get(client.SessionHeader), bufio.NewScanner(resp.Body)
}

// opensAt returns the commit after which a stream starts.
func opensAt(t *testing.T, s *site, query string, headers ...string) string {
	_, lines := openRaw(t, s, query, headers...)
	lines.Scan()
	return strings.TrimPrefix(lines.Text(), "id: ")
}

func TestAStreamOfAClientHasTheResultsThatItsSessionHasPassed(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	office := c.voter(node.Config{})
	away := node.Config{Dir: t.TempDir()}
	laptop := c.start("laptop", "laptop", away)
	same(t, must(laptop.Submit(ctx, book("e41:1", "T-1", 1, 2))).State, client.Tentative)
	laptop.stop()
	away.Join = []string{office.peer}
	c.start("laptop", "laptop", away)
	must(office.Result(ctx, "e41:1", final))
	crew := laptop.At(office.url)
	must(crew.Submit(ctx, book("e41:2", "T-2", 1, 2), final))

	same(t, opensAt(t, office, "", client.SessionHeader, crew.Session()), "5") // the whole log is not repeated for that
	token, lines := openRaw(t, office, "client=e41", client.SessionHeader, crew.Session())
	for lines.Scan() && !strings.HasPrefix(lines.Text(), "data: ") {
	}
	same(t, strings.Contains(lines.Text(), `"id":"e41:1","state":"committed"`), true)
	same(t, opensAt(t, office, "client=e41", client.SessionHeader, token), "5") // and it is given once
}

func TestAStreamThatHasWaitedStartsThatLongAgo(t *testing.T) {
	s := newVoter(t)
	same(t, opensAt(t, s, "waited=10m"), "0")
	same(t, opensAt(t, s, "waited=10m", "Last-Event-ID", "2"), "0")
	s.server.Lab.adjust(time.Hour, 1)
	same(t, opensAt(t, s, "waited=10m"), "3")
	same(t, opensAt(t, s, "waited=10m", "Last-Event-ID", "2"), "2")
}

// A breaking feed has passed over some commits when its replica starts over.
type breaking struct{ feed }

func (breaking) step(_ context.Context, out *stream) (bool, error) {
	out.commit = 9
	return false, node.ErrStopped
}

func TestAStreamEndsWithItsPosition(t *testing.T) {
	sent := httptest.NewRecorder()
	out := &stream{w: sent, commit: 3, ended: func() error { return nil }}
	same(t, errors.Is(out.run(t.Context(), breaking{}), node.ErrStopped), true)
	same(t, sent.Body.String(), "id: 3\n\nid: 9\n\n")
}

func TestAStreamOfChangesTellsOfATellingAndOfAPriority(t *testing.T) {
	for _, dark := range []bool{false, true} {
		c, ctx := newCluster(t), t.Context()
		office := c.voter(node.Config{})
		s := c.start("camp", "camp", node.Config{Join: []string{office.peer}})
		crew := client.New(client.Config{URLs: []string{s.url}, Token: must(c.authority.Token("e41", trust.Crew, time.Time{}))})
		w := book("e41:1", "T-1", 1, 2)
		w.Book.Incident = "Cedar"
		must(crew.Submit(ctx, w, final))
		must(s.Submit(ctx, client.Write{Amend: &client.Amend{Booking: w.ID, Needs: book("", "T-2", 1, 2).Book.Needs}}, final))
		wait := final
		if dark {
			wait = client.Timeout(time.Minute)
			office.stop()
		}
		all, own, untold := follow(t, s, client.Follow{Changes: &client.Filter{}}), follow(t, s, client.Follow{Changes: &client.Filter{Owner: "e41"}, Owned: true}),
			follow(t, s, client.Follow{Changes: &client.Filter{Untold: true}})
		all()
		untold()
		for own().Kind != client.EventOwned { // after which only the watcher wakes it
		}

		must(s.Submit(ctx, client.Write{PutIncident: &client.PutIncident{Name: "Cedar", Lat: 44, Lon: -121, Priority: 1}}, wait))
		all()
		if err := s.MarkTold(ctx, must(client.Collect(s.Changes(ctx, client.Filter{}))), wait); err != nil {
			t.Fatal(err)
		}
		all()
		for own().Kind != client.EventChanges {
		}
		for len(untold().Tally.Counts) > 0 {
		}
	}
}

func TestAStreamOfChangesTellsWhenOneIsPast(t *testing.T) {
	s := newVoter(t)
	w := book("hq:1", "T-1", 1, 2)
	w.Book.For = "e41"
	must(s.Submit(t.Context(), w, final))
	s.server.Lab.adjust(time.Until(hour(2))-time.Minute-2*time.Second, 1)
	next := follow(t, s, client.Follow{Changes: &client.Filter{Owner: "e41"}})
	same(t, next().Tally.Past, 0)
	s.server.Lab.adjust(2*time.Minute, 1)
	same(t, next().Tally.Past, 1)
}

func TestAnEditWhoseAnswerWasLostSupersedesNoLaterOne(t *testing.T) {
	for name, lost := range map[string][]string{"one edit": {"b:1"}, "a batch of several CLIENTs": {"b:1", "c:1", "d"}, "a restart": {"b:1"}} {
		c, ctx := newCluster(t), t.Context()
		office := c.voter(node.Config{})
		camp := c.start("camp", "camp", node.Config{Join: []string{office.peer}})
		must(camp.Submit(ctx, book("a:1", "T-1", 1, 2), final))
		office.stop()
		link := new(lossyLink)
		crew := client.New(client.Config{URLs: []string{camp.url}, Token: camp.token, Session: camp.Session(), Attempts: 1, HTTP: &http.Client{Transport: link}})
		amends := func(until int, ids ...string) (writes []client.Write) {
			for _, id := range ids {
				writes = append(writes, client.Write{ID: id, Amend: &client.Amend{Booking: "a:1", Needs: book("", "T-1", 1, until).Book.Needs}})
			}
			return writes
		}
		must(crew.SubmitBatch(ctx, amends(3, "a:2")))
		link.loses = true
		if _, err := crew.SubmitBatch(ctx, amends(4, lost...)); !client.MayBeStored(err) {
			t.Fatal(err)
		}
		link.loses = false
		restarts := name == "a restart"
		if restarts {
			crew = client.New(client.Config{URLs: []string{camp.url}, Token: camp.token, Session: crew.Session()})
		}
		r := must(crew.SubmitBatch(ctx, amends(5, "a:3")))[0]
		if !restarts {
			same(t, []any{name, r.Outcome, r.Cause}, []any{name, client.Booked, ""})
		} else if r.Outcome == client.Booked {
			knownbug.Stands(t, "order-9", nil)
		} else {
			same(t, r.Cause, "superseded")
			knownbug.Stands(t, "order-9", errors.New("the last edit is superseded"))
		}
	}
}

type lossyLink struct{ loses bool }

func (l *lossyLink) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := http.DefaultTransport.RoundTrip(r)
	if err == nil && l.loses {
		return nil, errors.Join(errors.New("the answer is lost"), answer.Body.Close())
	}
	return answer, err
}
