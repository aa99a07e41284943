package e2e

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"emberline/client"
	"emberline/internal/booking"
	"emberline/internal/lab/cluster"
	"emberline/internal/long"
	"emberline/internal/node"
	"emberline/internal/release"
	"emberline/internal/replica"
	"emberline/internal/schema"
	"emberline/internal/session"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

func (l *lab) expectActive(name, id string) {
	l.t.Helper()
	b, err := l.at(name).Booking(l.t.Context(), id, client.Timeout(patience))
	if l.must(err); b.Status != client.Active {
		l.t.Fatalf("%s is %+v", id, b)
	}
}

func TestCrewGainsNothingAtALaggingReplica(t *testing.T) {
	const camp, office = "camp-1-server", "voter-1"
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	engine, vandal := l.issue("e41", trust.Crew), l.issue("vandal", trust.Crew)
	l.must(l.Cut("camp-1"))
	owner, flights := engine.at(office), bookFlights("e41", 4)
	l.submitAll(owner, flights[:3])
	l.final(owner, "e41:3")

	// He books under the engine's id, and cancels "his own". Then he cancels blind, and ahead.
	l.submitAll(vandal.at(camp), []client.Write{bookTender("e41:1"), cancelOf("v:1", "e41:1"), cancelOf("v:2", "e41:2"), cancelOf("v:3", "e41:4")})
	// The engine's own amend is taken there too, although the camp can't tell whose it is.
	amend := client.Write{ID: "e41:9", Amend: &client.Amend{Booking: "e41:3", Needs: bookTender("").Book.Needs}}
	l.expect(l.submit(engine.resume(owner, camp), amend), "tentative pending")

	l.must(l.Heal("camp-1"))
	l.expect(l.final(owner, "e41:9"), "committed booked T-14/0")
	l.expectDenied(l.final(owner, "v:1"), client.DeniedOwner)
	l.expectDenied(l.final(owner, "v:2"), client.DeniedOwner)
	l.submit(owner, flights[3])
	l.settle()
	for _, w := range flights {
		l.expectActive(camp, w.ID)
	}
	if _, err := vandal.at(camp).Submit(t.Context(), cancelOf("v:4", "e41:1")); statusOf(err) != http.StatusForbidden {
		t.Errorf("once the camp knows, he gets %v", err)
	}
	l.user(office).expect("audit", 0)
}

// A changed program leaves out the API's checks. It is here a node with no API before it.
func TestChangedProgramHasOnlyItsTokensRights(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	office := l.at("voter-1")
	l.submit(office, bookTender("e41:1"))
	id, token := l.laptopKey("stolen"), l.issue("thief", trust.Crew).token
	caller, err := id.Verify(token)
	l.must(err)
	stolen, err := node.Start(node.Config{
		Dir: t.TempDir(), Identity: id, Site: "away", Listen: "127.0.0.1:0", Join: []string{l.replica("voter-1").Peer}, Log: slog.New(slog.DiscardHandler),
	})
	l.must(err)
	defer stolen.Close()

	voter, _ := schema.ParseKeyID(l.keyOf("voter-1"))
	for i, c := range []struct {
		request booking.Request
		want    client.Denial
	}{
		{booking.Request{Op: booking.Cancel, Booking: "e41:1"}, client.DeniedOwner},
		{booking.Request{Op: booking.Put, Resource: schema.Resource{ID: "T-14", Kind: "scrap"}}, client.DeniedRights},
		{booking.Request{Op: booking.Revoke, Revocation: schema.Revocation{Replica: voter}}, client.DeniedRights},
	} {
		c.request.By = id.Author(caller)
		sub := replica.Write{ID: fmt.Sprint("thief:", i), Request: &c.request}
		// A retry is not refused for its owner.
		_, err := stolen.Submit(t.Context(), &replica.WriteCall{Writes: []replica.Write{sub}, Token: token, Session: new(session.Session), Retry: true})
		l.must(err)
		l.expectDenied(l.final(office, sub.ID), c.want)
	}
	l.expectActive("voter-1", "e41:1")
}

// An endless reader repeats one byte, and counts how many were taken.
type endless struct {
	fill  byte
	taken atomic.Int64
}

func (e *endless) Read(p []byte) (int, error) {
	e.taken.Add(int64(len(p)))
	return copy(p, bytes.Repeat([]byte{e.fill}, len(p))), nil
}

