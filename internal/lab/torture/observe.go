package torture

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"emberline/internal/lab/cluster"
	"emberline/internal/lab/history"
)

const (
	pollEvery   = 100 * time.Millisecond
	statusWait  = 2 * time.Second
	logPageSize = 10_000
)

// A lookout keeps asking every replica for its status, on the record, so that digests are compared all
// through the run.
type lookout struct {
	mu     sync.Mutex
	latest map[string]history.Status
	peak   uint64 // the highest commit ever reported
}

// watch polls until stop is closed. It numbers its callers downward, apart from the crews.
func (o *lookout) watch(ctx context.Context, l *line, replicas []cluster.Replica, stop <-chan struct{}) {
	var pollers sync.WaitGroup
	for i, r := range replicas {
		pollers.Go(func() {
			c := caller{line: l, number: -1 - i}
			every := pollEvery
			if r.Lone() {
				every = pollTrucksEvery
			}
			for sleep(stop, every) {
				status := history.Status{Silent: true}
				if op := c.do(ctx, r, &history.Op{Kind: history.ReadStatus}, url.Values{}); op.Status != nil {
					status = *op.Status
				}
				o.mu.Lock()
				o.latest[r.Name], o.peak = status, max(o.peak, status.Commit)
				o.mu.Unlock()
			}
		})
	}
	pollers.Wait()
}

// primary names the replica that calls itself the primary and is furthest ahead, or nobody.
func (o *lookout) primary() (name string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for replica, s := range o.latest {
		if s.Primary == replica && (name == "" || s.Commit > o.latest[name].Commit) {
			name = replica
		}
	}
	return name
}

// highest is the highest commit that any replica has lately reported.
func (o *lookout) highest() (commit uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, s := range o.latest {
		commit = max(commit, s.Commit)
	}
	return commit
}

// progress returns the highest commit that each site has lately reported.
func (o *lookout) progress() (bySite map[string]uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	bySite = map[string]uint64{}
	for _, s := range o.latest {
		bySite[s.Site] = max(bySite[s.Site], s.Commit)
	}
	return bySite
}

// atVoters returns how long the log will grow without anything from a camp: the most that one
// voter has lately reported, committed and tentative together, and no less than was ever committed.
func (o *lookout) atVoters() uint64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	most := o.peak
	for _, s := range o.latest {
		if s.Role == "voter" {
			most = max(most, s.Commit+uint64(s.Tentative))
		}
	}
	return most
}

// sleep waits for d, and reports false if stop was closed first.
func sleep(stop <-chan struct{}, d time.Duration) bool {
	select {
	case <-stop:
		return false
	case <-time.After(d):
		return true
	}
}

func (l *line) status(ctx context.Context, r cluster.Replica) history.Status {
	ctx, cancel := context.WithTimeout(ctx, statusWait)
	defer cancel()
	var s history.Status
	if err := l.get(ctx, r.URL+"/v1/status", &s); err != nil {
		return history.Status{Replica: r.Name, Silent: true}
	}
	return s
}

func (l *line) statuses(ctx context.Context, replicas []cluster.Replica) []history.Status {
	all := make([]history.Status, len(replicas))
	var asking sync.WaitGroup
	for i, r := range replicas {
		asking.Go(func() { all[i] = l.status(ctx, r) })
	}
	asking.Wait()
	return all
}

// await polls all replicas until their statuses satisfy done or the limit has passed, and returns the last ones.
func (l *line) await(ctx context.Context, replicas []cluster.Replica, limit time.Duration, done func([]history.Status) bool) []history.Status {
	for deadline := time.Now().Add(limit); ; {
		all := l.statuses(ctx, replicas)
		if done(all) || time.Now().After(deadline) || !sleep(ctx.Done(), pollEvery) {
			return all
		}
	}
}

// overtime is how long replicas that are late for P7 are still waited for. No other promise can be judged
// without the whole of the final log.
const overtime = 10 * time.Minute

// settle waits for the replicas to agree, and records how they stand. P7's time counts from now.
func (l *line) settle(ctx context.Context, replicas []cluster.Replica) []history.Status {
	return l.settleBacklog(ctx, replicas, nil)
}

// settleBacklog also records how long the links needed for the backlog, if it is given a meter.
func (l *line) settleBacklog(ctx context.Context, replicas []cluster.Replica, meter linkMeter) []history.Status {
	l.record.Add(history.Event{Fault: &history.Fault{Action: history.Calm}})
	last := l.await(ctx, replicas, history.SettleLimit+overtime, history.Agree)
	settled := history.Event{Settled: last}
	if meter != nil && history.Agree(last) {
		settled.LinkFloor = meter(last)
	}
	l.record.Add(settled)
	return last
}

func allAnswer(all []history.Status) bool {
	return !slices.ContainsFunc(all, func(s history.Status) bool { return s.Silent })
}

// copyLog records the whole committed log of the replica that is furthest ahead. It reads that of the others
// too, and records the pages that differ, for the checker to find. It shows each page to visit.
func (l *line) copyLog(ctx context.Context, replicas []cluster.Replica, all []history.Status, visit func([]history.Entry)) error {
	furthest := slices.MaxFunc(all, func(a, b history.Status) int { return cmp.Compare(a.Commit, b.Commit) })
	source := slices.Index(all, furthest)
	for after := uint64(0); ; {
		pages := make([]page, len(replicas))
		var reading errgroup.Group
		for i, r := range replicas {
			if i == source || history.Agree(all) {
				reading.Go(func() error {
					return l.get(ctx, fmt.Sprintf("%s%s?after=%d&limit=%d", r.URL, resultsRoute, after, logPageSize), &pages[i])
				})
			}
		}
		if err := reading.Wait(); err != nil {
			return fmt.Errorf("read the final log: %w", err)
		}
		entries := pages[source].Entries
		if len(entries) == 0 {
			return nil
		}
		l.record.Add(history.Event{Log: entries})
		visit(entries)
		for i, p := range pages {
			if len(p.Entries) > 0 && !reflect.DeepEqual(p.Entries, entries) {
				l.record.Add(history.Event{Op: &history.Op{
					Replica: replicas[i].Name, Call: l.record.Now(), Kind: history.ReadLog, Key: resultsRoute,
					After: after, Code: http.StatusOK, Entries: p.Entries,
				}})
			}
		}
		after += uint64(len(entries))
	}
}
