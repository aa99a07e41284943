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
		if ids.fetchEntry(&c.own); c.booking != "" {
			ids.fetchEntry(&c.target)
			edits = append(edits, c)
		}
	}
	for _, c := range usual {
		owners.fetchText(c.labelsHash)
		sources.fetchText(c.fromHash)
		ids.fetchClient(&c.own)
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
		t.names.ids.fetchPage(&c.target, true)
	}
	for _, c := range usual {
		for _, g := range c.grants {
			t.calendars[g.resource].fetchLeaf(g.Start)
		}
	}
	for _, c := range edits {
		t.names.ids.fetchPage(&c.target, false)
	}
	for _, c := range usual {
		t.numberIDs(c)
		t.ledger.fetchChunk(c.version)
		if fetch(t.board.page(c.version)); c.key != c.version {
			t.ledger.fetchChunk(c.key)
			fetch(t.board.page(c.key))
			fetch(t.extras[orders].page(c.key))
		}
		if c.key != c.version || c.notice != "" {
			fetch(t.extras[reaches].page(c.key))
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
	edits = slices.DeleteFunc(edits, func(c *numbered) bool { return !c.frees })
	for _, c := range edits {
		t.calendars[c.released.resource].fetchBounds()
	}
	for _, c := range edits {
		t.calendars[c.released.resource].fetchLeaf(c.released.start)
	}
}

// fetch asks for the line of the cache that has the start of *p, and doesn't wait for it.
func fetch[T any](p *T) { fetchLine(unsafe.Pointer(p)) }

func fetchText(text string) {
	const most = 8 * lineBytes // the processor follows a longer one by itself
	for at := 0; at < min(len(text), most); at += lineBytes {
		fetch(unsafe.StringData(text[at:]))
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
		if e := &d.index[i&(len(d.index)-1)]; e.hash == hash && e.start < e.end {
			fetch(&d.texts[e.start])
			fetch(&d.texts[e.end-1])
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
	if n, ok := t.clientNames.fetchText(l.hash); ok {
		fetch(&t.clients[n])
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
		if fetch(c); n < len(l.chunks)-plainChunks {
			fetch(&c.columns[recordColumns-1])
			fetch(&c.shelved[len(c.shelved)-1])
		}
	}
}

func (l *ledger) fetchRecord(k key) {
	if n, i := int(k/chunkSize), k%chunkSize; n < len(l.chunks) {
		if c := &l.chunks[n]; c.plain != nil {
			fetch(&c.plain[i])
		} else if c.rowBytes != 0 && !c.shelved.has(i) {
			row := c.row(i)
			fetch(&row[0])
			fetch(&row[c.rowBytes-1])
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

func (p *boardPage) fetchRows() { fetchText(frozen(p.rows[:cap(p.rows)])) }

func (c *calendar) fetchBounds() {
	if n := len(c.bounds); n > 1 {
		fetch(&c.bounds[n/4])
		fetch(&c.bounds[n*3/4])
	}
}

func (c *calendar) fetchLeaf(m Minute) {
	if len(c.leaves) > 0 {
		l := &c.leaves[c.leafAfter(m)]
		for at := 0; at < leafWords; at += lineBytes / 8 {
			fetch(&l[at])
		}
	}
}
