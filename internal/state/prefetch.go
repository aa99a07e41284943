package state

import (
	"slices"
	"unsafe"
)

// Applying a write follows a few chains of pointers, and most of their links are in no cache. One write at a
// time, the processor would wait for each link in turn. So each pass over a batch takes one link of all its
// writes, and asks for the next, which has arrived by the time that the following pass needs it.

// prepare decodes a batch, numbers it, and fetches what applying it will touch. It changes no answer.
func (t *Tables) prepare(commits []numbered) {
	ids, owners, sources, resources := t.names.ids, &t.names.owners.names, &t.names.sources.numbers, &t.fleet.numbers
	usual, edits := make([]*numbered, 0, batchMax), make([]*numbered, 0, batchMax)
	for i := range commits {
		c := &commits[i]
		if c.usual = c.decode(); !c.usual {
			continue
		}
		usual = append(usual, c)
		owners.fetchEntry(c.labelsHash)
		sources.fetchEntry(c.fromHash)
		for _, hash := range c.resourceHashes {
			resources.fetchEntry(hash)
		}
		if ids.fetchEntry(&c.own); c.hasTarget() {
			ids.fetchEntry(&c.target)
			edits = append(edits, c)
		}
	}
	for _, c := range usual {
		owners.fetchText(c.labelsHash)
		sources.fetchText(c.fromHash)
		if c.own.counted {
			ids.fetchClient(&c.own)
		}
		for _, hash := range c.resourceHashes {
			if n, ok := resources.fetchText(hash); ok {
				t.fetchResource(n)
			}
		}
	}
	for _, c := range edits {
		ids.fetchClient(&c.target)
	}
	for _, c := range usual {
		if c.usual = t.numberNames(c); c.usual {
			ids.fetchPage(&c.own, true)
			for _, g := range c.grants {
				t.calendars[g.resource].fetchBounds()
			}
		}
	}
	t.fetchRows(keepUsual(usual), keepUsual(edits))
}

func keepUsual(commits []*numbered) []*numbered {
	return slices.DeleteFunc(commits, func(c *numbered) bool { return !c.usual })
}

// fetchRows goes on from the ids. An edit has the longest chain, so its passes lie between the others.
func (t *Tables) fetchRows(usual, edits []*numbered) {
	for _, c := range edits {
		t.names.ids.fetchSpelling(&c.target)
		if t.names.ids.fetchPage(&c.target, true); c.puts {
			fetch(&t.fleet.members[c.released.resource])
		}
	}
	for _, c := range usual {
		for _, g := range c.grants {
			t.calendars[g.resource].fetchLeaf(g.Start)
		}
	}
	for _, c := range edits {
		if t.names.ids.fetchPage(&c.target, false); c.puts {
			fetchAll(t.fleet.members[c.released.resource])
		}
	}
	for _, c := range usual {
		t.numberIDs(c)
		t.ledger.fetchChunk(c.version)
		if fetch(t.board.page(c.version)); c.key != c.version {
			t.ledger.fetchChunk(c.key)
			fetchAll(t.board.page(c.key))
			fetchAll(t.extras[orders].page(c.key))
		}
		if c.key != c.version || c.notice != "" {
			fetchAll(t.extras[reaches].page(c.key))
		}
	}
	for _, c := range edits {
		t.ledger.fetchRecord(c.key)
		t.extras[orders].page(c.key).fetchRows()
	}
	for _, c := range usual {
		t.ledger.fetchRecord(c.version)
	}
	for _, c := range edits {
		if c.released, c.frees = t.ledger.firstSlot(c.key); c.frees {
			t.fetchResource(c.released.resource)
		} else {
			fetch(t.extras[orders].apart(c.key))
		}
	}
	for _, c := range usual {
		if p := t.board.page(c.key); c.notice != "" || p.has(c.key) {
			p.fetchRows()
		}
		if c.order != "" || c.notice != "" {
			t.extras[reaches].page(c.key).fetchRows()
		}
	}
	for _, c := range edits {
		if c.frees {
			t.calendars[c.released.resource].fetchBounds()
		} else if row := t.extras[orders].apart(c.key); row != nil {
			fetchText(frozen(*row))
		}
	}
	for _, c := range edits {
		if c.frees {
			t.calendars[c.released.resource].fetchLeaf(c.released.start)
		}
	}
}

// fetchGroup returns the number of the first loose id with a hash.
func (l *looseIDs) fetchGroup(hash textHash) (uint32, bool) {
	for n := range l.candidates(hash) {
		fetch(&l.groups[n/pageSize])
		return n, true
	}
	return 0, false
}

