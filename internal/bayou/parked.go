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
// as long as the parked writes go ahead of them.

// A parked stream can be given up. Its writes are kept, and still leave by Unpark, but until
// then they hold nothing back, are not counted and go to no peer.

// Park keeps writes that may not follow on from what is held, and returns the new ones.
func (l *Log[S, L]) Park(writes []*Write) (fresh []*Write) {
	for len(writes) > 0 {
		n := 1 + slices.IndexFunc(writes, (*Write).EndsRun)
		if n == 0 {
			n = len(writes)
		}
		for _, w := range l.unparkedEnd(writes[:n]) {
			if i, known := l.findParked(w.Name); !known && w.Seq > l.Held(w.Stream) && w.Stream != l.own.Stream {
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
func (l *Log[S, L]) unparkedEnd(run []*Write) []*Write {
	for i, w := range slices.Backward(run) {
		if _, known := l.findParked(w.Name); known {
			return run[i+1:]
		}
	}
	return run
}

func (l *Log[S, L]) findParked(n Name) (at int, known bool) {
	return slices.BinarySearchFunc(l.parked[n.Stream], n.Seq, func(w *Write, seq uint64) int { return cmp.Compare(w.Seq, seq) })
}

// stir must be told of each stream that gets a write or a commit. Unpark looks at no others,
// since a thief can leave any number parked for good.
func (l *Log[S, L]) stir(s Stream) {
	if len(l.parked[s]) > 0 {
		l.stirred[s] = true
	}
}

// Unpark moves into the tail the parked writes that now follow on from what is held.
func (l *Log[S, L]) Unpark() {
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
func (l *Log[S, L]) HasParked() bool { return len(l.parked) > len(l.givenUp) }

// Parked yields the parked writes of each stream that is not given up, in order.
func (l *Log[S, L]) Parked() iter.Seq[[]*Write] {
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
func (l *Log[S, L]) AfterGaps() iter.Seq[*Write] {
	return func(yield func(*Write) bool) {
		for _, run := range l.parked {
			if !yield(run[0]) {
				return
			}
		}
	}
}

// GiveUp stops waiting for what a stream's parked writes follow, if it has any.
func (l *Log[S, L]) GiveUp(s Stream) {
	if len(l.parked[s]) > 0 {
		l.givenUp[s] = true
	}
}

// GivenUp returns the named write if it is parked and given up, or else nil.
func (l *Log[S, L]) GivenUp(n Name) *Write {
	if i, known := l.findParked(n); known && l.givenUp[n.Stream] {
		return l.parked[n.Stream][i]
	}
	return nil
}

// OfferParked returns the next parked writes that the peer has not been sent, within the
// limits, and counts them as sent.
func (l *Log[S, L]) OfferParked(p *Peer, writesMax, bytesMax int) (offer []*Write) {
	quota := Quota{Writes: writesMax, Bytes: bytesMax}
	for run := range l.Parked() {
		for _, w := range run {
			if p.parked[w.Name] || w.Seq <= p.held[w.Stream] {
				continue
			}
			if !quota.Admit(w) {
				return offer
			}
			offer, p.parked[w.Name] = append(offer, w), true
		}
	}
	return offer
}
