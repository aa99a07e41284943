package api

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"emberline/client"
	"emberline/internal/bayou"
	"emberline/internal/handover"
	"emberline/internal/knownbug"
	"emberline/internal/node"
	"emberline/internal/replica"
	"emberline/internal/session"
	"emberline/internal/trust"
)

func unitsIn(slots []client.Slot) (units []string) {
	for _, s := range slots {
		units = append(units, s.Resource)
	}
	return units
}

func (s *site) happened(since time.Time, f client.HistoryFilter, opts ...client.Option) (lines []string) {
	s.t.Helper()
	for _, h := range must(client.Collect(s.HistorySince(s.t.Context(), since, f, opts...))) {
		lines = append(lines, fmt.Sprintf("%.1s %s %s %v>%v%s", h.State, h.Booking, h.What, unitsIn(h.Was), unitsIn(h.Now), h.Reason))
	}
	return lines
}

func TestAHandoverHasWhatBecameOfBookingsSinceATime(t *testing.T) {
	c := newCluster(t)
	s := c.voter(node.Config{})
	s.commit(numbered("a:1", "T-1", 1, 2, "ana", "Cedar", ""), numbered("a:2", "T-2", 1, 2, "ana", "Cedar", ""), numbered("a:3", "T-3", 1, 2, "ben", "Pine", ""))
	since := must(client.Collect(s.Log(t.Context(), 5)))[0].CommittedAt.Add(time.Second)
	time.Sleep(time.Until(since))

	amend := func(id, unit string) client.Step {
		return client.Step{Amend: &client.Amend{Booking: id, Needs: book("", unit, 1, 2).Book.Needs}}
	}
	swap, divert := client.AllOrNone(amend("a:2", "T-3"), amend("a:3", "T-2")), numbered("a:5", "T-3", 1, 2, "ben", "Pine", "")
	swap.Note, divert.Book.Divert = " nearer", []string{"a:2"}
	s.commit(client.Write{Cancel: &client.Cancel{Booking: "a:1"}, Note: " rain"}, swap, numbered("a:4", "T-2", 1, 2, "ana", "Cedar", ""), divert,
		client.Write{Amend: &client.Amend{Booking: "a:3", Incident: new("Oak")}})
	all := []string{
		"c a:1 cancelled [T-1]>[] rain", "c a:2 amended [T-2]>[T-3] nearer", "c a:3 amended [T-3]>[T-2] nearer", "c a:4 refused []>[]",
		"c a:2 diverted [T-3]>[]", "c a:5 booked []>[T-3]", "c a:3 amended [T-2]>[T-2]",
	}
	pick := func(indexes ...int) (some []string) {
		for _, i := range indexes {
			some = append(some, all[i])
		}
		return some
	}
	for _, size := range []int{1, 100} {
		same(t, s.happened(since, client.HistoryFilter{}, client.PageSize(size)), all)
		same(t, s.happened(since, client.HistoryFilter{Resource: "t-1"}, client.PageSize(size)), pick(0))
		same(t, s.happened(since, client.HistoryFilter{Resource: "T-2"}, client.PageSize(size)), pick(1, 2, 3, 6))
		same(t, s.happened(since, client.HistoryFilter{Incident: "pine"}, client.PageSize(size)), pick(2, 5, 6))
	}
	same(t, len(s.happened(since.Add(-time.Hour), client.HistoryFilter{})), 3+len(all))
	same(t, len(s.happened(since.Add(time.Hour), client.HistoryFilter{})), 0)
	s.raw("GET /v1/history", "").want(t, 400, "since")
	s.raw("GET /v1/history?since=yesterday", "").want(t, 400, "since")
}

