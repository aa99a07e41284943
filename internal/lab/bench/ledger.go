package bench

import (
	"fmt"
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"emberline/client"
)

// A phase is the part of a run in which a write was sent.
type phase uint8

const (
	historyPhase phase = iota
	backlogPhase
	missedPhase
	livePhase
	returningPhase // live writes in a camp that has just returned
)

var phaseNames = [...]string{"history", "backlog", "missed", "live", "returning"}

// The ledger holds every write that was sent, and what its client was told.
type ledger struct {
	mu sync.Mutex

	pages [][]receipt // one for each request
	// keepShown has books and amends sent with keep, so that their answers bear on their results.
	keepShown bool
}

// A receipt keeps its write as JSON and its result as a hash. With millions of
// them as structures, the garbage collector would show in the latencies.
type receipt struct {
	id      string
	write   []byte
	replica *replica
	fate    *fate         // set by the audit
	at      time.Duration // of the acknowledgement
	told    gist
	slots   uint64        // a hash of those in the answer
	shown   *client.Shown // only where it can affect the result
	phase   phase
	acked   bool
	pending bool
	waits   bool // for its final result
}

// A gist is the part of a result that is final once committed.
type gist struct {
	commit uint64 // 0 while tentative
	sum    uint64 // of the outcome and slots
}

var sumSeed = maphash.MakeSeed()

func gistOf(r client.Result) gist {
	var sum maphash.Hash
	sum.SetSeed(sumSeed)
	sum.WriteString(string(r.Outcome))
	for _, s := range r.Slots {
		sum.WriteString(s.Resource)
		maphash.WriteComparable(&sum, [3]int64{s.Start.Unix(), s.End.Unix(), int64(s.Choice)})
	}
	return gist{commit: r.Commit, sum: sum.Sum64()}
}

func slotsSum(r client.Result) (sum uint64) {
	type slot struct {
		resource   string
		start, end int64
	}
	for _, s := range r.Slots {
		sum = sum*31 + maphash.Comparable(sumSeed, slot{s.Resource, s.Start.Unix(), s.End.Unix()})
	}
	return sum
}

// enter records writes with their results, or with nil if the request failed.
func (l *ledger) enter(r *replica, phase phase, at time.Duration, waits bool, writes []client.Write, results []client.Result) {
	receipts := make([]receipt, len(writes))
	for i := range writes {
		encoded, err := json.Marshal(&writes[i])
		if err != nil {
			panic(err) // it has just been sent as JSON
		}
		receipts[i] = receipt{id: writes[i].ID, write: encoded, replica: r, at: at, phase: phase, waits: waits, acked: results != nil}
		if results != nil {
			receipts[i].told, receipts[i].pending = gistOf(results[i]), results[i].Outcome == client.Pending
			if receipts[i].slots = slotsSum(results[i]); l.keepShown {
				receipts[i].shown = &client.Shown{Outcome: results[i].Outcome, Slots: results[i].Slots, Cause: results[i].Cause, CoveredBy: results[i].CoveredBy}
			}
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pages = append(l.pages, receipts)
}

// enterHeld records the backlog of a stand-in. It must all commit, though no client has had an answer to compare.
func (l *ledger) enterHeld(r *replica, writes []client.Write) {
	l.enter(r, backlogPhase, 0, false, writes, slices.Repeat([]client.Result{{Outcome: client.Pending}}, len(writes)))
}

func (l *ledger) len() (n int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, page := range l.pages {
		n += len(page)
	}
	return n
}

// all yields the receipts so far, in the order of the answers.
func (l *ledger) all(yield func(*receipt) bool) {
	l.mu.Lock()
	pages := l.pages
	l.mu.Unlock()
	for _, page := range pages {
		for i := range page {
			if !yield(&page[i]) {
				return
			}
		}
	}
}

func (r *receipt) String() string {
	if r == nil {
		return "none"
	}
	return fmt.Sprintf("{at %s in phase %d, acknowledged %t, pending %t, commit %d, shown %+v}", r.replica.Name, r.phase, r.acked, r.pending, r.told.commit, r.shown)
}
