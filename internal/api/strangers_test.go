package api

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"emberline/client"
)

// begin opens a connection, and sends the start of a request.
func (s *site) begin(text string) net.Conn {
	conn := must(net.Dial("tcp", strings.TrimPrefix(s.url, "http://")))
	s.t.Cleanup(func() { conn.Close() })
	_, _ = conn.Write([]byte(text)) // the replica may hang up meanwhile
	return conn
}

func stillOpen(conns []net.Conn) int { return openFor(time.Millisecond, conns) }

// A read whose deadline passes before it begins doesn't look, so a short patience may count a closed connection.
func openFor(patience time.Duration, conns []net.Conn) (open int) {
	for _, conn := range conns {
		_ = conn.SetReadDeadline(time.Now().Add(patience))
		if _, err := conn.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
			open++
		}
	}
	return open
}

func (s *site) finish(conn net.Conn) {
	s.t.Helper()
	fmt.Fprintf(conn, "Authorization: Bearer %s\r\n\r\n", s.token)
	if answer, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil || answer.StatusCode != http.StatusOK {
		s.t.Fatalf("an honest request got %v, %v", answer, err)
	}
}

const requestStart = "GET /v1/keys HTTP/1.1\r\nHost: replica\r\n"

func TestStrangersShareOneBudgetForTheirHeaders(t *testing.T) {
	for _, size := range []int{60_000, 2_000_000} {
		s := newVoter(t)
		slow := s.begin(requestStart)
		room := strangerCostMax / (size*byteCost - freeCost)
		var flood []net.Conn
		for range 3 * room {
			flood = append(flood, s.begin(requestStart+"Cookie: "+strings.Repeat("a", size)))
		}
		for deadline := time.Now().Add(headerTimeout / 2); stillOpen(flood) > room; {
			if time.Now().After(deadline) {
				t.Fatalf("%d strangers hold %d bytes each, and there is room for %d", stillOpen(flood), size, room)
			}
		}
		s.finish(slow)
	}
}

func TestALongHeaderIsForgivenWithAGoodToken(t *testing.T) {
	s := newVoter(t)
	var conns []net.Conn
	for range 10 {
		conns = append(conns, s.begin(requestStart+"Cookie: "+strings.Repeat("a", 2_000_000)+"\r\n"))
		s.finish(conns[len(conns)-1])
	}
	if open := stillOpen(conns); open != len(conns) {
		t.Errorf("only %d of %d connections are left", open, len(conns))
	}
}

func TestSilentStrangersGiveWayAndKnownClientsDoNot(t *testing.T) {
	s := newVoter(t)
	known := s.begin(requestStart)
	s.finish(known)
	var flood []net.Conn
	for range strangersMax + 100 {
		flood = append(flood, s.begin(""))
	}
	s.finish(s.begin(requestStart))
	if open := openFor(headerTimeout/10, flood[:100]); open > 0 {
		t.Errorf("%d of the oldest strangers are left", open)
	}
	fmt.Fprint(known, requestStart)
	s.finish(known)
}

// Over HTTP/2 the batches that wait for a pass would fill their connection's window, and hold up all its other requests.
func TestAClientThatPrefersHTTP2IsServedWithHTTP1(t *testing.T) {
	s, certified := newVoter(t), httptest.NewUnstartedServer(nil)
	certified.EnableHTTP2 = true
	certified.StartTLS()
	certified.Close()
	cfg := s.server.Config
	cfg.TLS = certified.TLS.Clone()
	cfg.TLS.NextProtos = nil
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan error)
	go func() { stopped <- New(cfg).Serve(ctx, listener) }()
	defer func() { stop(); <-stopped }()

	url := "https://" + listener.Addr().String()
	answer := must(certified.Client().Get(url + "/healthz"))
	if answer.Body.Close(); answer.ProtoMajor != 1 || answer.StatusCode != http.StatusOK {
		t.Fatalf("the answer is %s over %s", answer.Status, answer.Proto)
	}
	crew := client.New(client.Config{URLs: []string{url}, Token: s.token, Attempts: 1, HTTP: certified.Client()})
	if r := must(crew.Submit(ctx, book("e41:1", "T-1", 8, 9), final)); r.State != client.Committed {
		t.Errorf("the result is %+v", r)
	}
}
