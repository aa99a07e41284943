package torture

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/lab/history"
)

const (
	changeWait = 5 * time.Second
	// forceAfter is how long commits stand still before an operator forces an election, and forceWait the time that gets.
	forceAfter, forceWait = 5 * time.Second, 15 * time.Second
)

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
	var operator sync.WaitGroup
	defer operator.Wait()
	over := make(chan struct{})
	defer close(over)
	operator.Go(func() { a.endWaitsForCamps(others, over) })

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

// endWaitsForCamps does what the voters' status advises while a replacement is under way. The voters that remain may be
// two offices, and after a crash those must wait for the camps, which the other faults can keep away for the rest of the run.
func (a *attack) endWaitsForCamps(voters []cluster.Replica, over <-chan struct{}) {
	commit, since := a.lookout.highest(), time.Now()
	for sleep(over, pollEvery) {
		if now := a.lookout.highest(); now > commit {
			commit, since = now, time.Now()
		}
		if time.Since(since) < forceAfter {
			continue
		}
		if _, giveUp := a.advisedForce(voters); giveUp != nil {
			a.force(voters, over)
			since = time.Now()
		}
	}
}

// force has the voters elect a primary without the camps. That takes longer than the faults leave them alone, so
// it claims each voter as its fault ends, and keeps them until the replacement is over or forceWait has passed.
func (a *attack) force(voters []cluster.Replica, over <-chan struct{}) {
	for _, r := range voters {
		for !a.claim(r.Name) {
			if !sleep(over, pollEvery) {
				return
			}
		}
		defer a.release(r.Name)
	}
	for end := time.Now().Add(forceWait); time.Now().Before(end) && sleep(over, pollEvery); {
		at, giveUp := a.advisedForce(voters)
		if giveUp != nil && a.askGroup(at, http.MethodPost, "/v1/force-election", url.Values{"give_up": {strings.Join(giveUp, ",")}}, forceWait) {
			a.log.Info("forced an election", "given_up", giveUp, "commit", a.lookout.highest())
			a.forced.Add(1)
		}
	}
}

// advisedForce finds a voter that waits for a camp whose link a fault has, and returns the camps that it would give up.
// Any other wait is left for P7 to find.
//
// A force that gives up only camps is refused unless all the voters are in reach. Their disks are whole, since the
// replacement counts as a lost one. So it may lose nothing, and the judge excuses nothing for it.
func (a *attack) advisedForce(voters []cluster.Replica) (at cluster.Replica, giveUp []string) {
	noCamp := func(site string) bool { return len(a.inSite(site, "camp")) == 0 }
	for _, r := range voters {
		if awaited, giveUp := readAdvice(a.line.status(a.ctx, r).Stalled); a.anyClaimed(awaited) && !slices.ContainsFunc(giveUp, noCamp) {
			return r, giveUp
		}
	}
	return at, nil
}

var advice = regexp.MustCompile("waits until .* camp servers.* bring back the links to ([^.]+)\\..*`emberline voters force --give-up ([^`]+)`")

// readAdvice returns the camps that a voter says it has not heard since its start, and the sites in the force that it names.
func readAdvice(stalled string) (awaited, giveUp []string) {
	found := advice.FindStringSubmatch(stalled)
	if found == nil {
		return nil, nil
	}
	return strings.Split(found[1], ", "), strings.Split(found[2], ",")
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
