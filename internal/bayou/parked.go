package bayou

import (
	"cmp"
	"maps"
	"slices"
)

// A write is parked while the one before it in its stream is missing. Between honest replicas the
// missing write is always a commit: one that has not arrived yet, or that a crash has taken.
//
// A parked write is in no view and no draft, but it is passed on in its place in the tentative
// order like any other. The primary has every commit, so there the gap is gone, and the write
// commits before those that may depend on it.
//
// A thief can make gaps that never close. Sweep sets those writes aside: they are kept, and still
// join the tail if the gap is filled, but they are not counted and go to no peer.
type parking struct {
	streams map[Stream]*parkedStream
	stirred map[Stream]bool // the streams whose gaps may have closed
	active  int             // streams that are not set aside
	// reorders counts the writes that were parked ahead of others of their stream.
	reorders int
}

type parkedStream struct {
	writes []*held // by Seq; never empty
	sweeps int     // that have found it parked
}

// setAsideAfter is the number of sweeps that a gap must outlast.
const setAsideAfter = 2

func (s *parkedStream) setAside() bool { return s.sweeps >= setAsideAfter }

func newParking() parking {
	return parking{streams: map[Stream]*parkedStream{}, stirred: map[Stream]bool{}}
}

func (p *parking) find(n Name) (at int, known bool) {
	s := p.streams[n.Stream]
	if s == nil {
		return 0, false
	} else if end := len(s.writes); s.writes[end-1].Seq < n.Seq { // as for every write at a start
		return end, false
	}
	return slices.BinarySearchFunc(s.writes, n.Seq, func(h *held, seq uint64) int { return cmp.Compare(h.Seq, seq) })
}

// add parks writes, and returns those that were new.
func (p *parking) add(t *tail, writes []*Write) (fresh []*Write) {
	for len(writes) > 0 {
		n := cmp.Or(1+slices.IndexFunc(writes, (*Write).EndsRun), len(writes))
		for _, w := range p.unparkedEnd(writes[:n]) {
			i, known := p.find(w.Name)
			if known {
				continue
			}
			s := p.streams[w.Stream]
			if s == nil {
				s = new(parkedStream)
				p.streams[w.Stream] = s
				p.active++
			}
			if i < len(s.writes) {
				p.reorders++
			}
			s.writes, p.stirred[w.Stream] = slices.Insert(s.writes, i, t.hold(w)), true
			t.pageOut(s.writes)
			fresh = append(fresh, w)
		}
		writes = writes[n:]
	}
	return fresh
}

// unparkedEnd returns what a run has after the last of its writes that is parked already.
// The rest can't be proved without that write, whose proof here may be another's. It is
// committed in any case, or that write would not have come without it.
func (p *parking) unparkedEnd(run []*Write) []*Write {
	for i, w := range slices.Backward(run) {
		if _, known := p.find(w.Name); known {
			return run[i+1:]
		}
	}
	return run
}

// stir must be told of each stream that gets a write or a commit. Only those are looked at
// again, since a thief can leave any number parked for good.
func (p *parking) stir(s Stream) {
	if p.streams[s] != nil {
		p.stirred[s] = true
	}
}

// release offers take the first parked write of each stirred stream, until it refuses one.
func (p *parking) release(take func(*held) bool) {
	if len(p.stirred) == 0 {
		return
	}
	stirred := slices.Sorted(maps.Keys(p.stirred)) // the order decides which copy a retry finds
	p.stirred = map[Stream]bool{}
	for _, stream := range stirred {
		s := p.streams[stream]
		for len(s.writes) > 0 && take(s.writes[0]) {
			s.writes = s.writes[1:]
		}
		if len(s.writes) == 0 {
			if delete(p.streams, stream); !s.setAside() {
				p.active--
			}
		}
	}
}

func (p *parking) sweep() {
	for _, s := range p.streams {
		if s.sweeps++; s.sweeps == setAsideAfter {
			p.active--
		}
	}
}

// waiting returns the parked writes of each stream that is not set aside, in no order.
func (p *parking) waiting() (all runs) {
	if p.active == 0 {
		return nil
	}
	for _, s := range p.streams {
		if !s.setAside() {
			all = append(all, s.writes)
		}
	}
	return all
}

func (p *parking) count() (n int) {
	for _, writes := range p.waiting() {
		n += len(writes)
	}
	return n
}

