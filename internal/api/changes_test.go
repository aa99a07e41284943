package api

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/node"
	"emberline/internal/trust"
)

// as returns a client of the site with a token and a session of its own.
func (c *cluster) as(s *site, name string, rights trust.Rights) *site {
	other := *s
	other.token = must(c.authority.Token(name, rights, time.Time{}))
	other.Client = client.New(client.Config{URLs: []string{s.url}, Token: other.token, Attempts: 1})
	return &other
}

func bookFor(crew, incident string, w client.Write) client.Write {
	w.Book.Crew, w.Book.Incident = crew, incident
	return w
}

func amend(booking, resource string, from, to int) client.Write {
	return client.Write{Amend: &client.Amend{Booking: booking, Needs: book("", resource, from, to).Book.Needs}}
}

func (s *site) changes(f client.Filter, opts ...client.Option) []client.Change {
	return must(client.Collect(s.Changes(s.t.Context(), f, opts...)))
}

func brief(changes []client.Change) string {
	var lines []string
	for _, c := range changes {
		line := c.Booking + " " + string(c.Kind)
		for _, slots := range [][]client.Slot{c.Was, c.Now} {
			line += " ["
			for _, s := range slots {
				line += fmt.Sprintf("%s@%d", s.Resource, s.Start.Hour())
			}
			line += "]"
		}
		lines = append(lines, strings.TrimSpace(fmt.Sprint(line, " ", c.Cause, " ", c.By)))
	}
	return strings.Join(lines, "; ")
}

func TestBookingsAreListedByTheirLabels(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	office := c.voter(node.Config{})
	ana, ben := c.as(office, "ana", trust.Crew), c.as(office, "ben", trust.Crew)
	two := bookFor("E-41", "Cedar", book("a:3", "T-1", 9, 10))
	two.Book.Needs = append(two.Book.Needs, book("", "T-3", 1, 2).Book.Needs...)
	must(ana.SubmitBatch(ctx, []client.Write{
		bookFor("E-41", "Cedar", book("a:1", "T-1", 4, 8)), bookFor("E-42", "Cedar", book("a:2", "T-2", 4, 5)), two,
		bookFor("E-41", "Cedar", book("a:4", "T-3", 5, 6)), {Cancel: &client.Cancel{Booking: "a:4"}},
	}))
	must(ben.Submit(ctx, bookFor("E-41", "Pine", book("b:1", "T-2", 2, 3)), final))

	for want, f := range map[string]client.Filter{
		"a:3 b:1 a:1 a:2": {}, "a:3 a:1 a:2": {Owner: "ana"}, "a:3 b:1 a:1": {Crew: "E-41"}, "b:1": {Incident: "Pine"},
		"a:3 a:1": {Crew: "E-41", Incident: "Cedar"}, "": {Owner: "ben", Crew: "E-42"}, "a:1 a:3": {From: hour(5)}, "a:3 b:1": {To: hour(4)},
	} {
		for limit := 1; limit <= 5; limit++ {
			var got []string
			for _, b := range must(client.Collect(ben.Bookings(ctx, f, client.PageSize(limit)))) {
				got = append(got, b.ID)
			}
			same(t, strings.Join(got, " "), want)
		}
	}
	same(t, must(client.Collect(ana.Bookings(ctx, client.Filter{Owner: "ben"})))[0], must(ana.Booking(ctx, "b:1")))
	ana.raw("GET /v1/bookings?after=x", "").want(t, http.StatusBadRequest, "after")
	ana.raw("GET /v1/bookings?from=today", "").want(t, http.StatusBadRequest, "from")
}

