// Package flush decides when a replica's two stores are synced, and knows how far they have come and how much room is left.
// It does no I/O: the replica runs each sync as a job, between Begin and End.
//
//  1. A store has at most one sync under way, which covers all that was buffered when it ran.
//  2. What a part has asked for is synced at once, as a client's write is.
//  3. So is a commit, since the link may now be gone for days, unless it comes in a steady flow and no client
//     is shown it. A crash then loses nothing that anybody misses.
package flush

import (
	"fmt"
	"time"

	"emberline/internal/store"
)

// Space is how much room is left on the disk.
type Space uint8

const (
	Plenty Space = iota
	Low          // what is left is kept for this replica's own writes
	Full         // nothing may be saved, since a failed sync stops the replica
)

// A Disk is the state of a replica's two stores.
type Disk struct {
	Tail, History Store

	tail    *store.Tail
	history *store.History
	space   Space

	spentUntil time.Duration // each sync of the history uses up flushEvery, and may draw flushBurst ahead
	tailAt     time.Duration // when peers' writes were last synced for their own sake
	heldUp     bool          // commits are waiting for the next sync to make room
}

// New returns the state of stores that have just been opened.
func New(tail *store.Tail, history *store.History) *Disk {
	return &Disk{Tail: Store{buffer: tail}, History: Store{buffer: history}, tail: tail, history: history}
}

// Space returns what the shell last said of that.
func (d *Disk) Space() Space { return d.space }

// SetSpace takes the shell's word.
func (d *Disk) SetSpace(s Space) { d.space = s }

// A Store is how far one of the two has come.
type Store struct {
	buffer        interface{ SyncPoint() store.SyncPoint }
	saved, wanted store.SyncPoint
	busy          bool
	waited        time.Duration // for the sync that is under way, without this replica's own pauses
}

// Sync asks for all that is buffered to be saved, and returns the point to wait for.
func (s *Store) Sync() store.SyncPoint {
	p := s.buffer.SyncPoint()
	s.Want(p)
	return p
}

// Want asks for all up to a point to be saved.
func (s *Store) Want(p store.SyncPoint) { s.wanted = max(s.wanted, p) }

// Has reports whether all up to a point would survive a crash.
func (s *Store) Has(p store.SyncPoint) bool { return s.saved >= p }

// Begin reports whether a sync is to start now.
func (s *Store) Begin() bool {
	if s.busy || s.wanted <= s.saved {
		return false
	}
	s.busy = true
	return true
}

// End takes the point that the sync has reached.
func (s *Store) End(p store.SyncPoint) {
	if !s.busy || p < s.saved {
		panic(fmt.Sprintf("flush: a sync ends at %d, from %d, and one was under way: %t", p, s.saved, s.busy))
	}
	s.saved, s.busy, s.waited = p, false, 0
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
	// unsavedMax bounds the commits that wait in memory for a slow disk.
	unsavedMax = 2 * flushBacklog
)

// Patience is far longer than a sync takes on a disk that works.
const Patience = 10 * time.Second

// Watch lets time pass, and reports whether the disk has just begun to count as hanging.
func (d *Disk) Watch(passed time.Duration) bool {
	hung := d.Hangs()
	for _, s := range []*Store{&d.Tail, &d.History} {
		if s.busy {
			s.waited += passed
		}
	}
	return !hung && d.Hangs()
}

// Hangs reports whether a sync has taken Patience, and has yet to end.
func (d *Disk) Hangs() bool { return max(d.Tail.waited, d.History.waited) >= Patience }

// Flowing reports whether commits come too steadily for a client's write to wait for their sync. The last came at committedAt.
func (d *Disk) Flowing(now, committedAt time.Duration) bool {
	return d.flowing(now, committedAt, flushLullWriting)
}

func (d *Disk) flowing(now, committedAt, lull time.Duration) bool {
	return now-committedAt < lull && d.spentUntil-now > (flushBurst-1)*flushEvery
}

// Pace asks for the syncs that nobody is waiting for.
func (d *Disk) Pace(now, committedAt time.Duration) {
	affordable := d.spentUntil-now < flushBurst*flushEvery
	if p := d.history.SyncPoint(); p > d.History.wanted && (affordable || !d.flowing(now, committedAt, flushLull) || d.history.Backlog() >= flushBacklog) {
		d.spentUntil = min(max(d.spentUntil, now)+flushEvery, now+(flushBurst+1)*flushEvery)
		d.History.Want(p)
	}
	if now-d.tailAt >= flushEvery && d.tail.Dirty() {
		d.tailAt = now
		d.Tail.Sync()
	}
}

// Behind reports whether too many commits wait in memory.
func (d *Disk) Behind() bool { return d.history.Backlog() > unsavedMax }

// TakesCommits is false while the disk is Behind, and then asks for a sync.
func (d *Disk) TakesCommits() bool {
	if d.Behind() {
		d.heldUp = true
		d.History.Sync()
		return false
	}
	return true
}

// Resume follows a sync of the history, and reports whether commits have been turned away since the last.
func (d *Disk) Resume() (heldUp bool) {
	heldUp, d.heldUp = d.heldUp, false
	return heldUp
}