func TestAHandoverHasOverridesAndErasures(t *testing.T) {
	s := newVoter(t)
	overriding, divert := book("a:2", "T-2", 1, 2), book("a:4", "T-2", 1, 2)
	overriding.Book.Override = "lives at risk"
	divert.Book.Override, divert.Book.Divert = "the town", []string{"a:2"}
	begun := time.Now().Add(-5 * time.Hour).Truncate(time.Minute)
	underWay := func(id, unit string) client.Write {
		return client.Write{ID: id, Book: &client.Book{Needs: []client.Need{{Resource: unit, Start: begun, End: hour(2)}}}}
	}
	s.commit(put("T-5", 44), put("T-6", 44), put("T-7", 44), put("T-8", 44), underWay("b:1", "T-5"), underWay("b:2", "T-6"), underWay("b:3", "T-7"), book("b:4", "T-8", 1, 2),
		client.Write{Release: &client.Release{Booking: "b:1", At: begun}}, client.Write{Release: &client.Release{Booking: "b:2", At: begun.Add(time.Hour)}},
		client.Write{Release: &client.Release{Booking: "b:3"}}, client.Write{Cancel: &client.Cancel{Booking: "b:4", Rewrite: true}})
	s.commit(underWay("a:1", "T-1"), overriding, underWay("a:3", "T-3"), divert, client.Write{Cancel: &client.Cancel{Booking: "a:1", Rewrite: true}},
		client.AllOrNone(client.Step{Cancel: &client.Cancel{Booking: "a:4"}},
			client.Step{Amend: &client.Amend{Booking: "a:3", Needs: book("", "T-3", 1, 3).Book.Needs, Override: "no relief", Rewrite: true}}))
	var lines []string
	for _, h := range must(client.Collect(s.HistorySince(t.Context(), time.Unix(1, 0), client.HistoryFilter{}))) {
		lines = append(lines, fmt.Sprintf("%s %s %q %v", h.Booking, h.What, h.Override, h.Rewrite))
	}
	same(t, lines, []string{
		`b:1 booked "" false`, `b:2 booked "" false`, `b:3 booked "" false`, `b:4 booked "" false`,
		`b:1 cancelled "" true`, `b:2 amended "" true`, `b:3 amended "" false`, `b:4 cancelled "" false`,
		`a:1 booked "" false`, `a:2 booked "lives at risk" false`, `a:3 booked "" false`, `a:2 diverted "" false`, `a:4 booked "the town" false`,
		`a:1 cancelled "" true`, `a:4 cancelled "" false`, `a:3 amended "no relief" true`,
	})
}

func TestAHandoverNamesWithdrawalsAndFormerLabels(t *testing.T) {
	s := newVoter(t)
	s.commit(numbered("a:1", "T-1", 1, 2, "ana", "Cedar", ""), numbered("a:2", "T-1", 1, 2, "ben", "Cedar", "E-7"), client.Write{Cancel: &client.Cancel{Booking: "a:2"}},
		client.Write{Amend: &client.Amend{Booking: "a:1", Crew: new("Engine 41"), Incident: new("Oak")}}, client.Write{Cancel: &client.Cancel{Booking: "a:1"}}, client.Write{Cancel: &client.Cancel{Booking: "a:1"}})
	var got [][]any
	for _, h := range must(client.Collect(s.HistorySince(t.Context(), time.Unix(1, 0), client.HistoryFilter{}))) {
		got = append(got, []any{h.Booking, h.What, h.WasOwner, h.WasCrew, h.WasIncident})
	}
	same(t, got, [][]any{
		{"a:1", "booked", nil, nil, nil}, {"a:2", "refused", nil, nil, nil}, {"a:2", "withdrawn", nil, nil, nil},
		{"a:1", "amended", nil, "", "Cedar"}, {"a:1", "cancelled", nil, nil, nil},
	})
}

