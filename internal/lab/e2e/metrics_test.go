package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"testing"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/long"
)

// metric returns the first value of that name.
func (l *lab) metric(replica, name string) float64 {
	l.t.Helper()
	resp, err := http.Get(l.replica(replica).URL + "/metrics")
	l.must(err)
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	l.must(err)
	found := regexp.MustCompile(`(?m)^` + name + `(?:\{.*\})? (.*)$`).FindSubmatch(text)
	if found == nil {
		l.t.Fatalf("%s has no metric %s", replica, name)
	}
	value, err := strconv.ParseFloat(string(found[1]), 64)
	l.must(err)
	return value
}

func TestMetricsThatAlertsUse(t *testing.T) {
	const camp, age = "camp-1-server", "emberline_oldest_tentative_age_seconds"
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	alerts, err := os.ReadFile("../../../deploy/alerts.yml")
	l.must(err)
	for _, name := range regexp.MustCompile(`emberline_\w+`).FindAll(alerts, -1) {
		l.metric("voter-1", string(name))
		if !bytes.HasPrefix(name, []byte("emberline_replica_")) { // only voters have those
			l.metric(camp, string(name))
		}
	}

	l.must(l.Cut("camp-1"))
	l.submit(l.at(camp), bookTender("e41:1"))
	eventually(t, func() error {
		if got := l.metric(camp, age); got < 2 || got > 2*patience.Seconds() {
			return fmt.Errorf("%s is %v", age, got)
		}
		return nil
	})
	l.must(l.Heal("camp-1"))
	l.settle()
	if got := l.metric(camp, age); got != 0 {
		t.Errorf("with nothing tentative, %s is %v", age, got)
	}
}

func TestEveryVoterSeesTheFleet(t *testing.T) {
	long.Only(t)
	const stopped, running = "camp-1-laptop-1", "camp-1-laptop-2"
	l := up(t, cluster.Spec{Voters: 3, Camps: 1, Laptops: 2})
	await := func(voter, what string, holds func(fleet map[string]client.Replica) bool) {
		t.Helper()
		eventually(t, func() error {
			list, err := l.at(voter).Replicas(t.Context())
			fleet := map[string]client.Replica{}
			for _, r := range list.Replicas {
				fleet[r.Name] = r
			}
			if err == nil && !holds(fleet) {
				err = fmt.Errorf("%s doesn't show %s: %+v", voter, what, list)
			}
			return err
		})
	}
	await("voter-1", "the laptop", func(f map[string]client.Replica) bool { return f[stopped].Version != "" })
	l.must(l.Kill(stopped))
	l.final(l.at(running), l.submit(l.at(running), bookTender("e41:1")).ID)
	for _, voter := range []string{"voter-1", "voter-2", "voter-3"} {
		await(voter, "which laptop has stopped", func(f map[string]client.Replica) bool {
			return f[stopped].SilentS > f[running].SilentS+10 && f[stopped].Lag > 0 && f[running].Lag == 0 && f[running].Tentative == 0
		})
	}
	if silent := l.metric("voter-2", `emberline_replica_silent_seconds\{replica="`+stopped+`".*\}`); silent < 10 {
		t.Errorf("by the metrics it has been silent for %v s", silent)
	}

	l.must(errors.Join(l.Kill("voter-2"), l.Kill("voter-3")))
	l.submit(l.at(running), bookTender("e41:2"))
	await("voter-1", "the waiting write", func(f map[string]client.Replica) bool { return f[running].Tentative == 1 && f[running].WaitedS > 2 })
}
