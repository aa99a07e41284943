package torture

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"emberline/internal/lab/cluster"
	"emberline/internal/lab/history"
)

// A fault is something to do and whom to do it to.
type fault struct {
	name     string
	choose   func(*attack) []cluster.Replica // none, if there is nobody to do it to
	do       func(*attack)
	onSite   bool // it claims its target's site instead of the replica
	withSite bool // it claims the site as well
	onDisk   bool // its target loses disk contents
}

var faults = []fault{
	{name: "kill primary", choose: primary, do: (*attack).crash},
	{name: "kill primary", choose: primary, do: (*attack).crash},
	{name: "pause primary", choose: primary, do: (*attack).pause},
	{name: "cut primary", choose: primary, do: (*attack).cut, onSite: true},
	{name: "cut primary one way", choose: primary, do: (*attack).cutOneWay, onSite: true},
	{name: "wipe primary", choose: primary, do: (*attack).wipe, onDisk: true},
	{name: "restore primary", choose: primary, do: (*attack).restore, onDisk: true},
	{name: "hand over", choose: some(1, "voter"), do: (*attack).handOver},
	{name: "replace primary", choose: primary, do: (*attack).replace, onDisk: true},
	{name: "replace voter", choose: some(1, "voter"), do: (*attack).replace, onDisk: true},
	{name: "kill all voters", choose: all("voter"), do: (*attack).crash},
	{name: "kill voter", choose: some(1, "voter"), do: (*attack).crash},
	{name: "wipe voter", choose: some(1, "voter"), do: (*attack).wipe, onDisk: true},
	{name: "restore voter", choose: some(1, "voter"), do: (*attack).restore, onDisk: true},
	{name: "damage voter's history", choose: some(1, "voter"), do: (*attack).damageHistory, onDisk: true},
	{name: "damage history in camp", choose: some(1, "camp", "laptop"), do: (*attack).damageHistory, onDisk: true},
	{name: "kill in camp", choose: some(1, "camp", "laptop"), do: (*attack).crash},
	{name: "kill camp server", choose: some(1, "camp"), do: (*attack).crash},
	{name: "wipe in camp", choose: some(1, "camp", "laptop"), do: (*attack).wipe, onDisk: true},
	{name: "restore in camp", choose: some(1, "camp", "laptop"), do: (*attack).restore, onDisk: true},
	{name: "clone laptop", choose: some(2, "laptop"), do: (*attack).clone, onDisk: true},
	{name: "move laptop", choose: laptopOfACamp, do: (*attack).move},
	{name: "cut camp", choose: some(1, "camp"), do: (*attack).cut, onSite: true},
	{name: "cut camp for long", choose: some(1, "camp"), do: (*attack).cutForLong, onSite: true},
	{name: "cut one way", choose: some(1, "voter", "camp"), do: (*attack).cutOneWay, onSite: true},
	{name: "pause", choose: some(1, "voter", "camp", "laptop"), do: (*attack).pause},
	{name: "skew clock", choose: some(1, "voter", "camp", "laptop"), do: (*attack).skewClock},
	{name: "restore voter while cut off", choose: some(1, "voter"), do: (*attack).restoreCutOff, onDisk: true, withSite: true},
	{name: "restore camp while cut off", choose: wholeCamp, do: (*attack).restoreCutOff, onDisk: true, withSite: true},
	{name: "kill in mid-batch", choose: some(1, "voter", "camp", "laptop"), do: (*attack).interruptBatch},
	{name: "kill primary in mid-batch", choose: primary, do: (*attack).interruptBatch},
	{name: "late rival", choose: wholeCamp, do: (*attack).lateRival, withSite: true},
	{name: "fall far behind", choose: some(1, "camp"), do: (*attack).fallBehind, onSite: true},
	{name: "fall far behind", choose: some(1, "camp"), do: (*attack).fallBehind, onSite: true},
	{name: "stay away", choose: some(1, "camp"), do: (*attack).stayAway, onSite: true},
	{name: "flap", choose: some(1, "camp"), do: (*attack).flap, onSite: true},
}

// An attack is one fault in progress.
type attack struct {
	*vandal
	ctx     context.Context
	stop    <-chan struct{}
	rng     *rand.Rand
	number  int
	targets []cluster.Replica
}

func primary(a *attack) []cluster.Replica {
	r, err := a.lab.Replica(a.lookout.primary())
	if err != nil {
		return nil // there is none just now
	}
	return []cluster.Replica{r}
}

