package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/bayou"
	"emberline/internal/node"
	"emberline/internal/replica"
	"emberline/internal/session"
)

var briefly = client.Timeout(20 * time.Millisecond)

func TestSessionOutlivesALostLaptop(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	office := c.voter(node.Config{})
	laptop := c.start("laptop", "laptop", node.Config{}) // empty, and with nobody to talk to

	stranded := must(office.At(laptop.url).Submit(ctx, book("a:1", "T-1", 1, 2), client.WaitCommitted(20*time.Millisecond)))
	if stranded.State != client.Tentative || stranded.Outcome != client.Pending || len(stranded.Slots) > 0 {
		t.Errorf("at an empty replica: %+v", stranded)
	}
	if _, err := laptop.Resource(ctx, "T-1", briefly); !errors.Is(err, client.ErrBehind) {
		t.Errorf("an empty replica served a read: %v", err)
	}

	for _, path := range []string{"resources", "writes/a:1", "bookings/a:1", "events"} {
		r := office.raw("GET /v1/"+path+"?timeout=20ms", "", client.SessionHeader, office.Session())
		r.want(t, 503, "")
		if r.Header.Get("Retry-After") == "" || r.problem.Missing == "" || r.Header.Get(client.SessionHeader) != office.Session() {
			t.Errorf("%s: %v %s", path, r.Header, r.text)
		}
	}
	must(office.Resource(ctx, "T-1", client.View(client.Committed)))
	must(client.Collect(office.Log(ctx, 0)))
	must(office.Status(ctx))
	same(t, must(office.Submit(ctx, book("a:2", "T-2", 1, 2))).Outcome, client.Pending)
	same(t, must(office.Submit(ctx, book("a:3", "T-3", 1, 2), final)).Outcome, client.Booked)

	if err := office.ResetSession(ctx); err != nil {
		t.Fatal(err)
	}
	must(office.Booking(ctx, "a:2"))
	same(t, must(office.server.tokens.Decode(office.Session())).Commit, 5)
}

func TestResetKeepsWhatTheReplicaHolds(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	office := c.voter(node.Config{})
	kept := c.start("kept", "laptop", node.Config{Join: []string{office.peer}})
	lost := c.start("lost", "laptop", node.Config{})
	must(office.At(kept.url).Resource(ctx, "T-1", client.Timeout(20*time.Second)))
	office.stop()

	same(t, must(kept.Submit(ctx, book("a:1", "T-1", 1, 2), client.WaitCommitted(20*time.Millisecond))).State, client.Tentative)
	same(t, must(kept.Booking(ctx, "a:1")).State, client.Tentative)
	kept.raw("GET /v1/bookings/a:1?view=committed", "").want(t, 404, "id")
	before := kept.Session()
	must(kept.At(lost.url).Submit(ctx, book("a:2", "T-2", 1, 2)))

	// An empty replica lacks everything, which is no reason to give up on it.
	lost.raw("POST /v1/session/reset?timeout=0s", "", client.SessionHeader, kept.Session()).want(t, 503, "")
	r := kept.raw("POST /v1/session/reset", "", client.SessionHeader, kept.Session())
	same(t, r.text, `{"dropped":1}`)
	after := must(kept.server.tokens.Decode(r.Header.Get(client.SessionHeader)))
	same(t, len(after.GivenUp), 1)
	earlier := must(kept.server.tokens.Decode(before))
	same(t, []any{after.Commit, after.Writes}, []any{earlier.Commit, earlier.Writes})
}

func TestCommittedStateNeverGoesBack(t *testing.T) {
	s := newVoter(t)
	ahead := s.server.tokens.Encode(session.Session{Commit: 99})
	for _, path := range []string{"resources?view=committed&", "log?", "results?"} {
		s.raw("GET /v1/"+path+"timeout=0s", "", client.SessionHeader, ahead).want(t, 503, "")
	}
	same(t, s.raw("POST /v1/session/reset", "", client.SessionHeader, ahead).Header.Get(client.SessionHeader), ahead)
}