func TestACampsHandoverHasOverridesAndKeepsToItsLimit(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	office, overriding := c.voter(node.Config{}), book("a:1", "T-1", 1, 2)
	overriding.Book.Override = "lives at risk"
	office.commit(overriding)
	camp := c.start("camp", "camp", node.Config{Join: []string{office.peer}})
	must(office.At(camp.url).Booking(ctx, "a:1", client.Timeout(time.Minute)))
	office.stop()
	must(camp.SubmitBatch(ctx, []client.Write{book("b:1", "T-2", 1, 2), book("b:2", "T-2", 2, 3), book("b:3", "T-2", 3, 4)}))
	all := must(client.Collect(camp.HistorySince(ctx, time.Unix(1, 0), client.HistoryFilter{})))
	var lacking, long error
	if all[0].Override == "" {
		lacking = fmt.Errorf("%s has no override", all[0].Booking)
	}
	knownbug.Stands(t, "handover-1", lacking)
	if items := strings.Count(camp.raw("GET /v1/history?since=2000-01-01T00:00:00Z&limit=2", "").text, `"what"`); items > 2 {
		long = fmt.Errorf("a page of 2 has %d items", items)
	}
	knownbug.Stands(t, "handover-2", long)
}

// A midReturn has no log yet, and some writes in its view.
type midReturn struct {
	*sessionLog
	waiting []replica.WaitingWrite
}

func (m midReturn) Log(bayou.CSN, int) ([]replica.Record, error) { return nil, nil }

func (m midReturn) Waiting(visit func([]replica.WaitingWrite, bayou.CSN) bool) error {
	visit(m.waiting, 0)
	return nil
}

// An overtaken log has one waiting write, which commits as soon as it has been read.
type overtaken struct {
	*sessionLog
	commit func() replica.Record
}

func (o overtaken) Waiting(visit func([]replica.WaitingWrite, bayou.CSN) bool) error {
	r := o.commit()
	visit([]replica.WaitingWrite{{Entry: bayou.Entry{Name: r.Name, ID: r.ID, Result: r.Row()}}}, r.Commit-1)
	return nil
}

func TestAHandoverSaysWhatABookingHadThoughItsEditCommitsMeanwhile(t *testing.T) {
	s := newVoter(t)
	s.commit(book("a:1", "T-1", 1, 2))
	log := &sessionLog{ctx: noWait(t.Context()), node: s.server.reads.node, session: new(session.Session)}
	items := must(handover.Read(overtaken{log, func() replica.Record {
		s.commit(client.Write{ID: "a:2", Amend: &client.Amend{Booking: "a:1", Needs: book("", "T-2", 1, 2).Book.Needs}})
		return must(log.Log(4, 1))[0]
	}}, handover.Query{}, 4, 10)).Items
	same(t, len(items), 1)
	same(t, [][]string{unitsIn(slotsOf(items[0].Was)), unitsIn(slotsOf(items[0].Slots))}, [][]string{{"T-1"}, {"T-2"}})
}

func TestAHandoverListsOnceAResultThatCameAheadOfTheLog(t *testing.T) {
	s := newVoter(t)
	s.commit(book("a:1", "T-1", 1, 2), book("a:2", "T-2", 1, 2))
	given := session.Session{Early: session.Early{Commit: 100, Writes: []bayou.Name{{Stream: 1, Seq: 1}}}}
	log := &sessionLog{ctx: noWait(t.Context()), node: s.server.reads.node, session: &given}
	records := must(log.Log(3, 2))
	same(t, given.Commit, 5)

	early := func(r replica.Record) replica.WaitingWrite {
		return replica.WaitingWrite{Entry: bayou.Entry{Name: r.Name, ID: r.ID, Result: r.Row()}, Commit: r.Commit}
	}
	var listed []string
	for _, item := range must(handover.Read(midReturn{log, []replica.WaitingWrite{early(records[0]), early(records[1]), early(records[0])}}, handover.Query{}, 0, 10)).Items {
		listed = append(listed, fmt.Sprint(item.ID, " at ", item.Commit))
	}
	same(t, listed, []string{"a:1 at 4", "a:2 at 5"})
}

