package booking

import (
	"cmp"
	"slices"
)

// A clean Layer is a View of the state after all its writes.

// Lookup implements View.
func (l *Layer) Lookup(id string) (Known, bool) {
	if k, ok := l.base.Lookup(id); ok {
		return k, true
	}
	w := l.writer(l.chains[l.base.ids.find(id)].last)
	if w == nil || !w.is(known) {
		return Known{}, false
	}
	return Known{Print: w.print}, true
}

// Tentative returns the tentative write that has the id, and its verdict, or empty strings.
func (l *Layer) Tentative(id string) (body, verdict string) {
	for u := l.chains[l.base.ids.find(id)].first; u != nil; u = u.next {
		if tw := u.write; u == &tw.own && u.wrote() {
			return tw.body, tw.verdict
		}
	}
	return "", ""
}

// Booking implements View.
func (l *Layer) Booking(id string) (Booking, bool) {
	k := l.base.ids.find(id)
	w := l.writer(l.chains[k].last)
	v := l.versionAfter(w)
	if w == nil {
		v = l.committedVersion(k)
	}
	if !v.is(active) && !v.is(known|cancelled) {
		return Booking{}, false
	}
	b := Booking{ID: id, Cancelled: v.is(cancelled), Tentative: w != nil}
	b.Made, _ = l.Lookup(id)
	for _, g := range v.slots {
		m := l.resources[g.resource].memberAt(end)
		b.Slots = append(b.Slots, Slot{m.ID, g.Window, int(g.choice)})
		b.OutOfService = b.OutOfService || !m.InService
	}
	return b, true
}

// Resource implements View.
func (l *Layer) Resource(id string) (r Resource, tentative, ok bool) {
	if n, ok := l.index.numbers[id]; ok {
		if m := l.resources[n].memberAt(end); m != nil {
			return m.export(), m.tentative, true
		}
	}
	return Resource{}, false, false
}

// Resources implements View.
func (l *Layer) Resources(after string, limit int) []Resource {
	return l.index.page(after, limit, func(n resourceNumber) *member { return l.resources[n].memberAt(end) })
}

// Holds implements View.
func (l *Layer) Holds(resource string, w Window, limit int) []Hold {
	n, ok := l.index.numbers[resource]
	if !ok {
		return nil
	}
	type found struct {
		hold
		tentative bool
	}
	var all []found
	l.holdsAt(end, n, w, func(h hold, tentative bool) bool {
		if tentative || len(all) < limit { // the committed ones come first, and in order
			all = append(all, found{h, tentative})
		}
		return true
	})
	slices.SortFunc(all, func(a, b found) int { return cmp.Compare(a.Start, b.Start) })
	var holds []Hold
	for _, h := range all[:min(len(all), max(limit, 0))] {
		holds = append(holds, Hold{l.base.ids.id(h.booking), h.Window, h.tentative})
	}
	return holds
}

// Free implements View.
func (l *Layer) Free(kind string, at Point, withinM uint32, w Window, skip, limit int) []Nearby {
	l.merge.sweep.start(l.indexAt(end), kind, at.vector(), withinM)
	return l.merge.sweep.collect(skip, limit, func(n resourceNumber) bool { return l.firstHolder(n, w, noKey) == noKey })
}

// Explain implements View.
func (l *Layer) Explain(id string, r *Request, v *Verdict) string { return explain(l, id, r, v) }

func (l *Layer) holderOf(need *Need, self string) string {
	if n, ok := l.index.numbers[need.Resource]; ok {
		if k := l.firstHolder(n, need.Window, l.base.ids.find(self)); k != noKey {
			return l.base.ids.id(k)
		}
	}
	return ""
}

func (l *Layer) firstHolder(n resourceNumber, w Window, self key) key {
	first := hold{booking: noKey}
	l.holdsAt(end, n, w, func(h hold, _ bool) bool {
		if h.booking != self && (first.booking == noKey || h.Start < first.Start) {
			first = h
		}
		return true
	})
	return first.booking
}

// Sum implements View. It visits every write, and is meant for checkers.
func (l *Layer) Sum() uint64 {
	sum := l.base.sum
	for k, c := range l.chains {
		id := l.base.ids.id(k)
		sum += l.index.hashSlots(id, l.versionAfter(c.last).slots) - l.index.hashSlots(id, l.committedVersion(k).slots)
	}
	for _, r := range l.resources {
		if len(r.puts) > 0 {
			if sum += r.memberAt(end).hash(); r.committed != nil {
				sum -= r.committed.hash()
			}
		}
	}
	l.steps = 0
	return sum
}
