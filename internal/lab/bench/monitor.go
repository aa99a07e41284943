package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"emberline/client"
)

const (
	closePoll = 20 * time.Millisecond
	// pollsPerSecondMax keeps watching hundreds of replicas from becoming the load.
	pollsPerSecondMax = 2000
	remoteTrafficPoll = 250 * time.Millisecond // each one runs a command
)

func pollEvery(replicas int) time.Duration {
	return max(closePoll, time.Duration(replicas)*time.Second/pollsPerSecondMax)
}

// A monitor records what replicas serve and what links carry. It notices a change
// up to one poll late, so times taken from it err on the long side.
type monitor struct {
	h       *harness
	watched []*replica // not those that joined later
	halt    context.CancelFunc
	pollers sync.WaitGroup
	// sparing leaves the laptops alone, while their own use of the CPU is measured.
	sparing atomic.Bool

	mu       sync.Mutex
	progress map[*replica][]progress // changes only
	carried  map[string][]carried    // by site
	failure  error
}

type progress struct {
	at         time.Duration
	commit     uint64
	received   uint64
	tentative  int
	unanswered int
	ready      bool
}

func progressOf(s client.Status) progress {
	return progress{commit: s.Commit, received: s.Received, tentative: s.Tentative, unanswered: s.Progress.ToSend, ready: s.Ready}
}

// carried is a link's running totals of bytes.
type carried struct {
	at       time.Duration
	up, down uint64
}

func (c carried) since(earlier carried) carried {
	return carried{c.at - earlier.at, c.up - earlier.up, c.down - earlier.down}
}

func (h *harness) carried(site string) (carried, error) {
	up, down, err := h.lab.Traffic(site)
	return carried{h.now(), up, down}, err
}

// watch follows the voters and some camps closely, with those camps' links, and
// all other replicas as closely as their number allows.
func (h *harness) watch(ctx context.Context, camps ...string) *monitor {
	m := &monitor{h: h, watched: slices.Clone(h.replicas), progress: map[*replica][]progress{}, carried: map[string][]carried{}}
	ctx, m.halt = context.WithCancel(ctx)
	repeat := func(every time.Duration, poll func()) {
		m.pollers.Go(func() {
			for due := h.now() + rand.N(every); sleep(ctx, due-h.now()) == nil; due = max(due+every, h.now()) {
				poll()
			}
		})
	}
	inCamps := len(h.at(camps...))
	for _, r := range h.replicas {
		every := pollEvery(len(h.replicas))
		if r.office() {
			every = closePoll
		} else if slices.Contains(camps, r.Site) {
			every = pollEvery(inCamps)
		}
		repeat(every, func() { m.pollStatus(ctx, r) })
	}
	every := closePoll
	if h.opts.Cluster != "" {
		every = remoteTrafficPoll
	}
	for _, site := range camps {
		repeat(every, func() { m.pollLink(ctx, site) })
	}
	return m
}

func (m *monitor) pollStatus(ctx context.Context, r *replica) {
	if r.Role == "laptop" && m.sparing.Load() {
		return
	}
	status, err := r.api.Status(ctx)
	if err != nil {
		return // killed; one that should be running is missed when all must agree
	}
	now := progressOf(status)
	m.mu.Lock()
	defer m.mu.Unlock()
	if series := m.progress[r]; len(series) > 0 {
		if now.at = series[len(series)-1].at; now == series[len(series)-1] {
			return
		}
	}
	now.at = m.h.now()
	m.progress[r] = append(m.progress[r], now)
}

func (m *monitor) pollLink(ctx context.Context, site string) {
	now, err := m.h.carried(site)
	m.mu.Lock()
	defer m.mu.Unlock()
	if err == nil {
		m.carried[site] = append(m.carried[site], now)
	} else if ctx.Err() == nil {
		m.failure = cmp.Or(m.failure, err)
	}
}

func (m *monitor) stop() error {
	m.halt()
	m.pollers.Wait()
	return m.failure
}

// progressAt returns the last that was seen of a replica by a given time.
func (m *monitor) progressAt(r *replica, at time.Duration) progress {
	m.mu.Lock()
	defer m.mu.Unlock()
	series := m.progress[r]
	if i := sort.Search(len(series), func(i int) bool { return series[i].at > at }); i > 0 {
		return series[i-1]
	}
	return progress{}
}

// commitsAt returns the lowest and highest commit of some replicas at a time.
func (m *monitor) commitsAt(replicas []*replica, at time.Duration) (lowest, highest uint64) {
	lowest = math.MaxUint64
	for _, r := range replicas {
		commit := m.progressAt(r, at).commit
		lowest, highest = min(lowest, commit), max(highest, commit)
	}
	return lowest, highest
}

// carriedAt returns the first reading of a link from a given time on, or else the last.
func (m *monitor) carriedAt(site string, at time.Duration) carried {
	m.mu.Lock()
	defer m.mu.Unlock()
	series := m.carried[site]
	if len(series) == 0 {
		return carried{}
	}
	return series[sort.Search(len(series)-1, func(i int) bool { return series[i].at >= at })]
}

// reached returns when the last of some replicas was first seen ready and in a
// given condition.
func (m *monitor) reached(replicas []*replica, condition func(progress) bool) (time.Duration, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	var last time.Duration
	for _, r := range replicas {
		series := m.progress[r]
		i := slices.IndexFunc(series, func(p progress) bool { return p.ready && condition(p) })
		if i < 0 {
			return 0, fmt.Errorf("%s has not been seen there", r.Name)
		}
		last = max(last, series[i].at)
	}
	return last, nil
}

// quiet waits for the running replicas to agree after the last write, and returns
// how long they took.
func (m *monitor) quiet(ctx context.Context, lastWrite time.Duration) (time.Duration, error) {
	commit, err := m.h.converge(ctx, m.h.running())
	if err != nil {
		return 0, err
	}
	var at time.Duration
	err = m.h.await(ctx, "quiet", closePoll, func() (err error) {
		at, err = m.reached(m.h.running(), func(p progress) bool { return p.commit >= commit && p.tentative == 0 })
		return err
	})
	return max(0, at-lastWrite), err
}

// longestGap returns the longest time in a span in which no voter served a new commit.
func (m *monitor) longestGap(from, to time.Duration) time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	var seen []progress
	for r, series := range m.progress {
		if r.office() {
			seen = append(seen, series...)
		}
	}
	slices.SortFunc(seen, func(a, b progress) int { return cmp.Compare(a.at, b.at) })
	highest, last, longest := uint64(0), from, time.Duration(0)
	for _, p := range seen {
		if p.commit <= highest {
			continue
		}
		highest = p.commit
		if p.at > from && last < to {
			longest, last = max(longest, p.at-last), p.at
		}
	}
	return max(longest, to-last)
}
