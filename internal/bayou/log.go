package bayou

import (
	"fmt"
	"maps"
	"time"
)

// A Point is a place in the committed log, with proof of what led there.
type Point struct {
	Commit CSN
	Digest Digest
	Sum    uint64 // of the state
}

// Counters only ever rise.
type Counters struct {
	TentativeSeen uint64        // writes that have been tentative here
	Executions    uint64        // runs of a check and merge, the primary's included
	Rollbacks     uint64        // of a touched write, or of the end of a pinned view
	ReplayTime    time.Duration // spent on tentative views, whether a reader, a commit or Work asked
}

// A Log is one replica's writes and the state that they lead to.
type Log[S State[S, L], L Layer] struct {
	rules Rules
	now   func() time.Duration
	clock clock
	own   Name // the last write accepted here

	head      Point
	state     S // at head, but for unapplied
	unapplied unapplied
	committed Vector         // at head
	movedAt   map[Stream]CSN // a CSN by which each stream had reached its place in committed

	tail    tail
	counted tailCount
	parked  map[Stream][]*Write // by Seq; see parked.go
	givenUp map[Stream]bool     // of those
	stirred map[Stream]bool     // of those, the ones that Unpark has yet to look at
	// lateParkings counts the writes that were parked before others of their stream.
	lateParkings int

	// Readers see pinned if it is set, and else the head. Follower is nil while they are
	// pinned, and until one of them looks.
	follower *follower[L]
	pinned   *pinnedView[S]
	next     *pinnedView[S] // being built to replace pinned; usually nil

	outlook Outlook
	waryFor int // commits still to come; see wary

	changes  changeCounter
	counters Counters
}

// NewLog returns a log at commit 0 that writes to the fresh stream own. The saved
// writes, sorted by stream and Seq, stay parked until Unpark. The monotonic clock now
// decides nothing: it times the replay of tentative views.
func NewLog[S State[S, L], L Layer](rules Rules, empty S, own Stream, saved []*Write, now func() time.Duration) *Log[S, L] {
	l := &Log[S, L]{
		now:       now,
		rules:     rules,
		own:       Name{Stream: own},
		head:      Point{Sum: empty.Sum()},
		state:     empty,
		committed: Vector{},
		movedAt:   map[Stream]CSN{},
		tail:      newTail(),
		givenUp:   map[Stream]bool{},
		stirred:   map[Stream]bool{},
		parked:    map[Stream][]*Write{},
		changes:   newChangeCounter(own),
	}
	l.Park(saved)
	return l
}

// Head returns the end of the committed log. Readers may still be shown an older point,
// and the Sum is an older one while the log is Applying.
func (l *Log[S, L]) Head() Point { return l.head }

// HeadVector returns a copy of the vector of committed writes.
func (l *Log[S, L]) HeadVector() Vector { return maps.Clone(l.committed) }

// Counters returns the log's counters.
func (l *Log[S, L]) Counters() Counters {
	c := l.counters
	c.TentativeSeen = l.tail.added
	return c
}

// Held returns the highest Seq of a stream that this replica has, committed or not.
func (l *Log[S, L]) Held(s Stream) uint64 {
	if h := l.tail.last(s); h != nil {
		return max(h.Seq, l.committed[s])
	}
	return l.committed[s]
}

// FindTentative returns a tentative write with this ID, or nil. It prefers one of its own stream.
func (l *Log[S, L]) FindTentative(id string) *Write {
	if h := l.tail.byID[id]; h != nil {
		return h.Write
	}
	return nil
}

// Accept makes a new tentative write, ordered after all that this replica has seen.
func (l *Log[S, L]) Accept(id, body string, wall time.Time) *Write {
	return l.accept(id, body, l.clock.next(wall, l.tail.len < preciseBelow))
}

// AcceptAlong makes a new tentative write in the same run as the one just accepted.
func (l *Log[S, L]) AcceptAlong(id, body string) *Write { return l.accept(id, body, l.clock.last) }

func (l *Log[S, L]) accept(id, body string, stamp Stamp) *Write {
	l.own.Seq++
	w := &Write{Name: l.own, Stamp: stamp, ID: id, Body: body}
	l.tail.add(w)
	l.tail.byID[id] = l.tail.last(w.Stream)
	return w
}

// Receive takes tentative writes from a peer and returns those that were new, also
// when a later one is in error.
//
// A dishonest origin can sign two versions of its stream, so that an honest peer's next
// write doesn't fit the last one here. That must not end the link: only that stream goes
// no further on it.
func (l *Log[S, L]) Receive(from *Peer, writes []*Write) (fresh []*Write, err error) {
	for _, w := range writes {
		have := l.Held(w.Stream)
		if w.Seq > have && !from.diverged[w.Stream] {
			if w.Seq != have+1 || w.Stream == l.own.Stream {
				return fresh, fmt.Errorf("write %d of stream %x does not follow %d", w.Seq, w.Stream, have)
			}
			fitted := l.tail.fit(w)
			if fitted == nil {
				from.diverged[w.Stream] = true
				continue
			}
			l.clock.observe(fitted.Stamp)
			l.tail.add(fitted)
			l.stir(fitted.Stream)
			fresh = append(fresh, fitted)
		}
		from.Holds(w.Name)
	}
	return fresh, nil
}

// uncommitted returns the writes that are tentative as of the head.
func (l *Log[S, L]) uncommitted() runs {
	return l.tail.runs(func(s Stream) uint64 { return l.committed[s] })
}

// Uncommitted counts the writes that are tentative as of the head.
func (l *Log[S, L]) Uncommitted() int {
	if l.pinned == nil {
		return l.tail.len
	}
	// The replica asks after every call, and counting searches each stream.
	if c := &l.counted; c.commit != l.head.Commit || c.added != l.tail.added {
		*c = tailCount{l.head.Commit, l.tail.added, l.uncommitted().writes()}
	}
	return l.counted.uncommitted
}

// Settled counts the tail's writes that have committed since the point that readers are shown.
func (l *Log[S, L]) Settled() int { return l.tail.len - l.Uncommitted() }

// A tailCount holds until the next commit or write.
type tailCount struct {
	commit      CSN
	added       uint64
	uncommitted int
}

// Oldest returns the lowest stamp among the writes that are tentative as of the head.
func (l *Log[S, L]) Oldest() (Stamp, bool) {
	for h := range l.uncommitted().inOrder() {
		return h.Stamp, true
	}
	return 0, false
}

func (l *Log[S, L]) executed(h *held, work int) {
	l.counters.Executions++
	if h.work = work; h.costly() {
		l.waryFor = l.Uncommitted()
	}
}

func (l *Log[S, L]) timeReplay(began time.Duration) { l.counters.ReplayTime += l.now() - began }
