package node

import (
	"sync"
	"sync/atomic"
)

// A stepLock is the one lock around a replica. Work that is posted to it passes all who wait for it,
// because the next goroutine to get the lock does that work first.
//
// A commit takes a dozen steps at three voters. If each of them queued behind the clients and the
// camps, a busy voter would commit slowly just when the most is waiting. See journal/the-commit-path.md.
type stepLock struct {
	held sync.Mutex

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

// A clientQueue lets one call at a time ask for the shell's lock. So a link waits behind one call,
// and not behind all that have gathered for want of it. In a camp it is the calls that must not wait behind a flood of commits.
type clientQueue struct {
	used bool // at a voter
	mu   sync.Mutex
}

func (q *clientQueue) enter() {
	if q.used {
		q.mu.Lock()
	}
}

func (q *clientQueue) leave() {
	if q.used {
		q.mu.Unlock()
	}
}
