package client

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func TestAJoinAtAReplicaThatHangsHoldsUpNoCallAtAnother(t *testing.T) {
	asked, over := make(chan struct{}), make(chan struct{})
	hung := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		close(asked)
		<-over
	}))
	defer hung.Close()
	defer close(over)
	well := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(ReleaseHeader, "test")
		if r.URL.Path == joinPath {
			io.WriteString(w, `{"session": "joined"}`)
		} else {
			io.WriteString(w, `{"id": "`+r.Header.Get(SessionHeader)+`"}`)
		}
	}))
	defer well.Close()

	first := New(Config{URLs: []string{hung.URL}, Attempts: 1, Session: strings.Repeat("a", 4000) + "," + strings.Repeat("b", 4000)})
	go first.Result(t.Context(), "e41:1")
	<-asked
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	if got, err := first.At(well.URL).Result(ctx, "e41:1"); err != nil || got.ID != "joined" {
		t.Errorf("the other replica was sent the session %q: %v", got.ID, err)
	}
}