func fetchAll[T any](p *T) { fetchText(unsafe.String((*byte)(unsafe.Pointer(p)), unsafe.Sizeof(*p))) }

// fetch asks for the line of the cache that has the start of *p, and doesn't wait for it.
func fetch[T any](p *T) { fetchLine(unsafe.Pointer(p)) }

func fetchText(text string) {
	const most = 16 * lineBytes // the processor follows a longer one by itself
	if text != "" {
		fetchLines(unsafe.Pointer(unsafe.StringData(text)), min(len(text), most))
	}
}

func (d *dictionary[N]) fetchEntry(hash textHash) {
	if len(d.index) > 0 {
		fetch(&d.index[int(hash)&(len(d.index)-1)])
	}
}

// fetchText also returns the number that the text probably has.
func (d *dictionary[N]) fetchText(hash textHash) (N, bool) {
	for i := int(hash); len(d.index) > 0; i++ {
		if e := &d.index[i&(len(d.index)-1)]; e.hash == hash {
			fetchText(frozen(d.texts[e.start:e.end]))
			return N(e.number), true
		} else if e.hash == 0 {
			break
		}
	}
	return 0, false
}

func (t *Tables) fetchResource(n resourceNumber) {
	fetch(&t.calendars[n])
	fetch(&t.fleet.idHashes[n])
}

func (t *idTable) fetchEntry(l *idLookup) {
	if l.counted {
		t.clientNames.fetchEntry(l.hash)
	} else {
		home := t.loose.home(l.hash)
		fetch(&t.loose.index[home])
		fetch(&t.loose.index[min(home+lineBytes/8, len(t.loose.index)-1)])
	}
}

func (t *idTable) fetchClient(l *idLookup) {
	if !l.counted {
		t.loose.fetchGroup(l.hash)
	} else if n, ok := t.clientNames.fetchText(l.hash); ok {
		fetch(&t.clients[n])
	}
}

func (t *idTable) fetchSpelling(l *idLookup) {
	if l.counted {
		return
	} else if n, ok := t.loose.fetchGroup(l.hash); ok {
		fetchText(t.loose.groups[n/pageSize].spellings)
	}
}

// fetchPage takes two calls for a page that is not its client's latest, of which the first is early.
func (t *idTable) fetchPage(l *idLookup, early bool) {
	if !l.hasPages {
		return
	}
	c := &t.clients[l.number]
	switch behind := int(c.latestNumber) - int(l.counter/pageSize); {
	case behind <= 0:
		fetch(&t.pages[c.latest])
	case behind >= len(c.pages):
	case early:
		fetch(&c.pages[len(c.pages)-1-behind])
	default:
		fetch(&t.pages[c.pages[len(c.pages)-1-behind]])
	}
}

func (l *ledger) fetchChunk(k key) {
	if n := int(k / chunkSize); n < len(l.chunks) {
		c := &l.chunks[n]
		if n < len(l.chunks)-plainChunks {
			fetchAll(c)
		} else {
			fetch(c)
		}
	}
}

func (l *ledger) fetchRecord(k key) {
	if n, i := int(k/chunkSize), k%chunkSize; n < len(l.chunks) {
		if c := &l.chunks[n]; c.plain != nil {
			fetch(&c.plain[i])
		} else if c.rowBytes != 0 && !c.shelved.has(i) {
			fetchText(frozen(c.row(i)[:c.rowBytes]))
		}
	}
}

// firstSlot returns that of an active booking, without a look at the shelf.
func (l *ledger) firstSlot(k key) (slotRef, bool) {
	n, i := int(k/chunkSize), k%chunkSize
	if n >= len(l.chunks) || l.chunks[n].isShelved(i) {
		return slotRef{}, false
	}
	r := l.chunks[n].get(i)
	return r.firstSlot(), r.is(active)
}

const lineBytes = 64

func (p *boardPage) fetchRows() {
	if fetchText(frozen(p.rows[:cap(p.rows)])); p.apart != nil {
		fetch(p.apart)
	}
}

func (c *calendar) fetchBounds() {
	fetchText(unsafe.String((*byte)(unsafe.Pointer(unsafe.SliceData(c.bounds))), 4*len(c.bounds)))
}

func (c *calendar) fetchLeaf(m Minute) {
	if len(c.leaves) > 0 {
		fetchAll(&c.leaves[c.leafAfter(m)])
	}
}
