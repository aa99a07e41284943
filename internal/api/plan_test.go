package api

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"emberline/client"
	"emberline/internal/node"
	"emberline/internal/session"
	"emberline/internal/trust"
)

func plan(id string, alternatives ...[]client.Write) client.Write {
	w := client.Write{ID: id, Plan: make([]client.Alternative, len(alternatives))}
	for n, steps := range alternatives {
		for _, step := range steps {
			w.Plan[n].Do = append(w.Plan[n].Do, step.Step())
		}
	}
	return w
}

func steps(writes ...client.Write) []client.Write { return writes }

func TestTheIDsOfAPlanReadLikeAnyWrites(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	office := c.voter(node.Config{})
	laptop := c.start("laptop", "laptop", node.Config{Join: []string{office.peer}})
	noted := book("b:2", "T-2", 1, 2)
	noted.Book.Note = "north gate"
	sent := plan("a:1", steps(book("b:1", "T-9", 1, 2)), steps(noted, book("", "T-3", 1, 2)))
	result := must(laptop.Submit(ctx, sent, final))
	same(t, []any{result.Outcome, result.Alternative, result.Steps[0].ID, result.Steps[1].ID}, []any{"applied", 1, "b:2", "a:1.2"})

	for _, s := range []*site{office, laptop} {
		same(t, must(s.Submit(ctx, sent)), result)
		same(t, must(s.Result(ctx, "b:2", final)), result.Steps[0])
		same(t, must(s.Booking(ctx, "b:2")).Note, "north gate")
		other := must(s.Result(ctx, "b:1"))
		same(t, []any{other.Outcome, other.Cause, other.Commit}, []any{"rejected", client.NotChosen, result.Commit})

		next := follow(t, s, client.Follow{After: "0", Prefix: "b:"})
		covering := "3," + s.server.tokens.Encode(session.Session{Commit: 4})
		same(t, next(), client.Event{Kind: client.EventCommitted, Result: other, Position: covering})
		same(t, next(), client.Event{Kind: client.EventCommitted, Result: result.Steps[0], Position: "4"})
	}
}

func TestEachIDOfAPlainStreamCoversItsStepAndMissesNone(t *testing.T) {
	office, ctx := newCluster(t).voter(node.Config{}), t.Context()
	must(office.SubmitBatch(ctx, []client.Write{plan("a:2", steps(book("a:1", "T-1", 1, 2))), book("a:3", "T-2", 1, 2), book("a:4", "T-3", 1, 2)}, final))
	for after, want := range map[string]string{"3": "4 a:1 4 a:2 5 a:3 6 a:4", "4": "4 a:1 4 a:2 5 a:3 6 a:4", "5": "6 a:4"} {
		req := must(http.NewRequestWithContext(ctx, http.MethodGet, office.url+"/v1/events", nil))
		req.Header.Set("Authorization", "Bearer "+office.token)
		req.Header.Set("Last-Event-ID", after)
		resp := must(http.DefaultClient.Do(req))
		defer resp.Body.Close()
		var id, got string
		for lines := bufio.NewScanner(resp.Body); !strings.HasSuffix(got, "a:4") && lines.Scan(); {
			if next, ok := strings.CutPrefix(lines.Text(), "id: "); ok {
				id = next
			} else if data, ok := strings.CutPrefix(lines.Text(), `data: {"id":"`); ok {
				got += " " + id + " " + data[:3]
			}
		}
		same(t, got, " "+want)
	}
}

func TestACampStartsFromABaseThatKeepsSeveralStepsOfAPlan(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	office := c.voter(node.Config{})
	result := must(office.Submit(ctx, plan("a:3", steps(book("a:1", "T-1", 5, 6), book("a:2", "T-2", 5, 6))), final))
	archive := must(c.as(office, "root", trust.Admin).Submit(ctx, client.Write{Archive: &client.Archive{Before: hour(3)}}, final))
	same(t, c.as(office, "root", trust.Admin).Backup(ctx, io.Discard), nil)
	camp := c.start("camp", "camp", node.Config{Join: []string{office.peer}})
	for status, _ := camp.Status(ctx); status.Floor != archive.Commit; status, _ = camp.Status(ctx) {
		time.Sleep(10 * time.Millisecond)
	}
	office.stop() // or the camp would fetch again what it took for damaged
	for _, step := range result.Steps {
		same(t, must(camp.Result(ctx, step.ID, client.Timeout(20*time.Second))), step)
	}
}