func all(roles ...string) func(*attack) []cluster.Replica {
	return func(a *attack) []cluster.Replica {
		return slices.DeleteFunc(a.lab.Replicas(), func(r cluster.Replica) bool { return !slices.Contains(roles, r.Role) })
	}
}

func some(n int, roles ...string) func(*attack) []cluster.Replica {
	return func(a *attack) []cluster.Replica {
		found := all(roles...)(a)
		if len(found) < n {
			return nil
		}
		a.rng.Shuffle(len(found), func(i, j int) { found[i], found[j] = found[j], found[i] })
		return found[:n]
	}
}

func laptopOfACamp(a *attack) []cluster.Replica {
	return slices.DeleteFunc(some(1, "laptop")(a), cluster.Replica.Lone)
}

// begin starts f in the background, if its targets can be had.
func (a *attack) begin(f fault) bool {
	a.targets = f.choose(a)
	var names []string
	for _, r := range a.targets {
		if f.onSite {
			names = append(names, r.Site)
		} else {
			names = append(names, r.Name)
		}
	}
	if f.withSite && len(names) > 0 {
		names = append(names, a.targets[0].Site)
	}
	if len(names) == 0 || !a.claim(names...) {
		return false
	}
	amnesiac := f.onDisk && a.targets[0].Role == "voter"
	if amnesiac {
		select {
		case a.amnesiacs <- struct{}{}:
			a.noteForgetful(a.targets[0].Name, true)
		default:
			a.release(names...)
			return false
		}
	}
	a.log.Info(f.name, "targets", names[:min(len(names), 8)], "of", len(names), "commit", a.lookout.highest())
	a.record(history.Remark, names[0], f.name)
	a.running.Go(func() {
		f.do(a)
		a.release(names...)
		if amnesiac && a.awaitRecovery() {
			a.noteForgetful(a.targets[0].Name, false)
			<-a.amnesiacs
		}
	})
	return true
}

// awaitRecovery waits until a voter that lost disk contents has caught up, finds nothing amiss, and has
// seen the group commit again. It reports false if the run ended first.
func (a *attack) awaitRecovery() bool {
	for range 2 {
		for ahead := a.lookout.highest(); ; {
			s := a.line.status(a.ctx, a.targets[0])
			if s.Ready && s.Primary != "" && s.Stalled == "" && s.Commit > ahead {
				break
			}
			if !sleep(a.stop, pollEvery) {
				return false
			}
		}
	}
	a.record(history.Remark, a.targets[0].Name, "has recovered")
	return true
}

// linger lets a fault last: often too briefly for anybody to notice, otherwise for some seconds.
func (a *attack) linger() {
	if a.rng.IntN(4) == 0 {
		sleep(a.stop, between(a.rng, 0, 500*time.Millisecond))
	} else {
		sleep(a.stop, between(a.rng, 500*time.Millisecond, 5*time.Second))
	}
}

func (a *attack) eachTarget(do func(name string)) {
	var doing sync.WaitGroup
	for _, r := range a.targets {
		doing.Go(func() { do(r.Name) })
	}
	doing.Wait()
}

func (a *attack) crash() {
	a.eachTarget(a.kill)
	a.linger()
	a.eachTarget(func(name string) { a.start(a.ctx, name) })
}

func (a *attack) pause() {
	name := a.targets[0].Name
	a.record(history.Pause, name, "")
	if err := a.lab.Pause(name); err != nil {
		if a.alive(name) { // otherwise watchExits will find it
			a.must(err)
		}
		return
	}
	a.linger()
	a.must(a.lab.Resume(name))
	a.record(history.Resume, name, "")
}

func (a *attack) cut() {
	a.must(a.lab.Cut(a.targets[0].Site))
	a.linger()
	a.heal()
}

func (a *attack) cutForLong() {
	a.must(a.lab.Cut(a.targets[0].Site))
	sleep(a.stop, between(a.rng, 10*time.Second, 25*time.Second))
	a.heal()
}

func (a *attack) cutOneWay() {
	up := a.rng.IntN(2) == 0
	a.record(history.Remark, a.targets[0].Site, fmt.Sprintf("loses what it sends: %t; what it is sent: %t", up, !up))
	a.must(a.lab.CutOneWay(a.targets[0].Site, up))
	a.linger()
	a.heal()
}

