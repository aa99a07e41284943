package booking

import (
	"fmt"
	"slices"
)

// An entry is as much of a record as a verdict can depend on.
type entry struct {
	flags uint32 // known, active and cancelled
	print uint32
	owner owner
}

func (e entry) is(flags uint32) bool { return e.flags&flags == flags }

// A version is what an id stands for at some position.
type version struct {
	entry
	slots []grant
}

// A use is a write's reading of one id's record, and what it wrote there, if anything.
type use struct {
	entry
	write      *tentativeWrite // nil if it is in no chain
	prev, next *use
	key        key
}

func (u *use) wrote() bool { return u.flags != 0 }

// A chain lists the uses of one id by position.
type chain struct{ first, last *use }

func (l *Layer) link(u *use, tw *tentativeWrite, k key) {
	if u.write != nil {
		return // by an earlier execution
	}
	c := l.chains[k]
	*u = use{write: tw, key: k, prev: c.last}
	for ; u.prev != nil && precedes(tw.at, u.prev.write.at); l.steps += stepsPerWork {
		u.prev, u.next = u.prev.prev, u.prev
	}
	c.join(u.prev, u)
	c.join(u, u.next)
	l.chains[k] = c
}

func (l *Layer) unlink(u *use) {
	if u.write == nil {
		return
	}
	c := l.chains[u.key]
	if c.join(u.prev, u.next); c.first == nil {
		delete(l.chains, u.key)
	} else {
		l.chains[u.key] = c
	}
	u.prev, u.next = nil, nil // a past mark may keep the write alive, but not its neighbours
}

// join makes two uses neighbours. Nil stands for an end of the chain.
func (c *chain) join(a, b *use) {
	if a == nil {
		c.first = b
	} else {
		a.next = b
	}
	if b == nil {
		c.last = a
	} else {
		b.prev = a
	}
}

func (l *Layer) find(at Position, id string) *tentativeWrite {
	for u := l.chains[l.base.ids.find(id)].first; u != nil; u = u.next {
		if u.write.at == at {
			return u.write
		}
		l.steps += stepsPerWork
	}
	panic(fmt.Sprintf("booking: the layer has no write %q at %v", id, at))
}

// writer returns the last use up to u that wrote, or nil.
func (l *Layer) writer(u *use) *use {
	for ; u != nil && !u.wrote(); u = u.prev {
		l.steps += stepsPerWork
	}
	return u
}

// outlasts reports whether none of the uses from u on writes before p.
func (l *Layer) outlasts(u *use, p Position) bool {
	for ; u != nil && precedes(u.write.at, p); u = u.next {
		if l.steps += stepsPerWork; u.wrote() {
			return false
		}
	}
	return true
}

func (l *Layer) entryBefore(u *use) entry {
	if w := l.writer(u.prev); w != nil {
		return w.entry
	}
	return l.base.ledger.entry(u.key)
}

func (l *Layer) versionAfter(u *use) version {
	if u == nil || u.write == nil {
		return version{}
	}
	switch w := l.writer(u); {
	case w == nil:
		return l.committedVersion(u.key)
	case w.is(active):
		return version{w.entry, w.write.slots}
	default:
		return version{entry: w.entry}
	}
}

func (l *Layer) committedVersion(k key) version {
	s := l.base
	v := version{entry: s.ledger.entry(k)}
	s.refs = s.ledger.appendSlots(s.refs[:0], k, s.ledger.get(k))
	for _, ref := range s.refs {
		h, _ := s.fleet.calendars[ref.resource].find(ref.start)
		v.slots = append(v.slots, grant{h.Window, l.fromBase[ref.resource], ref.choice})
	}
	return v
}

// spread touches the writes that saw one version of an id where there now is another.
// It was written at from, and next is the first use after that.
func (l *Layer) spread(next *use, from Position, was, is version) {
	if was.entry == is.entry && slices.Equal(was.slots, is.slots) {
		return
	}
	seen := stretch{from, end}
	for u := next; u != nil; u = u.next {
		if l.steps += stepsPerWork; was.entry != is.entry {
			l.touch(u.write)
		}
		if u.wrote() {
			seen.upTo = u.write.at
			break
		}
	}
	for _, g := range was.slots {
		if !slices.ContainsFunc(is.slots, g.sameSlot) {
			l.touchReaders(&l.resources[g.resource].foundHeld, g.Window, seen)
		}
	}
	for _, g := range is.slots {
		if !slices.ContainsFunc(was.slots, g.sameSlot) {
			l.touchReaders(&l.resources[g.resource].foundFree, g.Window, seen)
		}
	}
}

func (g grant) sameSlot(o grant) bool { return g.resource == o.resource && g.Window == o.Window }

// holdsAt yields the holds on a resource that overlap w and are there at p: first the
// committed ones in order of time, then the tentative ones in no order.
func (l *Layer) holdsAt(p Position, n resourceNumber, w Window, yield func(h hold, tentative bool) bool) {
	r := l.resources[n]
	if r.committed != nil {
		for h := range l.base.fleet.calendars[r.base].during(w) {
			if l.outlasts(l.chains[h.booking].first, p) && !yield(h, false) {
				return
			}
		}
	}
	for m := range r.holds.overlapping(w, &l.steps) {
		u := &m.write.own
		if !u.is(active) {
			u = &m.write.target
		}
		if precedes(m.write.at, p) && l.outlasts(u.next, p) && !yield(hold{m.Window, u.key}, true) {
			return
		}
	}
}

// holder implements scene.
func (l *Layer) holder(n resourceNumber, w Window, self key) key {
	return l.holderFor(l.executing, n, w, self)
}

// holderFor makes a check on behalf of a write. One hold is enough to fail it, so a failed
// check depends on that hold alone, and is marked with the first minute that the two share.
func (l *Layer) holderFor(tw *tentativeWrite, n resourceNumber, w Window, self key) key {
	holder := noKey
	l.holdsAt(tw.at, n, w, func(h hold, _ bool) bool {
		if h.booking != self {
			holder, w.Start = h.booking, max(w.Start, h.Start)
		}
		return holder == noKey
	})
	if r := l.resources[n]; r.committed != nil {
		l.watched.add(r.base)
	}
	if holder == noKey {
		l.resources[n].foundFree.add(w, tw)
	} else {
		l.resources[n].foundHeld.add(Window{w.Start, w.Start + 1}, tw)
	}
	return holder
}
