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

// Park keeps writes that may not follow on from what is held, and returns the new ones.
func (l *Log[S, L]) Park(writes []*Write) (fresh []*Write) {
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

// OfferInTurn is Offer for a peer that takes parked writes too. While some are unsent it returns
// the next writes in the tentative order, as far as they are all parked or all not; after
// that, none. A peer that has the missing commits passes a parked write on at once, so
// it must have all that came before.
func (l *Log[S, L]) OfferInTurn(p *Peer, writesMax, bytesMax int) (offer []*Write, parked bool) {
	quota := Quota{Writes: writesMax, Bytes: bytesMax}
	if due := l.parkedDue(p, quota); len(due) > 0 {
		for _, w := range due {
			if !quota.Admit(w) {
				break
			}
			offer, p.parked[w.Stream] = append(offer, w), w.Seq
		}
		return offer, true
	}
	var first *Write
	for run := range l.unsentParked(p) {
		if first == nil || run[0].Compare(first) < 0 {
			first = run[0]
		}
	}
	if first == nil {
		return nil, false
	}
	return l.offerBefore(first, p, quota), false
}

// parkedDue returns, in order, at least a quota of the unsent parked writes that come before
// every other that the peer lacks.
func (l *Log[S, L]) parkedDue(p *Peer, quota Quota) (due []*Write) {
	if !l.HasParked() {
		return nil
	}
	var end *Write
	for h := range l.lackedBy(p).inOrder() {
		end = h.Write
		break
	}
	for run := range l.unsentParked(p) {
		share := quota
		for _, w := range run {
			if end != nil && w.Compare(end) > 0 || !share.Admit(w) {
				break
			}
			due = append(due, w)
		}
	}
	slices.SortFunc(due, (*Write).Compare)
	return due
}

// unsentParked yields what the peer lacks of each stream's parked writes, if anything.
func (l *Log[S, L]) unsentParked(p *Peer) iter.Seq[[]*Write] {
	return func(yield func([]*Write) bool) {
		if p.parkedFor != l.lateParkings {
			p.parked, p.parkedFor = Vector{}, l.lateParkings
		}
		for run := range l.Parked() {
			s := run[0].Stream
			i, sent := l.findParked(Name{s, max(p.parked[s], p.held[s])})
			if sent {
				i++
			}
			if i < len(run) && !yield(run[i:]) {
				return
			}
		}
	}
}
