package e2e

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/long"
	"emberline/internal/trust"
)

// listenPlainly follows events as a client of release 0.1.0 does, which takes each id for a number, and resumes
// a stream that ends. It sends the session of a client, if one is given.
func (l *lab) listenPlainly(name, token, query string, of *client.Client) func() (id uint64, r client.Result) {
	ctx, cancel := context.WithTimeout(l.t.Context(), 3*patience)
	l.t.Cleanup(cancel)
	var last uint64
	open := func() *bufio.Scanner {
		req, err := http.NewRequestWithContext(ctx, http.MethodGet, l.replica(name).URL+"/v1/events?"+query, nil)
		l.must(err)
		req.Header.Set("Authorization", "Bearer "+token)
		req.Header.Set("Last-Event-ID", fmt.Sprint(last))
		if of != nil {
			req.Header.Set(client.SessionHeader, of.Session())
		}
		resp, err := http.DefaultClient.Do(req)
		l.must(err)
		return bufio.NewScanner(resp.Body)
	}
	lines := open()
	return func() (id uint64, r client.Result) {
		var kind client.EventKind
		for ; ; lines = open() {
			for lines.Scan() {
				switch field, value, _ := strings.Cut(lines.Text(), ": "); field {
				case "id":
					n, err := strconv.ParseUint(value, 10, 64)
					l.must(err)
					last = n
				case "event":
					kind = client.EventKind(value)
				case "data":
					l.must(json.Unmarshal([]byte(value), &r))
					if (kind == client.EventCommitted) != (r.Commit != 0 && r.Commit <= last) {
						l.t.Fatalf("event %d, of the kind %s, gives %+v", last, kind, r)
					}
					return last, r
				}
			}
			l.must(lines.Err())
		}
	}
}

func TestAPlainStreamGivesNoResultAheadOfTheLog(t *testing.T) {
	long.Only(t)
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	l.must(l.Cut("camp-1"))
	e41 := l.issue("e41", trust.Crew)
	crew := e41.at(campServer)
	l.submit(crew, bookTender("e41:1"))
	whole, named := l.listenPlainly(campServer, e41.token, "client=e41:", nil), l.listenPlainly(campServer, e41.token, "writes=e41:1", nil)
	l.commitMuch()
	l.returnOnAThinLink()
	first := l.final(crew, "e41:1")
	l.expectFinalBooking(crew, first)

	nextFinal := func(next func() (uint64, client.Result), want client.Result) {
		t.Helper()
		id, r := next()
		for r.State != client.Committed {
			id, r = next()
		}
		if r.ID != want.ID || id != want.Commit {
			t.Fatalf("event %d gives %+v, where commit %d was due", id, r, want.Commit)
		}
	}
	nextFinal(named, first) // whose id must cover it
	l.expectAhead(campServer, first)
	l.setLink("lan")
	l.submit(crew, cancelOf("e41:2", "e41:1"))
	nextFinal(whole, first)
	nextFinal(whole, l.final(crew, "e41:2"))
}

// The link may go again before the log has come, and the crew must not go on counting on its first choice.
func TestAPlainStreamTellsOfALossThatIsAheadOfTheLog(t *testing.T) {
	long.Only(t)
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	l.must(l.Cut("camp-1"))
	e41 := l.issue("e41", trust.Crew)
	crew := e41.at(campServer)
	l.submit(crew, bookTender("e41:1"))
	reader, bystander := l.listenPlainly(campServer, e41.token, "client=e41:", crew), l.listenPlainly(campServer, e41.token, "client=e41:", nil)
	l.commitMuch()
	l.submit(l.at("voter-1"), bookTender("rival:1"))
	l.final(l.at("voter-1"), "rival:1")
	l.returnOnAThinLink()
	lost := l.final(crew, "e41:1")
	l.must(l.Cut("camp-1"))
	l.expectAhead(campServer, lost)

	moved := func(next func() (uint64, client.Result)) client.Result {
		id, r := next()
		for r.Slots[0].Resource == "T-14" {
			id, r = next()
		}
		if r.Slots[0].Resource != lost.Slots[0].Resource || id >= lost.Commit {
			t.Errorf("event %d gives %+v, after %+v", id, r, lost)
		}
		return r
	}
	if r := moved(reader); r.State != client.Committed || r.Commit != lost.Commit {
		t.Errorf("the crew has read %+v, and its stream gives %+v", lost, r)
	}
	if r := moved(bystander); r.State != client.Tentative || r.Commit != 0 {
		t.Errorf("a client whose session doesn't cover it is given %+v", r)
	}
}
