package client_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"emberline/client"
)

func TestARefusalMayNameTheMostReplicas(t *testing.T) {
	names := strings.Repeat(strings.Repeat("t", 64)+", ", 16_384)
	voter := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Emberline-Release", "0.4.0")
		w.WriteHeader(http.StatusConflict)
		fmt.Fprintf(w, `{"title": "Conflict", "detail": "%s--give-up all:lone"}`, names)
	}))
	defer voter.Close()
	if _, err := client.New(client.Config{URLs: []string{voter.URL}}).ForceElection(t.Context()); err == nil || !strings.Contains(err.Error(), "all:lone") {
		t.Errorf("got %.200v", err)
	}
}
