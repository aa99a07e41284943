package node

import (
	"sync"
	"sync/atomic"
	"time"
)

// A stepLock is the one lock around a replica. Work that is posted to it passes all who wait for it,
// because the next goroutine to get the lock does that work first.
//
// A commit takes a dozen steps at three voters. If each of them queued behind the clients and the
// camps, a busy voter would commit slowly just when the most is waiting. See journal/the-commit-path.md.
type stepLock struct {
	held    sync.Mutex
	pressed sync.RWMutex // read-locked by those for whom bulk work makes way

	posting sync.Mutex
	posted  []func()
	due     atomic.Bool // posted is not empty
	fetched atomic.Bool // a goroutine is waiting for the lock only to do what is posted
}

// Lock takes the lock, and does what has been posted so far.
func (l *stepLock) Lock() {
	l.held.Lock()
	l.runPosted()
}

func (l *stepLock) Unlock() { l.held.Unlock() }

// do runs f under the lock.
func (l *stepLock) do(f func()) {
	l.Lock()
	defer l.Unlock()
	f()
}

// press is do for work that makeWay waits for.
func (l *stepLock) press(f func()) {
	l.pressed.RLock()
	defer l.pressed.RUnlock()
	l.do(f)
}

// makeWay waits until all who are pressing now have had the lock. Whoever asks for a mutex again
// at once usually gets it, so a flood would otherwise pass a waiting client several times.
func (l *stepLock) makeWay() (took time.Duration) {
	asked := time.Now()
	l.pressed.Lock()
	defer l.pressed.Unlock()
	return time.Since(asked)
}

// post has f run under the lock, after all that was posted before. It never waits for the lock.
func (l *stepLock) post(f func()) {
	l.posting.Lock()
	l.posted = append(l.posted, f)
	l.due.Store(true)
	l.posting.Unlock()

	if l.held.TryLock() {
		defer l.held.Unlock()
		l.runPosted()
	} else if !l.fetched.Swap(true) {
		go func() {
			l.held.Lock()
			defer l.held.Unlock()
			l.fetched.Store(false)
			l.runPosted()
		}()
	}
}

func (l *stepLock) runPosted() {
	if !l.due.Load() {
		return
	}
	l.posting.Lock()
	posted := l.posted
	l.posted = nil
	l.due.Store(false)
	l.posting.Unlock()
	for _, f := range posted {
		f()
	}
}

// ahead is post for a caller that needs f to have run.
func (l *stepLock) ahead(f func()) {
	done := make(chan struct{})
	l.post(func() {
		defer close(done)
		f()
	})
	<-done
}

// A callQueue has clients' calls wait for a stepLock as one. So a link waits behind one turn of theirs, and not behind
// all that have gathered. The first in the queue takes the lock, and makes the others' calls too while its turn lasts.
type callQueue struct {
	mu      sync.Mutex
	waiting []*queuedCall // the first has the lock, or is asking for it
}

type queuedCall struct {
	run  func()
	came time.Time
	made chan bool // false if it has become the first instead
}

const turnMin, turnMax = time.Millisecond, 100 * time.Millisecond

// turnEnd returns when a turn at the lock that begins now must end. It lasts as long as the wait for it did,
// so whoever has work can have half of a busy lock.
func turnEnd(waited time.Duration) time.Time {
	return time.Now().Add(min(max(waited, turnMin), turnMax))
}

// do runs f under the lock, after the calls that came before it. The turn goes by how long the first of them has waited in
// all. So clients who need more than half of the lock get it, at the cost of a flood, which can wait.
func (q *callQueue) do(l *stepLock, f func()) {
	call := &queuedCall{f, time.Now(), make(chan bool, 1)}
	q.mu.Lock()
	q.waiting = append(q.waiting, call)
	first := len(q.waiting) == 1
	q.mu.Unlock()
	if !first && <-call.made {
		return
	}

	l.Lock()
	defer l.Unlock()
	for end := turnEnd(time.Since(call.came)); ; l.runPosted() {
		call.run()
		call.made <- true
		if call = q.next(); call == nil {
			return
		} else if time.Now().After(end) {
			call.made <- false
			return
		}
	}
}

// next removes the first call, and returns the one after it or nil.
func (q *callQueue) next() *queuedCall {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.waiting[0], q.waiting = nil, q.waiting[1:]; len(q.waiting) == 0 {
		return nil
	}
	return q.waiting[0]
}
