package state

// Applying a write follows a few chains of pointers, some twenty links in all, and most of
// them are in no cache. One write at a time, it would wait for each link in turn. Prefetch
// takes the same link of many writes in one short loop, so that the processor fetches them
// side by side. What it decodes on the way is kept for Apply.

// A prefetch holds the results of the writes that are to be applied next.
type prefetch struct {
	changes []change
	next    int // those before it have been applied

	clients []uint32
	homes   []int
	slots   []slotAhead
	// touched gathers what was read, or the compiler would leave the reads out.
	touched uint64
}

type slotAhead struct {
	resource resourceNumber
	start    Minute
	at       int
}

// Prefetch makes it quicker to Apply n writes next. It changes no answer. The cache keeps what
// about a hundred writes touch, so n should be no more.
func (t *Tables) Prefetch(n int, entry func(i int) (id, result string)) {
	p := &t.prefetch
	p.changes, p.next = resize(p.changes, n), 0
	for i := range p.changes {
		if id, result := entry(i); t.read(&p.changes[i], id, result) != nil {
			p.changes = p.changes[:i] // a write before it may put the resource that it lacks
			break
		}
	}
	p.touchIDs(t.names.ids)
	for i := range p.changes {
		t.findKeys(&p.changes[i])
	}
	p.touchOwners(t.names.owners)
	p.touchRecords(&t.ledger)
	p.touchCalendars(t)
	p.touchBoards(t.board, t.extras[orders])
}

// changeFor returns what Prefetch has decoded for a write, or else decodes it.
func (t *Tables) changeFor(id, result string) (*change, error) {
	p := &t.prefetch
	if p.next == len(p.changes) || p.changes[p.next].id != id || p.changes[p.next].row != result {
		p.changes, p.next = resize(p.changes, 1), 1
		c := &p.changes[0]
		if err := t.read(c, id, result); err != nil {
			return nil, err
		}
		t.findKeys(c)
		return c, nil
	}
	p.next++
	return &p.changes[p.next-1], nil
}

func (p *prefetch) touchIDs(t *idTable) {
	for i := range p.changes {
		c := &p.changes[i]
		if p.addClient(t, c.id); len(c.Effects) > 0 && c.Effects[0].Booking != "" {
			p.addClient(t, c.Effects[0].Booking)
		}
	}
	for _, c := range p.clients {
		pages := t.clients[c].pages
		p.touched += uint64(t.pages[pages[len(pages)-1]].number)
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

func (p *prefetch) touchOwners(t *ownerTable) {
	p.homes = p.homes[:0]
	for i := range p.changes {
		if c := &p.changes[i]; len(c.Effects) > 0 && c.Effects[0].Kind == PutBooking {
			p.homes = append(p.homes, t.home(labelRow{Labels: Labels{c.By, c.Effects[0].Crew, c.Effects[0].Incident}}))
		}
	}
	for _, i := range p.homes {
		if o := t.index[i]; o != anybody && t.names[o-1] != "" {
			p.touched += uint64(t.names[o-1][0])
		}
	}
}

// touchRecords also lists the slots that will be granted and released.
func (p *prefetch) touchRecords(l *ledger) {
	for i := range p.changes {
		p.touched += l.touchChunk(p.changes[i].key) + l.touchChunk(p.changes[i].booking)
	}
	for i := range p.changes {
		p.touched += l.touchRecord(p.changes[i].key) + l.touchRecord(p.changes[i].booking)
	}
	p.slots = p.slots[:0]
	for i := range p.changes {
		c := &p.changes[i]
		for _, g := range c.grants {
			p.slots = append(p.slots, slotAhead{resource: g.resource, start: g.Start})
		}
		if c.booking != c.key && !l.isShelved(c.booking) {
			if r := l.get(c.booking); r.is(active) {
				p.slots = append(p.slots, slotAhead{resource: r.firstSlot().resource, start: r.start})
			}
		}
	}
}

func (l *ledger) isShelved(k key) bool {
	return int(k/chunkSize) < len(l.chunks) && l.chunks[k/chunkSize].shelved.has(k%chunkSize)
}

// touchBoards fetches the pages that say whether the keys have notices or an order, and then those rows.
func (p *prefetch) touchBoards(notices, orders board) {
	for i := range p.changes {
		c := &p.changes[i]
		p.touched += notices.page(c.key).keys + notices.page(c.booking).keys + orders.page(c.booking).keys
	}
	for i := range p.changes {
		c := &p.changes[i]
		if len(c.Effects) > 1 || notices.page(c.booking).has(c.booking) {
			p.touched += notices.page(c.booking).touch()
		}
		if c.booking != c.key && (len(c.Effects) > 1 || orders.page(c.booking).has(c.booking)) {
			p.touched += orders.page(c.booking).touch()
		}
	}
}

func (p *boardPage) touch() (sum uint64) {
	const line, most = 64, 1024 // the processor follows longer rows by itself
	for at := 0; at < min(len(p.rows), most); at += line {
		sum += uint64(p.rows[at])
	}
	return sum
}

func (l *ledger) touchChunk(k key) uint64 {
	if n := int(k / chunkSize); n < len(l.chunks) {
		c := &l.chunks[n]
		return uint64(len(c.rows)) + uint64(c.rowBytes) + c.shelved[k%chunkSize/64]
	}
	return 0
}

func (l *ledger) touchRecord(k key) uint64 {
	if n := int(k / chunkSize); n < len(l.chunks) {
		return l.chunks[n].touch(k % chunkSize)
	}
	return 0
}

func (p *prefetch) touchCalendars(t *Tables) {
	const claimsPerLine = 8 // of the cache
	for i := range p.slots {
		n := p.slots[i].resource
		p.touched += t.fleet.members[n].idHash + uint64(t.calendars[n].span.End)
	}
	for i := range p.slots {
		a := &p.slots[i]
		a.at = t.calendars[a.resource].guess(a.start)
	}
	for i := range p.slots {
		c, at := &t.calendars[p.slots[i].resource], p.slots[i].at
		if last := c.count() - 1; last >= 0 {
			for step := -2 * claimsPerLine; step <= 2*claimsPerLine; step += claimsPerLine {
				p.touched += uint64(c.from(min(max(at+step, 0), last))[0])
			}
		}
	}
}
