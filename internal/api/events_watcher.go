package api

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"emberline/internal/auth"
	"emberline/internal/node"
	"emberline/internal/replica"
	"emberline/internal/session"
	"emberline/internal/state"
)

// A watcher looks at the node on behalf of all the streams that follow one owner each, and wakes those
// whose owners may have news. So a phone costs nothing while only others' bookings change.
type watcher struct {
	node *node.Node
	// turn is held for a look. Thousands of streams may be woken at once, and a write must not queue behind them all for the node's lock.
	turn sync.Mutex

	mu     sync.Mutex
	all    map[*subscription]bool
	joined chan struct{} // nil unless run is running
}

// A subscription is one stream's interest in an owner.
type subscription struct {
	owner string
	view  replica.View
	wake  chan struct{}
	news  atomic.Uint64 // counts the times that the owner's own rows have differed
	cost  atomic.Int64  // of the stream's last look

	// These are the watcher's.
	own    uint64
	shared sharedNews
}

// sharedNews is what concerns every stream.
type sharedNews struct {
	lists    uint64
	barred   *auth.Barred
	disputed string
	failed   bool
}

const (
	roundGapMin = 100 * time.Millisecond
	// roundShare is the time that must pass for each unit of time that a round and its looks hold the node's lock.
	roundShare = 5
)

func (w *watcher) subscribe(owner string, view replica.View) *subscription {
	s := &subscription{owner: owner, view: view, wake: make(chan struct{}, 1)}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.joined == nil {
		w.all, w.joined = map[*subscription]bool{}, make(chan struct{}, 1)
		go w.run(w.joined)
	}
	w.all[s] = true
	raise(w.joined)
	return s
}

func (w *watcher) unsubscribe(s *subscription) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if delete(w.all, s); len(w.all) == 0 {
		raise(w.joined)
	}
}

func raise(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// subscriptions returns them all. If there are none, run must end.
func (w *watcher) subscriptions() []*subscription {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.all) == 0 {
		w.joined = nil
	}
	return slices.Collect(maps.Keys(w.all))
}

func (w *watcher) run(joined <-chan struct{}) {
	var tentative, committed watchedView
	for all := w.subscriptions(); len(all) > 0; all = w.subscriptions() {
		moved := w.node.Moved()
		cost := w.round(all, replica.Tentative, &tentative) + w.round(all, replica.Committed, &committed)
		time.Sleep(max(roundGapMin, min(roundShare*cost, lookGapMax)))
		select {
		case <-moved:
		case <-joined:
		}
	}
}

// A watchedView is what one round leaves for the next.
type watchedView struct {
	state.Activity
	meter costMeter
}

// round wakes those of one view that have news, and returns what that and their looks will have cost.
func (w *watcher) round(all []*subscription, view replica.View, activity *watchedView) (cost time.Duration) {
	all = slices.DeleteFunc(slices.Clone(all), func(s *subscription) bool { return s.view != view })
	if len(all) == 0 {
		return 0
	}
	owners := make([]string, len(all))
	for i, s := range all {
		owners[i] = s.owner
	}
	err := w.node.Read(noWait(context.Background()), new(session.Session), view, func(r state.Reader) {
		began := time.Now()
		activity.Activity = r.Activity(owners, activity.Activity)
		cost = activity.meter.charge(time.Since(began))
	})
	shared := sharedNews{activity.Shared, w.node.Barred(), w.node.Disputed(), err != nil}
	for i, s := range all {
		differs := s.shared != shared
		if err == nil && (s.own != activity.Owners[i] || activity.Outages[i] || s.news.Load() == 0) {
			s.own, differs = activity.Owners[i], true
			s.news.Add(1)
		}
		if s.shared = shared; differs {
			cost += time.Duration(s.cost.Load())
			raise(s.wake)
		}
	}
	return cost
}