func TestAWaitingPlanHoldsTheIDsOfItsSteps(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	office := c.voter(node.Config{})
	laptop := c.start("laptop", "laptop", node.Config{Join: []string{office.peer}})
	must(laptop.Submit(ctx, book("a:1", "T-1", 1, 2), final))
	office.stop()
	sent := plan("a:3", steps(book("a:2", "T-2", 1, 2)))
	result := must(laptop.Submit(ctx, sent, client.Urgent()))
	same(t, []any{result.State, result.Ticket != "", result.Queued != ""}, []any{"tentative", true, true})
	same(t, must(laptop.Result(ctx, "a:2")), result.Steps[0])
	same(t, follow(t, laptop, client.Follow{After: "4", Prefix: "a:2"})().Result, result.Steps[0])
	same(t, must(laptop.Submit(ctx, sent)).Steps, result.Steps)
	same(t, must(laptop.Status(ctx)).Tentative, 1)

	refuses := func(s *site, w client.Write, status int, field string) {
		t.Helper()
		s.raw("POST /v1/writes", string(must(json.Marshal(&w)))).want(t, status, field)
	}
	refuses(laptop, book("a:2", "T-2", 1, 2), http.StatusConflict, "id")
	refuses(laptop, plan("a:5", steps(book("a:4", "T-3", 1, 2)), steps(book("a:2", "T-2", 1, 2))), http.StatusConflict, "plan[1].do[0].id")
	refuses(laptop, plan("a:5", steps(book("a:1", "T-3", 1, 2))), http.StatusConflict, "plan[0].do[0].id")
	refuses(laptop, plan("a:5", steps(book("x.by=ben:1", "T-3", 1, 2))), http.StatusConflict, "plan[0].do[0].id")
	refuses(laptop, plan("a:5", steps(book("a:5", "T-3", 1, 2))), http.StatusBadRequest, "plan[0].do[0].id")
	refuses(laptop, plan("a:5", steps(client.Write{ID: "a:4"})), http.StatusBadRequest, "plan[0].do[0]")
	refuses(laptop, plan("a:5"), http.StatusBadRequest, "plan")
	crew, forBen := c.as(laptop, "ana", trust.Crew), book("c:1", "T-3", 1, 2)
	forBen.Book.For = "ben"
	refuses(crew, plan("c:2", steps(forBen)), http.StatusForbidden, "plan[0].do[0].book.for")
	refuses(crew, plan("c:2", steps(amend("a:1", "T-3", 1, 2))), http.StatusForbidden, "plan[0].do[0].amend.booking")
}

func TestTheLargestPlansCrossALink(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	office := c.voter(node.Config{})
	laptop := c.start("laptop", "laptop", node.Config{Join: []string{office.peer}})
	var plans []client.Write
	for n := range 12 {
		var books []client.Write
		for i := n * client.PlanStepsMax; len(books) < client.PlanStepsMax; i++ {
			books = append(books, bookFor(strings.Repeat("c", 60), strings.Repeat("i", 50), book(fmt.Sprint(strings.Repeat("x", 110), ":", i), "T-1", i, i+1)))
			books[len(books)-1].Book.For = "ben"
		}
		plans = append(plans, plan(fmt.Sprint("p:", n), books))
	}
	for _, result := range must(laptop.SubmitBatch(ctx, plans, final)) {
		same(t, []any{result.State, len(result.Steps)}, []any{"committed", client.PlanStepsMax})
	}
	late := c.start("late", "laptop", node.Config{Join: []string{office.peer}})
	same(t, len(must(late.Result(ctx, "p:11", final)).Steps), client.PlanStepsMax)
}