func TestOnlyTheOwnerEndsAChange(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	office := c.voter(node.Config{})
	ana, ben, dee := c.as(office, "ana", trust.Crew), c.as(office, "ben", trust.Crew), c.as(office, "dee", trust.Dispatcher)
	must(ana.SubmitBatch(ctx, []client.Write{bookFor("E-41", "", book("a:1", "T-1", 4, 5)), book("a:2", "T-2", 2, 3), book("a:3", "T-3", 6, 7)}, final))
	next := follow(t, ana, client.Follow{Changes: &client.Filter{}})
	same(t, next().Tally, client.Tally{})

	out := put("T-3", 44.03)
	out.PutResource.InService = false
	must(dee.SubmitBatch(ctx, []client.Write{amend("a:1", "T-1", 8, 9), {Cancel: &client.Cancel{Booking: "a:2"}}, out}, final))
	const all = "a:2 cancelled [T-2@2] [] edited dee; a:1 amended [T-1@4] [T-1@8] edited dee; a:3 out_of_service [T-3@6] [T-3@6] out_of_service dee"
	changes := ana.changes(client.Filter{}, client.PageSize(2))
	same(t, brief(changes), all)
	same(t, dee.changes(client.Filter{}), changes)
	same(t, ben.changes(client.Filter{}), []client.Change{})
	same(t, ben.changes(client.Filter{Crew: "E-41"}), changes[1:2])
	for len(next().Tally.Counts) < 3 {
	}

	must(0, dee.Acknowledge(ctx, changes, final))
	same(t, brief(dee.changes(client.Filter{})), all)
	must(dee.Submit(ctx, amend("a:1", "T-2", 8, 9), final))
	must(0, ana.Acknowledge(ctx, changes, final))
	same(t, brief(ana.changes(client.Filter{})), "a:1 amended [T-1@8] [T-2@8] edited dee")
	must(0, ana.Acknowledge(ctx, ana.changes(client.Filter{}), final))
	same(t, brief(ana.changes(client.Filter{})), "")
	// A device that acknowledges an old mark may go by it.
	must(0, ana.Acknowledge(ctx, changes, final))
	same(t, brief(ana.changes(client.Filter{})), "a:1 moved [T-1@8] [T-2@8] undone")
	must(0, ana.Acknowledge(ctx, ana.changes(client.Filter{}), final))
	same(t, brief(ana.changes(client.Filter{})), "")
	for len(next().Tally.Counts) > 0 {
	}

	must(dee.SubmitBatch(ctx, []client.Write{put("T-3", 44.03), out}, final))
	office.server.Lab.adjust(time.Until(hour(7)), 1)
	must(dee.Submit(ctx, amend("a:1", "T-1", 8, 9), final))
	changes = ana.changes(client.Filter{}, client.PageSize(1))
	same(t, []any{len(changes), changes[0].Past, changes[1].Booking, changes[1].Past}, []any{2, false, "a:3", true})
	same(t, must(ana.CountChanges(ctx, client.Filter{From: hour(7)})), client.Tally{Counts: map[client.ChangeKind]int{"amended": 1}})

	ana.raw("POST /v1/writes", `{"seen": {"marks": []}}`).want(t, http.StatusBadRequest, "seen.marks")
	ana.raw("POST /v1/writes", `{"seen": {"marks": ["`+changes[0].Mark+`", "no"]}}`).want(t, http.StatusBadRequest, "seen.marks[1]")
}

func TestAThousandChangesAreAcknowledged(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	office := c.voter(node.Config{})
	ana := c.as(office, "ana", trust.Crew)
	var books, amends []client.Write
	for h := range 1000 {
		books = append(books, book(fmt.Sprint("e41-tablet:", h), "T-1", h, h+1))
		amends = append(amends, amend(books[h].ID, "T-2", h, h+1))
	}
	must(ana.SubmitBatch(ctx, books, final))
	must(office.SubmitBatch(ctx, amends, final))
	changes := ana.changes(client.Filter{}, client.PageSize(300))
	same(t, len(changes), 1000)
	must(0, ana.Acknowledge(ctx, changes))
	same(t, len(ana.changes(client.Filter{})), 0)
}

// The crew goes by the answer to its amend, although it acknowledges the older mark afterwards.
func TestAMarkThatItsReplicaHasOutdatedListsNothing(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	office := c.voter(node.Config{})
	ana := c.as(office, "ana", trust.Crew)
	must(ana.Submit(ctx, book("a:1", "T-1", 4, 5), final))
	must(office.Submit(ctx, amend("a:1", "T-2", 4, 5), final))
	changes := ana.changes(client.Filter{})
	must(ana.Submit(ctx, amend("a:1", "T-3", 4, 5), final))
	must(0, ana.Acknowledge(ctx, changes, final))
	same(t, []any{len(changes), brief(ana.changes(client.Filter{}))}, []any{1, ""})
}
