package api

import (
	"bufio"
	"context"
	"iter"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/long"
	"emberline/internal/node"
)

func follow(t *testing.T, s *site, f client.Follow) func() client.Event {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	next, stop := iter.Pull2(s.Events(ctx, f))
	t.Cleanup(cancel)
	t.Cleanup(stop)
	return func() client.Event {
		event, err, ok := next()
		if err != nil || !ok {
			t.Fatalf("no event: %v", err)
		}
		return event
	}
}

func TestEventsResumeAtAnyReplica(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	office := c.voter(node.Config{})
	laptop := c.start("laptop", "laptop", node.Config{Join: []string{office.peer}})
	results := must(office.SubmitBatch(ctx, []client.Write{book("a:1", "T-1", 1, 2), book("b:1", "T-2", 1, 2), book("a:2", "T-3", 1, 2)}, final))

	first := follow(t, office, client.Follow{After: "0", Prefix: "a:"})()
	same(t, first, client.Event{Kind: client.EventCommitted, Result: results[0], Position: "4"})
	next := follow(t, laptop, client.Follow{After: first.Position, Prefix: "a:"})
	same(t, next().Result, results[2])
	live := must(office.Submit(ctx, book("a:3", "T-1", 2, 3), final))
	same(t, next().Result, live)
}

func TestStreamThatResumesFarBackPassesOverOthersInFewSteps(t *testing.T) {
	s, ctx := newVoter(t), t.Context()
	others := make([]client.Write, 5000)
	for i := range others {
		others[i] = client.Write{Cancel: &client.Cancel{Booking: "nothing"}}
	}
	must(s.SubmitBatch(ctx, others))
	own := must(s.Submit(ctx, book("mine:1", "T-1", 1, 2), final))
	records, upTo, more, err := s.server.Node.Commits(ctx, 0, "mine:")
	same(t, []any{len(records), uint64(upTo), more, err}, []any{1, own.Commit, false, nil})
	same(t, follow(t, s, client.Follow{After: "0", Prefix: "mine:"})().Result, own)
}

// P9 gives a stream 5 s however far back it resumes, so its work must not grow with the commits of others.
func TestStreamThatResumesFarBackFindsItsOwnCommitAtOnce(t *testing.T) {
	if !long.Sweeps() {
		t.Skip("it commits 70,000 writes")
	}
	s, ctx := newVoter(t), t.Context()
	for range 14 {
		others := slices.Repeat([]client.Write{{Cancel: &client.Cancel{Booking: "nothing"}}}, 5000)
		must(s.SubmitBatch(ctx, others, final))
	}
	own := must(s.Submit(ctx, book("mine:1", "T-1", 1, 2), final))
	records, upTo, more, err := s.server.Node.Commits(ctx, 0, "mine:")
	same(t, []any{len(records), uint64(upTo), more, err}, []any{1, own.Commit, false, nil})
}

func TestEventStreamOpensAtOnceFromNow(t *testing.T) {
	s := newVoter(t)
	req := must(http.NewRequest(http.MethodGet, s.url+"/v1/events", nil))
	req.Header.Set("Authorization", "Bearer "+s.token)
	resp := must(http.DefaultClient.Do(req))
	defer resp.Body.Close()
	same(t, resp.Header.Get("Content-Type"), eventStream)
	must(s.Submit(t.Context(), book("a:1", "T-1", 1, 2)))
	lines := bufio.NewReader(resp.Body)
	for _, want := range []string{"id: 3\n", "\n", "id: 4\n", "event: committed\n"} {
		same(t, must(lines.ReadString('\n')), want)
	}
}

func TestEventsTellOfAChangedResult(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	office := c.voter(node.Config{})
	camp := c.start("camp", "camp", node.Config{Join: []string{office.peer}})
	must(office.At(camp.url).Resource(ctx, "T-1", client.Timeout(20*time.Second)))
	office.stop()

	away := node.Config{Dir: t.TempDir(), Wall: func() time.Time { return time.Now().Add(-time.Hour) }}
	laptop := c.start("laptop", "laptop", away)
	must(laptop.Submit(ctx, book("earlier:1", "T-1", 1, 2)))
	laptop.stop()
	must(camp.Submit(ctx, book("later:1", "T-1", 1, 2, client.Fallback{Resource: "T-2"})))

	next := follow(t, camp, client.Follow{After: "3", Prefix: "later"})
	same(t, next().Result.Slots[0].Resource, "T-1") // a resumed stream first repeats what is tentative

	away.Join = []string{camp.peer}
	c.start("laptop", "laptop", away)
	same(t, next(), client.Event{Kind: client.EventChanged, Position: "3", Result: client.Result{
		ID: "later:1", State: client.Tentative, Outcome: client.Booked, Cause: "held", Reason: "T-1 is held by earlier:1",
		Slots: []client.Slot{{Resource: "T-2", Start: hour(1), End: hour(2), Choice: 1}},
	}})
}

