package bayou

import (
	"fmt"
	"maps"
	"time"

	"emberline/internal/state"
)

// A Point is a place in the committed log, with proof of what led there.
type Point struct {
	Commit CSN
	Digest Digest
}

// A Log is one replica's writes: the end of the committed ones, and the tentative tail.
type Log struct {
	clock  clock
	own    Name // the last write accepted here
	urgent Name // the same for its second stream, which has the express copies, or a voter's raise of the level

	tokenless Name // and for its third
	// withheld is the Seq from which the writes accepted here must not leave yet, or zero.
	withheld uint64

	head      Point
	committed Vector // at the head
	segment   Size   // of the entries since the last segment ended

	applied *Checkpoint // at the head, unless stopped is set
	stopped error       // why the entry after applied can't be applied

	tail      tail
	counted   tailCount
	offerable uint64 // counts the times that writes were parked or released
	parked    parking

	receipts     receipts
	contradicted error

	view *View
}

// NewLog returns a log at commit 0 that writes to the fresh stream own. The saved writes,
// sorted by stream and Seq, stay parked until Unpark. The clock now is monotonic.
func NewLog(rules Rules, own Stream, saved []*Write, now func() time.Duration) *Log {
	l := &Log{
		own:       Name{Stream: own},
		committed: Vector{},
		applied:   &Checkpoint{Vector: Vector{}, Tables: state.New()},
		tail:      newTail(rules),
		parked:    newParking(),
	}
	l.view = newView(l, rules, now)
	l.Park(saved)
	return l
}

// View returns what readers are shown.
func (l *Log) View() *View { return l.view }

// Head returns the end of the committed log. Readers may still be shown an older point.
func (l *Log) Head() Point { return l.head }

// HeadVector returns a copy of the vector of committed writes.
func (l *Log) HeadVector() Vector { return maps.Clone(l.committed) }

// IsCommitted reports whether the named write is committed at the head.
func (l *Log) IsCommitted(n Name) bool { return l.committed[n.Stream] >= n.Seq }

// Tables returns the state after the last commit that was applied.
func (l *Log) Tables() *state.Tables { return l.applied.Tables }

// Applied returns that commit. It is the head, unless the log has Stopped.
func (l *Log) Applied() Point { return l.applied.Point }

// Stopped says why commits are no longer applied, or returns nil. The log still takes them.
func (l *Log) Stopped() error { return l.stopped }

// Own names the last write that was accepted here. Before the first, its Seq is zero.
func (l *Log) Own() Name { return l.own }

// Seen counts the writes that have been tentative here.
func (l *Log) Seen() uint64 { return l.tail.added }

// Version rises whenever there may be more tentative writes to pass on.
func (l *Log) Version() uint64 { return l.tail.added + l.offerable }

// Held returns the highest Seq of a stream that this replica has, committed or not.
func (l *Log) Held(s Stream) uint64 {
	if h := l.tail.last(s); h != nil {
		return max(h.Seq, l.committed[s])
	}
	return l.committed[s]
}

// Keeps reports whether the named write is here as a tentative one, parked or not.
func (l *Log) Keeps(n Name) bool { return l.IsParked(n) || l.tail.find(n) != nil }

// IsParked reports whether the named write waits for an earlier one of its stream.
func (l *Log) IsParked(n Name) bool {
	_, parked := l.parked.find(n)
	return parked
}

// Find returns the named write, which must be in the tail.
func (l *Log) Find(n Name) *Write { return l.tail.find(n).write() }

// FindTentative returns a tentative write with this ID or with such a step, or nil. It prefers one of its own stream, and an ordinary copy to an express one.
func (l *Log) FindTentative(id string) *Write {
	if h := l.tail.withID(id); h != nil && h.write().ID == id {
		return h.write()
	} else if h := l.tail.withStep(id); h != nil {
		return h.write()
	}
	return nil
}

// SentAhead reports whether the write that FindTentative finds is an express copy, or has had one here.
func (l *Log) SentAhead(id string) bool {
	h := l.tail.withID(id)
	return h != nil && (h.sentAhead || l.IsUrgent(h.write()))
}

// Accept makes a new tentative write, ordered after all that this replica has seen.
func (l *Log) Accept(id, body string, wall time.Time) *Write {
	return l.accept(&l.own, id, body, l.clock.next(wall, l.tail.len < preciseBelow))
}

// OpenUrgent gives the log a second fresh stream of its own. A stream's writes commit in order, so
// one that is to pass the others needs another.
func (l *Log) OpenUrgent(s Stream) { l.urgent = Name{Stream: s} }

func (l *Log) isOwn(s Stream) bool {
	return s == l.own.Stream || s != 0 && (s == l.urgent.Stream || s == l.tokenless.Stream)
}

// OpenTokenless gives the log a third one, for what the replica writes in its own name.
func (l *Log) OpenTokenless(s Stream) { l.tokenless = Name{Stream: s} }

// Tokenless is Own for that stream.
func (l *Log) Tokenless() Name { return l.tokenless }

