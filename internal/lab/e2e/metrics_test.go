package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"testing"

	"emberline/internal/lab/cluster"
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
		l.metric(camp, string(name))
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
