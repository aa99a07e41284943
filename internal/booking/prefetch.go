package booking

import "iter"

// Applying a write follows a few chains of pointers, some twenty links in all, and a
// replica that sleeps between blocks finds none of them in a cache. One write at a time,
// it would wait for each link in turn. Prefetch takes the same link of many writes in one
// short loop, so that the processor fetches them side by side.

// A prefetch is the scratch space of Prefetch.
type prefetch struct {
	ids   []idAhead
	slots []slotAhead
	// touched gathers what was read, or the compiler would leave the reads out.
	touched uint64
}

type idAhead struct {
	id, name string
	counter  uint64
	client   *client
	hash     uint32
	key      key
	target   bool // of an amend or a cancel, so its slot will be released
}

type slotAhead struct {
	name     string
	resource resourceNumber
	start    Minute
	at       int
}

// Prefetch makes it quicker to Apply some writes next, given as ids and trimmed bodies.
// It changes nothing. What a few hundred writes touch is all that stays in the cache.
func (s *State) Prefetch(writes iter.Seq2[string, string]) {
	p, r := &s.prefetch, &s.request
	for id, body := range writes {
		p.ids = append(p.ids, idAhead{id: id})
		if r.load(body) != nil {
			continue
		}
		if r.Booking != "" {
			p.ids = append(p.ids, idAhead{id: r.Booking, target: true})
		}
		for i := range r.Needs {
			p.slots = append(p.slots, slotAhead{name: r.Needs[i].Resource, start: r.Needs[i].Start})
		}
	}
	for i := range p.slots {
		p.slots[i].resource = s.fleet.numbers[p.slots[i].name]
	}
	p.findKeys(s.ids)
	p.touchRecords(&s.ledger)
	if len(s.fleet.members) > 0 {
		p.touchCalendars(&s.fleet)
	}
	// The strings would keep their block alive.
	clear(p.ids)
	clear(p.slots)
	p.ids, p.slots = p.ids[:0], p.slots[:0]
}

// findKeys finds the key that each id has, or will most likely get.
func (p *prefetch) findKeys(t *idTable) {
	for i := range p.ids {
		a := &p.ids[i]
		a.name, a.counter, _ = splitID(a.id)
		a.hash, a.key = t.loose.hash(a.id), noKey
	}
	for i := range p.ids {
		p.touched += uint64(t.loose.index[int(p.ids[i].hash)&(len(t.loose.index)-1)].hash)
	}
	for i := range p.ids {
		if c, ok := t.clientAt[p.ids[i].name]; ok {
			p.ids[i].client = &t.clients[c]
		}
	}
	for i := range p.ids {
		if c := p.ids[i].client; c != nil {
			p.touched += t.pages[c.pages[len(c.pages)-1]].first
		}
	}
	for i := range p.ids {
		if a := &p.ids[i]; a.client != nil {
			a.key, _ = t.pagedAmong(a.client.pages, a.counter)
		}
	}
}

func (p *prefetch) touchRecords(l *ledger) {
	for i := range p.ids {
		if n := int(p.ids[i].key / chunkSize); n < len(l.chunks) {
			p.touched += uint64(len(l.chunks[n].rows)) + uint64(l.chunks[n].rowBytes)
		}
	}
	for i := range p.ids {
		if k := p.ids[i].key; int(k/chunkSize) < len(l.chunks) {
			p.touched += l.chunks[k/chunkSize].touch(k % chunkSize)
		}
	}
	for i := range p.ids {
		if r := l.get(p.ids[i].key); p.ids[i].target && r.is(active) {
			p.slots = append(p.slots, slotAhead{resource: r.firstSlot().resource, start: r.start})
		}
	}
}

func (p *prefetch) touchCalendars(f *fleet) {
	const holdsPerLine = 8 // of the cache
	for i := range p.slots {
		n := p.slots[i].resource
		p.touched += f.members[n].idHash + uint64(f.calendars[n].span.End)
	}
	for i := range p.slots {
		a := &p.slots[i]
		a.at = f.calendars[a.resource].guess(a.start)
	}
	for i := range p.slots {
		c, at := &f.calendars[p.slots[i].resource], p.slots[i].at
		if last := c.count() - 1; last >= 0 {
			for step := -2 * holdsPerLine; step <= 2*holdsPerLine; step += holdsPerLine {
				p.touched += uint64(c.from(min(max(at+step, 0), last))[0])
			}
		}
	}
}