// post returns the status of the answer, or 0 if the replica hung up on the request.
func (l *lab) post(name, path string, body io.Reader, headers ...string) int {
	l.t.Helper()
	request, err := http.NewRequestWithContext(l.t.Context(), http.MethodPost, l.replica(name).URL+path, body)
	l.must(err)
	request.Header.Set("Authorization", "Bearer "+l.Token)
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0
	}
	l.must(response.Body.Close())
	return response.StatusCode
}

func TestOversizedRequestsAndBombsStoreNothing(t *testing.T) {
	const victim, bombBytes = "voter-1", 64 << 20
	l := up(t, cluster.Spec{Voters: 1})
	before := l.status(victim)

	for path, start := range map[string]string{"/v1/writes": `{"id": "`, "/v1/writes/batch": `{"writes": [{"id": "`} {
		flood := &endless{fill: 'x'}
		status := l.post(victim, path, io.MultiReader(strings.NewReader(start), flood))
		if status != 0 && status != http.StatusRequestEntityTooLarge || flood.taken.Load() > bombBytes {
			t.Errorf("an endless body at %s gets %d, after %d bytes", path, status, flood.taken.Load())
		}
	}
	if status := l.post(victim, "/v1/writes", nil, "X-Padding", strings.Repeat("x", 2<<20)); status != 0 && status != http.StatusRequestHeaderFieldsTooLarge {
		t.Errorf("a huge header gets %d", status)
	}
	if status := l.post(victim, "/v1/writes", strings.NewReader(`{"book": `+strings.Repeat("[", 100_000))); status != http.StatusBadRequest {
		t.Errorf("deep nesting gets %d", status)
	}

	// No body is ever inflated. If this one were, it would be too large, not malformed.
	var zipped bytes.Buffer
	zip := gzip.NewWriter(&zipped)
	_, err := io.Copy(zip, io.LimitReader(&endless{fill: ' '}, bombBytes))
	l.must(errors.Join(err, zip.Close()))
	if status := l.post(victim, "/v1/writes/batch", &zipped, "Content-Encoding", "gzip"); status != http.StatusBadRequest {
		t.Errorf("a gzip bomb gets %d", status)
	}

	// A carried file's frames are inflated, so this bomb is signed with a stolen key.
	thief := l.laptopKey("thief")
	hello := wire.Hello{Build: release.This(), Self: wire.Member{Name: thief.Name, Role: wire.Laptop}}
	l.expectNotCarried(victim, l.carriedBy(thief, hello, wire.Writes{{Body: strings.Repeat("x", bombBytes)}}), "bad frame")

	if after := l.status(victim); after.Digest != before.Digest || after.TentativeSeen != before.TentativeSeen {
		t.Errorf("something was stored:\n%+v\n%+v", before, after)
	}
}

func TestSlowClientsHoldNobodyUp(t *testing.T) {
	long.Only(t)
	l := up(t, cluster.Spec{Voters: 1})
	office := l.at("voter-1")
	l.submitAll(office, bookFlights("bulk", 5000))
	open := func(text string) net.Conn {
		conn, err := net.Dial("tcp", strings.TrimPrefix(l.replica("voter-1").URL, "http://"))
		l.must(err)
		t.Cleanup(func() { conn.Close() })
		_, err = io.WriteString(conn, text)
		l.must(err)
		return conn
	}
	headers := " HTTP/1.1\r\nHost: replica\r\nAuthorization: Bearer " + l.Token + "\r\n"
	var unfinished []net.Conn
	for i := range 100 {
		unfinished = append(unfinished, open(""), open("POST /v1/writes"+headers))
		open("POST /v1/writes" + headers + "Content-Length: 1000\r\n\r\n{")
		if i%10 == 0 { // these never read their answers
			open(strings.Repeat("GET /v1/log?limit=10000"+headers+"\r\n", 5))
			open("GET /v1/events" + headers + "Last-Event-ID: 0\r\n\r\n")
		}
	}

	l.submit(office, bookTender("e41:1"))
	l.expect(l.final(office, "e41:1"), "committed booked T-14/0")
	for _, conn := range unfinished {
		l.limit(conn)
		l.awaitHangUp(conn, "its unfinished headers")
	}
}
