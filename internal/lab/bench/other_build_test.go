package bench

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"emberline/client"
)

func TestALongSessionReachesABuildThatCannotJoinIt(t *testing.T) {
	session := strings.Repeat("token,", 2000) + "last"
	replica := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(client.ReleaseHeader, "test")
		if r.URL.Path != "/v1/writes/a" || r.Header.Get(client.SessionHeader) != session {
			w.WriteHeader(http.StatusNotFound)
		}
		w.Write([]byte("{}"))
	}))
	defer replica.Close()
	api := client.New(client.Config{URLs: []string{replica.URL}, Session: session, HTTP: &http.Client{Transport: unjoined{new(http.Transport)}}})
	if _, err := api.Result(t.Context(), "a"); err != nil {
		t.Error(err)
	}
}

func TestWithoutTheModelAWriteStillCommitsOnlyOnce(t *testing.T) {
	var l ledger
	write := client.Write{ID: "a", Cancel: &client.Cancel{Booking: "b"}}
	l.enter(new(replica), livePhase, 0, false, []client.Write{write}, nil)
	a := newAudit(&l)
	a.WithoutModel = true
	var page logPage
	for commit := range uint64(2) {
		result := client.Result{ID: "a", State: client.Committed, Outcome: client.Applied}
		page.entries, page.fates = append(page.entries, client.Entry{Commit: commit + 1, Write: &write, Result: result}), append(page.fates, a.fates["a"])
	}
	if err := a.replay(page); err == nil || !strings.Contains(err.Error(), "both commit 1 and commit 2") {
		t.Errorf("got %v", err)
	}
}
