package bayou

import (
	"cmp"
	"iter"
	"maps"
	"slices"
)

// A write is parked while the one before it in its stream is missing. That happens when a
// replica's disk has kept a tentative write but lost some commits, so the missing write is
// committed and comes back when the replica catches up.
//
// Until then the parked write is in no view. Other writes may depend on it, so they must
// not reach the primary first; among replicas that are cut off together they may travel,
// as long as each parked write goes in its turn.

// A parked stream can be given up. Its writes are kept, and still leave by Unpark, but until
// then they hold nothing back, are not counted and go to no peer.

type parking struct {
	parked  map[Stream][]*Write // by Seq
	givenUp map[Stream]bool     // of those
	stirred map[Stream]bool     // of those, the ones that Unpark has yet to look at
	// lateParkings counts the writes that were parked before others of their stream.
	lateParkings int
}

func newParking() parking {
	return parking{parked: map[Stream][]*Write{}, givenUp: map[Stream]bool{}, stirred: map[Stream]bool{}}
}

func (p *parking) parkedWrites() (n int) {
	for run := range p.Parked() {
		n += len(run)
	}
	return n
}

// Park keeps writes that may not follow on from what is held, and returns the new ones.
func (l *Log) Park(writes []*Write) (fresh []*Write) {
	for len(writes) > 0 {
		n := 1 + slices.IndexFunc(writes, (*Write).EndsRun)
		if n == 0 {
			n = len(writes)
		}
		for _, w := range l.unparkedEnd(writes[:n]) {
			if i, known := l.findParked(w.Name); !known && w.Seq > l.Held(w.Stream) && w.Stream != l.own.Stream {
				if i < len(l.parked[w.Stream]) {
					l.lateParkings++
				}
				l.clock.observe(w.Stamp)
				l.parked[w.Stream] = slices.Insert(l.parked[w.Stream], i, w)
				l.stir(w.Stream)
				fresh = append(fresh, w)
			}
		}
		writes = writes[n:]
	}
	return fresh
}

// unparkedEnd returns what a run has after the last of its writes that is parked already.
// The rest can't be proved without that write, whose proof here may be another's. It is
// committed in any case, or that write would not have come without it.
func (l *Log) unparkedEnd(run []*Write) []*Write {
	for i, w := range slices.Backward(run) {
		if _, known := l.findParked(w.Name); known {
			return run[i+1:]
		}
	}
	return run
}

func (l *Log) findParked(n Name) (at int, known bool) {
	return slices.BinarySearchFunc(l.parked[n.Stream], n.Seq, func(w *Write, seq uint64) int { return cmp.Compare(w.Seq, seq) })
}

// stir must be told of each stream that gets a write or a commit. Unpark looks at no others,
// since a thief can leave any number parked for good.
func (l *Log) stir(s Stream) {
	if len(l.parked[s]) > 0 {
		l.stirred[s] = true
	}
}

// Unpark moves into the tail the parked writes that now follow on from what is held.
func (l *Log) Unpark() {
	if len(l.stirred) == 0 {
		return
	}
	streams := slices.Sorted(maps.Keys(l.stirred)) // the order decides which copy a retry finds
	l.stirred = map[Stream]bool{}
	for _, s := range streams {
		run := l.parked[s]
		for ; len(run) > 0 && run[0].Seq <= l.Held(s)+1; run = run[1:] {
			if w := l.tail.fit(run[0]); w != nil && w.Seq > l.Held(s) {
				l.tail.add(w)
			}
		}
		if l.parked[s] = run; len(run) == 0 {
			delete(l.parked, s)
			delete(l.givenUp, s)
		}
	}
}

// HasParked reports whether any write is parked, and not given up.
func (l *parking) HasParked() bool { return len(l.parked) > len(l.givenUp) }

// Parked yields the parked writes of each stream that is not given up, in order.
func (l *parking) Parked() iter.Seq[[]*Write] {
	return func(yield func([]*Write) bool) {
		if !l.HasParked() {
			return
		}
		for _, s := range slices.Sorted(maps.Keys(l.parked)) {
			if !l.givenUp[s] && !yield(l.parked[s]) {
				return
			}
		}
	}
}

// AfterGaps yields the first parked write of each stream, given up or not, in no order.
func (l *Log) AfterGaps() iter.Seq[*Write] {
	return func(yield func(*Write) bool) {
		for _, run := range l.parked {
			if !yield(run[0]) {
				return
			}
		}
	}
}

// GiveUp stops waiting for what a stream's parked writes follow, if it has any.
func (l *Log) GiveUp(s Stream) {
	if len(l.parked[s]) > 0 {
		l.givenUp[s] = true
	}
}

// GivenUp returns the named write if it is parked and given up, or else nil.
func (l *Log) GivenUp(n Name) *Write {
	if i, known := l.findParked(n); known && l.givenUp[n.Stream] {
		return l.parked[n.Stream][i]
	}
	return nil
}

// A Turn is a stretch of the tentative order whose writes are all parked, or all not.
type Turn struct {
	Writes []*Write
	Parked bool
}

// OfferInTurn is Offer for a peer that takes parked writes too, for as long as some are unsent.
// A peer that has the missing commits passes a parked write on at once, so it must have all
// that came before.
func (l *Log) OfferInTurn(p *Peer, writesMax, bytesMax int) (turns []Turn) {
	quota := Quota{Writes: writesMax, Bytes: bytesMax}
	next := l.nextParked(p, quota)
	left := len(next)
	if left == 0 {
		return nil
	}
	for h := range append(next, l.lackedBy(p)...).inOrder() {
		_, parked := l.findParked(h.Name)
		if left == 0 || !quota.Admit(h.Write) || !parked && l.lacksCommitBefore(p, h.Name) {
			break
		}
		if len(turns) == 0 || turns[len(turns)-1].Parked != parked {
			turns = append(turns, Turn{Parked: parked})
		}
		turn := &turns[len(turns)-1]
		if turn.Writes = append(turn.Writes, h.Write); parked {
			p.parked[h.Stream], left = h.Seq, left-1
		} else {
			p.held[h.Stream] = h.Seq
		}
	}
	return turns
}

// nextParked returns more than a quota of each stream's unsent parked writes, or all. Each is a
// run by itself, as they may have holes between them.
func (l *Log) nextParked(p *Peer, quota Quota) (next runs) {
	if p.parkedFor != l.lateParkings {
		p.parked, p.parkedFor = Vector{}, l.lateParkings
	}
	for run := range l.Parked() {
		s, share := run[0].Stream, quota
		i, sent := l.findParked(Name{s, max(p.parked[s], p.held[s])})
		if sent {
			i++
		}
		for more := true; more && i < len(run); i++ {
			next = append(next, []*held{{Write: run[i]}})
			falls := i+1 < len(run) && run[i+1].Stamp < run[i].Stamp // only a thief's do
			more = share.Admit(run[i]) && !falls
		}
	}
	return next
}
