package bayou

import (
	"cmp"
	"maps"
	"slices"
)

// A write is parked while the one before it in its stream is missing. Mostly that is a commit which
// has not arrived yet, or which a crash has taken. It may also have been damaged, or withheld by a thief.
//
// A parked write is in no view. But like any other it is kept, counted and passed on in its place in the
// tentative order, until it has a result. The primary has every commit, so a gap that it sees is real, and its
// draft decides a copy in that same place; see copies.go. So a thief gains no more by a gap than by a flood.
type parking struct {
	streams map[Stream]*parkedStream
	stirred map[Stream]bool // the streams whose gaps may have closed
	len     int
	added   int // writes ever parked
	epochs  int // the last that was given to a stream
}

type parkedStream struct {
	writes []*held // by Seq; never empty
	// epoch is new whenever a write is parked ahead of all or some others, which voids any place that was noted among them.
	epoch    int
	answered int // so many of the first writes had their results at the last sweep
}

// A parkedPlace is how far a stream's parked writes have been sent.
type parkedPlace struct {
	epoch int
	seq   uint64
}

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
			}
			if i == 0 || i < len(s.writes) {
				p.epochs++
				s.epoch, s.answered = p.epochs, 0
			}
			s.writes, p.stirred[w.Stream] = slices.Insert(s.writes, i, t.hold(w)), true
			t.pageOut(s.writes)
			fresh = append(fresh, w)
		}
		writes = writes[n:]
	}
	p.len, p.added = p.len+len(fresh), p.added+len(fresh)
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
// again, since a thief can park any number.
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
		writes := p.streams[stream].writes
		n := 0
		for n < len(writes) && take(writes[n]) {
			n++
		}
		p.drop(stream, n)
	}
}

// drop removes the first n writes of a stream.
func (p *parking) drop(stream Stream, n int) {
	s := p.streams[stream]
	s.writes, s.answered, p.len = s.writes[n:], max(s.answered-n, 0), p.len-n
	if len(s.writes) == 0 {
		delete(p.streams, stream)
		delete(p.stirred, stream)
	}
}

// unsent returns more than a quota of each stream's parked writes that a peer has not been sent,
// or all. Each is a run by itself, as they may have holes between them.
func (p *parking) unsent(to *Peer, quota Quota) (next runs) {
	maps.DeleteFunc(to.parked, func(s Stream, at parkedPlace) bool { return p.streams[s] == nil || p.streams[s].epoch != at.epoch })
	for s, parked := range p.streams {
		writes, share := parked.writes, quota
		i, sent := p.find(Name{s, max(to.parked[s].seq, to.held[s])})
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

// DropParked forgets the parked writes of a stream that has some.
func (l *Log) DropParked(stream Stream) { l.parked.drop(stream, len(l.parked.streams[stream].writes)) }

// ParkedCount counts the parked writes.
func (l *Log) ParkedCount() int { return l.parked.len }

func (l *Log) awaitsResult(h *held) bool {
	return l.tail.rules.AwaitsResult(l.applied.Tables, h.write())
}

// Settled reports whether a write that has been here needs nothing more: it has committed, or else a copy of it has.
func (l *Log) Settled(n Name) bool {
	if n.Seq <= l.Held(n.Stream) {
		return l.IsCommitted(n)
	}
	i, parked := l.parked.find(n)
	return !parked || !l.awaitsResult(l.parked.streams[n.Stream].writes[i])
}

// Sweep forgets the parked writes that had their results at the last sweep, and returns where they ended.
// It takes only a stream's first writes, since a run is proved by its last and the store forgets a stream from its start.
//
// If the gap is only a commit that the log lacks, such a write has yet to take its place, and dropping it would make a real gap.
// So unless the log is current, which means that it has caught up with the primary since it last was, only those streams
// are swept in which a primary has seen a gap.
func (l *Log) Sweep(current bool) (dropped Vector) {
	dropped = Vector{}
	for stream, s := range l.parked.streams {
		if !current && l.committed[CopiesOf(stream)] == 0 {
			continue
		}
		if s.answered > 0 && l.tail.last(stream) == nil {
			dropped[stream] = s.writes[s.answered-1].Seq
			l.parked.drop(stream, s.answered)
		}
		for s.answered < len(s.writes) && !l.awaitsResult(s.writes[s.answered]) {
			s.answered++
		}
	}
	return dropped
}

// kept is uncommitted with the parked writes.
func (l *Log) kept() runs {
	all := l.uncommitted()
	for _, s := range l.parked.streams {
		all = append(all, s.writes)
	}
	return all
}

// HoldsAny reports whether any write that has not committed, parked or not, is of some sort.
func (l *Log) HoldsAny(of func(*Write) bool) bool {
	return slices.ContainsFunc(l.kept(), func(run []*held) bool {
		return slices.ContainsFunc(run, func(h *held) bool { return of(h.write()) })
	})
}

// Lacks reports whether the named write is neither held nor parked.
func (l *Log) Lacks(n Name) bool {
	_, parked := l.parked.find(n)
	return !parked && l.Held(n.Stream) < n.Seq
}