func TestGarbledSession(t *testing.T) {
	s := newVoter(t)
	for _, request := range []string{"GET /v1/resources", "POST /v1/session/reset"} {
		s.raw(request, goodWrite, client.SessionHeader, "garbled").want(t, 400, client.SessionHeader)
	}
	for _, request := range []string{"GET /v1/status", "GET /healthz"} {
		s.raw(request, goodWrite, client.SessionHeader, "garbled").want(t, 200, "")
	}
	accepted := s.raw("POST /v1/writes", `{"id": "a:2", "cancel": {"booking": "a:1"}}`, client.SessionHeader, "garbled")
	accepted.want(t, 200, "")
	s.raw("GET /v1/writes/a:2", "", client.SessionHeader, accepted.Header.Get(client.SessionHeader)).want(t, 200, "")
	refused := s.raw("GET /v1/resources", "", client.SessionHeader, s.Session(), "Authorization", "")
	same(t, refused.Header.Get(client.SessionHeader), s.Session())
}

func TestGarbledTokenSpoilsNoOther(t *testing.T) {
	s := newVoter(t)
	ahead := s.server.tokens.Encode(session.Session{Commit: 99})
	for _, request := range []string{"GET /v1/resources", "POST /v1/writes"} {
		kept := s.raw(request, goodWrite, client.SessionHeader, "garbled,"+ahead).Header.Get(client.SessionHeader)
		s.raw("GET /v1/resources?timeout=0s", "", client.SessionHeader, kept).want(t, 503, "")
	}
}

func TestEventIDIsASessionToken(t *testing.T) {
	s := newVoter(t)
	for header, status := range map[string]int{"3": 200, "4": 503, s.Session() + ",3": 200, s.Session() + ", 4": 503} {
		s.raw("GET /v1/resources?timeout=0s", "", client.SessionHeader, header).want(t, status, "")
	}
}

func TestEveryReadCanBeStale(t *testing.T) {
	s := newVoter(t)
	must(s.Submit(t.Context(), book("a:1", "T-1", 1, 2), final))
	ahead := s.server.tokens.Encode(session.Session{Commit: 99, Owed: 100, Writes: []bayou.Name{{Stream: 7, Seq: 1}}})
	for _, path := range []string{
		"writes/a:1?wait=committed", "bookings/a:1?", "resources?view=committed", "resources/T-1?", "resources/T-1/bookings?",
		"timeline?resources=T-1", "log?", "results?", "revocations?",
		"availability?kind=tender&lat=44&lon=-121&within_km=50&start=2099-08-03T14:00:00Z&end=2099-08-03T15:00:00Z",
	} {
		r := s.raw("GET /v1/"+path+"&stale=ok&timeout=1m", "", client.SessionHeader, ahead)
		r.want(t, 200, "")
		same(t, []string{path, r.Header.Get(client.StaleHeader), r.Header.Get(client.SessionHeader)}, []string{path, "true", ahead})
		same(t, s.raw("GET /v1/"+path+"&stale=ok", "", client.SessionHeader, s.Session()).Header.Get(client.StaleHeader), "")
	}
	s.raw("GET /v1/resources?stale=yes", "").want(t, 400, "stale")
}

// The write itself is the commit that the replica lacked, so it has caught up by the time of the answer.
func TestAnswerIsStaleIfTheWriteWasTakenBehindItsSession(t *testing.T) {
	s := newVoter(t)
	ahead := s.server.tokens.Encode(session.Session{Commit: bayou.CSN(must(s.Status(t.Context())).Commit + 1)})
	r := s.raw("POST /v1/writes?stale=ok&wait=committed", string(must(json.Marshal(book("a:1", "T-1", 1, 2)))), client.SessionHeader, ahead)
	r.want(t, 200, "")
	same(t, r.Header.Get(client.StaleHeader), "true")
}

// The earlier writes of a costly batch use up the replica's time, so the later ones record no answer.
func TestStaleAnswerIsOneThatTheWriteRecords(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	office := c.voter(node.Config{})
	camp := c.start("camp", "camp", node.Config{Join: []string{office.peer}})
	var fleet, writes []client.Write
	for i := range 2000 {
		fleet = append(fleet, client.Write{ID: fmt.Sprint("f:", i), PutResource: &client.Resource{ID: fmt.Sprint("D-", i), Kind: "dozer", Lat: 44, Lon: -121, InService: true}})
	}
	must(office.SubmitBatch(ctx, fleet, final))
	must(office.At(camp.url).Resource(ctx, "D-0", client.Timeout(20*time.Second)))
	office.stop()
	for i := range 20 {
		vain := client.Fallback{Kind: "dozer", WithinKM: 100, Near: &client.Point{Lat: 44, Lon: -121}, Where: fmt.Sprintf("distance_km > %d.0", 200+i)}
		writes = append(writes, book(fmt.Sprint("a:", i), "retired", i, i+1, vain, client.Fallback{Resource: "T-1"}))
	}
	ahead := camp.server.tokens.Encode(session.Session{Commit: 1 << 30})
	r := camp.raw("POST /v1/writes/batch?stale=ok", string(must(json.Marshal(client.Batch{Writes: writes}))), client.SessionHeader, ahead)
	r.want(t, 200, "")
	var answers client.Results
	if err := json.Unmarshal([]byte(r.text), &answers); err != nil {
		t.Fatal(err)
	}
	same(t, answers.Results[0].Outcome, client.Booked)
	for _, answer := range answers.Results {
		record := must(camp.server.Node.Result(ctx, new(session.Session), replica.Tentative, answer.ID))
		same(t, []any{answer.ID, answer.Outcome == client.Pending}, []any{answer.ID, record.Request.Shown.Pending})
	}
	same(t, answers.Results[len(writes)-1].Outcome, client.Pending)
}