func (s *site) told(f client.Filter, opts ...client.Option) (lines []string) {
	s.t.Helper()
	for _, c := range must(client.Collect(s.Changes(s.t.Context(), f, opts...))) {
		lines = append(lines, fmt.Sprintf("%s %s %v>%v%s", c.Booking, c.Kind, unitsIn(c.Was), unitsIn(c.Now), c.FilledBy))
	}
	return lines
}

func TestARefilledLossIsOneChangeAndOneMarkEndsIt(t *testing.T) {
	c := newCluster(t)
	s, ctx := c.voter(node.Config{}), t.Context()
	crew := client.New(client.Config{URLs: []string{s.url}, Token: must(c.authority.Token("ana", trust.Crew, time.Time{}))})
	must(crew.SubmitBatch(ctx, []client.Write{numbered("a:1", "T-1", 1, 2, "", "Cedar", "E-1"), book("a:2", "T-1", 3, 4), book("a:3", "T-1", 5, 6)}, final))
	divert := book("x:1", "T-1", 1, 6)
	divert.Book.Divert = []string{"a:1", "a:2", "a:3"}
	s.commit(divert, numbered("f:1", "T-2", 1, 2, "ana", "Cedar", "e-1"), numbered("f:2", "T-3", 1, 2, "ana", "Cedar", "E-1"), // the second comes too late
		numbered("f:3", "T-2", 3, 4, "ana", "", "a:2"), numbered("f:4", "T-2", 5, 6, "ben", "", "a:3"))
	own := client.Filter{Owner: "ana"}
	joined := []string{"a:1 refilled [T-1]>[T-2]f:1", "a:2 refilled [T-1]>[T-2]f:3", "a:3 diverted [T-1]>[]"} // another's booking is of no use to the crew
	same(t, s.told(own), joined)
	same(t, s.told(own, client.PageSize(1)), joined)
	same(t, must(s.CountChanges(ctx, own)).Counts, map[client.ChangeKind]int{client.ChangeRefilled: 2, client.ChangeDiverted: 1})
	same(t, must(s.CountChanges(ctx, client.Filter{Owner: "ana", Apart: true})).Counts, map[client.ChangeKind]int{client.ChangeGained: 2, client.ChangeDiverted: 3})

	s.commit(client.Write{Cancel: &client.Cancel{Booking: "f:3"}}, client.Write{OutOfService: &client.Downtime{Resource: "T-2", Start: hour(1), End: hour(2)}})
	changes := must(client.Collect(s.Changes(ctx, own)))
	same(t, changes[0].SlotsOut, []int{0})
	same(t, crew.Acknowledge(ctx, changes[:1], final), nil)
	same(t, s.told(own), []string{"a:2 diverted [T-1]>[]", "f:3 cancelled [T-2]>[]", "a:3 diverted [T-1]>[]"})
}

func TestARefillThatWasToldIsNotAmongWhatWasLost(t *testing.T) {
	s, own := newVoter(t), client.Filter{Owner: "ana"}
	divert := book("x:1", "T-1", 1, 2)
	divert.Book.Divert = []string{"a:1"}
	s.commit(numbered("a:1", "T-1", 1, 2, "ana", "Cedar", "E-1"), divert, numbered("f:1", "T-2", 1, 2, "ana", "Cedar", "E-1"))
	same(t, s.MarkTold(t.Context(), must(client.Collect(s.Changes(t.Context(), own)))), nil)
	same(t, s.told(own), []string{"a:1 refilled [T-1]>[T-2]f:1"})
}