// AcceptTokenless is Accept for that stream.
func (l *Log) AcceptTokenless(id, body string, wall time.Time) *Write {
	return l.accept(&l.tokenless, id, body, l.clock.next(wall, l.tail.len < preciseBelow))
}

// Urgent is Own for the second stream.
func (l *Log) Urgent() Name { return l.urgent }

// IsUrgent asks the rules whether a write is urgent.
func (l *Log) IsUrgent(w *Write) bool { return l.view.rules.IsUrgent(w) }

// AcceptUrgent is Accept for that stream.
func (l *Log) AcceptUrgent(id, body string, wall time.Time) *Write {
	return l.accept(&l.urgent, id, body, l.clock.next(wall, l.tail.len < preciseBelow))
}

// AcceptAlong makes a new tentative write in the same run as the one just accepted.
func (l *Log) AcceptAlong(id, body string) *Write { return l.accept(&l.own, id, body, l.clock.last) }

func (l *Log) accept(last *Name, id, body string, stamp Stamp) *Write {
	last.Seq++
	w := &Write{Name: *last, Stamp: stamp, ID: id, Body: body}
	h := l.tail.hold(w)
	if l.tail.add(h); !h.express {
		l.tail.prefer(h)
	}
	return w
}

// Withhold keeps the writes accepted here, from this Seq on, from peers and from a draft.
// Zero releases them all.
func (l *Log) Withhold(from uint64) {
	if from != l.withheld {
		l.withheld = from
		l.offerable++
	}
}

// released returns the tail's writes beyond a cursor, without those that are withheld.
func (l *Log) released(cursor func(Stream) uint64) runs {
	rs := l.tail.runs(cursor)
	if l.withheld == 0 {
		return rs
	}
	limit := rs.tips()
	limit[l.own.Stream] = l.withheld - 1
	return rs.upTo(limit)
}

// Receive takes tentative writes from a peer and returns those that were new, also when a later
// one is in error. Those that don't follow on from what is held are parked.
//
// A dishonest origin can sign two versions of its stream, so that an honest peer's next
// write doesn't fit the last one here. That must not end the link: only that stream goes
// no further on it.
func (l *Log) Receive(from *Peer, writes []*Write) (fresh []*Write, err error) {
	var afterGaps []*Write
	for _, w := range writes {
		switch have := l.Held(w.Stream); {
		case w.Seq <= have || from.diverged[w.Stream]:
			l.noteSent(from, w.Name)
		case l.isOwn(w.Stream):
			return fresh, fmt.Errorf("write %d of this replica's own stream, which stands at %d", w.Seq, have)
		case w.Seq > have+1:
			afterGaps = append(afterGaps, w)
		default:
			h := l.tail.fit(l.tail.hold(w))
			if h == nil {
				from.diverged[w.Stream] = true
				break
			}
			w = h.write()
			l.observe(w)
			l.tail.add(h)
			l.parked.stir(w.Stream)
			l.noteSent(from, w.Name)
			fresh = append(fresh, w)
		}
	}
	fresh = append(fresh, l.Park(afterGaps)...)
	l.Unpark()
	return fresh, nil
}

// Park keeps writes until they follow on from what is held, and returns those that were new.
func (l *Log) Park(writes []*Write) (fresh []*Write) {
	fresh = l.parked.add(&l.tail, writes)
	for _, w := range fresh {
		l.observe(w)
		l.offerable++
	}
	return fresh
}

// uncommitted returns the writes that are tentative as of the head.
func (l *Log) uncommitted() runs {
	return l.tail.runs(func(s Stream) uint64 { return l.committed[s] })
}

// Uncommitted counts the writes that are tentative as of the head.
func (l *Log) Uncommitted() int {
	if l.view.Point() == l.head {
		return l.tail.len
	}
	// The replica asks after every step, and counting searches each stream.
	if c := &l.counted; c.commit != l.head.Commit || c.added != l.tail.added {
		*c = tailCount{l.head.Commit, l.tail.added, l.uncommitted().writes()}
	}
	return l.counted.uncommitted
}

// A tailCount holds until the next commit or write.
type tailCount struct {
	commit      CSN
	added       uint64
	uncommitted int
}

// Oldest returns the lowest stamp among the writes that are tentative as of the head, parked or not.
func (l *Log) Oldest() (Stamp, bool) {
	for h := range l.kept().inOrder() {
		return h.Stamp, true
	}
	return 0, false
}

// AcceptedAfter returns the writes accepted here, beyond seq, that are still in the tail.
func (l *Log) AcceptedAfter(seq uint64) []*Write { return l.WritesAfter(Name{l.own.Stream, seq}) }

// WritesAfter returns the writes in the tail that follow the named one in its stream.
func (l *Log) WritesAfter(n Name) []*Write { return writesOf(beyond(l.tail.streams[n.Stream], n.Seq)) }

func writesOf(run []*held) (writes []*Write) {
	for _, h := range run {
		writes = append(writes, h.write())
	}
	return writes
}