// A session names a stream only while it has tentative writes there, so its token must not
// grow with the number of its writes, nor with the replicas that it has been to.
func TestASessionNamesOnlyStreamsWithTentativeWrites(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	office := c.voter(node.Config{})
	laptop := office.At(c.start("laptop", "laptop", node.Config{Join: []string{office.peer}}).url)
	streams := func() int { return len(must(office.server.tokens.Decode(office.Session())).Writes) }
	for i := range 20 {
		must(laptop.Submit(ctx, book(fmt.Sprint("a:", i), "T-1", i, i+1)))
		if streams() > 1 {
			t.Fatalf("after %d writes at one replica, the token names %d streams", i+1, streams())
		}
	}
	must(laptop.Result(ctx, "a:19", client.WaitCommitted(time.Minute)))
	same(t, streams(), 0)
}

// Its copy records an answer. If the client were told "pending" and the write came out as recorded, nothing would ever tell it.
func TestAReplicaThatStopsDuringAWaitGivesTheRecordedAnswer(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	office := c.voter(node.Config{})
	laptop := c.start("laptop", "laptop", node.Config{Join: []string{office.peer}})
	must(office.At(laptop.url).Resource(ctx, "T-1", client.Timeout(20*time.Second)))
	office.stop()

	answer := make(chan client.Result)
	go func() { answer <- must(laptop.Submit(ctx, book("a:1", "T-1", 1, 2), final)) }()
	watcher := client.New(client.Config{URLs: []string{laptop.url}, Token: laptop.token})
	for _, err := watcher.Booking(ctx, "a:1"); err != nil; _, err = watcher.Booking(ctx, "a:1") {
		time.Sleep(10 * time.Millisecond)
	}
	must(watcher.Submit(ctx, book("b:1", "T-2", 1, 2), client.WaitCommitted(200*time.Millisecond))) // by then the first is saved
	laptop.server.Node.Close()
	got := <-answer
	same(t, []any{got.State, got.Outcome, got.Ticket != ""}, []any{client.Tentative, client.Booked, true})
	same(t, len(must(laptop.server.tokens.Decode(laptop.Session())).Tickets), 1)
}

// No token can name that many streams, so no view is known to have the session's writes.
func TestASessionWithTooManyStreamsReadsAgainAfterAReset(t *testing.T) {
	s := newVoter(t)
	var tokens []string
	for i := range 1000 {
		tokens = append(tokens, s.server.tokens.Encode(session.Session{Writes: []bayou.Name{{Stream: ^bayou.Stream(i), Seq: 1}}}))
	}
	accepted := s.raw("POST /v1/writes", goodWrite, client.SessionHeader, strings.Join(tokens, ","))
	accepted.want(t, 200, "")
	token := accepted.Header.Get(client.SessionHeader)
	same(t, []bool{len(token) <= session.TokenMax, must(s.server.tokens.Decode(token)).Overflowed}, []bool{true, true})

	unnamed := s.server.tokens.Encode(session.Session{Overflowed: true})
	s.raw("GET /v1/resources?timeout=0s", "", client.SessionHeader, unnamed).want(t, 503, "")
	s.raw("GET /v1/resources?view=committed", "", client.SessionHeader, unnamed).want(t, 200, "")
	s.raw("GET /v1/resources?stale=ok", "", client.SessionHeader, unnamed).want(t, 200, "")
	token = s.raw("POST /v1/session/reset", "", client.SessionHeader, token).Header.Get(client.SessionHeader)
	s.raw("GET /v1/resources", "", client.SessionHeader, token).want(t, 200, "")
}