// unsent returns more than a quota of each stream's parked writes that a peer has not been sent,
// or all. Each is a run by itself, as they may have holes between them.
func (p *parking) unsent(to *Peer, quota Quota) (next runs) {
	if to.reorders != p.reorders {
		to.parked, to.reorders = Vector{}, p.reorders
	}
	for _, writes := range p.waiting() {
		s, share := writes[0].Stream, quota
		i, sent := p.find(Name{s, max(to.parked[s], to.held[s])})
		if sent {
			i++
		}
		for more := true; more && i < len(writes); i++ {
			next = append(next, writes[i:i+1])
			falls := i+1 < len(writes) && writes[i+1].Stamp < writes[i].Stamp // only a thief's do
			more = share.Admit(writes[i].write()) && !falls
		}
	}
	return next
}

// Unpark moves into the tail the parked writes that now follow on from what is held.
func (l *Log) Unpark() {
	if l.tail.added == 0 && len(l.parked.stirred) > 0 { // at a start the whole backlog comes at once
		l.tail.byID = make(map[uint64]*held, l.unparkable())
	}
	l.parked.release(func(h *held) bool {
		have := l.Held(h.Stream)
		if h.Seq != have+1 {
			return h.Seq <= have
		} else if fitted := l.tail.fit(h); fitted != nil {
			l.tail.add(fitted)
		}
		return true
	})
}

// unparkable estimates how many writes Unpark will move.
func (l *Log) unparkable() int {
	var rs runs
	for s := range l.parked.stirred {
		rs = rs.with(l.parked.streams[s].writes, l.Held(s))
	}
	return rs.writes()
}

// Parked returns the parked writes of a stream.
func (l *Log) Parked(stream Stream) []*Write {
	if s := l.parked.streams[stream]; s != nil {
		return writesOf(s.writes)
	}
	return nil
}

// HasParked reports whether a stream has any.
func (l *Log) HasParked(stream Stream) bool { return l.parked.streams[stream] != nil }

// FirstParked returns the first parked write of each stream, by stream.
func (l *Log) FirstParked() (first []*Write) {
	for _, stream := range slices.Sorted(maps.Keys(l.parked.streams)) {
		first = append(first, l.parked.streams[stream].writes[0].write())
	}
	return first
}

// DropParked forgets the parked writes of a stream.
func (l *Log) DropParked(stream Stream) {
	if s := l.parked.streams[stream]; s != nil && !s.setAside() {
		l.parked.active--
	}
	delete(l.parked.streams, stream)
	delete(l.parked.stirred, stream)
}

// Sweep is to be called at long intervals, each time when the log is known to have had every
// commit a moment ago. A gap that outlasts two sweeps is no commit.
func (l *Log) Sweep() { l.parked.sweep() }

// SetAside returns the named write if it is parked and has been set aside, or else nil.
func (l *Log) SetAside(n Name) *Write {
	if i, known := l.parked.find(n); known && l.parked.streams[n.Stream].setAside() {
		return l.parked.streams[n.Stream].writes[i].write()
	}
	return nil
}

// SetAsideBytes estimates the memory that such writes take.
func (l *Log) SetAsideBytes() (n int) {
	const perWrite, perStream = 256, 2 << 10 // a proof, and credentials
	for _, s := range l.parked.streams {
		if s.setAside() {
			n += perStream
			for _, h := range s.writes {
				n += perWrite + len(h.write().ID) + len(h.write().Body)
			}
		}
	}
	return n
}

// HoldsAny reports whether any write that has not committed, parked or not, is of some sort.
func (l *Log) HoldsAny(of func(*Write) bool) bool {
	all := l.uncommitted()
	for _, s := range l.parked.streams {
		all = append(all, s.writes)
	}
	return slices.ContainsFunc(all, func(run []*held) bool {
		return slices.ContainsFunc(run, func(h *held) bool { return of(h.write()) })
	})
}

// DropSetAside forgets the streams that have only writes which are set aside, unless keep asks for
// the first of those. It returns where the dropped streams ended.
func (l *Log) DropSetAside(keep func(*Write) bool) Vector {
	dropped := Vector{}
	for stream, s := range l.parked.streams {
		if s.setAside() && l.tail.last(stream) == nil && !keep(s.writes[0].write()) {
			dropped[stream] = s.writes[len(s.writes)-1].Seq
			l.DropParked(stream)
		}
	}
	return dropped
}

// Lacks reports whether the named write is neither held nor parked.
func (l *Log) Lacks(n Name) bool {
	_, parked := l.parked.find(n)
	return !parked && l.Held(n.Stream) < n.Seq
}
