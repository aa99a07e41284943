package torture

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/lab/history"
)

const changeWait = 5 * time.Second

// askGroup puts a change to a voter, and reports whether it came about. Amid the other
// faults a refusal or silence is no violation.
func (a *attack) askGroup(at cluster.Replica, method, path string, query url.Values, wait time.Duration) (done bool) {
	ctx, cancel := context.WithTimeout(a.ctx, wait+statusWait)
	defer cancel()
	query.Set("timeout", wait.String())
	path += "?" + query.Encode()
	answer, err := a.line.exchange(ctx, method, at.URL+path, "", nil)
	a.record(history.Remark, at.Name, fmt.Sprintf("%s %s: %d %v", method, path, answer.code, err))
	return answer.code == http.StatusOK
}

func (a *attack) handOver() {
	a.askGroup(a.targets[0], http.MethodPost, "/v1/handover", url.Values{}, changeWait)
}

// replace has a running voter removed, and starts it again as a new machine of the same name.
func (a *attack) replace() {
	r := a.targets[0]
	if !a.mayDestroy(r) {
		return
	}
	others := slices.DeleteFunc(all("voter")(a), func(o cluster.Replica) bool { return o.Name == r.Name })
	for !a.stands(r, "removed") {
		a.askGroup(others[a.rng.IntN(len(others))], http.MethodDelete, "/v1/voters/"+r.Name, url.Values{}, changeWait)
		if !sleep(a.stop, pollEvery) {
			return
		}
	}
	a.linger()
	a.kill(r.Name)
	a.succeed(r)
}

// succeed starts a new machine in the place of a removed voter that is dead, and waits until it has its vote.
func (a *attack) succeed(r cluster.Replica) {
	a.must(a.lab.Reenrol(r.Name))
	a.record(history.Wipe, r.Name, "")
	a.record(history.NewKey, r.Name, "")
	a.start(a.ctx, r.Name)
	for !a.stands(r, "voter", "primary") && sleep(a.stop, pollEvery) {
	}
}

// stands reports whether a voter gives one of these as its own standing.
func (a *attack) stands(r cluster.Replica, standings ...string) bool {
	ctx, cancel := context.WithTimeout(a.ctx, statusWait)
	defer cancel()
	var group client.Voters
	if a.line.get(ctx, r.URL+"/v1/voters", &group) != nil {
		return false
	}
	return slices.ContainsFunc(group.Voters, func(v client.Voter) bool {
		return v.Name == r.Name && v.Linked && slices.Contains(standings, v.Standing)
	})
}