func TestOpenStreamTellsTheFirstResultAfterPending(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	office := c.voter(node.Config{})
	camp := c.start("camp", "camp", node.Config{Join: []string{office.peer}})
	must(office.At(camp.url).Resource(ctx, "T-1", client.Timeout(20*time.Second)))
	office.stop()
	must(camp.Submit(ctx, book("e41:1", "T-1", 1, 2)))
	next := follow(t, camp, client.Follow{After: "3", Prefix: "e41"})
	same(t, next().Result.ID, "e41:1") // so it is open

	lonely := c.start("laptop", "laptop", node.Config{})
	must(lonely.Submit(ctx, book("e41:2", "T-2", 1, 2)))
	same(t, must(lonely.At(camp.url).Submit(ctx, book("e41:3", "T-1", 1, 2))).Outcome, client.Pending)
	told := next().Result
	same(t, []any{told.ID, told.Outcome}, []any{"e41:3", client.Rejected})
}

// The crew may have been told "booked" where it wrote.
func TestOpenStreamTellsOfAWriteThatWasMadeElsewhere(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	office := c.voter(node.Config{})
	away := node.Config{Dir: t.TempDir(), Join: []string{office.peer}}
	camp, laptop := c.start("camp", "camp", node.Config{Join: away.Join}), c.start("laptop", "laptop", away)
	must(office.At(camp.url).Resource(ctx, "T-1", client.Timeout(20*time.Second)))
	office.stop()
	laptop.stop()
	must(camp.Submit(ctx, book("e41:1", "T-1", 1, 2)))
	next := follow(t, camp, client.Follow{After: "3", Prefix: "e41"})
	same(t, next().Result.ID, "e41:1") // so it is open

	away.Join, away.Wall = []string{camp.peer}, func() time.Time { return time.Now().Add(time.Hour) }
	must(c.start("laptop", "laptop", away).Submit(ctx, book("e41:2", "T-1", 1, 2)))
	told := next().Result
	same(t, []any{told.ID, told.Outcome}, []any{"e41:2", client.Rejected})
}

// Release 0.1.0 promised that an id is a commit number, and its Python client calls int on it.
func TestAPlainStreamKeepsToTheLog(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	office := c.voter(node.Config{})
	many := slices.Repeat([]client.Write{{Cancel: &client.Cancel{Booking: "nothing"}}}, 5000)
	last := must(office.SubmitBatch(ctx, many, final))[len(many)-1]
	camp := c.start("camp", "camp", node.Config{Join: []string{office.peer}})
	must(office.At(camp.url).Resource(ctx, "T-1", client.Timeout(20*time.Second)))
	office.stop()
	must(camp.Submit(ctx, book("e41:1", "T-1", 1, 2)))

	for query, wantPlain := range map[string]bool{"": true, "?ahead=true": false} {
		req := must(http.NewRequestWithContext(ctx, http.MethodGet, camp.url+"/v1/events"+query, nil))
		req.Header.Set("Authorization", "Bearer "+camp.token)
		req.Header.Set("Last-Event-ID", "0")
		resp := must(http.DefaultClient.Do(req))
		defer resp.Body.Close()
		var id string
		for lines := bufio.NewScanner(resp.Body); lines.Scan() && !strings.Contains(lines.Text(), "e41:1"); {
			if next, ok := strings.CutPrefix(lines.Text(), "id: "); ok {
				id = next
			}
		}
		if plain := id == strconv.FormatUint(last.Commit, 10); plain != wantPlain {
			t.Errorf("with %q the tentative write, which follows commit %d, has the id %q", query, last.Commit, id)
		}
	}
}