// BenchmarkAfterAReturn times the lists at a voter with 200,000 bookings of one shift, of which a fifth were diverted and have been filled again.
func BenchmarkAfterAReturn(b *testing.B) {
	const fleet, bookings = 4900, 200_000
	s, rng := newVoter(b), rand.New(rand.NewPCG(66, 2))
	var writes []client.Write
	for n := range fleet {
		writes = append(writes, put(fmt.Sprint("U-", n), 44))
	}
	of := func(id string, n, hour int) client.Write {
		return numbered(id, fmt.Sprint("U-", n%fleet), 2*(n/fleet)+hour, 2*(n/fleet)+hour+1, fmt.Sprint("crew", n%500), fmt.Sprint("Fire ", n%20), fmt.Sprint("E-", n))
	}
	for n := range bookings {
		writes = append(writes, of(fmt.Sprint("a:", n), n, 0))
	}
	s.commit(writes...)
	time.Sleep(time.Second)
	since := "history?since=" + time.Now().UTC().Format(time.RFC3339) + "&limit=10000"
	writes = nil
	for _, n := range rng.Perm(bookings)[:bookings/5] {
		divert := book("", fmt.Sprint("U-", n%fleet), 2*(n/fleet), 2*(n/fleet)+1)
		divert.Book.Divert = []string{fmt.Sprint("a:", n)}
		writes = append(writes, divert, of("", n, 1))
	}
	s.commit(writes...)
	for _, path := range []string{"changes", "changes?apart=true", "changes?owner=crew7", since, since + "&incident=fire+7", since + "&resource=U-7"} {
		b.Run(path, func(b *testing.B) {
			for b.Loop() {
				for after := ""; ; {
					var page client.HappeningsPage // a history is read to its end, and of the changes one page
					if _ = json.Unmarshal([]byte(s.raw("GET /v1/"+path+after, "").text), &page); page.Next == 0 {
						break
					}
					after = fmt.Sprint("&after=", page.Next)
				}
			}
		})
	}
}

func TestAHandoverOfABacklogIsWholeThoughItChanges(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	office := c.voter(node.Config{})
	office.commit(numbered("a:1", "T-3", 1, 2, "ana", "Pine", ""))
	camp := c.start("camp", "camp", node.Config{Join: []string{office.peer}})
	must(office.At(camp.url).Booking(ctx, "a:1", client.Timeout(20*time.Second)))
	office.stop()
	away := node.Config{Dir: t.TempDir(), Wall: func() time.Time { return time.Now().Add(-time.Hour) }}
	laptop := c.start("laptop", "laptop", away)
	must(laptop.Submit(ctx, book("earlier:1", "T-3", 5, 6)))
	laptop.stop()

	writes, all := []client.Write{numbered("b:0", "T-1", 0, 1, "ana", "Pine", "")}, []string{"c a:1 booked []>[T-3]", "t b:0 booked []>[T-1]"}
	for n := 1; n < 7000; n++ {
		writes, all = append(writes, book(fmt.Sprint("b:", n), "T-1", n, n+1)), append(all, fmt.Sprintf("t b:%d booked []>[T-1]", n))
	}
	writes = append(writes, client.Write{Amend: &client.Amend{Booking: "b:0", Incident: new("Oak"), Needs: book("", "T-2", 0, 1).Book.Needs}}, client.Write{Cancel: &client.Cancel{Booking: "a:1"}})
	all = append(all, "t b:0 amended [T-1]>[T-2]", "t a:1 cancelled [T-3]>[]")
	must(camp.SubmitBatch(ctx, writes))
	since := time.Unix(1, 0)
	same(t, camp.happened(since, client.HistoryFilter{}, client.PageSize(10)), all)
	same(t, camp.happened(since, client.HistoryFilter{Incident: "pine"}), slices.Concat(all[:2], all[len(all)-2:]))

	// A write takes an earlier place while a client is at the first tentative item.
	var listed []string
	for h, err := range camp.HistorySince(ctx, since, client.HistoryFilter{}, client.PageSize(10)) {
		same(t, err, nil)
		if listed = append(listed, fmt.Sprintf("%.1s %s %s %v>%v", h.State, h.Booking, h.What, unitsIn(h.Was), unitsIn(h.Now))); len(listed) == 2 {
			away.Join = []string{camp.peer}
			c.start("laptop", "laptop", away)
			must(laptop.At(camp.url).Booking(ctx, "earlier:1", client.Timeout(20*time.Second)))
		}
	}
	same(t, listed, all)
}
