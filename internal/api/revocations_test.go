package api

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/node"
	"emberline/internal/trust"
)

func TestRevocationOutlivesALostHistory(t *testing.T) {
	c := newCluster(t)
	voter, dir, lost := c.voter(node.Config{}), t.TempDir(), c.token(trust.Crew)
	laptop := c.start("laptop", "laptop", node.Config{Dir: dir, Join: []string{voter.peer}})
	revoke := client.Revoke{Token: must(voter.server.Identity.Verify(lost)).Token.ID.String(), Note: "lost"}
	laptop.raw("GET /v1/status", "", "Authorization", "Bearer "+lost).want(t, 200, "")
	must(laptop.Submit(t.Context(), client.Write{ID: "admin:1", Revoke: &revoke}, final))
	same(t, must(laptop.Revocations(t.Context(), client.Timeout(20*time.Second))), []client.Revocation{{ID: "admin:1", State: client.Committed, By: "tester", Revoke: revoke}})

	laptop.stop()
	voter.stop()
	must(0, os.RemoveAll(filepath.Join(dir, "history")))
	laptop = c.start("laptop", "laptop", node.Config{Dir: dir})
	laptop.raw("GET /v1/backup", "", "Authorization", "Bearer "+lost).want(t, 401, "Authorization")
	laptop.raw("GET /v1/status", "").want(t, 200, "") // another token of that name
}

func TestBadRevocations(t *testing.T) {
	s := newVoter(t)
	for fields, field := range map[string]string{
		``: "revoke", `"issued": true`: "revoke", `"token": "00000000000000a1", "issued": true`: "revoke",
		`"token": "00000000000000a1", "replica": "00000000000000a1"`: "revoke",
		`"token": "a1"`: "revoke.token", `"replica": "0000000000000000"`: "revoke.replica",
		`"name": "e41"`: "revoke.issued_before", `"name": "e41", "issued_before": "2200-01-01T00:00:00Z"`: "revoke.issued_before",
	} {
		s.raw("POST /v1/writes", `{"revoke": {`+fields+`}}`).want(t, 400, field)
	}
}
