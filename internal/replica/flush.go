package replica

import (
	"fmt"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/store"
)

// A flusher decides when to sync the two stores.
//
// A client's write is synced at once. So is a commit, since the link may now be gone for days,
// unless it comes in a steady flow and no client is shown it: a crash then loses nothing that anybody misses.
type flusher struct {
	tail, history syncing

	spentUntil time.Duration // each sync of the history uses up flushEvery, and may draw flushBurst ahead
	tailAt     time.Duration // when peers' writes were last synced for their own sake
	heldUp     bool          // commits are waiting for the next sync to make room
}

// syncing is how far one store has come.
type syncing struct {
	saved, wanted store.SyncPoint
	busy          bool
	waited        time.Duration // for the sync that is under way, without this replica's own pauses
}

func (s *syncing) want(m store.SyncPoint) { s.wanted = max(s.wanted, m) }

// begin reports whether a sync is to start now.
func (s *syncing) begin() bool {
	if s.busy || s.wanted <= s.saved {
		return false
	}
	s.busy = true
	return true
}

func (s *syncing) end(m store.SyncPoint) {
	if !s.busy || m < s.saved {
		panic(fmt.Sprintf("replica: a sync ends at mark %d, from %+v", m, *s))
	}
	s.saved, s.busy, s.waited = m, false, 0
}

const (
	flushEvery = 2 * time.Second
	flushBurst = 16
	// flushLull is the longest gap between blocks that still counts as a flow. It is well
	// above a far link's spacing, or a little jitter would cost a sync for every block.
	flushLull = 460 * time.Millisecond
	// flushLullWriting is the same for a write, which waits for a sync anyway.
	flushLullWriting = 300 * time.Millisecond
	// flushBacklog bounds the unsaved commits by number. Each sync of a flood makes several files, whatever its size.
	flushBacklog = 64 << 10
)

// syncPatience is far longer than a sync takes on a disk that works.
const syncPatience = 10 * time.Second

// watch lets time pass, and reports whether the disk has just begun to count as hanging.
func (f *flusher) watch(passed time.Duration) bool {
	hung := f.hangs()
	for _, s := range []*syncing{&f.tail, &f.history} {
		if s.busy {
			s.waited += passed
		}
	}
	return !hung && f.hangs()
}

func (f *flusher) hangs() bool { return max(f.tail.waited, f.history.waited) >= syncPatience }

// flowing reports whether commits come too steadily to be synced as they do.
func (f *flusher) flowing(now, committedAt, lull time.Duration) bool {
	return now-committedAt < lull && f.spentUntil-now > (flushBurst-1)*flushEvery
}

// pace asks for the syncs that nobody is waiting for.
func (f *flusher) pace(now, committedAt time.Duration, tail *store.Tail, history *store.History) {
	affordable := f.spentUntil-now < flushBurst*flushEvery
	if mark := history.SyncPoint(); mark > f.history.wanted && (affordable || !f.flowing(now, committedAt, flushLull) || history.Backlog() >= flushBacklog) {
		f.spentUntil = min(max(f.spentUntil, now)+flushEvery, now+(flushBurst+1)*flushEvery)
		f.history.want(mark)
	}
	if now-f.tailAt >= flushEvery && tail.Dirty() {
		f.tailAt = now
		f.tail.want(tail.SyncPoint())
	}
}

// A SyncPoint is a place in each of the two stores. The zero value is their beginning.
type SyncPoint struct{ tail, history store.SyncPoint }

func (f *flusher) want(p SyncPoint) {
	f.tail.want(p.tail)
	f.history.want(p.history)
}

// Durable reports whether all up to a point would survive a crash.
func (sv *Service) Durable(p SyncPoint) bool {
	return sv.db.flush.tail.saved >= p.tail && sv.db.flush.history.saved >= p.history
}

// A Shown is the final results that a call may have given. The shell holds the answer back until the replica Keeps them, or
// a crash could make a final booking unknown again, at a replica that may then be cut off for days.
type Shown struct {
	commit   bayou.CSN
	receipts store.SyncPoint // of the tail
}

// Shown covers the calls so far, and asks for the syncs that they need.
func (sv *Service) Shown() Shown {
	db := sv.db
	s := Shown{max(db.view.Point().Commit, sv.toldUpTo), db.receipts.saved}
	for name, commit := range db.view.EarlyTips() {
		s.commit = max(s.commit, db.receipts.needs(name, commit))
	}
	if s.commit > sv.History.Synced() {
		db.flush.history.want(sv.History.SyncPoint())
	}
	return s
}

// Keeps reports whether those results would survive a crash.
func (sv *Service) Keeps(s Shown) bool {
	return sv.History.Synced() >= s.commit && sv.db.flush.tail.saved >= s.receipts
}