func (a *attack) heal() {
	a.must(a.lab.Heal(a.targets[0].Site))
	a.record(history.Remark, a.targets[0].Site, "healed")
}

func (a *attack) wipe() {
	if !a.mayDestroy(a.targets[0]) {
		return
	}
	name := a.targets[0].Name
	a.kill(name)
	a.must(a.lab.Wipe(name))
	a.record(history.Wipe, name, "")
	a.linger()
	a.start(a.ctx, name)
}

// damageHistory flips a bit in each log file of a replica's history, which its start then reads. The record doesn't
// call that a lost disk, so it excuses no write.
func (a *attack) damageHistory() {
	r := a.targets[0]
	a.kill(r.Name)
	paths, err := filepath.Glob(filepath.Join(r.Dir, "history", "*.log"))
	a.must(err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		a.must(err)
		if used := len(bytes.TrimRight(content, "\x00")); used > 0 {
			content[a.rng.IntN(used)] ^= 1
			a.must(os.WriteFile(path, content, 0o600))
		}
	}
	a.start(a.ctx, r.Name)
}

// restore takes a replica back to a copy of its folder, seconds old or from an earlier fault.
func (a *attack) restore() {
	r := a.targets[0]
	if a.latestCopy(r) == "" || a.rng.IntN(2) == 0 {
		a.backUp(r)
		a.linger()
	}
	if a.mayDestroy(r) {
		a.overwrite(r, a.latestCopy(r))
	}
}

// clone restores one laptop from a copy of another, which runs on.
func (a *attack) clone() {
	a.backUp(a.targets[1])
	if a.mayDestroy(a.targets[0]) {
		a.overwrite(a.targets[0], a.latestCopy(a.targets[1]))
	}
}

func (a *attack) latestCopy(r cluster.Replica) string {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.copies[r.Name]
}

// backUp stops a replica for as long as it takes to copy its folder, and drops its previous copy.
func (a *attack) backUp(r cluster.Replica) {
	if old := a.latestCopy(r); old != "" {
		a.must(os.RemoveAll(filepath.Join(a.copyDir, old)))
	}
	name := fmt.Sprintf("%s-at-fault-%d", r.Name, a.number)
	a.kill(r.Name)
	a.must(os.CopyFS(filepath.Join(a.copyDir, name), os.DirFS(r.Dir)))
	a.record(history.Copy, r.Name, name)
	a.mu.Lock()
	a.copies[r.Name] = name
	a.mu.Unlock()
	a.start(a.ctx, r.Name)
}

func (a *attack) overwrite(r cluster.Replica, copyName string) {
	a.kill(r.Name)
	a.must(a.lab.Wipe(r.Name))
	a.must(os.CopyFS(r.Dir, os.DirFS(filepath.Join(a.copyDir, copyName))))
	a.record(history.Restore, r.Name, copyName)
	a.start(a.ctx, r.Name)
}

// move carries a laptop to the next camp, with whatever it has not yet passed on.
func (a *attack) move() {
	r, servers := a.targets[0], all("camp")(a)
	here := slices.IndexFunc(servers, func(s cluster.Replica) bool { return s.Site == r.Site })
	site := servers[(here+1)%len(servers)].Site
	a.kill(r.Name)
	a.linger()
	a.record(history.Move, r.Name, site)
	a.started(r.Name, a.lab.Move(a.ctx, r.Name, site))
}

// skewClock leaves a replica's clock wrong until its next start.
func (a *attack) skewClock() {
	const year = 365 * 24 * time.Hour
	offsets := []time.Duration{5 * time.Second, -5 * time.Second, 36 * time.Hour, -36 * time.Hour, 20 * year, -80 * year}
	rates := []float64{0, 0.5, 1, 1, 1000}
	r := a.targets[0]
	skew := map[string]any{"offset_ms": offsets[a.rng.IntN(len(offsets))].Milliseconds(), "rate": rates[a.rng.IntN(len(rates))]}
	a.record(history.Skew, r.Name, fmt.Sprint(skew))
	// A replica that doesn't answer is for the checker to judge, from the crews' requests.
	answer, err := a.line.exchange(a.ctx, http.MethodPut, r.URL+"/lab/clock", "", skew)
	if err == nil && answer.code/100 != 2 {
		a.must(fmt.Errorf("set the clock of %s: %d %s", r.Name, answer.code, answer.body))
	}
}
