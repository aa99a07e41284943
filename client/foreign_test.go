package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"emberline/client"
)

// gateway answers everything itself, with a body that could pass for a replica's.
func gateway(t *testing.T, status int, header string) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(header, "any")
		w.WriteHeader(status)
		io.WriteString(w, `{"id": "gateway"}`)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestAnAnswerThatIsNotAReplicasIsNoAnswer(t *testing.T) {
	behind := replica(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/events" {
			io.WriteString(w, "id: 1\nevent: committed\ndata: {\"id\": \"replica\"}\n\n")
		} else {
			fmt.Fprintf(w, `{"id": "replica%s"}`, r.URL.Query().Get("retry"))
		}
	})
	for _, status := range []int{200, 400, 401, 403, 404, 409, 410, 503, 507} {
		front := gateway(t, status, "Server")
		both := func() *client.Client { return client.New(client.Config{URLs: []string{front, behind}}) }
		if got, err := both().Submit(t.Context(), cancel); err != nil || got.ID != "replicatrue" {
			t.Errorf("%d: a write is answered by %q: %v", status, got.ID, err)
		}
		if got, err := both().Booking(t.Context(), "b:1"); err != nil || got.ID != "replica" {
			t.Errorf("%d: a read is answered by %q: %v", status, got.ID, err)
		}
		var told error
		ctx, stop := context.WithCancel(t.Context())
		for event, err := range both().Events(ctx, client.Follow{Interrupted: func(err error) { told = err }}) {
			if stop(); err != nil || event.Result.ID != "replica" || !strings.Contains(fmt.Sprint(told), "not an Emberline answer") {
				t.Errorf("%d: a stream has %q and %v, after %v", status, event.Result.ID, err, told)
			}
		}
		stop()
		_, err := client.New(client.Config{URLs: []string{front}, Attempts: 1}).Submit(t.Context(), cancel)
		if _, answered := errors.AsType[*client.Problem](err); answered || !client.MayBeStored(err) || !strings.Contains(err.Error(), fmt.Sprint("status ", status)) {
			t.Errorf("%d: with no other address, a write fails with %v", status, err)
		}
	}
}

func TestEitherHeaderMakesARefusalAndSoDoesAProxysLimit(t *testing.T) {
	for header, status := range map[string]int{client.ReleaseHeader: 404, client.SessionHeader: 403, "Server": 413} {
		_, err := client.New(client.Config{URLs: []string{gateway(t, status, header)}}).Submit(t.Context(), cancel)
		if !client.Refused(err) || client.MayBeStored(err) {
			t.Errorf("%d with %s: %v", status, header, err)
		}
	}
}
