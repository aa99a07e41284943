//go:build ignore

package state

// Applying a write follows a few chains of pointers, some twenty links in all, and most of
// them are in no cache. One write at a time, it would wait for each link in turn. Prefetch
// takes the same link of many writes in one short loop, so that the processor fetches them
// side by side. What it decodes on the way is kept for Apply.

// A prefetch holds the results of the writes that are to be applied next.
type prefetch struct {
	results []result
	next    int // those before it have been applied

	grants  []grant
	clients []uint32
	slots   []slotAhead
	// touched gathers what was read, or the compiler would leave the reads out.
	touched uint64
}

type slotAhead struct {
	resource resourceNumber
	start    Minute
	at       int
}

// Prefetch makes it quicker to Apply n writes next, given as ids and trimmed pairs. It changes
// no answer. The cache keeps what about a hundred writes touch, so n should be no more.
func (s *State) Prefetch(n int, write func(i int) (id, tbody, tverdict string)) {
	if s.requireCommitted("Prefetch"); s.bulk != nil {
		return
	}
	p := &s.prefetch
	p.reset()
	for i := range n {
		res := p.add()
		if res.id, res.body, res.verdict = write(i); !s.read(res, &p.grants) {
			*res, p.results = result{}, p.results[:i] // a write before it may put the resource
			break
		}
	}
	p.touchIDs(s.ids)
	for i := range p.results {
		s.ids.name(&p.results[i])
	}
	p.touchRecords(&s.ledger)
	p.touchCalendars(&s.fleet)
}

// resultOf returns the result that Prefetch has for w, or else works it out. It is good until advance.
func (s *State) resultOf(w recorded) *result {
	p := &s.prefetch
	if p.next == len(p.results) || p.results[p.next].recorded != w {
		p.reset()
		res := p.add()
		res.recorded = w
		s.read(res, &p.grants)
		s.ids.name(res)
	}
	return &p.results[p.next]
}

func (p *prefetch) add() *result {
	p.results = append(p.results, result{})
	return &p.results[len(p.results)-1]
}

// advance moves on from a result that has been applied.
func (p *prefetch) advance() {
	if p.next++; p.next == len(p.results) {
		p.reset()
	}
}

func (p *prefetch) reset() {
	clear(p.results) // their strings would keep a block alive
	p.results, p.grants, p.next = p.results[:0], p.grants[:0], 0
}

func (p *prefetch) touchIDs(t *idTable) {
	for i := range p.results {
		res := &p.results[i]
		p.addClient(t, res.id)
		if res.op == Amend || res.op == Cancel {
			p.addClient(t, res.booking)
		}
	}
	for _, c := range p.clients {
		pages := t.clients[c].pages
		p.touched += t.pages[pages[len(pages)-1]].first
	}
	p.clients = p.clients[:0]
}

func (p *prefetch) addClient(t *idTable, id string) {
	if name, _, ok := splitID(id); ok {
		if c, ok := t.clientAt[name]; ok {
			p.clients = append(p.clients, c)
		}
	}
}

// touchRecords also lists the slots that will be granted and released.
func (p *prefetch) touchRecords(l *ledger) {
	for i := range p.results {
		p.touched += l.touchChunk(p.results[i].key) + l.touchChunk(p.results[i].bookingKey)
	}
	for i := range p.results {
		p.touched += l.touchRecord(p.results[i].key) + l.touchRecord(p.results[i].bookingKey)
	}
	p.slots = p.slots[:0]
	for _, g := range p.grants {
		p.slots = append(p.slots, slotAhead{resource: g.resource, start: g.Start})
	}
	for i := range p.results {
		if res := &p.results[i]; res.bookingKey != res.key {
			if r := l.get(res.bookingKey); r.is(active) {
				p.slots = append(p.slots, slotAhead{resource: r.firstSlot().resource, start: r.start})
			}
		}
	}
}

func (l *ledger) touchChunk(k key) uint64 {
	if n := int(k / chunkSize); n < len(l.chunks) {
		return uint64(len(l.chunks[n].rows)) + uint64(l.chunks[n].rowBytes)
	}
	return 0
}

func (l *ledger) touchRecord(k key) uint64 {
	if n := int(k / chunkSize); n < len(l.chunks) {
		return l.chunks[n].touch(k % chunkSize)
	}
	return 0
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
