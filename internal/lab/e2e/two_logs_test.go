package e2e

import (
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"emberline/client"
	"emberline/internal/long"
)

// get returns an answer as it came.
func (c *computer) get(path string) (status int, header http.Header, body string) {
	c.t.Helper()
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, "http://"+c.api+path, nil)
	c.must(err)
	request.Header.Set("Authorization", "Bearer "+c.token())
	response, err := http.DefaultClient.Do(request)
	c.must(err)
	data, err := io.ReadAll(response.Body)
	c.must(errors.Join(err, response.Body.Close()))
	return response.StatusCode, response.Header, string(data)
}

// expectNothingFinal asks in every way about a booking that is in the replica's log.
func (c *computer) expectNothingFinal(why, id string) {
	c.t.Helper()
	c.await("in dispute", func(s client.Status) bool { return s.Ready && strings.Contains(s.Alarm, why) })
	for _, path := range []string{"/v1/writes/" + id, "/v1/bookings/" + id, "/v1/bookings", "/v1/resources/T-14/bookings"} {
		status, header, body := c.get(path)
		final := strings.Contains(body, `"committed"`) || strings.HasPrefix(path, "/v1/writes/") && (strings.Contains(body, `"commit"`) || !strings.Contains(body, why))
		if status != http.StatusOK || header.Get(client.DisputedHeader) != "true" || final || !strings.Contains(body, `"tentative"`) {
			c.t.Errorf("%s: %d %s", path, status, body)
		}
	}
	for _, path := range []string{"/v1/writes/" + id + "?wait=committed", "/v1/bookings/" + id + "?view=committed", "/v1/results", "/v1/events"} {
		if status, _, body := c.get(path); status != http.StatusServiceUnavailable || !strings.Contains(body, why) {
			c.t.Errorf("%s: %d %s", path, status, body)
		}
	}
	if exported := c.run("export"); !strings.Contains(exported, id) {
		c.t.Errorf("the export lacks %s: %s", id, exported)
	}
}

// restoredElsewhere prepares a new machine from a voter's keys and a backup that is taken now.
func (c *computer) restoredElsewhere() *computer {
	successor, backup := newComputer(c.t), filepath.Join(c.t.TempDir(), "backup")
	c.run("backup", backup)
	c.must(os.CopyFS(filepath.Join(successor.home, "identity"), os.DirFS(filepath.Join(c.home, "identity"))))
	c.must(os.WriteFile(filepath.Join(successor.home, "token"), []byte(c.token()), 0o600))
	settings := "site = 'south'\napi = '" + successor.api + "'\nlisten = '" + successor.peer + "'\n"
	c.must(os.WriteFile(filepath.Join(successor.home, "emberline.toml"), []byte(settings), 0o600))
	successor.run("restore", backup)
	return successor
}

// The camp is away during the restore, with a booking that the backup lacks. No replica but the successor knows of the restore when the old machine returns.
func TestTheOnlyVoterAndItsCampReturnAfterARestore(t *testing.T) {
	long.Only(t)
	old := foundCluster(t, "--name", "solo", "--site", "north")
	old.commits(fleet()...)
	camp := old.enrols("post", "--role", "camp", "--site", "ridge")
	camp.await("caught up", func(s client.Status) bool { return s.Ready })
	successor := old.restoredElsewhere()
	camp.commits(bookTender("lost:1"))
	camp.shutDown()
	old.switchOff()
	successor.switchOn()
	successor.refuses("ridge: not heard", "voters", "force")
	successor.forces()
	successor.commits(bookTender("new:1"))

	old.switchOn()
	old.submit(old.user(), bookFlights("late", 1)[0])
	old.expectNothingFinal("restored or moved", "lost:1")
	late := bookFlights("late", 1)[0].ID
	eventually(t, func() error {
		if _, _, body := successor.get("/v1/writes/" + late); !strings.Contains(body, `"committed"`) {
			return errors.New(body)
		}
		return nil
	})
	old.await("without a commit of its own", func(s client.Status) bool { return s.Tentative == 1 })
	successor.await("well", func(s client.Status) bool { return s.Alarm == "" })

	camp.switchOn("--join", successor.peer)
	camp.expectNothingFinal("two logs", "lost:1")
	successor.expectNothingFinal("two logs", "new:1")

	camp.shutDown()
	camp.must(errors.Join(os.RemoveAll(filepath.Join(camp.home, "data")), os.Remove(filepath.Join(camp.home, "identity", "mark"))))
	camp.switchOn("--join", successor.peer)
	camp.expect(camp.final(camp.user(), "new:1"), "committed booked T-14/0")
}

func TestAReplacedMachineReclaimsItsKey(t *testing.T) {
	long.Only(t)
	old := foundCluster(t, "--name", "solo", "--site", "north")
	old.commits(fleet()...)
	trial := old.restoredElsewhere()
	old.commits(bookTender("kept:1"))
	trial.switchOn()
	old.expectNothingFinal("restored or moved", "kept:1")
	if r := old.submit(old.user(), bookTender("kept:1")); r.State != client.Tentative || r.Commit != 0 {
		t.Errorf("a retry is answered %s", describe(r))
	}
	old.shutDown()
	old.run("reclaim")
	trial.forces()
	old.switchOn()
	old.forces()
	old.commits(bookFlights("later", 1)...)
	old.expect(old.final(old.user(), "kept:1"), "committed booked T-14/0")
	trial.await("shut out", func(s client.Status) bool { return strings.Contains(s.Alarm, "restored or moved") })
}
